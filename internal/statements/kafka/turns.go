package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// Decoding is most of the work of a backlog. The leader therefore reads a partition that lags in turns, and has any replica of its shard
// run each. It remains the only one that decides and reports, and it reads by itself whatever a follower has failed to read.

const (
	turnDuration = time.Second
	// A follower that fails a turn, or needs slowTurnDuration for it, gets none for avoidDuration.
	slowTurnDuration = 3 * turnDuration
	turnTimeout      = 5 * turnDuration
	avoidDuration    = 10 * time.Second
	// backlogBatchCount is the lag, in batches, from which a partition is worth a turn on another node.
	backlogBatchCount = 4
)

// turnRequest makes a follower continue a partitionReader.
type turnRequest struct {
	ViewUUID                    string
	TableVersion, TargetVersion uint64
	Topic                       string
	TopicID                     [16]byte
	Partition                   int32
	Leader, LeaderEpoch         int32 // In Kafka.
	Gap                         schema.StreamRange
	FetchBytes                  int
}

// turnResponse describes the saved batches of a turn.
type turnResponse struct {
	Gap        schema.StreamRange // What remains.
	FetchBytes int
	Status     Status
}

var turnMethod = peer.NewMethod[turnRequest, turnResponse]("kafka.turn")

// errTurnFailed ends a reader without a report. Its successor meets the cause again, unless that was the follower's.
var errTurnFailed = errors.New("a follower has failed its turn")

// turnScheduler assigns turns to the replicas of a shard. It is safe for concurrent use.
type turnScheduler struct {
	mutex    sync.Mutex
	replicas []*replicaLoad // This node is the first.
}

type replicaLoad struct {
	name       string
	lag        uint64 // Of the partitions whose turn it runs.
	avoidUntil time.Time
}

// beginTurn returns the replica with the least lag, so that the partition with the most gets the most CPU time.
func (s *turnScheduler) beginTurn(lag uint64) (nodeName string, finish func(hasFailed bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chosen, startTime := s.replicas[0], time.Now()
	for _, replica := range s.replicas[1:] {
		if lag > 0 && replica.lag < chosen.lag && startTime.After(replica.avoidUntil) {
			chosen = replica
		}
	}
	chosen.lag += lag
	return chosen.name, func(hasFailed bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if chosen.lag -= lag; hasFailed || time.Since(startTime) > slowTurnDuration {
			chosen.avoidUntil = time.Now().Add(avoidDuration)
		}
	}
}

// runTurn reports whether the partition is current afterwards. No commit is then in progress.
func (r *partitionReader) runTurn(ctx context.Context) (isCurrent bool, err error) {
	nodeName, finish := r.service.turns.beginTurn(r.backlog)
	if nodeName == r.service.config.Node.Name {
		defer finish(false)
		return r.readBatches(ctx, r.backlog == 0)
	}
	callContext, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	response, err := turnMethod.Call(callContext, r.service.config.PeerClient, nodeName, &turnRequest{
		ViewUUID: r.view.UUID, TableVersion: r.input.Table.Definition.Version, TargetVersion: r.target.Definition.Version,
		Topic: r.partition.topic, TopicID: r.partition.topicID, Partition: r.partition.partition, Leader: r.partition.leader, LeaderEpoch: r.partition.leaderEpoch,
		Gap: r.gap, FetchBytes: r.fetchBytes,
	})
	if finish(err != nil && ctx.Err() == nil); err != nil {
		return false, errTurnFailed
	}
	status := response.Status
	saved := &fetchedRange{OffsetRange: schema.OffsetRange{From: r.gap.From, To: response.Gap.From}, endOffset: status.EndOffset}
	r.progress.recordEndOffset(r.partition.partitionKey, status.EndOffset)
	r.progress.recordBatch(r.partition.partitionKey, saved, batchCounts{
		messageCount: status.MessageCount, emptyCount: status.EmptyCount, badCount: status.BadCount, rowCount: status.RowCount, commitCount: status.CommitCount,
	})
	r.savedOffset.Store(saved.To)
	r.gap, r.fetchBytes, r.expectedBytes, r.backlog = response.Gap, response.FetchBytes, response.FetchBytes, status.GetLag()
	if isCurrent = status.State == StateCurrent || saved.IsEmpty(); isCurrent {
		r.backlog = 0
	}
	return isCurrent, nil
}

// waitForConsumer returns the consumer that has the versions of request. DDL reaches the replicas at different times.
func (s *Service) waitForConsumer(ctx context.Context, request *turnRequest) (*consumer, error) {
	for endTime := time.Now().Add(turnDuration); time.Now().Before(endTime) && ctx.Err() == nil; wait.Sleep(ctx, reconcileInterval/10) {
		s.mutex.Lock()
		c := s.consumers[request.ViewUUID]
		s.mutex.Unlock()
		if c != nil && c.hasClient.Load() && c.input.Table.Definition.Version == request.TableVersion && c.target.Definition.Version == request.TargetVersion {
			return c, nil
		}
	}
	return nil, fmt.Errorf("node %s lacks version %d of the view's target", s.config.Node.Name, request.TargetVersion)
}

func (s *Service) handleTurn(ctx context.Context, request *turnRequest) (*turnResponse, error) {
	c, err := s.waitForConsumer(ctx, request)
	if err != nil {
		return nil, err
	}
	r := &partitionReader{
		consumer: c, progress: newViewProgress(c.input.Table.Definition, c.view, slog.New(slog.DiscardHandler)),
		partition: partitionMetadata{partitionKey{request.Topic, request.Partition}, request.TopicID, request.Leader, request.LeaderEpoch},
		gap:       request.Gap, fetchBytes: request.FetchBytes, expectedBytes: request.FetchBytes,
	}
	r.progress.beginPartition(r.partition.partitionKey, r.gap, false)
	if err := r.compileView(ctx); err != nil {
		return nil, err
	}
	defer r.transform.Release()
	if _, err := r.readBatches(ctx, false); err != nil {
		return nil, err
	}
	return &turnResponse{Gap: r.gap, FetchBytes: r.fetchBytes, Status: r.progress.listStatuses()[0]}, nil
}
