package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestFullPartitionRefusesInsertBeforeStaging(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) {
		config.Limits = replication.DefaultLimits
		config.Limits.MaxPartsInPartition = 0
	}
	s.Create()
	var stagingCount atomic.Int64
	for _, r := range s.Replicas {
		r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			if _, isStaged := inventory.ParseStagedFileName(filepath.Base(operation.Path)); isStaged {
				stagingCount.Add(1)
			}
			return perform()
		})
	}
	s.WaitUntil("the insert is refused for its part count", func(ctx context.Context) error {
		if outcome := s.TryInsert(ctx, 1); !errcode.Is(outcome.Err, errcode.TooManyParts) {
			return fmt.Errorf("outcome %+v", outcome)
		}
		return nil
	})
	if count := stagingCount.Load(); count > 0 {
		t.Errorf("%d operations on staged files, expected none", count)
	}
}

// eventRecorder is a log that notes whether any line contains text.
type eventRecorder struct {
	text    string
	isFound atomic.Bool
}

func (r *eventRecorder) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(r.text)) {
		r.isFound.Store(true)
	}
	return len(line), nil
}

func TestFollowersLearnThatDiskBlocksLeader(t *testing.T) {
	s, takeover := shardtest.New(t, shardtest.StartEtcd(t), "main"), &eventRecorder{text: "whose disk blocks it"}
	s.Configure = func(_ int, config *replica.Config) { config.Logger = slog.New(slog.NewTextHandler(takeover, nil)) }
	s.Create()
	s.Insert(1)
	s.Sync()
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	s.Replicas[s.FindLeader()].Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "rename" {
			<-blocked.Done()
		}
		return perform()
	})
	s.Insert(2, 3, 4)
	s.WaitUntil("a follower has logged the takeover", func(context.Context) error {
		if !takeover.isFound.Load() {
			return fmt.Errorf("no line contains %q", takeover.text)
		}
		return nil
	})
	unblock()
	s.Verify(shardtest.ListShares(1, 2, 3, 4))
}
