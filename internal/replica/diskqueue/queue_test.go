package diskqueue

import (
	"context"
	"errors"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCallsRunInOrderUntilFirstError(t *testing.T) {
	var ran []int
	var reported []error
	expectedError := errors.New("injected")
	queue := &Queue{OnError: func(err error) { reported = append(reported, err) }}
	enqueueCall := func(number int, err error) {
		queue.Enqueue(func() error { ran = append(ran, number); return err })
	}
	enqueueCall(1, nil)
	enqueueCall(2, nil)
	require.NoError(t, queue.Flush(t.Context()))
	enqueueCall(3, expectedError)
	enqueueCall(4, nil)
	err := queue.Flush(t.Context())
	enqueueCall(5, nil)
	if laterError := queue.Flush(t.Context()); !errors.Is(err, expectedError) || !errors.Is(laterError, expectedError) || len(reported) != 1 {
		t.Errorf("errors %v and %v after %d reports, expected %v twice after 1", err, laterError, len(reported), expectedError)
	}
	if expected := []int{1, 2, 3}; !slices.Equal(ran, expected) {
		t.Errorf("calls %v have run, expected %v", ran, expected)
	}
}

func TestFullQueueBlocksWaitForCapacity(t *testing.T) {
	queue, started, resumed := &Queue{}, make(chan struct{}), make(chan struct{})
	queue.Enqueue(func() error { close(started); <-resumed; return nil })
	<-started
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxCallCount {
		require.NoError(t, queue.WaitForCapacity(canceled))
		queue.Enqueue(func() error { return nil })
	}
	if err := queue.WaitForCapacity(canceled); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v with %d calls, expected %v", err, maxCallCount, context.Canceled)
	}
	close(resumed)
	require.NoError(t, queue.WaitForCapacity(t.Context()))
}
