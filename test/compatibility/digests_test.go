package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Records have SHA-256 digests before finalization, and keyed ones after it.
func TestDigestsOfBothKindsTellRetriesFromCollisions(t *testing.T) {
	t.Parallel()
	// Rows 0 and 16 are words of XXH3's secret, so that hash covers only the sum of rows 1 and 17.
	makeInsert := func(value int, token string) client.Request {
		values := [64]int{0: 0x396CFEB8, 1: value, 16: 0x2C81017C, 17: 1000 - value}
		return client.Request{Query: "INSERT INTO t FORMAT CSV\n" + strings.ReplaceAll(strings.Trim(fmt.Sprint(values), "[]"), " ", "\n"), Token: token}
	}
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetReleasedBinary(t), Shards: 2})
	var tokens []string
	addAndCheckTokens := func(token string) {
		tokens = append(tokens, token)
		cluster.Nodes[0].MustExecuteWithRetries(t, makeInsert(100, token))
		for _, node := range cluster.Nodes {
			runStatements(t, node, "SYSTEM SYNC REPLICA t")
		}
		for _, node := range cluster.Nodes {
			for _, token := range tokens {
				if !node.MustExecuteWithRetries(t, makeInsert(100, token)).Duplicate {
					t.Fatalf("the retry of %q through %s is not a duplicate", token, node.Name)
				}
				if _, err := node.ExecuteWithRetries(t, makeInsert(400, token)); !errcode.Is(err, errcode.IncorrectData) {
					t.Fatalf("colliding rows under %q through %s: error %v, expected code %d", token, node.Name, err, errcode.IncorrectData)
				}
			}
		}
	}
	runStatements(t, cluster.Nodes[0], "CREATE TABLE t (a UInt32) ENGINE = ReplicatedMergeTree ORDER BY a")
	addAndCheckTokens("released")
	for _, node := range cluster.Nodes {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	addAndCheckTokens("upgraded")
	cluster.FinalizeUpgrade(t)
	addAndCheckTokens("finalized")
	wipeAndRestore(t, cluster)
	addAndCheckTokens("restored")
	requireResult(t, cluster, "SELECT count() FROM t", fmt.Sprint(64*len(tokens)))
}
