package catalog

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// The issuing node of a statement normally finishes it within milliseconds. The loops in this file take over when
// it does not. Each replica waits a different time, so that they rarely do the same work.
const (
	driveInterval = 200 * time.Millisecond
	pruneInterval = 2 * time.Second
	// idleInterval spaces the check for a group that is behind without a pending operation. The check is local.
	idleInterval = 2 * time.Second
)

// waitForWork waits until the catalog has operations, or for idleInterval, and then for delay. It returns the
// catalog from before the delay, or nil when the catalog closes.
func (c *Catalog) waitForWork(delay time.Duration) *ddl.State {
	local := c.current.Load()
	if len(local.state.ListPendingTables()) == 0 {
		select {
		case <-local.replaced:
		case <-time.After(idleInterval):
		case <-c.ctx.Done():
		}
	}
	state := c.GetState()
	if !wait.Sleep(c.ctx, delay*time.Duration(c.node.Replica+1)) {
		return nil
	}
	return state
}

// driveLocalGroups submits the operations that this node's groups have not logged.
func (c *Catalog) driveLocalGroups() {
	running := map[string]chan struct{}{} // By table UUID. A channel closes when its attempt ends.
	for state := c.waitForWork(driveInterval); state != nil; state = c.waitForWork(driveInterval) {
		_ = c.repeatInstallation() // applyEffects has logged the failure.
		for tableUUID, done := range running {
			select {
			case <-done:
				delete(running, tableUUID)
			default:
			}
		}
		for _, tableUUID := range c.config.Host.ListGroups() {
			records, _, err := c.config.Host.GetRecords(tableUUID)
			if err != nil || running[tableUUID] != nil || state.PlanGroupChange(tableUUID, records.Version) == nil {
				continue
			}
			done := make(chan struct{})
			running[tableUUID] = done
			c.background.Go(func() {
				defer close(done)
				c.applyPendingOperations(manifest.GroupID{Table: tableUUID, Shard: c.node.Shard}, records.Version)
			})
		}
	}
}

// applyPendingOperations makes one attempt to bring a group from localVersion, that of this node's replica, to the catalog.
func (c *Catalog) applyPendingOperations(group manifest.GroupID, localVersion uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	records, err := c.config.Shards.ReadRecords(ctx, group, localVersion)
	if err == nil {
		err = c.advanceGroup(ctx, c.GetState(), group, &records.Version)
	}
	if err != nil && c.ctx.Err() == nil {
		c.config.Logger.Debug("cannot log pending DDL operations", "group", group, "error", err)
	}
}

// restoreCatalogGroup makes the catalog group adopt the copies of the nodes if this node's replica is behind earlier, an
// old copy. Otherwise a group that has lost entries would stay behind until a statement, which would discard them.
func (c *Catalog) restoreCatalogGroup(earlier *ddl.State) {
	if records, _, err := c.config.Host.GetRecords(manifest.CatalogUUID); err == nil && records.Version < earlier.Version {
		ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
		defer cancel()
		_, _ = c.confirm(ctx) // The next round repeats a failed attempt.
	}
}

// pruneAbandonedOperations prunes the operations that their issuing node did not see finish.
func (c *Catalog) pruneAbandonedOperations() {
	for earlier := c.waitForWork(pruneInterval); earlier != nil; earlier = c.waitForWork(pruneInterval) {
		c.restoreCatalogGroup(earlier)
		state := c.GetState()
		groups, versions := listUnfinishedGroups(state, slices.DeleteFunc(earlier.ListPendingTables(), func(tableUUID string) bool {
			table := state.FindTableByUUID(tableUUID)
			return table != nil && state.GetFinishedVersion(table) >= earlier.FindTableByUUID(tableUUID).Definition.Version
		}))
		if len(groups) == 0 {
			continue
		}
		readContext, cancelRead := context.WithTimeout(c.ctx, callTimeout)
		wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) error {
			group := groups[index]
			records, err := c.config.Shards.ReadRecords(readContext, group, state.FindTableByUUID(group.Table).Definition.Version)
			if err == nil {
				versions[group.Table][group.Shard-1] = records.Version
			}
			return err
		})
		cancelRead()
		pruneContext, cancelPrune := context.WithTimeout(c.ctx, callTimeout)
		_, _ = c.prune(pruneContext, versions) // The next round repeats a failed attempt.
		cancelPrune()
	}
}
