package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/diraddress"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// writeMovedConfig returns the path of a cluster file in which original has other ports.
func (f *fixture) writeMovedConfig(original *clustertest.Node) string {
	f.t.Helper()
	var httpPort, nativePort, peerPort int
	require.NoError(f.t, f.ReservePorts(&httpPort, &nativePort, &peerPort))
	return f.writeConfig(func(changed *config.Config) {
		for index := range changed.Nodes {
			if node := &changed.Nodes[index]; node.Name == original.Name {
				node.HTTPPort, node.NativePort, node.PeerPort = httpPort, nativePort, peerPort
			}
		}
	})
}

// startClone runs a second process of original on other ports, and returns it with the path of its cluster file.
func (f *fixture) startClone(original *clustertest.Node, dataDirectory string) (clone *clustertest.Node, configPath string) {
	f.t.Helper()
	configPath = f.writeMovedConfig(original)
	if _, err := os.Stat(filepath.Join(dataDirectory, diraddress.FileName)); err == nil {
		requireCommand(f.t, 0, "now belongs", formatProcessCommand(configPath, original.Name, dataDirectory, "relocate", "--move")...)
	}
	clone, _ = f.startServer(original, configPath, dataDirectory)
	return clone, configPath
}

// startServer runs a further process of original, at its address in configPath.
func (f *fixture) startServer(original *clustertest.Node, configPath, dataDirectory string) (started *clustertest.Node, stop func()) {
	f.t.Helper()
	cluster, err := config.Load(configPath)
	require.NoError(f.t, err)
	node, _ := cluster.BuildTopology().FindNode(original.Name)
	command := exec.Command(clustertest.GetBinary(f.t), formatProcessCommand(configPath, original.Name, dataDirectory, "server")...)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(f.t, command.Start())
	waitForExit := sync.OnceValue(func() error { return errors.Join(command.Process.Kill(), command.Wait()) })
	f.t.Cleanup(func() {
		if err := waitForExit(); f.t.Failed() {
			f.t.Logf("log of the clone of %s (%v):\n%s", original.Name, err, output.String())
		}
	})
	started = &clustertest.Node{Node: original.Node, Client: client.New(client.Options{Address: node.HTTPAddress})}
	f.t.Cleanup(started.Client.Close)
	return started, func() { _ = waitForExit() }
}

// startWithExits returns a fixture whose processes may exit, and a function that waits for the exit of a superseded one.
func startWithExits(t *testing.T) (f *fixture, waitForExit func(original *clustertest.Node)) {
	t.Helper()
	exits := make(chan string, 8)
	f = startFixture(t, localcluster.Options{OnExit: func(process *localcluster.Process, err error) {
		exits <- fmt.Sprint(process.Name, ": ", err)
	}})
	f.waitForRegistrations()
	return f, func(original *clustertest.Node) {
		t.Helper()
		select {
		case exit := <-exits:
			require.Contains(t, exit, original.Name+": exit status 3")
			require.Contains(t, original.ReadLogTail(20), "a newer process of this node has started")
		case <-time.After(time.Minute):
			t.Fatal("the older process still runs")
		}
	}
}

// waitForRegistrations waits until etcd knows the process of each node. Only then is a second process provably the newer one.
func (f *fixture) waitForRegistrations() {
	f.t.Helper()
	registry, err := f.ConnectRegistry()
	require.NoError(f.t, err)
	defer registry.Close()
	clustertest.WaitUntil(f.t, "every process is registered", func() error {
		prefix := etcdstore.GetClusterPrefix(f.Config.BuildTopology().GetRegistryName()) + "incarnations/"
		response, err := registry.Get(f.t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && response.Count < int64(len(f.Nodes)) {
			return fmt.Errorf("%d registrations, expected %d", response.Count, len(f.Nodes))
		}
		return err
	})
}

// The leader is moved by copying its disk, its old process keeps running, and at first only one peer has the new address.
func TestOlderProcessOfNodeExits(t *testing.T) {
	t.Parallel()
	f, waitForExit := startWithExits(t)
	f.insertBatches(f.Nodes[0], 2)
	nodes := f.listByRole()
	original := nodes[0]
	require.NoError(t, original.Pause())
	cloneDisk := copyDirectory(t, original.DataDirectory)
	require.NoError(t, original.Resume())
	f.insertBatches(original, 1)

	clone, clonePath := f.startClone(original, cloneDisk)
	waitForExit(original)
	for index, peer := range nodes[1:] {
		peer.Kill()
		peer.Command = append(peer.Command, "--config", clonePath)
		f.startNodes(peer)
		f.insertBatches(peer, 2)
		reader := nodes[2-index]
		f.requireContent(reader, f.query(reader, contentQuery+" SETTINGS select_sequential_consistency = 1"))
	}
	f.verifyReplicas()
	f.query(clone, "SYSTEM SYNC REPLICA "+table)
	f.requireContent(clone, f.query(clone, contentQuery+replicaScope))
}

// The leader is paused while a clone runs whose address no peer has, and resumes with an insert and a read pending.
func TestPausedOriginalResumesAfterClone(t *testing.T) {
	t.Parallel()
	f, waitForExit := startWithExits(t)
	f.insertBatches(f.Nodes[0], 2)
	f.verifyReplicas()
	nodes := f.listByRole()
	original := nodes[0]
	require.NoError(t, original.Pause())
	clone, _ := f.startClone(original, copyDirectory(t, original.DataDirectory))
	f.waitForStatus(clone, "state", "unverified")
	f.insertBatches(nodes[1], 2)
	f.insertBatches(clone, 2)

	savedRowCount, batch := len(f.expected)*rowsPerShare, f.allocateBatch()
	var requests sync.WaitGroup
	defer requests.Wait()
	var insertError error
	requests.Go(func() { _, insertError = original.Execute(t, f.buildRequest(batch)) })
	requests.Go(func() {
		statement := fmt.Sprintf("SELECT count() FROM %s WHERE batch < %d SETTINGS select_sequential_consistency = 1", table, batch)
		if result, err := original.Execute(t, client.Request{Query: statement}); err == nil && result.Text() != strconv.Itoa(savedRowCount) {
			t.Errorf("the older process counts %s rows, expected %d or an error", result.Text(), savedRowCount)
		}
	})
	f.insertBatches(nodes[2], 1)
	require.NoError(t, original.Resume())
	waitForExit(original)
	requests.Wait()
	isDuplicate, err := f.saveBatch(nodes[1], batch)
	require.NoError(t, err)
	if insertError == nil && !isDuplicate {
		t.Errorf("the older process acknowledged batch %d, which the shard lacked", batch)
	}
	if state := f.readStatus(clone, "state, is_leader"); state != "unverified\t0" {
		t.Errorf("state and is_leader of the clone: %q, expected unverified and 0", state)
	}
	f.verifyReplicas()
}

// When the frozen process resumes, only the disks of the peers know that it was replaced.
func TestFrozenProcessExitsAfterWipeAndRestartOfShard(t *testing.T) {
	t.Parallel()
	f, waitForExit := startWithExits(t)
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	peers, frozen, directory := f.Nodes[:2], f.Nodes[2], t.TempDir()
	require.NoError(t, frozen.Pause())
	configPath := f.writeMovedConfig(frozen)
	replacement, stopReplacement := f.startServer(frozen, configPath, directory)
	killNodes(peers...)
	for _, peer := range peers {
		peer.Command = append(peer.Command, "--config", configPath)
	}
	f.startNodes(peers...)
	f.waitForStatus(replacement, "state", "verified")
	f.insertBatches(replacement, 1)

	stopReplacement()
	killNodes(peers...)
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	f.startNodes(peers...)
	replacement, _ = f.startServer(frozen, configPath, directory)
	f.waitForStatus(replacement, "state", "verified")
	require.NoError(t, frozen.Resume())
	waitForExit(frozen)
	peers[0].Kill() // The replacement is now part of the quorum.
	f.insertBatches(replacement, 1)
	f.requireContent(replacement, f.query(replacement, contentQuery+" SETTINGS select_sequential_consistency = 1"))
}

// The fixture fails the test if a process exits.
func TestFailedStartEndsNoProcess(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	running := f.Nodes[0]
	requireStartRefused(t, f.ConfigPath, running.Name, running.DataDirectory, "in use by another process")
	requireStartRefused(t, f.ConfigPath, running.Name, t.TempDir(), "address already in use")
	f.insertBatches(running, 2)
	f.verifyReplicas()
}

func TestStatusNamesNodeWithTwoProcesses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.KillCoordinators() // Nothing orders the two processes.
	f.startClone(f.Nodes[2], t.TempDir())
	clustertest.WaitUntil(t, "status names the node", func() error {
		return findText(clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout, "s1r3: runs as two processes")
	})
}

// wipeAfterMissedReplacement pauses the second and third node while write runs on a replacement of the third, with the first as its peer.
// Those two are down when the paused ones resume, and a wipe has erased the registration of the replacement.
func (f *fixture) wipeAfterMissedReplacement(write func(replacement *clustertest.Node)) {
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	f.replaceAndWipe(write)
}

// replaceAndWipe is wipeAfterMissedReplacement for verified replicas, and for any number of shards.
func (f *fixture) replaceAndWipe(write func(replacement *clustertest.Node)) {
	t := f.t
	holder, isolated, frozen := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	require.NoError(t, errors.Join(isolated.Pause(), frozen.Pause()))
	isolationTimer := time.After(replication.IsolationTimeout + time.Second)
	configPath, directory := f.writeMovedConfig(frozen), copyDirectory(t, frozen.DataDirectory)
	requireCommand(t, 0, "now belongs", formatProcessCommand(configPath, frozen.Name, directory, "relocate", "--move")...)
	replacement, stopReplacement := f.startServer(frozen, configPath, directory)
	holder.Kill()
	originalCommand := holder.Command
	holder.Command = append(slices.Clone(originalCommand), "--config", configPath)
	f.startNodes(holder)
	write(replacement)
	<-isolationTimer

	holder.Kill()
	stopReplacement()
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	holder.Command = originalCommand
	require.NoError(t, errors.Join(isolated.Resume(), frozen.Resume()))
}

func TestCatalogOfIsolatedPairWaitsAfterWipe(t *testing.T) {
	t.Parallel()
	for name, isHolderLost := range map[string]bool{"holder returns": false, "holder is assumed lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, waitForExit := startWithExits(t)
			holder, isolated, frozen := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			f.wipeAfterMissedReplacement(func(replacement *clustertest.Node) { f.query(replacement, "CREATE DATABASE IF NOT EXISTS missed") })
			const statement = "CREATE DATABASE IF NOT EXISTS later"
			f.waitForStatusText("can prove that their copies are complete")
			if _, err := isolated.Execute(t, client.Request{Query: statement, Settings: map[string]string{"distributed_ddl_task_timeout": "1"}}); err == nil {
				t.Fatal("DDL succeeds without the only running copy of the previous statement")
			}
			expected := "later"
			if isHolderLost {
				f.runRestore(0, "--assume-lost", holder.Name)
			} else {
				f.startNodes(holder)
				waitForExit(frozen)
				f.startNodes(frozen)
				expected = "later\nmissed"
			}
			f.query(isolated, statement)
			isolated.WaitForResult(t, "SELECT name FROM system.databases WHERE name IN ('missed', 'later') ORDER BY name", expected)
			f.insertBatches(isolated, 1)
		})
	}
}

func TestPeerThatMissedReplacementWaitsAfterWipe(t *testing.T) {
	t.Parallel()
	f, waitForExit := startWithExits(t)
	holder, isolated, frozen := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.wipeAfterMissedReplacement(func(replacement *clustertest.Node) { f.insertBatches(replacement, 1) })
	f.waitForStatusText("paused or isolated since the last leader: s1r2, s1r3")
	f.requireRefusal(isolated, "")
	f.startNodes(holder)
	waitForExit(frozen)
	f.startNodes(frozen)
	f.insertBatches(isolated, 1)
	f.verifyReplicas()
}

const missedTableInsert = "INSERT INTO missed SETTINGS insert_shard_id = 1 VALUES (1)"

// missTableCreation runs preparation on two shards. The paused nodes of the first then learn from the second of a table that has one row in the first.
func missTableCreation(t *testing.T, preparation string) *fixture {
	f := startFixture(t, localcluster.Options{Shards: 2, OnExit: func(*localcluster.Process, error) {}})
	f.waitForRegistrations()
	f.query(f.Nodes[0], preparation)
	for _, node := range f.Nodes {
		node.WaitForResult(t, "SELECT count() FROM system.replicas WHERE is_readonly", "0")
	}
	f.replaceAndWipe(func(*clustertest.Node) {
		f.query(f.Nodes[0], "CREATE TABLE IF NOT EXISTS missed (id UInt8) ENGINE = MergeTree ORDER BY id")
		f.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: missedTableInsert, Token: "first"})
	})
	f.Nodes[1].WaitForResult(t, "SELECT count() FROM system.replicas WHERE table = 'missed'", "1")
	return f
}

// LOSS-935.
func TestTableThatIsolatedPairMissedWaitsAfterWipe(t *testing.T) {
	t.Parallel()
	f := missTableCreation(t, "SYSTEM SYNC REPLICA ON CLUSTER default "+table)
	holder, isolated, frozen := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	second := client.Request{Query: missedTableInsert, Token: "second"}
	clustertest.WaitUntil(t, "the insert is refused because of the isolation", func() error {
		_, err := isolated.Execute(t, second)
		if err == nil {
			t.Fatal("the insert succeeds without the only running copy of the previous one")
		}
		return findText(err.Error(), "paused or isolated since the last leader: s1r2, s1r3")
	})
	frozen.Kill()
	f.startNodes(holder, frozen)
	isolated.MustExecuteWithRetries(t, second)
	isolated.WaitForResult(t, "SELECT count() FROM missed SETTINGS select_sequential_consistency = 1", "2")
}

// LOSS-935. Only groups record an isolation. It is correct that the shard waits for the node that has the first row.
func TestExpectedFailureIsolatedPairWithoutTablesMissesFirstTable(t *testing.T) {
	t.Parallel()
	f := missTableCreation(t, "DROP TABLE IF EXISTS "+table+" SYNC")
	f.Nodes[1].MustExecuteWithRetries(t, client.Request{Query: missedTableInsert, Token: "second"})
	f.Nodes[1].WaitForResult(t, "SELECT count() FROM missed SETTINGS select_sequential_consistency = 1", "1")
}
