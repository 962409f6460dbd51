package ddl

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/sql"
)

// GetAddedShardCount returns the shard count that commands, which include ADD SHARDS, give table in a cluster of clusterShardCount shards.
func GetAddedShardCount(table *schema.Table, commands []sql.AlterCommand, clusterShardCount int) (int, error) {
	shardCount := cmp.Or(commands[0].Target, uint64(clusterShardCount))
	switch {
	case len(commands) > 1:
		return 0, errcode.New(errcode.BadArguments, "%s must be the only command of its statement", sql.AddShards)
	case shardCount > uint64(clusterShardCount):
		return 0, errcode.New(errcode.BadArguments, "table %s cannot have %d shards, because the cluster has %d; run `lodestone add-nodes`, and start those nodes",
			GetName(table), shardCount, clusterShardCount)
	case shardCount < uint64(table.ShardCount):
		return 0, errcode.New(errcode.BadArguments, "table %s has %d shards, and cannot shrink to %d", GetName(table), table.ShardCount, shardCount)
	}
	return int(shardCount), nil
}

// ListLinkedTables returns table and the stored tables that materialized views link to it. They always have the same shards.
func (s *State) ListLinkedTables(table *schema.Table) []*schema.Table {
	tables := []*schema.Table{table}
	for index := 0; index < len(tables); index++ {
		for _, rollup := range tables[index].Rollups {
			for _, uuid := range []string{rollup.SourceUUID, rollup.TargetUUID} {
				if !slices.ContainsFunc(tables, func(listed *schema.Table) bool { return listed.UUID == uuid }) {
					tables = append(tables, s.FindTableByUUID(uuid).Definition)
				}
			}
		}
	}
	return tables
}

// addShards plans ADD SHARDS. A repeat changes nothing, and waits for what the first attempt left pending.
func (p *planner) addShards(name sql.TableName, commands []sql.AlterCommand) error {
	stored, err := p.state.Resolve(name)
	if err != nil {
		return err
	}
	shardCount, err := GetAddedShardCount(stored, commands, p.ShardCount)
	if err := cmp.Or(p.FormatVersion.Get().Require(clusterformat.Version4, string(sql.AddShards)), err); err != nil {
		return err
	}
	for _, linked := range p.state.ListLinkedTables(stored) {
		if p.awaitTable(p.state.FindTableByUUID(linked.UUID)); linked.ShardCount == shardCount {
			continue
		}
		table := p.changeTable(linked.UUID)
		for shard := linked.ShardCount + 1; shard <= shardCount; shard++ {
			table.UnstartedShards = append(slices.Clip(table.UnstartedShards), shard)
		}
		growth.AddShards(table.Definition, shardCount, table.GenerationIDs != nil)
		growth.RecordOperations(table.Definition, table.Operations)
		p.awaitTable(table)
		p.describeEffect("ALTER TABLE %s %s TO %d", GetName(linked), sql.AddShards, shardCount)
	}
	return nil
}

// recordUsedShards adds the nodes of the shards that the change is the first to use, which the files of other nodes can lack.
func (p *planner) recordUsedShards() {
	if p.Topology == nil || p.state.UsedShardCount == 0 || p.FormatVersion.Get() < clusterformat.Version4 {
		return
	}
	shardCount := 0
	for _, table := range p.change.Tables {
		shardCount = max(shardCount, table.Definition.ShardCount)
	}
	p.change.Nodes = membership.PlanShards(p.Topology, p.state.Nodes, p.state.UsedShardCount, min(shardCount, p.ShardCount))
}
