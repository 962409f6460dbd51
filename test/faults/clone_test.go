package faults

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// requireCommand runs the executable, and checks its exit code and that its output contains expectedText.
func requireCommand(t *testing.T, expectedCode int, expectedText string, arguments ...string) {
	t.Helper()
	result := clustertest.RunCommand(t, arguments...)
	if output := result.Stdout + result.Stderr; result.ExitCode != expectedCode || !strings.Contains(output, expectedText) {
		t.Fatalf("%v: exit code %d and output %q, expected %d and %q", arguments, result.ExitCode, output, expectedCode, expectedText)
	}
}

func formatProcessCommand(configPath, name, dataDirectory string, subcommand ...string) []string {
	return append(subcommand, "--config", configPath, "--name", name, "--data-dir", dataDirectory)
}

// copyNodes stops the nodes, and returns copies of their data directories.
func (f *fixture) copyNodes() (directories []string) {
	killNodes(f.Nodes...)
	for _, node := range f.Nodes {
		directories = append(directories, copyDirectory(f.t, node.DataDirectory))
	}
	return directories
}

// reserveNodePorts returns a change of the cluster file that gives every node other ports.
func (f *fixture) reserveNodePorts() func(*config.Config) {
	nodes := append([]config.Node(nil), f.Config.Nodes...)
	for index := range nodes {
		require.NoError(f.t, f.ReservePorts(&nodes[index].HTTPPort, &nodes[index].NativePort, &nodes[index].PeerPort))
	}
	return func(changed *config.Config) { changed.Nodes = nodes }
}

// startCopies runs `lodestone relocate` with relocateFlag on each of directories, and starts them. It returns the first node.
func (f *fixture) startCopies(configPath string, directories []string, relocateFlag string) (first *clustertest.Node, stop func()) {
	var stops []func()
	for index, node := range f.Nodes {
		requireCommand(f.t, 0, "now belongs to "+node.Name, formatProcessCommand(configPath, node.Name, directories[index], "relocate", relocateFlag)...)
		started, stop := f.startServer(node, configPath, directories[index])
		if stops = append(stops, stop); index == 0 {
			first = started
		}
	}
	return first, func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (f *fixture) truncateTable(node *clustertest.Node) {
	node.WaitForResult(f.t, "SELECT count() FROM "+table+" SETTINGS select_sequential_consistency = 1", fmt.Sprint(len(f.expected)*rowsPerShare))
	node.MustExecuteWithRetries(f.t, client.Request{Query: "TRUNCATE TABLE " + table})
	node.WaitForResult(f.t, "SELECT count() FROM "+table, "0")
}

func TestCloneOnSameEtcdLeavesOriginalIntact(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	directories, changePorts := f.copyNodes(), f.reserveNodePorts()
	f.startNodes(f.Nodes...)

	unmarkedPath := f.writeConfig(changePorts)
	requireCommand(t, 1, "lodestone relocate --clone", formatProcessCommand(unmarkedPath, "s1r1", directories[0], "server")...)
	requireCommand(t, 1, "has no clone_id", formatProcessCommand(unmarkedPath, "s1r1", directories[0], "relocate", "--clone")...)
	clonePath := f.writeConfig(func(changed *config.Config) { changePorts(changed); changed.CloneID = "staging" })
	requireCommand(t, 1, "lodestone relocate --clone", formatProcessCommand(clonePath, "s1r1", directories[0], "server")...)
	requireCommand(t, 1, "belongs to node s1r1", formatProcessCommand(clonePath, "s1r1", directories[0], "relocate", "--move")...)
	requireCommand(t, 1, "belongs to node s1r1", formatProcessCommand(clonePath, "s1r2", directories[0], "relocate", "--clone")...)
	requireCommand(t, 1, "in use by another process", formatProcessCommand(clonePath, "s1r1", f.Nodes[0].DataDirectory, "relocate", "--clone")...)

	clone, stopClone := f.startCopies(clonePath, directories, "--clone")
	f.truncateTable(clone)
	clone.MustExecuteWithRetries(t, client.Request{Query: "DROP TABLE " + table})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	stopClone()
	killNodes(f.Nodes...)
	f.startNodes(f.Nodes...)
	f.insertBatches(f.Nodes[1], 1)
	f.verifyReplicas()

	requireCommand(t, 0, "now belongs", formatProcessCommand(clonePath, "s1r1", directories[0], "relocate", "--clone")...)
	secondPath := f.writeConfig(func(changed *config.Config) { changed.CloneID = "staging" })
	requireCommand(t, 1, "needs another clone_id", formatProcessCommand(secondPath, "s1r1", directories[0], "relocate", "--clone")...)
}

// Copies that were wrongly declared as moved write matching stamps, like those that have the addresses of the original.
func TestOriginalDoesNotAdoptHistoryOfUndeclaredClone(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	f.verifyReplicas()
	clone, stopClone := f.startCopies(f.writeConfig(f.reserveNodePorts()), f.copyNodes(), "--move")
	f.truncateTable(clone)
	stopClone()

	f.startNodes(f.Nodes...)
	f.waitForStatusText("--adopt-registry")
	f.requireRefusal(f.Nodes[0], "")
	requireCommand(t, 3, "--adopt-registry", "restore", "--config", f.ConfigPath, "--assume-lost", "s1r3")
	require.NoError(t, f.EraseCoordinators(t.Context()))
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
}

// The copies start like those with the addresses of the original in another network. The fixture fails the test if a node exits.
func TestRunningShardRefusesUndeclaredClone(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	directories, clonePath := f.copyNodes(), f.writeConfig(f.reserveNodePorts())
	f.startNodes(f.Nodes...)
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	requireCommand(t, 0, "HEALTHY", "status", "--config", f.ConfigPath, "--wait", "1m")

	ctx, stopCopies := context.WithTimeout(t.Context(), clustertest.Timeout)
	var copies sync.WaitGroup
	defer copies.Wait()
	defer stopCopies()
	exits := make(chan string, len(f.Nodes))
	for index, node := range f.Nodes {
		requireCommand(t, 0, "now belongs", formatProcessCommand(clonePath, node.Name, directories[index], "relocate", "--move")...)
		command := exec.CommandContext(ctx, clustertest.GetBinary(t), formatProcessCommand(clonePath, node.Name, directories[index], "server")...)
		copies.Go(func() {
			output, err := command.CombinedOutput()
			exits <- fmt.Sprintf("%s%v", output, err)
		})
	}
	for len(exits) == 0 {
		f.insertBatches(f.Nodes[1], 1)
		time.Sleep(100 * time.Millisecond)
	}
	exit := <-exits // The last copy can lack a quorum before it has registered, and then only waits.
	require.Contains(t, exit, "an older process of this node runs")
	require.Contains(t, exit, "exit status 3")
	stopCopies()
	f.insertBatches(f.Nodes[2], 1)
	f.verifyReplicas()
	requireCommand(t, 0, "HEALTHY", "status", "--config", f.ConfigPath, "--wait", "1m")
}

// The copies start like the replacements of two nodes that reach only each other and etcd. It is correct that the original continues.
func TestExpectedFailureUndeclaredCloneEndsIncompleteShard(t *testing.T) {
	t.Parallel()
	exits := make(chan error, 8)
	f := startFixture(t, localcluster.Options{OnExit: func(_ *localcluster.Process, err error) { exits <- err }})
	directories, clonePath := f.copyNodes(), f.writeConfig(f.reserveNodePorts())
	running := f.Nodes[:2]
	f.startNodes(running...)
	f.insertBatches(f.Nodes[0], 1)
	f.startCopies(clonePath, directories, "--move")
	select {
	case err := <-exits:
		require.Contains(t, fmt.Sprint(err), "exit status 3")
	case <-time.After(clustertest.Timeout):
		t.Fatal("both nodes of the original still run")
	}
}

// The pause lets the DDL of the copies precede their refusal, which the deletion of their registrations stands for.
// It is correct that the original, which has kept running, takes DDL.
func TestExpectedFailureDDLOfCloneBlocksCatalogOfOriginal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	directories, clonePath := f.copyNodes(), f.writeConfig(f.reserveNodePorts())
	f.startNodes(f.Nodes...)
	requireCommand(t, 0, "HEALTHY", "status", "--config", f.ConfigPath, "--wait", "1m")
	for _, node := range f.Nodes {
		require.NoError(t, node.Pause())
	}
	clone, stopClone := f.startCopies(clonePath, directories, "--move")
	clone.WaitForResult(t, "SELECT 1", "1")
	f.query(clone, "CREATE DATABASE IF NOT EXISTS staging")
	stopClone()
	_, err := f.WipeRegistry(t.Context(), etcdstore.GetClusterPrefix(f.Config.BuildTopology().GetRegistryName())+"incarnations/")
	require.NoError(t, err)
	for _, node := range f.Nodes {
		require.NoError(t, node.Resume())
	}
	clustertest.WaitUntil(t, "the catalog waits for an operator", func() error {
		output := clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout
		return findText(output, "the catalog can lack DDL: the registry")
	})
}

func TestAdoptRegistryContinuesAfterThreeOldDisks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	f.verifyReplicas()
	oldDirectories := f.copyNodes()
	f.startNodes(f.Nodes...)
	// A round that verifies a node after the drop would leave its statement out of the witness.
	requireCommand(t, 0, "HEALTHY", "status", "--config", f.ConfigPath, "--wait", "1m")
	f.dropPartition(f.Nodes[0], 0)
	f.verifyReplicas()
	killNodes(f.Nodes...)
	for index, node := range f.Nodes {
		replaceDisk(t, node, oldDirectories[index])
	}
	f.startNodes(f.Nodes...)
	f.waitForStatusText("--adopt-registry")
	requireCommand(t, 0, "", "restore", "--config", f.ConfigPath, "--adopt-registry")
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
}

func TestCoordinatorRefusesDirectoryOfOtherAddress(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	member := f.Coordinators[0]
	member.Kill()
	copyPath := f.writeConfig(func(changed *config.Config) {
		require.NoError(t, f.ReservePorts(&changed.Coordinators[0].ClientPort, &changed.Coordinators[0].PeerPort))
	})
	directory := copyDirectory(t, member.DataDirectory)
	requireCommand(t, 1, "on an empty directory", formatProcessCommand(copyPath, member.Name, directory, "coordinator")...)
}
