package engine

import (
	"context"
	"fmt"
	"maps"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/takeover"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// This file ends what a statement has left in the catalog when its node failed. It does not share the loop of RunArchives, which one
// archive can occupy for an hour.

// cleanupStep is the step of package takeover for these duties, which take one entry of the catalog.
const cleanupStep = 2 * time.Second

var (
	sealRemovalWork = replica.Work{Effect: "inserts are refused, because the seal of an interrupted statement cannot be removed", Action: replica.RetryAction}
	copyRemovalWork = replica.Work{Effect: "the copy of a failed REPLACE PARTITION cannot be dropped", Action: replica.RetryAction}
)

// cleanupClocks has the stall times of one table.
type cleanupClocks struct {
	seal           takeover.Clock[[2]uint64] // By the versions of the seal and of the pending archive.
	canceledCopies takeover.Clock[string]
}

// RunCleanups removes abandoned seals and replacements, until ctx ends.
func (e *Engine) RunCleanups(ctx context.Context) {
	clocks := map[string]*cleanupClocks{}
	for wait.Sleep(ctx, time.Second) {
		state, rank := e.config.Catalog.GetState(), e.getDutyRank()
		if rank == takeover.NoRank {
			continue
		}
		maps.DeleteFunc(clocks, func(uuid string, _ *cleanupClocks) bool { return state.FindTableByUUID(uuid) == nil })
		for _, definition := range state.ListStoredTables() {
			if clocks[definition.UUID] == nil {
				clocks[definition.UUID] = &cleanupClocks{}
			}
			e.removeAbandonedSeal(ctx, definition, rank, clocks[definition.UUID])
			e.cancelExpiredReplacements(ctx, state.FindTableByUUID(definition.UUID), rank, clocks[definition.UUID])
		}
	}
}

func (e *Engine) removeAbandonedSeal(ctx context.Context, source *schema.Table, rank takeover.Rank, clocks *cleanupClocks) {
	if source.Seal == nil {
		e.config.Host.ReportWork(source.UUID, sealRemovalWork, nil)
		return
	}
	pendingVersion := source.GetPendingVersion()
	if stallTime := clocks.seal.Observe([2]uint64{source.Seal.Version, pendingVersion}, time.Now()); !rank.IsDue(stallTime-abandonedArchiveAge, cleanupStep) {
		return
	}
	finishContext, cancel := context.WithTimeout(ctx, abandonedArchiveAge) // A replica that does not answer must not keep inserts out for long.
	defer cancel()
	if err := e.finishArchive(finishContext, source.UUID); err == nil && pendingVersion != 0 {
		return // The statement can be alive, and gets the time for its next step.
	}
	removeContext, cancel := context.WithTimeout(ctx, abandonedArchiveAge)
	defer cancel()
	err := e.removeSeal(removeContext, source)
	if e.config.Host.ReportWork(source.UUID, sealRemovalWork, err); err != nil && ctx.Err() == nil {
		e.config.Logger.Warn("the seal of an interrupted statement is not removed yet", "table", ddl.GetName(source).String(), "error", err)
	}
	clocks.seal.Restart(time.Now())
}

// cancelExpiredReplacements cancels those whose node has failed, and drops what earlier cancellations have left.
// Any number of nodes can run it at once. A wrong clock can only make a statement fail.
func (e *Engine) cancelExpiredReplacements(ctx context.Context, table *ddl.Table, rank takeover.Rank, clocks *cleanupClocks) {
	var lastError error
	tableUUID, isPending := table.Definition.UUID, false
	for _, pending := range table.Definition.Replacements.Pending {
		if table.CanCancelReplacement(pending) && rank.IsDue(time.Since(time.Unix(pending.EndUnixTime+1, 0)), cleanupStep) {
			if err := e.cancelReplacement(ctx, tableUUID, pending.ID); err != nil {
				lastError = err
			}
		}
	}
	if len(table.CanceledCopies) == 0 {
		clocks.canceledCopies = takeover.Clock[string]{}
	} else if isPending = !rank.IsDue(clocks.canceledCopies.Observe(fmt.Sprint(table.CanceledCopies), time.Now()), cleanupStep); !isPending {
		if err := e.dropCanceledCopies(ctx, table); err != nil {
			lastError = err
			clocks.canceledCopies.Restart(time.Now())
		}
	}
	if !isPending {
		e.config.Host.ReportWork(tableUUID, copyRemovalWork, lastError)
	}
}
