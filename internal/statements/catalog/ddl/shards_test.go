package ddl

import (
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

func TestShardCommands(t *testing.T) {
	state := newTestCatalog(t, "CREATE TABLE t (id UInt8) ORDER BY id").state
	uuid := state.ListStoredTables()[0].UUID
	groups := []manifest.GroupID{{Table: uuid, Shard: 1}, {Table: uuid, Shard: 2}, {Table: uuid, Shard: 3}, {Table: uuid, Shard: 4}}
	state = state.Apply(state.PlanStartedShards(groups))
	definitions := map[string]*schema.Table{}
	// "join N" says that every group has logged the definition with N shards.
	for _, step := range [][2]string{
		{"MODIFY SHARD COUNT 2", "version 1, fence 0, 2 homes, unstarted [], open [1 2]"},
		{"MODIFY SHARD COUNT 1", "cannot shrink to 1"},
		{"MODIFY SHARD COUNT 5", "lists 4 shards"},
		{"MODIFY SHARD COUNT 2.5", "a positive integer"},
		{"CLOSE SHARD 0", "a positive integer"},
		{"CLOSE SHARD 3", "no shard 3"},
		{"MODIFY SHARD COUNT 3", "version 2, fence 2, 2 homes, unstarted [3], open [1 2]"},
		{"CLOSE SHARD 1, CLOSE SHARD 2", "must stay open"},
		{"MODIFY SHARD COUNT 4, CLOSE SHARD 4", "version 3, fence 3, 2 homes, unstarted [3 4], open [1 2]"},
		{"join 3", "version 3, fence 3, 2 homes, unstarted [3 4], open [1 2]"},
		{"join 4", "version 4, fence 3, 2 homes, unstarted [], open [1 2 3]"},
		{"join 4", "version 4, fence 3"},
		{"CLOSE SHARD 2, CLOSE SHARD 1", "version 5, fence 5, 2 homes, unstarted [], open [3]"},
		{"CLOSE SHARD 1, OPEN SHARD 3", "version 5, fence 5"},
		{"OPEN SHARD 4, OPEN SHARD 1", "version 6, fence 5, 2 homes, unstarted [], open [1 3 4]"},
	} {
		var entry Entry
		statement, err := sql.Parse("ALTER TABLE t " + step[0])
		if logged := definitions[step[0]]; logged != nil {
			entry.Change, err = state.PlanJoinedShards(logged), nil
		} else if err == nil {
			entry, err = Plan(state, Request{Statement: statement, ShardCount: len(groups)})
		}
		if err != nil {
			require.Contains(t, err.Error(), step[1])
			continue
		}
		if entry.Change != nil {
			state = state.Apply(entry.Change)
		}
		if change := state.PlanStartedShards(groups); change != nil {
			t.Fatalf("after %s, the joining shards %v can start by themselves", step[0], change.StartedShards)
		}
		table := state.FindTableByUUID(uuid)
		definition := table.Definition
		definitions[fmt.Sprint("join ", definition.ShardCount)] = definition
		openShards := slices.DeleteFunc([]int{1, 2, 3, 4}, func(shard int) bool { return !definition.IsShardOpen(shard) })
		require.Contains(t, fmt.Sprintf("version %d, fence %d, %d homes, unstarted %v, open %v",
			definition.Version, definition.FenceVersion, definition.GetHomeCount(), table.UnstartedShards, openShards), step[1])
	}
}
