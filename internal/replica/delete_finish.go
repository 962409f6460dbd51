package replica

import (
	"context"
	"math"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// PrepareFinish follows WaitForDeletes. The end of a delete releases its columns and erases its condition on the other nodes, so nothing
// on this replica may need those afterwards.
func (h *Host) PrepareFinish(ctx context.Context, tableUUID string, version uint64) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	table, _ := g.getTable()
	if table == nil {
		return nil
	}
	var expiryVersion uint64
	var deletes []schema.Delete
	for _, d := range table.Deletes.Pending {
		if d.Version <= version && d.Expiry != nil {
			expiryVersion = d.Version
		} else if d.Version <= version && !d.IsReopened {
			deletes = append(deletes, d)
		}
	}
	return g.tasks.run(ctx, func(ctx context.Context) error {
		if err := g.waitForInsertsBefore(ctx, expiryVersion); err != nil {
			return err
		}
		return g.fetchRetainedConditions(ctx, deletes)
	})
}

// waitForInsertsBefore returns once this replica, if it leads, has applied every insert that can still get a table version below version.
// Unlike a DELETE, an expiry outdates no ticket, because it would then repeat the build of large inserts for ever.
func (g *group) waitForInsertsBefore(ctx context.Context, version uint64) error {
	if version == 0 {
		return nil
	}
	lastIndex := uint64(math.MaxUint64)
	return g.waitForState(ctx, func() bool {
		if !g.machine.HasTicketBefore(version) {
			lastIndex = min(lastIndex, g.machine.GetProposedIndex())
		}
		return g.machine.Manifest().Index() >= lastIndex
	})
}

// fetchRetainedConditions stores those conditions that a backup or a held file of this node needs. The node can have missed their
// statements, and have no served file for which it has fetched them.
func (g *group) fetchRetainedConditions(ctx context.Context, deletes []schema.Delete) error {
	if deletes == nil {
		return nil
	}
	retainedVersion, err := g.findRetainedVersion(math.MaxUint64)
	for _, d := range deletes {
		if err == nil && d.Version > retainedVersion && g.conditions.files.MeasureFile(d.ConditionID) == 0 {
			_, err = g.findCondition(ctx, d.ConditionID, false)
		}
	}
	return err
}
