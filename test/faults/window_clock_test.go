package faults

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// readWindowClock returns the deduplication clock, from a reservation that it abandons.
func readWindowClock(s *shardtest.Shard) (seconds uint64) {
	s.WaitUntil("a reservation succeeds", func(ctx context.Context) error {
		outcomes := s.Client.Insert(ctx, shard.InsertRequest{
			Table: shardtest.Table, Shard: shardtest.Group.Shard, Blocks: []shard.Block{{}},
			Build: func(_ context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
				seconds = selections[0].ClockSeconds
				return nil, nil, errors.ErrUnsupported
			},
		})
		if seconds == 0 {
			return outcomes[0].Err
		}
		return nil
	})
	return seconds
}

// waitForRunningClock requires that the clock advances by 2 s while it repeats failStaging. A probe that exceeds its timeout
// rightly stops the clock for a minute, so each trial first resumes it with an insert.
func waitForRunningClock(s *shardtest.Shard, failStaging func(context.Context) error) {
	const trialTimeout = 10 * time.Second
	batch := 1
	s.WaitUntil("the clock advances", func(ctx context.Context) error {
		batch++
		s.Insert(batch)
		err := failStaging(ctx)
		expectedSeconds := readWindowClock(s) + 2
		for deadline := time.Now().Add(trialTimeout); err == nil; err = failStaging(ctx) {
			seconds := readWindowClock(s)
			if seconds >= expectedSeconds {
				return nil
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("the clock is at %d s, expected %d s", seconds, expectedSeconds)
			}
		}
		return err
	})
}

// The disks take other files than those of the refused insert, as they do if it is too large.
func TestFailuresOfOneInsertDoNotStopWindowClock(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	s.Sync()
	var isFailing atomic.Bool
	failTableOperations(s, func(operation shardtest.Operation) bool {
		return operation.Name == "write" && path.Ext(operation.Path) == ".staged" && isFailing.Load()
	})
	waitForRunningClock(s, func(context.Context) error {
		isFailing.Store(true)
		defer isFailing.Store(false)
		requireRefusedInsert(t, s, 1, "")
		return nil
	})
}

// The request is that of a node without links to two replicas.
func TestPartitionedWriterDoesNotStopWindowClock(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	var peers *peer.Client
	s.Configure = func(_ int, config *replica.Config) { peers = config.PeerClient }
	s.Stop(2)
	s.Start(2)
	s.Insert(0)
	s.Sync()
	request := &shard.SubmitRequest{Table: shardtest.Group.Table, Request: replication.Request{Release: &manifest.Ticket{}, HasStagingFailed: true}}
	waitForRunningClock(s, func(ctx context.Context) error {
		_, err := shard.SubmitMethod.Call(ctx, peers, s.Replicas[s.FindLeader()].Name, request)
		return err
	})
}

func TestFailingDisksStopWindowClock(t *testing.T) {
	t.Parallel()
	createShardWithStoppedClock(t)
}

// No insert follows the refused one, so only the leader's probes can observe the disks.
func TestWindowClockFollowsDisksAfterRefusal(t *testing.T) {
	t.Parallel()
	const resumeTimeout = 40 * time.Second // The clock resumes without a probe after a minute.
	s, isFailing := createShardWithStoppedClock(t)
	stoppedSeconds := readWindowClock(s)
	isFailing.Store(false)
	for deadline := time.Now().Add(resumeTimeout); readWindowClock(s) == stoppedSeconds; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the clock is still at %d s, %v after the disks have recovered", stoppedSeconds, resumeTimeout)
		}
	}
	isFailing.Store(true)
	s.WaitUntil("the clock stops again", func(context.Context) error { return checkClockIsStopped(s) })
}

func checkClockIsStopped(s *shardtest.Shard) error {
	startSeconds := readWindowClock(s)
	time.Sleep(2 * time.Second)
	if seconds := readWindowClock(s); seconds != startSeconds {
		return fmt.Errorf("the clock has advanced from %d s to %d s", startSeconds, seconds)
	}
	return nil
}

// createShardWithStoppedClock returns a shard that has refused an insert. Its writes fail while isFailing is true.
func createShardWithStoppedClock(t *testing.T) (s *shardtest.Shard, isFailing *atomic.Bool) {
	t.Helper()
	s, isFailing = createShard(t), &atomic.Bool{}
	s.Insert(0)
	s.Sync()
	isFailing.Store(true)
	failTableOperations(s, func(operation shardtest.Operation) bool { return operation.Name == "write" && isFailing.Load() })
	s.WaitUntil("the clock stops", func(context.Context) error {
		requireRefusedInsert(t, s, 1, "")
		return checkClockIsStopped(s)
	})
	return s, isFailing
}
