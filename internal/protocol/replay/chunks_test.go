package replay_test

import (
	"encoding/binary"
	"errors"
	"runtime"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// generateFile returns a file with one of the two shares of each insert in [start, end).
func generateFile(partition string, start, end int) *replay.File {
	return &replay.File{Partition: partition, ScanInserts: func(visit func(replay.Insert) error) (err error) {
		for number := start; number < end && err == nil; number++ {
			insert := replay.Insert{RowCount: 1}
			insert.Block.PartitionCount = 2
			binary.BigEndian.PutUint64(insert.Block.ID[:], uint64(number))
			err = visit(insert)
		}
		return err
	}}
}

func TestEachInsertIsWholeInOneBatch(t *testing.T) {
	const insertCount = replay.MaxChunkRecords*2 + 7
	files := []*replay.File{
		generateFile("a", 0, insertCount), generateFile("b", insertCount/2, insertCount), generateFile("a", 5, 500), generateFile("b", 0, insertCount/2),
		generateFile("b", insertCount, insertCount+1), generateFile("c", insertCount, insertCount+1),
	}
	var expectedNumber uint64
	require.NoError(t, replay.ScanBatches(files, func(batch replay.Batch) error {
		for index, sources := range batch.Sources {
			if number := binary.BigEndian.Uint64(batch.Blocks[index].ID[:]); number != expectedNumber || len(sources) != 2 || sources[0].Partition == sources[1].Partition {
				t.Fatalf("insert %d has %d sources, expected insert %d with two partitions", number, len(sources), expectedNumber)
			}
			expectedNumber++
		}
		return nil
	}))
	if expectedNumber != insertCount+1 {
		t.Fatalf("%d inserts, expected %d", expectedNumber, insertCount+1)
	}
}

func TestComparisonCoversEveryChunk(t *testing.T) {
	const insertCount = replay.MaxChunkRecords + 1
	for bounds, expected := range map[[2]int]bool{{0, insertCount}: true, {1, insertCount}: false, {0, insertCount - 1}: false} {
		actual, err := replay.ContainsInserts([]*replay.File{generateFile("a", bounds[0], bounds[1])}, []*replay.File{generateFile("a", 0, insertCount)}, nil)
		if actual != expected || err != nil {
			t.Errorf("inserts %v: result %t, error %v; expected %t", bounds, actual, err, expected)
		}
	}
}

func TestScanErrorYieldsNoPartialInsert(t *testing.T) {
	errRead := errors.New("read error")
	for failingScan := 1; failingScan <= 2; failingScan++ {
		scanCount := 0
		failing := &replay.File{Partition: "b", ScanInserts: func(visit func(replay.Insert) error) error {
			if scanCount++; scanCount == failingScan {
				return errRead
			}
			return generateFile("b", 0, replay.MaxChunkRecords).ScanInserts(visit)
		}}
		err := replay.ScanBatches([]*replay.File{generateFile("a", 0, replay.MaxChunkRecords), failing}, func(replay.Batch) error {
			return errors.New("unexpected batch")
		})
		if !errors.Is(err, errRead) {
			t.Errorf("scan %d: error %v, expected %v", failingScan, err, errRead)
		}
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMemoryDoesNotGrowWithInsertCount(t *testing.T) {
	const insertCount, limitBytes = 300_000, 16 << 20
	initialBytes := measureHeapBytes()
	checkHeap := func() {
		if usedBytes := measureHeapBytes() - initialBytes; usedBytes > limitBytes {
			t.Fatalf("%d bytes in use, expected at most %d", usedBytes, limitBytes)
		}
	}
	files := []*replay.File{generateFile("a", 0, insertCount), {ScanInserts: func(func(replay.Insert) error) error {
		checkHeap()
		return nil
	}}}
	require.NoError(t, replay.ScanBatches(files, func(replay.Batch) error { return nil }))
	_, err := replay.ContainsInserts(files, files, nil)
	require.NoError(t, err)
}
