package streams

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestOffsetsSurviveWipeRollbackAndRestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("s", 0, 10)
	snapshotPath := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, f.SaveSnapshot(t.Context(), snapshotPath))
	f.save("s", 10, 20)
	require.NoError(t, f.RestoreSnapshot(t.Context(), snapshotPath))
	f.requireOverlap("s", 10, 25, 20)
	f.save("s", 20, 30)
	killNodes(f.Nodes...)
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.requireResult(selectStream("next_offset", "s"), "30")
	f.requireOverlap("s", 25, 35, 30)
	f.requireOffsets("s", 0, 30)
}

// forkWithout runs abandoned while the third replica is down, and then continues from that replica without the first, which it returns.
func (f *fixture) forkWithout(abandoned func(), flags string) (holder *clustertest.Node) {
	f.t.Helper()
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.waitUntilHealthy()
	survivor.Kill()
	abandoned()
	holder.MustExecuteWithRetries(f.t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
	holder.Kill()
	require.NoError(f.t, erased.Erase())
	f.wipeRegistry()
	f.startNodes(erased, survivor)
	f.waitForCommand("restore --assume-lost "+holder.Name+" "+flags, 0, "")
	f.node = survivor
	return holder
}

// The producer sends one abandoned batch again with other boundaries, one in part, and one not at all.
func TestSalvageFillsGapsOfFork(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.query("SYSTEM STOP MERGES events")
	f.save("s", 0, 10)
	holder := f.forkWithout(func() {
		f.save("s", 10, 20)
		f.save("s", 20, 30)
		f.save("s", 30, 40)
	}, "--abandon-ddl")
	f.requireError(buildBatch("s", 10, 15), errcode.TableIsReadOnly, "RESUME STREAMS")
	f.waitForCommand("status", 3, "ALTER TABLE default.events RESUME STREAMS")
	f.query("ALTER TABLE events RESUME STREAMS")
	f.requireResult(selectStream("next_offset, pause_reason", "s"), "10\t")
	f.save("s", 10, 17)
	f.save("s", 17, 24)
	f.startNodes(holder)
	f.node.WaitForResult(t, selectStream("next_offset, gap_end, end_offset", "s"), "24\t30\t40")
	f.waitForCommand("salvage list", 2, `has the offsets [20, 30) of stream "s"`)
	f.save("s", 24, 30)
	f.waitUntilHealthy()
	f.requireOffsets("s", 0, 40)
	holder.WaitForResult(t, "SELECT count() FROM system.detached_parts WHERE reason = 'salvage-superseded'", "4")
}

// The other shards keep the catalog, so only the first one forks.
func TestForkThatMissedDropPausesStreams(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.query("ALTER TABLE events MOVE STREAM 's' TO SHARD 1, MOVE STREAM 'other' TO SHARD 2")
	f.save("s", 0, 10)
	holder := f.forkWithout(func() {
		f.save("s", 10, 20)
		f.query("ALTER TABLE events DROP PARTITION 0")
	}, "")
	f.requireError(buildBatch("s", 10, 20), errcode.TableIsReadOnly, "had missed a drop")
	f.requireError(client.Request{Query: "ALTER TABLE events MOVE STREAM 's' TO SHARD 2"}, errcode.TableIsReadOnly, "are paused")
	f.saveFirst("other", 1, 2)
	f.waitForCommand("status", 3, "SKIP STREAM")
	f.startNodes(holder)
	f.node.WaitForResult(t, selectStream("next_offset", "s"), "20")
	f.query("ALTER TABLE events RESUME STREAMS")
	f.save("s", 20, 22)
	f.waitUntilHealthy()
	f.requireResult("SELECT count(), uniqExact(id), countIf(id % 2 = 0) FROM events WHERE stream = 's'", "12\t12\t1")
}

func TestFromPartsRebuildsOffsets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.saveFirst("s", 1, 10)
	f.save("s", 10, 11)
	f.save("s", 11, 20)
	f.saveFirst("other", 1, 2)
	f.query("OPTIMIZE TABLE events FINAL")
	f.query("ALTER TABLE events DROP PARTITION 0")
	f.waitUntilHealthy()
	killNodes(f.Nodes...)
	for _, node := range f.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.waitForCommand("restore --from-parts --keep-unproven", 0, "")
	f.requireResult("SELECT name, next_offset, end_offset, pause_reason LIKE '%--from-parts%' FROM system.streams", "other\t2\t2\t1\ns\t10\t20\t1")
	f.requireError(buildBatch("s", 10, 11), errcode.TableIsReadOnly, "RESUME STREAMS")
	f.query("ALTER TABLE events SKIP STREAM 's' TO OFFSET 20, RESUME STREAMS")
	f.requireOverlap("s", 10, 11, 20)
	f.save("s", 20, 22)
	f.waitUntilHealthy()
	f.requireResult("SELECT count(), uniqExact(id) FROM events WHERE stream = 's'", "12\t12")
}

// startWithPartialBatch returns a cluster without journals. The row of offset 0 is in no file, so the one of offset 1 is the remainder of a batch.
func startWithPartialBatch(t *testing.T) *fixture {
	f := startFixture(t, 1)
	f.save("s", 0, 2)
	for _, node := range f.Nodes {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
	}
	killNodes(f.Nodes...)
	for _, node := range f.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables/*/parts/0_*.part"))
		require.NoError(t, err)
		for _, path := range append(paths, filepath.Join(node.DataDirectory, "journal")) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	return f
}

func TestKeptPartialBatchIsCompletedByItsRepeat(t *testing.T) {
	t.Parallel()
	f := startWithPartialBatch(t)
	f.waitForCommand("restore --from-parts --keep-unproven", 0, "")
	f.query("ALTER TABLE events RESUME STREAMS")
	f.save("s", 2, 4)
	const columns = "next_offset, gap_end, length(gaps), length(partial_batches)"
	f.requireResult(selectStream(columns, "s"), "0\t2\t1\t1")
	f.requireError(buildBatch("s", 0, 3), errcode.IncorrectData, "batch_from=0 and batch_to=2")
	otherValues := buildBatch("s", 0, 2)
	otherValues.Data = []byte("s\t8\ns\t9\n")
	f.requireError(otherValues, errcode.IncorrectData, "batch_from=0 and batch_to=2")
	f.save("s", 0, 2)
	f.requireOffsets("s", 0, 4)
	f.requireResult(selectStream(columns, "s"), "4\t\\N\t0\t0")
}

func TestOmittedPartialBatchCanBeSentAgain(t *testing.T) {
	t.Parallel()
	f := startWithPartialBatch(t)
	f.waitForCommand("restore --table default.events --from-parts --omit-unproven 1", 0, "")
	f.query("ALTER TABLE events RESUME STREAMS")
	if f.save("s", 0, 2).Duplicate {
		t.Fatal("the repeat of an omitted batch is a duplicate")
	}
	f.requireOffsets("s", 0, 2)
}

func TestDeadShardStopsOnlyItsStreams(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	names := map[int]string{}
	for _, name := range []string{"s0", "s1", "s2"} {
		f.save(name, 0, 1)
		names[f.readShard(name)] = name
	}
	name, waitingName := names[1], names[3]
	killNodes(f.listReplicas(3)...)
	f.saveFirst(name, 1, 10)
	f.query(fmt.Sprintf("ALTER TABLE events MOVE STREAM '%s' TO SHARD 2", name))
	f.save(name, 10, 20)
	f.requireResult(selectStream("next_offset", name), "20")
	if result, err := f.node.Execute(t, client.Request{Query: selectStream("next_offset", waitingName)}); !client.IsRetryable(err) {
		t.Fatalf("the stream of a dead shard has the result %q and error %v, expected a retryable error", result.Text(), err)
	}
	f.startNodes(f.listReplicas(3)...)
	f.requireOverlap(waitingName, 0, 5, 1)
	f.requireOffsets(name, 0, 20)
}

// The node's own shard is down in the second phase, apart from the node itself.
func TestRandomIDsAvoidDeadShard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	f.waitUntilHealthy()
	savedCount, unknownCount := 0, 0
	insertUntilSaved := func(node *clustertest.Node, name string, count int) {
		for id := range count {
			clustertest.WaitUntil(t, "an insert is saved", func() error {
				_, err := node.Execute(t, client.Request{Query: fmt.Sprintf("INSERT INTO events SETTINGS insert_deduplicate = 0 VALUES ('%s', %d)", name, id)})
				if errcode.Is(err, errcode.UnknownStatusOfInsert) {
					unknownCount++
				}
				return err
			})
			savedCount++
		}
	}
	survivor := f.listReplicas(2)[0]
	killNodes(f.listReplicas(2)[1:]...)
	insertUntilSaved(f.node, "other shard", 20)
	insertUntilSaved(survivor, "own shard", 20)
	f.startNodes(f.listReplicas(2)[1:]...)
	clustertest.WaitUntil(t, "the node uses its own shard again", func() error {
		insertUntilSaved(survivor, "recovered", 1)
		if count := survivor.MustExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM events WHERE stream = 'recovered' SETTINGS read_scope = 'replica'"}).Text(); count == "0" {
			return errors.New("its shard has no new row")
		}
		return nil
	})
	f.requireResult(fmt.Sprintf("SELECT count() BETWEEN %d AND %d FROM events", savedCount, savedCount+unknownCount), "1")
}

// Both copies of a batch that was sent again are voided. The first attempt, with other boundaries, then returns on an old disk.
func TestHeldBatchReturnsOffsetsWithoutRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.query("SYSTEM STOP MERGES events")
	holder := f.forkWithout(func() {
		f.save("s", 0, 10)
		f.save("s", 10, 20)
	}, "--abandon-ddl")
	f.query("ALTER TABLE events RESUME STREAMS")
	f.save("s", 0, 15)
	for _, node := range f.Nodes[1:] {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
	}
	for _, node := range f.Nodes[1:] {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", "*"))
		require.NoError(t, errors.Join(err, errors.Join(column.MapSlice(paths, os.Remove)...)))
	}
	for _, node := range f.Nodes[1:] {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM RESTART REPLICA events"})
	}
	f.waitForCommand("restore --void-missing --keep-unproven", 0, "")
	f.requireError(buildBatch("s", 0, 15), errcode.BadArguments, "has given up rows of this batch")
	f.requireError(buildBatch("s", 0, 14), errcode.BadArguments, "lost_from=0 and lost_to=14")
	f.save("s", 15, 20)
	f.startNodes(holder)
	f.waitForCommand("salvage list", 2, `has the offsets [0, 10) of stream "s"`)
	f.waitForCommand("salvage replay --all", 2, `has the offsets [10, 20) of stream "s"`)
	f.requireResult("SELECT count(), uniqExact(id), countIf(id < 10) FROM events", "15\t15\t10")
}
