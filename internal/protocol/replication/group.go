// Package replication is the replication and restore protocol of one replica of one group, as a pure
// state machine. It has no I/O, clock or goroutine: the caller delivers events through the methods of
// Group, then calls TakeActions and performs what it returns. A server and the simulator run the same code.
//
// The registry orders the log and fences leaders. Every replica also journals the log, so the registry
// can be derived again from the replicas. A restore is an ordinary epoch change that also republishes the
// registry. docs/protocol.md states the rules.
package replication

import (
	"cmp"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

const (
	replicaCount = topology.ReplicaCount
	quorumSize   = replicaCount/2 + 1
)

// BlockIndex reads the journal's block ID index. It reflects every JournalWrite returned so far.
type BlockIndex interface {
	FindBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error)
}

// Limits holds the sizes that tests and the simulator reduce.
type Limits struct {
	// MinCheckpointBytes is the log size below which no checkpoint is written, however small the manifest.
	MinCheckpointBytes int
	// RetainedLogBytes is how much of the applied log a journal keeps for replicas that are behind.
	RetainedLogBytes int
	// MaxBatchBytes ends a batch of entries, or a transaction of checkpoint chunks.
	MaxBatchBytes int
	// MaxEagerCheckpointBytes, if not 0, is the most that a restore writes of a checkpoint before its epoch starts.
	MaxEagerCheckpointBytes int
	// MaxPartsInPartition refuses inserts while merges are behind.
	MaxPartsInPartition int
	// MaxUnmergedParts, if not 0, replaces DefaultMaxUnmergedParts.
	MaxUnmergedParts int
	MergePolicy      mergeplan.Policy
	// LeaderTransferDelay, if not 0, replaces leaderTransferDelay.
	LeaderTransferDelay time.Duration
}

// DefaultMaxUnmergedParts refuses inserts while the merges of a whole table are behind. See inventory.Totals.UnmergedCount.
const DefaultMaxUnmergedParts = 600_000

func (l Limits) getMaxUnmergedParts() int { return cmp.Or(l.MaxUnmergedParts, DefaultMaxUnmergedParts) }

// getUnthrottledPartsInTable returns the number of unmerged parts that a table has without debt, so that its merges can be wide.
func (l Limits) getUnthrottledPartsInTable() int { return max(l.getMaxUnmergedParts()/6, 1) }

// DefaultLimits are the limits of a server.
var DefaultLimits = Limits{
	MinCheckpointBytes: 64 << 10, RetainedLogBytes: 1 << 20, MaxBatchBytes: 384 << 10, MaxPartsInPartition: 5000,
}

// Config identifies a replica and supplies its environment.
type Config struct {
	Replica         int
	Names           [replicaCount]string
	Process         manifest.ProcessID
	DiskID          uint64
	PreferredLeader int
	// MaxBlockedJitter bounds a random delay of the next campaign of a group that waits for an operator. Each one reads the registry.
	MaxBlockedJitter time.Duration
	// GetVoidedBatches is that of reservation.Shard. It must not block.
	GetVoidedBatches func(*manifest.Manifest) *stream.VoidedBatches
	// ManualRestore reserves the republication of a registry for an operator's command.
	ManualRestore  bool
	IsEtcdExternal bool // See topology.Topology.
	Limits         Limits
	Blocks         BlockIndex
	Random         func() uint64
	FormatVersion  clusterformat.Source
	// ReserveRestoreBytes returns the delay after which the group may write sizeBytes of a restore's checkpoint.
	ReserveRestoreBytes func(sizeBytes int) time.Duration
}

// Clock is a reading of the caller's clocks.
type Clock struct {
	Elapsed time.Duration // Monotonic.
	Wall    time.Time
	// SchedulingDelay is how long the process has recently had to wait for CPU time, on average, when it had work to do.
	SchedulingDelay time.Duration
	// RegistryLatency is the average duration of the node's calls to the registry, or 0 if none has just succeeded.
	RegistryLatency time.Duration
	// IsRegistryMonitored says that the node's periodic reads of the lineage and of its shard's processes are not overdue.
	IsRegistryMonitored bool
	// PeersWithoutRegistry holds the replicas whose last heartbeat has said that theirs are.
	PeersWithoutRegistry manifest.ReplicaSet
}

// Disk is what a replica finds when it starts.
type Disk struct {
	Journal      *Journal // Nil if it is absent or corrupt.
	Files        []inventory.File
	Staged       []inventory.StagedFile
	SalvageNames []string // The former names of the files in the salvage directory.
	// HasMissedCreation says that this disk had a confirmed catalog before the table existed, and has not heard of the
	// table since. Its journal is then empty because it is behind, and not because it was lost.
	HasMissedCreation bool
}

// Group is one replica's state for one group. It is not safe for concurrent use.
type Group struct {
	config Config
	clock  Clock
	peers  [replicaCount]manifest.ProcessID // The process of each reachable replica, or 0.

	state      DurableState
	isVerified bool
	log        entryLog
	manifest   *manifest.Manifest // After the entries up to state.Applied.
	inventory  *inventory.Inventory
	journal    journalState
	table      *manifest.Table // The newest that the node knows. Nil until SetTable.

	hint       leaderHint
	following  *following // The epoch that this replica acknowledges. A leader follows itself.
	candidacy  *candidacy // At most one of candidacy and leadership is set.
	leadership *leadership
	election   electionState
	operation  *registryOperation
	registry   registryHealth
	fetches    inventory.FetchPlanner
	indexing   indexingState
	salvage    salvageState
	impairment impairmentState
	slowness   slownessState
	rejoin     rejoinState
	isolation  isolationState
	// failedMerges holds the targets of the pending merges of which an attempt has failed.
	failedMerges map[inventory.File]bool

	// unsyncedRecoveryCount counts the transitions to the recovering state that are not durable yet.
	unsyncedRecoveryCount int
	clusterGroupCount     int
	isCheckingFiles       bool
	isFetchingSnapshot    bool
	// formatError is set once a leader has sent an entry that this release cannot read. No later one is journaled.
	formatError    error
	reportSequence uint64
	actions        Actions
}

// New returns the state of a process that has just started.
func New(config Config, disk Disk, clock Clock) *Group {
	g := &Group{
		config: config, clock: clock, manifest: manifest.New(), isolation: isolationState{contactAt: clock.Elapsed},
		inventory: inventory.New(disk.Files, disk.Staged), failedMerges: map[inventory.File]bool{},
	}
	g.AddSalvageFiles(disk.SalvageNames...)
	g.peers[config.Replica] = config.Process
	g.journal.blocks = map[schema.BlockID][]manifest.BlockWrite{}
	g.election.thirdReportDeadline = clock.Elapsed + thirdReportTimeout
	g.election.notBefore = clock.Elapsed + time.Duration(g.getRank(config.Replica))*2*rankDelay
	if disk.Journal == nil {
		g.state.Recovering = !disk.HasMissedCreation || len(disk.Files) > 0
		g.journal.isDirty, g.journal.needsSync = true, !g.state.Recovering // The next process could not tell that again.
		g.inventory.InvalidateAll(g.manifest)
	} else {
		g.replayJournal(disk.Journal)
	}
	return g
}

// SetClock advances the clocks. The caller sets them before each event.
func (g *Group) SetClock(clock Clock) {
	previous := g.clock
	g.clock = clock
	g.detectIsolation(previous)
}

// Tick runs the timers. peers holds the process of each replica whose heartbeats the node currently receives, or 0.
// The caller invokes it about every 100 ms, except before GetIdleDeadline, and at once when peers changes.
func (g *Group) Tick(peers [replicaCount]manifest.ProcessID) {
	peers[g.config.Replica] = g.config.Process
	if peers != g.peers {
		g.recordQuorum() // An idle leader has omitted the ticks since its last heartbeat.
		g.peers = peers
		g.handlePeerChange()
	}
	g.retryRegistryOperation()
	g.fetches.Tick(g.clock.Elapsed, g.manifest.Index())
	if g.leadership != nil {
		g.tickLeader()
	}
	if g.leadership == nil {
		g.tickElection()
	}
}

// Receive handles a message from another replica. Messages can be lost, delayed or duplicated.
func (g *Group) Receive(message Message) {
	if message.From < 0 || message.From >= replicaCount {
		return
	}
	switch {
	case message.Append != nil:
		g.handleAppend(message, message.Append)
	case message.Report != nil:
		g.handleReport(message.From, message.Report)
	case message.PreVote != nil:
		g.handlePreVote(message, message.PreVote)
	case message.Vote != nil:
		g.handleVote(message.From, message.Vote)
	case message.Prepare != nil:
		g.handlePrepare(message, message.Prepare)
	case message.Promise != nil:
		g.handlePromise(message.From, message.Promise)
	case message.Resign != nil:
		g.handleResign(message.From, message.Resign)
	}
}

// TakeActions does the work that the events since the last call have made due, and returns the actions.
// The caller performs the Files and Journal of all calls in order. Later events and messages need not wait for that.
func (g *Group) TakeActions() Actions {
	g.reconcile()
	g.updateImpairment()
	if g.leadership != nil {
		g.flushLeader()
	} else {
		g.flushFollower()
	}
	g.startIndexing()
	g.flushJournal()
	actions := g.actions
	g.actions = Actions{}
	return actions
}

// Manifest returns the applied state. It is read-only, and valid until the next event.
func (g *Group) Manifest() *manifest.Manifest { return g.manifest }

// CloneJournaledManifest returns the state after all journaled entries, committed or not.
func (g *Group) CloneJournaledManifest() *manifest.Manifest {
	state := g.manifest.Clone()
	for _, entry := range g.log.getAfter(state.Index()) {
		state.Apply(entry)
	}
	return state
}

// GetTable returns the newest table that the replica has from the catalog, or nil. It is read-only.
func (g *Group) GetTable() *manifest.Table { return g.table }

// Inventory returns the replica's files. It is read-only, and valid after TakeActions until the next event.
func (g *Group) Inventory() *inventory.Inventory { return g.inventory }

func (g *Group) getState() State {
	switch {
	case g.state.Recovering:
		return Recovering
	case g.isVerified:
		return Verified
	default:
		return Unverified
	}
}

func (g *Group) send(to int, message Message) {
	message.From, message.Process = g.config.Replica, g.config.Process
	g.actions.Messages = append(g.actions.Messages, Envelope{To: to, Message: message})
}

func (g *Group) broadcast(message Message) {
	for replica := range replicaCount {
		if replica != g.config.Replica {
			g.send(replica, message)
		}
	}
}

func (g *Group) getReachable() (reachable manifest.ReplicaSet) {
	for replica, process := range g.peers {
		if process != 0 {
			reachable = reachable.With(replica)
		}
	}
	return reachable
}

func (g *Group) logEvent(format string, arguments ...any) {
	g.actions.Events = append(g.actions.Events, fmt.Sprintf(format, arguments...))
}
