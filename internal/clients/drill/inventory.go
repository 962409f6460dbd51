package drill

import (
	"fmt"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// Inventory holds the part of a verification that needs every shard: the batches that any shard may store.
// Each generator lists what it sent and what its shards store, so every replica is read only once.
type Inventory struct {
	ClusterShardCount int           `json:"cluster_shard_count"`
	VerifiedShards    []int         `json:"verified_shards"`
	Sent              []SentBatch   `json:"sent"`   // The batches that named no shard.
	Stored            []StoredBatch `json:"stored"` // All batches of VerifiedShards except those that named their shard.
}

// SentBatch is a recorded batch with its expected checksum, which is zero if the batch must be absent.
type SentBatch struct {
	Number  uint64  `json:"number"`
	Outcome Outcome `json:"outcome"`
	workload.Checksum
}

// StoredBatch is the rows of one batch in one shard.
type StoredBatch struct {
	Number uint64 `json:"number"`
	Shard  int    `json:"shard"`
	workload.Checksum
}

func (i *Inventory) add(other Inventory) {
	i.ClusterShardCount = max(i.ClusterShardCount, other.ClusterShardCount)
	i.VerifiedShards = append(i.VerifiedShards, other.VerifiedShards...)
	i.Sent = append(i.Sent, other.Sent...)
	i.Stored = append(i.Stored, other.Stored...)
}

func (i *Inventory) hasBatches() bool { return len(i.Sent)+len(i.Stored) > 0 }

// listViolations requires each saved batch in exactly one shard, and each unknown one in at most one.
func (i *Inventory) listViolations() []string {
	if !i.hasBatches() {
		return nil
	}
	shards := slices.Sorted(slices.Values(i.VerifiedShards))
	if len(shards) != i.ClusterShardCount || len(slices.Compact(slices.Clone(shards))) != len(shards) {
		return []string{fmt.Sprintf("the reports verify shards %v, expected each of the %d shards once, because some batches named no shard",
			shards, i.ClusterShardCount)}
	}
	copiesByNumber := map[uint64][]StoredBatch{}
	for _, stored := range i.Stored {
		copiesByNumber[stored.Number] = append(copiesByNumber[stored.Number], stored)
	}
	var mismatches []string
	for _, batch := range i.Sent {
		if mismatch := batch.compareCopies(copiesByNumber[batch.Number]); mismatch != "" {
			mismatches = append(mismatches, mismatch)
		}
		delete(copiesByNumber, batch.Number)
	}
	for _, number := range slices.Sorted(maps.Keys(copiesByNumber)) {
		for _, stored := range copiesByNumber[number] {
			mismatches = append(mismatches, fmt.Sprintf("batch %#x was never sent to shard %d: %d rows", number, stored.Shard, stored.RowCount))
		}
	}
	return limitMismatches("cluster", mismatches)
}

// compareCopies is compareChecksum for the rows of the batch in all shards.
func (b SentBatch) compareCopies(copies []StoredBatch) string {
	var total workload.Checksum
	var shards []int
	for _, stored := range copies {
		total.RowCount += stored.RowCount
		total.Hash += stored.Hash
		shards = append(shards, stored.Shard)
	}
	slices.Sort(shards)
	switch mismatch := b.compareChecksum(total); {
	case mismatch != "":
		return fmt.Sprintf("%s; it is in shards %v", mismatch, shards)
	case len(shards) > 1 && b.Outcome != Produced:
		return fmt.Sprintf("%s batch %#x is split over shards %v", b.Outcome, b.Number, shards)
	default:
		return ""
	}
}

// compareChecksum describes how actual contradicts the batch's outcome. It returns "" if it does not.
func (b SentBatch) compareChecksum(actual workload.Checksum) string {
	var problem string
	switch {
	case actual == b.Checksum || actual.RowCount == 0 && b.Outcome == Unknown:
		return ""
	case b.Outcome == Refused || b.Outcome == Dropped:
		problem = "is present"
	case actual.RowCount < b.RowCount:
		problem = "is lost"
	case actual.RowCount > b.RowCount:
		problem = "is doubled"
	default:
		problem = "is altered"
	}
	return fmt.Sprintf("%s batch %#x %s: %d rows with hash %#x, expected %d with %#x",
		b.Outcome, b.Number, problem, actual.RowCount, actual.Hash, b.RowCount, b.Hash)
}

// limitMismatches returns the first mismatches as violations of subject, and a count of the others.
func limitMismatches(subject string, mismatches []string) (violations []string) {
	const maxReportedCount = 10
	for _, mismatch := range mismatches[:min(len(mismatches), maxReportedCount)] {
		violations = append(violations, subject+": "+mismatch)
	}
	if omittedCount := len(mismatches) - maxReportedCount; omittedCount > 0 {
		violations = append(violations, fmt.Sprintf("%s: %d more batches differ", subject, omittedCount))
	}
	return violations
}
