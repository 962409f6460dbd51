package query

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file keeps an unmarked result from lacking an insert that waits in another shard than its home. Each fragment reports the insert
// queue with its snapshot. If the reports are not complete, the statement waits for the deliveries, and starts again.

const (
	// A statement waits for up to deliveryTimeout, or for staleDeliveryTimeout if it can then be answered as stale.
	deliveryTimeout      = 10 * time.Second
	staleDeliveryTimeout = time.Second
)

// Queue is the part of *replica.Host that concerns the insert queue.
type Queue interface {
	ReportQueue(tableUUID string, snapshotIndex uint64) (*insertqueue.Report, error)
	WaitForDeliveries(ctx context.Context, tableUUID string, barriers map[int]manifest.Position) error
	HasRegistryFault(ctx context.Context, tableUUID string) bool
}

// queuedInsertsError starts a statement again.
type queuedInsertsError struct {
	tableUUID string
	barriers  map[int]manifest.Position
}

func (*queuedInsertsError) Error() string {
	return "the result would lack acknowledged inserts that were in the insert queue; retry the query"
}

// queueState lasts for all executions of a statement.
type queueState struct {
	// settledTables has the UUIDs of the tables whose later snapshots have every insert that was queued before the statement.
	settledTables sync.Map
	isStale       bool // A wait has ended without that.
}

// queueCheck collects the reports of the targets of one distribution.
type queueCheck struct {
	mutex    sync.Mutex
	report   insertqueue.Report
	hasStale bool // Some snapshot is stale.
}

// copyReport returns what has been collected so far. A cancelled attempt can still add to c.
func (c *queueCheck) copyReport() *insertqueue.Report {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := &insertqueue.Report{}
	report.Add(&c.report)
	return report
}

// newQueueCheck returns nil if the distribution needs none.
func (d *distribution) newQueueCheck() *queueCheck {
	source := d.fragment.Source
	if source.Table == nil || source.Scope == plan.ThisNode || d.fragment.Exchange != nil || d.queue == nil || d.session.Settings.ReadRejectedInserts {
		return nil
	}
	if _, isSettled := d.queue.settledTables.Load(source.Table.UUID); isSettled {
		return nil
	}
	return &queueCheck{}
}

// addQueueReport takes the report of an attempt, which can be nil, before any of its rows are used.
func (d *distribution) addQueueReport(report *insertqueue.Report, isStale bool) {
	if c := d.queueCheck; c != nil && report != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.report.Add(report)
		c.hasStale = c.hasStale || isStale
	}
}

// checkQueue needs the reports of all shards.
func (d *distribution) checkQueue() error {
	c := d.queueCheck
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.report.IsComplete():
		d.queue.settledTables.Store(d.fragment.Source.Table.UUID, true)
		return nil
	case c.hasStale || d.isMarkedStale(): // A shard that is stale or skipped takes no delivery either.
		return d.markStale()
	}
	return errcode.NewPermanent(errcode.AllReplicasAreStale, "%w", &queuedInsertsError{d.fragment.Source.Table.UUID, maps.Clone(c.report.Barriers)})
}

// reportQueue records the insert queue beside snapshot.
func (r *fragmentRun) reportQueue(snapshot *part.Snapshot) error {
	if queue := r.executor.config.Queue; queue != nil && snapshot.Table.HasInsertQueue() {
		report, err := queue.ReportQueue(snapshot.Table.UUID, snapshot.Index)
		r.queueReport.Store(report)
		return err
	}
	return nil
}

// waitForQueue returns nil if a statement that has ended with queued can start again.
func (e *Executor) waitForQueue(ctx context.Context, s *session, state *queueState, queued *queuedInsertsError) (err error) {
	for startTime := time.Now(); ; {
		waitContext, cancel := context.WithTimeout(ctx, staleDeliveryTimeout)
		err = e.config.Queue.WaitForDeliveries(waitContext, queued.tableUUID, queued.barriers)
		if cancel(); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		staleReads := s.Settings.GetStaleReads()
		if err == nil || staleReads == settings.StaleReadsAlways ||
			staleReads == settings.StaleReadsWithoutRegistry && e.config.Queue.HasRegistryFault(ctx, queued.tableUUID) {
			state.settledTables.Store(queued.tableUUID, true)
			state.isStale = state.isStale || err != nil
			return nil
		}
		if time.Since(startTime) >= deliveryTimeout {
			return errcode.New(errcode.AllReplicasAreStale, "the result would be stale after a wait of %v: %w", deliveryTimeout, err)
		}
	}
}

func isQueuedInsertsError(err error) bool {
	_, isQueued := errors.AsType[*queuedInsertsError](err)
	return isQueued
}
