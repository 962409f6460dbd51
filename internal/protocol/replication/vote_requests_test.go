package replication

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// HANG-775. The peers are reachable, and too busy to answer.
func TestManyGroupsRepeatVoteRequestsRarely(t *testing.T) {
	const tickInterval, tickCount = 100 * time.Millisecond, 600
	countRequests := func(groupCount int) (requestCount int) {
		g := New(Config{Process: 1, Blocks: emptyBlockIndex{}, Limits: DefaultLimits, Random: func() uint64 { return 0 }}, Disk{}, Clock{})
		g.SetClusterGroupCount(groupCount)
		for index := range tickCount {
			g.SetClock(Clock{Elapsed: time.Duration(index) * tickInterval})
			g.Tick([replicaCount]manifest.ProcessID{1, 2, 3})
			for _, envelope := range g.TakeActions().Messages {
				if envelope.To == 1 && envelope.Message.PreVote != nil {
					requestCount++
				}
			}
		}
		return requestCount
	}
	if requestCount := countRequests(1); requestCount < tickCount*9/10 {
		t.Errorf("a single group has sent %d requests in %d ticks, expected one in nearly each", requestCount, tickCount)
	}
	if requestCount := countRequests(4000); requestCount < tickCount/30 || requestCount > tickCount/8 {
		t.Errorf("one of 4000 groups has sent %d requests in %d ticks, expected %d to %d", requestCount, tickCount, tickCount/30, tickCount/8)
	}
}
