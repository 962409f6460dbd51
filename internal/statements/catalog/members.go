package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// joinInterval is the mean time between two checks of whether the other nodes know this node's shard.
const joinInterval = 500 * time.Millisecond

// JoinCluster records this node's shard in the catalog if other nodes can lack it, once all its nodes answer. It returns when ctx ends.
// The first replica of each shard does that, so a shard with a mistyped address never joins.
func (c *Catalog) JoinCluster(ctx context.Context) {
	if c.node.Shard == 1 || c.node.Replica != 0 {
		return
	}
	reportedCount := 0 // The result of readFirstShardCount.
	for attempt := 0; c.sleepWithJitter(ctx, joinInterval); attempt++ {
		state := c.GetState()
		if c.firstConfirmed.Load() == nil || c.config.FormatVersion.Get() < clusterformat.Version4 ||
			membership.GetRecordedShardCount(c.config.Topology.ClusterID, state.Nodes) >= c.node.Shard {
			continue
		}
		knownCount := state.UsedShardCount
		if knownCount == 0 || !c.hasTables { // The first table records no shard, and a node with a larger file can have created it.
			if reportedCount < c.node.Shard {
				reportedCount = c.readFirstShardCount(ctx)
			}
			if knownCount == 0 || reportedCount < knownCount {
				knownCount = reportedCount
			}
		}
		if knownCount > 0 && knownCount < c.node.Shard {
			if err := c.recordShards(ctx, knownCount); err != nil && attempt%20 == 0 {
				c.config.Logger.Info("this shard has not joined the cluster yet", "error", err)
			}
		}
	}
}

// sendMissedEntries sends the next entries to each reporter that does not know this node's shard. It was down when the shard joined,
// and cannot fetch that record while the nodes that it knows are down.
func (c *Catalog) sendMissedEntries(ctx context.Context, o consensus.Observation) {
	const maxEntryCount = 16 // For one check.
	for _, report := range o.Reports {
		head := report.Position.Head
		node, isKnown := c.config.Topology.FindNode(report.Node)
		if !isKnown || report.ShardCount >= c.node.Shard || head.Index == 0 || !o.History.Contains(head) {
			continue
		}
		missed := o.History[head.Index:]
		for _, entry := range missed[:min(len(missed), maxEntryCount)] {
			if errors.Join(c.notifySelectedNodes(ctx, []topology.Node{node}, entry.Head, true)...) != nil {
				break
			}
		}
	}
}

// readFirstShardCount returns the number of shards that two nodes of shard 1 know, or 0.
func (c *Catalog) readFirstShardCount(ctx context.Context) int {
	var counts []int
	for _, node := range c.config.Topology.GetReplicas(1) {
		count := c.readShardCount(ctx, node.Name)
		if count != 0 && slices.Contains(counts, count) {
			return count
		}
		counts = append(counts, count)
	}
	return 0
}

// readShardCount returns the number of shards that a node knows, or 0 if it does not answer.
func (c *Catalog) readShardCount(ctx context.Context, nodeName string) int {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if report, err := c.requestReport(ctx, nodeName); err == nil {
		return report.ShardCount
	}
	return 0
}

// recordShards records the shards after knownCount, up to that of this node.
func (c *Catalog) recordShards(ctx context.Context, knownCount int) error {
	plan := func(state *ddl.State) []membership.Record {
		return membership.PlanShards(c.config.Topology, state.Nodes, knownCount, c.node.Shard)
	}
	for _, record := range plan(c.GetState()) {
		if c.readShardCount(ctx, record.Node.Name) == 0 {
			return fmt.Errorf("node %s does not answer at %s", record.Node.Name, record.Node.PeerAddress)
		}
	}
	return c.commitWithoutWaiting(ctx, nil, func(state *ddl.State) *ddl.Change {
		if records := plan(state); records != nil {
			return &ddl.Change{Summary: fmt.Sprintf("(the cluster has %d shards)", c.node.Shard), Nodes: records}
		}
		return nil
	})
}

// WaitForShards returns once two nodes of each of the first shardCount shards have this node's copy of the catalog.
func (c *Catalog) WaitForShards(ctx context.Context, shardCount int) error {
	if shards, err := c.publish(ctx, c.current.Load().history.GetHead(), shardCount); err != nil {
		return fmt.Errorf("fewer than two nodes answer in %s: %w", formatShards(shards), err)
	}
	return nil
}

// ReplaceNode records successor in place of the node of its name at retiredAddress, unless the catalog has that already.
// It returns once the other two nodes of its shard have installed the record.
func (c *Catalog) ReplaceNode(ctx context.Context, successor topology.Node, retiredAddress string) error {
	var planError error
	err := c.commitWithoutWaiting(ctx, ctx.Err, func(*ddl.State) *ddl.Change {
		present, _ := c.config.Topology.FindNode(successor.Name) // It follows from the state.
		if present == successor {
			return nil
		}
		if present.PeerAddress != retiredAddress {
			planError = errcode.New(errcode.BadArguments, "another command has replaced %s by a node at %s", present.Name, present.PeerAddress)
			return nil
		}
		return &ddl.Change{
			Summary: fmt.Sprintf("(%s at %s replaces %[1]s at %[3]s)", successor.Name, successor.PeerAddress, retiredAddress),
			Nodes:   []membership.Record{{ClusterID: c.config.Topology.ClusterID, Node: successor, RetiredAddress: retiredAddress}},
		}
	})
	if err != nil || planError != nil {
		return cmp.Or(err, planError)
	}
	return c.retry(ctx, time.Second, func(ctx context.Context) error {
		replicas := c.config.Topology.GetReplicas(successor.Shard)
		peers := slices.Delete(replicas[:], successor.Replica, successor.Replica+1)
		if err := errors.Join(c.notifySelectedNodes(ctx, peers, c.current.Load().history.GetHead(), true)...); err != nil {
			return newUnfinishedError("the replacement is in the catalog, but another node of its shard lacks it; repeat the command", nil, err)
		}
		return nil
	})
}
