package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Apply applies entry, which must follow m.Head, and returns the partitions that it changed.
func (m *Manifest) Apply(entry *Entry) (changedPartitions []string) {
	if !entry.Follows(m.Head) {
		panic(fmt.Sprintf("apply entry %s to a manifest at %s", entry.Position, m.Head.Position))
	}
	if entry.Position.Epoch != m.Head.Position.Epoch {
		m.Epochs = append(m.Epochs, entry.Position)
		m.TicketFloor = 0
	}
	m.Head, m.Progress = entry.Head(), entry.Progress
	m.TicketFloor = max(m.TicketFloor, entry.Expire)
	m.trackAssumedLoss(entry)
	switch {
	case entry.Insert != nil:
		return m.applyInsert(entry)
	case entry.Merge != nil:
		return m.applyMerge(*entry.Merge, entry.UnixTime)
	case entry.Change != nil:
		return m.applyChange(entry.Change)
	case entry.Void != nil:
		return m.removeRanges(entry.Void, true)
	default:
		return m.removeRanges(entry.Drop, false)
	}
}

func (m *Manifest) trackAssumedLoss(entry *Entry) {
	if m.AssumedLostAt != 0 {
		m.HasInsertsSinceLoss = m.HasInsertsSinceLoss || entry.Insert != nil || entry.HasDuplicate
		return
	}
	// A history from part files has version 0, and can have rows from after any operation.
	if entry.EpochStart != nil && entry.EpochStart.AssumedLost != 0 && m.Version != 0 {
		m.AssumedLostAt = m.Index()
	}
}

func (m *Manifest) applyInsert(entry *Entry) []string {
	changed := make([]string, len(entry.Insert.Parts))
	for index, part := range entry.Insert.Parts {
		partition := m.EnsurePartition(part.Partition)
		partition.Parts = append(partition.Parts, Part{
			Min: m.Index(), Max: m.Index(),
			RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, SizeBytes: part.SizeBytes, UnixTime: entry.UnixTime,
		})
		changed[index] = part.Partition
	}
	return changed
}

// findExactParts returns the index range of the parts that begin at r.Min and end at r.Max.
func (m *Manifest) findExactParts(r Range) (partition *Partition, start, end int, found bool) {
	partition = m.Partitions[r.Partition]
	if partition == nil {
		return nil, 0, 0, false
	}
	start, end = partition.FindParts(r.Min, r.Max)
	return partition, start, end, start < end && partition.Parts[start].Min == r.Min && partition.Parts[end-1].Max == r.Max
}

func (m *Manifest) applyMerge(r Range, unixTime int64) []string {
	partition, start, end, found := m.findExactParts(r)
	if !found || end-start < 2 || r.Min <= partition.DetachedThrough || m.MergesStopped || partition.MergesStopped {
		return nil
	}
	merged := Part{Min: r.Min, Max: r.Max, UnixTime: unixTime}
	for _, source := range partition.Parts[start:end] {
		merged.Level = max(merged.Level, source.Level+1)
		merged.RowCount += source.RowCount
		merged.AttemptIDSum += source.AttemptIDSum
		merged.SizeBytes += source.SizeBytes
	}
	partition.Parts = slices.Replace(partition.Parts, start, end, merged)
	return []string{r.Partition}
}

func (m *Manifest) removeRanges(ranges []Range, voided bool) []string {
	var changed []string
	for _, r := range ranges {
		if partition, _, _, found := m.findExactParts(r); found && (voided || r.Min > partition.DetachedThrough) {
			partition.remove(Tombstone{Min: r.Min, Max: r.Max, Voided: voided})
			changed = append(changed, r.Partition)
		}
	}
	return changed
}

// remove deletes the parts within tombstone and records it. Drop tombstones with nothing between them
// are joined, so that their number does not grow with the number of parts dropped.
func (p *Partition) remove(tombstone Tombstone) {
	start, end := p.FindParts(tombstone.Min, tombstone.Max)
	p.Parts = slices.Delete(p.Parts, start, end)
	if len(p.Parts) == 0 {
		p.Parts = nil
	}
	sorted := append(slices.Clone(p.Tombstones), tombstone)
	slices.SortStableFunc(sorted, func(a, b Tombstone) int { return cmp.Or(cmp.Compare(a.Min, b.Min), cmp.Compare(b.Max, a.Max)) })
	p.Tombstones = p.Tombstones[:0]
	for _, next := range sorted {
		if count := len(p.Tombstones); count > 0 && p.canJoin(p.Tombstones[count-1], next) {
			p.Tombstones[count-1].Max = max(p.Tombstones[count-1].Max, next.Max)
		} else {
			p.Tombstones = append(p.Tombstones, next)
		}
	}
}

func (p *Partition) canJoin(previous, next Tombstone) bool {
	if previous.Voided {
		return false
	}
	if next.Max <= previous.Max {
		return true
	}
	start, end := p.FindParts(previous.Min, next.Max)
	return !next.Voided && start == end
}

func (m *Manifest) applyChange(change *Change) []string {
	if change.PreviousVersion != m.Version || change.Version <= m.Version {
		return nil
	}
	m.Version = change.Version
	// The map is replaced, not modified, so that readers can keep the previous one without a copy.
	m.Records = maps.Clone(m.Records)
	maps.Copy(m.Records, change.Puts)
	for _, key := range change.Deletes {
		delete(m.Records, key)
	}
	var changed []string
	if m.CanRepeatMissed(change) {
		// These end before the fork, so that salvage replays the rows that followed them on the abandoned branch.
		for _, missed := range change.Missed {
			changed = append(changed, m.applyOperation(missed.Operation, missed.Partition, m.AssumedLostAt-1)...)
		}
	}
	m.AssumedLostAt, m.HasInsertsSinceLoss = 0, false
	return append(changed, m.applyOperation(change.Operation, change.Partition, m.Index())...)
}

// applyOperation applies operation to the block numbers up to index, and returns the partitions that it changed.
func (m *Manifest) applyOperation(operation Operation, partitionID string, index uint64) []string {
	if operation == NoOperation {
		return nil
	}
	changed := []string{partitionID}
	if partitionID == "" {
		changed = slices.Sorted(maps.Keys(m.Partitions))
		switch operation {
		case DropPartition:
			m.TruncatedAt = index
		case StopMerges, StartMerges:
			m.MergesStopped = operation == StopMerges
		}
	}
	for _, id := range changed {
		m.EnsurePartition(id).applyOperation(operation, index)
	}
	return changed
}

func (p *Partition) applyOperation(operation Operation, index uint64) {
	switch operation {
	case DropPartition:
		if p.DetachedThrough < index { // Repeated operations share one index.
			p.remove(Tombstone{Min: p.DetachedThrough + 1, Max: index})
			p.DroppedThrough = index
		}
	case DetachPartition:
		p.DetachedThrough = index
	case AttachPartition:
		p.DetachedThrough = 0
	case StopMerges, StartMerges:
		p.MergesStopped = operation == StopMerges
	}
}
