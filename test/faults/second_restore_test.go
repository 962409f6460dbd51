package faults

import "testing"

// The second forced restore adopts the branch that the first has abandoned. ID 1 has expired only on the other one.
func TestSecondForcedRestoreKeepsExpiredRowsDropped(t *testing.T) {
	t.Parallel()
	f := startExpiryFixture(t, 2)
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	const insert = "INSERT INTO expiring SETTINGS insert_shard_id = 1 VALUES "
	f.query(holder, insert+"(1, '2001-01-01 00:00:00'), (2, '2100-01-01 00:00:00')")
	f.query(survivor, "SYSTEM SYNC REPLICA expiring")
	f.waitForNoStagedFiles(survivor)
	survivor.Kill()
	f.query(holder, insert+"(3, '2100-01-01 00:00:00')")
	f.loseHolder(holder, erased, survivor)
	f.requireCommand("restore --assume-lost "+holder.Name+" --address "+erased.HTTPAddress, 0)
	// The second change of the TTL drops another row.
	for _, values := range []string{"(4, '2001-01-01 00:00:00')", "(5, '2001-01-01 00:00:00')"} {
		f.query(survivor, insert+values)
		f.query(survivor, "ALTER TABLE expiring MODIFY TTL expiry")
		survivor.WaitForResult(t, expiringQuery, "2")
		f.query(survivor, "ALTER TABLE expiring REMOVE TTL")
	}
	f.loseHolder(survivor, erased, holder)
	f.requireUnproven(erased, "restore --assume-lost "+survivor.Name, "1", "2", "3")
	f.requireCommand("restore --table expiring --omit-unproven 1 --keep-unproven --address "+erased.HTTPAddress, 0)
	f.checkExpiringIDs(holder, "2\n3")
}

// The same disk returns after each of two forks. Its insert is discarded, replayed as reappeared, archived and expired.
func TestViewCountsReappearedInsertOnceAfterTwoForks(t *testing.T) {
	t.Parallel()
	f := startViewFixture(t, "TTL toDateTime(if(batch = 1, 1000000000, 4000000000))")
	directory := f.abandonInsert()
	f.query(f.survivor, "TRUNCATE TABLE source")
	f.returnHolder(directory)
	f.requireCommand("salvage discard --all", 0, "Given up: 1 insert with 2 rows.")
	f.requireCounts("[(0,2)]", "0")
	f.returnHolder(directory)
	f.requireCommand("salvage list", 2, "reappeared")
	f.requireCommand("salvage replay --all", 0, "Replayed: 1 insert with 2 rows.")
	f.survivor.WaitForResult(t, countSourceRows, "0")
	f.requireCounts("[(0,2),(1,2)]", "0")

	f.query(f.survivor, "SYSTEM SYNC REPLICA counts")
	f.survivor.Kill()
	f.query(f.holder, buildViewInsert(2))
	f.fork()
	for range 2 {
		f.returnHolder(directory)
		f.requireCommand("salvage replay --all", 0, "Replayed: 0 inserts")
		f.query(f.survivor, archiveView)
		f.requireCounts("[(0,2),(1,2)]", "0")
	}
}
