package replica

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

func TestFailedMergesRunAfterTheOthers(t *testing.T) {
	a := newActivities()
	var merges []inventory.Merge
	for sizeBytes := range uint64(4) {
		merges = append(merges, inventory.Merge{Target: inventory.File{Min: sizeBytes}, SizeBytes: sizeBytes})
	}
	a.mergeFailures[merges[0].Target], a.mergeFailures[merges[1].Target] = failure{time: time.Unix(2, 0)}, failure{time: time.Unix(1, 0)}
	a.sortMerges(merges)
	for index, expectedBytes := range []uint64{2, 3, 1, 0} {
		if merges[index].SizeBytes != expectedBytes {
			t.Errorf("merge %d has %d bytes, expected %d", index, merges[index].SizeBytes, expectedBytes)
		}
	}
}
