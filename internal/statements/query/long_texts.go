package query

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

// A syntax tree exists before its statement has an account, and a restart keeps it. So the trees of long queries have a budget of their own.
const (
	// treeBytesPerTextByte is 5 for a list of large numbers, and about 25 for one of single digits.
	treeBytesPerTextByte = 16
	// The trees take one in treeShare bytes of the memory for queries. waitingTextFactor times as many can wait, for up to treeWaitTimeout.
	treeShare, waitingTextFactor, treeWaitTimeout = 4, 4, 30 * time.Second
)

// treeBudget is safe for concurrent use.
type treeBudget struct {
	limitBytes   int64
	heldBytes    *semaphore.Weighted
	waitingBytes atomic.Int64
}

func newTreeBudget(limitBytes int64) *treeBudget {
	return &treeBudget{limitBytes: limitBytes, heldBytes: semaphore.NewWeighted(limitBytes)}
}

// reserveTree waits for the memory of the tree of a text. It fails with scheduler.ErrOverloaded if too many wait.
func (b *treeBudget) reserveTree(ctx context.Context, textBytes int) (release func(), err error) {
	sizeBytes := min(int64(textBytes)*treeBytesPerTextByte, b.limitBytes)
	defer b.waitingBytes.Add(-sizeBytes)
	if b.waitingBytes.Add(sizeBytes) > waitingTextFactor*b.limitBytes {
		return nil, scheduler.ErrOverloaded
	}
	ctx, cancel := context.WithTimeoutCause(ctx, treeWaitTimeout, scheduler.ErrOverloaded)
	defer cancel()
	if b.heldBytes.Acquire(ctx, sizeBytes) != nil {
		return nil, context.Cause(ctx)
	}
	return func() { b.heldBytes.Release(sizeBytes) }, nil
}
