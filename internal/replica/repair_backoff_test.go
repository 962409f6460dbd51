package replica

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

func TestOnlyRepeatedRepairIsDelayed(t *testing.T) {
	var backoff repairBackoff
	file, other := inventory.File{Partition: "all", Min: 1, Max: 1}, inventory.File{Partition: "all", Min: 2, Max: 2}
	ranges, now := []inventory.RequestedRange{{Range: file.GetRange()}, {Range: other.GetRange()}}, time.Now()
	for range 2 {
		for _, expectedSeconds := range []float64{0, 2, 4, 8, 16, 32, 60, 60} {
			backoff.recordLoss(file, now)
			delay, sharedDelay := backoff.getDelay(ranges[:1], now), backoff.getDelay(ranges, now)
			if delay.Seconds() != expectedSeconds || sharedDelay != 0 {
				t.Fatalf("delay %v, and %v with another part; expected %v s and 0", delay, sharedDelay, expectedSeconds)
			}
			now = now.Add(delay)
		}
		now = now.Add(repairRecordLifetime + time.Second)
	}
}
