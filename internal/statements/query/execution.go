package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
)

// session is the part of a request that every node needs.
type session struct {
	Settings           settings.Settings
	Database, User     string
	IsAdmin            bool
	QueryID, QueryText string
	Now                time.Time // The value of now() on every node.
	// CanRestart says that the coordinator starts the statement again if a node lacks memory. MemoryRestartCount is how often it has.
	CanRestart         bool
	MemoryRestartCount int
	// FunctionVersion is that of the coordinator's queries. 81409328 ignores it, and sends none.
	FunctionVersion int
	// Coordinator is the node that gets announcements of thresholds. 81409328 sends none of these three.
	Coordinator string
	Admission   Admission
	IsForWrite  bool `cbor:",omitempty"`
	// IsArchive says that the query computes the archive of a view. A salvage waits for that, and then judges its inserts against it.
	IsArchive bool `cbor:",omitempty"`

	zeroSumMethod plan.ZeroSumMethod // Only the coordinator has it.
}

// execution is one statement on its coordinator. It implements plan.Host.
type execution struct {
	*Executor
	session     session
	environment *operator.Environment
	counters    *scan.Counters
	resultRows  atomic.Uint64
	// hasFallibleKeys is set by plan.Options.ReportFallibleKeys.
	hasFallibleKeys atomic.Bool
	// admission outlasts a restart. planner belongs to the goroutine that plans, and is nil before the first stored table.
	admission *Admission
	task      *scheduler.Task
	planner   *scheduler.Worker
	// attempts counts the goroutines that read a replica. A cancelled one can outlive the statement.
	attempts sync.WaitGroup
	// trackedMemory holds the hashes of streamed rows, which are kept for a failover.
	trackedMemory *operator.Memory
	// largeJoinSides lists the RightName of each join whose right side has exceeded the memory.
	largeJoinSides []string
	queue          *queueState // Nil on a relay.
	// settledTables has the UUIDs of the tables whose queue reports were complete in this execution.
	settledTables sync.Map
	// leaseContext is the lifetime of the statement's leases.
	leaseContext  context.Context
	releaseLeases context.CancelFunc

	mutex               sync.Mutex
	isStale             bool
	mayLackRows         bool        // It marks the result like isStale, but the query still waits for queued inserts.
	isHeaderSent        atomic.Bool // It is set under mutex.
	tableNames          []sql.TableName
	unreadDistributions []*distribution // They are built and have not begun to run.
	readsByUUID         map[string]*tableReads
	isPlanned           bool // The reference counts in readsByUUID are final.
	tablesByName        map[sql.TableName]*schema.Table
	unconfirmedTables   map[sql.TableName]*VirtualTable // The first planned definition of each table that has ConfirmFields.
}

// maximumSharedTextBytes is how much of the text of a statement the other nodes get, for system.processes.
const maximumSharedTextBytes = 1 << 10

func newSession(request Request) session {
	return session{
		FunctionVersion: schema.CurrentFunctionVersion, IsArchive: request.Archive != nil,

		CanRestart: true, Admission: request.Admission, IsForWrite: request.IsForWrite,
		Settings: request.Settings, Database: cmp.Or(request.Database, "default"), User: request.User, IsAdmin: request.IsAdmin,
		Now: time.Now().Round(0), QueryID: request.QueryID, QueryText: request.QueryText[:min(len(request.QueryText), maximumSharedTextBytes)],
	}
}

// newExecution returns the statement of s. cancel ends ctx.
func (e *Executor) newExecution(ctx context.Context, s session, cancel context.CancelCauseFunc) *execution {
	x := &execution{Executor: e, session: s, task: e.newTask(&s), counters: &scan.Counters{MaximumRows: s.Settings.MaxRowsToRead}}
	x.environment = e.newEnvironment(ctx, &s, e.openAccount(&s, x.canRestart, cancel))
	x.environment.Task = x.task
	x.leaseContext, x.releaseLeases = context.WithCancel(ctx)
	x.readsByUUID, x.tablesByName = map[string]*tableReads{}, map[sql.TableName]*schema.Table{}
	x.trackedMemory = operator.NewMemory(x.environment.Memory, "", min(maximumTrackedBytes, 1+x.environment.Memory.GetLimitBytes()/trackedShare))
	return x
}

func (e *Executor) newEnvironment(ctx context.Context, s *session, memory *operator.Memory) *operator.Environment {
	threadCount := cmp.Or(min(s.Settings.MaxThreads, 4*cores.Count()), cores.Count())
	options := expr.Options{Now: s.Now, Database: s.Database, User: s.User, HostName: e.config.NodeName}
	if s.FunctionVersion == 0 { // The plan of 81409328 does not name the version of a view's calls.
		options.FunctionVersion, options.IsQueryExpression = schema.FunctionVersion4, true
	}
	environment := operator.NewEnvironment(ctx, threadCount, memory, options)
	environment.HasVersion4Plan = s.FunctionVersion == 0
	return environment
}

// release returns the memory of the statement once its last attempt has ended. It waits for that up to timeout, so
// that the client's next statement does not compete with this one.
func (x *execution) release(timeout time.Duration) {
	x.releaseLeases()
	released := make(chan struct{})
	go func() {
		x.attempts.Wait()
		x.environment.Memory.Release()
		close(released)
	}()
	select {
	case <-released:
	case <-time.After(timeout):
	}
}

func (x *execution) getStatistics() Statistics {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return Statistics{
		ReadRows: x.counters.ReadRows.Load(), ReadBytes: x.counters.ReadBytes.Load(), ResultRows: x.resultRows.Load(),
		PeakMemoryBytes: x.environment.Memory.GetPeakBytes(), Stale: x.isStale || x.mayLackRows, TableNames: slices.Clone(x.tableNames),
	}
}

// markStale records that the result uses stale data. It fails if the client was already told otherwise.
func (x *execution) markStale() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isHeaderSent.Load() && !x.isStale && !x.mayLackRows {
		return errcode.New(errcode.AllReplicasAreStale, "only stale data is left, but the result has begun and is not marked stale")
	}
	x.isStale = true
	return nil
}

// markResult records what the status of a fragment, whose rows the result uses, says about their completeness.
func (x *execution) markResult(status fragmentStatus) error {
	if status.IsStale {
		return x.markStale()
	}
	if !status.MayLackRows {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isHeaderSent.Load() && !x.isStale && !x.mayLackRows {
		return errcode.New(errcode.AllReplicasAreStale, "a shard can lack rows since a forced restore, but the result has begun and is not marked stale; "+
			"follow `lodestone status`")
	}
	x.mayLackRows = true
	return nil
}

func (x *execution) isMarkedStale() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.isStale
}

// beginOutput fixes and returns the staleness of the result.
func (x *execution) beginOutput() (isStale bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isHeaderSent.Store(true)
	return x.isStale || x.mayLackRows
}

// FindVirtualFields implements plan.Host.
func (x *execution) FindVirtualFields(name sql.TableName) []column.Field {
	table := x.findVirtualTable(name)
	if table == nil {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if table.ConfirmFields != nil && x.unconfirmedTables[name] == nil {
		if x.unconfirmedTables == nil {
			x.unconfirmedTables = map[sql.TableName]*VirtualTable{}
		}
		x.unconfirmedTables[name] = table
	}
	return table.Fields
}

// ResolveTable implements plan.Host. All references to a table get one definition, also during concurrent DDL.
func (x *execution) ResolveTable(ctx context.Context, name sql.TableName) (*schema.Table, error) {
	x.mutex.Lock()
	if !slices.Contains(x.tableNames, name) {
		x.tableNames = append(x.tableNames, name)
	}
	table := x.tablesByName[name]
	x.mutex.Unlock()
	if table == nil {
		x.planner.Release()
		err := x.admit(x.admission, "plan")
		if err != nil {
			return nil, err
		}
		if table, err = x.config.Tables.Resolve(ctx, name.Database, name.Name); err != nil {
			return nil, err
		}
		if err := x.startPlanning(ctx); err != nil {
			return nil, err
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	reads := x.readsByUUID[table.UUID]
	if reads == nil {
		reads = &tableReads{definition: table, pins: map[string]pinnedState{}}
	}
	reads.referenceCount++
	x.readsByUUID[table.UUID], x.tablesByName[name] = reads, table
	return reads.definition, nil
}

// checkNamedQueries fails if the catalog has changed a view or a dictionary since it was resolved. The statement can have resolved the
// tables of the earlier definition after that change, at versions that pass their read fences.
func (x *execution) checkNamedQueries(ctx context.Context) error {
	x.mutex.Lock()
	tables := maps.Clone(x.tablesByName)
	x.mutex.Unlock()
	for name, table := range tables {
		if table.NamedQuery == nil {
			continue
		}
		var current *schema.Table
		err := x.runWithoutSlot(ctx, func() (err error) {
			current, err = x.config.Tables.Resolve(ctx, name.Database, name.Name)
			return err
		})
		if err != nil {
			return err
		}
		if current.UUID != table.UUID {
			return errcode.New(errcode.MetadataMismatch, "%s was replaced while the query was planned; retry the query", name)
		}
	}
	return nil
}

// Collect implements plan.Host.
func (x *execution) Collect(ctx context.Context, pipeline *plan.Pipeline) (rows *column.Block, err error) {
	stream, err := x.buildPipeline(ctx, pipeline)
	if err != nil {
		return nil, err
	}
	err = x.runWithoutSlot(ctx, func() error {
		rows, err = x.environment.Collect(ctx, stream)
		return err
	})
	return rows, err
}

// AddData implements plan.Host.
func (x *execution) AddData(name string, data plan.Data) { x.environment.AddData(name, data) }

// GetExpressionOptions implements plan.Host.
func (x *execution) GetExpressionOptions() expr.Options { return x.environment.Options }

// buildPipeline returns the stream of pipeline. It runs the right side of each join.
func (x *execution) buildPipeline(ctx context.Context, pipeline *plan.Pipeline) (operator.Stream, error) {
	for index, step := range slices.Backward(pipeline.Steps) {
		if step.Join == nil {
			continue
		}
		if isInMemory, err := x.collectRightSide(ctx, step.Join); err != nil {
			return operator.Stream{}, err
		} else if !isInMemory {
			return x.buildLargeJoin(ctx, pipeline, index)
		}
	}
	stream, steps, err := x.buildSource(ctx, pipeline)
	if err != nil {
		return operator.Stream{}, err
	}
	return x.applySteps(stream, steps, pipeline.Output)
}

func (x *execution) applySteps(input operator.Stream, steps []plan.Step, output []string) (operator.Stream, error) {
	stream, err := x.environment.Apply(input, steps)
	if err != nil {
		return operator.Stream{}, err
	}
	return stream.Select(output), nil
}

// buildSource returns the source of pipeline after some of its steps, and the steps that remain.
func (x *execution) buildSource(ctx context.Context, pipeline *plan.Pipeline) (operator.Stream, []plan.Step, error) {
	source, fields := pipeline.Source, pipeline.Source.ListFields()
	switch {
	case source.Numbers != nil:
		return x.environment.NewNumbers(source.Numbers, fields, pipeline.Steps, func(rowCount int) error {
			return x.counters.AddRows(uint64(rowCount), 8*uint64(rowCount))
		}), pipeline.Steps, nil
	case source.Union != nil:
		branches := make([]operator.Stream, len(source.Union))
		for index, branch := range source.Union {
			var err error
			if branches[index], err = x.buildPipeline(ctx, branch); err != nil {
				return operator.Stream{}, nil, err
			}
		}
		return operator.Concatenate(fields, branches), pipeline.Steps, nil
	case source.Virtual != nil && source.Scope == plan.ThisNode:
		var stream operator.Stream
		err := x.runWithoutSlot(ctx, func() (err error) {
			stream, err = x.openVirtualTable(&x.session, source, pipeline.Steps, x.counters)
			return err
		})
		return stream, pipeline.Steps, err
	}
	shardSteps, coordinatorSteps := plan.Split(pipeline.Steps)
	if feature := plan.FindVersion4Feature(shardSteps); feature != "" && source.Scope != plan.ThisNode {
		if err := x.config.FormatVersion.Get().Require(clusterformat.Version4, feature+" on the shards"); err != nil {
			return operator.Stream{}, nil, err
		}
	}
	stream, err := x.distribute(ctx, source, nil, shardSteps, coordinatorSteps)
	return stream, nil, err
}
