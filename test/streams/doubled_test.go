package streams

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// resendLostBatch lets a forced restore give up a batch of shard 1, which the producer then sends to shard 2.
// oldDirectory is a copy of the disk of holder with that batch.
func (f *fixture) resendLostBatch() (holder *clustertest.Node, oldDirectory string) {
	f.t.Helper()
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 1")
	f.save("s", 0, 10)
	holder, oldDirectory = f.forkWithout(func() { f.save("s", 10, 20) }, ""), f.t.TempDir()
	require.NoError(f.t, errors.Join(os.CopyFS(oldDirectory, os.DirFS(holder.DataDirectory)), holder.Erase()))
	f.startNodes(holder)
	f.waitUntilHealthy()
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 2")
	f.save("s", 10, 20)
	return holder, oldDirectory
}

// Only the disk that was given up can answer for shard 1, and it has the batch that shard 2 has stored since.
func TestStaleReadOfOldDiskDoesNotCountResentBatchTwice(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	holder, oldDirectory := f.resendLostBatch()
	killNodes(f.listReplicas(1)...)
	require.NoError(t, errors.Join(holder.Erase(), os.CopyFS(holder.DataDirectory, os.DirFS(oldDirectory))))
	f.wipeRegistry()
	f.startNodes(holder)
	for _, node := range []*clustertest.Node{holder, f.listReplicas(2)[0]} {
		clustertest.WaitUntil(t, "the old disk refuses the read of "+node.Name, func() error {
			result, err := node.Execute(t, client.Request{Query: "SELECT count() FROM events"})
			if err == nil {
				t.Fatalf("%s has counted %s rows, expected a refusal", node.Name, result.Text())
			}
			if !strings.Contains(err.Error(), "the replica lacks a forced restore of its shard") {
				return err
			}
			return nil
		})
	}
}

// The replica has rejoined after the forced restore, and misses only a later batch and the move.
func TestReplicaThatMissedOnlyMoveAnswersStaleRead(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 1")
	f.save("s", 0, 10)
	lagging := f.forkWithout(func() { f.save("s", 10, 20) }, "")
	require.NoError(t, lagging.Erase())
	f.startNodes(lagging)
	f.waitUntilHealthy()
	lagging.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
	lagging.Kill()
	f.save("s", 10, 20)
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 2")
	f.save("s", 20, 25)
	killNodes(f.listReplicas(1)[1:]...)
	f.wipeRegistry()
	f.startNodes(lagging)
	lagging.WaitForResult(t, "SELECT count() FROM events", "15")
}

// The second forced restore adopts the disk that has the first copy of the batch.
func TestDoubledOffsetsMarkResultsUntilSkip(t *testing.T) {
	t.Parallel()
	const sequentialCount = "SELECT count() FROM events SETTINGS select_sequential_consistency = 1"
	f := startFixture(t, 2)
	holder, oldDirectory := f.resendLostBatch()
	replicas := f.listReplicas(1)
	killNodes(replicas...)
	require.NoError(t, errors.Join(holder.Erase(), os.CopyFS(holder.DataDirectory, os.DirFS(oldDirectory)), replicas[1].Erase(), replicas[2].Erase()))
	f.wipeRegistry()
	f.startNodes(replicas...)
	f.waitForCommand("restore --assume-lost s1r2 --assume-lost s1r3", 0, "")
	f.waitForCommand("status", 3, "RESUME STREAMS")
	f.query("CREATE TABLE copy (id UInt64) ENGINE = MergeTree ORDER BY id")
	requireMark := func() {
		t.Helper()
		for _, node := range replicas {
			node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
		}
		if result := f.node.MustExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM events"}); !result.Stale {
			t.Fatal("the result is not marked, although two shards have the offsets [10, 20)")
		}
		for _, query := range []string{sequentialCount, "INSERT INTO copy SELECT id FROM events"} {
			f.requireError(client.Request{Query: query}, errcode.AllReplicasAreStale, "the same offsets of a stream")
		}
	}
	requireMark()
	f.query("ALTER TABLE events SKIP STREAM 's' TO OFFSET 20") // It precedes the record of the doubled offsets, and resolves none.
	f.query("ALTER TABLE events RESUME STREAMS")
	f.requireResult(selectStream("doubled_ranges", "s"), "['[10, 20)']")
	f.waitForCommand("status", 2, "two shards have stored these offsets")
	requireMark()
	f.requireResult("SELECT count() FROM events", "30")

	f.query("ALTER TABLE events DELETE WHERE id >= 10") // The operator can correct the rows meanwhile.
	f.query("INSERT INTO events SETTINGS insert_deduplication_token = 'corrected' SELECT 's', number + 10 FROM numbers(10)")
	f.query("ALTER TABLE events SKIP STREAM 's' TO OFFSET 20")
	f.waitUntilHealthy()
	clustertest.WaitUntil(t, "the mark ends", func() error {
		if result, err := f.node.Execute(t, client.Request{Query: "SELECT count() FROM events"}); err != nil || result.Stale {
			return fmt.Errorf("error %w, or a marked result", err)
		}
		return nil
	})
	f.requireResult(sequentialCount, "20")
	f.requireResult("SELECT count() FROM copy", "0")
}

// The batches [10, 20) and [20, 30) of shard 2 are voided, between two that have their rows. The first of those is in shard 1.
func TestOverlapNamesVoidedOffsets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	f.query("SYSTEM STOP MERGES events")
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 1")
	f.save("s", 0, 10)
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 2")
	f.save("s", 10, 20)
	f.save("s", 20, 30)
	f.waitUntilHealthy()
	replicas := f.listReplicas(2)
	for _, node := range replicas {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
	}
	killNodes(replicas...)
	for _, node := range replicas {
		for _, pattern := range []string{"parts", "staged", "packs"} {
			paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", pattern, "*"))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
		}
	}
	f.startNodes(replicas...)
	f.waitForCommand("restore --void-missing --keep-unproven", 0, "")
	f.save("s", 30, 40)
	f.requireError(buildBatch("s", 10, 20), errcode.BadArguments, "has given up rows of this batch")
	f.requireError(buildBatch("s", 10, 15), errcode.BadArguments, "lost_from=10 and lost_to=15")
	f.requireError(buildBatch("s", 15, 45), errcode.BadArguments, "lost_from=15 and lost_to=30")
	f.requireError(buildBatch("s", 30, 35), errcode.DuplicateDataPart, "next_offset=40")
	f.requireError(buildBatch("s", 5, 15), errcode.DuplicateDataPart, "next_offset=10") // Shard 1 does not pass the voided offsets.

	f.query("ALTER TABLE events DROP PARTITION 0")
	f.requireError(buildBatch("s", 15, 45), errcode.BadArguments, "next_offset=40")
	f.query("ALTER TABLE events DROP PARTITION 1")
	f.requireError(buildBatch("s", 15, 45), errcode.DuplicateDataPart, "next_offset=40")
}
