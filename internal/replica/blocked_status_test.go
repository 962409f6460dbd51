package replica_test

import (
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// It is correct for GetStatus to return the DiskError, however long the stall lasts.
func TestExpectedFailureStalledDiskBlocksStatus(t *testing.T) {
	t.Parallel()
	const maxBatchCount, statusTimeout = 5000, 3 * time.Second
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	stalled, resumed := s.Replicas[(s.FindLeader()+1)%len(s.Replicas)], make(chan struct{})
	answers := make(chan struct{}, 1)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(resumed)
	stalled.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" {
			<-resumed
		}
		return perform()
	})
	for batch := range maxBatchCount {
		s.Insert(batch)
		calls.Go(func() { stalled.GetStatus(); answers <- struct{}{} })
		select {
		case <-answers:
		case <-time.After(statusTimeout):
			return
		}
	}
	t.Errorf("GetStatus returns after %d inserts, expected it to block as in the known issue", maxBatchCount)
}
