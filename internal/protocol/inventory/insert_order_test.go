package inventory_test

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The inserts have the indexes 2 to 7. Those at 2 and 3 lack a timing, so they can be replays, and that at 5 has rows in two partitions.
func TestInsertOrderCountsEachLaterInsertOnce(t *testing.T) {
	untimed := inventory.InsertTiming{PartitionCount: 1}
	createTiming := func(index uint64, partitionCount uint32) inventory.InsertTiming {
		return inventory.InsertTiming{ReservedIndex: index - 1, ClockSeconds: 10 * index, PartitionCount: partitionCount}
	}
	files := []struct {
		inventory.File
		timings        []inventory.InsertTiming
		expectedClocks []manifest.InsertClock
	}{
		{inventory.File{Partition: "a", Min: 2, Max: 3}, []inventory.InsertTiming{untimed, untimed},
			[]manifest.InsertClock{{Seconds: 40, Count: 96}, {Seconds: 40, Count: 96}}},
		{inventory.File{Partition: "b", Min: 4, Max: 7}, []inventory.InsertTiming{createTiming(4, 1), createTiming(5, 2), createTiming(7, 1)},
			[]manifest.InsertClock{{Seconds: 40, Count: 97}, {Seconds: 50, Count: 98}, {Seconds: 70, Count: 100}}},
		{inventory.File{Partition: "c", Min: 5, Max: 6}, []inventory.InsertTiming{createTiming(5, 2), createTiming(6, 1)},
			[]manifest.InsertClock{{Seconds: 50, Count: 98}, {Seconds: 60, Count: 99}}},
	}
	var order inventory.InsertOrder
	for _, file := range files {
		for _, timing := range file.timings {
			order.Add(file.File, timing)
		}
	}
	order.AccumulateCounts()
	for _, file := range files {
		if clocks := order.ComputeClocks(file.File, file.timings, manifest.InsertClock{Seconds: 70, Count: 100}); !slices.Equal(clocks, file.expectedClocks) {
			t.Errorf("partition %s: clocks %v, expected %v", file.Partition, clocks, file.expectedClocks)
		}
	}
}
