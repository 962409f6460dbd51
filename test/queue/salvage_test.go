package queue

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The delivery of a replayed insert removes its record, so a later review of the held file does not find it in the history.
func TestReplayedQueuedInsertIsNoLongerHeld(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("SYSTEM SYNC REPLICA ON CLUSTER default events")
	replicas := f.ListReplicas(2)
	survivor, holder, erased := replicas[0], replicas[1], replicas[2]
	survivor.Kill()
	f.killHome()
	// In each replay, the delivery races with the review that follows. One delivery that comes first shows the fault.
	const minimumHeldCount = 30
	insertCount := 0
	for holder.Query(t, fmt.Sprintf("SELECT sum(parts) < %d FROM system.insert_queue", minimumHeldCount)) == "1" {
		insertCount += f.enqueueInShard(holder, fmt.Sprintf("held%d-", insertCount), 2, 4)
	}
	clustertest.KillNodes(holder, erased)
	require.NoError(t, erased.Erase())
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	f.startNodes(append([]*clustertest.Node{survivor, erased}, f.home...)...)
	f.waitForSuccess("restore", "--assume-lost", holder.Name)
	f.query("ALTER TABLE events DETACH PARTITION 0")
	f.startNodes(holder)
	var heldIDs []string
	clustertest.WaitUntil(t, "all replicas hold all inserts", func() error {
		output := clustertest.RunCommand(t, "salvage", "list", "--config", f.ConfigPath).Stdout
		heldIDs = regexp.MustCompile(`(?m)^[0-9a-f]{16}\b`).FindAllString(output, -1)
		if len(heldIDs) < minimumHeldCount || strings.Count(output, "s2r1,s2r2,s2r3") != len(heldIDs) {
			return errors.New(output)
		}
		return nil
	})

	f.query("ALTER TABLE events ATTACH PARTITION 0")
	f.node.SyncBesideHeldInserts(t, "ON CLUSTER default events")
	for _, id := range heldIDs[1:] {
		if result := clustertest.RunCommand(t, "salvage", "replay", id, "--config", f.ConfigPath); result.ExitCode != 0 {
			t.Fatalf("the replay of %s has exit code %d, expected 0: %s%s", id, result.ExitCode, result.Stdout, result.Stderr)
		}
	}
	holder.Kill() // It misses the last replay, and its delivery.
	clustertest.WaitUntil(t, "the last insert is replayed", func() error {
		clustertest.RunCommand(t, "salvage", "replay", heldIDs[0], "--config", f.ConfigPath) // It also reports the absent replica.
		if result := f.query("SELECT count() FROM events"); result != fmt.Sprint(2*insertCount) {
			return fmt.Errorf("the table has %s rows, expected %d", result, 2*insertCount)
		}
		return nil
	})
	f.startNodes(holder)
	f.waitForStatus("is HEALTHY")
	f.requireResult("SELECT count(), uniqExact(batch, id) FROM events", fmt.Sprintf("%d\t%[1]d", 2*insertCount))
}

// The restored history still has inserts in its queue that the abandoned one had delivered before a DETACH.
func TestBackupAndDeleteRefuseDetachedQueuedRows(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	replicas := f.ListReplicas(2)
	survivor, holder, erased := replicas[0], replicas[1], replicas[2]
	f.killHome()
	insertCount := f.enqueueInShard(survivor, "queued", 2)
	survivor.Kill()
	f.startNodes(f.home...)
	f.query("ALTER TABLE events DETACH PARTITION 0")
	clustertest.KillNodes(holder, erased)
	require.NoError(t, erased.Erase())
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	f.startNodes(survivor, erased)
	f.waitForSuccess("restore", "--assume-lost", holder.Name)
	f.startNodes(holder)
	for _, statement := range []string{"ALTER TABLE events ON CLUSTER default FREEZE WITH NAME 'backup'", "DELETE FROM events WHERE id = 2"} {
		f.requireError(client.Request{Query: statement}, errcode.BadArguments, "partition ID 0 was detached while")
	}
	f.requireResult("SELECT count() FROM events", "0")
	f.query("ALTER TABLE events ATTACH PARTITION 0")
	f.requireResult("SELECT count() FROM events", fmt.Sprint(insertCount))
}

func TestReadsAreMarkedWhileLostQueuedInsertsCanReturn(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("SYSTEM SYNC REPLICA ON CLUSTER default events")
	replicas := f.ListReplicas(2)
	survivor, holder, erased := replicas[0], replicas[1], replicas[2]
	survivor.Kill()
	f.killHome()
	insertCount := f.enqueueInShard(holder, "lost", 2)
	clustertest.KillNodes(holder, erased)
	require.NoError(t, erased.Erase())
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	f.startNodes(append([]*clustertest.Node{survivor, erased}, f.home...)...)
	f.waitForSuccess("restore", "--assume-lost", holder.Name)

	const selectOwnRows, disableQueue = "SELECT count() FROM events SETTINGS read_scope = 'replica'", "ALTER TABLE events MODIFY SETTING insert_queue = 0"
	f.node = f.home[0]
	f.query("SELECT count() FROM events SETTINGS select_sequential_consistency = 1") // No outage explains a later mark.
	for _, statement := range []string{selectOwnRows, "ALTER TABLE events FREEZE"} {
		if result := f.node.MustExecuteWithRetries(t, client.Request{Query: statement}); !result.Stale {
			t.Errorf("%s: the result %q is not marked stale", statement, result.Text())
		}
	}
	f.requireError(client.Request{Query: disableQueue}, errcode.Unfinished, "salvage can still return")

	f.startNodes(holder)
	clustertest.WaitUntil(t, "the mark ends", func() error {
		result := f.node.MustExecuteWithRetries(t, client.Request{Query: selectOwnRows})
		if result.Stale {
			return errors.New("the result is marked stale")
		} else if result.Text() != fmt.Sprint(insertCount) {
			t.Fatalf("%s unmarked rows, expected %d", result.Text(), insertCount)
		}
		return nil
	})
	f.query(disableQueue)
	f.requireResult("SELECT count() FROM events", fmt.Sprint(insertCount))
}
