package native

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// A repeated Send can reach another node than the first. The replicas of one shard, which the batchKey selects, therefore hold the
// counts of a failed or flushed batch in memory. That needs no leader and no registry, whose loss is the usual cause of the failure.

const (
	// sharedBatchTimeout bounds the wait for a majority of those replicas. The batch then proceeds without them.
	sharedBatchTimeout = 500 * time.Millisecond
	// flushDelay tells a Flush from a Send, whose last block is followed at once by the end of the data.
	flushDelay = 20 * time.Millisecond
)

// sharedBatchMethod returns the attempts that the receiver holds. It needs cluster format version 5.
var sharedBatchMethod = peer.NewMethod[sharedBatchRequest, attemptList]("native.shared_batch")

type sharedBatchRequest struct {
	Key      batchKey
	Attempts attemptList // Empty for a read.
	// IsSaved settles all attempts. They stay, for the nodes that have received them, and because a record can arrive after this request.
	IsSaved bool
}

func (s *Server) handleSharedBatch(_ context.Context, request *sharedBatchRequest) (*attemptList, error) {
	return new(s.sharedBatches.updateAttempts(request.Key, func(attempts attemptList) attemptList {
		return attempts.merge(request.Attempts...).settle(func(batchCounts) bool { return request.IsSaved })
	})), nil
}

// sharedBatch links one attempt with the replicas that hold its key. Its methods do nothing for nil.
type sharedBatch struct {
	server   *Server
	key      batchKey
	replicas []topology.Node

	readDone chan struct{}
	earlier  attemptList // It is set before readDone is closed.

	// flushTimer runs while unsentAttempts is not nil. Later blocks do not restart it, so frequent ones cannot postpone it.
	flushTimer     *time.Timer
	unsentAttempts atomic.Pointer[attemptList]
	isRecorded     atomic.Bool
}

// startSharedBatch reads the earlier attempts while the client sends its rows. It returns nil before cluster format version 5.
func (s *Server) startSharedBatch(key batchKey, shardCount int) *sharedBatch {
	if s.config.PeerClient == nil || s.config.FormatVersion.Get() < clusterformat.Version5 {
		return nil
	}
	shardNumber := 1 + int(binary.LittleEndian.Uint32(key[:])%uint32(max(shardCount, 1)))
	replicas := s.config.Topology.GetReplicas(shardNumber)
	b := &sharedBatch{server: s, key: key, replicas: replicas[:], readDone: make(chan struct{})}
	go func() {
		defer close(b.readDone)
		b.earlier = b.callReplicas(&sharedBatchRequest{Key: key})
	}()
	return b
}

// callReplicas returns the attempts in the first majority of responses. It does not wait for a suspected replica.
func (b *sharedBatch) callReplicas(request *sharedBatchRequest) (attempts attemptList) {
	config, responses, pendingCount := &b.server.config, make(chan *attemptList, len(b.replicas)), 0
	for _, replica := range b.replicas {
		isAwaited := replica.Name == config.NodeName || !config.PeerClient.IsSuspected(replica.Name)
		if isAwaited {
			pendingCount++
		}
		go func() {
			ctx, cancel := context.WithTimeout(b.server.running, sharedBatchTimeout)
			defer cancel()
			var response *attemptList
			if replica.Name == config.NodeName {
				response, _ = b.server.handleSharedBatch(ctx, request)
			} else {
				response, _ = sharedBatchMethod.Call(ctx, config.PeerClient, replica.Name, request)
			}
			if isAwaited {
				responses <- response
			}
		}()
	}
	for responseCount := 0; pendingCount > 0 && responseCount <= len(b.replicas)/2; pendingCount-- {
		if response := <-responses; response != nil {
			attempts, responseCount = attempts.merge(*response...), responseCount+1
		}
	}
	return attempts
}

// waitForEarlierAttempts returns the attempts that the replicas held at the start of this one.
func (b *sharedBatch) waitForEarlierAttempts() attemptList {
	if b == nil {
		return nil
	}
	<-b.readDone
	return b.earlier
}

// scheduleRecord follows each block, with the attempts that this node then knows. The end of the data cancels it.
func (b *sharedBatch) scheduleRecord(attempts attemptList, isComplete bool) {
	switch {
	case b == nil:
	case isComplete:
		b.stopFlushTimer()
	case b.unsentAttempts.Swap(&attempts) == nil:
		b.flushTimer = time.AfterFunc(flushDelay, func() {
			b.isRecorded.Store(true) // This precedes the Swap, after which flushTimer can be replaced.
			b.recordAttempts(*b.unsentAttempts.Swap(nil))
		})
	}
}

func (b *sharedBatch) stopFlushTimer() {
	if b.flushTimer != nil && b.flushTimer.Stop() {
		b.flushTimer = nil
		b.unsentAttempts.Store(nil)
	}
}

func (b *sharedBatch) recordAttempts(attempts attemptList) {
	if len(attempts) > 0 {
		b.callReplicas(&sharedBatchRequest{Key: b.key, Attempts: attempts})
	}
}

// finishAttempt precedes the response, so that the replicas have the counts of a failed attempt before the client can repeat it.
func (b *sharedBatch) finishAttempt(attempts attemptList, isSaved bool) {
	if b == nil {
		return
	}
	b.stopFlushTimer()
	if !isSaved {
		b.recordAttempts(attempts)
	} else if b.flushTimer != nil || b.isRecorded.Load() || len(attempts) > 1 { // A remaining timer has fired.
		b.callReplicas(&sharedBatchRequest{Key: b.key, Attempts: attempts, IsSaved: true})
	}
}
