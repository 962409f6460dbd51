package engine

import (
	"errors"
	"testing"
)

func TestRepeatOfFailedAttemptDoesNotKeepDuty(t *testing.T) {
	e, duty := &Engine{}, longDuty{deletesDuty, "table"}
	defer e.beginDuty(duty)()
	for _, lastResult := range []error{nil, errors.New("no link"), nil} {
		e.recordDutyResult(duty, lastResult)
		if isRunning, err := e.handleIsDutyRunning(t.Context(), &duty); err != nil || *isRunning != (lastResult == nil) {
			t.Errorf("after the result %v: isRunning %t, error %v", lastResult, *isRunning, err)
		}
	}
}

func TestConcurrentViewWritesFollowMemory(t *testing.T) {
	for memoryMiB, expected := range map[int64]int64{128: 1, 384: 2, 2048: 10, 1 << 16: maximumConcurrentViews} {
		if actual := countViewWriteSlots(memoryMiB << 20 / 3); actual != expected {
			t.Errorf("%d slots with %d MiB, expected %d", actual, memoryMiB, expected)
		}
	}
}
