package ddl

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// The Null tables whose views are from before cluster format version 5 have one namespace of streams in their target, and no record says
// which has sent a stream. So the first that sends one afterwards owns it, and the others are refused instead of being told its offsets.

// maximumStreamOwnerCount bounds the claims of one target, because each copies all earlier ones.
const maximumStreamOwnerCount = 10 * stream.MaxStreamCount

// listSharingScopes returns the scopes of the views of the other Null tables that share the streams of target with scope, which has no prefix.
func (s *State) listSharingScopes(target *schema.Table, scope schema.ViewScope) []schema.ViewScope {
	_, used := s.listViewScopes(target)
	return slices.DeleteFunc(used, func(other schema.ViewScope) bool {
		return other.StreamPrefix != "" || other.SourceName == scope.SourceName
	})
}

// findStreamOwner returns the index of the element of scopes that has claimed the stream name of target, or -1.
func findStreamOwner(target *schema.Table, scopes []schema.ViewScope, name string) int {
	owner, hasOwner := target.Streams.Owners[name]
	return slices.IndexFunc(scopes, func(scope schema.ViewScope) bool { return hasOwner && scope.Label == owner })
}

// PlanStreamClaim returns the change that must precede a batch of the stream name through a view of a Null table, or nil if none is needed.
// It fails if another Null table owns that stream. The change needs clusterformat.Version5.
func (s *State) PlanStreamClaim(viewUUID, name string) (*Change, error) {
	view := s.FindTableByUUID(viewUUID)
	if view == nil {
		return nil, errcode.New(errcode.TableIsReadOnly, "the view of stream %q has been dropped; retry the insert", name)
	}
	target, scope := s.FindTableByUUID(view.Definition.View.TargetUUID), s.GetViewScope(view.Definition)
	owners := target.Definition.Streams.Owners
	if scope.StreamPrefix != "" || owners[name] == scope.Label {
		return nil, nil
	}
	others := s.listSharingScopes(target.Definition, scope)
	if index := findStreamOwner(target.Definition, others, name); index >= 0 {
		return nil, errcode.New(errcode.BadArguments, "stream %q belongs to the Null table %s, and nothing was stored. %s shares its streams in %s with that table, because "+
			"their views are from before cluster format version 5. Use another stream name, or drop the view %s if its producer has moved to this table",
			name, others[index].SourceName, scope.SourceName, GetName(target.Definition), others[index].ViewName)
	}
	if _, hasOwner := owners[name]; len(others) == 0 && !hasOwner {
		return nil, nil
	} else if !hasOwner && len(owners) >= maximumStreamOwnerCount {
		return nil, errcode.New(errcode.BadArguments, "stream %q was refused: the Null tables that share the streams of %s have the limit of %d streams",
			name, GetName(target.Definition), maximumStreamOwnerCount)
	}
	return &Change{
		Summary: fmt.Sprintf("(%s has claimed a stream of %s)", scope.SourceName, GetName(target.Definition)),
		Streams: target.newStreamChange([]stream.Operation{{Kind: stream.Claim, Name: name, Owner: scope.Label}}),
	}, stream.CheckName(name)
}
