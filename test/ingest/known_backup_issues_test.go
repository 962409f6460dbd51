package ingest_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

func runStatements(t *testing.T, node *clustertest.Node, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		node.MustExecuteWithRetries(t, client.Request{Query: statement})
	}
}

func TestExpectedFailureNoStatementReleasesBackupOfDroppedTable(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for range 2 {
		replaceTable(t, node, "(n UInt8) ORDER BY n")
		runStatements(t, node, "INSERT INTO t VALUES (1)", "ALTER TABLE t FREEZE WITH NAME 'b'")
	}
	node.Query(t, "ALTER TABLE t UNFREEZE WITH NAME 'b'")
	checkRefusal(t, node, client.Request{Query: "SYSTEM UNFREEZE WITH NAME 'b'"}, errcode.NotImplemented, "UNFREEZE")
	var partPaths []string
	require.NoError(t, fs.WalkDir(os.DirFS(node.DataDirectory), "shadow", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".part" {
			partPaths = append(partPaths, path)
		}
		return err
	}))
	if len(partPaths) != 1 {
		t.Errorf("frozen parts %q, expected only that of the dropped table", partPaths)
	}
}
