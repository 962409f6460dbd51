package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	countViewRows   = "SELECT groupArray((batch, row_count)) FROM (SELECT * FROM counts ORDER BY batch) SETTINGS select_sequential_consistency = 1"
	countSourceRows = "SELECT count() FROM source SETTINGS select_sequential_consistency = 1"
	viewQuery       = "SELECT batch, count() AS row_count FROM source GROUP BY batch"
	archiveView     = "ALTER TABLE view MODIFY QUERY " + viewQuery
)

// viewFixture has a view that counts the rows of each batch. Its source starts with batch 0. Shard 2 keeps the catalog through a fork of shard 1.
type viewFixture struct {
	*fixture
	holder, erased, survivor *clustertest.Node
}

func startViewFixture(t *testing.T, ttlClause string) viewFixture {
	t.Helper()
	f := viewFixture{fixture: startFixture(t, localcluster.Options{Shards: 2})}
	f.holder, f.erased, f.survivor = f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(f.holder, "DROP TABLE events")
	f.query(f.holder, "CREATE TABLE source (batch UInt8, bucket UInt8) ENGINE = ReplicatedMergeTree PARTITION BY bucket ORDER BY batch "+ttlClause)
	f.query(f.holder, "CREATE TABLE counts (batch UInt8, row_count UInt64) ENGINE = SummingMergeTree ORDER BY batch")
	f.query(f.holder, "CREATE MATERIALIZED VIEW view TO counts AS "+viewQuery)
	f.query(f.holder, buildViewInsert(0))
	f.query(f.holder, archiveView)
	return f
}

func buildViewInsert(batch int) string {
	return fmt.Sprintf("INSERT INTO source SETTINGS insert_shard_id = 1, insert_deduplication_token = '%d' VALUES (%[1]d, 1), (%[1]d, 2)", batch)
}

func (f viewFixture) replaceDisk(node *clustertest.Node, directory string) {
	f.t.Helper()
	require.NoError(f.t, node.Erase())
	require.NoError(f.t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
}

// fork continues the shard on the survivor, and the holder on an empty disk. It returns a copy of the holder's former disk.
func (f viewFixture) fork() string {
	f.t.Helper()
	f.loseHolder(f.holder, f.erased, f.survivor)
	directory := copyDirectory(f.t, f.holder.DataDirectory)
	f.requireCommand("restore --assume-lost "+f.holder.Name+" --address "+f.erased.HTTPAddress, 0)
	require.NoError(f.t, f.holder.Erase())
	f.startNodes(f.holder)
	return directory
}

// abandonInsert is fork after an insert of batch 1 that the survivor has missed.
func (f viewFixture) abandonInsert() string {
	f.t.Helper()
	f.survivor.Kill()
	f.query(f.holder, buildViewInsert(1))
	return f.fork()
}

func (f viewFixture) returnHolder(directory string) {
	f.t.Helper()
	f.holder.Kill()
	f.replaceDisk(f.holder, directory)
	f.startNodes(f.holder)
	f.holder.SyncBesideHeldInserts(f.t, "source")
}

func (f viewFixture) requireCounts(expectedView, expectedSource string) {
	f.t.Helper()
	if view, source := f.queryBesideHeldInserts(f.survivor, countViewRows), f.queryBesideHeldInserts(f.survivor, countSourceRows); view != expectedView || source != expectedSource {
		f.t.Fatalf("the view has %s and the source %s rows, expected %s and %s", view, source, expectedView, expectedSource)
	}
}

func TestViewCountsExpiredInsertOnceAfterSecondSalvage(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "TTL toDateTime(if(batch = 1, 1000000000, 4000000000))")
	f.query(f.holder, "SYSTEM STOP MERGES source")
	f.query(f.holder, archiveView)
	directory := f.abandonInsert()
	f.returnHolder(directory)
	f.requireCounts("[(0,2),(1,2)]", "4")
	f.query(f.survivor, "SYSTEM START MERGES source")
	f.survivor.WaitForResult(t, countSourceRows, "2")
	f.returnHolder(directory)
	if actual := f.query(f.survivor, countViewRows); actual != "[(0,2),(1,2)]" {
		t.Errorf("the view has %s after the second salvage", actual)
	}
}

func TestDroppedRowsThatViewLacksAreHeld(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "")
	directory := f.abandonInsert()
	f.query(f.survivor, "ALTER TABLE source DROP PARTITION 1")
	f.returnHolder(directory)
	f.requireCounts("[(0,2),(1,1)]", "2")
	f.requireCommand("salvage list --reason uncounted", 2, "Held: 1 insert with 1 row.")
	f.requireCommand("salvage replay --all", 0)
	f.requireCounts("[(0,2),(1,2)]", "3")
	f.query(f.survivor, "TRUNCATE TABLE source")
	f.returnHolder(directory)
	f.requireCommand("salvage list", 0)
	f.requireCounts("[(0,2),(1,2)]", "0")
}

func (f viewFixture) restoreFromParts() {
	f.t.Helper()
	for _, node := range f.Nodes {
		f.query(node, "SYSTEM SYNC REPLICA source")
	}
	killNodes(f.Nodes...)
	f.startWithoutJournals()
	f.requireCommand("restore --from-parts --void-missing --keep-unproven", 0) // Shard 2 has no rows.
}

// It is correct that the view has the 2 rows of batch 0 once.
func TestExpectedFailureViewCountsRetryAfterTruncateAndLossOfJournals(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "")
	f.query(f.holder, "TRUNCATE TABLE source")
	f.restoreFromParts()
	f.query(f.holder, buildViewInsert(0))
	f.requireCounts("[(0,4)]", "2")
}

// WRONG-201. The new row hides that the partition was dropped, so the view has 3 rows of batch 0 instead of 2.
func TestExpectedFailureViewCountsRetryBesideNewRowsAfterLossOfJournals(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "")
	f.query(f.holder, "ALTER TABLE source DROP PARTITION 1")
	f.query(f.holder, "INSERT INTO source SETTINGS insert_shard_id = 1, insert_deduplication_token = 'new' VALUES (1, 1)")
	f.restoreFromParts()
	f.query(f.holder, buildViewInsert(0))
	if actual, expected := f.query(f.survivor, countViewRows), "[(0,3),(1,1)]"; actual != expected {
		t.Errorf("the view has %s, expected the %s of the known issue", actual, expected)
	}
}

// Batch 0 has lost a partition to a drop, and batch 1 its only one to the TTL. No part file has a record of those rows.
func TestViewDoesNotCountRetryAfterLossOfJournals(t *testing.T) {
	t.Parallel()
	for name, loseJournals := range map[string]func(viewFixture){"wiped registry": viewFixture.restoreFromParts, "intact registry": viewFixture.restoreFromCheckpoint} {
		t.Run(name, func(t *testing.T) { testRetryAfterLossOfJournals(t, loseJournals) })
	}
}

// restoreFromCheckpoint deletes the journals of shard 1, after a wipe has made its leader replace the registry's log by a checkpoint.
func (f viewFixture) restoreFromCheckpoint() {
	f.t.Helper()
	f.wipeRegistry()
	f.query(f.holder, archiveView)
	f.query(f.holder, "SYSTEM RESTORE REPLICA source")
	replicas := f.Nodes[:3]
	for _, node := range replicas {
		f.query(node, "SYSTEM SYNC REPLICA source")
	}
	killNodes(replicas...)
	for _, node := range replicas {
		require.NoError(f.t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.startNodes(replicas...)
	f.requireCommand("restore --from-parts --void-missing", 0)
}

func testRetryAfterLossOfJournals(t *testing.T, loseJournals func(viewFixture)) {
	t.Parallel()
	f := startViewFixture(t, "TTL toDateTime(if(batch = 1, 1000000000, 4000000000))")
	const expired = "INSERT INTO source SETTINGS insert_shard_id = 1, insert_deduplication_token = 'expired' VALUES (1, 3)"
	f.query(f.holder, expired)
	f.query(f.holder, "ALTER TABLE source DROP PARTITION 1")
	f.query(f.holder, archiveView)
	f.survivor.WaitForResult(t, countSourceRows, "1")
	loseJournals(f)
	for _, retry := range []string{buildViewInsert(0), expired} {
		// A replica can have been killed before it had deleted the expired file. The retry is then a duplicate, and the view must be exact too.
		if _, err := f.holder.ExecuteWithRetries(t, client.Request{Query: retry}); err != nil || retry != expired {
			require.Contains(t, fmt.Sprint(err), "has lost the record of which such inserts the materialized views have counted")
		}
	}
	f.query(f.holder, "INSERT INTO source SETTINGS insert_deduplication_token = 'new' VALUES (2, 2), (2, 4)")
	f.query(f.holder, "INSERT INTO source SETTINGS insert_shard_id = 1, insert_deduplicate = 0 VALUES (1, 3)")
	f.query(f.holder, "ALTER TABLE source DROP PARTITION 1")
	f.query(f.holder, buildViewInsert(3))
	if actual, expected := f.query(f.survivor, countViewRows), "[(0,2),(1,2),(2,2),(3,2)]"; actual != expected {
		t.Errorf("the view has %s, expected %s", actual, expected)
	}
}

// missArchive returns the survivor to a disk from before batch 1 and its archive.
func (f viewFixture) missArchive() {
	f.t.Helper()
	f.survivor.Kill()
	oldDirectory := copyDirectory(f.t, f.survivor.DataDirectory)
	f.startNodes(f.survivor)
	f.query(f.holder, buildViewInsert(1))
	f.query(f.holder, archiveView)
	f.survivor.Kill()
	f.replaceDisk(f.survivor, oldDirectory)
}

// An archive reads the source like a sequential read. Drops and the TTL would otherwise wait for the operator.
func TestArchiveDoesNotWaitForHeldInsert(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "")
	directory := f.abandonInsert()
	f.query(f.survivor, "ALTER TABLE source DROP PARTITION 1")
	f.returnHolder(directory)
	requireRefusal(t, f.holder, countViewRows, errcode.AllReplicasAreStale, heldAdvice)
	f.query(f.survivor, buildViewInsert(2))
	f.query(f.survivor, "ALTER TABLE source DROP PARTITION 1")
	f.requireCommand("salvage replay --all", 0)
	f.requireCounts("[(0,2),(1,2),(2,2)]", "4")
}

func TestInsertOfMissedArchiveIsHeld(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "")
	f.missArchive()
	f.returnHolder(f.fork())
	f.holder.SyncBesideHeldInserts(t, "counts")
	f.requireCounts("[(0,2)]", "2")
	f.requireCommand("salvage replay --all", 1, "nothing was replayed", "`lodestone salvage replay --all --reason archive`")
	f.requireCounts("[(0,2)]", "2")
	f.requireCommand("salvage replay --all --reason archive", 0, "Replayed: 1 insert with 1 row.")
	f.requireCommand("salvage replay --all --reason counted --skip-views", 0, "Replayed: 1 insert with 2 rows.")
	f.requireCounts("[(0,2),(1,2)]", "4")
	f.query(f.survivor, archiveView)
	f.requireCounts("[(0,2),(1,2)]", "4")
	f.query(f.survivor, "CREATE MATERIALIZED VIEW copy ENGINE = MergeTree ORDER BY batch POPULATE AS SELECT batch FROM source")
	if rowCount := f.queryNumber(f.survivor, "SELECT count() FROM copy"); rowCount != 4 {
		t.Errorf("a later view with POPULATE has %d rows, expected 4", rowCount)
	}
}

// All nodes lose the steps of an archive from their catalogs, and keep its rows.
func TestAbandonedArchiveIsReported(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "")
	killNodes(f.Nodes...)
	oldDirectory := copyDirectory(t, f.holder.DataDirectory)
	f.startNodes(f.Nodes...)
	f.query(f.holder, buildViewInsert(1))
	f.query(f.holder, archiveView)
	killNodes(f.Nodes...)
	f.wipeRegistry()
	f.replaceCatalogs(oldDirectory)
	f.startNodes(f.Nodes...)
	f.requireCommand("restore --abandon-ddl", 0)
	f.query(f.holder, buildViewInsert(2))
	_, err := f.holder.ExecuteWithRetries(t, client.Request{Query: countViewRows})
	require.Contains(t, fmt.Sprint(err), "partition ID 'all'", "--abandon-ddl has given up")
	f.query(f.holder, "TRUNCATE TABLE counts")
	f.query(f.holder, "INSERT INTO counts SELECT batch, count() FROM source GROUP BY batch")
	f.requireCounts("[(0,2),(1,2),(2,2)]", "6")
}
