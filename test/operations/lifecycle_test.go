package operations

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// Each insert gets one attempt on each node, without a delay, so a stall in the handover fails the test.
func TestRollingRestartFailsNoRetriedInsert(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	var nextBatch atomic.Int64
	nextBatch.Store(int64(f.batchCount))
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isStopped.Store(true)
	for range 4 {
		writers.Go(func() {
			for !isStopped.Load() {
				batch := int(nextBatch.Add(1) - 1)
				if err := f.insertThroughAnyNode(batch); err != nil {
					t.Errorf("batch %d: %v", batch, err)
					return
				}
			}
		})
	}
	for range 2 {
		for _, node := range f.Nodes {
			require.NoError(t, node.Terminate())
			require.NoError(t, node.Start(t.Context()))
			f.waitForHealth(admin.Healthy)
		}
	}
	isStopped.Store(true)
	writers.Wait()
	if t.Failed() {
		return
	}
	f.batchCount = int(nextBatch.Load())
	f.verifyContent()
}

func (f *fixture) insertThroughAnyNode(batch int) error {
	var errs []error
	for attempt := range f.Nodes {
		_, err := f.Nodes[(batch+attempt)%len(f.Nodes)].Execute(f.t, client.Request{
			Query: "INSERT INTO " + table + " FORMAT CSV", Token: fmt.Sprint(batch), Data: formatBatch(batch)})
		if !client.IsRetryable(err) {
			return err
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func TestReplacementAtAnotherAddress(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 1})
	replaced, entry := f.Nodes[2], &f.Config.Nodes[2]
	require.NoError(t, replaced.Erase())
	entry.PeerPort, entry.NativePort = entry.NativePort, entry.PeerPort
	_, err := f.Config.Save()
	require.NoError(t, err)
	for _, node := range f.Nodes[:2] {
		require.NoError(t, syscall.Kill(node.GetPID(), syscall.SIGHUP))
		node.WaitForResult(t, "SELECT port FROM system.clusters WHERE replica_name = 's1r3'", fmt.Sprint(entry.NativePort))
	}
	replaced.Command = append(replaced.Command, "--fetch-mib-per-second", "1")
	require.NoError(t, replaced.Start(t.Context()))
	f.waitForHealth(admin.Healthy)
	f.verifyContent()
}

func TestNodeStartsAndServesReadsWithoutEtcd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	expected := node.Query(t, contentQuery)
	require.NoError(t, node.Terminate())
	f.KillAll()
	require.NoError(t, node.Start(t.Context()))
	if result := node.MustExecute(t, client.Request{Query: contentQuery}); result.Text() != expected || !result.Stale {
		t.Fatalf("result %q, stale %t, expected %q marked as stale", result.Text(), result.Stale, expected)
	}
	requireExit(t, f.runCommand("status"), 3, "no quorum", "s1r2: unreachable")
	requireExit(t, clustertest.RunCommand(t, "server", "--config", f.ConfigPath, "--name", "s1r2", "--data-dir", node.DataDirectory), 1, node.DataDirectory)
}

func TestNewTableUsesAddedShard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.Stop()
	f.Cluster = clustertest.Start(t, localcluster.Options{Directory: f.Directory, Shards: 2})
	f.verifyContent()
	f.createTable("ads.later")
	for batch := range 32 {
		f.Nodes[batch%len(f.Nodes)].Insert(t, "ads.later", "CSV", fmt.Sprint(batch), formatBatch(batch))
	}
	f.Nodes[5].WaitForResult(t, "SELECT count() FROM ads.later", "3200")
	f.Nodes[5].WaitForResult(t, "SELECT DISTINCT table FROM system.parts WHERE active", "later")
	for _, command := range []string{"FREEZE WITH NAME", "ATTACH BACKUP"} {
		_, err := f.Nodes[5].Execute(t, client.Request{Query: "ALTER TABLE " + table + " " + command + " 'nightly'"})
		require.Contains(t, fmt.Sprint(err), "node s2r3 belongs to shard 2")
	}
	f.waitForHealth(admin.Healthy)
}

func TestClusterUp(t *testing.T) {
	t.Parallel()
	// A stopped cluster provides a directory to reuse, with ports that no other test takes meanwhile.
	f := startFixture(t, localcluster.Options{})
	directory := t.TempDir()
	f.KillAll()
	require.NoError(t, os.CopyFS(directory, os.DirFS(f.Directory)))
	path := filepath.Join(directory, localcluster.DescriptionFileName)
	signals := []syscall.Signal{syscall.SIGTERM}
	if runtime.GOOS == "linux" {
		signals = append(signals, syscall.SIGKILL)
	}
	for _, signal := range signals {
		_ = os.Remove(path)
		launcher := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "cluster", "up", "--dir", directory)
		launcher.Stderr = t.Output()
		require.NoError(t, launcher.Start())
		var description localcluster.Description
		clustertest.WaitUntil(t, "cluster.json exists", func() error {
			data, err := os.ReadFile(path)
			return cmp.Or(err, json.Unmarshal(data, &description))
		})
		if len(description.Nodes) != 3 || len(description.Coordinators) != 1 || description.Nodes[2].HTTP != f.Nodes[2].HTTPAddress {
			t.Fatalf("description %+v, expected the processes of the reused directory", description)
		}
		f.Nodes[2].WaitForResult(t, "SELECT count() FROM "+table, "400")
		requireExit(t, clustertest.RunCommand(t, "cluster", "up", "--dir", directory), 1, "in use by another cluster")
		require.NoError(t, syscall.Kill(description.Nodes[1].PID, syscall.SIGKILL))
		f.waitForHealth(admin.Degraded)
		require.NoError(t, launcher.Process.Signal(signal))
		if err := launcher.Wait(); signal == syscall.SIGTERM && err != nil {
			t.Fatalf("exit after SIGTERM: %v", err)
		}
		for _, address := range []string{description.Nodes[0].HTTP, description.Nodes[2].HTTP, description.Coordinators[0].Endpoint} {
			clustertest.WaitUntil(t, "nothing listens on "+address, func() error {
				if connection, err := net.Dial("tcp", address); err == nil {
					return errors.Join(errors.New("connected"), connection.Close())
				}
				return nil
			})
		}
	}
}

func TestInitGeneratesValidCluster(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "production")
	path := filepath.Join(directory, config.FileName)
	runInit := func(nodes string) clustertest.CommandResult {
		return clustertest.RunCommand(t, "init", "--dir", directory, "--nodes", nodes, "--coordinators", "db1.example")
	}
	requireExit(t, runInit("db1.example,db2.example"), 1, "multiple of 3")
	requireExit(t, runInit("db1.example,db2.example,db3.example:8123"), 1, "nodes[2].host")
	requireExit(t, runInit("db1.example,db2.example,db2.example"), 0)
	requireExit(t, runInit("db1.example,db2.example,db3.example"), 1, "is not empty")
	requireExit(t, clustertest.RunCommand(t, "renew-certificate", "--config", path), 0)
	requireExit(t, clustertest.RunCommand(t, "check-config", "--config", path), 0, "3 nodes, 1 coordinator, 3 users")

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	withoutUsers := regexp.MustCompile(`\[\[users\]\][^[]*`).ReplaceAll(text, nil)
	require.NoError(t, os.WriteFile(path, withoutUsers, 0o600))
	for _, process := range [][]string{{"server", "s1r1"}, {"coordinator", "c1"}} {
		result := clustertest.RunCommand(t, process[0], "--config", path, "--name", process[1], "--data-dir", t.TempDir())
		requireExit(t, result, 1, "users: is required", "not a loopback address")
	}
}

func TestInspectAndRestoreCommands(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	requireExit(t, f.runCommand("restore"), 0, "0 restored, 0 failed", "Registry transactions: 0")
	requireExit(t, f.runCommand("restore", "--table", "ads.absent"), 1, "ads.absent")
	requireExit(t, f.runCommand("restore", "--assume-lost", "s9r9"), 1, "s9r9")
	f.wipeRegistry()
	result := f.runCommand("restore", "--table", "events", "--json")
	requireExit(t, result, 0)
	var summary struct {
		DamagedCount int    `json:"damaged_count"`
		RowCount     uint64 `json:"row_count"`
	}
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &summary))
	if summary.DamagedCount != 2 || summary.RowCount != 400 {
		t.Fatalf("summary %+v, expected the table and the catalog with 400 rows", summary)
	}
	node := f.Nodes[2]
	requireExit(t, clustertest.RunCommand(t, "inspect", f.mergePartitions(node)), 0, evenPartition, "Every checksum matches")
	uuid := node.Query(t, "SELECT uuid FROM system.tables WHERE name = 'events'")
	require.NoError(t, node.Restart(t.Context())) // The start writes the journal's log to a table file.
	require.NoError(t, node.Terminate())
	journalDirectory := filepath.Join(node.DataDirectory, "journal")
	requireExit(t, clustertest.RunCommand(t, "inspect", journalDirectory), 0, uuid)
	tablePaths, err := filepath.Glob(filepath.Join(journalDirectory, "*.sst"))
	require.NoError(t, err)
	for _, path := range tablePaths {
		flipBit(t, path, 20)
	}
	requireExit(t, clustertest.RunCommand(t, "inspect", journalDirectory), 3, "checksum")
	requireExit(t, clustertest.RunCommand(t, "inspect", f.ConfigPath), 3, "corrupt")
	requireExit(t, clustertest.RunCommand(t, "version"), 0, "lodestone ")
}

func TestIdleConnectionsDoNotUseUpFileDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	wrapperPath := filepath.Join(t.TempDir(), "lodestone")
	wrapper := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec '%s' \"$@\"\n", descriptorLimit, clustertest.GetBinary(t))
	// A concurrent fork would keep the file open for writing, which fails its execution.
	syscall.ForkLock.RLock()
	err := os.WriteFile(wrapperPath, []byte(wrapper), 0o755)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	f := startFixture(t, localcluster.Options{Binary: wrapperPath})
	for _, node := range f.Config.Nodes[:2] {
		for _, port := range []int{node.HTTPPort, node.NativePort, node.PeerPort} {
			for range descriptorLimit {
				connection, err := net.Dial("tcp", config.JoinAddress(node.Host, port))
				require.NoError(t, err)
				t.Cleanup(func() { _ = connection.Close() })
			}
		}
	}
	f.verifyContent()
	f.waitForHealth(admin.Healthy)
	if line := f.findLogLine(syscall.EMFILE.Error()); line != "" {
		t.Fatal(line)
	}
}
