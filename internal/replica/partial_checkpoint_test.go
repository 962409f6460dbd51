package replica_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// Only a whole checkpoint yields a digest.
func TestRestoreEndsAfterPartialCheckpointIsComplete(t *testing.T) {
	t.Parallel()
	s, _ := startWithPeerClient(t, func(config *replica.Config) {
		config.ManualRestore, config.Limits = true, replication.DefaultLimits
		config.Limits.MaxEagerCheckpointBytes, config.Limits.MaxBatchBytes = 1, 200
	})
	s.WipeRegistry()
	if report := s.Restore(shard.RestoreOptions{}); !report.Republished || report.RegistryDigest == "" {
		t.Errorf("report %+v, expected a republished registry with a digest", report)
	}
	s.Verify(shardtest.ListShares(0))
}
