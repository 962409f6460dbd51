package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// Transactions propose in the order of their tickets, as in Lamport's bakery algorithm. The reports carry the tickets, so
// the queue needs no leader. It only prevents conflicts: safety does not depend on it. See journal/catalog-contention.md.

const (
	// ticketLeaseFactor times getProposerTimeout is how long a transaction that is blocked, as by its disk, delays the later ones.
	ticketLeaseFactor = 4
	// From the front of the queue, a statement needs about this many round trips, and this many writes like that of a vote.
	statementRoundTrips, statementWrites = 16, 5
	// maximumTicketDelay is how long a transaction without a deadline lets later ones with a short timeout pass.
	maximumTicketDelay = 10 * time.Second
	// completionEntryCount entries include a change that is reported now: the running one was planned without it.
	completionEntryCount = 2
	// completionAdvance puts a transaction that completes a committed statement before those that have not begun.
	completionAdvance = time.Hour
	// firstLateNumber is above every Unix time in nanoseconds. See yieldNearDeadline.
	firstLateNumber = math.MaxInt64 / 2
)

// errWaitedInQueue says that an attempt has waited for an earlier ticket, and must be planned again.
var errWaitedInQueue = fmt.Errorf("wait for earlier DDL: %w", consensus.ErrConflict)

// ticket is a position in the queue. number is a Unix time in nanoseconds, so clock skew affects the order.
type ticket struct {
	number   int64
	nodeName string
}

func (t ticket) precedes(other ticket) bool {
	return cmp.Or(cmp.Compare(t.number, other.number), cmp.Compare(t.nodeName, other.nodeName)) < 0
}

// proposerQueue is this node's view of the queue. It is safe for concurrent use.
type proposerQueue struct {
	mutex sync.Mutex
	// ownNumber is that of the transaction which holds commitSlot. Reports have it until leaseEnd.
	ownNumber int64
	leaseEnd  time.Time
	numbers   map[string]int64 // From the last report of each other node that has a ticket.
}

// generateLastNumber returns a number behind every transaction that can still finish.
func (q *proposerQueue) generateLastNumber() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	number := time.Now().UnixNano()
	for _, other := range q.numbers {
		if other < firstLateNumber {
			number = max(number, other+1)
		}
	}
	return number
}

func (q *proposerQueue) publishNumber(number int64, leaseDuration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ownNumber, q.leaseEnd = number, time.Now().Add(leaseDuration)
}

// getPublishedNumber returns 0 if this node is not in the queue.
func (q *proposerQueue) getPublishedNumber() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Now().Before(q.leaseEnd) {
		return q.ownNumber
	}
	return 0
}

// recordTicket removes the node if the number is 0.
func (q *proposerQueue) recordTicket(reported ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if reported.number == 0 {
		delete(q.numbers, reported.nodeName)
	} else {
		q.numbers[reported.nodeName] = reported.number
	}
}

// findPredecessor returns the last ticket of another node before own.
func (q *proposerQueue) findPredecessor(own ticket) (predecessor ticket, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for nodeName, number := range q.numbers {
		if other := (ticket{number, nodeName}); nodeName != own.nodeName && other.precedes(own) && predecessor.precedes(other) {
			predecessor, isFound = other, true
		}
	}
	return predecessor, isFound
}

// takeTicket orders the transactions by their arrival plus half of their timeout. In the order of arrival, a few
// that can wait long would make all with a short timeout fail.
func (t *transaction) takeTicket(ctx context.Context) {
	delay := maximumTicketDelay
	if t.deadline, _ = ctx.Deadline(); !t.deadline.IsZero() {
		t.timeout = time.Until(t.deadline)
		delay = min(delay, t.timeout/2)
	}
	t.setTicket(time.Now().Add(delay).UnixNano())
}

// takeCompletionTicket is for the second entry of a statement, which isUnnecessary once another entry has included its change.
func (t *transaction) takeCompletionTicket(ctx context.Context, isUnnecessary func() bool) {
	t.takeTicket(ctx)
	t.isUnnecessary, t.promotionIndex = isUnnecessary, t.current.Load().history.GetHead().Index+completionEntryCount
}

func (t *transaction) setTicket(number int64) {
	t.ticket, t.localNumber = ticket{number, t.node.Name}, number
}

// deferBarrier lets other transactions pass, because one entry makes every waiting barrier unnecessary.
func (t *transaction) deferBarrier() {
	if t.ticket.number < firstLateNumber {
		t.ticket.number += int64(maximumTicketDelay)
	}
}

func (t *transaction) renewTicket() {
	t.queue.publishNumber(t.ticket.number, ticketLeaseFactor*t.getProposerTimeout())
}

// updateTicket runs while t waits for another transaction.
func (t *transaction) updateTicket() {
	if t.isUnnecessary == nil {
		t.yieldNearDeadline()
	} else if t.promotionIndex != 0 {
		t.promoteCompletion()
	}
}

// promoteCompletion moves t to the front if no other entry is likely to include its change. Behind the first entries of later
// statements it would time out whenever the queue is longer than half of the timeout, and no statement would finish.
func (t *transaction) promoteCompletion() {
	isNearDeadline := !t.deadline.IsZero() && time.Until(t.deadline) < t.timeout/2
	if isNearDeadline || t.current.Load().history.GetHead().Index >= t.promotionIndex || t.isUnnecessary() {
		t.promotionIndex = 0
		t.setTicket(time.Now().Add(-completionAdvance).UnixNano())
	}
}

// yieldNearDeadline moves a transaction that will probably time out behind all others, except those with an earlier deadline.
// Under overload, each would otherwise reach the front just before its deadline, and none would finish.
func (t *transaction) yieldNearDeadline() {
	estimatedDuration := statementRoundTrips*t.getReportDuration() + statementWrites*time.Duration(t.voteWriteDuration.Load())
	measuredDuration := min(3*time.Duration(t.statementDuration.Load())/2, t.timeout/2)
	if !t.deadline.IsZero() && time.Until(t.deadline) < max(estimatedDuration, measuredDuration) {
		t.setTicket(math.MaxInt64 - t.deadline.UnixNano())
	}
}

// recordStatementDuration takes the time from the last planning of a successful statement to its end, which includes the
// wait for its groups and a second entry. statementDuration is a maximum that decays with each statement.
func (c *Catalog) recordStatementDuration(duration time.Duration) {
	c.statementDuration.Store(max(int64(duration), c.statementDuration.Load()/8*7))
}

// isPreempted reports whether t must release commitSlot. A transaction that has proposed keeps it, because its outcome is unknown.
// One that has failed keeps it until the next entry, so that it reports the cause of an outage after unavailableTimeout.
func (t *transaction) isPreempted() bool {
	return t.proposed == nil && t.failedCopy != t.current.Load() && t.commitSlot.hasEarlierWaiter(t)
}

// attemptInOrder is attemptCommit with its waits in the queue. A transaction that fails by itself moves to the end.
func (t *transaction) attemptInOrder(ctx context.Context) (isPreempted bool, _ error) {
	for {
		t.renewTicket()
		earlier := t.current.Load()
		err := t.attemptCommit(ctx)
		hasWaited := errors.Is(err, errWaitedInQueue)
		if err != nil && !hasWaited && ctx.Err() == nil && t.current.Load() == earlier {
			t.ticket.number, t.failedCopy = t.queue.generateLastNumber(), earlier
			t.renewTicket()
		}
		if !hasWaited || ctx.Err() != nil {
			return false, err
		}
		if t.isPreempted() {
			return true, nil
		}
	}
}

// observeInOrder returns the observation for a round, or errWaitedInQueue. The observation can reveal further tickets.
func (t *transaction) observeInOrder(ctx context.Context) (o consensus.Observation, err error) {
	if t.waitForPredecessors(ctx) {
		return o, errWaitedInQueue
	}
	o, err = t.observe(ctx, t.listCandidates(), consensus.Voters.HasVerifiedWriteQuorum)
	if err == nil && t.waitForPredecessors(ctx) {
		return o, errWaitedInQueue
	}
	return o, err
}

// waitForPredecessors returns when no node that answers has an earlier ticket, when t is preempted, or after the next entry, which
// can make the transaction unnecessary. A transaction that has proposed does not wait, because its outcome is unknown.
func (t *transaction) waitForPredecessors(ctx context.Context) (hasWaited bool) {
	for local := t.current.Load(); t.proposed == nil; {
		if t.isPreempted() {
			return true
		}
		t.renewTicket()
		predecessor, isFound := t.queue.findPredecessor(t.ticket)
		if !isFound {
			break
		}
		t.updateTicket()
		report := t.requestProposerReport(ctx, predecessor.nodeName)
		switch {
		case ctx.Err() != nil:
			return true
		case report == nil:
			t.queue.recordTicket(ticket{nodeName: predecessor.nodeName})
			continue
		}
		if hasWaited = true; report.TicketNumber == predecessor.number && !t.waitForNextPoll(ctx, local) {
			break
		}
	}
	return hasWaited
}
