package simulation

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// This file checks streams offset by offset, without schema.OffsetSet.

type offsetKey struct {
	name   string
	offset uint64
}

func listOffsets(offsets schema.StreamRange) (keys []offsetKey) {
	for offset := offsets.From; offset < offsets.To; offset++ {
		keys = append(keys, offsetKey{offsets.Name, offset})
	}
	return keys
}

// consumeOffsets checks that the history of m consumes each offset with one batch, which only a replay logs again.
func (o *oracle) consumeOffsets(m *model, entry *manifest.Entry, block manifest.InsertedBlock) {
	isReplay := o.isReplay[manifest.Ticket{Epoch: entry.Position.Epoch, Sequence: entry.Insert.TicketSequence}]
	o.log("entry %s has %s", entry.Position, block.Stream)
	m.consumers = maps.Collect(maps.All(m.consumers))
	for _, key := range listOffsets(block.Stream) {
		if consumer, isConsumed := m.consumers[key]; isConsumed && (consumer != block.Stream.OffsetRange || !isReplay) {
			o.fail("entry %s consumes offset %d of %s again, as %s after %s", entry.Position, key.offset, key.name, block.Stream.OffsetRange, consumer)
		}
		m.consumers[key] = block.Stream.OffsetRange
		o.isOffsetReplayed[key] = o.isOffsetReplayed[key] || isReplay
	}
	if isReplay {
		o.recordCoverage("replayed batch")
	} else if m.pausedVersion != 0 && !o.catalog.hasResumedAfter(m.pausedVersion) {
		o.fail("entry %s has %s, although the history can have forgotten removed offsets at version %d", entry.Position, block.Stream, m.pausedVersion)
	}
}

// hasResumedAfter reports whether any branch of the catalog has run RESUME STREAMS after version.
func (c *catalog) hasResumedAfter(version uint64) bool {
	return slices.ContainsFunc(slices.Concat(c.committed.statements, c.loss.statements), func(s statement) bool {
		return s.effect == resumesStreams && s.version > version
	})
}

// applyStreamChange precedes the other effects of change on m.
func (o *oracle) applyStreamChange(m *model, change *manifest.Change) {
	hasMissedRemoval := m.mayLackEntries && slices.ContainsFunc(change.Operations, func(operation manifest.PartitionOperation) bool {
		return operation.Kind == manifest.DropPartition || operation.Kind == manifest.DetachPartition
	})
	if m.mayLackEntries = m.mayLackEntries && !change.IsConfirmed; hasMissedRemoval || m.isRebuilt && m.version == 0 {
		m.pausedVersion = change.Version
	}
	if !m.isRebuilt || m.version != 0 {
		return
	}
	batches := map[offsetKey]schema.OffsetRange{}
	for s := range m.iterateShares {
		for _, key := range listOffsets(s.block.Stream) {
			if other, isTaken := batches[key]; isTaken && other != s.block.Stream.OffsetRange {
				o.fail("the history from part files has offset %d of %s twice, as %s and %s", key.offset, key.name, other, s.block.Stream.OffsetRange)
			}
			batches[key] = s.block.Stream.OffsetRange
		}
	}
	if change.Version != 0 {
		m.consumers = batches
	}
	if change.Consumed != nil {
		o.recordCoverage("rebuilt offsets")
	}
}

// checkSnapshot checks that a read lists exactly the offsets that its history has consumed.
func (o *oracle) checkSnapshot(confirmed *history, snapshot *stream.Snapshot) {
	listedCount := 0
	for name, consumed := range snapshot.Consumed {
		for _, offsets := range consumed {
			for _, key := range listOffsets(schema.StreamRange{Name: name, OffsetRange: offsets}) {
				if _, isConsumed := confirmed.model.consumers[key]; !isConsumed {
					o.fail("a read at %s lists offset %d of %s, which is not consumed", confirmed, key.offset, name)
				}
				listedCount++
			}
		}
	}
	if listedCount != len(confirmed.model.consumers) {
		o.fail("a read at %s lists %d consumed offsets, expected %d", confirmed, listedCount, len(confirmed.model.consumers))
	}
}

// getSkippedOffset returns the highest offset to which any branch of the catalog has skipped a stream.
func (c *catalog) getSkippedOffset(name string) (offset uint64) {
	for _, v := range c.versions {
		offset = max(offset, v.getDefinition().Streams.Placements[name].SkippedTo)
	}
	return offset
}

// checkBatchResult checks that an answer lets a producer pass only offsets that the history of that answer has consumed.
func (o *oracle) checkBatchResult(i *insert, result insertion.Result, a *attempt) {
	passed, m := i.stream, o.positions[a.reply.Position].model
	switch {
	case result.Kind == insertion.RefusedRange && result.Range.IsFinal():
		o.recordCoverage("overlap")
		passed.To = result.Range.Gap.From
	case result.Kind == insertion.RefusedRange:
		o.recordCoverage([...]string{
			manifest.MisplacedRange: "misplaced batch", manifest.ReleasedRange: "released batch", manifest.PausedRange: "paused batch", manifest.UndecidedRange: "undecided batch",
		}[result.Range.Cause])
		return
	case result.Kind == insertion.Duplicate:
		o.recordCoverage("duplicate batch")
	case result.Kind != insertion.Saved:
		o.fail("%s have the result %d", i.stream, result.Kind)
	case i.partitions == nil:
		o.recordCoverage("batch without rows")
	case a.parts != nil && slices.ContainsFunc(a.parts, func(part builtPart) bool {
		return slices.ContainsFunc(part.records, func(record insertRecord) bool { return record.insert == i })
	}):
		o.observeSaved(i, 0, slices.DeleteFunc(listConcurrentShares(i.number, a), func(s *loggedShare) bool { return s.index > a.reply.Position.Index }), a)
	}
	for _, key := range listOffsets(passed) {
		if _, isConsumed := m.consumers[key]; !isConsumed && key.offset >= o.catalog.getSkippedOffset(key.name) {
			o.fail("the answer to %s passes offset %d, which is not consumed at %s", i.stream, key.offset, a.reply.Position)
		}
	}
}

// isResent reports whether the rows of saved, whose batch the final history lacks, are the concern of checkStreams instead.
func (o *oracle) isResent(saved *share) bool {
	offsets := saved.block.Stream
	return !offsets.IsZero() && (o.hasForked || o.rebuiltEpoch != 0) && o.nodes[0].applied.model.consumers[offsetKey{offsets.Name, offsets.From}] != offsets.OffsetRange
}

// mayLackProof reports whether the history of a can have forgotten that it has consumed its offsets with the batch of replayed.
// The records of dropped rows are deleted, and the position of a file proves nothing across a fork.
func (o *oracle) mayLackProof(replayed *share, a *attempt) bool {
	m := a.leader.applied.model
	return o.hasForked && m.listShares(replayed.key.number) == nil && slices.ContainsFunc(m.removed, func(s loggedShare) bool { return s.key.number == replayed.key.number })
}

func (m *model) addRemoved(s loggedShare) {
	if !s.block.Stream.IsZero() {
		m.removed = append(slices.Clip(m.removed), s)
	}
}

// hasRecord reports whether a share of m, or one that it has voided or removed, has the record of key.
func (m *model) hasRecord(key offsetKey) bool {
	isRecord := func(s loggedShare) bool {
		offsets := s.block.Stream
		return offsets.Name == key.name && offsets.From <= key.offset && key.offset < offsets.To && s.partition == getRecordPartition(key.offset)
	}
	for s := range m.iterateShares {
		if isRecord(*s) {
			return true
		}
	}
	return slices.ContainsFunc(m.voided, isRecord) || slices.ContainsFunc(m.removed, isRecord)
}

// checkStreams checks that exactly one shard has consumed each offset below endOffset, with its record. Only the
// catalog or history of another forced restore may double one, and RESUME STREAMS must then have recorded that.
func (w *world) checkStreams(endOffset uint64) {
	for _, name := range streamNames {
		placement := w.catalog.committed.getDefinition().Streams.Placements[name]
		if len(placement.Segments) > 1 {
			w.recordCoverage("moved stream")
		}
		for _, key := range listOffsets(schema.StreamRange{Name: name, OffsetRange: schema.OffsetRange{To: endOffset}}) {
			var shards []int
			for _, g := range w.groups {
				if m := g.nodes[g.clients.leader].applied.model; m.consumers[key] != (schema.OffsetRange{}) {
					shards = append(shards, g.shard)
					g.oracle.checkRecord(m, key)
				}
			}
			isReported := slices.ContainsFunc(placement.Doubled, func(r schema.OffsetRange) bool { return r.From <= key.offset && key.offset < r.To })
			switch {
			case len(shards) == 0 && key.offset >= placement.SkippedTo:
				w.fail("no shard has consumed offset %d of %s", key.offset, name)
			case len(shards) > 1 && isReported && w.mayDoubleOffsets():
				w.recordCoverage("doubled offset")
			case len(shards) > 1:
				w.fail("shards %v have consumed offset %d of %s", shards, key.offset, name)
			}
		}
	}
}

// checkRecord checks that an offset was consumed together with its record. A salvage or a history from part files can have
// only some partitions of a batch, whose others oracle.checkRows accounts for.
func (o *oracle) checkRecord(m *model, key offsetKey) {
	if getRecordPartition(key.offset) != "" && !m.hasRecord(key) && !o.isOffsetReplayed[key] && !m.isRebuilt {
		o.fail("offset %d of %s is consumed with %s, but without its record", key.offset, key.name, m.consumers[key])
	}
}

// mayDoubleOffsets reports whether two catalogs, or two histories of one shard, have each taken writes after a fork.
func (w *world) mayDoubleOffsets() bool {
	return w.coverage["catalog fork"] > 0 || w.coverage["repeated fork"] > 0 || w.coverage["fork"] > 0 && w.coverage["rebuilt offsets"] > 0
}
