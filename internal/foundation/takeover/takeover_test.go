package takeover

import (
	"fmt"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

func TestClusterRanksAlternateShards(t *testing.T) {
	for shardCount, expected := range map[int]string{1: "[[0 1 2]]", 2: "[[0 2 4] [1 3 5]]", 6: "[[0 5 10] [1 6 11] [2 7 12] [3 8 13] [4 9 14] [-1 -1 -1]]"} {
		nodes := &topology.Topology{InitialShards: make([][topology.ReplicaCount]topology.Node, shardCount)}
		ranks := make([][topology.ReplicaCount]Rank, shardCount)
		for index := range shardCount * topology.ReplicaCount {
			nodes.InitialShards[index/topology.ReplicaCount][index%topology.ReplicaCount].Name = fmt.Sprint(index)
		}
		for index := range shardCount * topology.ReplicaCount {
			ranks[index/topology.ReplicaCount][index%topology.ReplicaCount] = GetClusterRank(nodes, fmt.Sprint(index))
		}
		if actual := fmt.Sprint(ranks); actual != expected {
			t.Errorf("%d shards: ranks %s, expected %s", shardCount, actual, expected)
		}
	}
}

func TestFollowersActInOrderWhileDutyStalls(t *testing.T) {
	var clock Clock[int]
	startTime := time.Unix(1, 0)
	for _, step := range []struct {
		seconds, progress, leader int
		isRestarted               bool
		expected                  string
	}{
		{0, 0, 1, false, "1"}, {9, 0, 1, false, "1"}, {10, 0, 1, false, "12"}, {20, 0, 1, false, "012"}, {20, 0, -1, false, ""},
		{21, 7, 2, false, "2"}, {31, 7, 2, false, "02"}, {50, 7, 2, true, "2"},
	} {
		now, actual := startTime.Add(time.Duration(step.seconds)*time.Second), ""
		if step.isRestarted {
			clock.Restart(now)
		}
		for replica := range topology.ReplicaCount {
			if GetShardRank(replica, step.leader).IsDue(clock.Observe(step.progress, now), 10*time.Second) {
				actual += fmt.Sprint(replica)
			}
		}
		if actual != step.expected {
			t.Errorf("%+v: the replicas %q act", step, actual)
		}
	}
}
