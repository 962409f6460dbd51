package replay

import "lodestone.example/lodestone.git/internal/foundation/schema"

// MaxChunkRecords bounds the insert records that are in memory at once, each with a few hundred bytes.
// Each chunk costs a scan or two of all records.
const MaxChunkRecords = 30_000

// scanRecords visits the insert records of files in order.
func scanRecords(files []*File, visit func(*File, Insert) error) error {
	for _, file := range files {
		if err := file.ScanInserts(func(insert Insert) error { return visit(file, insert) }); err != nil {
			return err
		}
	}
	return nil
}

// ScanChunks calls add for each insert record of files, and flush after each MaxChunkRecords of them and after the last.
func ScanChunks(files []*File, add func(*File, Insert), flush func() error) error {
	recordCount := 0
	err := scanRecords(files, func(file *File, insert Insert) error {
		add(file, insert)
		if recordCount++; recordCount%MaxChunkRecords == 0 {
			return flush()
		}
		return nil
	})
	if err != nil || recordCount%MaxChunkRecords == 0 {
		return err
	}
	return flush()
}

// blockKey is equal for the records of one insert in all its partitions.
type blockKey struct {
	id         schema.BlockID
	generation uint32
}

func (i Insert) getBlockKey() blockKey { return blockKey{i.Block.ID, i.Block.Generation} }

// ScanBatches is PlanBatches for files whose records need not fit into memory. It overwrites their Inserts.
// An insert belongs to the chunk that has its first record.
func ScanBatches(files []*File, visit func(Batch) error) error {
	var keys []blockKey
	precedingCount := 0
	return ScanChunks(files, func(_ *File, insert Insert) { keys = append(keys, insert.getBlockKey()) }, func() error {
		recordCounts, err := countRecords(files, keys, precedingCount)
		selected, selectedCount := map[blockKey]bool{}, 0
		for index := 0; len(recordCounts) > 0 && err == nil; index++ {
			if key := keys[index]; recordCounts[key] > 0 {
				selected[key], selectedCount = true, selectedCount+recordCounts[key]
			}
			delete(recordCounts, keys[index])
			if selectedCount >= MaxChunkRecords || len(recordCounts) == 0 {
				err = visitBatches(files, selected, visit)
				selected, selectedCount = map[blockKey]bool{}, 0
			}
		}
		keys, precedingCount = keys[:0], precedingCount+len(keys)
		return err
	})
}

// countRecords returns the record count of each of keys that is not among the first precedingCount records of files.
func countRecords(files []*File, keys []blockKey, precedingCount int) (map[blockKey]int, error) {
	recordCounts := make(map[blockKey]int, len(keys))
	for _, key := range keys {
		recordCounts[key] = 0
	}
	return recordCounts, scanRecords(files, func(_ *File, insert Insert) error {
		key := insert.getBlockKey()
		if precedingCount--; precedingCount >= 0 {
			delete(recordCounts, key)
		} else if count, isSelected := recordCounts[key]; isSelected {
			recordCounts[key] = count + 1
		}
		return nil
	})
}

func visitBatches(files []*File, selected map[blockKey]bool, visit func(Batch) error) error {
	err := scanRecords(files, func(file *File, insert Insert) error {
		if selected[insert.getBlockKey()] {
			file.Inserts = append(file.Inserts, insert)
		}
		return nil
	})
	batches := PlanBatches(files)
	for _, file := range files {
		file.Inserts = nil
	}
	for index := 0; index < len(batches) && err == nil; index++ {
		err = visit(batches[index])
	}
	return err
}
