package crash

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func (r *recorder) requirePackCount(index, expectedCount int) {
	r.t.Helper()
	r.Sync()
	names, err := r.Replicas[index].Disk.List(shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID + "/parts")
	require.NoError(r.t, err)
	if strings.Count(strings.Join(names, " "), ".pack") != expectedCount {
		r.t.Fatalf("files %q, expected %d packs", names, expectedCount)
	}
}

func TestCrashDuringPackedInsert(t *testing.T) {
	runScenario(t, scenario{minPackedParts: 2, run: func(r *recorder, roles []int) {
		r.Stop(roles[2])
		r.insert(0)
		r.record(roles[:2], func() { r.insert(1) })
		r.requirePackCount(roles[0], 2)
	}})
}

// After a crash, the dropped parts and the merged sources return from the packs.
func TestCrashDuringDropAndMergeOfPackedParts(t *testing.T) {
	runScenario(t, scenario{minPackedParts: 2, run: func(r *recorder, roles []int) {
		r.Stop(roles[2])
		r.insert(0, 1)
		r.requirePackCount(roles[1], 2)
		r.record(roles[1:2], func() {
			r.dropPartition("0")
			r.Optimize()
			r.waitForFileCount(roles[:2], 1)
		})
	}})
}

func TestCrashDuringSalvageOfPackedParts(t *testing.T) {
	runScenario(t, scenario{minPackedParts: 2, run: runSalvage})
}
