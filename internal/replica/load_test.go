package replica

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

func TestBusyReplicaSelectsMuchFasterOne(t *testing.T) {
	createLoad := func(mergeTime, demand float32) load {
		return load{MergeTime: mergeTime, Demand: demand, IsInSync: true}
	}
	for _, test := range []struct {
		name     string
		loads    [topology.ReplicaCount]load
		expected int
	}{
		{"equal", [...]load{createLoad(4, 1), createLoad(4, 1), createLoad(4, 1)}, 0},
		{"slightly slower", [...]load{createLoad(5, 1), createLoad(4, 1), createLoad(4, 1)}, 0},
		{"much slower", [...]load{createLoad(20, 1), createLoad(8, 1), createLoad(4, 1)}, 2},
		{"much slower, but idle", [...]load{createLoad(20, 0.1), createLoad(4, 0), createLoad(4, 0)}, 0},
		{"the faster one has a queue", [...]load{createLoad(20, 1), createLoad(8, 1), createLoad(4, 9)}, 1},
		{"equal speed and a queue", [...]load{createLoad(4, 3), createLoad(4, 0.5), createLoad(4, 3)}, 1},
		{"the faster one lags", [...]load{createLoad(20, 1), {MergeTime: 4}, createLoad(20, 1)}, 0},
		{"no merges on the others", [...]load{createLoad(20, 1), createLoad(0, 0), {}}, 0},
		{"no merges on this one", [...]load{createLoad(0, 1), createLoad(4, 0), createLoad(4, 0)}, 0},
	} {
		if actual := selectFasterReplica(test.loads, 0); actual != test.expected {
			t.Errorf("%s: selected replica %d, expected %d", test.name, actual, test.expected)
		}
	}
}
