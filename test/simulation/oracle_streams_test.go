package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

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

// consumeOffsets checks that the history of m consumes each offset with one batch. Only a replay logs that again, or a
// producer that adds nothing but the records which the history has never had. An operator can give an offset without rows to another batch.
func (o *oracle) consumeOffsets(m *model, entry *manifest.Entry, block manifest.InsertedBlock) {
	ticket := manifest.Ticket{Epoch: entry.Position.Epoch, Sequence: entry.Insert.TicketSequence}
	isReplay := o.isReplay[ticket]
	o.log("entry %s has %s", entry.Position, block.Stream)
	var shares []*share
	for _, partIndex := range block.Parts {
		for _, record := range o.contents[entry.Insert.Parts[partIndex].AttemptIDSum] {
			if record.block.ID == block.ID {
				shares = append(shares, record.share)
			}
		}
	}
	m.consumers, m.unrecorded = maps.Collect(maps.All(m.consumers)), maps.Collect(maps.All(m.unrecorded))
	for _, key := range listOffsets(block.Stream) {
		consumer, isConsumed := m.consumers[key]
		hasRecord := hasRecordOf(shares, key)
		isConsumedByEntry := slices.ContainsFunc(entry.Insert.Blocks, func(other manifest.InsertedBlock) bool {
			return other.Stream == schema.StreamRange{Name: key.name, OffsetRange: consumer}
		})
		if o.isCommand[ticket] && isConsumed && !isConsumedByEntry && !m.hasRowsAt(key) {
			o.recordCoverage("reassigned offset")
		} else if isConsumed && (consumer != block.Stream.OffsetRange || !isReplay && (shares == nil || hasRecord && m.unrecorded[key] == nil)) {
			o.fail("entry %s consumes offset %d of %s again, as %s after %s", entry.Position, key.offset, key.name, block.Stream.OffsetRange, consumer)
		}
		switch m.consumers[key] = block.Stream.OffsetRange; {
		case hasRecord && m.unrecorded[key] != nil && !isReplay:
			o.recordCoverage("completed batch")
			fallthrough
		case hasRecord:
			delete(m.unrecorded, key)
		case isConsumed || getRecordPartition(key.offset) == "":
		case !isReplay:
			o.fail("entry %s consumes offset %d of %s without its record", entry.Position, key.offset, key.name)
		default:
			m.unrecorded[key] = shares[0]
		}
	}
	if isReplay {
		o.recordCoverage("replayed batch")
	} else if m.pausedVersion != 0 && !o.catalog.hasResumedAfter(m.pausedVersion) {
		o.fail("entry %s has %s, although the history can have forgotten removed offsets at version %d", entry.Position, block.Stream, m.pausedVersion)
	}
}

// hasRowsAt reports whether a batch with the offset of key has rows in m.
func (m *model) hasRowsAt(key offsetKey) bool {
	for s := range m.iterateShares {
		if slices.Contains(listOffsets(s.block.Stream), key) {
			return true
		}
	}
	return false
}

// hasRecordOf reports whether shares, which are of one batch, have the record of key.
func hasRecordOf(shares []*share, key offsetKey) bool {
	return slices.ContainsFunc(shares, func(s *share) bool { return s.partition == getRecordPartition(key.offset) })
}

// lacksRecord reports whether m has consumed key without its record, and neither a drop nor SKIP STREAM has given that up.
func (o *oracle) lacksRecord(m *model, key offsetKey) bool {
	if m.unrecorded[key] == nil || key.offset < o.catalog.getSkippedOffset(key.name) {
		return false
	}
	absent := *m.unrecorded[key]
	absent.partition = getRecordPartition(key.offset)
	return !o.isDropped(&absent) && !o.catalog.isUndetermined(&absent)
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
		return operation.Kind == manifest.DropPartition || operation.Kind == manifest.DetachPartition || operation.Kind == manifest.DeleteRows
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
		m.consumers, m.unrecorded = batches, map[offsetKey]*share{}
		m.markUnrecordedOffsets()
	}
	if change.Consumed != nil {
		o.recordCoverage("rebuilt offsets")
	}
}

// markUnrecordedOffsets finds the offsets that a history from part files consumes without their records.
func (m *model) markUnrecordedOffsets() {
	sharesByBatch := map[schema.StreamRange][]*share{}
	for s := range m.iterateShares {
		sharesByBatch[s.block.Stream] = append(sharesByBatch[s.block.Stream], s.share)
	}
	for offsets, shares := range sharesByBatch {
		for _, key := range listOffsets(offsets) {
			if getRecordPartition(key.offset) != "" && !hasRecordOf(shares, key) {
				m.unrecorded[key] = slices.MinFunc(shares, func(a, b *share) int { return cmp.Compare(a.version, b.version) })
			}
		}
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
			manifest.PrematureRange: "premature batch",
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
		if o.lacksRecord(m, key) {
			o.fail("the answer to %s passes offset %d, which is consumed without its record at %s", i.stream, key.offset, a.reply.Position)
		}
	}
}

// isResent reports whether a fork has lost the batch of saved, and each of its records counts once in another batch. It models these rows of "Recovery" in
// docs/streams.md: a producer sends lost offsets again, and salvage then sets the first batch aside as superseded, or holds it for the operator.
// An offset that is merely consumed or skipped excuses nothing.
func (o *oracle) isResent(saved *share) bool {
	offsets, row := saved.block.Stream, o.getRow(saved.key)
	if offsets.IsZero() || !o.hasForked && o.rebuiltEpoch == 0 || o.nodes[0].applied.model.consumers[offsetKey{offsets.Name, offsets.From}] == offsets.OffsetRange {
		return false
	}
	for _, key := range listOffsets(offsets) {
		isClosed, isReplaced := key.offset < o.catalog.getSkippedOffset(key.name), false
		for _, g := range o.groups {
			_, isConsumed := g.nodes[0].applied.model.consumers[key]
			isClosed, isReplaced = isClosed || isConsumed, isReplaced || g.oracle.hasReplacement(saved, key, row.supersededAt)
		}
		isLost := func(g *group) bool { return g.oracle.hasDestroyedReplacement(saved, key, row.supersededAt) }
		if getRecordPartition(key.offset) == saved.partition && !isReplaced && (!isClosed || !row.isHeldForOffsets && !slices.ContainsFunc(o.groups, isLost)) {
			return false
		}
	}
	o.recordCoverage("resent batch")
	return true
}

// hasReplacement reports whether the final history has the record of saved at key, or has removed it as it would have removed saved.
// supersededAt is when salvage has set saved aside, or 0.
func (o *oracle) hasReplacement(saved *share, key offsetKey, supersededAt time.Duration) bool {
	m := o.nodes[0].applied.model
	for s := range m.iterateShares {
		if s.hasRecord(key) {
			return true
		}
	}
	return slices.ContainsFunc(m.removed, func(s loggedShare) bool {
		// If the record was dropped before saved, the offset had counted once, and saved has repeated it on another branch.
		wasDropped, _ := o.catalog.committed.getRowState(s.share, saved.version)
		return s.hasRecord(key) && (!o.isDropped(s.share) || wasDropped && supersededAt != 0) // The TTL or an abandoned drop removes one that is not dropped.
	})
}

// hasRecord reports whether s has the record of key.
func (s *share) hasRecord(key offsetKey) bool {
	return s.partition == getRecordPartition(key.offset) && slices.Contains(listOffsets(s.block.Stream), key)
}

// hasDestroyedReplacement reports whether a later batch had logged the record of saved at key before salvage set saved aside at supersededAt, and
// faults, but no drop, then removed every copy of that batch. It models the condition of P1 in docs/guarantees.md, that one holder's disk survives.
func (o *oracle) hasDestroyedReplacement(saved *share, key offsetKey, supersededAt time.Duration) bool {
	for _, records := range o.contents {
		if slices.ContainsFunc(records, func(r insertRecord) bool {
			return r.key.number != saved.key.number && r.isLogged && r.builtAt > saved.builtAt && r.hasRecord(key) && !o.isDropped(r.share) && o.isDestroyed(r.share) &&
				r.builtAt < supersededAt && supersededAt <= o.getRow(r.key).damagedAt
		}) {
			return o.mayDestroyRows()
		}
	}
	return false
}

func (m *model) addRemoved(s loggedShare) {
	if !s.block.Stream.IsZero() {
		m.removed = append(slices.Clip(m.removed), s)
	}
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
					if g.oracle.lacksRecord(m, key) {
						g.fail("offset %d of %s is consumed with %s, but without its record", key.offset, key.name, m.consumers[key])
					}
				}
			}
			isReported := slices.ContainsFunc(placement.Doubled, func(r schema.OffsetRange) bool { return r.From <= key.offset && key.offset < r.To })
			switch {
			case len(shards) == 0 && key.offset >= placement.SkippedTo:
				w.fail("no shard has consumed offset %d of %s", key.offset, name)
			case len(shards) == 2 && isReported && w.mayDoubleOffsets(shards):
				w.recordCoverage("doubled offset")
			case len(shards) > 1:
				w.fail("shards %v have consumed offset %d of %s", shards, key.offset, name)
			}
		}
	}
}

// mayDoubleOffsets models "Pauses" in docs/streams.md. It reports whether one forced restore has replaced the catalog of another, or
// its history in one of shards. Two forced restores in sequence, or in an uninvolved shard, excuse nothing.
func (w *world) mayDoubleOffsets(shards []int) bool {
	return w.catalog.loss.hasReplacedGeneration || slices.ContainsFunc(shards, func(shard int) bool { return w.groups[shard-1].oracle.hasReplacedFork })
}
