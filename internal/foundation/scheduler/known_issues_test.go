package scheduler

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

// HANG-711. The lookup needs 5 ms of a slot, so it should end within a few time slices.
func TestExpectedFailureLookupWaitsForManyLongQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		startLongQueries(t, s, longQueryFactor*minActiveQueries, 0)
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		if err := runQuery(t.Context(), s, startTime, 0, 5*time.Millisecond, 0); !errors.Is(err, ErrOverloaded) {
			t.Errorf("the lookup ended after %v with error %v, expected %v", time.Since(startTime), err, ErrOverloaded)
		}
	})
}

// HANG-711. Queries of 2 s arrive at four times the capacity. It is correct that 50 to 66 of the 200 are answered, and all others refused before their timeout.
func TestExpectedFailureOnsetOfOverloadExceedsTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := longQueryLoad{slotCount: 1, slotTime: 2 * time.Second, factor: 4}
		if answeredCount, timeoutCount := load.sendQueries(t, 0, 100*time.Second); answeredCount >= 50 || timeoutCount == 0 {
			t.Errorf("%d answers and %d timeouts, expected fewer than 50 and some", answeredCount, timeoutCount)
		}
	})
}

// HANG-720. A fragment holds a slot for 1 s on the slowest of four shards, beside a backfill. It is correct that each admitted query
// ends within the 15 s of its client, and that the threshold ends within 5 s of the flood.
func TestExpectedFailureFloodBesideBackfillExceedsTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startSimulation(t, 4, time.Second, true)
		defer m.queries.Wait()
		m.sendQueries(0.3, 10*time.Second)
		m.sendQueries(1000, 25*time.Second)
		time.Sleep(5 * time.Second)
		threshold := m.nodes[0].GetThreshold()
		m.queries.Wait()
		if latency := slices.Max(m.latencies); latency <= 15*time.Second || threshold == 0 {
			t.Errorf("the longest latency is %v and the threshold %v, expected over 15 s and above 0", latency, threshold)
		}
	})
}
