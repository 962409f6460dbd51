package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// unavailableTimeout is how long a statement retries while the catalog group refuses it.
const unavailableTimeout = 8 * time.Second

// Execute runs a statement that ddl.Plan accepts. It returns when the statement is final in every group of the
// table, and persisted on two nodes of each of its shards. If ctx ends before that, the error has the code Unfinished
// and names the shards that finish later.
func (c *Catalog) Execute(ctx context.Context, statement sql.Statement, sessionDatabase string) error {
	request := ddl.Request{Statement: statement, Database: sessionDatabase, ShardCount: len(c.config.Topology.Shards)}
	var state *ddl.State
	var err error
	entry := ddl.Entry{IsPartial: true}
	for entry.IsPartial {
		request.UUID = c.environment.generateUUID()
		if state, err = c.commit(ctx, func(state *ddl.State) (change *manifest.Change, err error) {
			request.Time = time.Now()
			if _, isCreation := statement.(*sql.CreateTable); isCreation {
				request.UUID = c.generateTableUUID(state)
			}
			entry, err = ddl.Plan(state, request)
			return entry.Change, err
		}); err != nil {
			return err
		}
		request.PlannedTables = append(request.PlannedTables, entry.Awaited...)
	}
	// Nodes start the groups of a new table when they learn of it, so finishOperations retries until then.
	notified := make(chan error, 1)
	go func() { notified <- c.publish(ctx, state.Version, max(entry.ShardCount, 1)) }()
	err = c.finishOperations(ctx, state, request.PlannedTables)
	if err = cmp.Or(err, <-notified); err != nil || entry.Change == nil {
		return err
	}
	return c.checkRetained(ctx, entry.Change)
}

// generateTableUUID returns a UUID whose preferred leaders are the replicas that the fewest tables of state prefer.
func (c *Catalog) generateTableUUID(state *ddl.State) string {
	getLeader := func(tableUUID string) int { return manifest.GroupID{Table: tableUUID, Shard: 1}.GetPreferredLeader() }
	var tableCounts [topology.ReplicaCount]int
	for _, table := range state.ListStoredTables() {
		tableCounts[getLeader(table.UUID)]++
	}
	for {
		if tableUUID := c.environment.generateUUID(); tableCounts[getLeader(tableUUID)] == slices.Min(tableCounts[:]) {
			return tableUUID
		}
	}
}

// checkRetained fails if the catalog has lost change. Groups and nodes that have a later version of another branch
// answer as if they had applied it.
func (c *Catalog) checkRetained(ctx context.Context, change *manifest.Change) error {
	state, err := c.waitForConfirmation(ctx)
	if err != nil {
		return errcode.New(errcode.Unfinished, "the statement was committed, but the catalog has become unavailable; do not repeat it: %w", err)
	}
	if contains, isKnown := state.Contains(change); isKnown && !contains {
		return errcode.New(errcode.TableIsReadOnly, "the catalog was restored without the statement, which may or may not have taken effect in each shard")
	}
	return nil
}

// publish notifies the nodes of version, and waits for two nodes of each of the first shardCount shards. adopt relies
// on their copies, and a dropped table can acknowledge inserts until they have removed it.
func (c *Catalog) publish(ctx context.Context, version uint64, shardCount int) error {
	waitForAll := false
	return c.retry(ctx, time.Second, func(ctx context.Context) error {
		errs := c.notifyNodes(ctx, version, waitForAll)[:min(shardCount, len(c.config.Topology.Shards))*topology.ReplicaCount]
		waitForAll = true
		if shards := listShardsWithoutQuorum(errs); shards != nil {
			return newUnfinishedError(shards, errs[slices.IndexFunc(errs, func(err error) bool { return err != nil })])
		}
		return nil
	})
}

func newUnfinishedError(shards []int, cause error) error {
	return errcode.New(errcode.Unfinished, "the statement is in the catalog, but is pending in %s, where it will finish later; "+
		"do not repeat it: %w", formatShards(shards), cause)
}

// commit appends the change that plan returns for the newest catalog, and returns the catalog after it.
// It plans again after a conflict. A nil change commits nothing.
func (c *Catalog) commit(ctx context.Context, plan func(*ddl.State) (*manifest.Change, error)) (*ddl.State, error) {
	select {
	case c.commitSlot <- struct{}{}:
		defer func() { <-c.commitSlot }()
	case <-ctx.Done():
		return nil, errcode.New(errcode.TableIsReadOnly, "the statement waited for other DDL, and was not executed: %w", ctx.Err())
	}
	for {
		state, err := c.waitForConfirmation(ctx)
		if err != nil {
			return nil, errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, and the statement was not executed: %w", err)
		}
		change, err := plan(state)
		if err != nil || change == nil {
			return state, err
		}
		if isApplied, err := c.submit(ctx, change); err != nil {
			return nil, err
		} else if !isApplied {
			continue
		}
		if state, err = state.Apply(change); err == nil {
			c.install(state, false)
		}
		return state, err
	}
}

func (c *Catalog) waitForConfirmation(ctx context.Context) (state *ddl.State, err error) {
	err = c.retryWhileUnavailable(ctx, func(ctx context.Context) error {
		state, err = c.confirm(ctx)
		return err
	})
	return state, err
}

func (c *Catalog) retryWhileUnavailable(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	return c.retry(ctx, 200*time.Millisecond, attempt)
}

// submit sends change to the catalog group until its outcome is known, and reports whether it was applied.
func (c *Catalog) submit(ctx context.Context, change *manifest.Change) (isApplied bool, err error) {
	err = c.retryWhileUnavailable(ctx, func(ctx context.Context) error {
		if isApplied, err = c.config.Shards.ApplyChange(ctx, manifest.CatalogGroup, *change); err != nil || isApplied {
			return err
		}
		// The version has moved on: by another statement, or by an earlier attempt whose answer was lost.
		state, err := c.confirm(ctx)
		if err != nil {
			return err
		}
		var isKnown bool
		if isApplied, isKnown = state.Contains(change); !isKnown {
			return errcode.New(errcode.Unfinished, "the catalog is at version %d, and the entry was for version %d", state.Version, change.Version)
		}
		return nil
	})
	if err != nil {
		return false, errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, and the statement may or may not take effect: %w", err)
	}
	return isApplied, nil
}

// finishOperations makes every group of the given tables log the operations that state holds, and prunes them.
func (c *Catalog) finishOperations(ctx context.Context, state *ddl.State, tableUUIDs []string) error {
	groups, versions := listUnfinishedGroups(state, tableUUIDs)
	errs := wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) error {
		group := groups[index]
		return c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) error {
			if c.GetState().IsDropped(group.Table) {
				return nil
			}
			return c.advanceGroup(ctx, state, group, &versions[group.Table][group.Shard-1])
		})
	})
	var pendingShards []int
	var cause error
	for index, err := range errs {
		if err != nil {
			pendingShards, cause = append(pendingShards, groups[index].Shard), err
		}
	}
	if slices.Sort(pendingShards); pendingShards != nil {
		return newUnfinishedError(slices.Compact(pendingShards), cause)
	}
	if len(groups) == 0 {
		return nil
	}
	// A copy of the catalog in which a drop is pending can return after a fork, and would drop the rows saved since.
	// So a statement succeeds only when its operations are pruned on two nodes of the catalog's shard.
	err := c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) (err error) {
		state, err = c.prune(ctx, versions)
		return err
	})
	if err != nil {
		// The text of err speaks of a statement that was not executed.
		return newUnfinishedError([]int{manifest.CatalogGroup.Shard}, errors.New("the catalog has not recorded that every shard has finished"))
	}
	return c.publish(ctx, state.Version, manifest.CatalogGroup.Shard)
}

// listUnfinishedGroups returns the groups of those tables that have operations. It also returns, for each table
// and shard, the version that the group is known to have.
func listUnfinishedGroups(state *ddl.State, tableUUIDs []string) ([]manifest.GroupID, map[string][]uint64) {
	var groups []manifest.GroupID
	versions := map[string][]uint64{}
	for _, tableUUID := range tableUUIDs {
		table := state.FindTableByUUID(tableUUID)
		if table == nil {
			continue
		}
		if finished := state.GetFinishedVersion(table); finished < table.Definition.Version {
			versions[tableUUID] = slices.Repeat([]uint64{finished}, table.Definition.ShardCount)
			for index := range table.Definition.ShardCount {
				groups = append(groups, manifest.GroupID{Table: tableUUID, Shard: index + 1})
			}
		}
	}
	return groups, versions
}

// advanceGroup submits the operations of state that follow *version, and keeps *version at that of the group.
func (c *Catalog) advanceGroup(ctx context.Context, state *ddl.State, group manifest.GroupID, version *uint64) error {
	for change := state.PlanGroupChange(group.Table, *version); change != nil; change = state.PlanGroupChange(group.Table, *version) {
		records, err := c.config.Shards.ReadRecords(ctx, group, change.Version)
		if err != nil {
			return err
		}
		if records.Version == *version { // The change of another node is logged, but not yet final.
			return errcode.New(errcode.Unfinished, "shard %d is still at version %d", group.Shard, records.Version)
		}
		*version = records.Version
	}
	return nil
}

// prune removes finished operations. After a failure pruneAbandonedOperations does it.
func (c *Catalog) prune(ctx context.Context, versions map[string][]uint64) (*ddl.State, error) {
	return c.commit(ctx, func(state *ddl.State) (*manifest.Change, error) {
		return state.PlanPruning(versions, c.environment.generateUUID()), nil
	})
}
