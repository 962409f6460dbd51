package admin

import (
	"context"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/config/coordinator"
)

// coordinatorCheckIntervalPerShard limits the scrapes of a cluster of any size to three checks of etcd a second.
const coordinatorCheckIntervalPerShard = time.Second

// coordinatorGauges holds the result of the last check of the coordinators, so that a scrape never waits for etcd.
type coordinatorGauges struct {
	isCheckRecent atomic.Bool
	failingCount  atomic.Int64
	isUnavailable atomic.Bool
}

// coordinatorState is global, as the Prometheus registry is.
var coordinatorState coordinatorGauges

// startCheck updates the gauges in the background, unless a check is pending or recent. Each shard has its own offset in the
// interval, because all nodes can be scraped at once, and a check dials every member. Only the nodes of shard 1
// compare hashes, whose cost must not grow with the number of nodes.
func (g *coordinatorGauges) startCheck(config *Config) {
	if g.isCheckRecent.Swap(true) {
		return
	}
	node, _ := config.Topology.FindNode(config.NodeName)
	interval := time.Duration(config.Topology.GetShardCount()) * coordinatorCheckIntervalPerShard
	offset := time.Duration(node.Shard-1) * coordinatorCheckIntervalPerShard
	hashInterval := coordinator.NoHashes
	if node.Shard == 1 {
		hashInterval = coordinator.BackgroundHashes
	}
	time.AfterFunc(offset, func() {
		failingCount, hasQuorum := int64(0), false
		for _, member := range config.CheckCoordinators(context.Background(), hashInterval) {
			hasQuorum = hasQuorum || member.HasQuorum
			if member.Error != "" || member.IsDivergent {
				failingCount++
			}
		}
		g.failingCount.Store(failingCount)
		g.isUnavailable.Store(!hasQuorum)
		time.AfterFunc(interval-offset, func() { g.isCheckRecent.Store(false) })
	})
}
