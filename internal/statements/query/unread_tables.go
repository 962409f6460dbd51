package query

import (
	"context"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// confirmVirtualTables checks the planned definitions that no shard can compare, such as that of a Null table.
// If this node cannot tell whether they are current, allowsStale marks the result in place of the error.
func (x *execution) confirmVirtualTables(ctx context.Context, allowsStale bool) error {
	x.mutex.Lock()
	tables := maps.Clone(x.unconfirmedTables)
	x.mutex.Unlock()
	for _, table := range tables {
		err := x.runWithoutSlot(ctx, func() error { return table.ConfirmFields(ctx) })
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
		withoutRows := fragment{Session: x.session, Source: d.fragment.Source, Steps: []plan.Step{{Limit: &plan.Limit{}}}}
		probe := &distribution{execution: x, fragment: withoutRows, shardIndexes: d.shardIndexes[index : index+1], isStreamed: true}
		if err := probe.run(ctx); err != nil && !isQueuedInsertsError(err) {
			return err
		}
	}
	return nil
}
