package placement

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/config"
)

// The added shard is the home of nothing, and the only owner of new rows.
func TestAddedShardTakesPendingInsertsAndSurvivesForks(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", "")
	killNodes(x.getShard(3)...)
	x.handOffBatches(2, homedInFailedShard)
	x.removePartition("DETACH", 0)
	x.removePartition("DETACH", 1)
	x.startNodes(x.Nodes...)
	x.verifyReplicas()

	x.AddShard(t)
	for _, command := range []string{"MODIFY SHARD COUNT 4", "CLOSE SHARD 1", "CLOSE SHARD 2", "CLOSE SHARD 3"} {
		x.runDDL("ALTER TABLE $table " + command)
	}
	x.attachPartition(0, homedInFailedShard)
	x.compareRows("the added shard", x.listStoredRows(4))
	x.verifyReplicas()

	x.startNodes(x.forkShard(3, func() { x.insertBatches(1, homedInEveryShard, setForeground) }))
	x.verifyReplicas()
	holder := x.forkShard(4, func() {
		x.insertBatches(1, laterBatches, setForeground)
		x.attachPartition(1, homedInFailedShard)
		x.requireRows()
	})
	x.runDDL("ALTER TABLE $table OPEN SHARD 1")
	x.runDDL("ALTER TABLE $table CLOSE SHARD 4")
	x.insertBatches(1, slices.Concat(homedInEveryShard, laterBatches[2:], homedInFailedShard[2:]))
	x.startNodes(holder)
	x.verifyReplicas()
}
