package simulation

import (
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// history is one log, identified by its last entry. All logs of a group form a forest, with a root for the empty log
// and one for each derivation from part files.
type history struct {
	parent *history
	entry  *manifest.Entry // Nil in a root.
	head   manifest.Head
	// forkIndex is that of the last entry at which the fault model lets this log lack committed entries, or 0.
	forkIndex     uint64
	isBeforeStart bool   // It was proposed before the catalog recorded the start of the group.
	model         *model // Nil until a replica has applied the entry.
	// registryHistory is set in the first entry after --from-parts. It is the log of the valid registry that the candidate read, or nil.
	registryHistory *history
	// hasTwoOldDisks marks an epoch start of all three replicas, of which two report from old copies of their disks, and none from an empty one.
	hasTwoOldDisks bool
}

func (h *history) String() string { return h.head.Position.String() }

func (h *history) getIndex() uint64 { return h.head.Position.Index }

// isDerivedFromParts reports whether h is a root that --from-parts has derived from part files.
func (h *history) isDerivedFromParts() bool { return h.entry == nil && h.getIndex() > 0 }

func (h *history) isLaterThan(other *history) bool {
	return h.head.Position.Compare(other.head.Position) > 0
}

// getAncestor returns the prefix that ends at index, or the root if that is later.
func (h *history) getAncestor(index uint64) *history {
	for h.getIndex() > index && h.parent != nil {
		h = h.parent
	}
	return h
}

func (h *history) contains(other *history) bool { return h.getAncestor(other.getIndex()) == other }

// maySupersede reports whether h contains other, or has left its branch in a way that the fault model allows.
func (h *history) maySupersede(other *history) bool {
	return h.contains(other) || h.forkIndex > 0 && !other.contains(h.getAncestor(h.forkIndex))
}

// mayReplaceEmptyFork reports whether h has left the branch of fork by an epoch start that is forced or hasTwoOldDisks, and lacks nothing
// of fork but epoch starts, the first of which was forced. fork has then neither taken an insert nor confirmed a read. The second case models
// step 3 of "Evidence" in docs/protocol.md: a registry that has only epoch starts after the journals can count as wiped.
func (h *history) mayReplaceEmptyFork(fork *history) bool {
	isForced := func(start *history) bool {
		return start.entry != nil && start.entry.EpochStart != nil && start.entry.EpochStart.AssumedLost != 0
	}
	for ; fork.entry != nil && fork.entry.EpochStart != nil; fork = fork.parent {
		if h.contains(fork.parent) {
			for ; h.getIndex() >= fork.getIndex() && !isForced(h) && !h.hasTwoOldDisks; h = h.parent {
			}
			return isForced(fork) && h.getIndex() >= fork.getIndex()
		}
	}
	return false
}

// hasVoidAround reports whether a void has split a part that contained blocks. A file with that range then spans several survivors.
func (h *history) hasVoidAround(blocks manifest.Range) bool {
	return h.entry != nil && (slices.ContainsFunc(h.entry.Void, func(void manifest.Void) bool {
		return void.Range.Partition == blocks.Partition && void.Range.Min <= blocks.Min && blocks.Max <= void.Range.Max
	}) || h.parent.hasVoidAround(blocks))
}

// hasDroppedShare reports whether h lacks s, and last removed it by a drop of its partition at or before tableVersion.
func (h *history) hasDroppedShare(s *share, tableVersion uint64) bool {
	var next *history
	for ; h != nil && h.model != nil; h, next = h.parent, h {
		if slices.ContainsFunc(h.model.listShares(s.key.number), func(logged *loggedShare) bool { return logged.share == s }) {
			return next != nil && next.entry.Change != nil && s.version < next.model.version && next.model.version <= tableVersion
		}
	}
	return false
}

// loggedShare is a share within a history.
type loggedShare struct {
	*share
	index uint64
	clock manifest.InsertClock
	// isReplayed says that clock is not that of a client's entry, but of a salvage or a history from part files.
	isReplayed bool
}

type modelPart struct {
	minIndex, maxIndex uint64
	shares             []loggedShare
}

type modelPartition struct {
	parts           []*modelPart
	detachedThrough uint64
	isStopped       bool // Of its merges.
}

// model is the oracle's own state after a history. It is immutable, and uses no method of manifest.Manifest.
type model struct {
	partitions             [len(storedPartitions)]modelPartition
	version                uint64
	clock                  manifest.InsertClock
	voided                 []loggedShare
	forcedIndex            uint64 // Of the last forced epoch start that can have lost committed entries.
	isUncertain, isRebuilt bool
	hasAdoptedParts        bool // The history was derived from at least one part file.

	// consumers holds the batch that has consumed each offset, and removed the shares of batches that DDL or the TTL has dropped.
	consumers map[offsetKey]schema.OffsetRange
	removed   []loggedShare
	// unrecorded holds the consumed offsets whose records the history has never had, each with another share of its batch.
	unrecorded map[offsetKey]*share
	// mayLackEntries holds from forcedIndex until the catalog is confirmed.
	mayLackEntries bool
	// pausedVersion, if not 0, is the table version after which RESUME STREAMS must precede the next batch of a producer.
	pausedVersion uint64
}

func (m *model) iterateShares(yield func(*loggedShare) bool) {
	for index := range m.partitions {
		for _, part := range m.partitions[index].parts {
			for offset := range part.shares {
				if !yield(&part.shares[offset]) {
					return
				}
			}
		}
	}
}

// listShares returns the shares that have the block ID number.
func (m *model) listShares(number uint16) (shares []*loggedShare) {
	for s := range m.iterateShares {
		if s.key.number == number {
			shares = append(shares, s)
		}
	}
	return shares
}

func (m *model) isDetached(s *loggedShare) bool {
	return s.index <= m.partitions[getPartitionIndex(s.partition)].detachedThrough
}

// findParts returns the parts that make up r exactly. An entry for any other range has been overtaken, and has no effect.
func (m *model) findParts(r manifest.Range) (partition *modelPartition, start, end int) {
	partition = &m.partitions[getPartitionIndex(r.Partition)]
	start = slices.IndexFunc(partition.parts, func(part *modelPart) bool { return part.minIndex == r.Min })
	last := slices.IndexFunc(partition.parts, func(part *modelPart) bool { return part.maxIndex == r.Max })
	if start < 0 || last < start {
		return partition, 0, 0
	}
	return partition, start, last + 1
}

// replaceParts returns the shares of the replaced parts.
func (p *modelPartition) replaceParts(start, end int, replacements ...*modelPart) (shares []loggedShare) {
	for _, part := range p.parts[start:end] {
		shares = append(shares, part.shares...)
	}
	p.parts = slices.Concat(p.parts[:start], replacements, p.parts[end:])
	return shares
}

// createRebuiltModel returns the model of a manifest that was derived from part files.
func (o *oracle) createRebuiltModel(state *manifest.Manifest) *model {
	m := &model{isUncertain: true, isRebuilt: true}
	for id, expected := range state.Partitions {
		partition := &m.partitions[getPartitionIndex(id)]
		for _, part := range expected.Parts {
			adopted := &modelPart{minIndex: part.Min, maxIndex: part.Max}
			for _, record := range o.contents[part.AttemptIDSum] {
				adopted.shares = append(adopted.shares, loggedShare{share: record.share, index: part.Max, isReplayed: true})
			}
			partition.parts, m.hasAdoptedParts = append(partition.parts, adopted), true
		}
	}
	return m
}

// applyEntry returns the model after entry, and checks that a group may commit entry in the state previous.
func (o *oracle) applyEntry(previous *model, entry *manifest.Entry) *model {
	m := new(*previous)
	if entry.EpochStart == nil && entry.ClockSeconds < m.clock.Seconds {
		o.fail("entry %s sets the clock back from %d s to %d s", entry.Position, m.clock.Seconds, entry.ClockSeconds)
	}
	m.clock.Seconds = max(m.clock.Seconds, entry.ClockSeconds)
	if m.isUncertain && (entry.Insert != nil || entry.Drop != nil) {
		o.fail("entry %s changes rows before the history has been compared with the catalog", entry.Position)
	}
	switch {
	case entry.EpochStart != nil:
		m.isUncertain = m.isUncertain || entry.EpochStart.IsUncertain
		if entry.EpochStart.AssumedLost != 0 && entry.EpochStart.IsUncertain {
			m.forcedIndex, m.mayLackEntries = entry.Position.Index, true
		}
	case entry.Insert != nil:
		o.applyInsert(m, entry)
	case entry.Merge != nil:
		partition, start, end := m.findParts(*entry.Merge)
		if end-start > 1 && !partition.isStopped && entry.Merge.Min > partition.detachedThrough {
			merged := &modelPart{minIndex: entry.Merge.Min, maxIndex: entry.Merge.Max}
			merged.shares = partition.replaceParts(start, end, merged)
		}
	case entry.Change != nil:
		o.applyChange(m, entry)
	case entry.Dequeue != nil:
		o.applyDequeue(m, entry)
	}
	for _, expired := range entry.Drop {
		o.applyTTLDrop(m, expired)
	}
	for _, void := range entry.Void {
		o.applyVoid(m, void)
	}
	return m
}

func (o *oracle) applyInsert(m *model, entry *manifest.Entry) {
	index := entry.Position.Index
	isReplayed := map[schema.BlockID]bool{}
	for _, block := range entry.Insert.Blocks {
		if isReplayed[block.ID] = block.IsReplayed; !block.IsReplayed {
			m.clock.Count++
		}
		if !block.Stream.IsZero() {
			o.consumeOffsets(m, entry, block)
		}
	}
	for _, part := range entry.Insert.Parts {
		added, partition := &modelPart{minIndex: index, maxIndex: index}, &m.partitions[getPartitionIndex(part.Partition)]
		partition.parts = append(slices.Clip(partition.parts), added)
		for _, record := range o.contents[part.AttemptIDSum] {
			added.shares = append(added.shares, loggedShare{share: record.share, index: index, clock: m.clock, isReplayed: isReplayed[record.block.ID]})
			o.log("entry %s has %s", entry.Position, record.share)
			if !isReplayed[record.block.ID] && slices.Contains(o.getRow(record.key).acknowledged, record.share) {
				o.fail("entry %s counts the acknowledged %s as a new insert", entry.Position, record.share)
			}
			o.checkShare(m, &added.shares[len(added.shares)-1])
		}
	}
}

// checkShare checks that m has the rows of s once, and as visible as the statements have left them.
func (o *oracle) checkShare(m *model, s *loggedShare) {
	for _, other := range m.listShares(s.key.number) {
		if other != s && other.key.generation == s.key.generation && (other.key == s.key || other.key.content != s.key.content) {
			o.fail("%s is in the log twice: at index %d, and as %s at index %d", s.share, s.index, other.share, other.index)
		}
	}
	o.checkVisibility(m, s)
}

func (o *oracle) checkVisibility(m *model, s *loggedShare) {
	switch isDropped, isDetached := o.catalog.committed.getRowState(s.share, m.version); {
	case o.catalog.isUndetermined(s.share):
	case isDropped:
		o.fail("the dropped %s is back at index %d of version %d", s.share, s.index, m.version)
	case isDetached != m.isDetached(s):
		o.fail("%s at index %d of version %d is detached: %t, expected %t", s.share, s.index, m.version, !isDetached, isDetached)
	}
}

// applyChange applies the operations of the entry, and compares the result with the statements.
func (o *oracle) applyChange(m *model, entry *manifest.Entry) {
	change, isInspection := entry.Change, m.isRebuilt && m.version == 0
	o.log("entry %s changes the version to %d", entry.Position, change.Version)
	if change.PreviousVersion != m.version || change.Version < m.version {
		o.fail("the change from version %d to %d was logged at version %d", change.PreviousVersion, change.Version, m.version)
	}
	if o.applyStreamChange(m, change); change.Version == 0 && change.Consumed != nil {
		return
	}
	for index, id := range storedPartitions {
		for _, operation := range change.Operations {
			if slices.Contains([]string{"", id, getKeyPartition(id)}, operation.Partition) && operation.SparedPartition != id {
				o.applyOperation(m, &m.partitions[index], operation, entry.Position.Index)
			}
		}
	}
	for _, detached := range change.Detached {
		m.partitions[getPartitionIndex(detached.Partition)].detachedThrough = detached.Max
	}
	m.version, m.isUncertain = change.Version, m.isUncertain && !change.IsConfirmed
	for s := range m.iterateShares {
		if isInspection {
			o.checkShare(m, s)
		} else {
			o.checkVisibility(m, s)
		}
	}
}

func (o *oracle) applyOperation(m *model, partition *modelPartition, operation manifest.PartitionOperation, index uint64) {
	switch operation.Kind {
	case manifest.DropPartition:
		o.recordCoverage("drop")
		start := sort.Search(len(partition.parts), func(offset int) bool { return partition.parts[offset].minIndex > partition.detachedThrough })
		for _, s := range partition.replaceParts(start, len(partition.parts)) {
			m.addRemoved(s)
			if isDropped, _ := o.catalog.committed.getRowState(s.share, operation.Version); !isDropped && !o.catalog.isUndetermined(s.share) {
				o.fail("the drop of version %d removes %s", operation.Version, s.share)
			}
		}
	case manifest.DetachPartition:
		partition.detachedThrough = index
	case manifest.AttachPartition:
		partition.detachedThrough = 0
	case manifest.StopMerges, manifest.StartMerges:
		partition.isStopped = operation.Kind == manifest.StopMerges
	}
}

func (o *oracle) applyTTLDrop(m *model, expired manifest.Range) {
	partition, start, end := m.findParts(expired)
	if expired.Min <= partition.detachedThrough {
		return
	}
	for _, s := range partition.replaceParts(start, end) {
		if !o.catalog.committed.hasTTL(m.version) && !o.catalog.loss.isAmbiguous(m.version) || s.insert.expiresAt > o.getAgreedTime() {
			o.fail("the TTL removes %s, which has not expired at version %d", s.share, m.version)
		}
		m.addRemoved(s)
		o.recordCoverage("expired row")
		o.getRow(s.key).isExpired = true
	}
}

func (o *oracle) applyVoid(m *model, void manifest.Void) {
	partition, start, end := m.findParts(void.Range)
	if start == end {
		return
	}
	o.log("void of %v", void)
	o.recordCoverage("void")
	lost := partition.replaceParts(start, end)
	for offset, survivor := range void.Survivors {
		o.recordCoverage("survivor")
		kept := &modelPart{minIndex: survivor.Min, maxIndex: survivor.Max}
		for _, record := range o.contents[survivor.AttemptIDSum] {
			index := slices.IndexFunc(lost, func(s loggedShare) bool { return s.share == record.share })
			if index < 0 {
				o.fail("the void of %v keeps %s, which the part does not have", void.Range, record.share)
			}
			lost[index].index = min(lost[index].index, survivor.Max)
			kept.shares = append(kept.shares, lost[index])
			lost = slices.Delete(lost, index, index+1)
		}
		partition.replaceParts(start+offset, start+offset, kept)
	}
	m.voided = append(slices.Clip(m.voided), lost...)
}
