package compatibility

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

var featuresArchiveName = flag.String("write-features-archive", "", "write testdata/features/`NAME`.zip; never replace the archive of a release")

// featureResults are the results of the tables of featureStatements, with spaces for tabs and commas for line breaks.
var featureResults = map[string]string{
	"SELECT campaign, sum(cost) FROM clicks GROUP BY campaign ORDER BY campaign": "1 100, 3 1000",
	"SELECT day, sum(cost) FROM days GROUP BY day ORDER BY day":                  "2027-01-01 11, 2027-01-02 1100",
	"SELECT uniqExactMerge(campaigns) FROM states":                               "3",
	"SELECT * FROM current_campaigns ORDER BY id":                                "1 new, 2 other",
	"SELECT dictGet('campaign_names', 'name', toUInt64(1))":                      "new",
	"SELECT twice, n.a, n.b FROM spans WHERE trace = 'x'":                        "2 [1,2] ['p','q']",
	"SELECT id, quantity, device_type FROM renamed ORDER BY id":                  "1 200 phone, 2 70000 tablet",
	"SELECT * FROM replaced ORDER BY day":                                        "1 10, 2 2",
	"SELECT count(), sum(id) FROM packed":                                        "300 44850",
	"SELECT id FROM expired":                                                     "2",
	"SELECT id FROM streamed ORDER BY id":                                        "1, 2",
	"SELECT next_offset, shard FROM system.streams WHERE table = 'streamed'":     "5 2",
	"SELECT id FROM consumed ORDER BY id":                                        "1, 2, 3",
	"SELECT next_offset FROM system.streams WHERE table = 'consumed'":            "3",
	"SELECT id FROM doubled ORDER BY id":                                         "2, 4",
	"SELECT id FROM copies ORDER BY id":                                          "1, 2",
	"SELECT id FROM grown ORDER BY id":                                           "1, 2",
	"SELECT id FROM queued ORDER BY id":                                          "0, 1, 2, 3, 4, 5, 6, 7",
	"SELECT id FROM shop.orders ORDER BY id":                                     "3, 4",
}

// repairedResults are the results of unreadableTables.
var repairedResults = map[string]string{
	"SELECT id FROM stuck_ttl": "2",
	// The condition exceeds its memory limit for row 2, which is therefore kept.
	"SELECT id FROM stuck_delete ORDER BY id": "2, 3",
	"SELECT * FROM stuck_default":             "2 2 2",
	"SELECT * FROM stuck_version FINAL":       "1 2 12 12",
}

func flattenResult(result client.Result) string {
	return strings.NewReplacer("\t", " ", "\n", ", ").Replace(result.Text())
}

// checkResults runs each query through one node of each shard, and accepts only its first answer.
func checkResults(t *testing.T, cluster *clustertest.Cluster, results map[string]string) {
	t.Helper()
	for query, expected := range results {
		for _, node := range []*clustertest.Node{cluster.Nodes[0], cluster.Nodes[len(cluster.Nodes)-1]} {
			result, err := node.ExecuteWithRetries(t, client.Request{Query: query, Settings: map[string]string{"select_sequential_consistency": "1"}})
			if err != nil {
				t.Errorf("%s on %s: %v", query, node.Name, err)
			} else if actual := flattenResult(result); actual != expected {
				t.Errorf("%s on %s: %q, expected %q", query, node.Name, actual, expected)
			}
		}
	}
}

// repeatFeatureInserts retries every insert with a token or a stream, apart from that whose partition was dropped.
func repeatFeatureInserts(t *testing.T, node *clustertest.Node) {
	t.Helper()
	runStatements(t, node, "INSERT INTO grown SETTINGS insert_deduplication_token = 'grown' VALUES (1)")
	for _, statement := range featureStatements {
		if strings.Contains(statement, "insert_deduplication_token") && !strings.Contains(statement, "'first'") {
			runStatements(t, node, statement)
		}
	}
	for index := range queuedInsertCount {
		node.MustExecuteWithRetries(t, buildQueuedInsert(index))
	}
}

// checkRestores restores both backups of the archive. Each must lack the rows that were deleted before and after it.
func checkRestores(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	for backup, expected := range map[string]string{"full": "3", "incremental": "3, 4"} {
		runStatements(t, cluster.Nodes[0], fmt.Sprintf("RESTORE DATABASE shop AS restored FROM Disk('%s', '%s')", featureDestination, backup))
		checkResults(t, cluster, map[string]string{"SELECT id FROM restored.orders ORDER BY id": expected})
		runStatements(t, cluster.Nodes[0], "DROP DATABASE restored")
	}
}

func TestStoredFeaturesOpen(t *testing.T) {
	directory := filepath.Join("testdata", "features")
	if *featuresArchiveName != "" {
		t.Run("write", func(t *testing.T) { writeFeaturesArchive(t, filepath.Join(directory, *featuresArchiveName+".zip")) })
	}
	verifyArchives(t, directory, func(t *testing.T, path string) {
		backupDirectory := t.TempDir()
		cluster := startCluster(t, 2, config.BackupDestination{Name: featureDestination, Directory: backupDirectory})
		snapshotPath := extractArchive(t, cluster, path)
		require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(filepath.Join(filepath.Dir(snapshotPath), featureDestination))))
		require.NoError(t, cluster.RestoreSnapshot(t.Context(), snapshotPath))
		clustertest.StartNodes(t, cluster.Nodes...)
		runRestore(t, cluster)
		for _, stage := range []string{"before finalization", "after finalization and a wipe"} {
			t.Run(stage+"/features", func(t *testing.T) {
				checkResults(t, cluster, featureResults)
				repeatFeatureInserts(t, cluster.Nodes[1])
				checkResults(t, cluster, featureResults)
			})
			t.Run(stage+"/backups", func(t *testing.T) { checkRestores(t, cluster) })
			t.Run(stage+"/unreadable tables", func(t *testing.T) { checkResults(t, cluster, repairedResults) })
			cluster.FinalizeUpgrade(t)
			wipeAndRestore(t, cluster)
		}
	})
}
