package ddl

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// This file keeps the schema.ViewScope of each view of a Null table across DROP VIEW, CREATE and RESTORE.

// maximumViewScopeCount bounds the growth of a definition. Only the scopes of dropped views are removed, the oldest first.
const maximumViewScopeCount = 128

// GetViewScope returns the scope of a view of a Null table.
func (s *State) GetViewScope(view *schema.Table) schema.ViewScope {
	source, target := s.FindTableByUUID(view.View.SourceUUID).Definition, s.FindTableByUUID(view.View.TargetUUID).Definition
	return target.GetViewScope(GetName(view).String(), GetName(source).String())
}

// ListDroppedScopes returns the scopes of the dropped views that had the Null table and the target of view, and that no view has replaced.
func (s *State) ListDroppedScopes(view *schema.Table) (dropped []schema.ViewScope) {
	source, target := s.FindTableByUUID(view.View.SourceUUID).Definition, s.FindTableByUUID(view.View.TargetUUID).Definition
	if len(target.Deduplication.ViewScopes) < 2 { // Without a drop, a single scope is that of view.
		return nil
	}
	dropped, _ = s.listViewScopes(target)
	sourceName := GetName(source).String()
	return slices.DeleteFunc(dropped, func(scope schema.ViewScope) bool { return scope.SourceName != sourceName })
}

// listViewScopes returns the scopes of target: those of dropped views, and those of its views in s, recorded or not.
func (s *State) listViewScopes(target *schema.Table) (dropped, used []schema.ViewScope) {
	for _, view := range s.ListViewsTo(target.UUID) {
		if s.isViewOfNullTable(view) {
			scope := s.GetViewScope(view)
			scope.QueryHash = hashViewQuery(view)
			used = append(used, scope)
		}
	}
	return slices.DeleteFunc(slices.Clone(target.Deduplication.ViewScopes), func(scope schema.ViewScope) bool {
		return slices.ContainsFunc(used, func(other schema.ViewScope) bool { return other.ViewName == scope.ViewName })
	}), used
}

func hashViewQuery(view *schema.Table) uint32 { return uint32(xxh3.HashString(view.View.Query)) }

// findReplacedScope returns the index of the last of dropped with the name of added, or else with its query, or else with its source, or -1.
func findReplacedScope(dropped []schema.ViewScope, added schema.ViewScope) int {
	for _, matches := range []func(schema.ViewScope) bool{
		func(scope schema.ViewScope) bool { return scope.ViewName == added.ViewName },
		func(scope schema.ViewScope) bool {
			return scope.SourceName == added.SourceName && scope.QueryHash == added.QueryHash
		},
		func(scope schema.ViewScope) bool { return scope.SourceName == added.SourceName },
	} {
		for index, scope := range slices.Backward(dropped) {
			if matches(scope) {
				return index
			}
		}
	}
	return -1
}

// recordViewScopes precedes the drop of a view from target, which the change owns.
func (p *planner) recordViewScopes(target *schema.Table) {
	if p.FormatVersion.Get() >= clusterformat.Version5 {
		dropped, used := p.state.listViewScopes(target)
		target.Deduplication.ViewScopes = append(dropped, used...)
	}
}

// releaseViewName removes the name of added from a scope in dropped whose Null table is another one, and still exists. That table keeps
// the scope for its next view.
func (p *planner) releaseViewName(dropped []schema.ViewScope, added schema.ViewScope) {
	for index, scope := range dropped {
		if scope.ViewName == added.ViewName && scope.SourceName != added.SourceName && slices.ContainsFunc(p.state.ListTables(), func(table *Table) bool {
			return table.Definition.Engine == schema.NullEngine && GetName(table.Definition).String() == scope.SourceName
		}) {
			dropped[index].ViewName = ""
		}
	}
}

// addViewScope gives a new view the scope of the dropped one that it replaces, or else a new one. The change owns target.
func (p *planner) addViewScope(view, source, target *schema.Table) {
	if p.FormatVersion.Get() < clusterformat.Version5 {
		return
	}
	dropped, used := p.state.listViewScopes(target)
	added := schema.ViewScope{ViewName: GetName(view).String(), SourceName: GetName(source).String(), QueryHash: hashViewQuery(view)}
	p.releaseViewName(dropped, added)
	hasSource := func(scope schema.ViewScope) bool { return scope.SourceName == added.SourceName }
	all := slices.Concat(used, dropped)
	replacedIndex := findReplacedScope(dropped, added)
	// The version of the target is one that no other scope has used.
	switch added.Label = added.ViewName; {
	case replacedIndex >= 0:
		replaced := dropped[replacedIndex]
		added.Label, added.StreamPrefix = replaced.Label, replaced.StreamPrefix
		dropped = slices.Delete(dropped, replacedIndex, replacedIndex+1)
		renameScopeSources(dropped, all, replaced.SourceName, added.SourceName)
	case slices.ContainsFunc(all, func(scope schema.ViewScope) bool { return scope.Label == added.Label }):
		added.Label = fmt.Sprintf("%s #%d", added.Label, target.Version)
	}
	if index := slices.IndexFunc(all, hasSource); index >= 0 {
		added.StreamPrefix = all[index].StreamPrefix
	} else if replacedIndex < 0 && len(all) > 0 {
		added.StreamPrefix = fmt.Sprintf("@%d/", target.Version)
	}
	keptCount := min(max(maximumViewScopeCount-len(used)-1, 0), len(dropped))
	target.Deduplication.ViewScopes = slices.Concat(dropped[len(dropped)-keptCount:], used, []schema.ViewScope{added})
}

// renameScopeSources passes those of scopes that earlier has for the Null table formerName to its successor, whose retries must find their tokens.
func renameScopeSources(scopes, earlier []schema.ViewScope, formerName, newName string) {
	for index, scope := range scopes {
		if scope.SourceName == formerName && slices.Contains(earlier, scope) {
			scopes[index].SourceName = newName
		}
	}
}

// restoreViewScope gives view, from source to target, the scope backedUp that it has in earlierTarget, which is from the backup.
func (p *planner) restoreViewScope(view, source, target, earlierTarget *schema.Table, backedUp schema.ViewScope) error {
	scope := backedUp
	if scope.ViewName, scope.SourceName = GetName(view).String(), GetName(source).String(); scope == target.GetViewScope(scope.ViewName, scope.SourceName) {
		return nil
	}
	scopes := slices.DeleteFunc(slices.Clone(target.Deduplication.ViewScopes), func(other schema.ViewScope) bool {
		return other.Label == scope.Label || other.ViewName == scope.ViewName
	})
	renameScopeSources(scopes, earlierTarget.Deduplication.ViewScopes, backedUp.SourceName, scope.SourceName)
	target.Deduplication.ViewScopes = append(scopes, scope)
	return p.FormatVersion.Get().Require(clusterformat.Version5, "a RESTORE that renames a view of a Null table")
}
