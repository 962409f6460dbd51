package query

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file starts a statement again if others took its memory, it lost a node of its exchange, it lacks queued inserts or it
// needs another plan.ZeroSumMethod, and the client has seen nothing.

const (
	// maximumMemoryRestarts does not count preemptions, which end with the last older statement.
	maximumMemoryRestarts   = 10
	maximumExchangeRestarts = 2
	// The delay of the other restarts for memory doubles from firstRestartDelay.
	firstRestartDelay = 5 * time.Millisecond
	// The first restart claims one in firstClaimShare bytes of the limit of each node, and each further one twice as much.
	firstClaimShare = 4
)

// runWithRestarts calls run with a new execution until it succeeds or cannot be repeated. It returns the last execution.
func (e *Executor) runWithRestarts(ctx context.Context, request Request, run func(context.Context, *execution) error) (*execution, error) {
	if request.IsForWrite {
		request.Admission = Admission{arrivalTime: time.Now(), isAdmitted: true}
	} else if request.Admission == (Admission{}) {
		request.Admission = e.drawAdmission(request.User, request.QueryText)
	}
	s, queue := newSession(request), queueState{}
	s.Coordinator = e.node.Name
	for delayCount, exchangeRestartCount := 0, 0; ; {
		startTime := time.Now()
		x, err := e.runExecution(ctx, s, queue, &request, run)
		switch queued, isQueued := errors.AsType[*queuedInsertsError](err); {
		case isQueued && !x.canRestart():
			return x, errcode.New(errcode.AllReplicasAreStale, "%w", queued)
		case isQueued:
			if err := e.waitForQueue(ctx, &s, &queue, queued); err != nil {
				return x, err
			}
		case plan.NeedsNextZeroSumMethod(err) && s.zeroSumMethod < plan.CombineRows && x.canRestart():
			s.zeroSumMethod++
		case err != nil && ctx.Err() == nil && !errcode.Get(err).IsRetryable() && x.hasFallibleKeys.Load() && s.zeroSumMethod < plan.CombineRows && x.canRestart():
			s.zeroSumMethod = plan.CombineRows
		case err == nil || ctx.Err() != nil || errcode.IsPermanent(err) || !x.canRestart():
			return x, err
		case s.MemoryRestartCount > 0 && time.Since(startTime) >= e.timing.admissionTimeout:
			return x, err
		case errors.Is(err, operator.ErrPreempted):
			s.MemoryRestartCount++
		case errcode.Is(err, errcode.MemoryLimitExceeded) && delayCount < maximumMemoryRestarts:
			if !wait.Sleep(ctx, firstRestartDelay<<delayCount) {
				return x, context.Cause(ctx)
			}
			s.MemoryRestartCount, delayCount = s.MemoryRestartCount+1, delayCount+1
		case errcode.Is(err, errcode.Aborted) && exchangeRestartCount < maximumExchangeRestarts:
			exchangeRestartCount++
		default:
			return x, err
		}
	}
}

func (e *Executor) runExecution(ctx context.Context, s session, queue queueState, request *Request, run func(context.Context, *execution) error) (*execution, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	x := e.newExecution(ctx, s, cancel)
	if x.queue, x.isStale, x.admission = &queue, queue.isStale, &request.Admission; request.Progress != nil {
		request.Progress.execution.Store(x)
	}
	err := x.environment.Memory.WaitForAdmission(ctx, e.timing.admissionTimeout)
	if err == nil {
		err = operator.CatchPanic(func() error { return run(ctx, x) })
	}
	x.planner.Release()
	if x.task.Finish(); err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if errcode.Is(err, errcode.MemoryLimitExceeded) {
		x.release(e.timing.heartbeatTimeout)
	} else {
		x.release(e.timing.heartbeatInterval)
	}
	return x, err
}

func (x *execution) canRestart() bool { return !x.isHeaderSent.Load() }

// openAccount returns the memory of a statement or a fragment on this node. cancel ends its context.
func (e *Executor) openAccount(s *session, canPreempt func() bool, cancel context.CancelCauseFunc) *operator.Memory {
	claim := operator.Claim{StartTime: s.Now, StatementID: s.QueryID, CanPreempt: canPreempt, Preempt: func() { cancel(operator.ErrPreempted) }}
	queryLimitBytes := int64(min(s.Settings.MaxMemoryUsage, 1<<62))
	if limitBytes := e.memory.GetLimitBytes(); s.CanRestart && s.MemoryRestartCount > 0 {
		claim.ExpectedBytes = limitBytes / max(int64(firstClaimShare)>>(s.MemoryRestartCount-1), 1)
		if queryLimitBytes > 0 {
			claim.ExpectedBytes = min(claim.ExpectedBytes, queryLimitBytes)
		}
	}
	return e.memory.OpenAccount("the query (max_memory_usage)", queryLimitBytes, claim)
}
