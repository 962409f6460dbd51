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
	_, others := s.listViewScopes(target.Definition)
	others = slices.DeleteFunc(others, func(other schema.ViewScope) bool {
		return other.StreamPrefix != "" || other.SourceName == scope.SourceName
	})
	if index := slices.IndexFunc(others, func(other schema.ViewScope) bool { return other.Label == owners[name] }); index >= 0 {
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
