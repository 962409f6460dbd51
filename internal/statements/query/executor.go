// Package query runs SELECT statements across the shards of a cluster.
//
// The node that receives a statement coordinates it. Package plan makes a pipeline of it. For each table
// that the pipeline reads, the coordinator sends the first steps, as a fragment, to one replica of every
// shard. The replica scans its snapshot (package scan), runs the steps (package operator) and returns
// aggregate states, its top rows, or a stream of rows. The coordinator combines them and runs the remaining
// steps. A replica that fails or stalls is replaced by another, without losing or repeating a row.
// Relays combine the results of many shards (relay.go), and reducers merge a large aggregation (exchange.go).
// All references of a statement to one table see one state of each shard: see tableReads.
// Under overload, the coordinator refuses a statement before it sends a fragment (admission.go).
package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// Tables resolves table names. It is safe for concurrent use.
type Tables interface {
	// FindVirtualTable returns nil if database.name is not a virtual table. The executor itself
	// provides system.one and system.numbers.
	FindVirtualTable(database, name string) *VirtualTable
	// Resolve returns a stored table, a plain view or a dictionary. It follows a Distributed table to its target.
	Resolve(ctx context.Context, database, name string) (*schema.Table, error)
}

// Config holds the dependencies of an Executor.
type Config struct {
	Topology   *topology.Topology
	NodeName   string
	PeerClient *peer.Client
	PeerServer *peer.Server // New registers the handlers of the executor.
	Tables     Tables
	// ConfirmNamedQuery, if not nil, is VirtualTable.ConfirmFields for the definition of a plain view or a dictionary.
	ConfirmNamedQuery func(ctx context.Context, name sql.TableName, definition *schema.Table) error
	// OpenSnapshot returns the parts of this node's shard.
	OpenSnapshot func(ctx context.Context, tableUUID string, options part.ReadOptions) (*part.Snapshot, error)
	Projections  *projection.Store // Optional.
	Queue        Queue             // Only a table with an insert queue needs it.
	// FindFasterReplica, if not nil, returns the replica of this node's shard that should scan in its place, or "".
	FindFasterReplica func() string
	// ListSyncedReplicas, if not nil, returns the other replicas of this node's shard that can scan at once.
	ListSyncedReplicas func() []string
	// MemoryLimitBytes bounds the memory of all queries on this node. 0 means 384 MiB for each core.
	MemoryLimitBytes int64
	// Disk holds what exceeds the memory. If it is nil, such a query fails.
	Disk *operator.Disk
	// FormatVersion decides which steps and functions a fragment can have.
	FormatVersion clusterformat.Source
	// RunFragment wraps the work that this node does for a statement of another. It returns the result of
	// run. A permanent error ends the statement, where another would move the fragment to the next replica.
	RunFragment func(ctx context.Context, description Fragment, run func(context.Context) error) error
}

// Fragment describes the share of a statement that one replica runs.
type Fragment struct {
	QueryID, QueryText, Database, User string
	Table                              sql.TableName
	GetStatistics                      func() Statistics // Safe for concurrent use.
}

// Request is one SELECT statement. The executor applies the SETTINGS clauses of Select to Settings.
type Request struct {
	Select            *sql.Select
	Database          string
	Settings          settings.Settings
	Parameters        map[string]string         // The values of {name:Type}, in the text form of the HTTP interface.
	User              string                    // For currentUser() and virtual tables.
	IsAdmin           bool                      // For virtual tables.
	Progress          *Progress                 // Optional. Run makes it follow the query.
	CheckUnscopedRead func(sql.TableName) error // See plan.Options.
	Archive           *plan.ArchiveRead         // See plan.Options.
	// OnStart, if not nil, is called once before WriteHeader. stale says whether any shard is omitted, or
	// answers from data that can lack acknowledged inserts.
	OnStart func(stale bool)
	// InterruptOutput, if not nil, makes a blocked call of the output fail. Another goroutine calls it.
	InterruptOutput func()
	// OutputSlot, if not nil, lets the encoding of a large result hold a slot. The output must pass each wait to it.
	OutputSlot *OutputSlot
	// QueryID and QueryText name the statement in its fragments.
	QueryID, QueryText string
	// Admission is optional. IsForWrite says that the statement is part of DDL, an archive or an insert. It then needs none, and does not wait behind queries.
	Admission  Admission
	IsForWrite bool

	needsOnlyTypes bool // See plan.Options.
	// reportsStaleness says that the caller receives Statistics.Stale.
	reportsStaleness bool
}

// Statistics describes a finished query.
type Statistics struct {
	ReadRows, ReadBytes uint64
	ResultRows          uint64
	PeakMemoryBytes     int64
	Stale               bool
	TableNames          []sql.TableName // Of the stored tables, views and dictionaries that the query refers to.
	// RowsBeforeLimit is a lower bound of the rows that the result would have without LIMIT. It is nil if there is none.
	RowsBeforeLimit *uint64
}

// Progress reports on a running query. It is safe for concurrent use, and its zero value is ready.
type Progress struct {
	execution atomic.Pointer[execution]
}

// GetStatistics returns the statistics so far.
func (p *Progress) GetStatistics() Statistics {
	if running := p.execution.Load(); running != nil {
		return running.getStatistics()
	}
	return Statistics{}
}

// defaultMemoryBytesPerCore leaves room for garbage and for ingest on a node with 1 GB for each core.
const defaultMemoryBytesPerCore = 384 << 20

// Executor runs queries on one node. It is safe for concurrent use.
type Executor struct {
	config Config
	node   topology.Node
	memory *operator.Memory
	// allTrackedMemory bounds the hashes that all statements keep for a failover. They also count in memory.
	allTrackedMemory *operator.Memory
	// unresponsiveSince maps the name of a node to the time at which it last failed to answer a query.
	unresponsiveSince sync.Map
	timing            timing
	scheduler         *scheduler.Scheduler
	thresholds        thresholdExchange
	replicaQueues     replicaQueues
	shapes            shapeCounter
	retries           retryBudget
	trees             *treeBudget
	leases            leaseTable
	dictionaries      *dictionaryCache
	units             unitCache
	// maximumDirectShards is the shard count above which a fragment goes through relays.
	maximumDirectShards int
}

// New returns an executor and registers its handlers with config.PeerServer.
func New(config Config) *Executor {
	limitBytes := cmp.Or(config.MemoryLimitBytes, int64(cores.Count())*defaultMemoryBytesPerCore)
	e := &Executor{config: config, memory: operator.NewMemory(nil, "the queries of node "+config.NodeName, limitBytes), timing: defaultTiming}
	e.memory.SetDisk(config.Disk)
	e.allTrackedMemory = operator.NewMemory(nil, "", limitBytes/trackedShare)
	e.scheduler, e.units.limitBytes = scheduler.Default, int(limitBytes/unitCacheShare)
	e.trees = newTreeBudget(limitBytes / treeShare)
	e.node, _ = config.Topology.FindNode(config.NodeName)
	e.thresholds.subscribers = map[string]time.Time{}
	e.leases.entries = map[string]*leaseEntry{}
	e.maximumDirectShards = defaultMaximumDirectShards
	e.dictionaries = newDictionaryCache(e.memory)
	dictionaryMethod.Handle(config.PeerServer, e.serveDictionary)
	bucketMethod.Handle(config.PeerServer, e.serveBucket)
	queueDelayMethod.Handle(config.PeerServer, e.serveQueueDelay)
	thresholdMethod.Handle(config.PeerServer, e.serveThreshold)
	leaseMethod.Handle(config.PeerServer, e.serveLease)
	fragmentMethod.Handle(config.PeerServer, e.serveFragment)
	return e
}

// Run executes request and streams the result to output. It delays WriteHeader until the result is complete,
// large or slow, so most errors precede any output.
func (e *Executor) Run(ctx context.Context, request Request, output column.BlockWriter) (Statistics, error) {
	request.reportsStaleness = true
	return e.execute(ctx, request, func(ctx context.Context, x *execution, statement *plan.Statement) error {
		stream, err := x.buildPipeline(ctx, statement.Pipeline)
		if x.planner.Release(); err != nil {
			return err
		}
		return newResultWriter(x, statement.Fields, &request, output).writeStream(ctx, stream)
	})
}

// Describe returns the result columns of request. It runs only its scalar subqueries.
func (e *Executor) Describe(ctx context.Context, request Request) (fields []column.Field, err error) {
	request.needsOnlyTypes = true
	_, err = e.execute(ctx, request, func(_ context.Context, _ *execution, statement *plan.Statement) error {
		fields = statement.Fields
		return nil
	})
	return fields, err
}

// Explain returns the plan of request as lines of text. It runs only its scalar and IN subqueries.
func (e *Executor) Explain(ctx context.Context, request Request) (lines []string, err error) {
	_, err = e.execute(ctx, request, func(_ context.Context, _ *execution, statement *plan.Statement) error {
		lines = statement.Explain()
		return nil
	})
	return lines, err
}

// GetMemoryUsage returns the bytes that the running queries of this node have reserved.
func (e *Executor) GetMemoryUsage() int64 { return e.memory.GetUsedBytes() }

// execute plans request and calls use, within the limits of the request.
func (e *Executor) execute(ctx context.Context, request Request, use func(context.Context, *execution, *plan.Statement) error) (Statistics, error) {
	return e.executeWithAnalysis(ctx, request, func(ctx context.Context, x *execution, options plan.Options) (*plan.Statement, error) {
		return plan.Analyze(ctx, request.Select, x, options)
	}, use)
}

// executeWithAnalysis is execute with analyze in place of plan.Analyze.
func (e *Executor) executeWithAnalysis(ctx context.Context, request Request, analyze func(context.Context, *execution, plan.Options) (*plan.Statement, error),
	use func(context.Context, *execution, *plan.Statement) error,
) (Statistics, error) {
	for _, setting := range request.Select.Settings {
		if err := request.Settings.Set(setting.Name, setting.Value); err != nil {
			return Statistics{}, err
		}
	}
	if timeout := request.Settings.MaxExecutionTime; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errcode.New(errcode.TimeoutExceeded, "the query exceeded max_execution_time = %v", timeout))
		defer cancel()
	}
	hasLimit := false
	x, err := e.runWithRestarts(ctx, request, func(ctx context.Context, x *execution) error {
		options := plan.Options{ClusterName: e.config.Topology.ClusterName, Settings: request.Settings, Parameters: request.Parameters, Dictionaries: x, ZeroSumMethod: x.session.zeroSumMethod}
		options.CheckUnscopedRead, options.Archive, options.NeedsOnlyTypes = request.CheckUnscopedRead, request.Archive, request.needsOnlyTypes
		options.ReportFallibleKeys = func() { x.hasFallibleKeys.Store(true) }
		statement, err := analyze(ctx, x, options)
		if err == nil {
			err = x.checkNamedQueries(ctx)
		}
		if err == nil {
			err = x.confirmVirtualTables(ctx, request.reportsStaleness && request.Settings.GetStaleReads() != settings.StaleReadsNever)
		}
		if err != nil {
			return err
		}
		x.finishPlanning()
		hasLimit = statement.HasLimit
		return use(ctx, x, statement)
	})
	statistics := x.getStatistics()
	if hasLimit {
		statistics.RowsBeforeLimit = new(x.environment.RowsBeforeLimit.Load())
	}
	return statistics, err
}
