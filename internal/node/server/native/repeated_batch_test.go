package native

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func makeBatchCounts(isComplete bool, blockRowCounts ...int) batchCounts {
	counts := batchCounts{AttemptID: rand.Uint64(), IsComplete: isComplete}
	for _, rowCount := range blockRowCounts {
		counts.addBlock(rowCount)
	}
	return counts
}

func addAttempt(list *batchList, key batchKey, counts batchCounts) error {
	_, err := list.addAttempt(key, counts)
	return err
}

func TestBatchListRefusesOnlyRemainders(t *testing.T) {
	for name, c := range map[string]struct {
		first, second batchCounts
		expectsError  bool
	}{
		"last block":              {makeBatchCounts(true, 3, 1), makeBatchCounts(true, 1), true},
		"no rows":                 {makeBatchCounts(true, 3), makeBatchCounts(true), true},
		"fewer rows after reset":  {makeBatchCounts(false, 3), makeBatchCounts(true, 2), true},
		"all rows after reset":    {makeBatchCounts(false, 3), makeBatchCounts(true, 3), false},
		"all rows in one block":   {makeBatchCounts(true, 3, 1), makeBatchCounts(true, 4), false},
		"invalid row removed":     {makeBatchCounts(true, 4), makeBatchCounts(true, 3), false},
		"reset of second attempt": {makeBatchCounts(true, 2, 2), makeBatchCounts(false, 2), false},
	} {
		var list batchList
		require.NoError(t, addAttempt(&list, makeBatchKey("user", "table", "token"), c.first))
		require.NoError(t, addAttempt(&list, makeBatchKey("user", "other table", "token"), c.second))
		if err := addAttempt(&list, makeBatchKey("user", "table", "token"), c.second); (err != nil) != c.expectsError {
			t.Errorf("%s: error %v, but expectsError is %t", name, err, c.expectsError)
		}
	}
}

func TestFirstRowIsComparedOnlyForEqualFields(t *testing.T) {
	hashRow := func(isComplete bool, typeName string, vector column.Vector) batchCounts {
		fieldType, err := column.ParseType(typeName)
		require.NoError(t, err)
		counts := batchCounts{AttemptID: rand.Uint64(), IsComplete: isComplete}
		counts.hashSampledRows([]column.Field{{Name: "x", Type: fieldType}}, &column.Block{RowCount: 1, Vectors: []column.Vector{vector}})
		counts.addBlock(1)
		return counts
	}
	makeMap := func(keys ...uint8) column.Vector {
		return &column.Array{Offsets: []uint32{0, 2}, Elements: &column.Tuple{Fields: []column.Vector{column.NewFixed(keys...), column.NewFixed(keys...)}}}
	}
	earlier := hashRow(false, "UInt8", column.NewFixed[uint8](1))
	for name, c := range map[string]struct {
		first, second batchCounts
		expectsError  bool
	}{
		"other value":     {earlier, hashRow(true, "UInt8", column.NewFixed[uint8](2)), true},
		"wider type":      {earlier, hashRow(true, "UInt16", column.NewFixed[uint16](1)), false},
		"other map order": {hashRow(false, "Map(UInt8, UInt8)", makeMap(1, 2)), hashRow(true, "Map(UInt8, UInt8)", makeMap(2, 1)), false},
	} {
		if err := (attemptList{c.first}).checkRemainder(c.second); (err != nil) != c.expectsError {
			t.Errorf("%s: error %v, but expectsError is %t", name, err, c.expectsError)
		}
	}
}

func TestBatchListRecordsEndOfAttempt(t *testing.T) {
	var list batchList
	// The second attempt omits an invalid row, which is accepted only after a complete attempt.
	for _, counts := range []batchCounts{makeBatchCounts(false, 4), makeBatchCounts(false, 3)} {
		require.NoError(t, addAttempt(&list, makeBatchKey("user", "table", "token"), counts))
		counts.IsComplete = true
		require.NoError(t, addAttempt(&list, makeBatchKey("user", "table", "token"), counts))
	}
}

// A program sends a batch in blocks of random sizes. After a failure it prepares the batch again, or uses it again without its flushed blocks.
func TestAttemptsRefuseEachRemainderAndNoWholeBatch(t *testing.T) {
	fieldType, err := column.ParseType("UInt8")
	require.NoError(t, err)
	fields := []column.Field{{Name: "x", Type: fieldType}}
	for seed := range uint64(3000) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), []uint8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
		var attempts attemptList
		for start, attemptID := 0, uint64(1); attemptID <= 3*maxAttemptCount; attemptID++ {
			counts, end, lastBlockStart := batchCounts{AttemptID: attemptID}, start, start
			for end < len(rows) && (end == start || random.IntN(4) > 0) {
				lastBlockStart, end = end, end+1+random.IntN(len(rows)-end)
				counts.hashSampledRows(fields, &column.Block{RowCount: end - lastBlockStart, Vectors: []column.Vector{column.NewFixed(rows[lastBlockStart:end]...)}})
				counts.addBlock(end - lastBlockStart)
				attempts, _ = attempts.addAttempt(counts)
			}
			if counts.IsComplete = end == len(rows); !counts.IsComplete {
				start = []int{0, end}[random.IntN(2)]
				continue
			}
			if attempts, err = attempts.addAttempt(counts); (err != nil) != (start > 0) {
				t.Fatalf("seed %d: attempt %d from row %d has the error %v; attempts: %+v", seed, attemptID, start, err, attempts)
			}
			if start = 0; err == nil && random.IntN(2) == 0 { // A second Send has one block.
				if _, err = attempts.addAttempt(makeBatchCounts(true, end-lastBlockStart)); (err != nil) != (lastBlockStart > 0) {
					t.Fatalf("seed %d: the last block of attempt %d, from row %d, has the error %v", seed, attemptID, lastBlockStart, err)
				}
			}
		}
	}
}

func TestRecordThatFollowsSaveRefusesNothing(t *testing.T) {
	key, server, flushed := makeBatchKey("user", "table", "token"), &Server{}, makeBatchCounts(false, 3)
	saved := flushed
	saved.IsComplete = true
	var attempts *attemptList
	for _, request := range []sharedBatchRequest{{Key: key, Attempts: attemptList{saved}, IsSaved: true}, {Key: key, Attempts: attemptList{flushed}}} {
		var err error
		attempts, err = server.handleSharedBatch(t.Context(), &request)
		require.NoError(t, err)
	}
	_, err := attempts.addAttempt(makeBatchCounts(true, 1))
	require.NoError(t, err)
}

func TestAttemptIntoOtherTableExpires(t *testing.T) {
	interrupted := makeBatchCounts(false, 3)
	interrupted.TableUUID = "earlier"
	for _, c := range []struct {
		tableUUID    string
		unixTime     int64
		expectsError bool
	}{{"later", otherTableSeconds, true}, {"later", otherTableSeconds + 1, false}, {"earlier", otherTableSeconds + 1, true}} {
		smaller := makeBatchCounts(true, 1)
		smaller.TableUUID, smaller.UnixTime = c.tableUUID, c.unixTime
		if _, err := (attemptList{interrupted}).addAttempt(smaller); (err != nil) != c.expectsError {
			t.Errorf("%+v: error %v", c, err)
		}
	}
}

func TestBatchListEvictsOldestBatch(t *testing.T) {
	var list batchList
	for index := range maxUnconfirmedBatchCount + 1 {
		require.NoError(t, addAttempt(&list, makeBatchKey("user", "table", strconv.Itoa(index)), makeBatchCounts(true, 1)))
	}
	if len(list.batches) != maxUnconfirmedBatchCount || list.batches[0].key != makeBatchKey("user", "table", "1") {
		t.Errorf("%d batches, expected the last %d", len(list.batches), maxUnconfirmedBatchCount)
	}
}

func TestReadErrorRecordsBatchAsNewest(t *testing.T) {
	// When its attempt ends, the batch is the oldest entry, or has been evicted.
	for _, otherBatchCount := range []int{maxUnconfirmedBatchCount - 1, maxUnconfirmedBatchCount} {
		key, server := makeBatchKey("user", "table", "token"), &Server{}
		addOtherBatches := func(tableUUID string, batchCount int) {
			for index := range batchCount {
				require.NoError(t, addAttempt(&server.unconfirmedBatches, makeBatchKey("user", tableUUID, strconv.Itoa(index)), makeBatchCounts(false, 1)))
			}
		}
		s := statement{connection: &connection{server: server, packets: *newPacketReader(nil)}, batchKey: &key, batchCounts: makeBatchCounts(false, 3)}
		require.NoError(t, s.recordBatchCounts())
		addOtherBatches("earlier", otherBatchCount)
		if _, _, err := s.readBatchData(); err == nil {
			t.Fatal("readBatchData returned nil at EOF, expected an error")
		}
		addOtherBatches("later", maxUnconfirmedBatchCount-1)
		if addAttempt(&server.unconfirmedBatches, key, makeBatchCounts(true, 1)) == nil {
			t.Errorf("otherBatchCount %d: an attempt with 1 row was accepted after one with 3, expected an error", otherBatchCount)
		}
	}
}
