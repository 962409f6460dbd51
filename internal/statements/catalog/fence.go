package catalog

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// GetPassedFenceVersion returns ddl.Table.PassedFenceVersion, or 0 for an unknown table.
func (c *Catalog) GetPassedFenceVersion(tableUUID string) uint64 {
	if table := c.GetState().FindTableByUUID(tableUUID); table != nil {
		return table.PassedFenceVersion
	}
	return 0
}

// GetDigestKey returns the key from ddl.State.DigestKey, or nil if that is empty.
func (c *Catalog) GetDigestKey() *[16]byte { return schema.DeriveDigestKey(c.GetState().DigestKey) }

// RecordPassedFence records that all shards have passed the fence of definition.
func (c *Catalog) RecordPassedFence(ctx context.Context, definition *schema.Table) error {
	return c.commitAndNotify(ctx, func(state *ddl.State) *ddl.Change { return state.PlanPassedFence(definition) })
}

// commitAndNotify commits a change that no client has sent. plan returns nil if there is none.
func (c *Catalog) commitAndNotify(ctx context.Context, plan func(*ddl.State) *ddl.Change) error {
	t := c.newInternalTransaction(plan)
	t.takeTicket(ctx)
	return t.runAndNotify(ctx)
}

func (c *Catalog) newInternalTransaction(plan func(*ddl.State) *ddl.Change) *transaction {
	return &transaction{Catalog: c, plan: func(state *ddl.State, _ confirmation) (*ddl.Change, error) { return plan(state), nil }}
}

func (t *transaction) runAndNotify(ctx context.Context) error {
	isProposed, err := t.run(ctx)
	if err == nil && isProposed {
		t.notifyNodes(t.ctx, t.current.Load().history.GetHead(), false)
	}
	return err
}
