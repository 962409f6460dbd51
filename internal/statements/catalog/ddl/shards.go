package ddl

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// An addition of shards takes two entries. The first raises ShardCount and the fence, and leaves the new shards joining and
// unstarted, so that their groups refuse every insert. The second follows once each group has logged the first.

// alterShards applies a command on the shards of table, and reports whether that has changed it.
func (p *planner) alterShards(table *schema.Table, command sql.AlterCommand) (isChanged bool, err error) {
	if command.Kind == sql.ModifyShardCount {
		return p.addShards(table, command.Shard)
	}
	if command.Shard > table.ShardCount {
		return false, errcode.New(errcode.BadArguments, "table %s has shards 1 to %d, and no shard %d", GetName(table), table.ShardCount, command.Shard)
	}
	index, isClosed := slices.BinarySearch(table.ClosedShards, command.Shard)
	switch {
	case isClosed == (command.Kind == sql.CloseShard):
		return false, nil
	case isClosed:
		table.ClosedShards = slices.Delete(slices.Clone(table.ClosedShards), index, index+1)
	default:
		table.ClosedShards = slices.Insert(slices.Clone(table.ClosedShards), index, command.Shard)
	}
	return true, nil
}

func (p *planner) addShards(table *schema.Table, shardCount int) (isChanged bool, err error) {
	switch {
	case shardCount == table.ShardCount:
		return false, nil
	case shardCount < table.ShardCount:
		return false, errcode.New(errcode.BadArguments, "table %s has %d shards and cannot shrink to %d; CLOSE SHARD stops new rows to one",
			GetName(table), table.ShardCount, shardCount)
	case shardCount > p.ShardCount:
		return false, errcode.New(errcode.BadArguments, "the shard count is %d, but the cluster file lists %d shards", shardCount, p.ShardCount)
	}
	table.HomeCount, table.JoiningCount = table.GetHomeCount(), shardCount-table.CountJoinedShards()
	table.ShardCount = shardCount
	return true, nil
}

// completeShardChange derives the rest of table, which has its new version, from the shards of its previous definition.
func completeShardChange(table *Table, previous *schema.Table) error {
	definition, hasOpenShard := table.Definition, false
	for shard := 1; shard <= definition.ShardCount; shard++ {
		isAdded, isOpen := shard > previous.ShardCount, definition.IsShardOpen(shard)
		if isAdded {
			table.UnstartedShards = append(slices.Clip(table.UnstartedShards), shard)
		}
		if isAdded || previous.IsShardOpen(shard) && !isOpen {
			definition.FenceVersion = definition.Version
		}
		hasOpenShard = hasOpenShard || isOpen
	}
	if !hasOpenShard {
		return errcode.New(errcode.BadArguments, "at least one shard of table %s must stay open", GetName(definition))
	}
	return nil
}

// PlanJoinedShards returns the change that lets the joining shards of logged take rows, or nil if they can already.
// Every group of logged has logged that definition or a later one.
func (s *State) PlanJoinedShards(logged *schema.Table) *Change {
	table := s.tablesByUUID[logged.UUID]
	// After another addition, the groups have to log that one.
	if table == nil || table.Definition.JoiningCount == 0 || table.Definition.ShardCount != logged.ShardCount {
		return nil
	}
	table = table.clone()
	table.UnstartedShards, table.Definition.JoiningCount, table.Definition.Version = nil, 0, table.getLastUsedVersion()+1
	return &Change{Summary: fmt.Sprintf("(the added shards of %s have joined)", GetName(logged)), Tables: []*Table{table}}
}
