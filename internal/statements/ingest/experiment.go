package ingest

import (
	"os"
	"time"
)

var isRotating = os.Getenv("LS_ROTATE") != ""

func (c *combiner) getExperimentDelay(key queueKey, q *queue) time.Duration {
	delay := q.getStartDelay(key.lane)
	if !key.lane.isBulk || q.sizeBytes >= key.lane.maxBatchBytes {
		return delay
	}
	age := time.Since(q.requests[0].queueTime)
	variant := GetVariant()
	if variant != 0 && variant != 2 && age < time.Second && c.isSaturated() {
		return 10 * time.Millisecond
	}
	if variant == 4 && delay > 0 {
		if c.getDemand() < 0.75 {
			return min(delay, 50*time.Millisecond-age)
		}
		return min(delay, 10*time.Millisecond)
	}
	return delay
}

// GetVariant changes each 10 s, in a mirrored order, so that all variants meet the same machines.
func GetVariant() int {
	if !isRotating {
		return 0
	}
	return []int{0, 1, 2, 3, 4, 4, 3, 2, 1, 0}[time.Now().Unix()/10%10]
}
