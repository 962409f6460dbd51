package membership

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

func makeShard(shard int) (replicas [topology.ReplicaCount]topology.Node) {
	for replica := range replicas {
		name := fmt.Sprintf("s%dr%d", shard, replica+1)
		replicas[replica] = topology.Node{Name: name, Shard: shard, Replica: replica, PeerAddress: name + ":0"}
	}
	return replicas
}

func makeFile(clusterID string, shards ...[topology.ReplicaCount]topology.Node) *topology.Topology {
	return &topology.Topology{ClusterID: clusterID, InitialShards: slices.Clone(shards)}
}

// Shards are added and nodes replaced, also by nodes at earlier addresses. Each file is from one moment of that history.
func TestEveryEarlierFileResolvesToPresentMembers(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		present := makeFile("id", makeShard(1))
		files, usedAddresses := []*topology.Topology{present.Clone()}, map[topology.Node]bool{}
		var records []Record
		for range 12 {
			if shardCount := present.GetShardCount(); random.IntN(4) == 0 {
				present.InitialShards = append(present.InitialShards, makeShard(shardCount+1))
				records = append(records, PlanShards(present, records, 1, shardCount+1)...)
			} else {
				node := &present.InitialShards[random.IntN(shardCount)][random.IntN(2)]
				replaced := *node
				if node.PeerAddress = fmt.Sprint(node.Name, ":", random.IntN(4)); *node != replaced {
					records, usedAddresses[replaced] = append(records, Record{ClusterID: "id", Node: *node, RetiredAddress: replaced.PeerAddress}), true
				}
			}
			files = append(files, present.Clone())
			for index, file := range files {
				members := Resolve(file, records)
				if !reflect.DeepEqual(members.Shards, present.InitialShards) {
					t.Fatalf("seed %d: file %d gives %v, expected %v", seed, index, members.Shards, present.InitialShards)
				}
				for earlier := range usedAddresses {
					current, _ := present.FindNode(earlier.Name)
					hasOtherKey := GetRegistrationName(members, current) != earlier.Name && GetRegistrationName(members, current) != earlier.Name+"@"+earlier.PeerAddress
					if isRetired := earlier != current; members.IsRetired(earlier) != isRetired || isRetired && !hasOtherKey {
						t.Fatalf("seed %d: file %d has the retired addresses %v, and the node at %s expected retired = %t", seed, index, members.RetiredAddresses, earlier.PeerAddress, isRetired)
					}
				}
			}
		}
	}
}

func TestFileDecidesOtherAddresses(t *testing.T) {
	successor := makeShard(1)[0]
	successor.PeerAddress = "successor:0"
	records := append(PlanShards(makeFile("id", makeShard(1), makeShard(2)), nil, 1, 2), Record{ClusterID: "id", Node: successor, RetiredAddress: "s1r1:0"})
	moved := makeFile("id", makeShard(1), makeShard(2))
	moved.InitialShards[0][0].PeerAddress, moved.InitialShards[1][2].PeerAddress = "moved:1", "moved:2"
	for name, file := range map[string]*topology.Topology{"moved nodes": moved, "a clone": makeFile("id@clone", makeShard(1))} {
		if actual := Resolve(file, records).Shards; !reflect.DeepEqual(actual, file.InitialShards) {
			t.Errorf("%s: shards %v, expected those of the file", name, actual)
		}
	}
	gapRecords := PlanShards(makeFile("id", makeShard(1), makeShard(2), makeShard(3)), nil, 2, 3)
	if actual := Resolve(makeFile("id", makeShard(1)), gapRecords).Shards; len(actual) != 1 {
		t.Errorf("shards %v, expected none after the unknown shard 2", actual)
	}
}
