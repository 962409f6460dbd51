package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// A shard accepts inserts if its leader logs them and two replicas store them. The status and the gauges of the alert
// LodestoneShardReadOnly take both conditions from canLogInserts and canStoreInserts.

const storageAdvice = `Check the space, the inodes and the errors of the disk: see "Disk full" in docs/runbook.md.`

func canLogInserts(replica shard.GroupStatus) bool {
	return replica.IsLeader && !replica.IsReadOnly && replica.PartLimitError == "" && replica.DiskError == ""
}

func canStoreInserts(replica shard.GroupStatus) bool { return replica.StorageError == "" }

// refusesInserts reports whether replica fails in any part that it has in an insert.
func refusesInserts(replica shard.GroupStatus) bool {
	return replica.IsReadOnly || !canStoreInserts(replica) || replica.IsLeader && !canLogInserts(replica)
}

// evaluateInserts reports whether a group whose leader is not read-only accepts inserts, and adds the problems if not.
func (e *evaluator) evaluateInserts(problem Problem, replicas []shard.GroupStatus) bool {
	addRefusal := func(cause, action string) {
		problem.Health, problem.Description, problem.Action = Critical, "inserts are refused: "+cause, action
		e.addProblem(problem)
	}
	var failingNodes []string
	for _, replica := range replicas {
		if !canStoreInserts(replica) {
			failingNodes = append(failingNodes, replica.Node)
		}
		switch {
		case !replica.IsLeader || slices.ContainsFunc(replicas, canLogInserts):
		case replica.PartLimitError != "":
			addRefusal(replica.PartLimitError, "Other partitions accept inserts, unless the limit is that of the table. Send fewer and larger ones, and check that merges are not stopped or failing.")
		default:
			addRefusal(replica.Node+" leads, and "+cmp.Or(replica.DiskError, replica.Reason), "Check its disk. If no other replica takes over, stop it.")
		}
	}
	if len(failingNodes) > 0 && len(replicas)-len(failingNodes) < 2 {
		addRefusal("they need two replicas, and cannot be stored on "+strings.Join(failingNodes, ", "), storageAdvice)
	}
	return problem.Health != Critical
}

// evaluateClusterFile reports a node that cannot route the inserts and queries of a table.
func (e *evaluator) evaluateClusterFile(node topology.Node) {
	shardCount := e.reports[node.Name].ShardCount
	for _, table := range e.tables {
		if shardCount != 0 && shardCount < table.shardCount {
			e.addProblem(Problem{Health: Critical, Shards: []int{node.Shard}, Node: node.Name,
				Description: fmt.Sprintf("its cluster file has %d of the %d shards of %s, so it cannot use or check the others", shardCount, table.shardCount, table.name),
				Action:      "Restart it with the current cluster file."})
			return
		}
	}
}
