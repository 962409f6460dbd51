package compatibility

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// requireTokens checks through every node that each stored token is known, without writing a row.
func requireTokens(t *testing.T, cluster *clustertest.Cluster, completeBatches ...int) {
	t.Helper()
	for _, node := range cluster.Nodes {
		for batch := 0; batch < batchCount; batch += 2 {
			conflicting := buildInsert(batchCount)
			conflicting.Token = buildInsert(batch).Token
			if _, err := node.ExecuteWithRetries(t, conflicting); !errcode.Is(err, errcode.IncorrectData) {
				t.Fatalf("other rows under the token of batch %d through %s: error %v, expected code %d", batch, node.Name, err, errcode.IncorrectData)
			}
			if batch >= mergedBatchCount || slices.Contains(completeBatches, batch) {
				if !node.MustExecuteWithRetries(t, buildInsert(batch)).Duplicate {
					t.Fatalf("the retry of batch %d through %s is not a duplicate", batch, node.Name)
				}
			}
		}
	}
}

func TestRowsAndTokensSurviveFinalization(t *testing.T) {
	verifyArchives(t, "testdata", func(t *testing.T, path string) {
		cluster := startCluster(t, 1)
		startWithoutRegistry(t, cluster, extractArchive(t, cluster, path))
		runRestore(t, cluster)
		// The retry of a merged batch writes only its dropped rows, and then counts as one of reloadedBatches.
		requireContent := func(reloadedBatches ...int) {
			t.Helper()
			syncReplicas(t, cluster)
			requireTokens(t, cluster, reloadedBatches...)
			var expectedRows []string
			for id, row := range listExpectedRows(batchCount, mergedBatchCount) {
				if batch := id / rowsPerBatch; batch >= mergedBatchCount || getMonth(id) != droppedMonth || slices.Contains(reloadedBatches, batch) {
					expectedRows = append(expectedRows, row)
				}
			}
			requireRows(t, cluster, expectedRows)
			requireResult(t, cluster, "SELECT count() FROM "+table, fmt.Sprint(len(expectedRows)))
		}
		requireContent()
		requireDuplicates(t, cluster, 0, 1, false)
		requireContent(0)

		cluster.FinalizeUpgrade(t)
		requireContent(0)
		cluster.KillAll()
		require.NoError(t, cluster.StartAll(t.Context()))
		wipeAndRestore(t, cluster)
		requireContent(0)
		requireDuplicates(t, cluster, 2, 3, false)
		requireContent(0, 2)
		runStatements(t, cluster.Nodes[0], "SYSTEM START MERGES "+table, "OPTIMIZE TABLE "+table+" FINAL")
		requireContent(0, 2)
	})
}

// CRASH-949: the first node of the cluster file receives the command.
func TestFinalizationThroughPreviousReleaseKeepsRollback(t *testing.T) {
	t.Parallel()
	released := clustertest.GetVersion4Binary(t)
	cluster := clustertest.Start(t, localcluster.Options{Binary: released})
	requireRefusal := func() {
		t.Helper()
		clustertest.WaitUntil(t, "the finalization is refused", func() error {
			result := clustertest.RunCommand(t, "upgrade", "finalize", "--config", cluster.ConfigPath)
			if result.ExitCode == 0 {
				t.Fatalf("the finalization beside v0.4 has succeeded: %s", result.Stdout)
			}
			if !strings.Contains(result.Stderr, "an earlier release than") {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
	requireRefusal()
	upgraded := cluster.Nodes[2]
	upgraded.Command[0] = clustertest.GetBinary(t)
	require.NoError(t, upgraded.Restart(t.Context()))
	requireRefusal()
	upgraded.Command[0] = released
	require.NoError(t, upgraded.Restart(t.Context()))
}
