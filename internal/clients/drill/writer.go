package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// writer inserts one shard's share of the batches into one table and records their outcomes.
// It is safe for concurrent use.
type writer struct {
	shard     *Shard
	balancer  *balancer
	table     string
	statement string
	run       uint64
	reporter  *reporter
	encoders  sync.Pool

	mutex   sync.Mutex
	batches []RecordedBatch // The index of a batch is the low bits of its number.
	// lastSaveTime and longestGap track the longest time without an acknowledgement.
	lastSaveTime time.Time
	longestGap   time.Duration
	savedRows    int64
	// longestWait is that of one batch without insert_shard_id, less its attempts at nodes that have failed a health check meanwhile.
	longestWait time.Duration
}

func newWriter(shard *Shard, balancer *balancer, table string, run uint64, reporter *reporter) *writer {
	return &writer{
		shard: shard, balancer: balancer, table: table, run: run, reporter: reporter,
		statement: workload.BuildInsert(table, "Native"),
		encoders:  sync.Pool{New: func() any { return newEncoder(reporter.options.Seed) }},
	}
}

// insertion describes one insert.
type insertion struct {
	rowCount  int
	startTime time.Time
	duration  time.Duration
	// hasDayStarts and lateFraction are those of workload.Batch.
	hasDayStarts bool
	lateFraction float64
	// allowsAnyShard omits insert_shard_id, and leaves the choice of the node to Options.Routing.
	allowsAnyShard bool
	// nodeIndex selects the first replica to try, modulo the replica count. RoutingBalanced ignores it.
	nodeIndex int
	priority  int // The setting of that name.
	// isProbe excludes the acknowledgement from longestGap, which describes the clients.
	isProbe bool
	// isLive marks a live insert, which was scheduled for the end of its event times.
	isLive bool
	// acceptsRefusal, if not nil, says whether a refusal with code 242 ends the retries.
	acceptsRefusal func() bool
}

// insert writes a new batch, and retries until it is saved or its refusal is accepted.
func (w *writer) insert(ctx context.Context, insertion insertion) error {
	batch, err := w.addBatch(insertion)
	if err != nil {
		return err
	}
	return w.save(ctx, batch, nil, insertion)
}

// save is insert for a batch from addBatch. body is its encoding, which save then owns, or nil.
func (w *writer) save(ctx context.Context, batch workload.Batch, body []byte, insertion insertion) error {
	mayBeSaved := false
	err := w.send(ctx, batch, body, insertion, func(result client.Result, err error) error {
		if err == nil && result.Duplicate && !mayBeSaved {
			w.reporter.addViolation("shard %d: new batch %#x was answered as a duplicate", w.shard.Number, batch.Number)
		}
		if result.Queued {
			w.reporter.update(func(report *Report) { report.QueuedInsertCount++ })
		}
		mayBeSaved = mayBeSaved || !isDefiniteRefusal(err)
		if !mayBeSaved && errcode.Is(err, errcode.TableIsReadOnly) && insertion.acceptsRefusal != nil && insertion.acceptsRefusal() {
			return nil
		}
		return err
	})
	outcome := Saved
	switch {
	case !mayBeSaved:
		outcome = Refused
	case err != nil:
		outcome = Unknown
	}
	w.setOutcome(batch, outcome)
	if outcome == Saved && !insertion.isProbe {
		w.recordGap()
	}
	if outcome == Saved && insertion.isLive {
		w.reporter.recordLiveInsert(insertion.startTime.Add(insertion.duration), batch.RowCount)
	}
	return err
}

// insertOnce makes one attempt to write a new batch through node, and returns that attempt's error.
func (w *writer) insertOnce(ctx context.Context, node *Node, insertion insertion) error {
	batch, err := w.addBatch(insertion)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, w.reporter.options.AttemptTimeout)
	defer cancel()
	_, err = node.Client.Execute(ctx, w.buildRequest(batch, newEncoder(w.reporter.options.Seed).encode(batch), insertion))
	if err == nil {
		w.setOutcome(batch, Saved)
	} else if isDefiniteRefusal(err) {
		w.setOutcome(batch, Refused)
	}
	return err
}

// repeatSavedBatch sends a random saved batch again, as a client does that missed the acknowledgement,
// and reports whether the response marked it as a duplicate. A node omits the mark when its own earlier attempt
// ended without an outcome, as in a failover. Verify checks that the rows count once in either case.
// The batch is one that was sent with the same insertion.allowsAnyShard. latency is an upper bound for the last attempt.
func (w *writer) repeatSavedBatch(ctx context.Context, insertion insertion) (isMarked bool, latency time.Duration, err error) {
	batch, found := w.chooseSavedBatch(w.getNamedShard(insertion))
	if !found {
		return false, 0, fmt.Errorf("shard %d has no saved batch to repeat", w.shard.Number)
	}
	attemptStart := time.Now()
	err = w.send(ctx, batch, nil, insertion, func(result client.Result, err error) error {
		isMarked, latency, attemptStart = result.Duplicate, time.Since(attemptStart), time.Now()
		return err
	})
	return isMarked, latency, err
}

// send passes the result of each attempt to inspect, and retries while inspect returns a retryable error.
func (w *writer) send(ctx context.Context, batch workload.Batch, body []byte, insertion insertion,
	inspect func(client.Result, error) error,
) error {
	hasFailed, isDuplicate := false, false
	if body == nil {
		body = w.encodeBody(batch)
	}
	defer func() {
		// After an early error response, the HTTP transport can still be reading the body. It can also after the answer to a duplicate.
		if !hasFailed && !isDuplicate {
			bodyPool.Put(&body)
		}
	}()
	request := w.buildRequest(batch, body, insertion)
	options := w.reporter.options
	policy := client.RetryPolicy{
		InitialDelay: 10 * time.Millisecond, MaxDelay: 200 * time.Millisecond,
		AttemptTimeout: options.AttemptTimeout, Timeout: options.Timeout,
	}
	startTime, excludedTime := time.Now(), time.Duration(0)
	err := client.Retry(ctx, policy, func(ctx context.Context, attemptIndex int) error {
		var node *Node
		switch {
		case !insertion.allowsAnyShard:
			node = w.shard.chooseNode(insertion.nodeIndex + attemptIndex)
		case options.Routing == RoutingSticky:
			node = w.balancer.chooseStickyNode(w.shard.Nodes[insertion.nodeIndex%len(w.shard.Nodes)])
		default:
			node = w.balancer.acquireNode()
			defer w.balancer.releaseNode(node)
		}
		attemptStart := time.Now()
		result, err := node.Client.Execute(ctx, request)
		if node.checkFailedAt.Load() > attemptStart.UnixNano() {
			excludedTime += time.Since(attemptStart)
		}
		if err != nil {
			hasFailed = true
			node.recordError(err)
			w.reporter.countInsertError(err)
		}
		isDuplicate = result.Duplicate
		return inspect(result, err)
	})
	if err != nil {
		return fmt.Errorf("insert batch %#x of shard %d's share into %s: %w", batch.Number, w.shard.Number, w.table, err)
	}
	if insertion.allowsAnyShard {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.longestWait = max(w.longestWait, time.Since(startTime)-excludedTime)
	}
	return nil
}

func (w *writer) getNamedShard(insertion insertion) int {
	if insertion.allowsAnyShard {
		return AnyShard
	}
	return w.shard.Number
}

func (w *writer) buildRequest(batch workload.Batch, body []byte, insertion insertion) client.Request {
	settings := map[string]string{"decompress": "1"}
	if !insertion.allowsAnyShard {
		settings["insert_shard_id"] = strconv.Itoa(w.shard.Number)
	}
	if insertion.priority > 0 {
		settings["priority"] = strconv.Itoa(insertion.priority)
	}
	return client.Request{
		Query:    w.statement,
		Settings: settings,
		Token:    fmt.Sprintf("drill-%x-%d", batch.Number, batch.StartTime.Unix()),
		Data:     body,
	}
}

// isDefiniteRefusal reports whether the attempt that returned err can never appear in the table.
func isDefiniteRefusal(err error) bool {
	if err == nil {
		return false
	}
	switch errcode.Get(err) {
	case errcode.TableIsReadOnly, errcode.TooFewLiveReplicas, errcode.TooManySimultaneousQueries, errcode.TooManyParts:
		return true
	default:
		return errors.Is(err, client.ErrNotSent)
	}
}

func (w *writer) addBatch(insertion insertion) (workload.Batch, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.batches) == 1<<batchIndexBits {
		return workload.Batch{}, fmt.Errorf("shard %d: one run is limited to %d inserts", w.shard.Number, len(w.batches))
	}
	batch := workload.Batch{
		Number:   buildBatchNumber(w.shard.Number, w.run, uint64(len(w.batches))),
		RowCount: insertion.rowCount, StartTime: insertion.startTime.UTC(), Duration: insertion.duration,
		HasDayStarts: insertion.hasDayStarts, LateFraction: insertion.lateFraction,
	}
	if batch.LateFraction > 0 {
		batch.LateHours = w.reporter.options.LateHours
	}
	w.batches = append(w.batches, RecordedBatch{Batch: batch, Shard: w.getNamedShard(insertion), Outcome: Unknown})
	return batch, nil
}

func (w *writer) setOutcome(batch workload.Batch, outcome Outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batches[batch.Number%(1<<batchIndexBits)].Outcome = outcome
	if outcome == Saved {
		w.savedRows += int64(batch.RowCount)
		w.reporter.updateSample(time.Now(), func(sample *Sample) { sample.Rows += int64(batch.RowCount) })
	}
}

func (w *writer) recordGap() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.longestGap, w.lastSaveTime = max(w.longestGap, now.Sub(w.lastSaveTime)), now
}

// markDropped records that the saved batches that start on day are gone.
func (w *writer) markDropped(day time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, batch := range w.batches {
		if batch.Outcome == Saved && batch.StartTime.Truncate(dayDuration).Equal(day) {
			w.batches[index].Outcome = Dropped
		}
	}
}

func (w *writer) chooseSavedBatch(namedShard int) (workload.Batch, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	first := rand.IntN(len(w.batches) + 1)
	for offset := range w.batches {
		if batch := w.batches[(first+offset)%len(w.batches)]; batch.Outcome == Saved && batch.Shard == namedShard {
			return batch.Batch, true
		}
	}
	return workload.Batch{}, false
}

// resetSavedRows returns the count of the rows that were saved since the last call.
func (w *writer) resetSavedRows() (savedRows int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	savedRows, w.savedRows = w.savedRows, 0
	return savedRows
}

// resetLongestGap returns the longest time between acknowledgements since the last call.
func (w *writer) resetLongestGap() (longestGap time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	longestGap, w.longestGap, w.lastSaveTime = w.longestGap, 0, time.Now()
	return longestGap
}

func (w *writer) getLongestWait() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.longestWait
}

// appendBatches adds the writer's history to record.
func (w *writer) appendBatches(record *Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record.Batches = append(record.Batches, w.batches...)
}
