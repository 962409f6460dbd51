package admin

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

func TestSimultaneousScrapesStartThreeCoordinatorChecksPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 20
		cluster := &topology.Topology{InitialShards: make([][topology.ReplicaCount]topology.Node, shardCount)}
		for index := range cluster.InitialShards {
			for replica := range topology.ReplicaCount {
				cluster.InitialShards[index][replica] = topology.Node{Name: fmt.Sprintf("s%dr%d", index+1, replica+1), Shard: index + 1, Replica: replica}
			}
		}
		var checkCount, hashCount atomic.Int64
		countCheck := func(_ context.Context, interval coordinator.HashInterval) []coordinator.MemberStatus {
			if checkCount.Add(1); interval != coordinator.NoHashes {
				hashCount.Add(1)
			}
			return nil
		}
		nodes := cluster.ListNodes()
		gauges := make([]coordinatorGauges, len(nodes))
		for second := range 2 * shardCount {
			for index, node := range nodes {
				if second == shardCount && !gauges[index].isUnavailable.Load() {
					t.Fatalf("%s has not reported the outage within %d s", node.Name, second)
				}
				gauges[index].startCheck(&Config{Topology: cluster, NodeName: node.Name, CheckCoordinators: countCheck})
			}
			synctest.Wait()
			if count := checkCount.Swap(0); count != topology.ReplicaCount {
				t.Fatalf("%d checks in second %d, expected %d", count, second, topology.ReplicaCount)
			}
			time.Sleep(time.Second)
			synctest.Wait()
		}
		if count := hashCount.Load(); count != 2*topology.ReplicaCount {
			t.Errorf("%d checks of two rounds can hash the databases, expected only those of one shard", count)
		}
	})
}
