package admin

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// evaluateStreams reports a pause only in a table that is known to have streams. A batch of any other is told of it.
func (e *evaluator) evaluateStreams(table tableIdentity) {
	var replicas []shard.GroupStatus
	for shardNumber := 1; shardNumber <= min(table.shardCount, e.topology.GetShardCount()); shardNumber++ {
		replicas = append(replicas, e.groups[manifest.GroupID{Table: table.uuid, Shard: shardNumber}]...)
	}
	hasStreams := slices.ContainsFunc(replicas, func(replica shard.GroupStatus) bool { return replica.HasStreams })
	for _, replica := range replicas {
		if replica.StreamPause != manifest.NotPaused && hasStreams {
			description, action := stream.ExplainPause(replica.StreamPause, table.name)
			e.addProblem(Problem{Health: Critical, Table: table.name, Shards: []int{replica.Group.Shard}, Description: description, Action: action})
		}
		if replica.DoubledOffsets != "" {
			e.addProblem(Problem{
				Health: Degraded, Table: table.name, Shards: []int{replica.Group.Shard},
				Description: "results are marked stale, because two shards have stored these offsets: " + replica.DoubledOffsets,
				Action: fmt.Sprintf("Remove one copy of the rows of doubled_ranges in system.streams. Then run `ALTER TABLE %s SKIP STREAM 'name' TO OFFSET n` "+
					"with the end of those ranges.", table.name),
			})
		}
		if replica.MisplacedOffsets != "" {
			e.addProblem(Problem{
				Health: Critical, Table: table.name, Shards: []int{replica.Group.Shard},
				Description: "another shard can store these offsets again, because a forced restore has returned them after a move: " + replica.MisplacedOffsets,
				Action:      fmt.Sprintf("Run `ALTER TABLE %s RESUME STREAMS`. The column doubled_ranges of system.streams then lists the offsets that are stored twice.", table.name),
			})
		}
	}
}
