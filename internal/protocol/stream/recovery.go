package stream

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// maxRangeBytes bounds the encoded size of a schema.StreamRange.
const maxRangeBytes = MaxNameBytes + 32

// FindPause returns why the shard with state refuses the batches of producers.
func FindPause(state *manifest.Manifest, table *manifest.Table) manifest.PauseCause {
	switch {
	case table.Streams.NeedsRepair:
		return manifest.LostHandover
	case table.Streams.ResumedVersion > state.StreamPause.Version:
		return manifest.NotPaused
	}
	return state.StreamPause.Cause
}

// PlanPause returns the pause that change, the next one from state toward table, has to log, or zero. mayLackEntries says that
// a forced restore can have given up entries since the last confirmed change. A producer would send their offsets again,
// and so return rows that were removed on the abandoned branch.
func PlanPause(state *manifest.Manifest, table *manifest.Table, change *manifest.Change, mayLackEntries bool) manifest.StreamPause {
	affectsRows := func(operation manifest.PartitionOperation) bool { return operation.ChangesRows(operation.Partition) }
	switch {
	case state.NeedsInspection():
		return manifest.StreamPause{Cause: manifest.RebuiltFromParts, Version: table.Version}
	case mayLackEntries && (slices.ContainsFunc(change.Operations, affectsRows) || state.Version < table.TTLReplacedAt):
		return manifest.StreamPause{Cause: manifest.MissedRemoval, Version: table.Version}
	}
	return manifest.StreamPause{}
}

// NeedsLossRecord reports whether a stream is leaving the shard, and the catalog lacks the last forced restore of that. The next shard can
// store the offsets that were given up, so a stale read must refuse a disk that has them: see growth.CheckStaleRead. That refuses every
// history without the recorded position, so a record is renewed after each later loss.
func (s Shard) NeedsLossRecord() bool {
	return s.State.HasUnrecordedLoss(s.Table) && (s.Table.LossPosition != manifest.Position{} ||
		slices.ContainsFunc(ListReleased(s.Table.Streams), func(name string) bool {
			return GetPlacement(s.Table.Streams, name).GetOpenSegment().Shard == s.Table.Shard
		}))
}

// ListMisplaced returns the consumed offsets that the catalog assigns to other shards, which can store them again. Only a
// history or a catalog from another forced restore has any.
func (s Shard) ListMisplaced() []schema.StreamRange {
	if !s.knowsPlacement() || s.Table.Streams.NeedsRepair { // The pause has its own report.
		return nil
	}
	return s.listForeignOffsets()
}

func (s Shard) listForeignOffsets() (misplaced []schema.StreamRange) {
	for _, name := range slices.Sorted(maps.Keys(s.State.Consumed)) {
		placement := GetPlacement(s.Table.Streams, name)
		for _, offsets := range s.State.Consumed[name].Subtract(placement.getAssignedOffsets(s.Table.Shard)).Subtract(placement.Doubled) {
			misplaced = append(misplaced, schema.StreamRange{Name: name, OffsetRange: offsets})
		}
	}
	return misplaced
}

// ListUnresolved returns the offsets that two shards have stored, and whose rows no operator has corrected.
func ListUnresolved(catalog schema.StreamCatalog) (unresolved []schema.StreamRange) {
	for _, name := range slices.Sorted(maps.Keys(catalog.Placements)) {
		for _, offsets := range catalog.Placements[name].Unresolved {
			unresolved = append(unresolved, schema.StreamRange{Name: name, OffsetRange: offsets})
		}
	}
	return unresolved
}

// MayHaveDoubledRows reports whether a result with the rows of the shard and of the others can count an offset twice.
// After --abandon-ddl, only RESUME STREAMS tells such offsets from those of a lost handover.
func (s Shard) MayHaveDoubledRows() bool {
	return s.knowsPlacement() && s.listForeignOffsets() != nil || s.Table != nil && ListUnresolved(s.Table.Streams) != nil
}

// BatchRecord is the insert record of a batch in one file.
type BatchRecord struct {
	schema.OffsetRange
	Tag                              uint32 // See schema.StreamRange.
	PartitionCount, PartitionSetHash uint32
	TableVersion                     uint64
	FileIndex                        int
	// Partition and LastBlock are those of the file.
	Partition string
	LastBlock uint64
}

// FileBatches collects the batches in the files of a history from part files. The zero value is empty.
type FileBatches struct {
	byName map[string][]BatchRecord
}

// Add takes a record of the stream with name.
func (b *FileBatches) Add(name string, record BatchRecord) {
	if b.byName == nil {
		b.byName = map[string][]BatchRecord{}
	}
	b.byName[name] = append(b.byName[name], record)
}

// groupRecords returns the records of each batch of a stream. Batches are in the order of their offsets, and records in that of LastBlock.
func (b *FileBatches) groupRecords(name string) (batches [][]BatchRecord) {
	records := b.byName[name]
	slices.SortFunc(records, func(a, b BatchRecord) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.LastBlock, b.LastBlock), cmp.Compare(a.FileIndex, b.FileIndex))
	})
	for len(records) > 0 {
		count := 1
		for count < len(records) && records[count].OffsetRange == records[0].OffsetRange {
			count++
		}
		batches, records = append(batches, records[:count]), records[count:]
	}
	return batches
}

// ListOverlappingFiles returns, sorted, the files without which no two different batches share an offset. Such batches are from
// two branches of a fork, and the one in the later file stays.
func (b *FileBatches) ListOverlappingFiles() (fileIndexes []int) {
	for name := range b.byName {
		var kept []BatchRecord // The records of the last batch that stays.
		for _, next := range b.groupRecords(name) {
			var removed []BatchRecord
			switch {
			case kept == nil || !kept[0].Overlaps(next[0].OffsetRange):
				kept = next
			case kept[len(kept)-1].LastBlock < next[len(next)-1].LastBlock:
				removed, kept = kept, next
			default:
				removed = next
			}
			for _, record := range removed {
				fileIndexes = append(fileIndexes, record.FileIndex)
			}
		}
	}
	slices.Sort(fileIndexes)
	return slices.Compact(fileIndexes)
}

// PlanAdoption returns a change of about maxBytes with the offsets and the partial batches of the files that state lacks.
// isLast says that it has all of them.
func (b *FileBatches) PlanAdoption(state *manifest.Manifest, table *manifest.Table, maxBytes int) (change *manifest.Change, isLast bool) {
	change = &manifest.Change{}
	for _, name := range slices.Sorted(maps.Keys(b.byName)) {
		batches := b.groupRecords(name)
		ranges, tagsByEnd := make([]schema.OffsetRange, len(batches)), map[uint64]uint32{}
		for index, records := range batches {
			ranges[index], tagsByEnd[records[0].To] = records[0].OffsetRange, records[0].Tag
		}
		for _, offsets := range schema.OffsetSet(nil).Add(ranges...).Subtract(state.Consumed[name]) {
			if maxBytes <= 0 {
				return change, false
			}
			change.Consumed = append(change.Consumed, schema.StreamRange{Name: name, OffsetRange: offsets, Tag: tagsByEnd[offsets.To]})
			maxBytes -= maxRangeBytes
		}
		for _, records := range batches {
			partial, isPartial := findUnloggedPartialBatch(state, table, name, records)
			if isPartial && maxBytes <= 0 {
				return change, false
			}
			if isPartial {
				change.PartialBatches, maxBytes = append(change.PartialBatches, partial), maxBytes-partial.EstimateBytes()
			}
		}
	}
	return change, true
}

// findUnloggedPartialBatch judges the records of one batch.
func findUnloggedPartialBatch(state *manifest.Manifest, table *manifest.Table, name string, records []BatchRecord) (_ manifest.PartialBatch, isFound bool) {
	first := records[0]
	block := manifest.BlockIdentity{
		Stream: schema.StreamRange{Name: name, OffsetRange: first.OffsetRange}, PartitionCount: first.PartitionCount, PartitionSetHash: first.PartitionSetHash,
	}
	if _, isLogged := state.FindPartialBatch(block.Stream); isLogged || first.PartitionCount == 1 {
		return manifest.PartialBatch{}, false
	}
	partitions, version := make([]string, len(records)), first.TableVersion
	for index, record := range records {
		partitions[index], version = record.Partition, min(version, record.TableVersion)
	}
	return manifest.NewPartialBatch(block, partitions), !table.HasAllPartitions(block, partitions, version)
}
