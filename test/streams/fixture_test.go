// Package streams tests streams, and the placement of inserts with random IDs, on running clusters.
package streams

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster with the table events. The record at an offset of a stream is in the partition offset % 2.
type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// node takes the statements.
	node *clustertest.Node
}

func startFixture(t *testing.T, shardCount int) *fixture {
	t.Helper()
	f := &fixture{Cluster: clustertest.Start(t, localcluster.Options{Shards: shardCount, NodeCores: 2}), t: t}
	f.node = f.Nodes[0]
	f.query("CREATE TABLE events (stream String, id UInt64) ENGINE = MergeTree PARTITION BY id % 2 ORDER BY (stream, id)")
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

func buildSettings(name string, from, to int) map[string]string {
	return map[string]string{"insert_stream": name, "insert_stream_from": strconv.Itoa(from), "insert_stream_to": strconv.Itoa(to)}
}

func buildBatch(name string, from, to int) client.Request {
	request := client.Request{Query: "INSERT INTO events FORMAT TSV", Settings: buildSettings(name, from, to)}
	for offset := from; offset < to; offset++ {
		request.Data = fmt.Appendf(request.Data, "%s\t%d\n", name, offset)
	}
	return request
}

func (f *fixture) save(name string, from, to int) client.Result {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, buildBatch(name, from, to))
}

// saveFirst is save for a batch at the start of its stream.
func (f *fixture) saveFirst(name string, from, to int) client.Result {
	f.t.Helper()
	request := buildBatch(name, from, to)
	request.Settings["insert_stream_start"] = strconv.Itoa(from)
	return f.node.MustExecuteWithRetries(f.t, request)
}

// requireError repeats request while its error is another one that clients retry.
func (f *fixture) requireError(request client.Request, expectedCode errcode.Code, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("%s %v fails with %q", request.Query, request.Settings, expectedText), func() error {
		_, err := f.node.Execute(f.t, request)
		switch {
		case errcode.Is(err, expectedCode) && strings.Contains(err.Error(), expectedText):
			return nil
		case !client.IsRetryable(err):
			f.t.Fatalf("%s %v: error %v, expected code %s and %q", request.Query, request.Settings, err, expectedCode, expectedText)
		}
		return err
	})
}

var nextOffsetPattern = regexp.MustCompile(`next_offset=(\d+)`)

func (f *fixture) requireOverlap(name string, from, to, expectedNext int) {
	f.t.Helper()
	_, err := f.node.ExecuteWithRetries(f.t, buildBatch(name, from, to))
	if !errcode.Is(err, errcode.DuplicateDataPart) || nextOffsetPattern.FindString(err.Error()) != fmt.Sprint("next_offset=", expectedNext) {
		f.t.Fatalf("offsets %d to %d of %s: error %v, expected an overlap with next_offset=%d", from, to, name, err, expectedNext)
	}
}

func selectStream(columns, name string) string {
	return fmt.Sprintf("SELECT %s FROM system.streams WHERE table = 'events' AND name = '%s'", columns, name)
}

func (f *fixture) readShard(name string) int {
	f.t.Helper()
	shard, err := strconv.Atoi(f.query(selectStream("shard", name)))
	require.NoError(f.t, err)
	return shard
}

// requireOffsets requires that the table has each record of a stream from from to before to once, and no other.
func (f *fixture) requireOffsets(name string, from, to int) {
	f.t.Helper()
	f.node.WaitForResult(f.t, fmt.Sprintf("SELECT count(), uniqExact(id), min(id), max(id) + 1 FROM events WHERE stream = '%s' SETTINGS select_sequential_consistency = 1", name),
		fmt.Sprintf("%[1]d\t%[1]d\t%d\t%d", to-from, from, to))
}

func (f *fixture) listReplicas(shard int) []*clustertest.Node { return f.Nodes[3*(shard-1):][:3] }

func killNodes(nodes ...*clustertest.Node) {
	for _, node := range nodes {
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

func (f *fixture) wipeRegistry() {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), "")
	require.NoError(f.t, err)
}

// waitForCommand repeats a command of lodestone until it has expectedCode, and its output has expectedText.
func (f *fixture) waitForCommand(command string, expectedCode int, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("%s has exit code %d and %q", command, expectedCode, expectedText), func() error {
		result := clustertest.RunCommand(f.t, append(strings.Fields(command), "--config", f.ConfigPath)...)
		if output := strings.Join(strings.Fields(result.Stdout+result.Stderr), " "); result.ExitCode != expectedCode || !strings.Contains(output, expectedText) {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, output)
		}
		return nil
	})
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.waitForCommand("status", 0, "HEALTHY")
}
