package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

var startTime = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// node plays the part of package replica for one machine.
type node struct {
	*group
	replica          int
	disk             *disk
	spareDisks       []*disk // Backups, and disks that were replaced.
	clockOffset      time.Duration
	catalogDownUntil time.Duration
	// generation changes with the disk's content, so that what the previous disk has sent is not delivered.
	generation      int
	diskFaultAt     time.Duration
	highestPromised manifest.Epoch // On any of its disks.
	// unnoticedLosses holds the destroyed files that the process still counts on.
	unnoticedLosses []namedFile
	// Until starvedUntil, the process runs for starvedRunTime in each starvedPeriod, and its heartbeats continue.
	starvedUntil time.Duration
	// reportedDelay is the scheduling delay outside of that time. It delays nothing.
	reportedDelay time.Duration
	// Each sync takes serialSyncDuration, and covers the writes before its start. The last one runs from syncStartsAt to syncEndsAt.
	serialSyncDuration, syncStartsAt, syncEndsAt time.Duration
	// Only scenarios set these faults.
	syncDelay       time.Duration
	messageDelay    time.Duration
	failsSnapshots  bool
	failsIndexReads bool
	// stoppedClockDuration is how long the monotonic clock has not advanced, as in a paused virtual machine.
	stoppedClockDuration time.Duration

	*process // Nil while the node is down.
}

// process is the memory of a running node.
type process struct {
	id             manifest.ProcessID
	machine        *replication.Group
	pausedUntil    time.Duration
	peers          [replicaCount]manifest.ProcessID
	replies        map[uint64]func(replication.Reply)
	isMerging      bool
	finishMerge    func() // Of the last merge started. It has no effect once that has ended.
	mergeStartedAt time.Duration
	isSalvaging    bool
	isDelivering   bool
	// firstConfirmed is the node's copy of the catalog after the first confirmation of this process.
	firstConfirmed    *catalogVersion
	isConfirming      bool
	lastCommand       *replication.RestoreCommand
	registryRequestID uint64        // Of the last request.
	contactAt         time.Duration // Of the last event at which the process reached the registry.
	lastWallTime      time.Time
	mayBeIsolated     bool // It has once been without the registry for IsolationTimeout, or its wall clock has advanced by as much.
	voter
	processFacts
}

func (p *process) observeContact(clock replication.Clock) {
	p.mayBeIsolated = p.mayBeIsolated || max(clock.Elapsed-p.contactAt, clock.Wall.Sub(p.lastWallTime)) > replication.IsolationTimeout
	if p.lastWallTime = clock.Wall; clock.IsRegistryMonitored {
		p.contactAt = clock.Elapsed
	}
}

func (n *node) readClock() replication.Clock {
	clock := replication.Clock{Elapsed: n.now - n.stoppedClockDuration, Wall: startTime.Add(n.now + n.clockOffset), SchedulingDelay: n.reportedDelay}
	clock.IsRegistryMonitored = n.now >= n.registry.downUntil[n.replica]
	for replica, downUntil := range n.registry.downUntil {
		if n.now < downUntil {
			clock.PeersWithoutRegistry = clock.PeersWithoutRegistry.With(replica)
		}
	}
	if n.now < n.starvedUntil {
		clock.SchedulingDelay = starvedPeriod - tickInterval/2
	}
	return clock
}

func (g *group) startNodes() {
	for _, n := range g.nodes {
		if n.process == nil {
			n.start()
		}
	}
}

func (n *node) start() {
	n.log("%s starts", names[n.replica])
	disk := replication.Disk{Journal: n.disk.journal.load(), SalvageNames: slices.Collect(maps.Keys(n.disk.salvage))}
	n.disk.syncDirectory()
	for _, name := range slices.Sorted(maps.Keys(n.disk.files)) {
		if file, isPart := inventory.ParseFileName(name); isPart {
			disk.Files = append(disk.Files, file)
		} else if staged, isStaged := inventory.ParseStagedFileName(name); isStaged {
			disk.Staged = append(disk.Staged, staged)
		} else {
			n.fail("file name %q does not parse", name)
		}
	}
	if n.disk.id == 0 {
		n.disk.id = n.random.Uint64()
	}
	p := &process{id: manifest.ProcessID(n.random.Uint64() | 1), replies: map[uint64]func(replication.Reply){}}
	p.machine = replication.New(replication.Config{
		Replica: n.replica, Names: names, Process: p.id, DiskID: n.disk.id, ManualRestore: n.isManual,
		Limits: n.limits, Blocks: n, Random: n.random.Uint64,
		ReserveRestoreBytes: n.reserveRestoreBytes, GetVoidedBatches: n.scanVoidedBatches,
	}, disk, n.readClock())
	p.contactAt, p.lastWallTime = n.now, n.readClock().Wall
	p.machine.SetClusterGroupCount(n.clusterGroupCount)
	n.process, p.acceptorID = p, uint64(p.id)
	n.oracle.observeStart(n)
	n.deliver(p, n.applyCatalog)
	n.followCatalog()
	n.scheduleTick(p)
}

func (n *node) crash() {
	n.log("%s crashes", names[n.replica])
	if p := n.process; p != nil {
		for _, id := range slices.Sorted(maps.Keys(p.replies)) {
			n.schedule(n.getLatency(), func() { p.replies[id](replication.Reply{Outcome: replication.Unknown}) })
		}
	}
	packs := n.disk.reloadPacks(n.now, n.coverage)
	n.process, n.disk = nil, n.disk.losePower(n.random)
	n.disk.packs = packs
	n.oracle.observeLossNoticed(n)
}

func (n *node) scheduleTick(p *process) {
	interval := tickInterval
	if n.isIdle {
		interval *= 5
	}
	n.postStep(tickStep, p, interval/2+n.randomDuration(interval), func() {
		previousPeers := p.peers
		for replica, peer := range n.nodes {
			// A node notices a change in the reachable peers after some delay.
			if isReachable := peer.isRunning() && !n.isCut[replica][n.replica]; !n.hasFaults || n.chance(0.5) {
				if p.peers[replica] = 0; isReachable {
					p.peers[replica] = peer.id
				}
			}
		}
		n.followCatalog()
		if p.peers != previousPeers || n.readClock().Elapsed >= p.machine.GetIdleDeadline() {
			p.machine.Tick(p.peers)
		}
		n.scheduleTick(p)
	})
}

func (n *node) isRunning() bool { return n.process != nil && n.pausedUntil <= n.now }

// enqueueEvent delivers an event to p after delay, unless the process has ended by then.
func (n *node) enqueueEvent(p *process, delay time.Duration, run func()) {
	n.schedule(delay, func() { n.deliver(p, run) })
}

func (n *node) deliver(p *process, run func()) {
	switch {
	case p == nil || n.process != p:
	case p.pausedUntil > n.now:
		n.enqueueEvent(p, p.pausedUntil-n.now+n.randomDuration(time.Millisecond), run)
	case n.now < n.starvedUntil && n.now%starvedPeriod >= starvedRunTime:
		n.enqueueEvent(p, starvedPeriod-n.now%starvedPeriod, run)
	default:
		clock := n.readClock()
		p.observeContact(clock)
		p.machine.SetClock(clock)
		run()
		n.perform(p, p.machine.TakeActions())
	}
}

func (n *node) perform(p *process, actions replication.Actions) {
	for _, text := range actions.Events {
		n.log("%s: %s", names[n.replica], text)
		n.recordCoverage(strings.Fields(text)[0])
	}
	n.oracle.observeApplied(n)
	n.performFileActions(p, actions.Files)
	if actions.Journal != nil {
		write := &journalWrite{JournalWrite: *actions.Journal}
		if write.Snapshot != nil && !write.AreRenamesDurable {
			n.disk.syncDirectory()
		}
		n.oracle.observeJournalWrite(n, actions.Journal)
		if n.disk.writeJournal(write); write.NeedsSync {
			n.postStep(journalSyncStep, p, n.getLatency()+n.syncDelay+n.scheduleSerialSync(), func() {
				n.disk.syncJournal(write)
				p.machine.HandleJournalSynced(write.Sequence)
			})
		}
	}
	if actions.Registry != nil {
		n.sendToRegistry(p, *actions.Registry)
	}
	for _, envelope := range actions.Messages {
		n.sendMessage(envelope)
	}
	for _, reply := range actions.Replies {
		respond := p.replies[reply.ID]
		if respond == nil {
			n.fail("%s replied twice to request %d", names[n.replica], reply.ID)
		}
		delete(p.replies, reply.ID)
		respond(reply)
	}
	if started := actions.Started; started != nil {
		n.log("%s leads epoch %s: %+v", names[n.replica], started.Epoch, started.Decision)
		n.recordCoverage(fmt.Sprint("source ", started.Decision.Source))
		n.oracle.observeEpoch(n)
	}
	n.startTasks(p, actions)
}

func (n *node) performFileActions(p *process, actions inventory.Actions) {
	d := n.disk
	for _, activation := range actions.Activate {
		name := activation.Staged.FileName()
		if d.files[name] == nil {
			n.enqueueEvent(p, 0, func() { p.machine.RemoveFile(activation.File) })
			continue
		}
		d.activate(activation)
	}
	d.onlyStagedNames = append(d.onlyStagedNames, actions.OnlyStaged...)
	for _, name := range slices.Concat(actions.Salvage, actions.OnlyStaged) {
		n.log("%s salvages %s", names[n.replica], name)
		if d.files[name] != nil {
			d.salvage[name] = d.files[name]
		}
		d.rename(name, "")
		d.syncDirectory()
	}
	for _, file := range actions.Quarantine {
		n.oracle.observeQuarantine(n, file)
		d.quarantined = append(slices.Clip(d.quarantined), namedFile{file.FileName(), d.files[file.FileName()]})
		d.rename(file.FileName(), "")
	}
	for _, name := range actions.Unlogged {
		n.log("%s holds %s", names[n.replica], name)
		if d.files[name] != nil {
			d.held[name], d.holdReasons[name] = d.files[name], replay.Unlogged
		}
		d.rename(name, "")
	}
	for _, name := range actions.Remove {
		n.log("%s removes %s", names[n.replica], name)
		d.remove(name, n.now)
	}
}

func (n *node) sendMessage(envelope replication.Envelope) {
	if n.isCut[n.replica][envelope.To] || n.chance(n.lossRate) {
		return
	}
	target, generation := n.nodes[envelope.To], n.generation
	for isSent := false; !isSent || n.chance(n.lossRate); isSent = true {
		delay := n.getLatency() + n.messageDelay
		if deliveredAt := &n.deliveredAt[n.replica][envelope.To]; n.hasOrderedLinks {
			delay = max(delay, *deliveredAt-n.now)
			*deliveredAt = n.now + delay
		}
		// A delayed message can reach a later process of the target.
		n.scheduleStep(step{kind: messageStep, replica: envelope.To, message: envelope.Message}, delay, func() {
			target.deliver(target.process, func() {
				if n.generation == generation {
					target.machine.Receive(envelope.Message)
				}
			})
		})
	}
}

// submit delivers a client's request. A request that is lost or dies with its process has an unknown outcome.
func (n *node) submit(request *replication.Request, respond func(replication.Reply)) {
	n.scheduleStep(step{kind: requestStep, replica: n.replica, request: request}, n.getLatency(), func() {
		p := n.process
		if p == nil {
			respond(replication.Reply{Outcome: replication.Refused})
			return
		}
		n.sequence++
		id := n.sequence
		p.replies[id] = respond
		n.deliver(p, func() { p.machine.Submit(id, request) })
	})
}

// isReachable reports whether a transfer from peer succeeds.
func (n *node) isReachable(peer *node) bool {
	return peer == n || peer.isRunning() && !n.isCut[n.replica][peer.replica] && !n.isCut[peer.replica][n.replica]
}

// scanVoidedBatches implements replication.Config.GetVoidedBatches.
func (n *node) scanVoidedBatches(state *manifest.Manifest) *stream.VoidedBatches {
	batches := stream.NewVoidedBatches(state)
	for _, writes := range n.disk.journal.blocks { // No result depends on the order.
		batches.AddRecords(writes)
	}
	return batches
}
