package replica_test

import (
	"fmt"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// The catalog has a MODIFY TTL before the shard logs it.
func TestFindExpiryDropsWholePartsUnderRequestedVersion(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(1)
	s.Sync()
	table := *shardtest.Table
	table.TTL, table.TTLFunctionVersion = fmt.Sprintf("toDateTime(%s)", table.Columns[0].Name), schema.FunctionVersion4
	leader, results := s.Replicas[s.FindLeader()], make(chan error, 1)
	var expirySeconds int64
	go func() {
		for {
			var err error
			expirySeconds, err = leader.Host.FindExpiry(t.Context(), table.UUID, shardtest.Table.Version+1, "")
			if !errcode.Is(err, errcode.AllReplicasAreStale) || !wait.Sleep(t.Context(), time.Millisecond) {
				results <- err
				return
			}
		}
	}()
	time.Sleep(300 * time.Millisecond) // FindExpiry starts before the definition is logged.
	s.ApplyDefinition(table)
	require.NoError(t, <-results)
	if shares := s.ReadShares(leader); expirySeconds != 0 || len(shares) != 0 {
		t.Fatalf("expiry time %d and shares %v, expected 0 and none", expirySeconds, shares)
	}
}
