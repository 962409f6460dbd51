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
	// deleteAttemptTimeout ends a wait, so that its error names the slow nodes. Their work continues.
	deleteAttemptTimeout = 30 * time.Second
)

var finishWork = replica.Work{Effect: "a delete or an expiry cannot finish", Action: replica.DeleteAction}

// deleteFailure says why this node's last attempt to finish the deletes of a table has failed.
type deleteFailure struct {
	message string
	time    time.Time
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
				e.config.Host.ReportWork(table.UUID, finishWork, nil)
			} else if _, isRunning := running.LoadOrStore(table.UUID, nil); !isRunning {
				attempts.Go(func() {
					defer running.Delete(table.UUID)
					if err := e.attemptFinish(ctx, table); err != nil {
						e.deleteFailures.Store(table.UUID, deleteFailure{err.Error(), time.Now()})
						wait.Sleep(ctx, 2*deleteCheckInterval)
					}
				})
			}
		}
	}
}

func (e *Engine) attemptFinish(ctx context.Context, table *schema.Table) error {
	ctx, cancel := context.WithTimeout(ctx, deleteAttemptTimeout)
	defer cancel()
	first := e.config.Topology.GetReplicas(1)[0]
	if endDuty, isDue := e.beginDeletesDuty(ctx, table); isDue {
		defer endDuty()
		err := e.finishDeletes(ctx, table)
		if ctx.Err() == nil {
			e.config.Host.ReportWork(table.UUID, finishWork, err)
		} else { // The timeout only ends the wait for a long rewrite.
			e.config.Host.ReportWork(table.UUID, finishWork, nil)
		}
		return err
	}
	cause, err := deleteFailureMethod.Call(ctx, e.config.PeerClient, first.Name, &table.UUID)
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
