// Package clustertest runs real clusters in Go tests. Its helpers fail the test instead of returning
// errors. A test package that uses it declares:
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// BinaryVariable names a built lodestone executable to test. Without it, each test package builds one.
	BinaryVariable = "LODESTONE_TEST_BINARY"
	// Timeout bounds each request and each wait. It only ends a failing test, so it is generous.
	Timeout          = 90 * time.Second
	pollInterval     = 50 * time.Millisecond
	maxRetryDelay    = 100 * time.Millisecond
	logTailLineCount = 40
)

var buildDirectory string

// Main runs the tests of a package and removes the executable that they built.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "lodestone-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	if buildDirectory == "" {
		return "", errors.New("the test package's TestMain does not call clustertest.Main")
	}
	path := filepath.Join(buildDirectory, "lodestone")
	return path, localcluster.BuildBinary(context.Background(), path, "-buildvcs=false", "-ldflags=-w")
})

// GetBinary returns the path of the lodestone executable, and builds it on first use.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	recordSources(t)
	return path
}

// recordSources reads the source directories, which makes `go test` rerun a cached test after the
// server's code has changed. The test binary itself does not import that code.
func recordSources(t testing.TB) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(filepath.Join(GetModuleDirectory(t), "internal"), func(_ string, _ os.DirEntry, err error) error {
		if errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return err
	}))
}

// GetModuleDirectory returns the root of the repository.
func GetModuleDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.Getwd()
	require.NoError(t, err)
	for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		}
	}
	t.Fatal("no parent of the working directory contains go.mod")
	return ""
}

// WaitUntil polls check until it returns nil. After Timeout it fails the test with the last error.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("wait until %s: timeout after %v: %v", description, Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// Cluster is a local cluster that ends with its test.
type Cluster struct {
	*localcluster.Cluster
	// Nodes shadows the embedded list, in the same order.
	Nodes []*Node
}

// Start runs a cluster. The defaults are one shard, one coordinator and a temporary directory. A process
// that exits by itself fails the test, unless options.OnExit is set. A failed test prints the logs.
func Start(t testing.TB, options localcluster.Options) *Cluster {
	t.Helper()
	options.Binary = cmp.Or(options.Binary, GetBinary(t))
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Coordinators == 0 {
		options.Coordinators = 1
	}
	if options.OnExit == nil {
		options.OnExit = func(process *localcluster.Process, err error) { t.Errorf("%s exited: %v", process.Name, err) }
	}
	started, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	cluster := &Cluster{Cluster: started}
	cluster.connectNodes(t)
	t.Cleanup(func() {
		started.Abort()
		if t.Failed() {
			cluster.printLogs(t)
		}
	})
	return cluster
}

// ListReplicas returns the three nodes of shard, which counts from 1.
func (c *Cluster) ListReplicas(shard int) []*Node {
	return c.Nodes[topology.ReplicaCount*(shard-1):][:topology.ReplicaCount]
}

// KillNodes ends each of nodes with SIGKILL.
func KillNodes(nodes ...*Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

// StartNodes launches all of nodes, and then waits until each is ready.
func StartNodes(t testing.TB, nodes ...*Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.Launch())
	}
	for _, node := range nodes {
		require.NoError(t, node.Start(t.Context()))
	}
}

// connectNodes appends the nodes that c.Nodes lacks.
func (c *Cluster) connectNodes(t testing.TB) {
	for _, node := range c.Cluster.Nodes[len(c.Nodes):] {
		connection := client.New(node.ClientOptions)
		t.Cleanup(connection.Close)
		c.Nodes = append(c.Nodes, &Node{Node: node, Client: connection})
	}
}

// WaitForAddedNodes starts the nodes that have been appended to the cluster file, and waits until each running node knows them.
func (c *Cluster) WaitForAddedNodes(t testing.TB) {
	t.Helper()
	_, err := c.StartAddedNodes(t.Context())
	c.connectNodes(t)
	require.NoError(t, err)
	for _, node := range c.Nodes {
		if node.IsRunning() {
			node.WaitForResult(t, "SELECT count() FROM system.clusters", fmt.Sprint(len(c.Nodes)))
		}
	}
}

// GrowTo gives the running cluster shardCount shards. Its tables keep theirs.
func (c *Cluster) GrowTo(t testing.TB, shardCount int) {
	t.Helper()
	err := c.AddShards(t.Context(), shardCount)
	c.WaitForAddedNodes(t)
	require.NoError(t, err)
}

func (c *Cluster) printLogs(t testing.TB) {
	for _, node := range c.Nodes {
		t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail(logTailLineCount))
	}
	for _, member := range c.Coordinators {
		t.Logf("log of %s:\n%s", member.Name, member.ReadLogTail(logTailLineCount/4))
	}
}

// FinalizeUpgrade runs `lodestone upgrade finalize`, as an operator does after starting this build on data of an earlier release.
func (c *Cluster) FinalizeUpgrade(t testing.TB) {
	t.Helper()
	WaitUntil(t, "the upgrade is finalized", func() error {
		if result := RunCommand(t, "upgrade", "finalize", "--config", c.ConfigPath); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// CommandResult is the outcome of RunCommand.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs lodestone with arguments. Any exit code is a result, not a failure.
func RunCommand(t testing.TB, arguments ...string) CommandResult {
	t.Helper()
	return RunCommandWithTimeout(t, 2*Timeout, arguments...)
}

// RunCommandWithTimeout is RunCommand, and fails the test after timeout.
func RunCommandWithTimeout(t testing.TB, timeout time.Duration, arguments ...string) CommandResult {
	t.Helper()
	binary := GetBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); ctx.Err() != nil || command.ProcessState == nil {
		t.Fatalf("lodestone %q: %v\n%s%s", arguments, err, &stdout, &stderr)
	}
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}
