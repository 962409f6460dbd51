package replica_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestRowDigestIdentifiesRowsOnEveryReplica(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	readSnapshot := func(r *shardtest.Replica, maximumIndex uint64) *part.Snapshot {
		s.Sync()
		snapshot, err := r.Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true, MaximumIndex: maximumIndex})
		require.NoError(t, err)
		snapshot.Release()
		return snapshot
	}
	s.Insert(0, 1, 2)
	first := readSnapshot(s.Replicas[0], 0)
	checkDigests := func(description string, maximumIndex uint64, expectedMatch bool) {
		for index, r := range s.Replicas {
			if isMatch := readSnapshot(r, maximumIndex).RowDigest == first.RowDigest; isMatch != expectedMatch {
				t.Errorf("%s: replica %d has the first digest: %v, expected %v", description, index, isMatch, expectedMatch)
			}
		}
	}
	s.Optimize()
	checkDigests("after a merge", first.Index, true)
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	checkDigests("after a detach", first.Index, false)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.ApplyOperation(manifest.StopMerges, "")
	s.Insert(3)
	checkDigests("with a later insert", 0, false)
	checkDigests("without a later insert", first.Index, true)
	s.ApplyOperation(manifest.StartMerges, "")
	s.Optimize()
	checkDigests("after a merge with a later insert", first.Index, false)
}
