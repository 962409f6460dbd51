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

// sharedBatchMethod returns the counts that the receiver held before the call. It needs cluster format version 5.
var sharedBatchMethod = peer.NewMethod[sharedBatchRequest, batchCounts]("native.shared_batch")

type sharedBatchRequest struct {
	Key     batchKey
	Counts  batchCounts // Zero for a read.
	IsSaved bool        // The receiver forgets Key.
}

func (s *Server) handleSharedBatch(_ context.Context, request *sharedBatchRequest) (*batchCounts, error) {
	counts := s.sharedBatches.getCounts(request.Key)
	if request.IsSaved {
		s.sharedBatches.removeBatch(request.Key)
	} else if request.Counts.RowCount > 0 {
		_ = s.sharedBatches.addAttempt(request.Key, request.Counts) // The error says that it keeps larger counts.
	}
	return &counts, nil
}

// sharedBatch links one attempt with the replicas that hold its key. Its methods do nothing for nil.
type sharedBatch struct {
	server   *Server
	key      batchKey
	replicas []topology.Node

	readDone chan struct{}
	earlier  batchCounts // Of the largest earlier attempt. It is set before readDone is closed.

	// flushTimer runs while unsentCounts is not nil. Later blocks do not restart it, so frequent ones cannot postpone it.
	flushTimer   *time.Timer
	unsentCounts atomic.Pointer[batchCounts]
	isRecorded   atomic.Bool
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

// callReplicas returns the largest counts among the first majority of responses. It does not wait for a suspected replica.
func (b *sharedBatch) callReplicas(request *sharedBatchRequest) (largest batchCounts) {
	config, responses, pendingCount := &b.server.config, make(chan *batchCounts, len(b.replicas)), 0
	for _, replica := range b.replicas {
		isAwaited := replica.Name == config.NodeName || !config.PeerClient.IsSuspected(replica.Name)
		if isAwaited {
			pendingCount++
		}
		go func() {
			ctx, cancel := context.WithTimeout(b.server.running, sharedBatchTimeout)
			defer cancel()
			var response *batchCounts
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
			if responseCount++; response.RowCount > largest.RowCount {
				largest = *response
			}
		}
	}
	return largest
}

// checkCounts follows each block. It returns an error if counts lack the flushed rows of an earlier attempt.
func (b *sharedBatch) checkCounts(counts batchCounts) error {
	if b == nil {
		return nil
	}
	if !counts.IsComplete {
		if b.unsentCounts.Swap(&counts) == nil {
			b.flushTimer = time.AfterFunc(flushDelay, func() { b.recordCounts(*b.unsentCounts.Swap(nil)) })
		}
		return nil
	}
	b.stopFlushTimer()
	<-b.readDone
	return counts.checkRemainder(b.earlier)
}

func (b *sharedBatch) stopFlushTimer() {
	if b.flushTimer != nil && b.flushTimer.Stop() {
		b.unsentCounts.Store(nil)
	}
}

// isRemainder reports whether counts lack the first row of an interrupted attempt that the replicas have recorded.
func (b *sharedBatch) isRemainder(counts batchCounts) bool {
	if b == nil {
		return false
	}
	<-b.readDone
	return counts.lacksFirstRowOf(b.earlier)
}

// recordCounts omits a remainder, which would hide the earlier attempt if a replica lacks that.
func (b *sharedBatch) recordCounts(counts batchCounts) {
	if counts.RowCount > 0 && !b.isRemainder(counts) {
		b.isRecorded.Store(true)
		b.callReplicas(&sharedBatchRequest{Key: b.key, Counts: counts})
	}
}

// finishAttempt precedes the response, so that the replicas have the counts of a failed attempt before the client can repeat it.
func (b *sharedBatch) finishAttempt(counts batchCounts, isSaved bool) {
	if b == nil {
		return
	}
	b.stopFlushTimer()
	if !isSaved {
		b.recordCounts(counts)
		return
	}
	if <-b.readDone; counts.RowCount > 0 && (b.isRecorded.Load() || b.earlier.RowCount > 0) {
		b.callReplicas(&sharedBatchRequest{Key: b.key, IsSaved: true})
	}
}
