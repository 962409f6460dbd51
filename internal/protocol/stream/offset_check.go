package stream

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// OffsetCheck searches the block ID index for the rows of some consumed offsets. After a void and the loss of the journals, nothing says
// which batch has consumed them. If no rows have them, a held batch can return them nonetheless.
type OffsetCheck struct {
	position manifest.Position
	// candidates holds the consumed offsets of the held batches, and taken those batches of the history that overlap them.
	candidates map[string]schema.OffsetSet
	taken      Claims
}

// NewOffsetCheck begins the search for batches. The caller then passes each record of the index, which has all of state, to AddRecord.
func NewOffsetCheck(state *manifest.Manifest, batches []schema.StreamRange) *OffsetCheck {
	check, consumed := &OffsetCheck{position: state.Head.Position, candidates: map[string]schema.OffsetSet{}, taken: Claims{}}, Claims{}
	for _, batch := range batches {
		if state.Consumed[batch.Name].ListGaps(batch.OffsetRange) == nil {
			consumed.Add(batch)
		}
	}
	for name, ranges := range consumed {
		check.candidates[name] = check.candidates[name].Add(ranges...)
		for _, partial := range state.PartialBatches[name] { // Its producer can still complete it.
			check.taken[name] = append(check.taken[name], partial.OffsetRange)
		}
	}
	return check
}

// NeedsRecord reports whether write can have an effect in AddRecord.
func (c *OffsetCheck) NeedsRecord(write manifest.BlockWrite) bool {
	return slices.ContainsFunc(c.candidates[write.Stream.Name], write.Stream.Overlaps)
}

// AddRecord takes the offsets of write if the table or its views have rows of it. state can be later than that of NewOffsetCheck.
func (c *OffsetCheck) AddRecord(state *manifest.Manifest, write manifest.BlockWrite) {
	if counted, _ := state.ListCountedPartitions(write); counted != nil || state.ListLiveWrites([]manifest.BlockWrite{write}) != nil {
		c.taken.Add(write.Stream)
	}
}

// GetCheckedPosition returns the manifest.Block.CheckedPosition of batch. c can be nil.
func (c *OffsetCheck) GetCheckedPosition(batch schema.StreamRange) manifest.Position {
	if c == nil || c.candidates[batch.Name].ListGaps(batch.OffsetRange) != nil || slices.ContainsFunc(c.taken[batch.Name], batch.Overlaps) {
		return manifest.Position{}
	}
	return c.position
}

// isCheckValid reports whether the history still has no rows at the offsets of block, as its OffsetCheck has found.
func (s Shard) isCheckValid(block manifest.Block) bool {
	checked := block.CheckedPosition
	return checked != manifest.Position{} && s.State.HasIndexedHistory(checked) && checked.Index >= max(s.State.VoidedAt, s.State.ReconsumedAt) &&
		!slices.ContainsFunc(s.Proposed[block.Stream.Name], block.Stream.Overlaps)
}
