package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskqueue"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/recovery"
)

var errStopped = errcode.New(errcode.TableIsReadOnly, "the replica has stopped")

// group is this node's replica of one group.
type group struct {
	host       *Host
	id         manifest.GroupID
	logger     *slog.Logger
	journal    *journal.Group
	tasks      *taskGroup
	salvager   *recovery.Salvager
	backups    *recovery.Backups
	deliverer  *recovery.Deliverer
	files      *partstore.Store
	conditions conditionCache
	deletes    deleteWorker
	// disk has the renames and journal writes that the machine has decided, and that have not finished.
	disk diskqueue.Queue

	inboxMutex sync.Mutex
	inbox      []func()
	wakeup     chan struct{}

	fetchedBytes     atomic.Uint64
	insertedRowCount atomic.Uint64
	hasMerges        atomic.Bool
	isInSync         atomic.Bool
	stageFailure     atomic.Pointer[stageFailure]
	tableName        atomic.Pointer[string] // Nil until a schema is logged.
	// idleDeadline is the machine's, as a time.Duration since the start of the host.
	idleDeadline atomic.Int64
	// isolationDeadline is the last result of GetIsolationDeadline.
	isolationDeadline atomic.Int64

	// mutex guards the state machine and everything below. No disk call runs under it. It is released only after the
	// actions of the delivered events are enqueued, so the files and the journal match the machine after disk.Flush.
	mutex   sync.Mutex
	machine *replication.Group
	// changed is closed after the next events.
	changed           chan struct{}
	table             *schema.Table // Nil before the first schema is logged.
	layout            TableLayout
	definitionError   error                       // Why table is nil although a schema is logged.
	definition        []byte                      // From which table was decoded.
	waitForSchemaSync func(context.Context) error // Returns once definition survives a crash.
	replies           map[uint64]chan replication.Reply
	lastRequestID     uint64
	stopWatch         context.CancelFunc
	inSyncAt          time.Time
	commands          []*replication.RestoreCommand
	lastRestore       *epochRestore
	activities        activities
	repairBackoff     repairBackoff
	isProbingReplicas bool
	preloadedIndex    uint64
	lastSnapshot      snapshotHints
	voidScan          *voidScan
	blockSenders      []*blockSender // Those that follow the applied records.

	downloads       suspendedDownloads // It has its own mutex.
	mergeSizes      mergeSizes         // So has this.
	readConfirmer   readConfirmer      // So has this.
	damagedPaths    sync.Map           // Has the paths of the detached files whose content is known to be damaged.
	digestReads     singleflight.Group // Of the restore commands.
	registryChecker registryChecker    // It has its own mutex.
	failedRows      failedRowRecords   // So has this.
	workFailures    workFailures       // It has its own mutex.
	expiryChecker   expiryChecker      // Owned by runRetention.
}

func openGroup(h *Host, tableUUID string, hasMissedCreation bool) (*group, error) {
	groupJournal, err := h.journal.GetGroup(tableUUID)
	if err != nil {
		return nil, err
	}
	g := &group{
		host: h, id: manifest.GroupID{Table: tableUUID, Shard: h.node.Shard},
		journal: groupJournal, tasks: newTaskGroup(h.tasks.ctx), wakeup: make(chan struct{}, 1),
		replies: map[uint64]chan replication.Reply{}, inSyncAt: time.Now(), activities: newActivities(),
	}
	g.logger, g.waitForSchemaSync, g.disk.OnError = g.newLogger(), g.startAppliedSync(), g.failHost
	disk := replication.Disk{HasMissedCreation: hasMissedCreation}
	if disk.Journal, err = groupJournal.Load(); errors.Is(err, manifest.ErrCorrupt) {
		g.logger.Error("the journal is corrupt, and is recovered from the other replicas", "error", err)
		err = groupJournal.Delete()
	}
	if err != nil {
		return nil, err
	}
	if g.files, err = partstore.Open(partstore.Config{
		FS: h.config.FS, Cache: h.config.PartCache, WriteCache: h.config.WriteCache, Logger: g.logger, Directory: h.getPath(tablesDirectory, tableUUID), OnFatalError: h.fail,
		FormatVersion: h.GetFormatVersion, MinPackedParts: h.config.MinPackedParts, Budget: h.budget,
		OnCleanup: func(err error) { g.workFailures.record(cleanupWork, err) }, OnLostParts: g.scheduleFileCheck,
	}, &disk); err != nil {
		return nil, err
	}
	defer groupJournal.GetCachedIndex().Prefetch(column.MapSlice(disk.Staged, func(staged inventory.StagedFile) schema.BlockID { return staged.BlockID }))()
	g.machine = replication.New(replication.Config{
		Replica: h.node.Replica, Names: h.names, Process: h.process, DiskID: h.diskID,
		PreferredLeader: g.id.GetPreferredLeader(),
		IsEtcdExternal:  h.config.Topology.IsEtcdExternal,
		ManualRestore:   h.config.ManualRestore, Limits: h.config.Limits, Blocks: groupJournal.GetCachedIndex(), Random: rand.Uint64,
		MaxBlockedJitter: time.Duration(h.config.Topology.GetShardCount()-1) * blockedJitterPerShard,
		FormatVersion:    h.GetFormatVersion, ReserveRestoreBytes: h.registry.ReserveRestoreBytes, GetVoidedBatches: g.getVoidedBatches,
	}, disk, h.readClock())
	if hasMissedCreation && h.IsIsolated() {
		g.machine.InheritIsolation()
	}
	g.conditions.files.FS, g.conditions.files.Directory = h.config.FS, g.files.GetPath(conditionsDirectory)
	g.files.LogFailure("read "+failedRowsFile, g.loadFailedRows())
	g.deletes.wakeup = make(chan struct{}, 1)
	recoveryConfig := createRecoveryConfig(g)
	g.salvager, g.backups = recovery.NewSalvager(recoveryConfig), recovery.NewBackups(recoveryConfig)
	g.deliverer = recovery.NewDeliverer(recoveryConfig)
	g.salvager.LoadHeldFiles()
	journaled := g.machine.GetJournaledPosition()
	g.processEvents(nil)
	g.waitForDisk()
	g.enqueueEvent(g.tick)
	g.tasks.start(g.run)
	g.salvager.ScheduleReview()
	g.tasks.start(g.files.RunRemovals)
	g.tasks.start(g.runDeletes)
	if g.files.HasDamagedStagedFiles() {
		g.tasks.start(func(ctx context.Context) { g.discardDamagedStagedFiles(ctx, journaled) })
	}
	return g, nil
}

func (h *Host) readClock() replication.Clock {
	now := time.Now()
	return replication.Clock{
		Elapsed: now.Sub(h.startedAt), Wall: now, SchedulingDelay: time.Duration(h.schedulingDelay.Load()),
		RegistryLatency: time.Duration(h.registryLatency.Load()), IsRegistryMonitored: h.links.isRegistryMonitored(now),
		PeersWithoutRegistry: h.links.listPeersWithoutRegistry(),
	}
}

func (g *group) stop() {
	g.tasks.stop()
	g.waitForDisk()
	g.files.Close()
}

// enqueueEvent queues an event. It runs under the mutex, on the group's goroutine.
func (g *group) enqueueEvent(event func()) {
	g.inboxMutex.Lock()
	g.inbox = append(g.inbox, event)
	g.inboxMutex.Unlock()
	wait.Wake(g.wakeup)
}

// postAndWait returns once event has run and its actions have been performed.
func (g *group) postAndWait(ctx context.Context, event func()) error {
	hasRun := false
	g.enqueueEvent(func() { event(); hasRun = true })
	return g.waitUntil(ctx, func() bool { return hasRun })
}

func (g *group) run(ctx context.Context) {
	for g.disk.WaitForCapacity(ctx) == nil {
		select {
		case <-g.wakeup:
		case <-ctx.Done():
			return
		}
		g.inboxMutex.Lock()
		events := g.inbox
		g.inbox = nil
		g.inboxMutex.Unlock()
		g.processEvents(events)
	}
}

// processEvents runs events as one batch, so that they share one journal write, transaction and append.
func (g *group) processEvents(events []func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.machine.SetClock(g.host.readClock())
	for _, event := range events {
		event()
	}
	g.executeActions(g.machine.TakeActions())
	g.observeState()
	g.idleDeadline.Store(int64(g.machine.GetIdleDeadline()))
	g.isolationDeadline.Store(int64(g.machine.GetIsolationDeadline()))
	closeSignal(&g.changed)
}

func (g *group) failHost(err error) { g.host.fail(fmt.Errorf("table %s: %w", g.getTableName(), err)) }

func (g *group) tick() {
	g.machine.SetClusterGroupCount(len(*g.host.groups.Load()) * g.host.config.Topology.GetShardCount())
	g.machine.SetPartsUnreadable(g.host.config.PartCache.CheckReads() != nil || g.disk.IsStalled())
	g.machine.Tick(g.host.links.getProcesses())
}

// executeActions starts actions in their order.
func (g *group) executeActions(actions replication.Actions) {
	for _, event := range actions.Events {
		g.logger.Info(event)
	}
	g.enqueueFileActions(actions.Files)
	if actions.Journal != nil {
		g.enqueueJournalWrite(actions.Journal)
	}
	if actions.SyncFiles {
		g.startAfterDiskCalls(g.syncFiles)
	}
	if request := actions.Registry; request != nil {
		g.tasks.start(func(ctx context.Context) {
			result, err := g.host.registry.Execute(ctx, g.id, request.Transaction, request.Attempt)
			g.enqueueEvent(func() { g.machine.HandleRegistryResult(request.ID, result, err) })
		})
	}
	g.host.links.send(g.id.Table, actions.Messages)
	for _, reply := range actions.Replies {
		if channel := g.replies[reply.ID]; channel != nil {
			channel <- reply
			delete(g.replies, reply.ID)
		}
	}
	if actions.CheckFiles {
		g.tasks.start(func(ctx context.Context) {
			g.checkFiles(ctx)
			g.enqueueEvent(g.machine.HandleFilesChecked)
		})
	}
	if request := actions.FetchSnapshot; request != nil {
		g.tasks.start(func(ctx context.Context) { g.fetchSnapshot(ctx, *request) })
	}
	if request := actions.IndexFiles; request != nil {
		g.startIndexing(request)
	}
	if epoch := actions.ConfirmTable; epoch != 0 {
		g.tasks.start(func(ctx context.Context) {
			table, err := g.host.confirmTable(ctx, g.id.Table)
			g.enqueueEvent(func() { g.machine.HandleTableConfirmed(epoch, table, err) })
		})
	}
	if actions.Started != nil {
		g.recordEpoch(actions.Started)
	}
}

// observeState starts the background work that the machine's new state calls for.
func (g *group) observeState() {
	status, state := g.machine.GetStatus(), g.machine.Manifest()
	if g.isInSync.Store(status.IsInSync); status.IsInSync {
		g.inSyncAt = time.Now()
	}
	g.loadTable(state)
	if !status.IsLeader && g.stopWatch != nil {
		g.stopWatch()
		g.stopWatch = nil
	}
	g.wakeMergeWorkers()
	for fetch := g.machine.StartFetch(); fetch != nil; fetch = g.machine.StartFetch() {
		g.startFetch(fetch)
	}
	g.salvager.ObserveState()
	g.deliverer.ObserveState()
	if g.machine.NeedsStorageProbes() && !g.isProbingReplicas {
		g.startReplicaProbe()
	}
}

func (g *group) loadTable(state *manifest.Manifest) {
	data := state.Definition
	// The version does not identify the schema: a snapshot from another branch can have the same one.
	if bytes.Equal(data, g.definition) {
		return
	}
	g.definition, g.table, g.layout, g.definitionError, g.lastSnapshot = data, nil, nil, nil, snapshotHints{}
	g.waitForSchemaSync = g.enqueueAppliedSync()
	if data == nil {
		return
	}
	table := &schema.Table{}
	err := json.Unmarshal(data, table)
	if err == nil {
		g.layout, err = g.host.config.CompileTable(table)
	}
	if err != nil {
		g.logger.Error("the logged schema is not usable", "version", state.Version, "error", err)
		g.definitionError = err
		return
	}
	if g.table = table; table.Deletes.GetLastVersion() != 0 {
		wait.Wake(g.deletes.wakeup)
	}
	g.tableName.Store(new(table.GetQualifiedName()))
}

// getTable returns the applied schema. The table is nil if there is none yet.
func (g *group) getTable() (*schema.Table, TableLayout) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.table, g.layout
}

// readState runs visit under the mutex. visit must not deliver events to the machine, or make a disk call.
// The disk can be behind the state that it sees.
func (g *group) readState(visit func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	visit()
}

// runLocked is readState, and then waits until the files and the journal have reached the state that visit has seen.
func (g *group) runLocked(visit func()) {
	g.readState(visit)
	g.waitForDisk()
}

// waitUntil is waitForState, and then waits for the disk as runLocked does. It can fail after condition has held.
func (g *group) waitUntil(ctx context.Context, condition func() bool) error {
	if err := g.waitForState(ctx, condition); err != nil {
		return err
	}
	return g.disk.Flush(ctx)
}

// waitForState evaluates condition under the mutex, now and after each batch of events, until it holds.
func (g *group) waitForState(ctx context.Context, condition func() bool) error {
	for {
		g.mutex.Lock()
		if condition() {
			g.mutex.Unlock()
			return nil
		}
		changed := getSignal(&g.changed)
		g.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-g.tasks.ctx.Done():
			return errStopped
		}
	}
}

// getSignal returns a channel that the next closeSignal closes. It is allocated only if someone waits.
func getSignal(signal *chan struct{}) <-chan struct{} {
	if *signal == nil {
		*signal = make(chan struct{})
	}
	return *signal
}

func closeSignal(signal *chan struct{}) {
	if *signal != nil {
		close(*signal)
		*signal = nil
	}
}

// submit passes request to the state machine. After an error its outcome is unknown.
func (g *group) submit(ctx context.Context, request *replication.Request) (replication.Reply, error) {
	channel := make(chan replication.Reply, 1)
	if ids := request.ListBlockIDs(); len(ids) > 0 {
		defer g.journal.GetCachedIndex().Prefetch(ids)()
	}
	g.enqueueEvent(func() {
		g.lastRequestID++
		g.replies[g.lastRequestID] = channel
		g.machine.Submit(g.lastRequestID, request)
	})
	select {
	case reply := <-channel:
		return reply, nil
	case <-ctx.Done():
		return replication.Reply{}, ctx.Err()
	case <-g.tasks.ctx.Done():
		return replication.Reply{}, errStopped
	}
}
