package projection

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// Spans are combined once that multiplies the largest by minimumCombineGain, and removes minimumCombinedSpans or more.
	minimumCombinedSpans = 8
	minimumCombineGain   = 4
	// Spans that exceed one file are combined only after reads have spent as long on them as that takes. One read of a span costs
	// about as much as combining readCostBytes. maximumCombinedFiles, in units of Config.FileBytes, bounds the delay of the next round.
	readCostBytes        = 8 << 10
	maximumCombinedFiles = 8
	// stateExpansion bounds the size of the usual states in a hash table, as a multiple of that in a file.
	stateExpansion = 8
)

// combineSpans replaces the last spans by one, if that is worth its cost.
func (s *Store) combineSpans(ctx context.Context, c *cache, partitionID string, spans []*span, isIdle bool) error {
	var totalBytes, largestBytes, combinedBytes, readCount uint64
	first, states, fileBytes := len(spans), s.newStateSnapshot(c, spans), uint64(s.config.FileBytes)
	key := findRangeKey(states.Table)
	for index := len(spans) - 1; index >= 0 && len(spans) > 1; index-- {
		sizeBytes := uint64(1)
		for _, file := range spans[index].listFilesWithRows() {
			summary, err := file.Summary()
			if err != nil {
				states.ReportCorrupt(file, err)
				return nil
			}
			sizeBytes += summary.UncompressedBytes
		}
		totalBytes, largestBytes, readCount = totalBytes+sizeBytes, max(largestBytes, sizeBytes), readCount+spans[index].readCount.Load()
		if totalBytes > maximumCombinedFiles*fileBytes {
			break
		}
		count, isAffordable := len(spans)-index, totalBytes <= fileBytes/2 || key != nil && totalBytes <= readCount*readCostBytes
		if isAffordable && (isIdle && count > 1 && 4*totalBytes >= 5*largestBytes || count >= minimumCombinedSpans && totalBytes >= minimumCombineGain*largestBytes) {
			first, combinedBytes = index, totalBytes
		}
	}
	if first == len(spans) {
		return nil
	}
	states.Partitions = []*part.Partition{{ID: partitionID}}
	for _, source := range spans[first:] {
		states.Partitions[0].Files = append(states.Partitions[0].Files, source.listFilesWithRows()...)
	}
	var boundaries column.Vector
	if combinedBytes > fileBytes/2 {
		if boundaries = chooseBoundaries(states, key.Type, int(stateExpansion*combinedBytes/fileBytes)); boundaries == nil {
			return nil
		}
	}
	combined, err := s.writeSpan(ctx, c, fileName{partitionID: partitionID, start: spans[first].start, end: spans[len(spans)-1].end}, states, boundaries)
	if err == nil {
		s.replaceChain(c, partitionID, append(spans[:first:first], combined))
	}
	return err
}

// findRangeKey returns the first column of the sort key, if comparisons have the order of the sort for all of its values. Ranges of that
// column divide a span into files that each fit in memory, and of which a lookup reads one.
func findRangeKey(table *schema.Table) *schema.Column {
	if len(table.SortKey) == 0 {
		return nil
	}
	key := table.FindColumnByID(table.SortKey[0])
	if kind := key.Type.Kind; key.Type.Nullable || !kind.IsInteger() && !kind.IsTemporal() && kind != column.KindString {
		return nil
	}
	return key
}

// chooseBoundaries returns the ascending values of the first key that divide the granules of states into rangeCount equal shares.
// It returns nil if it has reported a damaged file.
func chooseBoundaries(states *part.Snapshot, keyType *column.Type, rangeCount int) column.Vector {
	samples := column.NewVector(keyType)
	for _, file := range states.Partitions[0].Files {
		if err := appendFirstKeys(samples, file); err != nil {
			states.ReportCorrupt(file, err)
			return nil
		}
	}
	order, rows := sortkey.Sort([]sortkey.Column{{Vector: samples, Type: keyType}}, samples.Len()), []uint32{}
	for index := 1; index < rangeCount && len(order) > 0; index++ {
		rows = append(rows, order[index*len(order)/rangeCount])
	}
	return samples.Gather(rows)
}

func appendFirstKeys(samples column.Vector, file *part.File) error {
	segmentCount, err := file.GetSegmentCount()
	for index := range segmentCount {
		segment, err := file.LoadSegment(index)
		if err != nil {
			return err
		}
		keys, err := segment.GetCachedKeys()
		if err != nil {
			return err
		}
		samples.AppendRange(keys[0], 1, keys[0].Len())
	}
	return err
}
