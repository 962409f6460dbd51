package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// registryRetryDelay paces the attempts of a transaction that fails without waiting for a timeout.
const registryRetryDelay = 100 * time.Millisecond

// registryOperation is the one transaction that a replica has outstanding. After an error the same
// transaction is sent again, never another one, because any attempt can still be applied later.
type registryOperation struct {
	request   RegistryRequest
	startedAt time.Duration
	sentAt    time.Duration
	isWaiting bool // The last attempt failed, and the next has not been sent.
	// isPeriodicRead says that no request waits for the result.
	isPeriodicRead bool
	resume         func(result registry.Result, isAmbiguous bool)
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
	g.operation = &registryOperation{request: RegistryRequest{Transaction: transaction}, startedAt: g.clock.Elapsed, resume: resume}
	g.sendRegistryRequest()
}

func (g *Group) sendRegistryRequest() {
	g.registry.lastRequestID++
	operation := g.operation
	operation.request.ID, operation.sentAt, operation.isWaiting = g.registry.lastRequestID, g.clock.Elapsed, false
	request := operation.request
	g.actions.Registry = &request
}

func (g *Group) retryRegistryOperation() {
	if o := g.operation; o != nil && o.isWaiting && g.clock.Elapsed >= o.sentAt+registryRetryDelay {
		o.request.Attempt++
		g.sendRegistryRequest()
	}
}

// HandleRegistryResult ends the attempt with the given ID. An error means that its outcome is unknown.
func (g *Group) HandleRegistryResult(id uint64, result registry.Result, err error) {
	operation := g.operation
	if operation == nil || operation.request.ID != id || operation.isWaiting {
		return
	}
	if err != nil {
		operation.isWaiting, g.registry.lastError = true, err.Error()
		g.retryRegistryOperation()
		return
	}
	g.operation, g.registry.lastError = nil, ""
	isAmbiguous := operation.request.Attempt > 0
	transaction := operation.request.Transaction
	if isAmbiguous && !result.Succeeded && !transaction.ReadAll && result.Actual.Equal(transaction.GetResultingGuard()) {
		result = registry.Result{Succeeded: true, KeyCount: -1, Revision: result.Revision} // An earlier attempt was applied.
	}
	if result.Succeeded && g.registry.recordRevisions(transaction, result) && g.leadership != nil {
		g.leadership.checks.isVerifyDue = true
	}
	operation.resume(result, isAmbiguous)
}

// getRegistryOutage returns how long the outstanding transaction has been failing, or 0.
func (g *Group) getRegistryOutage() time.Duration {
	if g.operation == nil || g.operation.request.Attempt == 0 && !g.operation.isWaiting {
		return 0
	}
	return g.clock.Elapsed - g.operation.startedAt
}
