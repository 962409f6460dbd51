package drill

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOpenLoopBoundsCallsAndCompletesLateOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConcurrency, dueCount = 4, 101
		start, stop, unblock := time.Now(), make(chan struct{}), make(chan struct{})
		var mutex sync.Mutex
		var indexes []int
		result := make(chan error)
		go func() {
			result <- runOpenLoop(t.Context(), start, time.Second, maxConcurrency, stop, func(_ context.Context, index int, scheduledTime time.Time) error {
				if expected := start.Add(time.Duration(index) * time.Second); !scheduledTime.Equal(expected) {
					t.Errorf("call %d is scheduled for %v, expected %v", index, scheduledTime, expected)
				}
				mutex.Lock()
				indexes = append(indexes, index)
				mutex.Unlock()
				<-unblock
				return nil
			})
		}()
		time.Sleep(dueCount*time.Second - time.Millisecond)
		close(stop)
		time.Sleep(time.Minute)
		synctest.Wait()
		if len(indexes) != maxConcurrency {
			t.Errorf("%d calls have started while none has returned, expected %d", len(indexes), maxConcurrency)
		}
		close(unblock)
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		slices.Sort(indexes)
		if len(indexes) != dueCount || len(slices.Compact(indexes)) != dueCount || indexes[dueCount-1] != dueCount-1 {
			t.Errorf("calls %v, expected each of the %d that were due at the stop once", indexes, dueCount)
		}
	})
}
