package catalog

import (
	"cmp"
	"context"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// Confirm returns once this node's copy has every entry that was committed before the call.
func (c *Catalog) Confirm(ctx context.Context) error {
	if _, err := c.confirmWithRetries(ctx); err != nil {
		return errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable: %w", err)
	}
	return nil
}

// AlterStreams commits a statement with commands for streams. Unlike Execute it waits for no shard, because a stream must be able
// to move while an unrelated shard is down. Such a statement can be repeated. See ddl.Request.StreamSnapshots for snapshots.
func (c *Catalog) AlterStreams(ctx context.Context, table *schema.Table, commands []sql.AlterCommand, snapshots map[int]*stream.Snapshot) error {
	var planError error
	checkClient := func() error { return cmp.Or(ctx.Err(), clientconn.Check(ctx)) }
	err := c.commitWithoutWaiting(ctx, checkClient, func(state *ddl.State) *ddl.Change {
		if state.FindTableByUUID(table.UUID) == nil { // Another table can have its name, and snapshots are not of that one.
			planError = errcode.New(errcode.UnknownTable, "table %s has been dropped", ddl.GetName(table))
			return nil
		}
		var entry ddl.Entry
		statement := &sql.AlterTable{Table: ddl.GetName(table), Commands: commands}
		entry, planError = ddl.Plan(state, ddl.Request{FormatVersion: c.config.FormatVersion, Statement: statement, StreamSnapshots: snapshots})
		return entry.Change
	})
	return cmp.Or(err, planError)
}

// BindStreams ends the handovers of a table whose release snapshots show.
func (c *Catalog) BindStreams(ctx context.Context, tableUUID string, snapshots map[int]*stream.Snapshot) error {
	plan := func(state *ddl.State) *ddl.Change {
		return state.PlanStreamBinds(tableUUID, snapshots, c.config.FormatVersion.Get())
	}
	if plan(c.GetState()) == nil {
		return nil
	}
	return c.commitWithoutWaiting(ctx, nil, plan)
}

// ClaimStream precedes a batch of the stream name through a view of a Null table. See ddl.State.PlanStreamClaim.
func (c *Catalog) ClaimStream(ctx context.Context, viewUUID, name string) error {
	if c.config.FormatVersion.Get() < clusterformat.Version5 {
		return nil
	}
	change, planError := c.GetState().PlanStreamClaim(viewUUID, name)
	if change == nil && planError == nil {
		return nil
	}
	err := c.commitWithoutWaiting(ctx, nil, func(state *ddl.State) *ddl.Change {
		if change, planError = state.PlanStreamClaim(viewUUID, name); planError != nil {
			return nil
		}
		return change
	})
	if err != nil { // No row has been sent, whatever the outcome of the claim.
		return errcode.New(errcode.TableIsReadOnly, "the first batch of stream %q needs the catalog, and nothing was stored: %v", name, err)
	}
	return planError
}

// RecordKafkaPositions commits positions for a topic of a table. Like AlterStreams, it waits for no shard.
func (c *Catalog) RecordKafkaPositions(ctx context.Context, observed *ddl.Table, topicKey string, positions ddl.KafkaPositions) error {
	return c.commitWithoutWaiting(ctx, nil, func(state *ddl.State) *ddl.Change { return state.PlanKafkaPositions(observed, topicKey, positions) })
}

// commitWithoutWaiting commits the change that plan returns, if any, and waits for no group to log it.
func (c *Catalog) commitWithoutWaiting(ctx context.Context, checkClient func() error, plan func(*ddl.State) *ddl.Change) error {
	isProposed, err := c.commit(ctx, checkClient, func(state *ddl.State, confirmed confirmation) (*ddl.Change, error) {
		if confirmed.Divergence != "" {
			return nil, errcode.New(errcode.TableIsReadOnly, "%s", confirmed.Divergence)
		}
		return plan(state), nil
	})
	switch {
	case err != nil && isProposed:
		return newUnfinishedError("the statement may or may not take effect when the catalog is available again", nil, err)
	case err != nil:
		return errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, and the statement was not executed: %w", err)
	case isProposed:
		c.notifyNodes(ctx, c.current.Load().history.GetHead(), false)
	}
	return nil
}
