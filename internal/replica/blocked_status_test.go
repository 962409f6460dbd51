package replica_test

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// The long comment makes a snapshot due. Without inserts, nothing else syncs the parts directory.
func TestReplicaAppliesEntriesDuringDirectorySyncOfSnapshot(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	index := (s.FindLeader() + 1) % len(s.Replicas)
	stalled, resumed := s.Replicas[index], make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(resumed) })
	defer resumeDisk()
	var syncCount atomic.Int64
	stalled.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" && path.Base(operation.Path) == "parts" {
			syncCount.Add(1)
			<-resumed
		}
		return perform()
	})
	timer := time.AfterFunc(shardtest.Timeout, resumeDisk)
	for _, comment := range []string{strings.Repeat("x", replication.DefaultLimits.MinCheckpointBytes), "during the sync"} {
		s.SetComment(comment)
		s.WaitUntil("the comment is applied and one sync is stalled", func(context.Context) error {
			if version, expected := stalled.GetStatus().Version, s.Catalog.Load().Version; version != expected || syncCount.Load() != 1 {
				return fmt.Errorf("version %d after %d syncs, expected %d after 1", version, syncCount.Load(), expected)
			}
			return nil
		})
	}
	if !timer.Stop() {
		t.Fatal("the replica has answered only after the sync of the parts directory")
	}
}
