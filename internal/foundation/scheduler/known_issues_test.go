package scheduler

import (
	"errors"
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
