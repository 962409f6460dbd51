// Package catalog keeps each node's copy of the databases and tables, and executes DDL.
//
// The catalog is a hash-chained history on the disks of all nodes. Package ddl decides what goes into it, and package
// consensus when an entry is committed; this package does the I/O. docs/catalog.md describes the design.
//
// A node installs only committed descendants of its copy, and resolves names from that copy without waiting. Only a name
// that the copy lacks is confirmed with the voters, so an outage gives a retryable error and never an unknown table.
//
// A statement commits an entry, makes every reachable node fetch it, and waits until the leaders of the table's groups
// have logged it from their own copies. If its node dies, the others learn the entry from their polls.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// Host runs the replicas of this node. *replica.Host implements it.
type Host interface {
	StartGroup(tableUUID string, options replica.StartOptions) error
	RemoveGroup(tableUUID string) error
	ListGroups() []string
	SetCatalog(confirm replica.ConfirmTable)
	HasTableFiles() (bool, error)
	RaiseFormatVersion(version clusterformat.Version) error
	RemoveLegacyCatalogGroup() error
	SaveRestore(report shard.RestoreReport)
}

// Groups reaches the leader of any group. *shard.Client implements it.
type Groups interface {
	ReadVersion(ctx context.Context, group manifest.GroupID) (uint64, error)
	ReadDefinition(ctx context.Context, group manifest.GroupID) (definition []byte, generationID uint64, err error)
	ReadDetachedRows(ctx context.Context, group manifest.GroupID) (*manifest.DetachedRows, error)
}

// Registry reaches etcd. *etcdstore.Store implements it.
type Registry interface {
	ReadWitness(ctx context.Context, clusterID string) (registry.StampedValue, error)
	ReplaceWitness(ctx context.Context, clusterID string, previous registry.StampedValue, value []byte) (isReplaced bool, err error)
	GetRecentLatency() time.Duration // Of one call, or 0 if none has succeeded lately.
	ListTables(ctx context.Context) (tableUUIDs []string, err error)
	DeleteTable(ctx context.Context, tableUUID string) error
}

// Config holds the dependencies of a Catalog.
type Config struct {
	Topology        *topology.Topology
	NodeName        string
	FS              vfs.FS // Nil means the file system of the host.
	Directory       string // The data directory of the node.
	PeerClient      *peer.Client
	PeerServer      *peer.Server // Open registers the handlers of the catalog.
	Host            Host
	IsIsolated      func() bool // See consensus.Report. It can be nil.
	Shards          Groups
	Registry        Registry
	FormatVersion   clusterformat.Source
	DescribeQuery   ddl.QueryDescriber
	CheckProjection ddl.ProjectionChecker
	CheckRollup     ddl.RollupChecker
	Logger          *slog.Logger // Nil means slog.Default.
	// ApplyNodeRecords, if not nil, updates Topology for ddl.State.Nodes. It is called before each copy takes effect.
	ApplyNodeRecords func([]membership.Record)
	// ReportInstallation, if not nil, gets the result of each attempt to store a copy and to start its groups.
	ReportInstallation func(error)
	// ManualRestore leaves the repair of a damaged witness to Restore.
	ManualRestore bool
}

// Catalog is one node's view of the catalog. It is safe for concurrent use.
type Catalog struct {
	config      Config
	environment environment
	node        topology.Node

	startTime time.Time
	hasTables bool // The disk held files of tables at startTime.
	files     files
	// confirmedAtStart is the copy that the disk held at startTime, if an earlier process had confirmed it or an ancestor.
	confirmedAtStart *ddl.State

	current atomic.Pointer[localCopy]
	// firstConfirmed is the copy after the first confirmation of this process, or nil.
	firstConfirmed atomic.Pointer[ddl.State]
	// hasCaughtUp is closed after the first attempt to fetch the DDL that this node missed while it was down.
	hasCaughtUp chan struct{}
	// isContradictedByWitness says that the witness was last seen to name an entry that the copy lacks.
	isContradictedByWitness atomic.Bool
	isBlocked               atomic.Bool // See IsBlocked.
	// laterGeneration is one that a diverged node of the same origin was found to have.
	laterGeneration atomic.Uint64
	// formatError is set once another node has offered an entry of a later release.
	formatError atomic.Pointer[error]
	voterIndex  atomic.Int64 // Selects the voter that a node of another shard asks.

	// These let a proposer wait for the round of another. See waitForRunningRounds.
	lastPromise       atomic.Pointer[promise]
	runningBallot     atomic.Pointer[consensus.Ballot]
	reportDuration    atomic.Int64 // See getReportDuration.
	conflictCount     atomic.Int64 // See backOff.
	voteWriteDuration atomic.Int64 // Of the last write of the vote file.
	statementDuration atomic.Int64 // See recordStatementDuration.
	queue             proposerQueue
	commitSlot        commitSlot
	unrecordedStarts  unrecordedStarts

	// acceptorMutex serializes changes of acceptor with their writes. It is locked before installMutex.
	acceptorMutex sync.Mutex
	acceptor      atomic.Pointer[consensus.Acceptor]

	// installMutex serializes changes of current with their effects on the disk and the host, and guards these.
	installMutex           sync.Mutex
	startedGroups          map[string]startedGroup // By table UUID.
	isLegacyCatalogRemoved bool

	// mutex guards these, and is never held during I/O.
	mutex         sync.Mutex
	installError  error          // Why the disk or the host lags behind current.
	divergedNodes map[string]int // The calls to each that have failed in a row.

	confirmations *sharedTask[confirmation]
	restores      *sharedTask[*shard.RestoreReport] // Only a node that can vote runs them.
	sweepRequests chan struct{}

	ctx        context.Context // Ends with Close.
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// Open loads the persisted catalog, starts the groups of this node, and follows the catalog in the background.
func Open(config Config) (*Catalog, error) {
	c, err := load(config, newServerEnvironment(config.PeerClient))
	if err != nil {
		return nil, err
	}
	c.registerHandlers(config.PeerServer)
	for _, task := range c.listBackgroundTasks() {
		c.background.Go(task)
	}
	return c, nil
}

func load(config Config, environment environment) (_ *Catalog, err error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.FS == nil {
		config.FS = vfs.Default
	}
	c := &Catalog{
		config: config, environment: environment, startTime: time.Now(), files: files{fs: config.FS, directory: config.Directory},
		hasCaughtUp: make(chan struct{}), startedGroups: map[string]startedGroup{}, divergedNodes: map[string]int{},
		sweepRequests: make(chan struct{}, 1), queue: proposerQueue{numbers: map[string]int64{}},
		unrecordedStarts: unrecordedStarts{other: map[string]reportedStarts{}},
	}
	c.node, _ = config.Topology.FindNode(config.NodeName)
	c.voterIndex.Store(int64(c.node.Shard*topology.ReplicaCount + c.node.Replica))
	c.hasTables, err = config.Host.HasTableFiles()
	if err := errors.Join(err, c.loadFiles()); err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.confirmations, c.restores = newSharedTask[confirmation](c.ctx), newSharedTask[*shard.RestoreReport](c.ctx)
	config.Host.SetCatalog(c.confirmTable)
	c.applyEffects(c.current.Load())
	return c, nil
}

func (c *Catalog) listBackgroundTasks() []func() {
	tasks := []func(){c.runConfirmations, c.confirmAtStart, c.followPeers, c.sweepRegistry}
	if c.isCandidate() {
		tasks = append(tasks, c.maintainCatalog, c.recordAbandonedStarts, c.requestSweeps, c.serveRestores)
	}
	return tasks
}

// Close stops the background work. The host stays open.
func (c *Catalog) Close() {
	c.cancel()
	c.background.Wait()
}

// GetState returns this node's copy of the catalog, without waiting.
func (c *Catalog) GetState() *ddl.State { return c.current.Load().state }

// ListTables returns the stored tables of this node's copy, without waiting.
func (c *Catalog) ListTables() []*schema.Table { return c.GetState().ListStoredTables() }

// HasConfirmedCopy reports whether this node's copy has every entry that was committed before the start of this process.
func (c *Catalog) HasConfirmedCopy() bool { return c.firstConfirmed.Load() != nil }

// IsReady reports whether this process has confirmed its copy and, if its shard can vote, has been verified.
func (c *Catalog) IsReady() bool {
	return c.firstConfirmed.Load() != nil && (!c.isCandidate() || c.acceptor.Load().IsVerified)
}

// IsBlocked reports whether this node's last check found that DDL is refused. Only a node that can vote checks.
func (c *Catalog) IsBlocked() (isBlocked, isKnown bool) { return c.isBlocked.Load(), c.isCandidate() }

// IsAbandoned reports whether this node's copy has DDL that a forced generation has given up.
func (c *Catalog) IsAbandoned() bool {
	return c.listDivergedNodes() != nil && c.laterGeneration.Load() > c.current.Load().history.GetHead().Generation
}

// Resolve returns the stored table with the given name. It follows a Distributed table to its target.
func (c *Catalog) Resolve(ctx context.Context, database, name string) (*schema.Table, error) {
	return Lookup(ctx, c, func(state *ddl.State) (*schema.Table, error) {
		return state.Resolve(ddl.Qualify(sql.TableName{Name: name}, database))
	})
}

// Lookup calls find on this node's copy. If find reports an unknown database or table, Lookup calls it again on a
// confirmed catalog, or returns a retryable error if there is none.
func Lookup[T any](ctx context.Context, c *Catalog, find func(*ddl.State) (T, error)) (T, error) {
	c.waitForCatchUp(ctx)
	result, err := find(c.GetState())
	if !errcode.Is(err, errcode.UnknownDatabase) && !errcode.Is(err, errcode.UnknownTable) {
		return result, err
	}
	state, err := c.ConfirmAfterError(ctx, err)
	if err != nil {
		return result, err
	}
	return find(state)
}

// ConfirmAfterError returns a confirmed catalog, with which to repeat a step that failed with nameError on this node's
// copy. Without one it returns a retryable error, because the copy can lack DDL that has succeeded.
func (c *Catalog) ConfirmAfterError(ctx context.Context, nameError error) (*ddl.State, error) {
	if _, err := c.confirmWithRetries(ctx); err != nil {
		return nil, errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, so this node cannot confirm that %q: %w", nameError.Error(), err)
	}
	return c.GetState(), nil
}

// GetListableState returns this node's copy for a listing of databases or tables. It fails with a retryable error
// if the node has no copy yet, which would list nothing.
func (c *Catalog) GetListableState(ctx context.Context) (*ddl.State, error) {
	c.waitForCatchUp(ctx)
	if c.GetState().Version == 0 {
		if _, err := c.confirmWithRetries(ctx); err != nil {
			return c.GetState(), errcode.New(errcode.TableIsReadOnly, "this node has not received the catalog yet: %w", err)
		}
	}
	return c.GetState(), nil
}

// waitForCatchUp waits only in the first moments of the process, for at most twice startTimeout.
func (c *Catalog) waitForCatchUp(ctx context.Context) {
	select {
	case <-c.hasCaughtUp:
	case <-ctx.Done():
	}
}
