package workload

import (
	"fmt"
	"math"

	"github.com/go-faster/city"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Checksum summarizes a set of rows, independent of their order.
type Checksum struct {
	RowCount uint64 `json:"row_count"`
	// Hash is the wrapping sum of cityHash64 over all columns of each row.
	Hash uint64 `json:"hash"`
}

// BuildChecksumQuery returns a query with one row for each batch of seed that table holds: the batch number,
// Checksum.RowCount and Checksum.Hash. A row with a damaged event_id appears under an arbitrary number.
func BuildChecksumQuery(table string, seed uint64) string {
	mixed := fmt.Sprintf("event_id * %d", invertOdd(secondIDMultiplier))
	counter := fmt.Sprintf("bitXor(bitXor(%[1]s, bitShiftRight(%[1]s, 32)) * %d, toUInt64(%d))",
		mixed, invertOdd(firstIDMultiplier), deriveKey(seed))
	return fmt.Sprintf("SELECT bitShiftRight(%s, %d) AS batch, count(), sum(cityHash64(event_date, %s)) FROM %s GROUP BY batch",
		counter, rowIndexBits, joinFieldNames(), table)
}

// invertOdd returns the multiplicative inverse of value modulo 2^64, by Newton's iteration.
func invertOdd(value uint64) uint64 {
	inverse := value
	for range 5 {
		inverse *= 2 - value*inverse
	}
	return inverse
}

// ComputeChecksum returns what the query of BuildChecksumQuery returns for block, which has EventFields.
// It shares no code with the query engine, so it is an independent check of it.
func ComputeChecksum(block *column.Block) Checksum {
	hashes := make([]uint64, block.RowCount)
	for row, seconds := range block.Vectors[EventTime].(*column.Fixed[uint32]).Values {
		hashes[row] = hashInteger(uint64(seconds / secondsPerDay))
	}
	for _, vector := range block.Vectors {
		combineVector(hashes, vector)
	}
	checksum := Checksum{RowCount: uint64(block.RowCount)}
	for _, hash := range hashes {
		checksum.Hash += hash
	}
	return checksum
}

func combineVector(hashes []uint64, vector column.Vector) {
	switch v := vector.(type) {
	case *column.Fixed[uint8]:
		combineIntegers(hashes, v.Values)
	case *column.Fixed[uint16]:
		combineIntegers(hashes, v.Values)
	case *column.Fixed[uint32]:
		combineIntegers(hashes, v.Values)
	case *column.Fixed[uint64]:
		combineIntegers(hashes, v.Values)
	case *column.Fixed[int64]:
		combineIntegers(hashes, v.Values)
	case *column.Fixed[float32]:
		for row, value := range v.Values {
			hashes[row] = combineHashes(hashes[row], hashInteger(uint64(math.Float32bits(value))))
		}
	case column.StringVector:
		for row := range hashes {
			hashes[row] = combineHashes(hashes[row], city.CH64(v.Get(row)))
		}
	default:
		panic(fmt.Sprintf("workload: vector %T is not a type of EventFields", vector))
	}
}

func combineIntegers[T column.Integer](hashes []uint64, values []T) {
	for row, value := range values {
		hashes[row] = combineHashes(hashes[row], hashInteger(uint64(value)))
	}
}

// hashInteger is ClickHouse's cityHash64 of a number.
func hashInteger(value uint64) uint64 { return mixBits(value ^ 0x4cf2d2baae6da887) }

// combineHashes is how ClickHouse's cityHash64 adds the hash of a further argument.
func combineHashes(first, second uint64) uint64 {
	const multiplier = 0x9ddfea08eb382d69
	mixed := (first ^ second) * multiplier
	mixed = (second ^ mixed ^ mixed>>47) * multiplier
	return (mixed ^ mixed>>47) * multiplier
}
