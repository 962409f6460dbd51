package faults

import (
	"fmt"
	"os"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const expiringQuery = "SELECT id FROM expiring ORDER BY id SETTINGS select_sequential_consistency = 1"

// expireWithoutReplica inserts the IDs 1 and 2 into shard 1, kills lagging, lets ID 1 expire, and removes the TTL.
func (f *fixture) expireWithoutReplica(node, lagging *clustertest.Node) {
	f.t.Helper()
	f.query(node, "INSERT INTO expiring SETTINGS insert_shard_id = 1 VALUES (1, '2001-01-01 00:00:00'), (2, '2100-01-01 00:00:00')")
	f.query(lagging, "SYSTEM SYNC REPLICA expiring")
	f.waitForNoStagedFiles(lagging)
	lagging.Kill()
	f.query(node, "ALTER TABLE expiring MODIFY TTL expiry")
	node.WaitForResult(f.t, expiringQuery, "2")
	f.query(node, "ALTER TABLE expiring REMOVE TTL")
	f.query(node, "ALTER TABLE expiring ADD COLUMN later UInt8")
}

func startExpiryFixture(t *testing.T, shardCount int) *fixture {
	t.Helper()
	f := startFixture(t, localcluster.Options{Shards: shardCount})
	f.query(f.Nodes[0], "DROP TABLE events")
	f.query(f.Nodes[0], "CREATE TABLE expiring (id UInt8, expiry DateTime) ENGINE = ReplicatedMergeTree PARTITION BY id ORDER BY id")
	for _, node := range f.Nodes {
		f.query(node, "SYSTEM SYNC REPLICA expiring")
	}
	return f
}

func (f *fixture) checkExpiringIDs(node *clustertest.Node, expected string) {
	f.t.Helper()
	node.SyncBesideHeldInserts(f.t, "expiring")
	if actual := f.queryBesideHeldInserts(node, expiringQuery); actual != expected {
		f.t.Errorf("%s has the IDs %q, expected %q", node.Name, actual, expected)
	}
}

func TestAssumedLossKeepsExpiredRowsDropped(t *testing.T) {
	t.Parallel()
	f := startExpiryFixture(t, 2)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.expireWithoutReplica(holder, lagging)
	f.loseHolder(holder, erased, lagging)
	command := "restore --assume-lost " + holder.Name
	f.requireCommand(command+" --dry-run --address "+erased.HTTPAddress, 3, "Unproven (undecided), because rows of partition 1")
	f.requireUnproven(erased, command, "1", "2")
	f.requireCommand("restore --table expiring --omit-unproven 1 --address "+erased.HTTPAddress, 3, "Unproven (undecided), because rows of partition 2")
	f.requireCommand("restore --table expiring --omit-unproven 1 --keep-unproven --address "+erased.HTTPAddress, 0)
	f.checkExpiringIDs(lagging, "2")
	f.startNodes(holder)
	f.checkExpiringIDs(holder, "2")
}

// The survivor has the last copy of IDs 1 and 3. Both have expired, and a backup has returned only ID 1.
func TestAssumedLossKeepsExpiredRowsThatBackupReturned(t *testing.T) {
	t.Parallel()
	f := startExpiryFixture(t, 2)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	const insertFormat = "INSERT INTO expiring SETTINGS insert_shard_id = 1, insert_deduplication_token = '%d' VALUES (%[1]d, '2001-01-01 00:00:00')"
	f.query(holder, fmt.Sprintf(insertFormat, 1))
	f.query(holder, "ALTER TABLE expiring FREEZE WITH NAME 'nightly'")
	f.query(holder, fmt.Sprintf(insertFormat, 3))
	f.query(lagging, "SYSTEM SYNC REPLICA expiring")
	lagging.Kill()
	f.query(holder, "ALTER TABLE expiring MODIFY TTL expiry")
	holder.WaitForResult(t, expiringQuery, "")
	f.query(holder, "ALTER TABLE expiring REMOVE TTL")
	f.query(holder, "ALTER TABLE expiring ATTACH BACKUP 'nightly'")
	f.query(holder, "ALTER TABLE expiring MODIFY TTL expiry + INTERVAL 90 YEAR")
	f.loseHolder(holder, erased, lagging)
	f.requireUnproven(erased, "restore --assume-lost "+holder.Name, "1", "3")
	f.requireCommand("restore --table expiring --omit-unproven 3 --keep-unproven --address "+erased.HTTPAddress, 0)
	f.checkExpiringIDs(lagging, "1")
	lagging.WaitForResult(t, "SELECT DISTINCT partition_id, reason FROM system.detached_parts", "3\tsalvage-expired")
	f.requireCommand("status --address "+lagging.HTTPAddress, 2, "may have saved rows that the table lacks")
	f.startNodes(holder)
	f.checkExpiringIDs(holder, "1")
	f.query(lagging, fmt.Sprintf(insertFormat, 3))
	f.checkExpiringIDs(lagging, "1\n3")
}

func TestSalvageOmitsExpiredRows(t *testing.T) {
	t.Parallel()
	checkSalvageOmitsExpiredRows(t, func(*fixture, *clustertest.Node) {})
}

func TestSalvageOmitsExpiredRowsAfterSecondTTLChange(t *testing.T) {
	t.Parallel()
	checkSalvageOmitsExpiredRows(t, func(f *fixture, node *clustertest.Node) {
		f.query(node, "INSERT INTO expiring (id, expiry) SETTINGS insert_shard_id = 1 VALUES (3, '2001-01-01 00:00:00')")
		f.query(node, "ALTER TABLE expiring MODIFY TTL expiry")
		node.WaitForResult(t, expiringQuery, "")
		f.query(node, "ALTER TABLE expiring REMOVE TTL")
	})
}

// The adopted replica has missed the insert, and the returning one its expiry.
func checkSalvageOmitsExpiredRows(t *testing.T, runBeforeSalvage func(*fixture, *clustertest.Node)) {
	t.Helper()
	f := startExpiryFixture(t, 2)
	holder, erased, adopted := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	adopted.Kill()
	oldDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(adopted.DataDirectory)))
	f.startNodes(adopted)
	f.query(adopted, "SYSTEM SYNC REPLICA expiring")
	f.expireWithoutReplica(erased, holder)
	require.NoError(t, adopted.Erase())
	require.NoError(t, os.CopyFS(adopted.DataDirectory, os.DirFS(oldDirectory)))
	f.loseHolder(holder, erased, adopted)
	f.requireCommand("restore --assume-lost "+holder.Name+" --address "+erased.HTTPAddress, 0)
	runBeforeSalvage(f, erased)
	f.startNodes(holder)
	f.checkExpiringIDs(holder, "")
	f.requireCommand("salvage list --reason expired", 2, "Held: 1 insert with 2 rows.")
}

func TestRestoreFromPartsKeepsExpiredRowsDropped(t *testing.T) {
	t.Parallel()
	f := startExpiryFixture(t, 1)
	f.expireWithoutReplica(f.Nodes[0], f.Nodes[2])
	killNodes(f.Nodes...)
	f.startWithoutJournals()
	// OTHER-203. The mistyped ID would publish the expired rows of partition 1.
	f.requireCommand("restore --from-parts --table expiring --omit-unproven 01 --keep-unproven", 1, `partition ID "01"`, "before --from-parts has read the files")
	f.requireUnproven(f.Nodes[0], "restore --from-parts", "1", "2")
	f.requireCommand("restore --from-parts --table expiring --omit-unproven 01 --keep-unproven", 1, `partition ID "01"`, "expected one of 1, 2")
	f.requireCommand("restore --from-parts --table expiring --omit-unproven 1 --keep-unproven", 0)
	for _, node := range f.Nodes {
		f.checkExpiringIDs(node, "2")
	}
	f.Nodes[2].WaitForResult(t, "SELECT DISTINCT partition_id, reason FROM system.detached_parts", "1\tsalvage-expired")
}

// The backup has only one of the two expired rows. The loaded copy is newer than the TTL, and needs no decision.
func TestFromPartsListsExpiredRowsBesideLoadedOnes(t *testing.T) {
	t.Parallel()
	f := startExpiryFixture(t, 1)
	node := f.Nodes[0]
	f.query(node, "INSERT INTO expiring VALUES (1, '2000-01-01 00:00:00')")
	f.query(node, "ALTER TABLE expiring FREEZE WITH NAME 'nightly'")
	f.expireWithoutReplica(node, f.Nodes[2])
	f.query(node, "ALTER TABLE expiring ATTACH BACKUP 'nightly' PARTITION 1")
	f.checkExpiringIDs(node, "1\n2")
	killNodes(f.Nodes...)
	f.startWithoutJournals()
	f.requireUnproven(node, "restore --from-parts", "1", "2")
	f.requireCommand("restore --table expiring --omit-unproven 1 --keep-unproven", 0)
	f.checkExpiringIDs(node, "1\n2")
}

func TestLoadOfExpiredRowsNeedsNoCatalog(t *testing.T) {
	t.Parallel()
	const load = "ALTER TABLE expiring ATTACH BACKUP 'nightly' SETTINGS allow_non_empty_tables = 1"
	f := startExpiryFixture(t, 2)
	node := f.Nodes[0]
	f.query(node, "INSERT INTO expiring SETTINGS insert_shard_id = 1 VALUES (1, '2001-01-01 00:00:00')")
	f.query(node, "ALTER TABLE expiring FREEZE WITH NAME 'nightly'")
	f.query(node, "ALTER TABLE expiring MODIFY TTL expiry")
	node.WaitForResult(t, expiringQuery, "")
	f.query(node, "ALTER TABLE expiring REMOVE TTL")
	killNodes(f.Nodes[3:]...)
	f.query(node, load)
	f.startNodes(f.Nodes[3:]...)
	f.checkExpiringIDs(node, "1")
	f.query(node, load)
	f.checkExpiringIDs(node, "1")
}
