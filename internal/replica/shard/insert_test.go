package shard_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestConcurrentInsertsOfOneBlockWriteItOnce(t *testing.T) {
	const batchCount, clientCount = 5, 8
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	var writeCount atomic.Int32
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for batch := range batchCount {
				if outcome := s.TryInsert(t.Context(), batch); outcome.Err != nil {
					t.Errorf("batch %d: %v", batch, outcome.Err)
				} else if !outcome.Duplicate {
					writeCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	if writeCount.Load() != batchCount {
		t.Errorf("%d inserts were not duplicates, expected %d", writeCount.Load(), batchCount)
	}
	s.Verify(shardtest.ListShares(0, 1, 2, 3, 4))
}
