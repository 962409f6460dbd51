package schema

import "slices"

// ViewScope separates the tokens and streams that one view of a Null table saves in its target from those of other writers. The target
// keeps it, so that it outlasts the view and both names.
type ViewScope struct {
	// ViewName and SourceName are the last qualified names of the view and its Null table. They only select the scope.
	// ViewName is empty once a view of another Null table has taken that name.
	ViewName   string `json:"view_name"`
	SourceName string `json:"source_name"`
	// QueryHash tells apart the dropped views of one Null table.
	QueryHash uint32 `json:"query_hash,omitempty"`
	// Label is part of the stored tokens. It is unique in the target, and never changes.
	Label string `json:"label"`
	// StreamPrefix begins the stored name of each stream. The views of one Null table have the same one.
	StreamPrefix string `json:"stream_prefix,omitempty"`
}

// GetViewScope returns the scope of a view that writes to t. Cluster format version 4 has recorded none, and has used the name of the view.
func (t *Table) GetViewScope(viewName, sourceName string) ViewScope {
	scopes := t.Deduplication.ViewScopes
	if index := slices.IndexFunc(scopes, func(scope ViewScope) bool { return scope.ViewName == viewName }); index >= 0 {
		return scopes[index]
	}
	return ViewScope{ViewName: viewName, SourceName: sourceName, Label: viewName}
}

// MakeToken returns the token under which the target saves that of a client, which can be empty. It is stored, so it must never change.
func (s ViewScope) MakeToken(token string) string {
	if token == "" {
		return ""
	}
	return "view " + s.Label + ": " + token
}
