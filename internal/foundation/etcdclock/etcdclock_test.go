package etcdclock

import (
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
)

func TestJumpCountsUntilNextRaftTerm(t *testing.T) {
	now := time.Unix(1e9, 0)
	monitor := &Monitor{getTime: func() time.Time { return now }, sampledAt: now}
	for index, step := range []struct {
		advance  time.Duration
		raftTerm uint64
		expected bool
	}{
		{Tolerance, 2, true}, {Tolerance, 2, true}, {Tolerance + time.Second, 2, false}, {time.Second, 2, false}, {time.Second, 3, true},
	} {
		now = now.Add(step.advance)
		if _, isContinuous := monitor.getContinuousTime(step.raftTerm); isContinuous != step.expected {
			t.Errorf("step %d: isContinuous %t, expected %t", index, isContinuous, step.expected)
		}
	}
}

func TestProofNeedsTimeNearCall(t *testing.T) {
	const callDuration = time.Minute
	sentAt := time.Unix(1e9, 0)
	for offset, expected := range map[time.Duration]bool{
		-Tolerance - time.Second: false, -Tolerance: true, callDuration + Tolerance: true, callDuration + Tolerance + time.Second: false,
	} {
		header := metadata.Pairs(timeHeader, strconv.FormatInt(sentAt.Add(offset).UnixMilli(), 10))
		if actual := HasProof(header, sentAt, sentAt.Add(callDuration)); actual != expected {
			t.Errorf("HasProof is %t for an offset of %s, expected %t", actual, offset, expected)
		}
	}
	if HasProof(nil, sentAt, sentAt) {
		t.Error("HasProof is true without a header")
	}
}
