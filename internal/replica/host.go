// Package replica runs the groups of one node. It connects each group's replication state machine to the
// journal, the part files, the registry and the other two replicas, and does the slow work that the state
// machine asks for: staging, merges, fetches, snapshots and salvage.
//
// Each group has one goroutine that feeds events to the state machine and starts its actions, under the
// group's mutex. No network or disk call runs under that mutex: renames and journal writes go to a diskqueue.Queue.
package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// TableLayout evaluates the expressions of a table.
type TableLayout interface {
	schema.Defaults
	GetPartitionBounds(partitionID string, id schema.ColumnID) (minimum, maximum column.Vector, found bool)
	CanPartitionKeyVary(isOmitted []bool) bool
	HasTTL() bool
	GetTTLColumns() []schema.ColumnID
	GetTTLTypes() []*column.Type
	CanTTLFail() bool
	SelectExpiredRows(ctx context.Context, rows *column.Block, nowSeconds int64) ([]uint32, error)
	AnalyzeExpiry(ctx context.Context, minimums, maximums []column.Vector, nowSeconds int64) (mayBeExpired, isExpired bool)
	ComputeExpiry(ctx context.Context, rows *column.Block) (int64, error)
}

// Config configures a Host.
type Config struct {
	Topology      *topology.Topology
	NodeName      string
	DataDirectory string
	FS            vfs.FS
	WriteCache    *writecache.FS // Nil, or one that FS and PartCache use.
	// GetInodeUsage describes FS. If it is nil, inodes are not limited.
	GetInodeUsage func(directory string) (diskbudget.InodeUsage, error)
	Etcd          *clientv3.Client
	PeerClient    *peer.Client
	PeerServer    *peer.Server
	Shards        *shard.Client
	// MinPackedParts is that of partstore.Config, which tests reduce.
	MinPackedParts int
	PartCache      *part.Cache
	// CompileDelete takes the file of the condition, or nil for an expiry. It also returns the memory of the result.
	CompileDelete func(*schema.Table, schema.Delete, []byte) (condition part.RowCondition, sizeBytes int64, err error)
	CompileTable  func(*schema.Table) (TableLayout, error)
	ManualRestore bool
	// DelayedExpiries, which can be nil, gets the UUID of a table whose TTL waits for an archive, unless it is full.
	DelayedExpiries chan<- string
	// FetchBytesPerSecond caps the download of missing parts. 0 means no cap.
	FetchBytesPerSecond int64
	// MergeMemoryBytes decides the count of merge workers, and the budget of merges of long keys and wide rows.
	MergeMemoryBytes int64
	// ConditionMemoryBytes is the budget of the compiled conditions of deletes. 0 means a default.
	ConditionMemoryBytes int64
	// JournalCacheBytes is journal.Config.CacheBytes.
	JournalCacheBytes int64
	// MergeCompression changes the bytes of merged parts, never their rows.
	MergeCompression part.Compression
	// Limits is replication.DefaultLimits if it is zero.
	Limits  replication.Limits
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// OnFatalError must stop the process. It reports that the journal can no longer be trusted.
	OnFatalError func(error)
}

// StartOptions says what the catalog knows about a group.
type StartOptions struct {
	Table *manifest.Table // From this node's copy. It can be nil.
	// IsNew says that this process has confirmed a catalog without the table, or in which this shard is not started.
	IsNew             bool
	HasMissedCreation bool // See replication.Disk.
	// HasMissedStart says that this process began with a confirmed catalog in which this shard of the table is not started.
	// If the journal database has survived without the group, a crash has preceded the group's first write.
	HasMissedStart bool
}

// Host is the set of groups on one node. It is safe for concurrent use.
type Host struct {
	// schedulingDelay and registryLatency are the time.Duration values for replication.Clock. runTicks updates them.
	schedulingDelay, registryLatency atomic.Int64

	config    Config
	node      topology.Node
	names     [topology.ReplicaCount]string
	process   manifest.ProcessID
	diskID    uint64
	startedAt time.Time
	format    formatState

	workFailures     workFailures // It has its own mutex.
	repeatedRemovals sync.Map     // The paths of RepeatRemoval.

	lock     io.Closer
	journal  *journal.Store
	registry *etcdstore.Store
	metrics  *metrics
	links    links
	loads    loadMeter
	budget   *diskbudget.Budget
	merges   mergeScheduler
	restores restoreLog
	// The slots have one element for each background sync of a received file.
	stageSyncSlots, fetchSyncSlots chan struct{}
	prefixCount                    atomic.Int32        // See maxPrefixCount.
	fetchSlots                     *semaphore.Weighted // See fetchSlotCount.
	spoolMemory                    recovery.SpoolMemory
	// deleteSlots has an element for each part that a delete rewrites.
	deleteSlots     chan struct{}
	conditionMemory *conditionMemory
	// listingSlots has one element for each listing of a directory by a status.
	listingSlots chan struct{}

	storageProbe storageProbe

	tasks     *taskGroup
	hasFailed atomic.Bool
	catalog   atomic.Pointer[ConfirmTable]
	// lifecycleMutex serializes the start and the removal of groups, which can take long.
	lifecycleMutex sync.Mutex
	groups         atomic.Pointer[map[string]*group] // By table UUID. The map is replaced, not modified.
}

// Open locks and checks the data directory, and starts the groups that have a journal.
func Open(config Config) (*Host, error) {
	node, found := config.Topology.FindNode(config.NodeName)
	if !found {
		return nil, fmt.Errorf("node %q is not in the cluster's configuration", config.NodeName)
	}
	if config.Limits == (replication.Limits{}) {
		config.Limits = replication.DefaultLimits
	}
	if config.Limits.MaxEagerCheckpointBytes == 0 {
		config.Limits.MaxEagerCheckpointBytes = etcdstore.GetMaxEagerCheckpointBytes(config.Topology.GetShardCount())
	}
	config.Limits.MergePolicy.WorkerCount = countSmallMergeWorkers(config.MergeMemoryBytes)
	h := &Host{
		config: config, node: node, process: manifest.ProcessID(rand.Uint64() | 1), startedAt: time.Now(),
		metrics: newMetrics(config.Metrics), tasks: newTaskGroup(context.Background()),
		stageSyncSlots: make(chan struct{}, partstore.MaxParallelSyncs), fetchSlots: semaphore.NewWeighted(fetchSlotCount), fetchSyncSlots: make(chan struct{}, maxParallelFetchSyncs),
		conditionMemory: newConditionMemory(config.ConditionMemoryBytes),
		deleteSlots:     make(chan struct{}, countSmallMergeWorkers(config.MergeMemoryBytes)),
		listingSlots:    make(chan struct{}, maxParallelListings),
	}
	for replica, member := range config.Topology.GetReplicas(node.Shard) {
		h.names[replica] = member.Name
	}
	h.groups.Store(&map[string]*group{})
	h.budget = diskbudget.New(config.FS, config.DataDirectory, config.NodeName, config.FetchBytesPerSecond)
	h.budget.GetInodeUsage = config.GetInodeUsage
	h.merges.wakeups = [laneCount]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}
	h.merges.memory = merge.NewBudget(max(config.MergeMemoryBytes/2, mergeWorkerBytes))
	h.links.initialize(node.Replica, h.process)
	if err := h.openStores(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.registerHandlers()
	h.startLinks()
	h.startMergeWorkers()
	h.tasks.start(h.runScrub)
	h.tasks.start(h.runPreload)
	h.tasks.start(h.runRetention)
	h.tasks.start(h.runOutageLog)
	return h, nil
}

func (h *Host) openStores() (err error) {
	if h.lock, h.format.stored, err = openDataDirectory(h.config, h.node); err != nil {
		return err
	}
	h.diskID = h.format.stored.DiskID
	if err := h.RaiseFormatVersion(h.format.stored.ClusterFormatVersion); err != nil {
		return err
	}
	if err := bindAddress(h.config, h.node); err != nil {
		return err
	}
	h.restores.load(h.config)
	h.loadProcessHistory()
	if h.registry, err = etcdstore.New(h.config.Etcd, h.config.Topology.GetRegistryName(), h.config.Topology.GetShardCount(), h.config.Metrics); err != nil {
		return err
	}
	h.journal, err = journal.Open(journal.Config{
		FS: h.config.FS, Directory: h.getPath(journalDirectory), CacheBytes: h.config.JournalCacheBytes, Logger: h.config.Logger, OnFatalError: h.fail,
	})
	if err != nil {
		return err
	}
	tables, err := h.journal.ListGroups()
	for _, table := range tables {
		if isTableUUID(table) {
			err = errors.Join(err, h.StartGroup(table, StartOptions{}))
		}
	}
	return err
}

func (h *Host) getPath(elements ...string) string {
	return h.config.FS.PathJoin(append([]string{h.config.DataDirectory}, elements...)...)
}

// fail silences the node, so that it acknowledges nothing more, and asks the process to stop.
func (h *Host) fail(err error) {
	if !h.hasFailed.Swap(true) {
		h.tasks.cancel()
		h.config.OnFatalError(err)
	}
}

// StartGroup starts this node's replica of a table, unless it is running.
func (h *Host) StartGroup(tableUUID string, options StartOptions) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	g := h.findGroup(tableUUID)
	if g == nil {
		var err error
		hasMissedCreation := options.IsNew || options.HasMissedCreation || options.HasMissedStart && !h.journal.IsNew()
		if g, err = openGroup(h, tableUUID, hasMissedCreation); err != nil {
			return fmt.Errorf("start the replica of table %s: %w", h.config.Shards.GetTableName(tableUUID), err)
		}
		h.replaceGroups(func(groups map[string]*group) { groups[tableUUID] = g })
		if hasMissedCreation && options.Table != nil && options.Table.IsStarted {
			h.waitForJournalSync() // The caller then stores a catalog from which the next process could not tell that.
		}
	}
	g.enqueueEvent(func() {
		if options.Table != nil {
			g.machine.SetTable(options.Table)
			if len(options.Table.Deletes) > 0 {
				wait.Wake(g.deletes.wakeup)
			}
		}
		if options.IsNew {
			g.machine.MarkNew()
		}
	})
	return nil
}

// waitForJournalSync returns once all writes of the journal so far are durable, or the host has failed.
func (h *Host) waitForJournalSync() {
	ctx, cancel := context.WithCancel(h.tasks.ctx)
	h.journal.RequestSync(cancel)
	<-ctx.Done()
}

func (h *Host) replaceGroups(change func(map[string]*group)) {
	groups := maps.Clone(*h.groups.Load())
	change(groups)
	h.groups.Store(&groups)
}

// RemoveGroup deletes the files, the journal and the registry keys of a table that has been dropped.
func (h *Host) RemoveGroup(tableUUID string) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if g := h.findGroup(tableUUID); g != nil {
		h.replaceGroups(func(groups map[string]*group) { delete(groups, tableUUID) })
		g.stop()
		g.runLocked(func() {
			partCount, rowCount := g.machine.Manifest().CountParts()
			g.logger.Info("deleting the replica of a dropped table", "parts", partCount, "rows", rowCount)
		})
	}
	err := h.deleteReplica(tableUUID)
	if err != nil { // ListGroups no longer has the table, so the caller does not repeat this call.
		h.RepeatRemoval(h.getPath(tablesDirectory, tableUUID), func(context.Context) error {
			if !h.lifecycleMutex.TryLock() { // Close holds it while it waits for this task.
				return errors.New("another replica is starting or stopping")
			}
			defer h.lifecycleMutex.Unlock()
			if h.findGroup(tableUUID) != nil { // A forced catalog has brought the table back.
				return nil
			}
			return h.deleteReplica(tableUUID)
		})
	}
	return err
}

// deleteReplica runs under lifecycleMutex, for a group that does not run.
func (h *Host) deleteReplica(tableUUID string) error {
	groupJournal, err := h.journal.GetGroup(tableUUID)
	if err != nil {
		return err
	}
	// The journal goes last: while it exists, a restart lists the group and repeats the removal.
	if err := errors.Join(h.config.FS.RemoveAll(h.getPath(tablesDirectory, tableUUID)), durable.SyncDirectory(h.config.FS, h.getPath(tablesDirectory))); err != nil {
		return fmt.Errorf("remove the files of table %s: %w", tableUUID, err)
	}
	h.tasks.start(func(ctx context.Context) { h.deleteRegistry(ctx, tableUUID) })
	return groupJournal.Delete()
}

func (h *Host) deleteRegistry(ctx context.Context, tableUUID string) {
	const attemptTimeout = 5 * time.Second
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := h.registry.DeleteGroup(attemptContext, manifest.GroupID{Table: tableUUID, Shard: h.node.Shard})
		if cancel(); err == nil || !wait.Sleep(ctx, attemptTimeout) {
			return
		}
	}
}

// ListGroups returns the table UUIDs of the running groups, in order.
func (h *Host) ListGroups() []string { return slices.Sorted(maps.Keys(*h.groups.Load())) }

func (h *Host) findGroup(tableUUID string) *group { return (*h.groups.Load())[tableUUID] }

func (h *Host) getGroup(tableUUID string) (*group, error) {
	if g := h.findGroup(tableUUID); g != nil {
		return g, nil
	}
	return nil, errcode.New(errcode.TableIsReadOnly, "node %s has not started its replica of table %s",
		h.node.Name, h.config.Shards.GetTableName(tableUUID))
}

// Drain hands over the leadership of every group, and waits for that until ctx ends.
func (h *Host) Drain(ctx context.Context) {
	groups := *h.groups.Load()
	for _, g := range groups {
		g.enqueueEvent(g.machine.Drain)
	}
	for _, g := range groups {
		// An error means that ctx has ended or the group has stopped, and either ends the wait.
		_ = g.waitForState(ctx, func() bool { return !g.machine.GetStatus().IsLeader })
	}
	wait.Sleep(ctx, heartbeatInterval) // Lets the links send the resignations.
}

// Close stops all work and closes the journal.
func (h *Host) Close() error {
	if h.hasFailed.Load() {
		return nil // The journal may be blocked permanently, and the process is about to exit.
	}
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	h.tasks.stop()
	for _, g := range *h.groups.Swap(&map[string]*group{}) {
		g.stop()
	}
	var err error
	if h.journal != nil {
		err = h.journal.Close()
	}
	if h.registry != nil {
		err = errors.Join(err, h.registry.Close())
	}
	if h.lock != nil {
		err = errors.Join(err, h.lock.Close())
	}
	return err
}
