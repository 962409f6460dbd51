package replication

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

func TestLargestEntryAndReplicaRecordsFitOneEtcdRequest(t *testing.T) {
	const partitionCount = 50_000
	report := &Report{}
	for index := range uint64(partitionCount) {
		report.Gaps = append(report.Gaps, manifest.Range{Partition: fmt.Sprintf("%064d", index), Min: 1<<40 + index, Max: 1 << 41})
	}
	record := registry.PutReplicaRecord("s1r1", createReplicaRecord(report, 1<<41))
	// An entry or a checkpoint chunk can share its transaction with half a batch and all records.
	if sizeBytes := maxEntryBytes + DefaultLimits.MaxBatchBytes/2 + replicaCount*len(record.Value); sizeBytes > embed.DefaultMaxRequestBytes {
		t.Fatalf("a transaction can have %d bytes, above etcd's limit of %d", sizeBytes, int(embed.DefaultMaxRequestBytes))
	}
}
