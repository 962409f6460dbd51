package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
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
	// unknownBacklogTimeout lets a shard that does not report its queue elect a leader.
	unknownBacklogTimeout = 2 * time.Second
	queueRetryDelay       = 50 * time.Millisecond
)

// Queue is the part of *replica.Host that concerns the insert queue.
type Queue interface {
	ReportQueue(tableUUID string, snapshotIndex uint64) (*insertqueue.Report, error)
	WaitForDeliveries(ctx context.Context, tableUUID string, barriers map[int]manifest.Position, home int) error
	ListOwnBarriers(ctx context.Context, table *schema.Table, requiresSalvagedRows bool) (insertqueue.OwnBarriers, error)
	CheckHead(ctx context.Context, group manifest.GroupID) error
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

// queueState has the waits between the executions of a statement, and does not change during one. What an execution concludes from its
// snapshots holds only together with its stale mark, so both end with it.
type queueState struct {
	// awaitedTables has the UUIDs of the tables whose later snapshots have every insert that was queued before the statement.
	awaitedTables []string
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
	if source.Table == nil || source.Scope == plan.ThisNode || d.fragment.Exchange != nil || d.queue == nil || d.fragment.Session.Settings.ReadRejectedInserts {
		return nil
	}
	if _, isSettled := d.settledTables.Load(source.Table.UUID); isSettled || slices.Contains(d.queue.awaitedTables, source.Table.UUID) {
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
		if !c.hasStale { // A stale snapshot can lack a queued insert, and marks the result only if its attempt succeeds.
			d.settledTables.Store(d.fragment.Source.Table.UUID, true)
		}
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
func (e *Executor) waitForQueue(ctx context.Context, s *session, state *queueState, queued *queuedInsertsError) error {
	isStale, err := e.retryQueueWait(ctx, s, queued.tableUUID, func(ctx context.Context) error {
		return e.config.Queue.WaitForDeliveries(ctx, queued.tableUUID, queued.barriers, 0)
	})
	*state = queueState{awaitedTables: append(slices.Clip(state.awaitedTables), queued.tableUUID), isStale: state.isStale || isStale}
	return err
}

// waitForOwnQueue precedes a read of this node's replica alone, which gets no reports of other shards.
func (d *distribution) waitForOwnQueue(ctx context.Context) error {
	source, queue := d.fragment.Source, d.config.Queue
	if source.Table == nil || source.Scope != plan.ThisNode || queue == nil || d.fragment.Session.Settings.ReadRejectedInserts {
		return nil
	}
	table := source.Table.GetDefinition()
	// The options of the read's own snapshot treat the lost rows of its shard in the same way.
	allowsMark := d.session.Settings.GetStaleReads() != settings.StaleReadsNever
	var own *insertqueue.OwnBarriers
	isStale, err := d.retryQueueWait(ctx, &d.session, table.UUID, func(ctx context.Context) error {
		if own == nil {
			listed, err := queue.ListOwnBarriers(ctx, table, !allowsMark && !d.fragment.Session.IsArchive)
			if err != nil {
				return err
			}
			own = &listed
		}
		return queue.WaitForDeliveries(ctx, table.UUID, own.Barriers, own.Home)
	})
	switch {
	case isStale:
		return d.markStale()
	case err != nil || own == nil:
		return err
	}
	return d.markResult(fragmentStatus{MayLackRows: own.MayLackRows && allowsMark})
}

// retryQueueWait repeats attempt until it succeeds, the result may be stale instead, or a timeout has passed.
func (e *Executor) retryQueueWait(ctx context.Context, s *session, tableUUID string, attempt func(context.Context) error) (isStale bool, err error) {
	for startTime := time.Now(); ; {
		attemptContext, cancel := context.WithTimeout(ctx, staleDeliveryTimeout)
		err := attempt(attemptContext)
		if cancel(); err == nil || ctx.Err() != nil {
			return false, context.Cause(ctx)
		}
		unknown, isUnknown := errors.AsType[*insertqueue.UnknownBacklogError](err)
		switch staleReads := s.Settings.GetStaleReads(); {
		case staleReads == settings.StaleReadsAlways, staleReads == settings.StaleReadsWithoutRegistry &&
			(e.config.Queue.HasRegistryFault(ctx, tableUUID) || isUnknown && e.hasDamagedHead(ctx, manifest.GroupID{Table: tableUUID, Shard: unknown.Shard})):
			return true, nil
		case time.Since(startTime) >= deliveryTimeout, isUnknown && time.Since(startTime) >= unknownBacklogTimeout:
			return false, errcode.New(errcode.AllReplicasAreStale, "the result would be stale after a wait of %v: %w", time.Since(startTime).Round(time.Second), err)
		}
		wait.Sleep(ctx, queueRetryDelay)
	}
}

func (e *Executor) hasDamagedHead(ctx context.Context, group manifest.GroupID) bool {
	ctx, cancel := context.WithTimeout(ctx, staleDeliveryTimeout)
	defer cancel()
	err := e.config.Queue.CheckHead(ctx, group)
	return errors.Is(err, registry.ErrMissing) || errors.Is(err, registry.ErrRestored)
}

func isQueuedInsertsError(err error) bool {
	_, isQueued := errors.AsType[*queuedInsertsError](err)
	return isQueued
}
