package replica

import (
	"errors"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestWorkIsListedFromSecondFailureUntilSuccess(t *testing.T) {
	var failures workFailures
	work, cause := Work{Effect: "it cannot advance", Action: "Wait."}, errors.New("no space")
	listed := []shard.WorkFailure{{Description: "it cannot advance: no space", Action: "Wait."}}
	for index, step := range []struct {
		err      error
		expected []shard.WorkFailure
	}{{cause, nil}, {nil, nil}, {cause, nil}, {cause, listed}, {cause, listed}, {nil, nil}} {
		failures.record(work, step.err)
		if actual := failures.list(); !slices.Equal(actual, step.expected) {
			t.Errorf("after attempt %d: %v, expected %v", index, actual, step.expected)
		}
	}
}
