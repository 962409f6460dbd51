package stream

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ListBackupRanges returns the consumed offsets for a backup of the parts of State, each within a segment that Table gives the shard.
// It fails if a restore of those parts and ranges could lose or double offsets.
func (s Shard) ListBackupRanges() (ranges []schema.StreamRange, _ error) {
	if !s.State.IsAt(s.Table) {
		return nil, errcode.New(errcode.MetadataMismatch, "the shard has logged another version of the table than the catalog of the replica has")
	}
	if len(s.State.Consumed) > 0 && FindPause(s.State, s.Table) != manifest.NotPaused {
		return nil, errcode.New(errcode.CannotBackupTable, "the streams are paused, so their offsets are uncertain; `lodestone status` says what to run")
	}
	if misplaced := s.ListMisplaced(); misplaced != nil { // The leader can have a newer catalog.
		return nil, errcode.New(errcode.MetadataMismatch, "the catalog of the replica assigns %s to another shard", misplaced[0])
	}
	for _, name := range slices.Sorted(maps.Keys(s.State.Consumed)) {
		placement, consumed := GetPlacement(s.Table.Streams, name), s.State.Consumed[name]
		if partial := placement.listUnskipped(s.State.PartialBatches[name]); partial != nil {
			return nil, errcode.New(errcode.CannotBackupTable, "stream %q has the partial batch %s; send it again, or SKIP STREAM past it", name, partial[0])
		}
		for _, offsets := range consumed.Subtract(consumed.Subtract(placement.getAssignedOffsets(s.Table.Shard))) {
			ranges = append(ranges, schema.StreamRange{Name: name, OffsetRange: offsets})
			if offsets.To == consumed.GetEnd() {
				ranges[len(ranges)-1].Tag = s.State.EndTags[name]
			}
		}
	}
	return ranges, nil
}

// ListPlacementOperations returns the operations that give a new table the placements and the owners of catalog, without the handovers that have not ended.
func ListPlacementOperations(catalog schema.StreamCatalog) (operations []Operation) {
	for _, name := range slices.Sorted(maps.Keys(catalog.Placements)) {
		placement := catalog.Placements[name]
		for _, segment := range placement.Segments {
			operations = append(operations, Operation{Kind: Bind, Name: name, Shard: segment.Shard, Offsets: schema.OffsetRange{From: segment.From}})
		}
		operations[len(operations)-1].Tag = placement.StartTag
		if placement.FirstOffset != nil {
			operations = append(operations, Operation{Kind: Begin, Name: name, Offsets: schema.OffsetRange{From: *placement.FirstOffset}})
		}
		for _, offsets := range placement.Doubled {
			operations = append(operations, Operation{Kind: Double, Name: name, Offsets: offsets})
		}
		if placement.SkippedTo != 0 {
			operations = append(operations, Operation{Kind: Skip, Name: name, Offsets: schema.OffsetRange{To: placement.SkippedTo}})
		}
		for _, offsets := range placement.Unresolved { // The Skip can have resolved them.
			operations = append(operations, Operation{Kind: Double, Name: name, Offsets: offsets})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(catalog.Owners)) {
		operations = append(operations, Operation{Kind: Claim, Name: name, Owner: catalog.Owners[name]})
	}
	return operations
}
