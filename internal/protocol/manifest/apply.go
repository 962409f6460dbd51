package manifest

import (
	"cmp"
	"fmt"
	"slices"
)

// Apply applies entry, which must follow m.Head, and returns the partitions that it changed. Those of an insert's parts come first.
func (m *Manifest) Apply(entry *Entry) (changedPartitions []string) {
	if !entry.Follows(m.Head) {
		panic(fmt.Sprintf("apply entry %s to a manifest at %s", entry.Position, m.Head.Position))
	}
	if entry.Position.Epoch != m.Head.Position.Epoch {
		m.Epochs = append(m.Epochs, entry.Position)
		m.TicketFloor, m.ClosedTickets = 0, nil
	}
	m.Head, m.Progress = entry.Head(), entry.Progress
	if entry.Salvage != nil {
		m.Salvage = *entry.Salvage
	}
	m.applyTicketLimits(entry)
	m.advanceInsertClock(entry)
	changedPartitions = m.applyVersion1(entry.version1)
	return append(m.applyContent(entry), changedPartitions...)
}

func (m *Manifest) applyContent(entry *Entry) (changedPartitions []string) {
	switch {
	case entry.EpochStart != nil:
		m.Disks, m.IsUncertain = entry.EpochStart.Disks, m.IsUncertain || entry.EpochStart.IsUncertain
		if entry.EpochStart.IsForced {
			m.ForcedIn = entry.Position.Epoch
		}
		if entry.EpochStart.LacksRecords && !entry.EpochStart.HasIndex {
			m.recordViewDoubt()
		}
		if version := entry.EpochStart.ForgottenVersion; version != 0 {
			m.Views.ForgottenVersion = max(m.Views.ForgottenVersion, m.Version, version)
		}
		return nil
	case entry.Insert != nil:
		return m.applyInsert(entry)
	case entry.Merge != nil:
		return m.applyMerge(*entry.Merge, entry.UnixTime)
	case entry.Change != nil:
		return m.applyChange(entry.Change)
	case entry.Refusal != nil:
		m.addRefusal(*entry.Refusal)
		return nil
	case entry.Dequeue != nil:
		return m.applyDequeue(entry.Dequeue)
	case entry.Void != nil:
		return m.applyVoid(entry.Void)
	default:
		// An entry from before ClockSeconds marks no tombstone, because another replica can have it in its snapshot.
		return m.applyDrop(entry.Drop, entry.ClockSeconds != 0)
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
	for index := range entry.Insert.Blocks {
		if block := &entry.Insert.Blocks[index]; !block.Stream.IsZero() {
			m.applyBatch(entry.Insert, block)
		}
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

func (m *Manifest) applyDrop(ranges []Range, isExpired bool) (changed []string) {
	for _, r := range ranges {
		if partition, _, _, found := m.findExactParts(r); found && r.Min > partition.DetachedThrough {
			partition.remove(Tombstone{Min: r.Min, Max: r.Max, IsExpired: isExpired})
			changed = append(changed, r.Partition)
		}
	}
	return changed
}

// applyVoid replaces each range by its survivors, and by tombstones for the block numbers between them.
func (m *Manifest) applyVoid(voids []Void) (changed []string) {
	m.recordViewDoubt()
	if m.VoidedAt = m.Index(); m.NeedsInspection() {
		m.Consumed, m.PartialBatches, m.EndTags = nil, nil, nil // They are read again from the remaining files.
	}
	for _, void := range voids {
		partition, start, end, found := m.findExactParts(void.Range)
		if !found {
			continue
		}
		partition.Parts = slices.Replace(partition.Parts, start, end, void.Survivors...)
		var gaps []Tombstone
		next := void.Range.Min
		for _, survivor := range void.Survivors {
			if next < survivor.Min {
				gaps = append(gaps, Tombstone{Min: next, Max: survivor.Min - 1, Voided: true})
			}
			next = survivor.Max + 1
		}
		if next <= void.Range.Max {
			gaps = append(gaps, Tombstone{Min: next, Max: void.Range.Max, Voided: true})
		}
		partition.addTombstones(gaps...)
		changed = append(changed, partition.ID)
	}
	return changed
}

// remove deletes the parts within tombstone and records it.
func (p *Partition) remove(tombstone Tombstone) {
	start, end := p.FindParts(tombstone.Min, tombstone.Max)
	p.Parts = slices.Delete(p.Parts, start, end)
	p.addTombstones(tombstone)
}

// addTombstones records all that an entry has removed from p.Parts. Drop tombstones of one kind with nothing between them
// are joined, so that their number does not grow with the number of parts dropped.
func (p *Partition) addTombstones(added ...Tombstone) {
	if len(p.Parts) == 0 {
		p.Parts = nil
	}
	sorted := slices.Concat(p.Tombstones, added)
	slices.SortStableFunc(sorted, func(a, b Tombstone) int { return cmp.Or(cmp.Compare(a.Min, b.Min), cmp.Compare(b.Max, a.Max)) })
	p.Tombstones = p.Tombstones[:0]
	var voidedThrough uint64
	for _, next := range sorted {
		if count := len(p.Tombstones); count > 0 && p.canJoin(p.Tombstones[count-1], next, voidedThrough) {
			p.Tombstones[count-1].Max = max(p.Tombstones[count-1].Max, next.Max)
			continue
		}
		p.Tombstones = append(p.Tombstones, next)
		if next.Voided {
			voidedThrough = max(voidedThrough, next.Max)
		}
	}
}

// canJoin reports whether neither a part nor voided rows lie between the tombstones. A void can span both.
func (p *Partition) canJoin(previous, next Tombstone, voidedThrough uint64) bool {
	if previous.Voided || previous.IsExpired && !next.IsExpired && !next.Voided {
		return false
	}
	if next.Max <= previous.Max {
		return true
	}
	start, end := p.FindParts(previous.Min, next.Max)
	return !next.Voided && previous.IsExpired == next.IsExpired && start == end && voidedThrough <= previous.Max
}
