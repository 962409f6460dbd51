package drill

import (
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// Outcome is what the client knows about a batch.
type Outcome string

// The outcomes.
const (
	Saved    Outcome = "saved"    // Acknowledged: must be present exactly once.
	Produced Outcome = "produced" // Committed in Kafka: each row must be present exactly once, in any shard.
	Refused  Outcome = "refused"  // Every attempt was refused: must be absent.
	Unknown  Outcome = "unknown"  // Must be present exactly once, or absent.
	Dropped  Outcome = "dropped"  // Saved, and then its partition was dropped: must be absent.
)

// AnyShard is the RecordedBatch.Shard of an insert that names no shard.
const AnyShard = 0

// RecordedBatch is one insert and its outcome.
type RecordedBatch struct {
	workload.Batch
	Shard   int     `json:"shard"` // The insert_shard_id, or AnyShard.
	Outcome Outcome `json:"outcome"`
}

// Record is a client's own history of its inserts into one table.
type Record struct {
	Table   string          `json:"table"` // With the database.
	Seed    uint64          `json:"seed"`
	Batches []RecordedBatch `json:"batches"`
	// AddedColumns were added to the table while the batches were written, and must still exist.
	AddedColumns []string `json:"added_columns,omitempty"`
}

// A batch number consists of the shard to whose share of the load it belongs, the run and an index, so that
// generators and runs need no coordination.
const (
	batchIndexBits = 20
	runBits        = 10
	maxShard       = workload.MaxBatchNumber >> (runBits + batchIndexBits)
	seedRun        = 0
)

func buildBatchNumber(shard int, run, index uint64) uint64 {
	return (uint64(shard)<<runBits|run)<<batchIndexBits | index
}

func extractShare(batchNumber uint64) int { return int(batchNumber >> (runBits + batchIndexBits)) }

// deriveRun returns a run number other than seedRun. It repeats after almost three hours.
func deriveRun(startTime time.Time) uint64 {
	const secondsPerRun = 10
	return 1 + uint64(startTime.Unix()/secondsPerRun)%(1<<runBits-1)
}
