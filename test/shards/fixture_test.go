// Package shards tests added shards and replaced nodes on running clusters.
package shards

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster with the table events. Each insert has a number, and one row in each of the partitions 0 and 1.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// node takes the statements.
	node *clustertest.Node
}

const createEvents = "CREATE TABLE events (id UInt64, half UInt8) ENGINE = MergeTree PARTITION BY half ORDER BY id"

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	options.NodeCores = 2
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	f.node = f.Nodes[0]
	f.query(createEvents)
	return f
}

func (f *fixture) query(statement string) string {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, client.Request{Query: statement}).Text()
}

func (f *fixture) requireResult(statement, expected string) {
	f.t.Helper()
	if actual := f.query(statement); actual != expected {
		f.t.Fatalf("%s: %q, expected %q", statement, actual, expected)
	}
}

// requireError repeats request while its error is another one that clients retry.
func (f *fixture) requireError(request client.Request, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("%s fails with %q", request.Query, expectedText), func() error {
		_, err := f.node.Execute(f.t, request)
		if err != nil && strings.Contains(err.Error(), expectedText) {
			return nil
		} else if !client.IsRetryable(err) {
			f.t.Fatalf("%s: error %v, expected %q", request.Query, err, expectedText)
		}
		return err
	})
}

func buildInsert(table string, id int) client.Request {
	return client.Request{Query: "INSERT INTO " + table + " FORMAT TSV", Token: fmt.Sprint("token-", id), Data: fmt.Appendf(nil, "%d\t0\n%[1]d\t1\n", id)}
}

// insertRange sends the inserts from start to before end, whether or not they were sent before.
func (f *fixture) insertRange(table string, start, end int) {
	f.t.Helper()
	for id := start; id < end; id++ {
		f.node.MustExecuteWithRetries(f.t, buildInsert(table, id))
	}
}

// requireInserts requires that table has each of the first insertCount inserts once, and no other.
func (f *fixture) requireInserts(table string, insertCount int) {
	f.t.Helper()
	f.requireResult("SELECT count(), uniqExact(id, half), max(id) + 1 FROM "+table+" SETTINGS select_sequential_consistency = 1",
		fmt.Sprintf("%d\t%[1]d\t%d", 2*insertCount, insertCount))
}

// repeatAndExtend sends all of the first insertCount inserts to events, and requires that it then has each once.
func (f *fixture) repeatAndExtend(insertCount int) {
	f.t.Helper()
	f.insertRange("events", 0, insertCount)
	f.requireInserts("events", insertCount)
}

// countShardRows returns the rows of events that shard has.
func (f *fixture) countShardRows(shard int) string {
	f.t.Helper()
	request := client.Request{Query: "SELECT count() FROM events", Settings: map[string]string{"read_scope": "replica", "select_sequential_consistency": "1"}}
	return f.ListReplicas(shard)[0].MustExecuteWithRetries(f.t, request).Text()
}

// findMovedIDs returns the first count inserts whose tokens leave formerShard when a table grows from originalCount to shardCount shards.
func findMovedIDs(count, formerShard, originalCount, shardCount int) (ids []int) {
	table := &schema.Table{ShardCount: shardCount, Growths: []schema.Growth{{PreviousShardCount: originalCount}}}
	for id := 0; len(ids) < count; id++ {
		if homes := growth.FindHomes(table, identity.MakeTokenID(buildInsert("", id).Token)); homes.Former != nil && homes.Former[0] == formerShard {
			ids = append(ids, id)
		}
	}
	return ids
}

func (f *fixture) wipeRegistry() {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), "")
	require.NoError(f.t, err)
}

// keepClusterFile makes the present nodes use a copy of the present cluster file from their next start, which no command updates.
func (f *fixture) keepClusterFile() {
	f.t.Helper()
	path := f.Config.ResolvePath("original.toml")
	require.NoError(f.t, f.Config.SaveAs(path))
	for _, node := range f.Nodes {
		node.Command[3] = path
	}
}

// runCommand runs a command of lodestone as an admin, and returns its exit code and its output with single spaces.
func (f *fixture) runCommand(command string) (exitCode int, output string) {
	f.t.Helper()
	arguments := append(strings.Fields(command), "--config", f.ConfigPath)
	if f.Config.TLS != nil {
		arguments = append(arguments, "--user", config.AdminUserName, "--password-file", f.Config.GetPasswordPath(config.AdminUserName))
	}
	result := clustertest.RunCommand(f.t, arguments...)
	return result.ExitCode, strings.Join(strings.Fields(result.Stdout+result.Stderr), " ")
}

// waitForCommand repeats a command until it has expectedCode, and its output has expectedText.
func (f *fixture) waitForCommand(command string, expectedCode int, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("%s has exit code %d and %q", command, expectedCode, expectedText), func() error {
		if exitCode, output := f.runCommand(command); exitCode != expectedCode || !strings.Contains(output, expectedText) {
			return fmt.Errorf("exit code %d: %s", exitCode, output)
		}
		return nil
	})
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.waitForCommand("status", 0, "HEALTHY")
}

// reservePorts returns the first of count consecutive free ports.
func (f *fixture) reservePorts(count int) int {
	f.t.Helper()
	for {
		ports, pointers := make([]int, count), make([]*int, count)
		for index := range ports {
			pointers[index] = &ports[index]
		}
		if require.NoError(f.t, f.ReservePorts(pointers...)); ports[count-1] == ports[0]+count-1 {
			return ports[0]
		}
	}
}
