package faults

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	oneColumn    = " (x UInt8) ENGINE = MergeTree ORDER BY x"
	shortTimeout = " SETTINGS distributed_ddl_task_timeout = 1"
	// commitTimeout is for a statement that a stopped shard keeps pending, and that must reach the catalog before it times out.
	commitTimeout = " SETTINGS distributed_ddl_task_timeout = 10"
	// anySize follows either, so that a drop does not need the size of a shard that is down.
	anySize = ", max_table_size_to_drop = 0"
)

// requireCommand runs a command, and requires its exit code and texts in its output.
func (f *fixture) requireCommand(arguments string, expectedCode int, expectedTexts ...string) {
	f.t.Helper()
	result := clustertest.RunCommand(f.t, append(strings.Fields(arguments), "--config", f.ConfigPath)...)
	if result.ExitCode != expectedCode {
		f.t.Fatalf("%s: exit code %d, expected %d:\n%s%s", arguments, result.ExitCode, expectedCode, result.Stdout, result.Stderr)
	}
	require.Contains(f.t, result.Stdout+result.Stderr, expectedTexts...)
}

func (f *fixture) requireRefusedDDL(node *clustertest.Node, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the refusal names its cause", func() error {
		_, err := node.Execute(f.t, client.Request{Query: "CREATE TABLE refused" + oneColumn + shortTimeout})
		if !client.IsRetryable(err) || !strings.Contains(err.Error(), "was not executed") {
			f.t.Fatalf("DDL through %s: error %v, expected a refusal", node.Name, err)
		}
		return findText(err.Error(), expectedText)
	})
}

// requireOwnCatalog requires that every node lists the one table with its rows, and that DDL works.
func (f *fixture) requireOwnCatalog() {
	f.t.Helper()
	f.query(f.Nodes[1], "ALTER TABLE "+table+" MODIFY COMMENT 'writable'")
	for _, node := range f.Nodes {
		if names := f.query(node, "SHOW TABLES"); names != "events" {
			f.t.Fatalf("%s lists the tables %q, expected events", node.Name, names)
		}
	}
	f.verifyReplicas()
}

// startDivergedNode does not wait for readiness, which ends as soon as the node has heard of the other history.
func (f *fixture) startDivergedNode(node *clustertest.Node) {
	f.t.Helper()
	require.NoError(f.t, node.Launch())
	node.WaitForResult(f.t, "SELECT 1", "1")
}

// adoptOnHolder starts a node whose catalog has diverged, and gives up the DDL that only it has.
func (f *fixture) adoptOnHolder(holder *clustertest.Node, expectedDDL ...string) {
	f.t.Helper()
	f.startDivergedNode(holder)
	f.requireCommand("status", 3, "CRITICAL", "another history is on")
	f.requireCommand("restore --abandon-ddl", 0, expectedDDL...)
}

func TestTwoEmptyDisksOfFirstShardKeepCatalog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	first, second, lagging, healthy := f.Nodes[0], f.Nodes[1], f.Nodes[2], f.Nodes[3]
	f.query(first, "CREATE TABLE expiring (at DateTime) ENGINE = MergeTree ORDER BY at TTL at + INTERVAL 7 DAY")
	lagging.Kill()
	f.query(healthy, "ALTER TABLE expiring MODIFY TTL at + INTERVAL 365 DAY, ADD COLUMN cost UInt32")
	f.query(healthy, "INSERT INTO expiring SETTINGS insert_shard_id = 2 SELECT now() - INTERVAL 30 DAY, 5 FROM numbers(100)")
	f.query(healthy, "CREATE TABLE later"+oneColumn)
	require.NoError(t, first.Erase())
	require.NoError(t, second.Erase())
	f.wipeRegistry()
	f.startNodes(first, second, lagging)

	if exists := f.query(first, "EXISTS TABLE later"); exists != "1" {
		t.Fatalf("EXISTS TABLE on an erased node: %s", exists)
	}
	f.query(first, "CREATE DATABASE unrelated")
	for _, node := range f.Nodes {
		node.WaitForResult(t, "SHOW DATABASES LIKE 'unrelated'", "unrelated")
		require.Contains(t, f.query(node, "SHOW TABLES")+f.query(node, "SHOW CREATE TABLE expiring"), "later", "toIntervalDay(365)")
	}
	healthy.WaitForResult(t, "SELECT sum(cost) FROM expiring"+replicaScope, "500")
}

// With a checkpoint, the foreign history is also the longer one.
func TestSnapshotOfAnotherClusterIsOnlyDamage(t *testing.T) {
	t.Parallel()
	for _, hasCheckpoint := range []bool{false, true} {
		t.Run(fmt.Sprint("checkpoint=", hasCheckpoint), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			f.insertBatches(f.Nodes[0], 2)
			foreign, path := startFixture(t, localcluster.Options{}), filepath.Join(t.TempDir(), "snapshot.db")
			if hasCheckpoint {
				foreign.writeCheckpoint(foreign.Nodes[0])
			}
			require.NoError(t, foreign.SaveSnapshot(t.Context(), path))
			foreign.KillAll()
			require.NoError(t, f.RestoreSnapshot(t.Context(), path))
			f.requireOwnCatalog()
		})
	}
}

func TestClustersOnOneEtcdKeepTheirCatalogs(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	other := startFixture(t, localcluster.Options{})
	other.KillAll()
	require.NoError(t, os.Rename(other.writeConfig(func(cluster *config.Config) {
		cluster.Coordinators, cluster.EtcdEndpoints = nil, f.registry.Endpoints()
	}), other.ConfigPath))
	for _, node := range other.Nodes {
		require.NoError(t, node.Erase())
	}
	other.startNodes(other.Nodes...)
	other.query(other.Nodes[0], "CREATE TABLE "+table+oneColumn)
	other.writeCheckpoint(other.Nodes[0])
	f.requireOwnCatalog()
	other.query(other.Nodes[1], "ALTER TABLE "+table+" COMMENT COLUMN x 'writable'")
}

func TestEmptyDirectoriesStartNoCatalogOverRegistry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	killNodes(f.Nodes...)
	var disks []string
	for _, node := range f.Nodes {
		disks = append(disks, copyDirectory(t, node.DataDirectory))
		require.NoError(t, node.Erase())
	}
	f.startNodes(f.Nodes...)
	f.requireRefusedDDL(f.Nodes[0], "the registry records")
	f.requireCommand("status", 3, "(catalog)", "Start each node on its current disk")
	for index, node := range f.Nodes {
		replaceDisk(t, node, disks[index])
	}
	f.startNodes(f.Nodes...)
	f.requireOwnCatalog()
}

func TestAssumedLossNeedsSecondFlagForCatalog(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t,
		"ALTER TABLE "+table+" ADD COLUMN cost UInt32", "CREATE TABLE later"+oneColumn, "INSERT INTO later VALUES (1)")
	survivor := f.Nodes[2]
	f.requireCommand("restore --assume-lost "+holder.Name, 3, "the catalog can lack DDL", "--abandon-ddl")
	f.requireCommand("restore --abandon-ddl --dry-run --table absent", 3, "Would give up DDL: any statement that only "+holder.Name)
	f.requireRefusedDDL(survivor, "waiting for "+holder.Name)
	if _, err := survivor.Execute(t, client.Request{Query: "SELECT x FROM later"}); !client.IsRetryable(err) {
		t.Fatalf("a table that only the holder knows: error %v, expected a retryable one", err)
	}
	f.requireCommand("restore --abandon-ddl", 0, "Giving up DDL: any statement that only "+holder.Name,
		"after this one: CREATE TABLE "+table, "TTL is suspended")
	f.query(survivor, "ALTER TABLE "+table+" ADD COLUMN cost UInt32")

	f.startDivergedNode(holder)
	partPath := f.query(holder, "SELECT path FROM system.parts WHERE table = 'later'")
	// DDL is blocked once the survivor has compared the two copies.
	f.requireCommand("status --address "+survivor.Name, 3, "another history is on "+holder.Name)
	f.requireRefusedDDL(survivor, "another history is on "+holder.Name)
	f.requireRefusedDDL(holder, "has diverged")
	f.requireCommand("restore --abandon-ddl --dry-run --address "+survivor.Name, 2, "ADD COLUMN cost", "CREATE TABLE default.later")
	f.adoptOnHolder(holder, "ADD COLUMN cost", "CREATE TABLE default.later")
	require.NoError(t, holder.Restart(t.Context()))
	f.setExpected(exclusive, true)
	f.requireOwnCatalog()
	for _, pattern := range []string{partPath, filepath.Join(holder.DataDirectory, "catalog.log.abandoned-*")} {
		if paths, err := filepath.Glob(pattern); err != nil || len(paths) != 1 {
			t.Errorf("%s matches %q, error %v; expected one file", pattern, paths, err)
		}
	}

	// The values of the table and of the column that were given up remain, and are reported until the operator removes them.
	tableDirectory := filepath.Dir(filepath.Dir(partPath))
	columnPaths := f.query(holder, "SELECT path FROM system.detached_parts WHERE reason = 'abandoned-column'")
	f.requireCommand("status", 2, "whose DDL was given up", tableDirectory, "abandoned-column_*")
	for path := range strings.SplitSeq(columnPaths, "\n") {
		require.Contains(t, clustertest.RunCommand(t, "inspect", path).Stdout, "cost")
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, os.RemoveAll(tableDirectory))
	f.requireCommand("status --wait 30s", 0, "3 of 3 nodes are in sync")
}

func TestAbandonedTTLRemovalDeletesNoRow(t *testing.T) {
	t.Parallel()
	const definition = " (at DateTime) ENGINE = MergeTree ORDER BY at TTL at + INTERVAL 1 DAY"
	const expiredRows = " SELECT now() - INTERVAL 30 DAY FROM numbers(100)"
	f := startFixture(t, localcluster.Options{})
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE kept"+definition)
	lagging.Kill()
	f.query(holder, "ALTER TABLE kept REMOVE TTL")
	f.loseHolder(holder, erased, lagging)
	f.requireCommand("restore --assume-lost "+holder.Name, 3, "--abandon-ddl")
	f.runRestore(0, "--assume-lost", holder.Name, "--abandon-ddl")
	f.query(lagging, "INSERT INTO kept"+expiredRows)
	f.requireCommand("status", 2, "default.kept", "TTL is suspended")

	// The TTL of a later table is not suspended. After two expiries there, every leader has checked kept as well.
	f.query(lagging, "CREATE TABLE control"+definition)
	for range 2 {
		f.query(lagging, "INSERT INTO control"+expiredRows)
		lagging.WaitForResult(t, "SELECT count() FROM control", "0")
	}
	if count := f.queryNumber(lagging, "SELECT count() FROM kept"); count != 100 {
		t.Fatalf("%d rows under a suspended TTL, expected 100", count)
	}
	f.query(lagging, "ALTER TABLE kept MODIFY TTL at + INTERVAL 1 DAY")
	lagging.WaitForResult(t, "SELECT count() FROM kept", "0")
}

func TestUnfinishedTruncateIsNotRetried(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 3})
	node := f.Nodes[0]
	killNodes(f.Nodes[7:]...)
	// The timeout can also end an attempt before the catalog or a running shard has finished.
	clustertest.WaitUntil(t, "only the stopped shard is pending", func() error {
		response, err := http.Post("http://"+node.HTTPAddress, "text/plain", strings.NewReader("TRUNCATE TABLE "+table+shortTimeout+anySize))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		if !strings.Contains(string(body), "was not executed") {
			if response.StatusCode != http.StatusConflict || response.Header.Get("Retry-After") != "" {
				t.Fatalf("status %d with the headers %v and the body %q; expected 409 without Retry-After", response.StatusCode, response.Header, body)
			}
			require.Contains(t, string(body), "do not reload")
		} else if response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("status %d with the body %q, expected 503", response.StatusCode, body)
		}
		return findText(string(body), "pending in shard 3,")
	})
	if _, err := node.ExecuteWithRetries(t, client.Request{Query: "TRUNCATE TABLE " + table + shortTimeout + anySize}); !errcode.Is(err, errcode.Unfinished) || client.IsRetryable(err) {
		t.Fatalf("error %v, expected code 341 that is not retryable", err)
	}
}

func TestCatalogIsWritableWithoutFirstShard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 3})
	node := f.Nodes[8]
	killNodes(f.Nodes[:3]...)
	f.query(node, "CREATE DATABASE other")
	_, err := node.Execute(t, client.Request{Query: "CREATE TABLE other.later" + oneColumn + commitTimeout})
	require.Contains(t, fmt.Sprint(err), "is in the catalog")
	f.query(node, "INSERT INTO other.later SETTINGS insert_shard_id = 2, insert_deduplication_token = '2' VALUES (2)")
	f.startNodes(f.Nodes[:3]...)
	f.query(node, "INSERT INTO other.later SETTINGS insert_shard_id = 1, insert_deduplication_token = '1' VALUES (1)")
	f.Nodes[0].WaitForResult(t, "SELECT sum(x) FROM other.later", "3")
}

func TestRollbackLeavesNoKeysOfDroppedTable(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Options{}), filepath.Join(t.TempDir(), "snapshot.db")
	waitForDeletion := func() {
		clustertest.WaitUntil(t, "the keys are deleted", func() error {
			response, err := f.registry.Get(t.Context(), f.prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
			if err == nil && response.Count > 0 {
				return fmt.Errorf("%d keys under %s", response.Count, f.prefix)
			}
			return err
		})
	}
	require.NoError(t, f.SaveSnapshot(t.Context(), path))
	f.query(f.Nodes[0], "DROP TABLE "+table)
	waitForDeletion()
	require.NoError(t, f.RestoreSnapshot(t.Context(), path))
	waitForDeletion()
}

func TestSyncOnClusterWaitsForPendingDrop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 3})
	informed, uninformed := f.Nodes[:6], f.Nodes[6:]
	f.query(informed[0], "CREATE TABLE reloaded"+oneColumn)
	killNodes(uninformed...)
	_, err := informed[0].Execute(t, client.Request{Query: "DROP TABLE reloaded" + commitTimeout + anySize})
	require.Contains(t, fmt.Sprint(err), "do not reload the rows before SYSTEM SYNC REPLICA ON CLUSTER")
	killNodes(informed...)
	f.startNodes(uninformed...)
	insertErrors := make(chan error, 1)
	go func() { // It waits at the same time as the next statement.
		_, err := uninformed[0].Execute(t, client.Request{Query: "INSERT INTO reloaded SETTINGS insert_shard_id = 3 VALUES (1)"})
		insertErrors <- err
	}()
	sync := client.Request{Query: "SYSTEM SYNC REPLICA ON CLUSTER main reloaded"}
	_, err = uninformed[0].Execute(t, sync)
	if insertError := <-insertErrors; !client.IsRetryable(insertError) {
		t.Errorf("an insert into the restarted shard that has missed the drop: error %v, expected a retryable one", insertError)
	}
	require.Contains(t, fmt.Sprint(err), "DDL can be pending")
	f.startNodes(informed...)
	f.query(informed[0], "CREATE TABLE reloaded"+oneColumn)
	f.query(uninformed[0], sync.Query)
}
