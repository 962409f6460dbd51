// Package queue tests the insert queue on running clusters.
package queue

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// With three shards, the catalog takes DDL while homeShard is down.
const shardCount, homeShard = 3, 3

const tableDefinition = "(batch String, id UInt64) ENGINE = MergeTree PARTITION BY id % 2 ORDER BY (batch, id)"

// fixture is a cluster with the table events, whose rows are in the partition id % 2.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// node takes the statements, and home has the replicas of homeShard.
	node *clustertest.Node
	home []*clustertest.Node
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	options.Shards, options.NodeCores = shardCount, 2
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	f.node, f.home = f.Nodes[0], f.Nodes[3*(homeShard-1):]
	f.query("CREATE TABLE events " + tableDefinition + " SETTINGS insert_queue = 1")
	return f
}

func (f *fixture) query(statement string) string {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, client.Request{Query: statement}).Text()
}

// requireResult accepts only the first answer, which must not be stale.
func (f *fixture) requireResult(statement, expected string) {
	f.t.Helper()
	result := f.node.MustExecuteWithRetries(f.t, client.Request{Query: statement, Settings: map[string]string{"select_sequential_consistency": "1"}})
	if actual := result.Text(); actual != expected {
		f.t.Fatalf("%s: %q, expected %q", statement, actual, expected)
	}
}

// makeToken returns a token that begins with name, and whose home is homeShard.
func makeToken(name string) string {
	for number := 0; ; number++ {
		if token := fmt.Sprint(name, "-", number); identity.SelectShard(identity.MakeTokenID(token), shardCount) == homeShard {
			return token
		}
	}
}

// buildInsert returns an insert for homeShard with the given IDs.
func buildInsert(table, name string, ids ...int) client.Request {
	request := client.Request{Query: "INSERT INTO " + table + " (batch, id) FORMAT TSV", Settings: map[string]string{"insert_deduplication_token": makeToken(name)}}
	for _, id := range ids {
		request.Data = fmt.Appendf(request.Data, "%s\t%d\n", name, id)
	}
	return request
}

func (f *fixture) save(name string, ids ...int) client.Result {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, buildInsert("events", name, ids...))
}

func (f *fixture) enqueue(name string, ids ...int) {
	f.t.Helper()
	if !f.save(name, ids...).Queued {
		f.t.Fatalf("insert %s was not queued", name)
	}
}

// enqueueInShard sends inserts through node until its own shard has queued one, and returns their number.
func (f *fixture) enqueueInShard(node *clustertest.Node, name string, ids ...int) (insertCount int) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the shard of "+node.Name+" has queued an insert", func() error {
		insertCount++
		node.MustExecuteWithRetries(f.t, buildInsert("events", fmt.Sprint(name, insertCount), ids...))
		if node.Query(f.t, "SELECT count() FROM system.insert_queue") == "0" {
			return fmt.Errorf("its queue is empty after %d inserts", insertCount)
		}
		return nil
	})
	return insertCount
}

// requireError repeats request while its error is another one that clients retry.
func (f *fixture) requireError(request client.Request, expectedCode errcode.Code, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("%s fails with %q", request.Query, expectedText), func() error {
		_, err := f.node.Execute(f.t, request)
		switch {
		case errcode.Is(err, expectedCode) && strings.Contains(err.Error(), expectedText):
			return nil
		case !client.IsRetryable(err):
			f.t.Fatalf("%s: error %v, expected code %s and %q", request.Query, err, expectedCode, expectedText)
		}
		return err
	})
}

// commitDDL runs a statement that stays pending in homeShard, and waits until the other shards have logged it.
func (f *fixture) commitDDL(statement string) {
	f.t.Helper()
	// The size of a drop cannot be measured without that shard.
	settings := map[string]string{"distributed_ddl_task_timeout": "3", "max_table_size_to_drop": "0", "max_partition_size_to_drop": "0"}
	f.requireError(client.Request{Query: statement, Settings: settings}, errcode.Unfinished, "is in the catalog")
	for _, node := range f.Nodes[:3*(homeShard-1)] {
		node.WaitForResult(f.t, "SELECT sum(pending_operations) FROM system.replicas", "0")
	}
}

func (f *fixture) killHome() {
	for _, node := range f.home {
		node.Kill()
	}
}

func (f *fixture) startNodes(nodes ...*clustertest.Node) {
	f.t.Helper()
	for _, node := range nodes {
		require.NoError(f.t, node.Launch())
	}
	for _, node := range nodes {
		require.NoError(f.t, node.Start(f.t.Context()))
	}
}

// waitForSuccess repeats a command of lodestone until its exit code is 0.
func (f *fixture) waitForSuccess(arguments ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprint(arguments, " succeeds"), func() error {
		if result := clustertest.RunCommand(f.t, append(arguments, "--config", f.ConfigPath)...); result.ExitCode != 0 {
			return fmt.Errorf("exit code %d: %s%s", result.ExitCode, result.Stdout, result.Stderr)
		}
		return nil
	})
}

// waitForStatus repeats `lodestone status` until its output has expectedText.
func (f *fixture) waitForStatus(expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("the status has %q", expectedText), func() error {
		result := clustertest.RunCommand(f.t, "status", "--config", f.ConfigPath)
		if output := strings.Join(strings.Fields(result.Stdout+result.Stderr), " "); !strings.Contains(output, expectedText) {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, output)
		}
		return nil
	})
}

const (
	selectBatches = "SELECT batch, arraySort(groupArray(id)) FROM events GROUP BY batch ORDER BY batch"
	// selectQueuedRows reads one replica of each shard that is up.
	selectQueuedRows = "SELECT sum(rows) FROM (SELECT max(rows) AS rows FROM clusterAllReplicas(default, system.insert_queue) WHERE home_shard = 3 GROUP BY shard) " +
		"SETTINGS skip_unavailable_shards = 1"
)
