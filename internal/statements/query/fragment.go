package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fragment is the work of one replica: a source, and the steps that plan.Split gives to the shards.
type fragment struct {
	Session session
	Source  plan.Source
	Steps   []plan.Step
	// IsFallback says that no replica could confirm its data at once. This one answers with stale data if the settings
	// allow that, and otherwise waits for a leader.
	IsFallback bool
	// HasRegistryFault says that another shard has answered the query without a valid registry. See target.retryAsStale.
	HasRegistryFault bool `cbor:",omitempty"`
	// IsLastCandidate says that the coordinator has no further replica to ask.
	IsLastCandidate bool `cbor:",omitempty"`
	// MayRedirect lets the replica name a faster one, in place of an answer.
	MayRedirect bool `cbor:",omitempty"`
	BlockBytes  int  // The size above which the replica divides a block of its result.
	// LeaseID, if not empty, names the lease that retains the snapshot for later fragments.
	LeaseID string
	// ExpectedState, if not nil, is what an earlier fragment of the statement has read. No other state is accepted.
	ExpectedState *snapshotState
	// RelayedShards, if not nil, lists the shards, from 0, whose combined result the replica returns. MaximumStateBytes is
	// that of operator.Aggregation.
	RelayedShards     []int `cbor:",omitempty"`
	MaximumStateBytes int   `cbor:",omitempty"`
	// OfferBytes, if not 0, is the size of the states above which the replica offers them for an exchange.
	OfferBytes int64 `cbor:",omitempty"`
	// Exchange, if not nil, makes the groups of Bucket the source.
	Exchange *exchangeInput `cbor:",omitempty"`
	Bucket   int            `cbor:",omitempty"`
	// Age is the time since the statement arrived. The clocks of the nodes can differ.
	Age time.Duration `cbor:",omitempty"`
	// Data describes the values that Steps refer to. On the network, their blocks follow the fragment.
	Data []dataHeader
}

func (f *fragment) getTableName() sql.TableName {
	if f.Source.Table != nil {
		return f.Source.Table.Name
	}
	return *f.Source.Virtual
}

func (f *fragment) getReadOptions() part.ReadOptions {
	staleReads := f.Session.Settings.GetStaleReads()
	options := part.ReadOptions{
		MinimumVersion:            f.Source.Table.Version,
		WaitForLeader:             f.IsFallback,
		SelectsRejected:           f.Session.Settings.ReadRejectedInserts,
		AllowStale:                f.IsFallback && staleReads == settings.StaleReadsAlways || f.HasRegistryFault,
		AllowStaleWithoutRegistry: f.IsFallback && staleReads == settings.StaleReadsWithoutRegistry,
	}
	if f.Source.Scope != plan.ThisNode { // One replica alone is consistent at its own version.
		options.LastDropVersion, options.AllowsMissingCopy = f.Source.Table.LastDropVersion, f.IsLastCandidate || f.ExpectedState != nil
	}
	if f.ExpectedState != nil { // A match needs no confirmation. The fallback lets a replica that is behind catch up.
		options.MaximumIndex, options.AllowStale = f.ExpectedState.Index, !f.IsFallback
	} else if !f.Session.IsArchive {
		options.RequiresSalvagedRows, options.RequiresRebuiltRows = staleReads == settings.StaleReadsNever, true
	}
	return options
}

func (f *fragment) endsWithAggregate() bool {
	_, aggregate := splitAggregate(f.Steps)
	return aggregate != nil
}

// splitAggregate returns the steps before a final aggregation, and that aggregation or nil.
func splitAggregate(steps []plan.Step) ([]plan.Step, *plan.Aggregate) {
	if last := len(steps) - 1; last >= 0 && steps[last].Aggregate != nil {
		return steps[:last], steps[last].Aggregate
	}
	return steps, nil
}

// fragmentStatus is how far a replica is with a fragment.
type fragmentStatus struct {
	IsStarted           bool // The snapshot is open.
	IsStale             bool
	IsQueued            bool          `cbor:",omitempty"` // It waits for its start, and the next heartbeat can be later by queuedHeartbeatDelay.
	MayLackRows         bool          `cbor:",omitempty"` // See part.Snapshot.
	HasWaited           bool          `cbor:",omitempty"` // For memory or for other nodes, so its duration says nothing about the replica.
	State               snapshotState // Valid if IsStarted.
	ReadRows, ReadBytes uint64
	RowsBeforeLimit     uint64
	Steps               uint64 // Grows while the replica makes progress.
	FoundRowCount       int64  // The rows of earlier attempts, once findDeliveredRows has found them all.
}

// fragmentRun runs a fragment on this node.
type fragmentRun struct {
	executor    *Executor
	fragment    *fragment
	environment *operator.Environment
	task        *scheduler.Task // That of the statement on its coordinator.

	counters                      scan.Counters
	isStarted, isStale, isScanned atomic.Bool
	isWaitingForDisk, hasWaited   atomic.Bool
	mayLackRows, isQueued         atomic.Bool
	foundRowCount                 atomic.Int64
	state                         atomic.Pointer[snapshotState]
	queueReport                   atomic.Pointer[insertqueue.Report] // Until it is sent.
}

func (e *Executor) newFragmentRun(ctx context.Context, f *fragment, memory *operator.Memory, task *scheduler.Task) *fragmentRun {
	r := &fragmentRun{executor: e, fragment: f, task: task, environment: e.newEnvironment(ctx, &f.Session, memory)}
	r.counters.MaximumRows = f.Session.Settings.MaxRowsToRead
	return r
}

// getStatus is safe for concurrent use.
func (r *fragmentRun) getStatus() fragmentStatus {
	pendingWriteCount, finishedWriteCount := r.environment.Memory.CountWrites()
	if !r.isWaitingForDisk.Load() && pendingWriteCount == 0 && (r.isScanned.Load() || r.counters.ComputingCount.Load() > 0) {
		r.counters.Steps.Add(1) // Work that needs only the CPU is not stuck, and would take as long on another replica.
	}
	status := fragmentStatus{
		IsStarted: r.isStarted.Load(), IsStale: r.isStale.Load(), MayLackRows: r.mayLackRows.Load(), HasWaited: r.hasWaited.Load(),
		ReadRows: r.counters.ReadRows.Load(), ReadBytes: r.counters.ReadBytes.Load(), Steps: r.counters.Steps.Load() + finishedWriteCount,
		RowsBeforeLimit: r.environment.RowsBeforeLimit.Load(), FoundRowCount: r.foundRowCount.Load(),
	}
	status.IsQueued = r.isQueued.Load()
	if state := r.state.Load(); state != nil {
		status.State = *state
	}
	return status
}

// run calls onStart when the snapshot is open. It returns the aggregation if the fragment ends with one, and
// otherwise passes the rows to emit, one block at a time.
func (r *fragmentRun) run(ctx context.Context, onStart func() error, emit func(*column.Block, []column.Field) error) (*operator.Aggregation, error) {
	if r.fragment.RelayedShards != nil || r.fragment.Exchange != nil { // Their own timeouts detect a stall of other nodes.
		r.hasWaited.Store(true)
		r.counters.ComputingCount.Add(1)
	}
	if r.fragment.RelayedShards != nil {
		r.isStarted.Store(true)
		return r.runRelay(ctx, emit)
	}
	steps, aggregate := splitAggregate(r.fragment.Steps)
	var source operator.Stream
	var snapshot *part.Snapshot
	var projected *projectedRead
	var units *unitAggregation
	var err error
	var compiler *scheduler.Worker // It holds a slot until the steps are compiled.
	defer func() { compiler.Release() }()
	waitUntilDurable := func(context.Context) error { return nil }
	if r.fragment.Exchange != nil {
		source, err = r.openBucket()
	} else if r.fragment.Source.Table == nil {
		source, err = r.executor.openVirtualTable(&r.fragment.Session, r.fragment.Source, steps, &r.counters)
	} else {
		if err := r.waitForStart(ctx); err != nil {
			return nil, err
		}
		if snapshot, err = r.openSnapshot(ctx); err != nil {
			return nil, err
		}
		if snapshot.Release != nil {
			defer snapshot.Release()
		}
		if snapshot.WaitUntilDurable != nil {
			waitUntilDurable = func(ctx context.Context) error {
				r.isWaitingForDisk.Store(true)
				defer r.isWaitingForDisk.Store(false)
				return snapshot.WaitUntilDurable(ctx)
			}
		}
		if err := cmp.Or(r.recordState(snapshot), r.reportQueue(snapshot)); err != nil {
			return nil, err
		}
		compiler = r.task.NewComputingWorker()
		if err := r.acquireSlot(ctx, compiler); err != nil {
			return nil, err
		}
		if snapshot, err = r.applyRollups(ctx, snapshot); err != nil {
			return nil, err
		}
		if projected = r.openProjection(snapshot); projected != nil {
			defer projected.Release()
			source, steps, err = r.openScan(r.environment, projected.Uncovered, steps, nil)
			source = r.appendRemainder(source, projected)
		} else {
			units = r.newUnitAggregation(snapshot)
			if source, steps, err = r.openScan(r.environment, snapshot, steps, units); units != nil {
				steps = units.keepTimeColumn(steps)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	compiler.Release()
	r.isStarted.Store(true)
	if err := onStart(); err != nil {
		return nil, err
	}
	if snapshot != nil {
		if areFound, err := r.findDeliveredRows(ctx, *snapshot); !areFound {
			return nil, err
		}
	}
	if err := r.acquireSlot(ctx, compiler); err != nil {
		return nil, err
	}
	runSource := source.Run
	source.Run = func(scanContext context.Context, newConsumer func() operator.Consumer) error {
		defer r.isScanned.Store(true)
		// The wait counts as scanning, so that a replica with a stuck disk is replaced.
		return cmp.Or(runSource(scanContext, newConsumer), waitUntilDurable(ctx))
	}
	if index := slices.IndexFunc(steps, hasAggregate); index >= 0 && projected != nil {
		if source, err = r.aggregateWithProjection(source, steps[:index+1], projected); err != nil {
			return nil, err
		}
		steps, projected = steps[index+1:], nil
	}
	stream, err := r.applySteps(r.environment, source, steps)
	if err != nil {
		return nil, err
	}
	if aggregate == nil {
		compiler.Release()
		return nil, stream.RunSerial(ctx, func(block *column.Block) error {
			if err := waitUntilDurable(ctx); err != nil {
				return err
			}
			return emit(block, stream.Fields)
		})
	}
	aggregation, err := r.environment.NewAggregation(aggregate, stream.Fields)
	if compiler.Release(); err != nil {
		return nil, err
	}
	aggregation.MaximumStateBytes = r.fragment.MaximumStateBytes
	if units != nil {
		return aggregation, units.addRows(ctx, stream, aggregation)
	}
	if err := aggregation.AddRows(ctx, stream); err != nil || projected == nil {
		return aggregation, err
	}
	return aggregation, r.addStates(ctx, projected, aggregation)
}

// waitForStart and acquireSlot count as computing, because a second attempt on another replica would add to the overload.
func (r *fragmentRun) waitForStart(ctx context.Context) error {
	r.counters.ComputingCount.Add(1)
	defer r.counters.ComputingCount.Add(-1)
	defer r.isQueued.Store(false)
	for {
		waitContext, cancel := context.WithTimeout(ctx, lateRedirectInterval)
		err := r.executor.waitForStart(waitContext, r.task, func() {
			r.hasWaited.Store(true)
			r.isQueued.Store(r.fragment.Session.Coordinator != "")
		})
		if cancel(); ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		if nodeName := r.executor.findLateRedirect(r.fragment); nodeName != "" {
			return redirectError{nodeName}
		}
	}
}

func (r *fragmentRun) acquireSlot(ctx context.Context, worker *scheduler.Worker) error {
	r.counters.ComputingCount.Add(1)
	defer r.counters.ComputingCount.Add(-1)
	return worker.Acquire(ctx)
}

func (r *fragmentRun) applySteps(environment *operator.Environment, source operator.Stream, steps []plan.Step) (operator.Stream, error) {
	r.counters.ComputingCount.Add(1)
	defer r.counters.ComputingCount.Add(-1)
	return environment.Apply(source, steps)
}

// openScan returns the scan of snapshot, which includes a leading filter of steps, and the other steps. units can be nil.
func (r *fragmentRun) openScan(environment *operator.Environment, snapshot *part.Snapshot, steps []plan.Step, units *unitAggregation) (operator.Stream, []plan.Step, error) {
	r.counters.ComputingCount.Add(1)
	defer r.counters.ComputingCount.Add(-1)
	fenceVersion := max(snapshot.Table.FenceVersion, snapshot.Table.ReadFenceVersion)
	if planned := r.fragment.Source.Table; planned.Version < fenceVersion {
		return operator.Stream{}, nil, errcode.New(errcode.MetadataMismatch,
			"the query was planned at version %d of table %s, and its columns, names or shards changed at version %d; retry the query",
			planned.Version, planned.Name, fenceVersion)
	}
	// The check keeps shards from before and after a drop out of one result. A stale read of one replica has no second shard.
	isStaleLocalRead := snapshot.Stale && r.fragment.Source.Scope == plan.ThisNode
	if err := growth.CheckRead(r.fragment.Source.Table.LastDropVersion, snapshot.Table); err != nil && !isStaleLocalRead {
		return operator.Stream{}, nil, err
	}
	request := scan.Request{Snapshot: snapshot, Columns: r.fragment.Source.Columns, Counters: &r.counters, Task: r.task}
	request.IgnoresIndexes = !r.fragment.Session.Settings.UsesSkipIndexes
	request.IsStreamed = !slices.ContainsFunc(r.fragment.Steps, func(step plan.Step) bool { return step.Aggregate != nil || step.Sort != nil })
	if len(steps) > 0 && steps[0].Filter != nil {
		request.Filter, request.Output, steps = steps[0].Filter.Expression, steps[0].Output, steps[1:]
	} else {
		for _, source := range request.Columns {
			request.Output = append(request.Output, source.Name)
		}
	}
	if request.LaterSteps = steps; units != nil {
		request.Units = units
	}
	for request.IsStreamed && len(steps) > 0 && steps[0].Distinct == nil && steps[0].Limit == nil { // Those two take a shared lock.
		request.Steps, steps = append(request.Steps, steps[0]), steps[1:]
	}
	stream, err := scan.NewStream(environment, request)
	return stream, steps, err
}
