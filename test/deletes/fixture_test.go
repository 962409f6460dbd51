// Package deletes tests DELETE and the TTL of single rows on running clusters.
package deletes

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster with the table events.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// node takes the statements.
	node *clustertest.Node
}

func startFixture(t *testing.T, shardCount int) *fixture {
	t.Helper()
	f := &fixture{Cluster: clustertest.Start(t, localcluster.Options{Shards: shardCount, NodeCores: 2, Coordinators: 1}), t: t}
	f.node = f.Nodes[0]
	f.run("CREATE TABLE events (day UInt8, user_id UInt64, email String) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY user_id")
	return f
}

// run repeats each statement after retryable errors. It returns the last result, with spaces for tabs and commas for line breaks.
func (f *fixture) run(statements ...string) (result string) {
	f.t.Helper()
	for _, statement := range statements {
		result = f.node.MustExecuteWithRetries(f.t, client.Request{Query: statement}).Text()
	}
	return strings.NewReplacer("\t", " ", "\n", ", ").Replace(result)
}

func (f *fixture) expectResult(query, expected string) {
	f.t.Helper()
	if actual := f.run(query); actual != expected {
		f.t.Errorf("node %s: %s\n  returned %.1000q\n  expected %.1000q", f.node.Name, query, actual, expected)
	}
}

func (f *fixture) expectError(statement, expectedText string) {
	f.t.Helper()
	if _, err := f.node.ExecuteWithRetries(f.t, client.Request{Query: statement}); err == nil || !strings.Contains(err.Error(), expectedText) {
		f.t.Errorf("%s\n  error %v\n  expected %q", statement, err, expectedText)
	}
}

func formatEmail(userID int) string { return fmt.Sprintf("person-%d@mail.example", userID) }

// buildInsert returns an insert with a row of each user in the partitions 1 and 2.
func buildInsert(token string, userIDs ...int) client.Request {
	request := client.Request{Query: "INSERT INTO events FORMAT TSV", Token: token}
	for _, id := range userIDs {
		request.Data = fmt.Appendf(request.Data, "1\t%d\t%s\n2\t%[1]d\t%[2]s\n", id, formatEmail(id))
	}
	return request
}

func (f *fixture) save(token string, userIDs ...int) client.Result {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, buildInsert(token, userIDs...))
}

// erase deletes the rows of a user by the address, so that the condition has it too.
func (f *fixture) erase(userID, mutationsSync int) {
	f.t.Helper()
	f.run(fmt.Sprintf("DELETE FROM events WHERE email = '%s' SETTINGS mutations_sync = %d", formatEmail(userID), mutationsSync))
}

const selectUsers = "SELECT arraySort(groupArray(user_id)) FROM events WHERE day = 1"

// expectUsers compares every running replica of a cluster of one shard with the users of both partitions.
func (f *fixture) expectUsers(expected string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if local := (&fixture{Cluster: f.Cluster, t: f.t, node: node}); node.IsRunning() {
			local.run("SYSTEM SYNC REPLICA events")
			local.expectResult("SELECT arraySort(groupArray(user_id)) FROM events GROUP BY day SETTINGS read_scope = 'replica'", expected+", "+expected)
		}
	}
}

// findTraces returns the files of all processes, their logs included, that have text. Parts store a few short strings uncompressed.
func (f *fixture) findTraces(text string) (paths []string) {
	f.t.Helper()
	require.NoError(f.t, filepath.WalkDir(f.Directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if bytes.Contains(content, []byte(text)) {
			paths = append(paths, strings.TrimPrefix(path, f.Directory))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}

func (f *fixture) expectNoTrace(text string) {
	f.t.Helper()
	if paths := f.findTraces(text); paths != nil {
		f.t.Errorf("these files have %q: %v", text, paths)
	}
}

func (f *fixture) waitForNoTrace(text string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "no file has "+text, func() error {
		if paths := f.findTraces(text); paths != nil {
			return fmt.Errorf("found it in %v", paths)
		}
		return nil
	})
}

func (f *fixture) startNodes(nodes ...*clustertest.Node) {
	f.t.Helper()
	require.NoError(f.t, errors.Join(wait.RunAll(len(nodes), len(nodes), func(index int) error { return nodes[index].Start(f.t.Context()) })...))
}

func (f *fixture) wipeRegistry() {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), "/lodestone/")
	require.NoError(f.t, err)
}

// waitForCommand repeats a command of the operator until it ends with exitCode and prints expectedText. It returns the output.
func (f *fixture) waitForCommand(command string, exitCode int, expectedText string) (output string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "lodestone "+command, func() error {
		result := clustertest.RunCommand(f.t, append(strings.Fields(command), "--config", f.ConfigPath)...)
		if output = result.Stdout + result.Stderr; result.ExitCode != exitCode || !strings.Contains(output, expectedText) {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, output)
		}
		return nil
	})
	return output
}
