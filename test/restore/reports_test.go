package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestVerifyReportsShardThatHasLostAPart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreManual)
	f.saveBatches(0, 1)
	f.waitForSync()
	var paths []string
	for _, node := range f.Nodes {
		paths = append(paths, f.listParts(node)[0].path)
	}
	f.KillAll()
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, f.StartAll(t.Context()))
	f.options.Timeout = time.Second
	require.Contains(t, strings.Join(f.runChecker().Violations, "\n"), "the verification of shard 1 did not finish")
}

// This is expected to fail. It requires the wrong result, so that a fix also removes the known issue.
func TestExpectedFailureOldDiskFetchesRowsThatItHas(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreAuto)
	current, reverted := f.Nodes[0], f.Nodes[2]
	f.saveBatches(0, 1)
	f.waitForSync()
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, errors.Join(reverted.Terminate(), os.CopyFS(copyDirectory, os.DirFS(reverted.DataDirectory)), reverted.Start(t.Context())))
	f.saveBatches(0, 1)
	f.waitForSync()
	current.MustExecuteWithRetries(t, client.Request{Query: "OPTIMIZE TABLE " + table + " FINAL"})
	clustertest.WaitUntil(t, "every replica has only the merged file", func() error {
		paths, err := filepath.Glob(filepath.Join(f.Directory, "s1r*", "tables", "*", "parts", "*.part"))
		if err == nil && len(paths) != len(f.Nodes) {
			return fmt.Errorf("files %v", paths)
		}
		return err
	})
	require.NoError(t, errors.Join(reverted.Erase(), os.CopyFS(reverted.DataDirectory, os.DirFS(copyDirectory)), reverted.Start(t.Context())))
	f.verifyReplicas()
	mergedBytes := min(sumSizes(f.listParts(current)), sumSizes(f.listParts(f.Nodes[1])))
	if actual := f.readFetchedBytes(reverted); actual < mergedBytes {
		t.Errorf("%d bytes were fetched, expected the %d of the whole merged part, as in the known issue", actual, mergedBytes)
	}
}
