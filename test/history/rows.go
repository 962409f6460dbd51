package history

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	insertColumns = "(batch_id, partition_key, value, payload)"
	// The sort key interleaves the rows of neighboring batches, so that a merge must move them.
	tableDefinition = `(batch_id UInt32, partition_key UInt32, value UInt64, payload String,
		expiry_time DateTime MATERIALIZED if(partition_key < 1000000000, 4000000000, partition_key + (batch_id % 8) * (batch_id % 8)))
		ENGINE = ReplicatedMergeTree PARTITION BY partition_key ORDER BY (intDiv(batch_id, 64), value) TTL expiry_time`
	// A partition from firstExpiringPartition on is a Unix time. Its rows expire up to maxExpiryDelay later, each
	// batch at its own time.
	firstExpiringPartition = 1_000_000_000
	maxExpiryDelay         = 49 * time.Second
	// addedColumnDefault is the value of every added column.
	addedColumnDefault = "value + batch_id"
)

// getExpiryTime returns the column expiry_time of fragment's rows.
func getExpiryTime(fragment Fragment) time.Time {
	if fragment.Partition < firstExpiringPartition {
		return time.Unix(4_000_000_000, 0)
	}
	return time.Unix(int64(fragment.Partition+(fragment.Batch%8)*(fragment.Batch%8)), 0)
}

// generateValues yields the column value of each row of fragment. The column payload is its decimal text.
// Values have 40 bits, so their sum does not overflow.
func generateValues(fragment Fragment) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		source := rand.NewPCG(uint64(fragment.Batch), uint64(fragment.Partition))
		for range fragment.RowCount {
			if !yield(source.Uint64() >> 24) {
				return
			}
		}
	}
}

// buildFragments gives each distinct partition an equal share of rowCount, and at least one row.
func buildFragments(batchID uint32, partitions []uint32, rowCount int) (fragments []Fragment) {
	partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	for _, partition := range partitions {
		fragment := Fragment{Batch: batchID, Partition: partition, RowCount: uint32(max(1, rowCount/len(partitions)))}
		for value := range generateValues(fragment) {
			fragment.Checksum += value
		}
		fragments = append(fragments, fragment)
	}
	return fragments
}

// formatReadQuery returns a query with one row for each fragment, in the field order of Fragment.
func formatReadQuery(read Read) string {
	isWrong := "payload != toString(value)"
	if read.Column != "" {
		isWrong += " OR " + read.Column + " != " + addedColumnDefault
	}
	return fmt.Sprintf(`SELECT batch_id, partition_key, count(), countIf(%s), sum(value) FROM %s
		WHERE batch_id BETWEEN %d AND %d GROUP BY batch_id, partition_key ORDER BY batch_id, partition_key`,
		isWrong, read.Table, read.FirstBatch, read.LastBatch)
}
