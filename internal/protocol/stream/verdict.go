package stream

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// These limits bound the manifest. They apply to producers, and not to rows from a file.
const (
	MaxStreamCount = 10_000 // In one shard of a table.
	MaxRangeCount  = 1000   // Of the consumed offsets of one stream in one shard.
)

// Shard is what a replica knows when it judges a batch.
type Shard struct {
	State *manifest.Manifest
	// Table is from the node's catalog, and can be newer than State. A later placement only adds committed facts.
	Table *manifest.Table
	// Proposed holds the ranges of the entries after State.Head, by stream. ProposedPartial holds those with IsPartial.
	Proposed, ProposedPartial Claims
}

// knowsPlacement reports whether Table has every release that the history has logged, and is of its generation.
func (s Shard) knowsPlacement() bool {
	return s.Table != nil && s.Table.Version >= s.State.Version && s.Table.GetGenerationID() == s.State.GenerationID
}

// Decide returns the verdict for block, a batch. byID is that of identity.DecideAt, and indexed holds the records of its block ID.
// A batch is written only inside one segment of the shard, and only if the history has consumed none of its offsets, or has
// consumed them with only some partitions of this batch.
func (s Shard) Decide(block manifest.Block, byID manifest.Verdict, indexed []manifest.BlockWrite) manifest.Verdict {
	hasRows := byID.Kind != manifest.NewBlock
	partialIndex, isPartial := s.State.FindPartialBatch(block.Stream)
	isOtherProposal := func(proposed schema.OffsetRange) bool {
		return proposed != block.Stream.OffsetRange && block.Stream.Overlaps(proposed)
	}
	switch {
	case block.IsFromFile && slices.ContainsFunc(s.Proposed[block.Stream.Name], isOtherProposal): // It can reassign the offsets.
		return refuseRange(manifest.RangeRefusal{Cause: manifest.UndecidedRange})
	case block.IsFromFile && (hasRows || isPartial || s.hasLogged(block, indexed)):
		return byID // No other batch has its offsets, so it can return the partitions that it has lost.
	case s.ProposedPartial[block.Stream.Name] != nil: // Only its application tells which offsets remain to be sent.
		return refuseRange(manifest.RangeRefusal{Cause: manifest.UndecidedRange})
	case byID.Kind == manifest.DuplicateBlock, hasRows && byID.Kind != manifest.ConflictBlock && !isPartial && s.State.VoidedAt == 0:
		return manifest.Verdict{Kind: manifest.DuplicateBlock} // A producer never returns dropped rows.
	}
	refusal := s.findRefusal(block)
	switch {
	case refusal.Cause == 0:
		return manifest.Verdict{Kind: manifest.NewBlock}
	case refusal.Cause == manifest.PartialRange && isPartial:
		return decideRepeat(s.State.PartialBatches[block.Stream.Name][partialIndex], block, byID)
	case refusal.Cause == manifest.OverlappingRange && byID.Kind == manifest.ConflictBlock:
		refusal.Cause = manifest.ConflictingRange
	case refusal.Cause == manifest.OverlappingRange && refusal.Gap.From >= block.Stream.To && block.PartitionCount == 0:
		return manifest.Verdict{Kind: manifest.DuplicateBlock}
	case refusal.Cause == manifest.OverlappingRange && s.hasLostRows(block, byID, indexed):
		return manifest.Verdict{Kind: manifest.RefusedRange, Range: refusal, HasLostRows: true}
	}
	return refuseRange(refusal)
}

// hasLostRows reports whether a void has removed a partition of this very batch, and nothing has returned it or reassigned offsets since.
func (s Shard) hasLostRows(block manifest.Block, byID manifest.Verdict, indexed []manifest.BlockWrite) bool {
	return !block.IsFromFile && slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool {
		return write.HasContentOf(block.BlockIdentity) && lacksVoidedRows(s.State, write, byID.SavedPartitions)
	})
}

func refuseRange(refusal manifest.RangeRefusal) manifest.Verdict {
	return manifest.Verdict{Kind: manifest.RefusedRange, Range: refusal}
}

// decideRepeat returns the verdict for block, a producer's batch with the offsets of partial.
func decideRepeat(partial manifest.PartialBatch, block manifest.Block, byID manifest.Verdict) manifest.Verdict {
	hasOtherPartitions := block.PartitionCount != partial.PartitionCount || block.PartitionSetHash != partial.PartitionSetHash
	if hasOtherPartitions || byID.Kind != manifest.NewBlock && byID.Kind != manifest.PartialBlock {
		return refuseRange(manifest.RangeRefusal{Cause: manifest.PartialRange, Gap: partial.OffsetRange})
	}
	saved := slices.Compact(slices.Sorted(slices.Values(slices.Concat(partial.SavedPartitions, byID.SavedPartitions))))
	if len(saved) >= int(partial.PartitionCount) { // A proposed entry completes it.
		return refuseRange(manifest.RangeRefusal{Cause: manifest.UndecidedRange})
	}
	return manifest.Verdict{Kind: manifest.PartialBlock, SavedPartitions: saved}
}

// hasLogged reports whether the history has consumed the offsets of block with this batch, and has reassigned none since.
func (s Shard) hasLogged(block manifest.Block, indexed []manifest.BlockWrite) bool {
	source := block.SourcePosition
	return source != manifest.Position{} && s.State.HasIndexedHistory(source) && source.Index >= s.State.ReassignedAt ||
		slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool {
			return s.State.HasConsumedWith(write) && write.Position.Index >= s.State.ReassignedAt
		})
}

func (s Shard) findRefusal(block manifest.Block) manifest.RangeRefusal {
	if !s.knowsPlacement() {
		return manifest.RangeRefusal{Cause: manifest.UndecidedRange}
	}
	// Salvage applies the drops that the history had missed, so only an unknown placement stops it.
	if pause := FindPause(s.State, s.Table); pause == manifest.LostHandover || pause != manifest.NotPaused && !block.IsFromFile {
		return manifest.RangeRefusal{Cause: manifest.PausedRange, Pause: pause}
	}
	offsets, placement := block.Stream, GetPlacement(s.Table.Streams, block.Stream.Name)
	index := placement.findSegment(offsets.From)
	if placement.Segments[index].Shard != s.Table.Shard {
		return manifest.RangeRefusal{Cause: manifest.MisplacedRange}
	}
	consumed := s.State.Consumed[offsets.Name].Add(s.Proposed[offsets.Name]...)
	closed, segmentEnd := consumed, placement.getSegmentRange(index).To
	var partial []schema.OffsetRange
	if !block.IsFromFile {
		closed, partial = consumed.Add(schema.OffsetRange{To: placement.SkippedTo}), placement.listUnskipped(s.State.PartialBatches[offsets.Name])
	}
	gap := schema.OffsetRange{From: segmentEnd, To: segmentEnd}
	if gaps := listGaps(closed, partial, schema.OffsetRange{From: offsets.From, To: segmentEnd}); gaps != nil {
		gap = gaps[0]
	}
	overlapsOffsets := func(batch manifest.PartialBatch) bool { return batch.Overlaps(offsets.OffsetRange) }
	mayLackRows := s.State.VoidedAt != 0 || s.State.RebuiltIn != 0 || slices.ContainsFunc(s.State.PartialBatches[offsets.Name], overlapsOffsets)
	switch {
	case offsets.To <= segmentEnd && s.isCheckValid(block):
	case block.IsFromFile && gap.From >= offsets.To && !mayLackRows:
		return manifest.RangeRefusal{Cause: manifest.SupersededRange}
	case gap.From <= offsets.From && slices.Contains(partial, gap):
		return manifest.RangeRefusal{Cause: manifest.PartialRange, Gap: gap}
	case gap.From > offsets.From || gap.To < offsets.To:
		return manifest.RangeRefusal{Cause: manifest.OverlappingRange, Gap: gap}
	case offsets.To > placement.getWritableRange(index, consumed).To:
		return manifest.RangeRefusal{Cause: manifest.ReleasedRange}
	case block.IsFromFile:
	case block.FollowsStart && len(closed) == 0 && len(placement.Segments) == 1:
		return manifest.RangeRefusal{Cause: manifest.PrematureRange}
	case consumed == nil && len(s.State.Consumed) >= MaxStreamCount:
		return manifest.RangeRefusal{Cause: manifest.TooManyStreams}
	case len(consumed) >= MaxRangeCount && len(consumed.Add(offsets.OffsetRange)) > len(consumed):
		return manifest.RangeRefusal{Cause: manifest.TooManyGaps}
	}
	return manifest.RangeRefusal{}
}

// Claims holds the offsets that the batches of one entry take, by stream.
type Claims map[string][]schema.OffsetRange

// Take adds offsets, unless an earlier batch has one of them.
func (c Claims) Take(offsets schema.StreamRange) bool {
	if slices.ContainsFunc(c[offsets.Name], offsets.Overlaps) {
		return false
	}
	c.Add(offsets)
	return true
}

// Add adds offsets, whatever the earlier batches have.
func (c Claims) Add(offsets schema.StreamRange) {
	c[offsets.Name] = append(c[offsets.Name], offsets.OffsetRange)
}

// Remove undoes the addition of offsets.
func (c Claims) Remove(offsets schema.StreamRange) {
	if index := slices.Index(c[offsets.Name], offsets.OffsetRange); index >= 0 {
		c[offsets.Name] = slices.Delete(c[offsets.Name], index, index+1)
	}
	if len(c[offsets.Name]) == 0 {
		delete(c, offsets.Name)
	}
}

// IsRefusalValid reports whether the refusal of a reservation may be sent to its writer, although the verdict at the commit is
// current. Other producers advance a stream meanwhile, but a withdrawn entry must not make this one skip its offsets.
func IsRefusalValid(reserved manifest.RangeRefusal, current manifest.Verdict) bool {
	if !reserved.IsFinal() {
		return true
	}
	return current.Range.Cause == reserved.Cause && current.Range.Gap.From >= reserved.Gap.From
}
