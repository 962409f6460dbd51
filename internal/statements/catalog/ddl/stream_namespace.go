package ddl

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// StreamNamespace maps the names of the streams that are sent under one name of a table to those in the stored Table.
type StreamNamespace struct {
	Table  *schema.Table
	prefix string
	// otherScopes has those of Table, if the streams of other Null tables are to be omitted.
	otherScopes []schema.ViewScope
	// sharingScopes can own streams of Table without a prefix. A producer that was told their offsets would skip its own records.
	sharingScopes []schema.ViewScope
}

// GetStoredName returns the empty string for the empty string.
func (n StreamNamespace) GetStoredName(sentName string) string {
	if sentName == "" {
		return ""
	}
	return n.prefix + sentName
}

// GetSentName is the inverse of GetStoredName. It reports whether the stream belongs to the namespace.
func (n StreamNamespace) GetSentName(storedName string) (string, bool) {
	if n.prefix != "" {
		return strings.CutPrefix(storedName, n.prefix)
	}
	return storedName, findStreamOwner(n.Table, n.sharingScopes, storedName) < 0 && !slices.ContainsFunc(n.otherScopes, func(scope schema.ViewScope) bool {
		return scope.StreamPrefix != "" && strings.HasPrefix(storedName, scope.StreamPrefix)
	})
}

// ListStreamNamespaces returns the namespaces of any table. A Null table has one for each target, because a producer can have sent its
// streams while it had only one view.
func (s *State) ListStreamNamespaces(table *Table) (namespaces []StreamNamespace) {
	definition := table.Definition
	var views []*schema.Table
	switch stored, err := s.Resolve(GetName(definition)); {
	case err == nil: // An insert under this name, also that of a view, has no scope.
		return []StreamNamespace{{Table: stored}}
	case definition.Engine == schema.NullEngine:
		views = s.ListViewsFrom(definition.UUID)
	case definition.View != nil:
		views = []*schema.Table{definition}
	}
	for _, view := range views {
		namespace := StreamNamespace{Table: s.FindTableByUUID(view.View.TargetUUID).Definition}
		if s.FindTableByUUID(view.View.SourceUUID).Definition.Engine == schema.NullEngine {
			scope := s.GetViewScope(view)
			namespace.prefix, namespace.otherScopes = scope.StreamPrefix, namespace.Table.Deduplication.ViewScopes
			namespace.sharingScopes = s.listSharingScopes(namespace.Table, scope)
		}
		if !slices.ContainsFunc(namespaces, func(other StreamNamespace) bool { return other.Table == namespace.Table }) {
			namespaces = append(namespaces, namespace)
		}
	}
	return namespaces
}
