package bufferstack

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStackReusesNewestBufferAndDropsIdleOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stack := Stack[int]{IdleTimeout: time.Second}
		checkNext := func(expected int) {
			t.Helper()
			if actual := *stack.Get(); actual != expected {
				t.Fatalf("Get returned %d, expected %d", actual, expected)
			}
		}
		for range 2 { // The timer starts again after the stack was empty.
			for value := 1; value <= 3; value++ {
				stack.Put(new(value))
				time.Sleep(400 * time.Millisecond)
			}
			checkNext(3)
			checkNext(2)
			checkNext(0)
			stack.Put(new(4))
			time.Sleep(2 * time.Second)
			checkNext(0)
		}
	})
}
