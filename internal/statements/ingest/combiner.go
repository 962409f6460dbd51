package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/insertstage"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// refillPercent is below 100 because a load balancer sends some clients to other nodes, and batches vary in size.
	refillPercent = 75
	// minLiveRefillCount concurrent small inserts make the live lane wait for a refill too. Their parts and entries cost more than their rows.
	minLiveRefillCount = 6
	// From scatteredPartitionCount partitions, the parts of an insert cost more than its rows, and a concurrent batch would
	// have most of them again. Such an insert waits longer for the running batch.
	scatteredPartitionCount = 64
	scatteredDelayFactor    = 8
	// A backfill starts a further batch with minParallelBatchBytes for each part while minIdleCoreCount cores are idle, if a build takes
	// at least one in buildTimeDivisor of a batch's time. Otherwise smaller parts would only add to the load of the disks and the registry.
	minParallelBatchBytes = 2 << 20
	minIdleCoreCount      = 3
	buildTimeDivisor      = 4
	// queueTimeout bounds the wait for the start of a batch while the queue saves none.
	queueTimeout = 5 * time.Second
	// minSaveTime is the remaining time below which an insert joins no batch, which would get its deadline.
	minSaveTime = 2 * time.Second
)

// commitRequest is a complete insert that waits to be saved.
type commitRequest struct {
	ctx context.Context
	insertid.Request
	partitions []*partitionRows // Sorted by ID.
	sizeBytes  int64
	lane       *lane
	deadline   time.Time
	priority   int
	// isForwarded marks a forward or a relayed insert, and the attempt that its sender makes beside it. The other of the two may have saved
	// the rows. A later DROP PARTITION forgets the block ID, so the request must not follow any DDL.
	isForwarded bool
	// isThrottled is false for an insert that can be forwarded, because its sender would make a second attempt while it waits.
	isThrottled bool
	// isCounted, usesMergeReserve and newRowsError are those of the Insert. No forward has them.
	isCounted, usesMergeReserve bool
	newRowsError                error
	// isVersionChecked is set by Insert.RequireCheckedVersion. A forward needs no such field, because it follows no DDL.
	isVersionChecked bool
	interval         *intervalMember // Nil unless a dispatcher has assigned the insert.

	// rowsMutex is held while a batch reads the rows. It guards isAbandoned and isSelected, which says that a ticket or a forward has had them.
	rowsMutex               sync.Mutex
	isAbandoned, isSelected bool

	queueTime time.Time
	buildTime time.Duration // Of the batch that the request is the first of.
	done      chan struct{} // Closed when the outcome is set.
	outcome
}

func (r *commitRequest) getRemainingTime() time.Duration {
	if deadline, hasDeadline := r.ctx.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return insertTimeout
}

func (r *commitRequest) isLarge() bool {
	return r.sizeBytes > maxForwardedBytes || len(r.partitions) >= scatteredPartitionCount
}

// followsInterval reports whether the interval of the request decides the start of its batch, in place of the running batches.
func (r *commitRequest) followsInterval() bool {
	return r.interval != nil && len(r.partitions) < scatteredPartitionCount
}

// getMaxQueueDelay bounds the wait of the request for an earlier batch.
func (r *commitRequest) getMaxQueueDelay() time.Duration {
	if len(r.partitions) >= scatteredPartitionCount {
		return scatteredDelayFactor * r.lane.maxQueueDelay
	}
	return r.lane.maxQueueDelay
}

// outcome is the result of one attempt.
type outcome struct {
	isDuplicate bool
	err         error
	// bypassedShard, if not 0, is the shard whose bypass has ended a watched attempt.
	bypassedShard int
}

func (o outcome) String() string {
	switch {
	case o.isDuplicate:
		return "duplicate"
	case o.err == nil:
		return "saved"
	case errcode.Is(o.err, errcode.UnknownStatusOfInsert):
		return "unknown"
	}
	return "refused"
}

// queueKey identifies the inserts that can share a part.
type queueKey struct {
	tableUUID    string
	tableVersion uint64
	shard        int
	lane         *lane
	hasPriority  bool
}

type queue struct {
	requests     []*commitRequest
	sizeBytes    int64
	runningCount int
	saveTime     time.Time   // When a batch last saved an insert.
	timer        *time.Timer // Starts the next batch when it is due.
	// Until refillDeadline, the queue expects the clients of the last batch to fill it to expectedBytes again.
	expectedBytes  int64
	refillDeadline time.Time
	isBuildBound   bool // Of the last batch of a backfill. See buildTimeDivisor.
}

// combiner is a group commit. An insert that finds its queue idle starts at once. Inserts that arrive
// while a batch runs wait and form the next batch, which has one part for each partition. The number of
// parts, fsyncs and registry transactions therefore follows the commit latency, not the insert rate.
//
// The clients of a backfill send again as soon as they are answered. Its next batch waits for them, for at most as long as
// the last one took, because a part of twice the size costs less to store and to merge than two.
type combiner struct {
	maxRunningCount int                    // For each queue.
	saveBatch       func([]*commitRequest) // Sets the outcome of each request.
	countIdleCores  func() int

	mutex     sync.Mutex
	queues    map[queueKey]*queue
	intervals map[intervalKey]*intervalState
}

// submit saves request in some batch. Once that batch has started, submit waits for it even if the
// context of request ends, because the batch reads the request's rows. Only errBypassed abandons the request instead.
func (c *combiner) submit(request *commitRequest) outcome {
	key := queueKey{request.Table.UUID, request.Table.Version, request.Shard, request.lane, request.priority > 0}
	maxWaitTime := request.getRemainingTime() - minSaveTime
	if maxWaitTime <= 0 {
		return outcome{err: refuseForOverload("less than %v of its timeout is left", minSaveTime)}
	}
	request.queueTime, request.done = time.Now(), make(chan struct{})
	c.mutex.Lock()
	q := c.queues[key]
	if q == nil {
		q = &queue{}
		c.queues[key] = q
	}
	request.interval.recordArrival(request.queueTime)
	q.requests, q.sizeBytes = append(q.requests, request), q.sizeBytes+request.sizeBytes
	c.startBatches(key, q)
	c.mutex.Unlock()

	timeout := time.NewTimer(min(queueTimeout, maxWaitTime))
	defer timeout.Stop()
	var err error
	for err == nil {
		select {
		case <-request.done:
			return request.outcome
		case <-request.ctx.Done():
			err = request.ctx.Err()
		case <-timeout.C:
			c.mutex.Lock()
			remainingTime := min(queueTimeout-time.Since(q.saveTime), maxWaitTime-time.Since(request.queueTime))
			c.mutex.Unlock()
			if timeout.Reset(remainingTime); remainingTime <= 0 {
				err = refuseForOverload("earlier inserts into shard %d of %s.%s did not finish within %v",
					request.Shard, request.Table.Database, request.Table.Name, time.Since(request.queueTime).Round(time.Millisecond))
			}
		}
	}
	c.mutex.Lock()
	index := slices.Index(q.requests, request)
	if index >= 0 {
		q.requests, q.sizeBytes = slices.Delete(q.requests, index, index+1), q.sizeBytes-request.sizeBytes
	}
	c.mutex.Unlock()
	if index >= 0 {
		return outcome{err: err}
	}
	if errors.Is(context.Cause(request.ctx), errBypassed) {
		if mayBeSaved := request.abandon(); mayBeSaved {
			return outcome{err: errcode.New(errcode.UnknownStatusOfInsert, "the insert may have been saved: %v", errBypassed)}
		}
		return outcome{err: errBypassed}
	}
	<-request.done
	return request.outcome
}

// startBatches starts the batches that are due. The caller holds the mutex.
func (c *combiner) startBatches(key queueKey, q *queue) {
	if q.timer != nil {
		q.timer.Stop()
	}
	for len(q.requests) > 0 && q.runningCount < c.maxRunningCount {
		if remainingDelay := q.getStartDelay(key.lane); remainingDelay > 0 && !c.canUseIdleCore(q) {
			c.startTimer(key, q, remainingDelay)
			return
		}
		q.runningCount++
		go c.runBatch(key, q, q.takeBatch(key.lane.maxBatchBytes))
	}
	if q.runningCount > 0 || c.queues[key] != q {
		return
	}
	if remainingTime := time.Until(q.refillDeadline); remainingTime > 0 {
		c.startTimer(key, q, remainingTime)
	} else {
		delete(c.queues, key)
	}
}

// canUseIdleCore reports whether a batch starts early, because one build uses one core.
func (c *combiner) canUseIdleCore(q *queue) bool {
	bytesPerPart := q.sizeBytes / int64(max(len(q.requests[0].partitions), 1))
	return q.isBuildBound && !q.requests[0].followsInterval() && bytesPerPart >= minParallelBatchBytes && c.countIdleCores() >= minIdleCoreCount
}

// getStartDelay returns the time until the next batch is due, unless more requests arrive.
func (q *queue) getStartDelay(l *lane) time.Duration {
	assignedIndex := slices.IndexFunc(q.requests, (*commitRequest).followsInterval)
	switch {
	case q.sizeBytes >= l.maxBatchBytes:
	case assignedIndex >= 0:
		return q.requests[assignedIndex].interval.getStartDelay()
	case q.sizeBytes < int64(q.runningCount)*l.bytesPerRunningBatch:
		return q.requests[0].getMaxQueueDelay() - time.Since(q.requests[0].queueTime)
	case q.sizeBytes < q.expectedBytes:
		return time.Until(q.refillDeadline)
	}
	return 0
}

func (c *combiner) startTimer(key queueKey, q *queue, delay time.Duration) {
	if q.timer != nil {
		q.timer.Reset(delay)
		return
	}
	q.timer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.startBatches(key, q)
	})
}

func (c *combiner) runBatch(key queueKey, q *queue, batch []*commitRequest) {
	for _, request := range batch {
		insertstage.Batch.Record(request.queueTime, 1, key.lane.isBulk)
	}
	startTime := time.Now()
	c.saveBatch(batch)
	c.mutex.Lock()
	if batch[0].err == nil {
		q.saveTime = time.Now()
	}
	if key.lane.isBulk || len(batch)+len(q.requests) >= minLiveRefillCount && !slices.ContainsFunc(batch, (*commitRequest).isLarge) {
		q.expectRefill(batch, min(time.Since(startTime), batch[0].getMaxQueueDelay()))
	}
	q.isBuildBound = key.lane.isBulk && batch[0].buildTime*buildTimeDivisor > time.Since(startTime)
	q.runningCount--
	c.startBatches(key, q)
	c.mutex.Unlock()
	for _, request := range batch {
		close(request.done)
	}
}

// expectRefill makes the next batch wait up to timeout for most of the clients of finished.
func (q *queue) expectRefill(finished []*commitRequest, timeout time.Duration) {
	q.expectedBytes, q.refillDeadline = q.sizeBytes, time.Now().Add(timeout)
	for _, request := range finished {
		q.expectedBytes += request.sizeBytes * refillPercent / 100
	}
}

// takeBatch removes the oldest requests that fit in one batch.
func (q *queue) takeBatch(maxBatchBytes int64) (batch []*commitRequest) {
	var sizeBytes int64
	var shareCount, nameBytes int
	partitionIDs := map[string]bool{}
	q.requests = slices.DeleteFunc(q.requests, func(request *commitRequest) bool {
		addedCount, newCount, newNameBytes := len(request.partitions), 0, len(request.Stream.Name)
		for _, partition := range request.partitions {
			if !partitionIDs[partition.id] {
				newCount, newNameBytes = newCount+1, newNameBytes+len(partition.id)
			}
		}
		fitsEntry := shard.FitsEntry(len(batch)+1, len(partitionIDs)+newCount, shareCount+addedCount, nameBytes+newNameBytes)
		if len(batch) > 0 && (sizeBytes+request.sizeBytes > maxBatchBytes || !fitsEntry) {
			return false
		}
		for _, partition := range request.partitions {
			partitionIDs[partition.id] = true
		}
		shareCount, nameBytes = shareCount+addedCount, nameBytes+newNameBytes
		batch, sizeBytes = append(batch, request), sizeBytes+request.sizeBytes
		return true
	})
	q.sizeBytes -= sizeBytes
	return batch
}
