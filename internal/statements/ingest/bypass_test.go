package ingest

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// healthyShards counts its probes, and answers each as a leader.
type healthyShards struct {
	QueueShards
	probeCount atomic.Int64
}

func (s *healthyShards) AskReplicas(manifest.GroupID) <-chan insertqueue.Answer {
	s.probeCount.Add(1)
	answers := make(chan insertqueue.Answer, 1)
	answers <- insertqueue.Answer{}
	return answers
}

func TestLateInsertsIntoAllShardsShareOneProbeBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 300
		shards := &healthyShards{}
		monitor := newShardMonitor(&Config{QueueShards: shards}, "table", shardCount)
		for _, expectedCount := range []int64{maxExaminationBurst, maxExaminationBurst + 1} {
			for index := range shardCount {
				monitor.examineShard(index+1, shardCount, 0)
			}
			if actual := shards.probeCount.Load(); actual != expectedCount {
				t.Fatalf("%d probes, expected %d", actual, expectedCount)
			}
			time.Sleep(shardCount*examinationIntervalPerShard + time.Millisecond)
		}
	})
}
