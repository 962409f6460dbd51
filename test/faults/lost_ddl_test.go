package faults

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// In a cluster of one shard, only the holder knows of the drop, which precedes its exclusive batches.
func TestAbandonedDropNeverTakesEffect(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t, "ALTER TABLE "+table+" DROP PARTITION 1")
	f.assumeLost(holder, exclusive)
	f.retryBatches(f.Nodes[1], true, 0, 1, 2)
	f.adoptOnHolder(holder, "DROP PARTITION ID '1'")
	f.setExpected(exclusive, true)
	f.verifyReplicas()
}

// The other shard has the newest catalog. The command goes to the replica with an empty disk, which knows no table.
func TestAssumedLossKeepsDDLThatAnotherShardKnows(t *testing.T) {
	t.Parallel()
	for shard := 1; shard <= 2; shard++ {
		t.Run(fmt.Sprint("shard=", shard), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{Shards: 2})
			replicas := f.Nodes[3*(shard-1):]
			holder, erased, lagging := replicas[0], replicas[1], replicas[2]
			insert := func(node *clustertest.Node, values string) {
				f.query(node, fmt.Sprintf("INSERT INTO %s (batch, bucket) SETTINGS insert_shard_id = %d VALUES %s", table, shard, values))
			}
			insert(holder, "(1, 0), (2, 1)")
			f.query(lagging, "SYSTEM SYNC REPLICA "+table)
			lagging.Kill()
			f.query(holder, "ALTER TABLE "+table+" DROP PARTITION 1")
			f.query(holder, "ALTER TABLE "+table+" ADD COLUMN extra UInt8 DEFAULT 5")
			insert(holder, "(3, 1)")
			f.loseHolder(holder, erased, lagging)

			f.runRestore(0, "--assume-lost", holder.Name, "--address", erased.HTTPAddress)
			insert(lagging, "(4, 1)")
			const query = "SELECT groupArray(batch), sum(extra) FROM (SELECT * FROM " + table + " ORDER BY batch) SETTINGS select_sequential_consistency = 1"
			if actual, expected := f.query(lagging, query), "[1,4]\t10"; actual != expected {
				t.Errorf("after the restore: %q, expected %q", actual, expected)
			}
			f.startNodes(holder)
			f.query(holder, "SYSTEM SYNC REPLICA "+table)
			if actual, expected := f.query(lagging, query), "[1,3,4]\t15"; actual != expected {
				t.Errorf("after the salvage: %q, expected %q", actual, expected)
			}
		})
	}
}

func TestFromPartsKeepsOneCopyOfReloadedRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	batches := f.insertBatches(f.Nodes[0], 3)
	f.mergeParts(f.Nodes[0])
	f.verifyReplicas()
	f.Nodes[2].Kill() // It keeps the dropped rows.
	f.dropPartition(f.Nodes[0], 1)
	f.retryBatches(f.Nodes[0], false, batches[1])
	f.waitForNoStagedFiles(f.Nodes[0]) // The rename can follow the response, and --from-parts holds an insert that has only staged files.
	killNodes(f.Nodes[:2]...)
	f.startWithoutJournals()
	f.runRestore(0, "--from-parts", "--keep-unproven")
	f.verifyReplicas()
	f.retryBatches(f.Nodes[1], true, batches[1])
	f.retryBatches(f.Nodes[1], false, batches[0], batches[2])
	f.verifyReplicas()
}

// The holder's files are all older than its drop, so nothing in them says that the group is behind.
func TestSalvageWaitsForLostDrop(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.stopMerges()
	f.insertBatches(holder, 2)
	f.verifyReplicas()
	lagging.Kill()
	f.insertBatches(holder, 2)
	f.dropPartition(holder, 1)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.startNodes(holder)
	f.verifyReplicas()
}

// An old disk has forked the history before the assumed loss, so the group has rows that are later than the drop.
func TestAbandonedDropKeepsRowsInsertedAfterFork(t *testing.T) {
	t.Parallel()
	f := forkByOldDisk(t, func(f *fixture) {
		f.query(f.Nodes[0], "ALTER TABLE "+table+" DROP PARTITION 1")
		f.query(f.Nodes[0], "ALTER TABLE "+table+" ADD COLUMN extra UInt8")
	})
	holder, rewound := f.Nodes[0], f.Nodes[1]
	f.verifyReplicas()
	require.NoError(t, rewound.Erase())
	f.startNodes(rewound)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.adoptOnHolder(holder, "DROP PARTITION ID '1'", "ADD COLUMN extra")
	f.verifyReplicas()
}
