package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/etcdclock"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// waitForStatusText waits until the output of `lodestone status` contains expectedText, and every leader has read the
// lineage for it.
func (f *fixture) waitForStatusText(expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "status reports the problem", func() error {
		output := clustertest.RunCommand(f.t, "status", "--json", "--config", f.ConfigPath).Stdout
		if !strings.Contains(output, expectedText) || strings.Contains(output, "cannot check the registries") {
			return fmt.Errorf("status %s, expected %q", output, expectedText)
		}
		return nil
	})
}

// acceptEmptyDisk requires that the shard waits because of the disk of erased, and runs the command that status names.
func (f *fixture) acceptEmptyDisk(erased *clustertest.Node) {
	f.t.Helper()
	f.waitForStatusText("`lodestone restore --assume-lost " + erased.Name + "`")
	f.requireRefusal(erased, "")
	f.runRestore(0, "--assume-lost", erased.Name)
}

// saveBesideOldCopy calls backUpRegistry while the shard is down, and then saves batches that only its first node keeps:
// the second gets an old copy of its disk, and the third stays behind. All three are down afterwards.
func (f *fixture) saveBesideOldCopy(backUpRegistry func()) {
	f.t.Helper()
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	killNodes(f.Nodes[:3]...)
	backUpRegistry()
	oldCopy := copyDirectory(f.t, f.Nodes[1].DataDirectory)
	f.startNodes(f.Nodes[:2]...)
	f.insertBatches(f.Nodes[0], 2)
	killNodes(f.Nodes[:2]...)
	replaceDisk(f.t, f.Nodes[1], oldCopy)
}

func (f *fixture) requireWaitForFirstNode() {
	f.t.Helper()
	f.startNodes(f.Nodes[1:3]...)
	f.waitForStatusText("read-only: the registry can be old")
	f.requireRefusal(f.Nodes[2], "")
	f.startNodes(f.Nodes[0])
	f.verifyReplicas()
}

// The second shard writes nothing, so only the revision shows the rollback to its nodes.
func TestIdleShardRevealsRollbackOfEtcdDirectory(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	member, lineageKey := f.Coordinators[0], etcdstore.GetClusterPrefix(f.Config.ClusterName)+"lineage"
	var oldCopy string
	f.saveBesideOldCopy(func() {
		require.NoError(t, member.Pause()) // A restart would raise the Raft term, and the two nodes would wait for the third.
		oldCopy = copyDirectory(t, member.DataDirectory)
		require.NoError(t, member.Resume())
	})
	for range 100 { // The nodes' own writes after the rollback must not reach the former revision.
		_, err := f.registry.Put(t.Context(), "/other", "")
		require.NoError(t, err)
	}
	previous, err := f.registry.Get(t.Context(), lineageKey)
	require.NoError(t, err)
	f.waitForStatusText("no replica answers")
	require.NoError(t, member.Erase())
	require.NoError(t, os.Rename(oldCopy, member.DataDirectory))
	require.NoError(t, member.Start(t.Context()))
	clustertest.WaitUntil(t, "the lineage is replaced", func() error {
		current, err := f.registry.Get(t.Context(), lineageKey)
		if err == nil && string(current.Kvs[0].Value) == string(previous.Kvs[0].Value) {
			return fmt.Errorf("key %s has kept its value", lineageKey)
		}
		return err
	})
	f.requireWaitForFirstNode()
}

func TestOtherClientsDoNotHideRestoreSnapshotCommand(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	member, path := f.Coordinators[0], filepath.Join(t.TempDir(), "snapshot.db")
	f.saveBesideOldCopy(func() { require.NoError(t, f.SaveSnapshot(t.Context(), path)) })
	require.NoError(t, member.Erase())
	result := clustertest.RunCommand(t, "coordinator", "restore-snapshot", path, "--config", f.ConfigPath, "--name", member.Name, "--data-dir", member.DataDirectory)
	if result.ExitCode != 0 {
		t.Fatalf("restore-snapshot: %+v", result)
	}
	require.NoError(t, member.Start(t.Context()))
	for range 1500 {
		clustertest.WaitUntil(t, "etcd logs an entry without a write", func() error {
			_, err := f.registry.Delete(t.Context(), "/absent")
			return err
		})
	}
	f.requireWaitForFirstNode()
}

// To the coordinator, a pause equals the revert to an image of its memory that is followed by a step of its clock.
func TestRestartedReplicasWaitAfterJumpOfCoordinatorClock(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 1})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	killNodes(f.Nodes...)
	require.NoError(t, f.Coordinators[0].Pause())
	time.Sleep(etcdclock.Tolerance + time.Second)
	require.NoError(t, f.Coordinators[0].Resume())
	f.requireWaitForFirstNode()
}
