package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestSpreadReplicasFailsOnlyIfZoneIsTooLarge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount, zoneCount := rapid.IntRange(1, 8).Draw(t, "shardCount"), rapid.IntRange(3, 9).Draw(t, "zoneCount")
		var machines []Machine
		sizes, largestSize := map[string]int{}, 0
		for index := range 3 * shardCount {
			zone := fmt.Sprint("z", (index+rapid.IntRange(0, 2).Draw(t, "offset"))%zoneCount)
			machines = append(machines, Machine{Host: fmt.Sprintf("db%02d", index), Zone: zone})
			sizes[zone]++
			largestSize = max(largestSize, sizes[zone])
		}
		ordered, err := SpreadReplicas(machines)
		if (err != nil) != (largestSize > shardCount) {
			t.Fatalf("error %v for zone sizes %v and %d shards", err, sizes, shardCount)
		}
		for shard := range slices.Chunk(ordered, 3) {
			if len(groupByZone(shard)) != 3 {
				t.Fatalf("shard %v, expected three zones", shard)
			}
		}
		slices.SortFunc(ordered, func(a, b Machine) int { return strings.Compare(a.Host, b.Host) })
		if err == nil && !slices.Equal(ordered, machines) {
			t.Fatalf("machines %v, expected %v", ordered, machines)
		}
	})
}

func TestReplicaIndexIsOneOfThreeZones(t *testing.T) {
	ordered, err := SpreadReplicas(ParseMachines(strings.Split("1@a, 2@a,3@b,4@c,5@c,6 @ b", ",")))
	require.NoError(t, err)
	if difference := cmp.Diff("[{1 a} {3 b} {4 c} {2 a} {6 b} {5 c}]", fmt.Sprint(ordered)); difference != "" {
		t.Error(difference)
	}
}

func TestSpreadCoordinatorsTakesZonesInTurn(t *testing.T) {
	selected := SpreadCoordinators(ParseMachines(strings.Fields("1@a 2@a 3@a 4@b 5@b 6@b 7@c")), 5)
	if difference := cmp.Diff("[{1 a} {4 b} {7 c} {2 a} {5 b}]", fmt.Sprint(selected)); difference != "" {
		t.Error(difference)
	}
}

// buildZonedConfig takes one letter for the zone of each process, or a space for none.
func buildZonedConfig(nodeZones, coordinatorZones string) *Config {
	cluster := New("")
	for index, zone := range nodeZones {
		cluster.AppendNode(fmt.Sprint("127.0.0.", index+1)).Zone = strings.TrimSpace(string(zone))
	}
	for index, zone := range coordinatorZones {
		cluster.AppendCoordinator(fmt.Sprint("127.0.0.", index+1)).Zone = strings.TrimSpace(string(zone))
	}
	return cluster
}

func TestZoneRisksNameProcesses(t *testing.T) {
	for _, test := range []struct {
		nodeZones, coordinatorZones string
		expected                    []string
	}{
		{"   ", " ", nil},
		{"abccab", "abcab", nil},
		{"abcbab", "abc", []string{"the loss of zone b, which has s2r1 and s2r3, leaves shard 2 without a quorum"}},
		{"abc", "abca", []string{"the loss of zone a, which has c1 and c4, leaves the coordinators without a quorum"}},
	} {
		cluster := buildZonedConfig(test.nodeZones, test.coordinatorZones)
		require.NoError(t, cluster.Validate())
		if difference := cmp.Diff(test.expected, cluster.DescribeZoneRisks()); difference != "" {
			t.Errorf("zones %q and %q: %s", test.nodeZones, test.coordinatorZones, difference)
		}
	}
}

func TestInconsistentZonesAreRefused(t *testing.T) {
	require.Contains(t, fmt.Sprint(buildZonedConfig("ab ", "a").Validate()), "nodes[2].zone: is required")
	require.Contains(t, fmt.Sprint(buildZonedConfig("abc", "/").Validate()), `coordinators[0].zone: value "/"`)
	cluster := buildZonedConfig("abc", "b")
	cluster.Nodes[0].Host, cluster.Coordinators[0].Host = "db1", "db1"
	require.Contains(t, fmt.Sprint(cluster.Validate()), `coordinators[0].zone: value "b", but another process on host db1 has zone "a"`)
}
