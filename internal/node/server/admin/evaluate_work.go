package admin

import (
	"slices"

	"lodestone.example/lodestone.git/internal/replica/shard"
)

// evaluateWork reports the background work that fails on the replicas of one group.
func (e *evaluator) evaluateWork(location Problem, replicas []shard.GroupStatus) {
	for _, replica := range replicas {
		for _, failure := range replica.WorkFailures {
			notice := Notice{Table: location.Table, Description: failure.Description, Action: failure.Action}
			if !failure.IsNotice {
				location.Health, location.Node, location.Description, location.Action = Degraded, replica.Node, failure.Description, failure.Action
				e.addProblem(location)
			} else if !slices.Contains(e.status.Notices, notice) {
				e.status.Notices = append(e.status.Notices, notice)
			}
		}
	}
}

func hasFailingWork(replica shard.GroupStatus) bool {
	return slices.ContainsFunc(replica.WorkFailures, func(failure shard.WorkFailure) bool { return !failure.IsNotice })
}

func isCatchUpBlocked(replica shard.GroupStatus) bool {
	return slices.ContainsFunc(replica.WorkFailures, func(failure shard.WorkFailure) bool { return failure.BlocksCatchUp })
}
