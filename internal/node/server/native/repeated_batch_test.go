package native

import (
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func makeBatchCounts(isComplete bool, blockRowCounts ...int) batchCounts {
	counts := batchCounts{IsComplete: isComplete}
	for _, rowCount := range blockRowCounts {
		counts.addBlock(rowCount)
	}
	return counts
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
		require.NoError(t, list.addAttempt(makeBatchKey("user", "table", "token"), c.first))
		require.NoError(t, list.addAttempt(makeBatchKey("user", "other table", "token"), c.second))
		if err := list.addAttempt(makeBatchKey("user", "table", "token"), c.second); (err != nil) != c.expectsError {
			t.Errorf("%s: error %v, but expectsError is %t", name, err, c.expectsError)
		}
	}
}

func TestFirstRowIsComparedOnlyForEqualFields(t *testing.T) {
	hashRow := func(isComplete bool, typeName string, vector column.Vector) batchCounts {
		fieldType, err := column.ParseType(typeName)
		require.NoError(t, err)
		counts := batchCounts{IsComplete: isComplete}
		counts.hashFirstRow([]column.Field{{Name: "x", Type: fieldType}}, &column.Block{RowCount: 1, Vectors: []column.Vector{vector}})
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
		if err := c.second.checkRemainder(c.first); (err != nil) != c.expectsError {
			t.Errorf("%s: error %v, but expectsError is %t", name, err, c.expectsError)
		}
	}
}

func TestBatchListRecordsEndOfAttempt(t *testing.T) {
	var list batchList
	// The second attempt omits an invalid row, which is accepted only after a complete attempt.
	for _, counts := range []batchCounts{makeBatchCounts(false, 4), makeBatchCounts(true, 4), makeBatchCounts(false, 3), makeBatchCounts(true, 3)} {
		require.NoError(t, list.addAttempt(makeBatchKey("user", "table", "token"), counts))
	}
}

func TestBatchListEvictsOldestBatch(t *testing.T) {
	var list batchList
	for index := range maxUnconfirmedBatchCount + 1 {
		require.NoError(t, list.addAttempt(makeBatchKey("user", "table", strconv.Itoa(index)), makeBatchCounts(true, 1)))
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
				require.NoError(t, server.unconfirmedBatches.addAttempt(makeBatchKey("user", tableUUID, strconv.Itoa(index)), makeBatchCounts(false, 1)))
			}
		}
		s := statement{connection: &connection{server: server, packets: *newPacketReader(nil)}, batchKey: &key, batchCounts: makeBatchCounts(false, 3)}
		require.NoError(t, s.recordBatchCounts())
		addOtherBatches("earlier", otherBatchCount)
		if _, _, err := s.readBatchData(); err == nil {
			t.Fatal("readBatchData returned nil at EOF, expected an error")
		}
		addOtherBatches("later", maxUnconfirmedBatchCount-1)
		if server.unconfirmedBatches.addAttempt(key, makeBatchCounts(true, 1)) == nil {
			t.Errorf("otherBatchCount %d: an attempt with 1 row was accepted after one with 3, expected an error", otherBatchCount)
		}
	}
}
