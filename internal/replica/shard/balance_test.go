package shard

import (
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

func TestChooseShard(t *testing.T) {
	const fastLatency, slowLatency = 10 * time.Millisecond, time.Second
	healthy := shardHealth{latency: fastLatency}
	slow, failed := shardHealth{latency: slowLatency}, shardHealth{latency: fastLatency, hasFailed: true}
	full := shardHealth{latency: fastLatency, load: replication.Load{IsNearlyFull: true}}
	behind := shardHealth{latency: fastLatency, load: replication.Load{MergeDelay: time.Second}}
	for name, c := range map[string]struct {
		shards           [3]shardHealth // The node is in the first.
		closed, expected []int
	}{
		"all healthy":           {shards: [3]shardHealth{healthy, healthy, healthy}, expected: []int{1}},
		"own closed":            {shards: [3]shardHealth{healthy, healthy, healthy}, closed: []int{1}, expected: []int{2, 3}},
		"own failed":            {shards: [3]shardHealth{failed, full, healthy}, expected: []int{3}},
		"own slow":              {shards: [3]shardHealth{slow, healthy, failed}, expected: []int{2}},
		"own in its backoff":    {shards: [3]shardHealth{{backoff: time.Hour, recoveredAt: time.Now()}, healthy, failed}, expected: []int{2}},
		"own nearly full":       {shards: [3]shardHealth{full, behind, full}, expected: []int{2}},
		"own merges behind":     {shards: [3]shardHealth{behind, healthy, healthy}, expected: []int{2, 3}},
		"all slow":              {shards: [3]shardHealth{slow, slow, slow}, expected: []int{1}},
		"all merges behind":     {shards: [3]shardHealth{behind, behind, behind}, expected: []int{1}},
		"all nearly full":       {shards: [3]shardHealth{full, full, full}, expected: []int{1}},
		"only a full one works": {shards: [3]shardHealth{failed, full, failed}, expected: []int{2}},
		"open ones have failed": {shards: [3]shardHealth{healthy, failed, healthy}, closed: []int{1, 3}, expected: []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			client, table := &Client{}, &schema.Table{UUID: "table", ShardCount: len(c.shards), ClosedShards: c.closed}
			client.SetLocalReplica(topology.Node{Shard: 1}, nil)
			health := client.getHealth(table.UUID)
			var chosen []int
			for range 200 {
				for index, state := range c.shards {
					state.isProbing, state.reportedAt = true, time.Now()
					health.shards[index+1] = &state
				}
				health.choice = shardChoice{}
				chosen = append(chosen, client.ChooseShard(table))
			}
			if actual := slices.Compact(slices.Sorted(slices.Values(chosen))); !slices.Equal(actual, c.expected) {
				t.Errorf("chosen shards %v, expected %v", actual, c.expected)
			}
		})
	}
}

func TestOutageOfManyShardsMovesNoInsert(t *testing.T) {
	client, table := &Client{}, &schema.Table{UUID: "table", ShardCount: 100}
	client.SetLocalReplica(topology.Node{Shard: 1}, nil)
	health := client.getHealth(table.UUID)
	for health.probedCount < maxProbedCount {
		health.probedCount++
		health.shards[health.probedCount] = &shardHealth{hasFailed: true, isProbing: true}
	}
	health.recordEntry(table.ShardCount, false, 0)
	if health.isAvoided(table.ShardCount) || health.probedCount != maxProbedCount {
		t.Errorf("%d shards are probed, expected %d", health.probedCount, maxProbedCount)
	}
	if first, next := client.ChooseShard(table), client.chooseOtherShard(table, []int{1}); first != 1 || next != 0 {
		t.Errorf("an insert tries shards %d and %d, expected only shard 1", first, next)
	}
}
