package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// pendingProblemAge is the age from which pending inserts are a problem. A failover causes younger ones.
const pendingProblemAge = 5 * time.Second

const pendingAction = `They are stored once the shard that they wait for accepts inserts: see "Inserts stay pending" in docs/runbook.md.`

// evaluatePlacement adds the pending inserts of table to status, and reports what waits for another shard.
func (e *evaluator) evaluatePlacement(table tableIdentity, status *TableStatus) {
	// One shard that is down leaves pending inserts in all others, so they are one problem.
	var waitingShards []int
	var cause string
	for shardNumber := 1; shardNumber <= min(table.shardCount, e.topology.CountShards()); shardNumber++ {
		replicas := e.groups[manifest.GroupID{Table: table.uuid, Shard: shardNumber}]
		if len(replicas) == 0 {
			continue
		}
		placement := selectCurrentReplica(replicas).Placement
		status.PendingPartCount += placement.PendingPartCount
		status.PendingRowCount += placement.PendingRowCount
		status.PendingAgeSeconds = max(status.PendingAgeSeconds, placement.PendingAge.Seconds())
		if placement.PendingAge >= pendingProblemAge {
			waitingShards, cause = append(waitingShards, shardNumber), cmp.Or(cause, placement.PendingError)
		}
		location := Problem{Health: Degraded, Table: table.name, Shards: []int{shardNumber}}
		e.evaluatePlacementTask(location, placement)
		e.evaluateConflicts(location, replicas)
	}
	if waitingShards == nil {
		return
	}
	description := fmt.Sprintf("inserts are pending: %s in %s, for up to %.0f s",
		english.Plural(int(status.PendingRowCount), "row", ""), english.Plural(status.PendingPartCount, "part", ""), status.PendingAgeSeconds)
	if cause != "" {
		description += "; " + cause
	}
	e.addProblem(Problem{Health: Degraded, Table: table.name, Shards: waitingShards, Description: description, Action: pendingAction})
}

// selectCurrentReplica returns the leader, or else the replica that has applied the most entries.
func selectCurrentReplica(replicas []shard.GroupStatus) shard.GroupStatus {
	if index := slices.IndexFunc(replicas, func(r shard.GroupStatus) bool { return r.IsLeader }); index >= 0 {
		return replicas[index]
	}
	return slices.MaxFunc(replicas, func(a, b shard.GroupStatus) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
}

func (e *evaluator) evaluatePlacementTask(problem Problem, placement shard.PlacementStatus) {
	if placement.Task == "" {
		return
	}
	state := "has not finished"
	problem.Action = "None. Until it ends, new inserts stay pending and fresh reads wait."
	if placement.TaskError != "" {
		state = "is blocked by " + placement.TaskError
		problem.Action = `It needs a leader in every shard: see "Inserts stay pending" in docs/runbook.md.`
	}
	problem.Description = "the " + placement.Task + " of its block IDs " + state
	e.addProblem(problem)
}

func (e *evaluator) evaluateConflicts(problem Problem, replicas []shard.GroupStatus) {
	for _, replica := range replicas {
		if fileCount := replica.Placement.ConflictFileCount; fileCount > 0 {
			problem.Node, problem.Action = replica.Node, `Keep its disk, and see "A token conflict" in docs/runbook.md.`
			problem.Description = "has the only copy of acknowledged rows whose token was used with other values, in " +
				english.Plural(fileCount, "file", "") + " in detached/"
			e.addProblem(problem)
		}
	}
}

// evaluateShardStates adds to status the shards that take no new rows. A closed shard is no problem.
func (e *evaluator) evaluateShardStates(table tableIdentity, status *TableStatus) {
	if knownCount := e.topology.CountShards(); table.shardCount > knownCount {
		e.addProblem(Problem{Health: Critical, Table: table.name, Description: fmt.Sprintf(
			"the node that answers can reach only %d of its %d shards, because %v", knownCount, table.shardCount, topology.ErrMissingShards)})
	}
	status.ClosedShards = table.closedShards
	for shardNumber := table.shardCount - table.joiningCount + 1; shardNumber <= table.shardCount; shardNumber++ {
		status.JoiningShards = append(status.JoiningShards, shardNumber)
	}
	if status.JoiningShards != nil {
		e.addProblem(Problem{
			Health: Degraded, Table: table.name, Description: fmt.Sprintf("the added shards %v take no rows yet", status.JoiningShards),
			Action: `They join by themselves once every shard and the catalog are available: see "Add shards" in docs/runbook.md.`,
		})
	}
}

// evaluateAbandonedShards reports the shards that have rows of table, although their addition was given up.
func (e *evaluator) evaluateAbandonedShards(table tableIdentity) {
	for shardNumber := table.shardCount + 1; shardNumber <= e.topology.CountShards(); shardNumber++ {
		var rowCount uint64
		for _, replica := range e.groups[manifest.GroupID{Table: table.uuid, Shard: shardNumber}] {
			rowCount = max(rowCount, replica.RowCount+replica.Placement.PendingRowCount)
		}
		if rowCount > 0 {
			e.addProblem(Problem{
				Health: Critical, Table: table.name, Shards: []int{shardNumber},
				Description: fmt.Sprintf("%d saved rows are in no result, because the addition of the shard was given up", rowCount),
				Action:      fmt.Sprintf("Run ALTER TABLE %s MODIFY SHARD COUNT %d.", table.name, shardNumber),
			})
		}
	}
}
