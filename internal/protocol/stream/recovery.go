package stream

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MaxRangeBytes bounds the encoded size of a schema.StreamRange.
const MaxRangeBytes = MaxNameBytes + 32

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
	affectsRows := func(operation manifest.PartitionOperation) bool { return operation.AffectsRows(operation.Partition) }
	switch {
	case state.NeedsInspection():
		return manifest.StreamPause{Cause: manifest.RebuiltFromParts, Version: table.Version}
	case mayLackEntries && (slices.ContainsFunc(change.Operations, affectsRows) || state.Version < table.TTLReplacedAt):
		return manifest.StreamPause{Cause: manifest.MissedRemoval, Version: table.Version}
	}
	return manifest.StreamPause{}
}

// ListMisplaced returns the consumed offsets that the catalog assigns to other shards, which can store them again. Only a
// history or a catalog from another forced restore has any.
func (s Shard) ListMisplaced() (misplaced []schema.StreamRange) {
	if !s.knowsPlacement() || s.Table.Streams.NeedsRepair {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.State.Consumed)) {
		placement := GetPlacement(s.Table.Streams, name)
		for _, offsets := range s.State.Consumed[name].Subtract(placement.getAssignedOffsets(s.Table.Shard)).Subtract(placement.Doubled) {
			misplaced = append(misplaced, schema.StreamRange{Name: name, OffsetRange: offsets})
		}
	}
	return misplaced
}

// fileBatch is the insert record of a batch in one file.
type fileBatch struct {
	schema.OffsetRange
	fileIndex int
	lastBlock uint64 // Of the file.
}

// FileBatches collects the batches in the files of a history from part files. The zero value is empty.
type FileBatches struct {
	byName map[string][]fileBatch
}

// Add takes a record of the file with fileIndex, whose last block number is lastBlock.
func (b *FileBatches) Add(fileIndex int, lastBlock uint64, offsets schema.StreamRange) {
	if b.byName == nil {
		b.byName = map[string][]fileBatch{}
	}
	b.byName[offsets.Name] = append(b.byName[offsets.Name], fileBatch{offsets.OffsetRange, fileIndex, lastBlock})
}

// ListOverlappingFiles returns, sorted, the files without which no two different batches share an offset. Such batches are from
// two branches of a fork, and the one in the later file stays.
func (b *FileBatches) ListOverlappingFiles() (fileIndexes []int) {
	for _, batches := range b.byName {
		slices.SortFunc(batches, func(a, b fileBatch) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.lastBlock, b.lastBlock), cmp.Compare(a.fileIndex, b.fileIndex))
		})
		var kept []fileBatch // The records of the last batch that stays.
		for len(batches) > 0 {
			count := 1
			for count < len(batches) && batches[count].OffsetRange == batches[0].OffsetRange {
				count++
			}
			var removed []fileBatch
			switch next := batches[:count]; {
			case kept == nil || !kept[0].Overlaps(next[0].OffsetRange):
				kept = next
			case kept[len(kept)-1].lastBlock < next[count-1].lastBlock:
				removed, kept = kept, next
			default:
				removed = next
			}
			for _, batch := range removed {
				fileIndexes = append(fileIndexes, batch.fileIndex)
			}
			batches = batches[count:]
		}
	}
	slices.Sort(fileIndexes)
	return slices.Compact(fileIndexes)
}

// ListUnlogged returns the offsets of the files that state lacks.
func (b *FileBatches) ListUnlogged(state *manifest.Manifest) (unlogged []schema.StreamRange) {
	for _, name := range slices.Sorted(maps.Keys(b.byName)) {
		ranges := make([]schema.OffsetRange, len(b.byName[name]))
		for index, batch := range b.byName[name] {
			ranges[index] = batch.OffsetRange
		}
		for _, offsets := range schema.OffsetSet(nil).Add(ranges...).Subtract(state.Consumed[name]) {
			unlogged = append(unlogged, schema.StreamRange{Name: name, OffsetRange: offsets})
		}
	}
	return unlogged
}
