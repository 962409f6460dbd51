package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// timing holds the intervals of failover.
type timing struct {
	heartbeatInterval time.Duration
	// A further replica is started when every running one has sent nothing, or has not opened its snapshot,
	// for unresponsiveDelay, or has made no progress for stallDelay.
	unresponsiveDelay, stallDelay time.Duration
	// heartbeatTimeout is when an attempt that sends nothing has failed.
	heartbeatTimeout time.Duration
	// fallbackDelay is how long a replica that answers without progress delays the fallback attempts.
	fallbackDelay time.Duration
	// progressTimeout is when a target fails if none of its attempts makes progress.
	progressTimeout time.Duration
	// suspicionPeriod is how long later queries avoid a node that was silent.
	suspicionPeriod time.Duration
	// leaseTimeout is when a replica ends a lease that the coordinator has not renewed.
	leaseTimeout time.Duration
	// admissionTimeout bounds the wait for memory, for example behind a client that has stopped reading.
	admissionTimeout time.Duration
	// sendTimeout bounds a replica's wait for its coordinator to read, which can wait for its client and for other shards in turn.
	sendTimeout time.Duration
}

var defaultTiming = timing{
	heartbeatInterval: 100 * time.Millisecond, unresponsiveDelay: 400 * time.Millisecond, stallDelay: time.Second,
	heartbeatTimeout: 5 * time.Second, fallbackDelay: 5 * time.Second, progressTimeout: 30 * time.Second, suspicionPeriod: 5 * time.Second,
	leaseTimeout: 30 * time.Second, admissionTimeout: 10 * time.Minute, sendTimeout: 30 * time.Minute,
}

// queueDelayPerTarget is the time for which the handshake and the messages of one target can delay those of the others.
const queueDelayPerTarget = 2 * time.Millisecond

// getUnresponsiveDelay allows for this node's own work on the other targets. Otherwise a query over hundreds of shards
// would start further attempts for all of them at the moment when this node is busiest.
func (d *distribution) getUnresponsiveDelay() time.Duration {
	return d.timing.unresponsiveDelay + time.Duration(d.targetCount-1)*queueDelayPerTarget
}

// stragglerFactor is how many times longer than the median shard, plus stallDelay, a replica may take.
const stragglerFactor = 4

// maximumLostReplicas is how many replicas of a shard can die or fall silent while they run one fragment. The fragment may be
// the cause, so the last replica is spared.
const maximumLostReplicas = 2

// getStragglerDelay returns the time after which an attempt is slow for its share of the table. A large shard, or one with
// many matching rows, takes longer on any replica.
func (d *distribution) getStragglerDelay(median time.Duration, status fragmentStatus) time.Duration {
	finishedRows := d.finishedRows.Load() / uint64(max(d.finishedCount.Load(), 1))
	if finishedRows == 0 {
		return math.MaxInt64
	}
	// The granules in progress are not counted yet.
	workRatio := max(float64(status.ReadRows+part.MaximumGranuleRows)/float64(finishedRows), 1)
	return time.Duration(min(stragglerFactor*workRatio*float64(median), 1<<62)) + d.timing.stallDelay
}

// candidate is one way to read a target.
type candidate struct {
	nodeName         string
	isFallback       bool // See fragment.IsFallback.
	mayRedirect      bool // See fragment.MayRedirect.
	hasRegistryFault bool // See fragment.HasRegistryFault.
}

// target reads the rows of one shard, or of one node, exactly once.
//
// It starts an attempt on the first candidate, and another whenever all running attempts have failed or
// stalled. A stalled attempt keeps running. The first attempt that has something to deliver claims the target
// and cancels the others. A held result is delivered only when it is complete, so a failure discards it whole.
// A streamed result can move to another replica, if that proves to have the delivered rows. See deliveredRows.
type target struct {
	*distribution
	name          string
	shardName     string      // The name of the target that reads the same shard on any replica. It can equal name.
	relayedShards []int       // See fragment.RelayedShards.
	bucket        int         // See fragment.Bucket.
	isDelivered   bool        // The delivery of a held result has begun.
	encodedData   []byte      // The blocks of fragment.Data. A distribution, which lasts as long as its statement, must not retain them.
	candidates    []candidate // Not yet tried, in order.
	pin           pinnedState // Of the earlier reads of the statement. It is not modified.
	running       []*attempt
	finished      chan *attempt
	failures      []error
	lostCount     int // The attempts whose node became unreachable after it had started.
	// readRows and readBytes are the greatest counts of any attempt, which the statement has been charged.
	readRows, readBytes uint64
	markStarted         func()
	getSharedFields     func() (sentFragment, error)

	claimMutex     sync.Mutex // Guards activeAttempts. It is never held while rows are delivered.
	activeAttempts []*attempt
	// deliveryMutex guards the fields below it.
	deliveryMutex sync.Mutex
	owner         *attempt
	delivered     deliveredRows
	consumer      operator.Consumer
}

func (d *distribution) newTarget(name, shardName string, nodeNames ...string) *target {
	t := &target{distribution: d, name: name, shardName: shardName}
	t.delivered.reservations = [...]*operator.Reservation{d.trackedMemory.NewReservation(), d.allTrackedMemory.NewReservation()}
	nodeNames = t.loadPin(nodeNames)
	for _, isFallback := range []bool{false, true} {
		for _, nodeName := range nodeNames {
			if !isFallback || d.fragment.Source.Table != nil {
				t.candidates = append(t.candidates, candidate{nodeName: nodeName, isFallback: isFallback})
			}
		}
	}
	t.finished = make(chan *attempt, len(t.candidates)) // No attempt blocks on it, even after the target has ended.
	t.markStarted = sync.OnceFunc(func() {
		if d.startedCount.Add(1) == d.targetCount {
			close(d.allStarted)
		}
	})
	return t
}

func (t *target) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer t.waitForDelivery()
	defer cancel()
	ticker := time.NewTicker(t.timing.heartbeatInterval / 2)
	defer ticker.Stop()
	for {
		if t.startIfNeeded(ctx); len(t.running) == 0 || t.failStalledAttempts() {
			cancel()
			t.waitForDelivery()
			if t.trySkip() {
				return nil
			}
			return t.describeFailure()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			for _, a := range t.running {
				if err := t.pollAttempt(a); err != nil {
					return err
				}
			}
		case a := <-t.finished:
			t.running = slices.DeleteFunc(t.running, func(other *attempt) bool { return other == a })
			if isOver, err := t.handleResult(ctx, a); isOver {
				return err
			}
		}
	}
}

// failStalledAttempts records a failure of each running attempt if none has made progress for progressTimeout, and reports
// whether it did. A virtual table reports no progress while it computes its rows.
func (t *target) failStalledAttempts() bool {
	timeout := t.timing.progressTimeout
	if t.fragment.Source.Table == nil || slices.ContainsFunc(t.running, func(a *attempt) bool { return a.getProgressAge() < timeout }) {
		return false
	}
	for _, a := range t.running {
		t.failures = append(t.failures, errcode.New(errcode.AllConnectionTriesFailed, "%s: no progress for %v", a.nodeName, timeout))
	}
	return true
}

// waitForDelivery returns when no attempt is in a consumer. A cancelled attempt cannot enter one again.
func (t *target) waitForDelivery() {
	t.deliveryMutex.Lock()
	defer t.deliveryMutex.Unlock()
	t.owner = nil
	t.delivered.release()
}

// startIfNeeded starts the next candidate unless a running attempt is making progress.
func (t *target) startIfNeeded(ctx context.Context) {
	isAnswering, lostCount := false, t.lostCount
	for _, a := range t.running {
		if !a.isStalled() {
			return
		}
		if a.getHeartbeatAge() < t.getUnresponsiveDelay() {
			isAnswering = isAnswering || a.getProgressAge() < t.timing.fallbackDelay
		} else if a.pollStatus().IsStarted {
			lostCount++
		}
	}
	if isAnswering && t.GetThreshold() > 0 { // A second attempt would add to the overload that delays the first.
		return
	}
	index := slices.IndexFunc(t.candidates, func(c candidate) bool {
		return !slices.ContainsFunc(t.running, func(a *attempt) bool { return a.nodeName == c.nodeName })
	})
	// Stale data is no substitute for a replica that is merely slow.
	if index < 0 || t.candidates[index].isFallback && isAnswering && slices.ContainsFunc(t.running, func(a *attempt) bool { return !a.isFallback }) ||
		!t.delivered.isResumable() || t.hasUnrepeatableRows() || lostCount >= maximumLostReplicas {
		return
	}
	if len(t.running)+len(t.failures) == 0 {
		t.retries.recordFirstAttempt()
	} else if !t.retries.tryRetry(len(t.running) > 0) {
		return
	}
	a := t.newAttempt(ctx, t.candidates[index])
	t.candidates, t.running = slices.Delete(t.candidates, index, index+1), append(t.running, a)
	t.claimMutex.Lock()
	t.activeAttempts = append(t.activeAttempts, a)
	t.claimMutex.Unlock()
	t.attempts.Go(func() {
		a.run()
		t.finished <- a
	})
}

// pollAttempt charges the statement for the rows that a has read, and ends a if it is silent for too long.
func (t *target) pollAttempt(a *attempt) error {
	status := a.pollStatus()
	if silence := a.getHeartbeatAge(); silence >= t.getUnresponsiveDelay() {
		t.unresponsiveSince.Store(a.nodeName, time.Now())
		if silence >= t.timing.heartbeatTimeout {
			a.cancel(errcode.New(errcode.NetworkError, "%w for %v", errHeartbeatTimeout, t.timing.heartbeatTimeout))
		}
	}
	readRows, readBytes := max(t.readRows, status.ReadRows), max(t.readBytes, status.ReadBytes)
	err := t.counters.AddRows(readRows-t.readRows, readBytes-t.readBytes)
	t.readRows, t.readBytes = readRows, readBytes
	return err
}

var (
	errSuperseded       = errors.New("another replica answered first")
	errHeartbeatTimeout = errors.New("no answer")
)

// handleResult reports whether the target has ended with a, and how.
func (t *target) handleResult(ctx context.Context, a *attempt) (isOver bool, err error) {
	if err := t.pollAttempt(a); err != nil {
		return true, err
	}
	deadline, hasDeadline := ctx.Deadline()
	redirect, isRedirected := errors.AsType[redirectError](a.err)
	switch {
	case a.err == nil:
		t.isDelivered = true
		return true, a.deliverHeldResult(ctx)
	case a.consumerError != nil:
		return true, a.consumerError
	case ctx.Err() != nil:
		return true, ctx.Err()
	case hasDeadline && !time.Now().Before(deadline): // A connection or a replica can notice it before ctx does.
		<-ctx.Done()
		return true, ctx.Err()
	case isRedirected:
		t.followRedirect(a.nodeName, redirect.nodeName)
		return false, nil
	case errors.Is(a.err, errSuperseded):
		a.mayRedirect = false
		position := 0
		if a.isFallback {
			position = len(t.candidates)
		}
		t.candidates = slices.Insert(t.candidates, position, a.candidate)
		return false, nil
	case errcode.IsPermanent(a.err) || !isReplicaFailure(a.err):
		return true, a.err
	}
	t.failures = append(t.failures, fmt.Errorf("%s: %w", a.nodeName, a.err))
	t.retryAsStale(a)
	isUnreachable := errors.Is(a.err, errHeartbeatTimeout) || errors.Is(a.err, peer.ErrTransport)
	if isUnreachable && a.pollStatus().IsStarted {
		t.lostCount++
	}
	if isUnreachable || errcode.Is(a.err, errcode.CorruptedData) {
		t.candidates = slices.DeleteFunc(t.candidates, func(c candidate) bool { return c.nodeName == a.nodeName })
	}
	return false, nil
}

// retryAsStale asks a replica that could not confirm its data again, last of all, if another shard has found the registry invalid.
// A replica without its peers cannot see a rollback of etcd to a position that it has not passed.
func (t *target) retryAsStale(a *attempt) {
	if a.isFallback && !a.hasRegistryFault && errcode.Is(a.err, errcode.AllReplicasAreStale) && t.hasStaleShard.Load() &&
		t.session.Settings.GetStaleReads() == settings.StaleReadsWithoutRegistry {
		t.candidates = append(t.candidates, candidate{nodeName: a.nodeName, isFallback: true, hasRegistryFault: true})
	}
}

// isReplicaFailure reports whether another replica can succeed where one returned err.
func isReplicaFailure(err error) bool {
	if errors.Is(err, scheduler.ErrOverloaded) {
		return false
	}
	switch code := errcode.Get(err); code {
	case errcode.MemoryLimitExceeded, errcode.MetadataMismatch, errcode.Aborted:
		return false
	case errcode.CorruptedData, errcode.ChecksumDoesntMatch, errcode.StdException, errcode.UnknownTable, errcode.TimeoutExceeded, errcode.QueryWasCancelled,
		errcode.NotEnoughSpace:
		return true
	default:
		return code.IsRetryable() || errors.Is(err, peer.ErrTransport)
	}
}

// trySkip omits a target without further candidates from the result, if the settings allow that and the result can
// still be marked stale. At least one target must answer, and so must one that an earlier reference to the table has read.
func (t *target) trySkip() bool {
	options := &t.session.Settings
	isForbidden := t.fragment.Source.Table != nil && options.GetStaleReads() == settings.StaleReadsNever || t.pin.state != nil && !t.pin.isFromShard ||
		t.relayedShards != nil || t.fragment.Exchange != nil
	if !options.SkipUnavailableShards || isForbidden || !t.delivered.isEmpty() ||
		t.skippedCount.Add(1) == t.targetCount && !t.hasRelayedResult || t.markStale() != nil {
		return false
	}
	t.storePin(pinnedState{skipCause: cmp.Or(t.pin.skipCause, t.describeFailure())})
	t.exchange.addSkippedTarget(t.name)
	t.markStarted()
	return true
}

// describeFailure returns the error of a target without further candidates.
func (t *target) describeFailure() error {
	code := errcode.AllConnectionTriesFailed
	var causes []string
	for _, failure := range t.failures {
		if !errors.Is(failure, peer.ErrTransport) && !errors.Is(failure, errHeartbeatTimeout) && !errcode.Is(failure, errcode.QueryWasCancelled) {
			code = errcode.Get(failure)
		}
		if !slices.Contains(causes, failure.Error()) {
			causes = append(causes, failure.Error())
		}
	}
	if code == errcode.CorruptedData {
		code = errcode.NoReplicaHasPart // The replica is fetching the part again, so a retry can succeed.
	}
	if t.hasUnrepeatableRows() {
		causes = append(causes, "the result has begun, and its rows can differ between replicas")
	} else if !t.delivered.isResumable() {
		causes = append(causes, "the result is too large to continue on another replica")
	}
	if t.lostCount >= maximumLostReplicas {
		causes = append(causes, fmt.Sprintf("%d replicas were lost while they ran the query, so it is not sent to another", t.lostCount))
	}
	return errcode.New(code, "cannot read %s of table %s: %s", t.name, t.fragment.getTableName(), strings.Join(causes, "; "))
}

// claim cancels every attempt but a. It fails if a has been cancelled.
func (t *target) claim(a *attempt) error {
	t.claimMutex.Lock()
	defer t.claimMutex.Unlock()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	for _, other := range t.activeAttempts {
		if other != a {
			other.cancel(errSuperseded)
		}
	}
	t.activeAttempts = append(t.activeAttempts[:0], a)
	return nil
}

// hasUnrepeatableRows reports whether rows have been delivered that cannot be recognized in the result of another replica.
func (t *target) hasUnrepeatableRows() bool { return !t.isRepeatable && !t.delivered.isEmpty() }

// listDeliveredHashes returns a copy of the hashes for a new attempt. Any later delivery of another attempt cancels that one.
func (t *target) listDeliveredHashes() []uint64 {
	t.deliveryMutex.Lock()
	defer t.deliveryMutex.Unlock()
	return slices.Concat(t.delivered.hashes...)
}

// deliverStreamed passes on the rows of block that no earlier attempt has delivered. A nil block ends the result.
func (t *target) deliverStreamed(a *attempt, block *column.Block) error {
	select {
	case <-t.allStarted:
	case <-a.ctx.Done():
	}
	t.deliveryMutex.Lock()
	defer t.deliveryMutex.Unlock()
	if t.owner != a && a.ctx.Err() == nil {
		if err := t.checkQueue(); err != nil {
			return err
		}
	}
	if t.owner != a && t.hasUnrepeatableRows() { // The first delivery began while a was started.
		return errSuperseded
	}
	if err := t.claim(a); err != nil {
		return err
	}
	if t.owner != a {
		if err := t.delivered.restart(); err != nil {
			return err
		}
		if a.pollStatus().FoundRowCount != int64(t.delivered.hashCount) {
			a.consumerError = errcode.New(errcode.NetworkError,
				"cannot continue to read %s on node %s: it lacks rows that a failed replica has already delivered, or has not checked them", t.name, a.nodeName)
			return a.consumerError
		}
		t.owner = a
		a.pinSnapshot()
	}
	if block == nil {
		return nil
	}
	if t.consumer == nil {
		t.consumer = t.newConsumer()
	}
	if block = t.delivered.keepNewRows(block); block.RowCount > 0 {
		a.consumerError = t.consumer(block)
	}
	return a.consumerError
}
