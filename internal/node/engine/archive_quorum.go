package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/sql"
)

// This file selects the replicas that take part in an archive. What two replicas have synced is in every history that an unforced
// restore adopts. The third one has the state of an old disk, and serves no read of the new table versions until it has caught up.

const (
	archiveQuorumSize = topology.ReplicaCount/2 + 1
	// A step waits for the last replica as long again as the quorum has taken, and at least minimumLastReplicaWait.
	minimumLastReplicaWait = time.Second
	// maximumConcurrentViews bounds the views that one archive writes or syncs at once on a node. Each mostly waits for disk syncs.
	maximumConcurrentViews = 32
)

// canArchiveOnQuorum is false while a node can run v0.4, whose rules of salvage rely on archives of all replicas.
func (e *Engine) canArchiveOnQuorum() bool {
	return e.config.Host.GetFormatVersion() >= clusterformat.Version5
}

func (e *Engine) describeArchiveQuorum() string {
	if e.canArchiveOnQuorum() {
		return "two replicas of each shard"
	}
	return "every replica until the upgrade is finalized"
}

// archiveOnAllReplicas is archiveRollups for work that no statement waits for, and begins only while every replica runs. A forced restore
// from a replica that has missed an archive loses its rows in the target, so only a statement takes that risk.
func (e *Engine) archiveOnAllReplicas(ctx context.Context, table *schema.Table) error {
	if len(table.Rollups) == 0 {
		return nil
	}
	if err := e.maintainReplicas(ctx, e.listNodes(table, true), maintenanceRequest{Action: string(sql.SyncReplica), TableUUID: table.UUID}); err != nil {
		return fmt.Errorf("a periodic archive of the materialized views needs every replica: %w", err)
	}
	return e.archiveRollups(ctx, table)
}

// maintainQuorums sends requests to each replica of source. It returns, by shard, those that have completed all of them.
func (e *Engine) maintainQuorums(ctx context.Context, source *schema.Table, requests ...maintenanceRequest) ([][]topology.Node, error) {
	if err := e.checkShardCount(source); err != nil {
		return nil, err
	}
	requiredCount := archiveQuorumSize
	if !e.canArchiveOnQuorum() || slices.ContainsFunc(source.Rollups, func(r schema.Rollup) bool { return r.MayBeFinished }) {
		requiredCount = topology.ReplicaCount
	}
	completed := make([][]topology.Node, source.ShardCount)
	return completed, runForEach(listGroups(source), tableShard.String, func(group tableShard) (err error) {
		replicas := e.config.Topology.GetReplicas(group.shard)
		completed[group.shard-1], err = runOnQuorum(ctx, replicas[:], requiredCount, e.config.PeerClient.IsSuspected, func(ctx context.Context, node topology.Node) error {
			return cmp.Or(wait.RunAll(maximumConcurrentViews, len(requests), func(index int) error { return e.maintainReplica(ctx, node, requests[index]) })...)
		})
		return err
	})
}

// runOnQuorum calls run for all replicas, and returns those for which it has succeeded, in their order. It fails unless they are
// requiredCount. Once they are, it cancels a call that is slow or goes to a suspected node.
func runOnQuorum(ctx context.Context, replicas []topology.Node, requiredCount int, isSuspected func(nodeName string) bool,
	run func(context.Context, topology.Node) error,
) ([]topology.Node, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		node topology.Node
		err  error
	}
	results, startTime := make(chan result, len(replicas)), time.Now()
	for _, node := range replicas {
		go func() { results <- result{node, run(ctx, node)} }()
	}
	remaining := slices.Clone(replicas) // Those without a success.
	listSucceeded := func() []topology.Node {
		return slices.DeleteFunc(slices.Clone(replicas), func(node topology.Node) bool { return slices.Contains(remaining, node) })
	}
	var failedNames []string
	var firstError error
	var timeout <-chan time.Time
	for range replicas {
		select {
		case <-timeout:
			return listSucceeded(), nil
		case r := <-results:
			if r.err != nil {
				failedNames, firstError = append(failedNames, describeNode(r.node)), cmp.Or(firstError, r.err)
			} else {
				remaining = slices.DeleteFunc(remaining, func(node topology.Node) bool { return node == r.node })
			}
		}
		if len(replicas)-len(failedNames) < requiredCount {
			return nil, summarizeFailures(failedNames, firstError)
		}
		if len(replicas)-len(remaining) >= requiredCount {
			if !slices.ContainsFunc(remaining, func(node topology.Node) bool { return !isSuspected(node.Name) }) {
				break
			}
			timeout = time.After(max(time.Since(startTime), minimumLastReplicaWait))
		}
	}
	return listSucceeded(), nil
}
