package replica_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestStalledDiskOccupiesBoundedThreads(t *testing.T) {
	const batchCount, maxStageCount = 300, 256
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0)
	var stalledCount atomic.Int32
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	s.Replicas[(s.FindLeader()+1)%len(s.Replicas)].Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "create" && strings.HasSuffix(operation.Path, ".staged") {
			stalledCount.Add(1)
			<-resumed
		}
		return perform()
	})
	batches := []int{0}
	for batch := 1; batch <= batchCount; batch++ {
		s.Insert(batch)
		batches = append(batches, batch)
	}
	s.WaitUntil("a transfer waits for the disk", func(context.Context) error {
		if stalledCount.Load() == 0 {
			return errors.New("none has arrived")
		}
		return nil
	})
	if count := stalledCount.Load(); count > maxStageCount {
		t.Errorf("%d transfers wait in the disk, expected at most %d", count, maxStageCount)
	}
	resume()
	s.Verify(shardtest.ListShares(batches...))
}
