package drill

import (
	"testing"
	"time"
)

func TestStallsAreAssignedToFaultsAndReturns(t *testing.T) {
	getTime := func(seconds float64) time.Time { return time.UnixMilli(int64(1000 * (1000 + seconds))) }
	recorder := stallRecorder{minDuration: 200 * time.Millisecond, acknowledgedAt: getTime(0)}
	// The gaps are 4 s before any fault, 1.5 s in the first, 0.5 s after it, and 2 s in the second.
	for _, seconds := range []float64{4, 4.1, 5.6, 5.5, 5.7, 5.8, 5.9, 6, 6.1, 6.6, 6.7, 8.7} {
		recorder.recordAcknowledgement(getTime(seconds))
	}
	if len(recorder.stalls) != 4 {
		t.Fatalf("stalls = %v, expected 4", recorder.stalls)
	}
	report := MergeReports(&Report{Shards: []ShardResult{{Shard: 1}}}, &Report{
		Shards: []ShardResult{{Shard: 2, Stalls: recorder.stalls}},
		Timeline: []Event{
			{Kind: EventFault, Time: getTime(7), EndTime: getTime(9)}, {Kind: EventFault, Time: getTime(4.2), EndTime: getTime(6)},
		},
	})
	expected := StallFigures{LongestShardStallSeconds: 4, FaultStallSeconds: 2, ReturnStallSeconds: 0.5}
	if actual := report.Figures.StallFigures; actual != expected {
		t.Errorf("figures = %+v, expected %+v", actual, expected)
	}
}
