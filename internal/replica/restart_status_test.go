package replica_test

import (
	"context"
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestRestartedFollowerIsNotInSyncWithoutMissedParts(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0)
	s.Sync()
	follower := (s.FindLeader() + 1) % len(s.Replicas)
	s.Stop(follower)
	s.Insert(1, 2, 3)
	s.Configure = func(_ int, config *replica.Config) { config.FetchBytesPerSecond = 1 }
	s.Start(follower)
	s.WaitUntil("the follower knows of the inserts", func(context.Context) error {
		status := s.Replicas[follower].GetStatus()
		if status.IsInSync && status.MissingPartCount > 0 {
			t.Fatalf("the follower is in sync with %d missing parts", status.MissingPartCount)
		}
		if status.State != "verified" || status.AppliedIndex < s.Replicas[s.FindLeader()].GetStatus().AppliedIndex {
			return errors.New("it has not applied the log")
		}
		return nil
	})
}
