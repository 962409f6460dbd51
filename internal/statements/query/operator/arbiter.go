package operator

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// This file decides which statements get the memory of a node when they cannot all have it.
//
// Every node orders statements by age. An older statement preempts a younger one, which releases its memory on all nodes,
// and starts again with a claim. It then waits for older statements only, so no cycle of waits can form across nodes.

const (
	// An account is large above one in largeShare bytes of the limit. Large ones leave one in reservedShare bytes to the others.
	largeShare    = 32
	reservedShare = 8
	// preemptionTimeout bounds the wait of an allocation for the memory of preempted statements.
	preemptionTimeout      = 2 * time.Second
	preemptionPollInterval = time.Millisecond
	admissionPollInterval  = 10 * time.Millisecond
)

// ErrPreempted ends a statement whose memory an older one needs.
var ErrPreempted = errcode.New(errcode.MemoryLimitExceeded, "older queries need the memory of a node")

// Claim describes a statement to the memory of a node.
type Claim struct {
	// StartTime and StatementID are equal on all nodes, and after a restart.
	StartTime   time.Time
	StatementID string
	// ExpectedBytes is how much must be available before WaitForAdmission returns.
	ExpectedBytes int64
	// CanPreempt reports whether the statement could start again. Preempt ends it with ErrPreempted. Neither may allocate.
	CanPreempt func() bool
	Preempt    func()
}

func (c *Claim) compareAge(other *Claim) int {
	return cmp.Or(cmp.Compare(c.StartTime.UnixNano(), other.StartTime.UnixNano()), strings.Compare(c.StatementID, other.StatementID))
}

// account is the share of one statement or fragment in the memory of a node.
type account struct {
	Claim
	memory      *Memory
	isPreempted bool // Guarded by the mutex of the arbiter.
}

// arbiter lists the accounts of a Memory without a parent.
type arbiter struct {
	mutex    sync.Mutex
	accounts []*account // From the oldest to the youngest.
}

// OpenAccount is NewMemory for a statement on a node whose queries share m. Release closes the account.
func (m *Memory) OpenAccount(name string, limitBytes int64, claim Claim) *Memory {
	child := NewMemory(m, name, limitBytes)
	child.account = &account{Claim: claim, memory: child}
	a := &m.arbiter
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(a.accounts, &claim, func(other *account, claim *Claim) int { return other.compareAge(claim) })
	a.accounts = slices.Insert(a.accounts, index, child.account)
	return child
}

func (a *arbiter) closeAccount(closed *account) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index := slices.Index(a.accounts, closed); index >= 0 {
		a.accounts = slices.Delete(a.accounts, index, index+1)
	}
}

// WaitForAdmission returns when the older statements leave room for the claim of m, a result of OpenAccount.
func (m *Memory) WaitForAdmission(ctx context.Context, timeout time.Duration) error {
	for startTime := time.Now(); !m.isAdmitted(); {
		if time.Since(startTime) > timeout {
			return errcode.New(errcode.MemoryLimitExceeded, "older queries have held the memory of %s for %v", m.parent.name, timeout)
		}
		if !wait.Sleep(ctx, admissionPollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (m *Memory) isAdmitted() bool {
	if m.account.ExpectedBytes == 0 {
		return true
	}
	a, limitBytes := &m.parent.arbiter, m.parent.limitBytes
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var olderBytes int64
	for _, other := range a.accounts {
		if other.compareAge(&m.account.Claim) < 0 {
			olderBytes += max(other.memory.GetUsedBytes(), other.ExpectedBytes)
		}
	}
	return olderBytes <= limitBytes/largeShare || olderBytes+m.account.ExpectedBytes <= limitBytes-limitBytes/reservedShare
}

// makeRoom preempts statements so that requester can have extraBytes more of m, which has no parent. It returns
// ErrPreempted if that is the statement to give way.
func (m *Memory) makeRoom(requester *account, extraBytes int64) error {
	for deadline := time.Now().Add(preemptionTimeout); ; time.Sleep(preemptionPollInterval) {
		isReleasePending, err := m.preemptAccounts(requester, extraBytes)
		if err != nil || !isReleasePending || m.GetUsedBytes()+extraBytes <= m.limitBytes || time.Now().After(deadline) {
			return err
		}
	}
}

func (m *Memory) preemptAccounts(requester *account, extraBytes int64) (isReleasePending bool, err error) {
	a := &m.arbiter
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if requester.isPreempted {
		return false, ErrPreempted
	}
	getBytes := func(c *account) int64 {
		if c == requester {
			return c.memory.GetUsedBytes() + extraBytes
		}
		return c.memory.GetUsedBytes()
	}
	isLarge := func(c *account) bool { return getBytes(c) > m.limitBytes/largeShare }
	totalBytes, protected := m.GetUsedBytes()+extraBytes, requester
	for _, c := range slices.Backward(a.accounts) {
		if c.isPreempted {
			totalBytes, isReleasePending = totalBytes-getBytes(c), true
		} else if isLarge(c) {
			protected = c // The oldest large statement always finishes.
		}
	}
	for _, takesSmall := range []bool{false, true} {
		for _, c := range slices.Backward(a.accounts) {
			switch {
			case totalBytes <= m.limitBytes-m.limitBytes/reservedShare || takesSmall && totalBytes <= m.limitBytes:
				return isReleasePending, nil
			case c.isPreempted || getBytes(c) == 0 || isLarge(c) == takesSmall:
			case isLarge(protected) && c.compareAge(&protected.Claim) == 0 || !c.CanPreempt():
			case c == requester && takesSmall: // It may have no older statement to wait for.
				return isReleasePending, nil
			case c == requester:
				return false, ErrPreempted
			default:
				c.Preempt()
				c.isPreempted, totalBytes, isReleasePending = true, totalBytes-getBytes(c), true
			}
		}
	}
	return isReleasePending, nil
}
