package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

func hasTTLCommand(statement sql.Statement) bool {
	alter, isAlter := statement.(*sql.AlterTable)
	return isAlter && slices.ContainsFunc(alter.Commands, func(c sql.AlterCommand) bool { return c.Kind == sql.ModifyTTL || c.Kind == sql.RemoveTTL })
}

// recordExpiredRows commits the manifest.ExpiredRows of each group of the tables. The groups have logged a change of the TTL,
// so they drop nothing more under the earlier one.
func (c *Catalog) recordExpiredRows(ctx context.Context, tableUUIDs []string) error {
	groups := listGroups(c.GetState(), tableUUIDs)
	err := cmp.Or(wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) error {
		return c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) error {
			if c.GetState().IsDropped(groups[index].Table) {
				return nil
			}
			rows, err := c.config.Shards.ReadExpiredRows(ctx, groups[index])
			if rows != nil {
				_, err = c.commit(ctx, nil, func(state *ddl.State, _ confirmation) (*ddl.Change, error) {
					return state.PlanExpiredRows(groups[index], rows), nil
				})
			}
			return err
		})
	})...)
	if err != nil {
		return errcode.NewPermanent(errcode.Unfinished, "the TTL has changed, but the catalog has not recorded the expired rows, "+
			"which a forced restore could therefore return; repeat MODIFY TTL or REMOVE TTL: %w", err)
	}
	c.notifyNodes(c.ctx, c.current.Load().history.GetHead(), false)
	return nil
}

// RecordReloadedRows follows a load of a backup into partitionIDs of group. A forced restore then keeps the rows that had expired
// there, because their files can be the last copy of the loaded rows.
func (c *Catalog) RecordReloadedRows(ctx context.Context, group manifest.GroupID, partitionIDs []string) error {
	rows, err := c.config.Shards.ReadExpiredRows(ctx, group)
	if err == nil {
		if c.GetState().PlanReloadedRows(group, partitionIDs, rows) == nil {
			return nil
		}
		_, err = c.commit(ctx, nil, func(state *ddl.State, _ confirmation) (*ddl.Change, error) {
			return state.PlanReloadedRows(group, partitionIDs, rows), nil
		})
	}
	if err != nil {
		return errcode.New(errcode.Unfinished, "the catalog has not recorded the load, "+
			"so a forced restore could treat its rows as expired; repeat ATTACH BACKUP: %w", err)
	}
	c.notifyNodes(c.ctx, c.current.Load().history.GetHead(), false)
	return nil
}
