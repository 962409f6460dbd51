package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// registryRetryDelay paces the attempts of a transaction that fails without waiting for a timeout.
const registryRetryDelay = 100 * time.Millisecond

// registryOperation is a transaction that a replica has outstanding. After an error the same
// transaction is sent again, never another one, because any attempt can still be applied later.
//
// A leader can pipeline appends behind a write. The guard of each is the head that its predecessor writes, so they are applied in
// order or not at all, however they travel. Their results are handled in that order, and only the first operation is repeated.
type registryOperation struct {
	request   RegistryRequest
	startedAt time.Duration
	sentAt    time.Duration
	isWaiting bool // The last attempt failed, and the next has not been sent.
	// isPeriodicRead says that no request waits for the result.
	isPeriodicRead bool
	resume         func(result registry.Result, isAmbiguous bool)

	next *registryOperation
	// isPipelined says that the last attempt was sent before its predecessor was known to be applied.
	isPipelined bool
	response    *registryResponse // Of the last attempt, until it is handled.
}

type registryResponse struct {
	result registry.Result
	err    error
}

type registryHealth struct {
	lastRequestID uint64
	lastError     string // Of the last attempt.
	// Every key was read or checked at checkedRevision, and this replica has since written at ownRevisions.
	checkedRevision int64
	ownRevisions    map[int64]bool
}

// recordRevisions notes a successful transaction, and reports whether its result shows a key that something
// else has written since the last check. That is only a hint, which costs one read of all keys if it is wrong.
func (h *registryHealth) recordRevisions(transaction *registry.Transaction, result registry.Result) (hasForeignWrite bool) {
	if h.ownRevisions == nil {
		h.ownRevisions = map[int64]bool{}
	}
	if transaction.Purpose != registry.PurposeRead {
		h.ownRevisions[result.Revision] = true
	}
	if !transaction.ReadAll && (!transaction.CountKeys || result.KeyCount < 0) {
		return false
	}
	isRewound := transaction.CountKeys && result.Revision < h.checkedRevision
	hasForeignWrite = isRewound || slices.ContainsFunc(result.ModRevisions, func(revision int64) bool { return !h.ownRevisions[revision] })
	h.checkedRevision = result.Revision
	clear(h.ownRevisions)
	return hasForeignWrite
}

// execute starts transaction. If its guard fails, isAmbiguous says that an earlier attempt may have been applied.
func (g *Group) execute(transaction *registry.Transaction, resume func(result registry.Result, isAmbiguous bool)) {
	g.operation = g.startOperation(transaction, resume)
}

// executeAfter is execute for a transaction whose guard is the result of previous, the last outstanding operation.
func (g *Group) executeAfter(previous *registryOperation, transaction *registry.Transaction, resume func(result registry.Result, isAmbiguous bool)) {
	previous.next = g.startOperation(transaction, resume)
	previous.next.isPipelined = true
}

func (g *Group) startOperation(transaction *registry.Transaction, resume func(result registry.Result, isAmbiguous bool)) *registryOperation {
	operation := &registryOperation{request: RegistryRequest{Transaction: transaction}, startedAt: g.clock.Elapsed, resume: resume}
	g.sendRegistryRequest(operation)
	return operation
}

func (g *Group) sendRegistryRequest(operation *registryOperation) {
	g.registry.lastRequestID++
	operation.request.ID, operation.sentAt, operation.isWaiting, operation.isPipelined = g.registry.lastRequestID, g.clock.Elapsed, false, false
	g.actions.Registry = append(g.actions.Registry, operation.request)
}

func (g *Group) retryRegistryOperation() {
	if o := g.operation; o != nil && o.isWaiting && g.clock.Elapsed >= o.sentAt+registryRetryDelay {
		o.request.Attempt++
		g.sendRegistryRequest(o)
	}
}

// HandleRegistryResult ends the attempt with the given ID. An error means that its outcome is unknown.
func (g *Group) HandleRegistryResult(id uint64, result registry.Result, err error) {
	for o := g.operation; o != nil; o = o.next {
		if o.request.ID == id && !o.isWaiting {
			o.response = &registryResponse{result, err}
		}
	}
	for g.operation != nil && g.operation.response != nil {
		g.handleRegistryResponse(g.operation)
	}
}

// handleRegistryResponse takes the first outstanding operation.
func (g *Group) handleRegistryResponse(operation *registryOperation) {
	result, err := operation.response.result, operation.response.err
	operation.response = nil
	if err != nil {
		operation.isWaiting, g.registry.lastError = true, err.Error()
		g.retryRegistryOperation()
		return
	}
	if !result.Succeeded && operation.isPipelined { // It can have overtaken its predecessor. It was not applied, so it counts as no attempt.
		g.sendRegistryRequest(operation)
		return
	}
	g.operation, g.registry.lastError = operation.next, ""
	isAmbiguous := operation.request.Attempt > 0
	transaction := operation.request.Transaction
	if isAmbiguous && !result.Succeeded && !transaction.ReadAll && operation.isAppliedIn(result.Actual) {
		result = registry.Result{Succeeded: true, KeyCount: -1, Revision: result.Revision} // An earlier attempt was applied.
	}
	if result.Succeeded && g.registry.recordRevisions(transaction, result) && g.leadership != nil {
		g.leadership.checks.isVerifyDue = true
	}
	operation.resume(result, isAmbiguous)
}

// isAppliedIn reports whether actual is the result of o, or of a transaction that needs that result.
func (o *registryOperation) isAppliedIn(actual registry.Guard) bool {
	return actual.Equal(o.request.Transaction.GetResultingGuard()) || o.next != nil && o.next.isAppliedIn(actual)
}

// getRegistryOutage returns how long the outstanding transaction has been failing, or 0.
func (g *Group) getRegistryOutage() time.Duration {
	if g.operation == nil || g.operation.request.Attempt == 0 && !g.operation.isWaiting {
		return 0
	}
	return g.clock.Elapsed - g.operation.startedAt
}
