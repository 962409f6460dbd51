package kafka

import (
	"testing"
	"time"
)

func TestTimeToCurrentFollowsShrinkingLag(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		earlierLag      uint64
		isPaused        bool
		expectedSeconds float64
	}{{1500, false, 20}, {1000, false, -1}, {500, false, -1}, {1500, true, -1}} {
		p := partitionProgress{Status: Status{Offset: 4000, EndOffset: 5000}, isPaused: test.isPaused, samples: []lagSample{{now.Add(-10 * time.Second), test.earlierLag}}}
		if seconds := p.estimateSecondsToCurrent(now); seconds != test.expectedSeconds {
			t.Errorf("%+v: %v s", test, seconds)
		}
	}
}
