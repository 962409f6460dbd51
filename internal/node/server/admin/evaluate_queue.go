package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// maxHealthyQueueAge is the time for which a query waits for a delivery.
const maxHealthyQueueAge = 10 * time.Second

// getQueuedTotal returns the sum of the queues of replica, with the age of the oldest.
func getQueuedTotal(replica shard.GroupStatus) (total shard.QueueStatus) {
	for _, queue := range replica.Queues {
		total = addQueue(total, queue)
	}
	return total
}

func addQueue(total, added shard.QueueStatus) shard.QueueStatus {
	total.PartCount, total.RowCount, total.SizeBytes = total.PartCount+added.PartCount, total.RowCount+added.RowCount, total.SizeBytes+added.SizeBytes
	total.Age, total.LastError = max(total.Age, added.Age), cmp.Or(total.LastError, added.LastError)
	return total
}

// evaluateQueue sums the insert queue of a table, from the leader or else the newest replica of each shard.
func (e *evaluator) evaluateQueue(table tableIdentity, status *TableStatus) {
	queuesByHome := map[int]shard.QueueStatus{}
	for shardNumber := 1; shardNumber <= min(table.shardCount, e.topology.GetShardCount()); shardNumber++ {
		var newest shard.GroupStatus
		for _, replica := range e.groups[manifest.GroupID{Table: table.uuid, Shard: shardNumber}] {
			if replica.IsLeader || !newest.IsLeader && replica.AppliedIndex >= newest.AppliedIndex {
				newest = replica
			}
		}
		for _, queue := range newest.Queues {
			queuesByHome[queue.Home] = addQueue(queuesByHome[queue.Home], queue)
			status.QueuedRowCount, status.QueuedBytes = status.QueuedRowCount+queue.RowCount, status.QueuedBytes+queue.SizeBytes
		}
		status.RejectedRowCount += newest.Rejected.RowCount
	}
	for _, home := range slices.Sorted(maps.Keys(queuesByHome)) {
		if queue := queuesByHome[home]; queue.Age >= maxHealthyQueueAge && home <= e.topology.GetShardCount() {
			e.addProblem(Problem{
				Health: Degraded, Table: table.name, Shards: []int{home},
				Description: fmt.Sprintf("%d acknowledged rows wait for it in other shards, the oldest for %v: %s",
					queue.RowCount, queue.Age.Round(time.Second), cmp.Or(queue.LastError, "it takes them more slowly than they arrive")),
				Action: `Reads of the table are stale or refused until it has caught up: see "The insert queue grows" in docs/runbook.md.`,
			})
		}
	}
	if status.RejectedRowCount > 0 {
		e.addProblem(Problem{
			Health: Degraded, Table: table.name,
			Description: fmt.Sprintf("%d acknowledged rows are kept outside the table, because their tokens had been used for other values, or for rows that were partly dropped since, or a view can have counted them", status.RejectedRowCount),
			Action: fmt.Sprintf("Read them with `SETTINGS read_rejected_inserts = 1`, compare them with the table, and then run `ALTER TABLE %s DROP PARTITION ID '%s'`: "+
				`see "Queued inserts were rejected" in docs/runbook.md.`, table.name, manifest.RejectedPartitions),
		})
	}
}
