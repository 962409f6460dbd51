package topology

import (
	"strings"
	"testing"
)

// buildTopology takes the one-letter names of each shard's nodes, separated by spaces.
func buildTopology(clusterID, names, address string) *Topology {
	var shards [][ReplicaCount]Node
	for index, shardNames := range strings.Fields(names) {
		shards = append(shards, [ReplicaCount]Node{})
		for replica, name := range shardNames {
			shards[index][replica] = Node{Name: string(name), Shard: index + 1, Replica: replica, PeerAddress: address}
		}
	}
	return New("main", clusterID, shards)
}

func TestUpdateTakesOnlyAppendedShards(t *testing.T) {
	for _, test := range []struct {
		clusterID, names, expectedNames, expectedAddress string
		isRefused                                        bool
	}{
		{"own", "abc def", "abcdef", "new", false},
		{"own", "abc def ghi", "abcdefghi", "new", false},
		{"own", "abc", "abcdef", "new", true},
		{"own", "bac def ghi", "abcdef", "new", true},
		{"own", "abc ghi def", "abcdef", "new", true},
		{"own", "abc dex ghi", "abcdef", "new", true},
		{"other", "abc def ghi", "abcdef", "old", true},
	} {
		current := buildTopology("own", "abc def", "old")
		earlier := current.Clone()
		err := current.Update(buildTopology(test.clusterID, test.names, "new"))
		names := ""
		for _, node := range current.ListNodes() {
			names += node.Name
		}
		if address := current.GetReplicas(1)[0].PeerAddress; (err != nil) != test.isRefused || names != test.expectedNames || address != test.expectedAddress {
			t.Errorf("%+v: nodes %s at address %s, error %v", test, names, address, err)
		}
		if earlier.CountShards() != 2 || earlier.GetReplicas(1)[0].PeerAddress != "old" {
			t.Errorf("%+v: the clone has changed to %v", test, earlier.GetShards())
		}
	}
}
