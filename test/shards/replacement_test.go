package shards

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// supersededExitCode keeps the service of a node from starting it again.
const supersededExitCode = 3

// startSuccessor starts the node name with the present cluster file and an empty directory.
func (f *fixture) startSuccessor(name string, httpPort int) *localcluster.Process {
	f.t.Helper()
	successor := f.NewServerProcess(name+"-successor", config.JoinAddress(config.LoopbackHost, httpPort),
		"server", "--config", f.ConfigPath, "--name", name, "--data-dir", f.t.TempDir())
	f.t.Cleanup(successor.Kill)
	require.NoError(f.t, successor.Start(f.t.Context()))
	return successor
}

func TestReplacedNodeCannotReturn(t *testing.T) {
	exits := make(chan struct{}, 8)
	f := startFixture(t, localcluster.Options{Shards: 2, Secure: true, OnExit: func(process *localcluster.Process, err error) {
		if exit, _ := errors.AsType[*exec.ExitError](err); process.Name != "s1r2" || exit == nil || exit.ExitCode() != supersededExitCode {
			t.Errorf("%s exited: %v", process.Name, err)
		}
		exits <- struct{}{}
	}})
	waitForExit := func() {
		t.Helper()
		clustertest.WaitUntil(t, "the replaced process exits", func() error {
			if len(exits) == 0 {
				return errors.New("it runs")
			}
			<-exits
			return nil
		})
	}
	f.keepClusterFile()
	f.repeatAndExtend(20)
	f.waitUntilHealthy()
	replaced, port := f.Nodes[1], f.reservePorts(3)
	command := fmt.Sprint("replace-node --name s1r2 --host 127.0.0.1 --base-port ", port)
	f.waitForCommand(command, 1, "it still runs")
	clustertest.KillNodes(f.Nodes[5])
	require.NoError(t, replaced.Pause())
	f.waitForCommand(command, 0, "expects s1r2")
	f.waitForCommand(command, 0, "already expects s1r2")
	successor := f.startSuccessor("s1r2", port)
	clustertest.StartNodes(t, f.Nodes[5])
	f.waitUntilHealthy()
	f.repeatAndExtend(40)

	require.NoError(t, replaced.Resume())
	waitForExit()
	require.Contains(t, replaced.ReadLogTail(20), "run `lodestone replace-node --name s1r2`") // It cannot tell its return from a move of its successor.
	f.wipeRegistry()
	require.NoError(t, replaced.Launch())
	waitForExit()
	f.waitUntilHealthy()

	successor.Kill()
	require.NoError(t, f.KillAllAndEraseCoordinators())
	require.NoError(t, f.LaunchAll(t.Context()))
	require.NoError(t, successor.Start(t.Context()))
	waitForExit()
	f.waitUntilHealthy()
	clustertest.KillNodes(f.Nodes[2]) // The successor is now part of every quorum of its shard, and of the catalog.
	f.repeatAndExtend(60)
	f.query("ALTER TABLE events ADD COLUMN added UInt8")
	f.requireInserts("events", 60)
}

// OTHER-304. The successor of s1r3 moves to the address of the node that it has replaced, with its disk.
func TestNodeMovesToRetiredAddress(t *testing.T) {
	t.Parallel()
	for _, startsEarly := range []bool{false, true} {
		t.Run(fmt.Sprint("startsEarly=", startsEarly), func(t *testing.T) {
			exitCodes := make(chan int, 8)
			f := startFixture(t, localcluster.Options{OnExit: func(_ *localcluster.Process, err error) {
				exit, _ := errors.AsType[*exec.ExitError](err)
				if exit == nil {
					t.Errorf("a process has ended with %v, expected an exit code", err)
					return
				}
				exitCodes <- exit.ExitCode()
			}})
			f.repeatAndExtend(10)
			directory := t.TempDir()
			createProcess := func(port int) *localcluster.Process {
				process := f.NewServerProcess(fmt.Sprint("s1r3-", port), config.JoinAddress(config.LoopbackHost, port),
					"server", "--config", f.ConfigPath, "--name", "s1r3", "--data-dir", directory)
				t.Cleanup(process.Kill)
				return process
			}
			// The first successor gives the retired address three consecutive ports, as replace-node assigns them.
			retiredPort, port := f.reservePorts(3), f.reservePorts(3)
			replaceCommand := fmt.Sprint("replace-node --name s1r3 --host 127.0.0.1 --base-port ", retiredPort)
			clustertest.KillNodes(f.Nodes[2])
			f.waitForCommand(replaceCommand, 0, "now expects s1r3")
			retiredFile, err := os.ReadFile(f.ConfigPath)
			require.NoError(t, err)
			f.waitForCommand(fmt.Sprint("replace-node --name s1r3 --host 127.0.0.1 --base-port ", port), 0, "now expects s1r3")
			successor := createProcess(port)
			require.NoError(t, successor.Start(t.Context()))
			f.waitUntilHealthy()
			f.repeatAndExtend(20)
			f.waitUntilHealthy()
			require.NoError(t, successor.Terminate())
			relocateCommand := "relocate --move --name s1r3 --data-dir " + directory
			if exitCode, output := f.runCommand(relocateCommand); exitCode != 0 || strings.Contains(output, "replace-node") {
				t.Fatalf("relocate to the admitted address: exit code %d and %q, expected 0 and no replace-node", exitCode, output)
			}

			require.NoError(t, os.WriteFile(f.ConfigPath, retiredFile, 0o600))
			for _, node := range f.Nodes[:2] {
				require.NoError(t, node.SendSignal(syscall.SIGHUP))
			}
			f.waitForCommand(relocateCommand, 0, "lodestone "+replaceCommand)
			moved := createProcess(retiredPort)
			if startsEarly {
				require.NoError(t, moved.Launch())
				clustertest.WaitUntil(t, "the moved node exits", func() error {
					if len(exitCodes) == 0 {
						return errors.New("it runs")
					}
					return nil
				})
				if exitCode := <-exitCodes; exitCode != supersededExitCode {
					t.Fatalf("exit code %d, expected %d", exitCode, supersededExitCode)
				}
			}
			f.waitForCommand(replaceCommand, 0, "now expects s1r3")

			// No peer can send it rows, so those that it returns are from its own disk.
			clustertest.KillNodes(f.Nodes[:2]...)
			require.NoError(t, moved.Start(t.Context()))
			movedClient := client.New(client.Options{Address: config.JoinAddress(config.LoopbackHost, retiredPort)})
			clustertest.WaitUntil(t, "the moved node has the rows of its disk", func() error {
				response, err := movedClient.Execute(t.Context(), client.Request{
					Query: "SELECT count(), uniqExact(id, half) FROM events", Settings: map[string]string{"fallback_to_stale_replicas_for_distributed_queries": "1"},
				})
				if err == nil && response.Text() != "40\t40" {
					return fmt.Errorf("result %q, expected 40 distinct rows", response.Text())
				}
				return err
			})
			clustertest.StartNodes(t, f.Nodes[:2]...)
			f.waitUntilHealthy()
			clustertest.KillNodes(f.Nodes[1]) // The moved node is now part of every quorum.
			f.repeatAndExtend(30)
			if len(exitCodes) > 0 {
				t.Fatalf("a process has exited with code %d", <-exitCodes)
			}
		})
	}
}

func TestNodeIsNotReplacedWhileItsDiskCanBeNeeded(t *testing.T) {
	t.Parallel() // It mostly waits for a timeout.
	f := startFixture(t, localcluster.Options{Shards: 3})
	f.waitUntilHealthy()
	replicas := f.ListReplicas(3)
	clustertest.KillNodes(replicas[:2]...)
	f.wipeRegistry()
	clustertest.StartNodes(t, replicas[1])
	command := fmt.Sprint("replace-node --name s3r1 --host 127.0.0.1 --base-port ", f.reservePorts(3))
	f.waitForCommand(command, 1, "its disk can still be needed")
	f.waitForCommand("restore --assume-lost s3r1", 0, "")
	f.waitForCommand(command, 0, "now expects s3r1")
}

// The successor reaches etcd before any peer, and so does the replaced node when it starts again.
func TestReplacedNodeDoesNotSupersedeSuccessorWithoutCatalog(t *testing.T) {
	exits := make(chan string, 8)
	f := startFixture(t, localcluster.Options{OnExit: func(process *localcluster.Process, _ error) { exits <- process.Name }})
	f.keepClusterFile()
	f.repeatAndExtend(5)
	f.waitUntilHealthy()
	peers, replaced, port := f.Nodes[:2], f.Nodes[2], f.reservePorts(3)
	replaced.Kill()
	f.waitForCommand(fmt.Sprint("replace-node --name s1r3 --host 127.0.0.1 --base-port ", port), 0, "expects s1r3")
	for _, peer := range peers {
		require.NoError(t, peer.Pause())
	}
	successor := f.NewServerProcess("s1r3-successor", config.JoinAddress(config.LoopbackHost, port),
		"server", "--config", f.ConfigPath, "--name", "s1r3", "--data-dir", t.TempDir())
	t.Cleanup(successor.Kill)
	for _, process := range []*localcluster.Process{successor, replaced.Process} {
		require.NoError(t, process.Launch())
		time.Sleep(2 * time.Second) // A process that registers without a catalog does so in this time.
	}
	for _, peer := range peers {
		require.NoError(t, peer.Resume())
	}
	clustertest.WaitUntil(t, "a process exits", func() error {
		if len(exits) == 0 {
			return errors.New("all run")
		}
		return nil
	})
	if name := <-exits; name != replaced.Name {
		t.Fatalf("%s has exited, expected %s", name, replaced.Name)
	}
	f.waitUntilHealthy()
	peers[1].Kill()
	require.NoError(t, peers[1].Erase())
	clustertest.StartNodes(t, peers[1])
	f.waitUntilHealthy()
	f.repeatAndExtend(10)
	if len(exits) > 0 {
		t.Errorf("%s has exited", <-exits)
	}
}

// The cluster file of the first node has only retired addresses for its peers.
func TestEmptyNodeFindsSuccessorsOfBothPeers(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.keepClusterFile()
	f.repeatAndExtend(5)
	for _, replaced := range f.Nodes[1:] {
		f.waitUntilHealthy()
		replaced.Kill()
		port := f.reservePorts(3)
		f.waitForCommand(fmt.Sprint("replace-node --name ", replaced.Name, " --host 127.0.0.1 --base-port ", port), 0, "expects "+replaced.Name)
		f.startSuccessor(replaced.Name, port)
	}
	f.waitUntilHealthy()
	require.NoError(t, f.Nodes[0].Erase())
	clustertest.StartNodes(t, f.Nodes[0])
	f.waitUntilHealthy()
	if rowCount, expected := f.countShardRows(1), f.query("SELECT count() FROM events"); rowCount != expected || rowCount == "0" {
		t.Errorf("the empty node has %s rows, expected %s", rowCount, expected)
	}
}
