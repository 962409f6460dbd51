// Package engine executes parsed statements for the HTTP and native servers.
//
// It checks the role of the user, applies settings, and hands each statement to the package that does the work:
// query for SELECT, ingest for INSERT, catalog for DDL, and shard and replica for SYSTEM statements. It also
// provides the system tables, which describe this node, and tracks running statements for KILL QUERY.
package engine

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/node/querylog"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/backup"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/kafka"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/statements/streams"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

// Config holds the dependencies of an Engine.
type Config struct {
	Topology           *topology.Topology
	NodeName           string
	DataDirectory      string
	PeerClient         *peer.Client
	PeerServer         *peer.Server // New registers the handlers of the engine and of its query executor.
	Catalog            *catalog.Catalog
	Host               *replica.Host
	Shards             *shard.Client
	Ingest             *ingest.Service
	Projections        *projection.Store
	Streams            *streams.Service
	QueryLog           *querylog.Log
	BackupDestinations []*objectstore.Store
	Logger             *slog.Logger
	// QueryMemoryLimitBytes bounds the memory of all queries on this node. 0 means the default of package query.
	QueryMemoryLimitBytes int64
	// QueryDisk holds the temporary files of queries. It can be nil.
	QueryDisk *operator.Disk
}

// Engine executes statements on one node. It is safe for concurrent use.
type Engine struct {
	config           Config
	node             topology.Node
	executor         *query.Executor
	viewMemory       *operator.Memory
	systemTables     map[string]*query.VirtualTable
	processes        processList
	kafka            *kafka.Service
	backups          *backup.Service
	backupOperations backupOperations
	// backupStatements maps each running backupStatement of this node to the function that checks it.
	backupStatements sync.Map
	// archiveWrites lets the nodes that finish a slow archive share one attempt.
	archiveWrites singleflight.Group
	// viewWriteSlots has one slot for each view whose archive this node may write at once, for all sources.
	viewWriteSlots *semaphore.Weighted
	// deleteFailures maps the UUID of a table with unfinished deletes to a deleteFailure.
	deleteFailures sync.Map
	// deleteClocks maps the same UUIDs to a *takeover.Clock[uint64], by the finished version.
	deleteClocks sync.Map
	// runningDuties has a longDuty as a key while this node performs it.
	runningDuties sync.Map
	// failedDuties has a longDuty as a key while this node's last attempt has failed.
	failedDuties sync.Map
	// loggedDeleteVersions maps the UUID of a table to the version of the last DELETE for which hideLoggedValues has run.
	loggedDeleteVersions sync.Map
	rowCheckSlots        *semaphore.Weighted
	rowCheckStepCount    atomic.Uint64 // Rises with the progress of any check of stored rows.
}

// New returns an engine and registers its handlers with config.PeerServer.
func New(config Config) *Engine {
	e := &Engine{config: config, rowCheckSlots: semaphore.NewWeighted(maximumRowChecks)}
	e.viewWriteSlots = semaphore.NewWeighted(countViewWriteSlots(config.QueryMemoryLimitBytes))
	e.node, _ = config.Topology.FindNode(config.NodeName)
	e.systemTables = e.defineSystemTables()
	e.executor = query.New(query.Config{
		Topology: config.Topology, NodeName: config.NodeName, PeerClient: config.PeerClient, PeerServer: config.PeerServer,
		Tables: tableResolver{e}, OpenSnapshot: config.Host.OpenSnapshot, Queue: config.Host, MemoryLimitBytes: config.QueryMemoryLimitBytes,
		ConfirmNamedQuery: e.confirmNamedQuery, FindFasterReplica: config.Host.FindFasterReplica, ListSyncedReplicas: config.Host.ListSyncedReplicas,
		Disk: config.QueryDisk, Projections: config.Projections, RunFragment: e.runFragment, FormatVersion: config.Host.GetFormatVersion,
	})
	e.viewMemory = e.GetQueryMemory().NewGuaranteedShare()
	e.kafka = kafka.New(kafka.Config{Services: e.getViewServices(), Topology: config.Topology, Node: e.node,
		PeerClient: config.PeerClient, PeerServer: config.PeerServer, IsLeader: config.Host.IsLeader, FormatVersion: config.Host.GetFormatVersion, Logger: config.Logger})
	e.backups = backup.New(backup.Config{Topology: config.Topology, NodeName: config.NodeName, PeerClient: config.PeerClient, PeerServer: config.PeerServer,
		Catalog: config.Catalog, Host: config.Host, Shards: config.Shards, Destinations: config.BackupDestinations, Logger: config.Logger, ArchiveRollups: e.archiveRollups})
	measurePartsMethod.Handle(config.PeerServer, e.handleMeasureParts)
	killMethod.Handle(config.PeerServer, e.handleKill)
	maintainMethod.Handle(config.PeerServer, e.handleMaintenance)
	checkBackupStatementMethod.Handle(config.PeerServer, e.handleCheckBackupStatement)
	findExpiredRowsMethod.Handle(config.PeerServer, e.handleFindExpiredRows)
	findNewInsertsMethod.Handle(config.PeerServer, e.handleFindNewInserts)
	findExpiryMethod.Handle(config.PeerServer, e.handleFindExpiry)
	isDutyRunningMethod.Handle(config.PeerServer, e.handleIsDutyRunning)
	copyPartitionMethod.Handle(config.PeerServer, e.handleCopyPartition)
	checkRowsMethod.Handle(config.PeerServer, e.handleCheckRows)
	deleteFailureMethod.Handle(config.PeerServer, e.handleDeleteFailure)
	appliedDeleteVersionMethod.Handle(config.PeerServer, e.handleAppliedDeleteVersion)
	inspectBackupMethod.Handle(config.PeerServer, e.handleInspectBackup)
	return e
}

// GetQueryMemory returns the memory of the node's queries, in which the servers reserve their buffers.
func (e *Engine) GetQueryMemory() *operator.Memory { return e.executor.GetMemory() }

// Result describes a finished statement.
type Result struct {
	Stale                     bool // The rows that were read can lack acknowledged inserts.
	Duplicate                 bool // The rows of an INSERT ... SELECT had been saved before.
	IsQueued                  bool // They wait in the insert queue.
	ReadRows, ReadBytes       uint64
	WrittenRows, WrittenBytes uint64
	ResultRows                uint64
	RowsBeforeLimit           *uint64         // Nil without LIMIT.
	PeakMemoryBytes           int64           // On this node.
	TableNames                []sql.TableName // Of the tables that were read.
}

// execution is one running statement.
type execution struct {
	*Engine
	session  *Session
	settings settings.Settings
	output   column.BlockWriter
	process  *process // Nil for an INSERT with client data.
	progress query.Progress
	result   Result
	isWrite  bool // Its queries are never refused for overload.
	// restoredSources has the ddl.Table.ListRestoredSources of each table that the query of an insert reads. checkCopy sets it.
	restoredSources []*schema.Table
}

// Execute runs any statement except an INSERT with client data. A statement without a result does not call
// output. SET and USE change session.
func (e *Engine) Execute(ctx context.Context, session *Session, statement sql.Statement, output column.BlockWriter) (Result, error) {
	x, err := e.authorize(session, statement)
	if err != nil {
		return Result{}, err
	}
	x.output, x.process = output, &process{
		queryID: session.QueryID, text: session.QueryText, user: session.User.Name, address: session.ClientAddress,
		databaseName: session.Database, getStatistics: x.progress.GetStatistics,
	}
	if _, isQuery := statement.(*sql.Select); !isQuery {
		x.process.text = sql.HideSecrets(x.process.text)
	}
	stopProgress := x.startProgress()
	defer stopProgress()
	err = e.runProcess(ctx, x.process, func(ctx context.Context) error { return e.confirmFormatError(ctx, x.execute(ctx, statement)) })
	return x.result, err
}

func (x *execution) execute(ctx context.Context, statement sql.Statement) error {
	if err := x.checkClusterNames(statement); err != nil {
		return err
	}
	if err := x.checkDropSize(ctx, statement); err != nil {
		return err
	}
	switch node := statement.(type) {
	case *sql.Backup:
		return x.runBackup(ctx, node)
	case *sql.Select:
		return x.runQuery(ctx, node, x.output)
	case *sql.Insert:
		return x.insertSelect(ctx, node)
	case *sql.Show:
		return x.show(ctx, node)
	case *sql.ShowCreate:
		return x.showCreate(ctx, node)
	case *sql.Describe:
		return x.describe(ctx, node)
	case *sql.Explain:
		return x.explainQuery(ctx, node.Select)
	case *sql.Exists:
		return x.checkExistence(ctx, node)
	case *sql.Use:
		if err := x.CheckDatabase(ctx, node.Database); err != nil {
			return err
		}
		x.session.Database = strings.Clone(node.Database) // A substring would retain the statement.
		return nil
	case *sql.Set:
		return x.session.replaceSettings(x.settings)
	case *sql.KillQuery:
		return x.killQueries(ctx, node)
	case *sql.System:
		switch node.Kind {
		case sql.ReloadDictionary:
			return x.checkDictionary(ctx, node.Table)
		case sql.ReloadDictionaries, sql.FlushLogs: // Each query reads the present rows of both.
			return nil
		}
		return x.runSystem(ctx, node)
	case *sql.CreateNamedQuery:
		return x.createNamedQuery(ctx, *node)
	case *sql.CreateTable:
		if node.Select != nil {
			return x.createTableAsSelect(ctx, *node)
		}
	case *sql.Rename:
		if x.settings.AllowDeletedRows {
			return x.changeCatalog(ctx, &ddl.RenameWithDeletedRows{Rename: node})
		}
	case *sql.Optimize:
		return x.optimize(ctx, node)
	case *sql.CheckTable:
		return x.checkTable(ctx, node)
	case *sql.AlterTable:
		if kind := node.Commands[0].Kind; len(node.Commands) == 1 && (kind == sql.Freeze || kind == sql.Unfreeze || kind == sql.AttachBackup) {
			return x.runBackupCommand(ctx, node)
		}
		if len(node.Commands) == 1 && node.Commands[0].Kind == sql.ForgetBackupDestination {
			return x.forgetBackupDestination(ctx, node)
		}
		if len(node.Commands) == 1 && node.Commands[0].Kind.IsForRestoredDeletes() {
			return x.alterRestoredDeletes(ctx, node)
		}
		if len(node.Commands) == 1 && node.Commands[0].Kind == sql.ReplacePartition {
			return x.replacePartition(ctx, node)
		}
		if sql.HasAddShards(node.Commands) {
			return x.addShards(ctx, node)
		}
		if len(node.Commands) == 1 && node.Commands[0].Kind == sql.MaterializeTTL {
			return x.materializeTTL(ctx, node.Table, node.Commands[0])
		}
		if node.Commands[0].Kind == sql.DeleteRows {
			return x.deleteRows(ctx, node)
		}
		if node.Commands[0].Kind.IsForStreams() {
			return x.alterStreams(ctx, node)
		}
		if err := x.checkAlteredExpressions(ctx, node); err != nil {
			return err
		}
	}
	err := x.changeCatalog(ctx, statement)
	if x.logRemovals(statement, err); err != nil {
		return err
	}
	return x.waitForMutations(ctx, statement)
}

func (x *execution) getDDLTimeout() time.Duration {
	return cmp.Or(x.settings.DistributedDDLTaskTimeout, settings.Default().DistributedDDLTaskTimeout)
}

// confirmCatalog precedes the check of a statement that has had no effect yet.
func (x *execution) confirmCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, x.getDDLTimeout())
	defer cancel()
	if err := x.config.Catalog.Confirm(ctx); err != nil {
		return fmt.Errorf("the statement was not executed: %w", err)
	}
	return nil
}

func (x *execution) changeCatalog(ctx context.Context, statement sql.Statement) error {
	ctx, cancel := context.WithTimeout(ctx, x.getDDLTimeout())
	defer cancel()
	return x.executeWithArchives(ctx, statement, x.session.Database)
}
