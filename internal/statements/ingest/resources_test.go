package ingest

import (
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	smallMemoryBytes = 4 << 20
	// maxTestHeapBytes is far above what an insert may hold with smallMemoryBytes, and far below the expanded inputs.
	maxTestHeapBytes = 48 << 20
)

// loadInput decodes data as a server does, and returns the uncommitted insert.
func loadInput(t *testing.T, service *Service, formatName, data string) (*Insert, error) {
	t.Helper()
	insert, err := service.Begin(t.Context(), testTable, Options{Priority: 1})
	require.NoError(t, err)
	t.Cleanup(insert.Abort)
	admission, err := service.Admit(t.Context(), AdmissionRequest{SizeBytes: 1})
	require.NoError(t, err)
	require.NoError(t, insert.Attach(admission))
	reader, err := format.NewReader(formatName, admission.NewReader(strings.NewReader(data)),
		format.ReaderOptions{Fields: insert.Fields(), Reserve: insert.ReserveDecoded, SkipUnknownFields: true})
	require.NoError(t, err)
	return insert, insert.AppendAll(reader)
}

// encodeNames returns a Native block with only the column name.
func encodeNames(t *testing.T, typeName string, vector column.Vector) string {
	t.Helper()
	fieldType, err := column.ParseType(typeName)
	require.NoError(t, err)
	block := &column.Block{RowCount: vector.Len(), Vectors: []column.Vector{vector}}
	return string(nativeblock.Append(nil, []column.Field{{Name: "name", Type: fieldType}}, block, nativeblock.Options{}))
}

func repeatValue(valueBytes, rowCount int) *column.Dictionary {
	return &column.Dictionary{Codes: make([]uint32, rowCount), Values: column.NewStrings(strings.Repeat("a", valueBytes))}
}

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&statistics)
	return statistics
}

func TestExpandedRowIsRefusedBeforeItIsAllocated(t *testing.T) {
	const wideType = "Nullable(FixedString(1000000))"
	skippedColumns := []byte{101}
	for _, text := range slices.Concat([]string{"day"}, slices.Repeat([]string{"unknown"}, 100), []string{"UInt8"}, slices.Repeat([]string{wideType}, 100)) {
		skippedColumns = nativeblock.AppendString(skippedColumns, []byte(text))
	}
	enumArray := &column.Array{Offsets: []uint32{0, 1000}, Elements: column.NewFixed(make([]int8, 1000)...)}
	for name, c := range map[string]struct{ formatName, data string }{
		"skipped NULL columns": {"RowBinaryWithNamesAndTypes", string(skippedColumns) + strings.Repeat("\x01", 101)},
		"NULL elements":        {"TSVWithNamesAndTypes", "name\nArray(" + wideType + ")\n[" + strings.Repeat("NULL,", 100) + "]\n"},
		"padded elements":      {"TSVWithNamesAndTypes", "name\nArray(" + wideType + ")\n[" + strings.Repeat("'',", 100) + "]\n"},
		"names of an enum":     {"Native", encodeNames(t, "Array(Enum8('"+strings.Repeat("a", 100_000)+"' = 0))", enumArray)},
	} {
		t.Run(name, func(t *testing.T) {
			service, before := newFixture(t, smallMemoryBytes).follower, readMemoryStatistics()
			_, err := loadInput(t, service, c.formatName, c.data)
			if !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), "limits.memory_mib") {
				t.Errorf("error %v, expected one that names limits.memory_mib", err)
			}
			if allocatedBytes := readMemoryStatistics().TotalAlloc - before.TotalAlloc; allocatedBytes > maxTestHeapBytes {
				t.Errorf("%d bytes were allocated, expected at most %d", allocatedBytes, maxTestHeapBytes)
			}
		})
	}
}

func TestExpandedRowsAreSavedInBoundedMemory(t *testing.T) {
	longValueAndNulls := &column.Nullable{Nulls: []uint8{0, 0}, Values: column.NewStrings(strings.Repeat("a", 100_000), "b")}
	longValueAndNulls.AppendZeros(998)
	for name, c := range map[string]struct {
		formatName, data string
		rowCount         uint64
		expectsSpill     bool
	}{
		"wide NULL rows":   {"TSVWithNamesAndTypes", "name\nNullable(FixedString(9000000))\n" + strings.Repeat("\\N\n", 12), 12, false},
		"NULLs of a block": {"Native", encodeNames(t, "Nullable(String)", longValueAndNulls), 1000, false},
		"one-row blocks":   {"Native", strings.Repeat(encodeNames(t, "String", column.NewStrings("a")), 30_000), 30_000, true},
		"names of an enum": {"Native", encodeNames(t, "Enum8('"+strings.Repeat("a", 100_000)+"' = 0)", column.NewFixed(make([]int8, 200)...)), 200, true},
		"dictionaries after a plain block": {
			"Native", encodeNames(t, "String", column.NewStrings("a")) + strings.Repeat(encodeNames(t, "LowCardinality(String)", repeatValue(1000, 1000)), 10),
			10_001, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			service, before := newFixture(t, 3*smallMemoryBytes).follower, readMemoryStatistics()
			insert, err := loadInput(t, service, c.formatName, c.data)
			require.NoError(t, err)
			if heapBytes := readMemoryStatistics().HeapAlloc; heapBytes > before.HeapAlloc+maxTestHeapBytes {
				t.Errorf("the insert holds %d bytes, expected at most %d", heapBytes-before.HeapAlloc, maxTestHeapBytes)
			}
			if hasSpilled := insert.spill != nil; hasSpilled != c.expectsSpill {
				t.Errorf("the insert has spilled: %v, expected %v", hasSpilled, c.expectsSpill)
			}
			if result, err := insert.Commit(t.Context()); err != nil || result.RowCount != c.rowCount {
				t.Errorf("%d rows were saved with error %v, expected %d", result.RowCount, err, c.rowCount)
			}
		})
	}
}

func TestLackOfMemoryInsideValueIsRetryable(t *testing.T) {
	service := newFixture(t, smallMemoryBytes).follower
	otherBytes := 2*service.bulkLane.memory.capacity - 512<<10
	insert, err := loadInput(t, service, "TSV", "")
	require.NoError(t, err)
	service.bulkLane.memory.add(0, otherBytes)
	defer service.bulkLane.memory.add(0, -otherBytes)
	reader, err := format.NewReader("TSVWithNamesAndTypes", strings.NewReader("name\nArray(FixedString(2000000))\n['']\n"),
		format.ReaderOptions{Fields: insert.Fields(), Reserve: insert.ReserveDecoded})
	require.NoError(t, err)
	if _, err := reader.Read(); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
		t.Errorf("error %v, expected a retryable refusal", err)
	}
}

func TestSlowUploadsDoNotDelaySmallInserts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newAdmissionService(16 << 20)
		for range 2 { // Together they hold the capacity of a lane, and then send nothing.
			upload, err := service.Admit(t.Context(), AdmissionRequest{Connection: &Connection{busyTime: 1, idleTime: time.Second}})
			require.NoError(t, err)
			defer upload.Release()
			_, err = io.Copy(io.Discard, upload.NewReader(strings.NewReader(strings.Repeat("x", 4<<20))))
			require.NoError(t, err)
		}
		time.Sleep(2 * estimateLifetime)
		for _, connection := range []*Connection{{busyTime: 1, idleTime: time.Second}, {busyTime: time.Second}} {
			admission, err := service.Admit(t.Context(), AdmissionRequest{Connection: connection, SizeBytes: 100})
			require.NoError(t, err)
			if admission.Release(); admission.waitTime != 0 {
				t.Errorf("connection %+v waited for %v", connection, admission.waitTime)
			}
		}
	})
}

func TestResultOfQueryIsReservedBeforeItIsCopied(t *testing.T) {
	service, fields := newFixture(t, smallMemoryBytes).follower, []column.Field{{Name: "name", Type: column.String}}
	insert, err := service.Begin(t.Context(), testTable, Options{Priority: 1})
	require.NoError(t, err)
	defer insert.Abort()
	require.NoError(t, insert.AppendCopy(fields, &column.Block{RowCount: 100, Vectors: []column.Vector{repeatValue(100_000, 100)}}))
	err = insert.AppendCopy(fields, &column.Block{RowCount: 1, Vectors: []column.Vector{repeatValue(10_000_000, 1)}})
	if !errcode.Is(err, errcode.IncorrectData) || insert.result.RowCount != 100 {
		t.Errorf("%d rows and error %v, expected 100 rows and the refusal of the large one", insert.result.RowCount, err)
	}
}

// fullDiskFile refuses every write, as a disk at its reserve does.
type fullDiskFile struct{ vfs.File }

func (fullDiskFile) Write([]byte) (int, error) {
	return 0, errcode.New(errcode.TooFewLiveReplicas, "the disk is full")
}

func TestSpillFilesRespectDiskReserve(t *testing.T) {
	service := newFixture(t, smallMemoryBytes).follower
	data := strings.Repeat(encodeNames(t, "String", repeatValue(1000, 100)), 50)
	spilled, err := loadInput(t, service, "Native", data)
	require.NoError(t, err)
	service.config.ApplyDiskReserve = func(file vfs.File) vfs.File { return fullDiskFile{file} }
	_, _, err = spilled.mergePartitions(t.Context(), spilled.makeCommitRequest(t.Context(), spilled.makeRequest(insertid.Identity{})), shard.Selection{})
	if !errcode.Is(err, errcode.TooFewLiveReplicas) {
		t.Errorf("merge of the runs: error %v, expected the refusal of the disk", err)
	}
	spilled.options.UsesMergeReserve = true
	_, release, err := spilled.mergePartitions(t.Context(), spilled.makeCommitRequest(t.Context(), spilled.makeRequest(insertid.Identity{})), shard.Selection{})
	require.NoError(t, err)
	release()
	spilled.Abort()
	if _, err := loadInput(t, service, "Native", data); !errcode.Is(err, errcode.TooFewLiveReplicas) {
		t.Errorf("write of a run: error %v, expected the refusal of the disk", err)
	}
}

func TestFailedRemovalOfSpillDirectoryIsRepeated(t *testing.T) {
	service := newFixture(t, smallMemoryBytes).follower
	var repeatedRemovals []func(context.Context) error
	service.config.RepeatRemoval = func(_ string, remove func(context.Context) error) {
		repeatedRemovals = append(repeatedRemovals, remove)
	}
	spilled, err := loadInput(t, service, "Native", strings.Repeat(encodeNames(t, "String", repeatValue(1000, 100)), 50))
	require.NoError(t, err)
	parent := service.config.SpillDirectory
	require.NoError(t, errors.Join(os.Rename(parent, parent+".moved"), os.WriteFile(parent, nil, 0o600))) // The removal gets ENOTDIR.
	spilled.Abort()
	require.NoError(t, errors.Join(os.Remove(parent), os.Rename(parent+".moved", parent)))
	if len(repeatedRemovals) != 1 {
		t.Fatalf("%d removals are repeated, expected 1", len(repeatedRemovals))
	}
	require.NoError(t, repeatedRemovals[0](t.Context()))
	if entries, err := os.ReadDir(parent); err != nil || len(entries) > 0 {
		t.Errorf("the spill directory has %v, with the error %v; expected nothing", entries, err)
	}
}

// recordingShards keeps the last request.
type recordingShards struct {
	Shards
	request shard.InsertRequest
}

func (s *recordingShards) Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome {
	s.request = request
	return s.Shards.Insert(ctx, request)
}

func TestOnlyLargeInsertIsThrottled(t *testing.T) {
	service := newFixture(t, smallMemoryBytes).leader
	shards := &recordingShards{Shards: service.config.Shards}
	service.config.Shards = shards
	for blockCount, expectedIsThrottled := range map[int]bool{1: false, 5: true, 50: true} {
		insert, err := loadInput(t, service, "Native", strings.Repeat(encodeNames(t, "String", repeatValue(1000, 100)), blockCount))
		require.NoError(t, err)
		_, err = insert.Commit(t.Context())
		require.NoError(t, err)
		if r := shards.request; r.IsThrottled != expectedIsThrottled || !slices.Equal(r.PartitionIDs, []string{"0"}) {
			t.Errorf("%d blocks: IsThrottled is %v for partitions %q, expected %v for partition 0", blockCount, r.IsThrottled, r.PartitionIDs, expectedIsThrottled)
		}
	}
}

func TestLackOfMemoryInsideExpressionIsRetryable(t *testing.T) {
	service := newFixture(t, smallMemoryBytes).follower
	insert, err := loadInput(t, service, "TSV", "")
	require.NoError(t, err)
	service.bulkLane.memory.add(0, 2*smallMemoryBytes)
	defer service.bulkLane.memory.add(0, -2*smallMemoryBytes)
	reader, err := format.NewReader("Values", strings.NewReader("(arraySum(range(500000)))"), format.ReaderOptions{
		Fields: insert.Fields()[:1], EvaluateExpression: func(text string, valueType *column.Type) (column.Vector, error) {
			expression, err := sql.ParseExpression(text)
			require.NoError(t, err)
			return insert.EvaluateValue(expression, valueType, expr.Options{})
		},
	})
	require.NoError(t, err)
	if err := insert.AppendAll(reader); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
		t.Errorf("error %v, expected a retryable refusal", err)
	}
}

func TestRefusedBatchDoesNotFailOtherInsert(t *testing.T) {
	service := newAdmissionService(64 << 20)
	var admissions [2]*Admission
	for index := range admissions {
		var err error
		admissions[index], err = service.Admit(t.Context(), AdmissionRequest{SizeBytes: 100})
		require.NoError(t, err)
		defer admissions[index].Release()
	}
	halfBytes := int(service.bulkLane.memory.capacity)
	require.NoError(t, admissions[0].ReserveDecoded(halfBytes))
	if err := admissions[1].ReserveDecoded(halfBytes); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
		t.Fatalf("error %v, expected a retryable refusal", err)
	}
	require.NoError(t, admissions[0].ReserveDecoded(halfBytes/2))
}

// The merge of its runs must end within its timeout, which the share of the class Background does not allow beside queries.
func TestSpilledInsertWithPriorityIsMergedAsBackfill(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.follower.spillBytes, f.follower.scheduler = 128<<10, scheduler.New(1)
	insert, err := f.follower.Begin(t.Context(), testTable, Options{Priority: 1})
	require.NoError(t, err)
	defer insert.Abort()
	const rowCount = 100_000
	require.NoError(t, insert.Append(&format.Batch{
		Fields: []column.Field{{Name: "id", Type: column.UInt32}},
		Block:  &column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, rowCount)...)}},
	}))
	if load := f.follower.scheduler.GetLoad(scheduler.Bulk); load.UsedTime != 0 || insert.spill == nil {
		t.Fatalf("%v as a backfill before the commit, and the spill %v; expected no time, and a spill", load.UsedTime, insert.spill)
	}
	_, err = insert.Commit(t.Context())
	require.NoError(t, err)
	if f.follower.scheduler.GetLoad(scheduler.Bulk).UsedTime == 0 {
		t.Error("the commit has used no time as a backfill")
	}
}
