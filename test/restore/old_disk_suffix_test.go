package restore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// OTHER-09. The peers have merged 40 new rows into a part of over 2 MB, of which the old disk has all other rows.
func TestOldDiskFetchesOnlySuffixOfMergedPart(t *testing.T) {
	t.Parallel()
	const oldRowCount, maxFetchedBytes = 300_000, 100_000
	for _, change := range []string{"SELECT 1", "DELETE FROM t WHERE id % 10 = 1", "ALTER TABLE t ADD COLUMN added UInt64 DEFAULT id + 1"} {
		t.Run(change, func(t *testing.T) {
			nodes := clustertest.Start(t, localcluster.Options{}).Nodes
			current, reverted := nodes[0], nodes[2]
			runQuery := func(node *clustertest.Node, query string) string {
				t.Helper()
				return node.MustExecuteWithRetries(t, client.Request{Query: query}).Text()
			}
			runOnAll := func(query string) {
				t.Helper()
				for _, node := range nodes {
					runQuery(node, query)
				}
			}
			buildInsert := func(rowCount int, seed uint64) client.Request {
				request, random := client.Request{Query: "INSERT INTO t (id, value) FORMAT TSV", Token: fmt.Sprint(seed)}, rand.New(rand.NewPCG(seed, 0))
				for id := range rowCount {
					request.Data = fmt.Appendf(request.Data, "%d\t%d\n", id, random.Uint64())
				}
				return request
			}
			waitForOneFile := func() {
				t.Helper()
				clustertest.WaitUntil(t, "every replica has only the merged file", func() error {
					for _, node := range nodes {
						if paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", "*.part")); err != nil || len(paths) != 1 {
							return errors.Join(err, fmt.Errorf("%s has the files %v", node.Name, paths))
						}
					}
					return nil
				})
			}
			runQuery(current, "CREATE TABLE t (id UInt64, value UInt64) ENGINE = ReplicatedMergeTree ORDER BY id")
			current.MustExecuteWithRetries(t, buildInsert(oldRowCount, 1))
			runOnAll("SYSTEM SYNC REPLICA t")
			copyDirectory := filepath.Join(t.TempDir(), "copy")
			require.NoError(t, errors.Join(reverted.Terminate(), os.CopyFS(copyDirectory, os.DirFS(reverted.DataDirectory)), reverted.Start(t.Context())))
			current.MustExecuteWithRetries(t, buildInsert(20, 2))
			current.MustExecuteWithRetries(t, buildInsert(20, 3))
			runQuery(current, change)
			runOnAll("SYSTEM SYNC REPLICA t")
			runOnAll("OPTIMIZE TABLE t FINAL")
			waitForOneFile()
			const contentQuery = "SELECT count(), sum(cityHash64(*)) FROM t SETTINGS read_scope = 'replica', select_sequential_consistency = 1"
			expected := runQuery(current, contentQuery)

			// A starved peer sends the whole part, so each attempt starts on the old disk again.
			clustertest.WaitUntil(t, "the old disk fetches only the new rows", func() error {
				require.NoError(t, errors.Join(reverted.Erase(), os.CopyFS(reverted.DataDirectory, os.DirFS(copyDirectory)), reverted.Start(t.Context())))
				runQuery(reverted, "SYSTEM SYNC REPLICA t")
				fetchedBytes, err := strconv.Atoi(runQuery(reverted, "SELECT fetched_bytes FROM system.replicas WHERE table = 't'"))
				if err == nil && (fetchedBytes == 0 || fetchedBytes > maxFetchedBytes) {
					return fmt.Errorf("%d bytes were fetched, expected 1 to %d", fetchedBytes, maxFetchedBytes)
				}
				return err
			})
			waitForOneFile()
			reverted.MustExecuteWithRetries(t, buildInsert(20, 3)) // A retry adds no row.
			runOnAll("SYSTEM SYNC REPLICA t")
			for _, node := range nodes {
				if actual := runQuery(node, contentQuery); actual != expected {
					t.Errorf("%s has %q, expected %q", node.Name, actual, expected)
				}
			}
		})
	}
}
