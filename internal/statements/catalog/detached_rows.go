package catalog

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// recordDetachedRows commits the manifest.DetachedRows of each group whose table has lost operations under format 1.
// It skips the groups in isChecked, and adds those that need no further call.
func (c *Catalog) recordDetachedRows(state *ddl.State, isChecked map[manifest.GroupID]bool) {
	var tableUUIDs []string
	for _, table := range state.ListTables() {
		if table.OperationsAfter != 0 {
			tableUUIDs = append(tableUUIDs, table.Definition.UUID)
		}
	}
	groups := slices.DeleteFunc(listGroups(state, tableUUIDs), func(group manifest.GroupID) bool {
		return isChecked[group] || group.Shard > c.config.Topology.GetShardCount() || state.FindTableByUUID(group.Table).DetachedRows[group.Shard] != nil
	})
	if len(groups) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	for index, err := range wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) error {
		return c.recordGroupDetachedRows(ctx, groups[index], state.FindTableByUUID(groups[index].Table))
	}) {
		isChecked[groups[index]] = err == nil
	}
}

func (c *Catalog) recordGroupDetachedRows(ctx context.Context, group manifest.GroupID, table *ddl.Table) error {
	rows, err := c.config.Shards.ReadDetachedRows(ctx, group)
	switch {
	case err != nil:
		return err
	case rows.Version < table.OperationsAfter || rows.Version > table.Definition.Version:
		return fmt.Errorf("shard %d is at version %d, expected %d to %d", group.Shard, rows.Version, table.OperationsAfter, table.Definition.Version)
	case len(rows.Ranges) == 0:
		return nil
	}
	return c.commitAndNotify(ctx, func(state *ddl.State) *ddl.Change { return state.PlanDetachedRows(group, rows) })
}
