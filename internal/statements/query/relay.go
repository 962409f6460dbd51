package query

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file reads many shards through a tree. The coordinator divides n shards into about √n groups. A node of each group,
// its relay, coordinates the fragment there and returns the combined result. So no node needs more than 2√n connections.
// The shards of a relay that fails are read directly, which keeps the meaning of every error.

const (
	defaultMaximumDirectShards = 48
	// maximumRelayedStateBytes bounds the partitioned states of a shard that a relay reads. Larger ones need the exchange.
	maximumRelayedStateBytes = 16 << 20
)

func (d *distribution) canUseRelays() bool {
	return len(d.shardIndexes) > d.maximumDirectShards && d.fragment.Source.Table != nil && d.fragment.Source.Scope == plan.OneReplicaPerShard &&
		!d.isStreamed && d.sharedReads == nil && d.config.FormatVersion.Get() >= clusterformat.Version4
}

// readThroughRelays returns the targets that must still be read directly.
func (d *distribution) readThroughRelays(ctx context.Context) ([]*target, error) {
	tree := &distribution{execution: d.execution, fragment: d.fragment, data: d.data, combination: d.combination, queueCheck: d.queueCheck}
	var relays []*target
	for group := range slices.Chunk(d.shardIndexes, int(math.Ceil(math.Sqrt(float64(len(d.shardIndexes)))))) {
		// Each shard has its own choice of relays, so that their work is spread evenly. It is the relay of its own group.
		relayShard := group[(d.node.Shard-1-group[0]+len(group)*len(d.shardIndexes))%len(group)]
		name := fmt.Sprintf("shards %d to %d", group[0]+1, group[len(group)-1]+1)
		relay := tree.newTarget(name, name, d.orderReplicas(d.config.Topology.ListShards()[relayShard])...)
		relay.relayedShards, relay.candidates = group, slices.DeleteFunc(relay.candidates, func(c candidate) bool { return c.isFallback })
		relays = append(relays, relay)
	}
	if err := tree.runTargets(ctx, relays); err != nil {
		return nil, err
	}
	var remaining []*target
	for _, relay := range relays {
		if relay.isDelivered {
			d.hasRelayedResult = true
			continue
		}
		shardCount := uint64(len(relay.relayedShards))
		for _, index := range relay.relayedShards {
			t := d.newShardTarget(index)
			t.readRows, t.readBytes = relay.readRows/shardCount, relay.readBytes/shardCount // The statement has been charged for them.
			remaining = append(remaining, t)
		}
	}
	return remaining, nil
}

// canReadDirectly reports whether t is a relay that has ended with err, and whose shards can still answer.
func (t *target) canReadDirectly(ctx context.Context, err error) bool {
	return t.relayedShards != nil && !t.isDelivered && ctx.Err() == nil && !errcode.IsPermanent(err) &&
		(errcode.Is(err, errcode.Aborted) || isReplicaFailure(err))
}

// runRelay is run for a fragment with RelayedShards.
func (r *fragmentRun) runRelay(ctx context.Context, emit func(*column.Block, []column.Field) error) (*operator.Aggregation, error) {
	x := &execution{Executor: r.executor, session: r.fragment.Session, environment: r.environment, counters: &r.counters, task: r.task}
	x.trackedMemory = r.environment.Memory
	d, fields, err := x.newDistribution(ctx, r.fragment.Source, r.fragment.Steps)
	if err != nil {
		return nil, err
	}
	if shardCount := x.config.Topology.GetShardCount(); slices.Max(r.fragment.RelayedShards) >= shardCount {
		return nil, errcode.New(errcode.AllConnectionTriesFailed, "node %s knows only %d shards", x.node.Name, shardCount)
	}
	d.fragment.MaximumStateBytes, d.queueCheck = maximumRelayedStateBytes, &queueCheck{}
	var mutex sync.Mutex
	d.newConsumer = func() operator.Consumer {
		return func(block *column.Block) error {
			mutex.Lock()
			defer mutex.Unlock()
			return emit(block, fields)
		}
	}
	if err := d.runTargets(ctx, column.MapSlice(r.fragment.RelayedShards, d.newShardTarget)); err != nil {
		if !errcode.IsPermanent(err) && isReplicaFailure(err) { // Another relay would only repeat the failover.
			err = errcode.New(errcode.Aborted, "%w", err)
		}
		return nil, err
	}
	r.isStale.Store(x.getStatistics().Stale)
	r.queueReport.Store(d.queueCheck.copyReport())
	return d.aggregation, nil
}
