package cores

import (
	"testing"

	"golang.org/x/sys/unix"
)

func getNiceValue(t *testing.T) int {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Errorf("read the attributes of the thread: %v", err)
		return 0
	}
	return int(attributes.Nice)
}

func TestRunLowersOnlyItsOwnThread(t *testing.T) {
	processValue := getNiceValue(t)
	for range 3 { // Later rounds reuse the threads.
		for _, priority := range []Priority{IdlePriority, ForegroundPriority, BulkPriority, BackgroundPriority} {
			var taskValue int
			childValues := make(chan int, 1)
			Run(priority, func() {
				taskValue = getNiceValue(t)
				go func() { childValues <- getNiceValue(t) }()
			})
			if expected := min(processValue+int(priority), 19); taskValue != expected {
				t.Errorf("priority %d: the task has nice value %d, expected %d", priority, taskValue, expected)
			}
			if childValue, callerValue := <-childValues, getNiceValue(t); childValue != processValue || callerValue != processValue {
				t.Errorf("priority %d: a new goroutine has nice value %d and the caller %d, expected %d", priority, childValue, callerValue, processValue)
			}
		}
	}
}
