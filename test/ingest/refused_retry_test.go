package ingest_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestLargeRetryNeedsNoTemporaryFiles(t *testing.T) {
	t.Parallel()
	const rowCount = 4000
	node := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }}).Nodes[0]
	replaceTable(t, node, "(n UInt8, text String) PARTITION BY n ORDER BY n")
	makeRequest := func(lastValue int) client.Request {
		rows := strings.Repeat("1,"+strings.Repeat("x", 10_000)+"\n", rowCount-1)
		return client.Request{Query: "INSERT INTO t FORMAT CSV", Data: fmt.Appendf(nil, "%s%d,x\n", rows, lastValue)}
	}
	node.MustExecuteWithRetries(t, makeRequest(2))
	spillDirectory := filepath.Join(node.DataDirectory, "tmp", "ingest")
	require.NoError(t, os.Rename(spillDirectory, spillDirectory+".moved"))
	require.NoError(t, os.WriteFile(spillDirectory, nil, 0o600))
	checkDuplicates(t, node, []client.Request{makeRequest(2)})
	if _, err := node.Execute(t, makeRequest(3)); !client.IsRetryable(err) {
		t.Errorf("a new insert: error %v, expected a retryable one", err)
	}
	checkRowCount(t, node, "without temporary files", rowCount)
	require.NoError(t, os.Remove(spillDirectory))
	node.MustExecuteWithRetries(t, makeRequest(3))
	checkRowCount(t, node, "with temporary files", 2*rowCount)
}

// passWindowWithoutSource saves insertSelect, and retries it for a window in which the shard of its source is down. Table t then has 3 rows.
func passWindowWithoutSource(t *testing.T) (*clustertest.Cluster, string) {
	t.Helper()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	node := cluster.Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n SETTINGS replicated_deduplication_window_seconds = 30")
	const (
		insertSelect = "INSERT INTO t SETTINGS insert_shard_id = 1 SELECT n FROM source WHERE n = 1 ORDER BY ALL"
		otherInsert  = "INSERT INTO t SETTINGS insert_shard_id = 1 SELECT 2 ORDER BY ALL"
	)
	runStatements(t, node, "CREATE TABLE source (n UInt8) ENGINE = ReplicatedMergeTree ORDER BY n", "INSERT INTO source SETTINGS insert_shard_id = 2 VALUES (1)", insertSelect, otherInsert)
	for _, source := range cluster.Nodes[3:] {
		source.Kill()
	}
	clustertest.WaitUntil(t, "the other insert is stored again", func() error {
		if _, err := node.Execute(t, client.Request{Query: insertSelect}); !client.IsRetryable(err) {
			t.Fatalf("error %v, expected a retryable one", err)
		}
		result, err := node.ExecuteWithRetries(t, client.Request{Query: otherInsert})
		// A transfer to the preferred leader can fall into the window. The shard then refuses a repeat at its end.
		if errcode.Is(err, errcode.IncorrectData) && strings.Contains(err.Error(), "unknown whether their deduplication window has ended") {
			result, err = node.ExecuteWithRetries(t, client.Request{Query: otherInsert, Token: "other"})
		}
		if require.NoError(t, err); result.Duplicate {
			return errors.New("the insert is a duplicate")
		}
		return nil
	})
	return cluster, insertSelect
}

func TestFromPartsDoesNotDoubleRefusedRetry(t *testing.T) {
	t.Parallel()
	cluster, insertSelect := passWindowWithoutSource(t)
	require.NoError(t, cluster.StartAll(t.Context()))
	// --from-parts refuses a shard without parts.
	runStatements(t, cluster.Nodes[0], "INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (3)", "INSERT INTO source SETTINGS insert_shard_id = 1 VALUES (3)")
	restoreFromParts(t, cluster)
	checkAmbiguousRepeat(t, cluster.Nodes[0], insertSelect)
	runStatements(t, cluster.Nodes[0], "SYSTEM SYNC REPLICA ON CLUSTER main t")
	checkRowCount(t, cluster.Nodes[0], "after the retry", 4)
}

func TestOutageOfSourceDoesNotDoubleInsertSelect(t *testing.T) {
	t.Parallel()
	cluster, insertSelect := passWindowWithoutSource(t)
	node := cluster.Nodes[0]
	for _, target := range cluster.Nodes[:3] {
		target.Kill()
	}
	// The retries continue while the nodes start, because a whole window without one makes the next insert new.
	for _, stopped := range cluster.Nodes {
		require.NoError(t, stopped.Launch())
	}
	checkRefusal(t, node, client.Request{Query: insertSelect}, errcode.IncorrectData, "saved already")
	require.NoError(t, cluster.StartAll(t.Context()))
	runStatements(t, node, "SYSTEM SYNC REPLICA t")
	checkConfirmedRowCount(t, node, "after the retry", 3)
	node.MustExecuteWithRetries(t, client.Request{Query: insertSelect, Token: "new"})
	checkConfirmedRowCount(t, node, "after an insert with a token", 4)
}

// An unfinished row holds the insert memory of one node. The retry waits there for longer than its window. The shard never
// sees it, and so has the history of a new, equal insert after the window. See docs/clients.md.
func TestOnlyTokenOutlastsWindowOfRefusedAdmission(t *testing.T) {
	t.Parallel()
	const heldBytes = 28 << 20
	nodes := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }}).Nodes
	replaceTable(t, nodes[0], "(text String) ORDER BY text SETTINGS replicated_deduplication_window_seconds = 2")
	upload, err := net.Dial("tcp", nodes[0].HTTPAddress)
	require.NoError(t, err)
	defer upload.Close()
	_, err = fmt.Fprintf(upload, "POST /?priority=1&query=INSERT+INTO+t+FORMAT+TSV HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n",
		nodes[0].HTTPAddress, heldBytes, strings.Repeat("x", heldBytes))
	require.NoError(t, err)
	const insert, otherInsert = "INSERT INTO t SETTINGS priority = 1 VALUES ('retried')", "INSERT INTO t VALUES ('other')"
	const tokenInsert = "INSERT INTO t SETTINGS insert_deduplication_token = 'a' VALUES ('token')"
	clustertest.WaitUntil(t, "the node has read enough of the upload to refuse the retry", func() error {
		runStatements(t, nodes[1], "TRUNCATE TABLE t", tokenInsert, insert, otherInsert)
		if _, err = nodes[0].Execute(t, client.Request{Query: insert}); err == nil {
			return errors.New("the retry was admitted")
		}
		return nil
	})
	if !errcode.Is(err, errcode.TooManySimultaneousQueries) {
		t.Fatalf("error %v, expected code %d", err, errcode.TooManySimultaneousQueries)
	}
	clustertest.WaitUntil(t, "the other insert is stored again", func() error {
		if nodes[1].MustExecuteWithRetries(t, client.Request{Query: otherInsert}).Duplicate {
			return errors.New("the insert is a duplicate")
		}
		return nil
	})
	runStatements(t, nodes[1], tokenInsert, insert, "SYSTEM SYNC REPLICA t")
	checkRowCount(t, nodes[1], "two copies of each insert without a token, and one with it", 5)
}
