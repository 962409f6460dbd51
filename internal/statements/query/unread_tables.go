package query

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// confirmVirtualTables checks the planned definitions that no shard can compare, such as that of a Null table, or of a view of constants.
// If this node cannot tell whether they are current, allowsStale marks the result in place of the error.
func (x *execution) confirmVirtualTables(ctx context.Context, allowsStale bool) error {
	x.mutex.Lock()
	var checks []func() error
	for _, table := range x.unconfirmedTables {
		checks = append(checks, func() error { return table.ConfirmFields(ctx) })
	}
	for name, table := range x.tablesByName {
		if table.NamedQuery != nil && x.config.ConfirmNamedQuery != nil {
			checks = append(checks, func() error { return x.config.ConfirmNamedQuery(ctx, name, table) })
		}
	}
	x.mutex.Unlock()
	for _, check := range checks {
		err := x.runWithoutSlot(ctx, check)
		if allowsStale && ctx.Err() == nil && errcode.Is(err, errcode.TableIsReadOnly) {
			return x.markResult(fragmentStatus{MayLackRows: true})
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkUnreadTables lets one shard compare the planned version of each table that the statement has not read, as under LIMIT 0.
// The header of the result has the columns of that version, and this node can have missed an ALTER.
func (x *execution) checkUnreadTables(ctx context.Context) error {
	x.mutex.Lock()
	unread := slices.Clone(x.unreadDistributions)
	x.mutex.Unlock()
	var checkedUUIDs []string
	for _, d := range unread {
		table := d.fragment.Source.Table
		if table == nil || len(d.shardIndexes) == 0 || slices.Contains(checkedUUIDs, table.UUID) {
			continue
		}
		checkedUUIDs = append(checkedUUIDs, table.UUID)
		index := max(slices.Index(d.shardIndexes, x.node.Shard-1), 0)
		if err := x.checkVersion(ctx, d.fragment.Source, d.shardIndexes[index]); err != nil {
			return err
		}
	}
	return nil
}

// checkVersion reads no rows of source in one shard, which compares the planned version of the table.
func (x *execution) checkVersion(ctx context.Context, source plan.Source, shardIndex int) error {
	withoutRows := fragment{Session: x.session, Source: source, Steps: []plan.Step{{Limit: &plan.Limit{}}}}
	probe := &distribution{execution: x, fragment: withoutRows, shardIndexes: []int{shardIndex}, isStreamed: true}
	if err := probe.run(ctx); !isQueuedInsertsError(err) {
		return err
	}
	return nil
}
