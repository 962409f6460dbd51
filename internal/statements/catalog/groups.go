package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// startBatchDelay is how long a started group waits for others, so that one entry records them all. It grows with the round trip.
	startBatchDelay = 100 * time.Millisecond
	// takeoverDelay is the mean time for which a voter leaves that entry to the node of the statement.
	takeoverDelay = time.Second
	// takeoverDelayPerShard lengthens it, because each voter that takes over connects to every shard.
	takeoverDelayPerShard = 15 * time.Millisecond
)

func listGroups(state *ddl.State, tableUUIDs []string) (groups []manifest.GroupID) {
	for _, tableUUID := range tableUUIDs {
		if table := state.FindTableByUUID(tableUUID); table != nil {
			for index := range table.Definition.ShardCount {
				groups = append(groups, manifest.GroupID{Table: tableUUID, Shard: index + 1})
			}
		}
	}
	return groups
}

// waitForGroups waits until each group has logged the version that its table has in state, and the catalog records
// that it has started. It returns the shards for which ctx ended before that.
func (c *Catalog) waitForGroups(ctx context.Context, state *ddl.State, groups []manifest.GroupID) (pendingShards []int, cause error) {
	type result struct {
		group manifest.GroupID
		err   error
	}
	results, slots := make(chan result, len(groups)), make(chan struct{}, maximumConcurrentCalls)
	for _, group := range groups {
		go func() {
			results <- result{group, c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) error {
				slots <- struct{}{}
				defer func() { <-slots }()
				table := state.FindTableByUUID(group.Table)
				if err := c.checkGroupVersion(ctx, group, table.Definition.Version); err != nil || table.IsStarted(group.Shard) {
					return err
				}
				return c.checkStartVersion(ctx, table.Definition, group.Shard)
			})}
		}()
	}
	var started []manifest.GroupID
	var batchTimer <-chan time.Time
	addFailure := func(err error, failed ...manifest.GroupID) {
		for _, group := range failed {
			pendingShards, cause = append(pendingShards, group.Shard), cmp.Or(cause, err)
		}
	}
	recordBatch := func() {
		if err := c.recordStartedGroups(ctx, started); err != nil {
			addFailure(fmt.Errorf("the catalog has not recorded that the shard has started the table: %w", err), started...)
		}
		started, batchTimer = nil, nil
	}
	for remainingCount := len(groups); remainingCount > 0; {
		select {
		case result := <-results:
			remainingCount--
			if result.err != nil {
				addFailure(result.err, result.group)
			} else if !state.FindTableByUUID(result.group.Table).IsStarted(result.group.Shard) {
				if started == nil {
					batchTimer = time.After(startBatchDelay + min(2*c.getReportDuration(), takeoverDelay))
				}
				started = append(started, result.group)
			}
		case <-batchTimer:
			recordBatch()
		}
	}
	recordBatch()
	slices.Sort(pendingShards)
	return slices.Compact(pendingShards), cause
}

// checkStartVersion fails until shardNumber may take inserts. See growth.GetStartVersion.
func (c *Catalog) checkStartVersion(ctx context.Context, table *schema.Table, shardNumber int) error {
	version := growth.GetStartVersion(table, shardNumber)
	if version == 0 {
		return nil
	}
	original := manifest.GroupID{Table: table.UUID, Shard: int(c.environment.generateID()%uint64(table.GetOriginalShardCount())) + 1}
	return c.checkGroupVersion(ctx, original, version)
}

func (c *Catalog) checkGroupVersion(ctx context.Context, group manifest.GroupID, version uint64) error {
	if c.GetState().IsDropped(group.Table) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	loggedVersion, err := c.config.Shards.ReadVersion(ctx, group)
	if err != nil {
		return err
	}
	if loggedVersion < version {
		return fmt.Errorf("shard %d is still at version %d, expected %d", group.Shard, loggedVersion, version)
	}
	generation, err := c.findRequiredGeneration(ctx, group, loggedVersion)
	if generation > 0 {
		return fmt.Errorf("shard %d has logged version %d of an abandoned catalog: run `lodestone restore --abandon-ddl`", group.Shard, loggedVersion)
	}
	return err
}

// findRequiredGeneration returns the generation that must be forced before group can follow the catalog, or 0 if it can already.
func (c *Catalog) findRequiredGeneration(ctx context.Context, group manifest.GroupID, loggedVersion uint64) (uint64, error) {
	for isConfirmed := false; ; isConfirmed = true {
		local := c.current.Load()
		table := local.state.FindTableByUUID(group.Table)
		if table == nil || table.CountMissingGenerations(loggedVersion) == 0 {
			return 0, nil
		}
		if isConfirmed {
			return local.history.GetHead().Generation + table.CountMissingGenerations(loggedVersion), nil
		}
		if _, err := c.confirm(ctx); err != nil {
			return 0, err
		}
	}
}

// recordAbandonedStarts records the groups that start after their statement has ended, or after its node has died.
// It also records the detached rows of the groups that start after the upgrade from format 1.
func (c *Catalog) recordAbandonedStarts() {
	isCheckedForDetachedRows := map[manifest.GroupID]bool{}
	delay := takeoverDelay + takeoverDelayPerShard*time.Duration(c.config.Topology.GetShardCount()-1)
	for earlier := c.GetState(); c.sleepWithJitter(c.ctx, delay); earlier = c.GetState() {
		state := c.GetState()
		var groups []manifest.GroupID
		for _, table := range state.ListTables() {
			for _, shardNumber := range table.UnstartedShards {
				if uuid := table.Definition.UUID; earlier.FindTableByUUID(uuid) != nil && shardNumber <= c.config.Topology.GetShardCount() {
					groups = append(groups, manifest.GroupID{Table: uuid, Shard: shardNumber})
				}
			}
		}
		ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
		_, _ = c.waitForGroups(ctx, state, groups) // The next iteration repeats what has failed.
		cancel()
		c.recordDetachedRows(state, isCheckedForDetachedRows)
	}
}
