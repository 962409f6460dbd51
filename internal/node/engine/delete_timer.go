package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/takeover"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	deleteCheckInterval = time.Second
	// deleteAttemptTimeout ends a wait, so that its error names the slow nodes. Their work continues. It doubles with each attempt
	// that it ends, up to maximumDeleteTimeout, because the waits for running queries and fetches begin again.
	deleteAttemptTimeout = 30 * time.Second
	maximumDeleteTimeout = 24 * time.Hour
)

var finishWork = replica.Work{Effect: "a delete or an expiry cannot finish", Action: replica.DeleteAction}

// deleteFailure says why this node's last attempt to finish the deletes of a table has failed.
type deleteFailure struct {
	message string
	time    time.Time
	// nextTimeout is that of the next attempt.
	nextTimeout time.Duration
}

// RunDeletes finishes the deletes that no statement waits for, until ctx ends. That is a duty of the cluster.
// The nodes that do not perform it ask the first candidate what it waits for.
func (e *Engine) RunDeletes(ctx context.Context) {
	var running sync.Map // Has the UUID of each table with an attempt.
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for wait.Sleep(ctx, deleteCheckInterval) {
		for _, table := range e.config.Catalog.ListTables() {
			if table.Deletes.Pending == nil {
				e.deleteFailures.Delete(table.UUID)
				e.deleteClocks.Delete(table.UUID)
				e.recordDutyResult(longDuty{deletesDuty, table.UUID}, nil)
				e.config.Host.ReportWork(table.UUID, finishWork, nil)
			} else if _, isRunning := running.LoadOrStore(table.UUID, nil); !isRunning {
				attempts.Go(func() {
					defer running.Delete(table.UUID)
					e.runFinishAttempt(ctx, table)
				})
			}
		}
	}
}

// runFinishAttempt records the result of attemptFinish in deleteFailures.
func (e *Engine) runFinishAttempt(ctx context.Context, table *schema.Table) {
	timeout := deleteAttemptTimeout
	if previous, hasFailed := e.deleteFailures.Load(table.UUID); hasFailed {
		timeout = previous.(deleteFailure).nextTimeout
	}
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := e.attemptFinish(attemptContext, table)
	if err == nil {
		e.deleteFailures.Delete(table.UUID)
		return
	}
	if attemptContext.Err() != nil {
		err = fmt.Errorf("after %s, a node has not answered, or has not ended a rewrite, a fetch or a query of replaced parts: %w", timeout, err)
		timeout = min(2*timeout, maximumDeleteTimeout)
	}
	e.deleteFailures.Store(table.UUID, deleteFailure{message: err.Error(), time: time.Now(), nextTimeout: timeout})
	wait.Sleep(ctx, 2*deleteCheckInterval)
}

func (e *Engine) attemptFinish(ctx context.Context, table *schema.Table) error {
	first := e.config.Topology.GetReplicas(1)[0]
	if endDuty, isDue := e.beginDeletesDuty(ctx, table); isDue {
		defer endDuty()
		err := e.finishDeletes(ctx, table, e.selectFinishVersion(ctx, table))
		failure := err
		if ctx.Err() != nil { // The timeout only ends the wait for a long rewrite.
			failure = nil
		}
		e.config.Host.ReportWork(table.UUID, finishWork, failure)
		e.recordDutyResult(longDuty{deletesDuty, table.UUID}, failure)
		return err
	}
	callContext, cancel := context.WithTimeout(ctx, deleteAttemptTimeout)
	defer cancel()
	cause, err := deleteFailureMethod.Call(callContext, e.config.PeerClient, first.Name, &table.UUID)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", describeNode(first), err)
	case *cause != "":
		return errors.New(*cause)
	}
	return nil
}

// beginDeletesDuty is beginDuty if this node is to finish the deletes of table now.
func (e *Engine) beginDeletesDuty(ctx context.Context, table *schema.Table) (end func(), isDue bool) {
	stored, _ := e.deleteClocks.LoadOrStore(table.UUID, &takeover.Clock[uint64]{})
	clock, duty := stored.(*takeover.Clock[uint64]), longDuty{deletesDuty, table.UUID}
	stallTime := clock.Observe(table.Deletes.FinishedVersion, time.Now())
	if stallTime == 0 { // Another node can have made that progress.
		e.config.Host.ReportWork(table.UUID, finishWork, nil)
	}
	if !e.getDutyRank().IsDue(stallTime, longDutyStep) {
		return nil, false
	}
	if e.isDutyTaken(ctx, duty) {
		e.config.Host.ReportWork(table.UUID, finishWork, nil)
		clock.Restart(time.Now())
		return nil, false
	}
	endDuty := e.beginDuty(duty)
	return func() {
		endDuty()
		clock.Restart(time.Now())
	}, true
}

// deleteFailureMethod answers with the deleteFailure of a table, or the empty string.
var deleteFailureMethod = peer.NewMethod[string, string]("engine.deleteFailure")

func (e *Engine) handleDeleteFailure(_ context.Context, tableUUID *string) (*string, error) {
	stored, _ := e.deleteFailures.Load(*tableUUID)
	cause, _ := stored.(deleteFailure)
	return &cause.message, nil
}
