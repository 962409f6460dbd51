package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// reloadShards reads the cluster file again, and fails unless this node then knows shardCount shards.
func (c *Catalog) reloadShards(shardCount int) error {
	var reloadError error
	if c.config.ReloadTopology != nil {
		reloadError = c.config.ReloadTopology()
	}
	err := c.config.Topology.CheckShardCount(c.node.Name, shardCount)
	if err != nil && reloadError != nil {
		return fmt.Errorf("%w, and its present version is refused: %w", err, reloadError)
	}
	return err
}

// learnShards makes the topology have every shard that stores a table of local, or votes.
func (c *Catalog) learnShards(local *localCopy) error {
	shardCount := slices.Max(append([]int{0}, local.history.GetVoters()...))
	for _, table := range local.state.ListStoredTables() {
		shardCount = max(shardCount, table.ShardCount)
	}
	if shardCount <= c.config.Topology.CountShards() {
		return nil
	}
	return c.reloadShards(shardCount)
}

// prepareAddedShards refuses a statement that adds shards which some node could not reach. Queries need them from
// the commit on, and that cannot be undone.
func (c *Catalog) prepareAddedShards(ctx context.Context, statement sql.Statement, sessionDatabase string) error {
	alter, isAlter := statement.(*sql.AlterTable)
	if !isAlter {
		return nil
	}
	for _, command := range alter.Commands {
		if command.Kind != sql.ModifyShardCount {
			continue
		}
		name := ddl.Qualify(alter.Table, sessionDatabase)
		table, err := c.Resolve(ctx, name.Database, name.Name)
		if err == nil && command.Shard > table.ShardCount {
			err = c.waitForNodes(ctx, table.ShardCount, command.Shard)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForNodes makes every reachable node read its cluster file again. It needs two nodes of each of the first oldCount
// shards, and all three of each further one up to shardCount.
func (c *Catalog) waitForNodes(ctx context.Context, oldCount, shardCount int) error {
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	fileError := c.reloadShards(shardCount)
	err := c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) (err error) {
		if fileError != nil {
			return nil
		}
		request := &notifyRequest{Source: c.node.Name, Head: c.current.Load().history.GetHead(), ShardCount: shardCount}
		failureCounts := map[int]int{}
		for index, failure := range c.sendNotifications(ctx, request, true) {
			shard := index/topology.ReplicaCount + 1
			if errcode.Is(failure, errcode.BadArguments) {
				fileError = failure
				return nil
			}
			if failure == nil || shard > shardCount {
				continue
			}
			failureCounts[shard]++
			if shard > oldCount || failureCounts[shard] > 1 {
				err = cmp.Or(err, fmt.Errorf("shard %d: %w", shard, failure))
			}
		}
		return err
	})
	switch {
	case fileError != nil:
		return errcode.New(errcode.BadArguments, "no shard was added: %v; copy the new cluster file to every machine first", fileError)
	case err != nil:
		return errcode.New(errcode.TableIsReadOnly,
			"no shard was added, which needs all nodes of each new shard and two of each other: %v", err)
	}
	return nil
}

// joinShards lets the joining shards of the tables take rows. Every group of those has logged the version of logged.
// It reports whether there were any.
func (c *Catalog) joinShards(ctx context.Context, logged *ddl.State, tableUUIDs []string) (hasJoining bool, err error) {
	for _, uuid := range tableUUIDs {
		if table := logged.FindTableByUUID(uuid); err == nil && table != nil && table.Definition.JoiningCount > 0 {
			hasJoining = true
			err = c.commitProgress(ctx, func(state *ddl.State) *ddl.Change { return state.PlanJoinedShards(table.Definition) })
		}
	}
	return hasJoining, err
}

// finishAbandonedAdditions finishes the additions of shards that have outlasted their statement or its node.
func (c *Catalog) finishAbandonedAdditions(earlier, state *ddl.State) {
	for _, table := range state.ListStoredTables() {
		if previous := earlier.FindTableByUUID(table.UUID); table.JoiningCount > 0 && previous != nil && previous.Definition.JoiningCount > 0 {
			ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
			uuids := []string{table.UUID}
			if _, err := c.waitForGroups(ctx, state, listGroups(state, uuids)); err == nil {
				_, _ = c.joinShards(ctx, state, uuids) // The next iteration repeats what has failed.
			}
			cancel()
		}
	}
}
