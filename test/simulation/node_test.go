//go:build pending_port

package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var startTime = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// node plays the part of package replica for one machine.
type node struct {
	*world
	replica     int
	disk        *disk
	backups     []*disk
	clockOffset time.Duration
	// generation changes with the disk's content, so that what the previous disk has sent is not delivered.
	generation  int
	diskFaultAt time.Duration
	// Only scenarios set these faults.
	syncDelay      time.Duration
	messageDelay   time.Duration
	failsSnapshots bool

	*process // Nil while the node is down.
}

// process is the memory of a running node.
type process struct {
	id           manifest.ProcessID
	machine      *replication.Group
	pausedUntil  time.Duration
	peers        [replicaCount]manifest.ProcessID
	replies      map[uint64]func(replication.Reply)
	isMerging    bool
	finishMerge  func() // Of the last merge started. It has no effect once that has ended.
	isSalvaging  bool
	checkedIndex uint64 // The oracle has seen the entries up to it.
}

func (n *node) readClock() replication.Clock {
	return replication.Clock{Elapsed: n.now, Wall: startTime.Add(n.now + n.clockOffset)}
}

func (n *node) start(isNewTable bool) {
	n.log("%s starts", names[n.replica])
	disk := replication.Disk{Journal: n.disk.journal.load(), IsNewTable: isNewTable, SalvageCount: len(n.disk.salvage)}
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
		Limits: n.limits, Blocks: n.disk, Random: n.random.Uint64,
	}, disk, n.readClock())
	n.process = p
	n.deliver(p, func() {})
	n.scheduleTick(p)
}

func (n *node) crash() {
	n.log("%s crashes", names[n.replica])
	if p := n.process; p != nil {
		for _, id := range slices.Sorted(maps.Keys(p.replies)) {
			n.schedule(n.getLatency(), func() { p.replies[id](replication.Reply{Outcome: replication.Unknown}) })
		}
	}
	n.process, n.disk = nil, n.disk.losePower(n.random)
}

func (n *node) scheduleTick(p *process) {
	interval := tickInterval
	if n.clients.isIdle {
		interval *= 5 // Nothing but timeouts is left to wait for.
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
		p.machine.SetMayStartEmpty(!n.clients.hasGroupStarted)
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
	default:
		p.machine.SetClock(n.readClock())
		run()
		n.perform(p, p.machine.TakeActions())
	}
}

func (n *node) perform(p *process, actions replication.Actions) {
	for _, text := range actions.Events {
		n.log("%s: %s", names[n.replica], text)
		n.recordCoverage(strings.Fields(text)[0])
	}
	n.performFileActions(p, actions.Files)
	if write := actions.Journal; write != nil {
		if write.Snapshot != nil {
			n.disk.syncDirectory()
		}
		n.oracle.observeJournalWrite(n, write)
		if n.disk.writeJournal(write); write.NeedsSync {
			n.postStep(journalSyncStep, p, n.getLatency()+n.syncDelay, func() {
				n.disk.syncJournal(write)
				p.machine.HandleJournalSynced(write.Sequence)
			})
		}
	}
	n.oracle.observeApplied(n)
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
		n.oracle.observeEpoch(started)
	}
	n.startTransfers(p, actions)
}

func (n *node) performFileActions(p *process, actions inventory.Actions) {
	d := n.disk
	for _, activation := range actions.Activate {
		if d.files[activation.Staged.FileName()] == nil {
			n.enqueueEvent(p, 0, func() { p.machine.RemoveFile(activation.File) })
		}
		d.rename(activation.Staged.FileName(), activation.File.FileName())
	}
	for _, file := range actions.Salvage {
		n.log("%s salvages %s", names[n.replica], file.FileName)
		d.salvage[fmt.Sprint(n.sequence, file.FileName)] = salvagedFile{name: file.FileName, shares: d.files[file.FileName], dropFloor: file.DropFloor}
		d.rename(file.FileName, "")
		d.syncDirectory()
	}
	for _, file := range actions.Detach {
		n.oracle.observeDetach(n, file)
		d.detached = append(slices.Clip(d.detached), salvagedFile{name: file.FileName(), shares: d.files[file.FileName()]})
		d.rename(file.FileName(), "")
	}
	for _, name := range actions.Remove {
		n.log("%s removes %s", names[n.replica], name)
		d.rename(name, "")
	}
}

func (n *node) sendMessage(envelope replication.Envelope) {
	if n.isCut[n.replica][envelope.To] || n.chance(n.lossRate) {
		return
	}
	target, generation := n.nodes[envelope.To], n.generation
	for isSent := false; !isSent || n.chance(n.lossRate); isSent = true {
		// A delayed message can reach a later process of the target.
		n.scheduleStep(step{kind: messageStep, replica: envelope.To, message: envelope.Message}, n.getLatency()+n.messageDelay, func() {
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

func (n *node) startTransfers(p *process, actions replication.Actions) {
	if actions.CheckFiles {
		n.enqueueEvent(p, n.getLatency(), func() {
			n.checkFiles()
			p.machine.HandleFilesChecked()
		})
	}
	if request := actions.FetchSnapshot; request != nil {
		n.postStep(snapshotStep, p, n.getLatency(), func() { n.fetchSnapshot(p, *request) })
	}
	if request := actions.RebuildIndex; request != nil {
		n.enqueueEvent(p, n.getLatency(), func() {
			repeated, err := n.rebuildIndex(request)
			p.machine.HandleIndexRebuilt(request.Epoch, repeated, err)
		})
	}
	for fetch := p.machine.StartFetch(); fetch != nil; fetch = p.machine.StartFetch() {
		n.postStep(fetchStep, p, n.getLatency(), func() { n.fetchFiles(p, fetch) })
	}
	if !p.isMerging && p.machine.Inventory().HasMerges() {
		p.isMerging = true
		n.postStep(mergeStep, p, n.getLatency(), func() { n.mergeFiles(p) })
	}
	if len(n.disk.salvage) > 0 && !p.isSalvaging && p.machine.GetStatus().IsCaughtUp {
		p.isSalvaging = true
		n.enqueueEvent(p, n.getLatency(), func() { n.replaySalvage(p) })
	}
}

func (n *node) checkFiles() {
	for _, file := range n.machine.Inventory().ListFiles() {
		n.readFile(file)
	}
}

// readFile returns nil, and reports the loss, if file is not on the disk.
func (n *node) readFile(file inventory.File) []share {
	shares, p := n.disk.files[file.FileName()], n.process
	if shares == nil {
		n.enqueueEvent(p, 0, func() {
			if n.disk.files[file.FileName()] == nil {
				p.machine.RemoveFile(file)
			}
		})
	}
	return shares
}

func (n *node) addFile(p *process, file inventory.File, shares []share) {
	var rowCount, attemptID uint64
	for _, s := range shares {
		rowCount, attemptID = rowCount+s.rowCount, attemptID+s.attemptID
	}
	if rowCount != file.RowCount || attemptID != file.AttemptIDSum {
		n.fail("the content of %s does not match its name", file.FileName())
	}
	n.log("%s adds %s", names[n.replica], file.FileName())
	n.disk.createFile(file.FileName(), shares)
	p.machine.AddFile(file)
}

func (n *node) fetchFiles(p *process, fetch *replication.Fetch) {
	source, isEmpty := n.nodes[fetch.From], true
	for _, requested := range fetch.RequestedRanges {
		if !n.isReachable(source) {
			break
		}
		for _, file := range source.machine.Inventory().SelectFiles(source.machine.Manifest(), requested) {
			if shares := source.readFile(file); shares != nil {
				n.recordCoverage("fetch")
				isEmpty = false
				n.enqueueEvent(p, n.getLatency(), func() { n.addFile(p, file, shares) })
			}
		}
	}
	if isEmpty && n.isReachable(source) {
		for _, requested := range fetch.RequestedRanges {
			n.extractMissing(p, requested)
		}
	}
	n.enqueueEvent(p, 5*time.Millisecond+n.getLatency(), func() { p.machine.FinishFetch(fetch) })
}

// extractMissing takes the rows of requested from the files that match no expected part.
func (n *node) extractMissing(p *process, requested inventory.RequestedRange) {
	sources := slices.Clone(n.disk.detached)
	for _, name := range slices.Sorted(maps.Keys(n.disk.salvage)) {
		sources = append(sources, n.disk.salvage[name])
	}
	for _, orphan := range p.machine.Inventory().ListOrphans(requested.Range.Partition) {
		sources = append(sources, salvagedFile{name: orphan.FileName(), shares: n.disk.files[orphan.FileName()]})
	}
	for _, source := range sources {
		file, isPart := inventory.ParseFileName(source.name)
		extraction, isPossible := inventory.NewExtraction(file, requested)
		if !isPart || !isPossible {
			continue
		}
		shares := slices.DeleteFunc(slices.Clone(source.shares), func(s share) bool {
			return !extraction.AddInsert(p.machine.Manifest(), n.disk.journal.blocks[s.block.ID], s.block.ContentHash, s.rowCount, s.attemptID)
		})
		if target, isUseful := extraction.GetTarget(); isUseful {
			n.log("%s extracts %s from %s", names[n.replica], target.FileName(), source.name)
			n.recordCoverage("extraction")
			n.enqueueEvent(p, n.getLatency(), func() { n.addFile(p, target, shares) })
		}
	}
}

func (n *node) mergeFiles(p *process) {
	var shares []share
	var target inventory.File
	if merges := p.machine.Inventory().ListMerges(); len(merges) > 0 {
		job := pick(n.random, merges...)
		target = job.Target
		for _, source := range job.Sources {
			content := n.readFile(source)
			if content == nil {
				shares = nil
				break
			}
			shares = append(shares, content...)
		}
	}
	p.finishMerge = sync.OnceFunc(func() {
		if p.isMerging = false; shares != nil {
			n.recordCoverage("merge")
			n.addFile(p, target, shares)
		}
	})
	n.enqueueEvent(p, n.getLatency()*20, p.finishMerge)
}

func (n *node) fetchSnapshot(p *process, request replication.SnapshotRequest) {
	var snapshot *manifest.Manifest
	if source := n.nodes[request.From]; n.isReachable(source) && !source.failsSnapshots && source.machine.GetSnapshot(request.Epoch) != nil {
		var err error
		if snapshot, err = manifest.Decode(source.machine.Manifest().Encode()); err != nil {
			n.fail("a manifest does not decode: %v", err)
		}
		write := &replication.JournalWrite{}
		for _, records := range source.disk.journal.blocks {
			for _, record := range records {
				if record.Position.Index > request.Known.Index || !snapshot.Contains(request.Known) {
					write.Blocks = append(write.Blocks, record)
				}
			}
		}
		n.disk.writeJournal(write)
	}
	n.postStep(snapshotEndStep, p, n.getLatency(), func() { p.machine.HandleSnapshot(request, snapshot) })
}

func (n *node) rebuildIndex(request *replication.IndexRequest) (repeated []manifest.Range, err error) {
	write := &replication.JournalWrite{}
	for replica, files := range request.Files {
		for _, file := range files {
			source := n.nodes[replica]
			if !n.isReachable(source) || source.readFile(file) == nil {
				return nil, errors.New("a file is not available")
			}
			for _, s := range source.readFile(file) {
				write.Blocks = append(write.Blocks, manifest.BlockWrite{
					ID: s.block.ID, ContentHash: s.block.ContentHash, Position: file.Position(),
					Partitions: []string{s.partition}, PartitionCount: s.block.PartitionCount,
				})
			}
		}
	}
	if n.disk.writeJournal(write); request.Rebuilt != nil {
		for _, records := range n.disk.journal.blocks {
			repeated = append(repeated, request.Rebuilt.ListRepeatedParts(records)...)
		}
	}
	return repeated, nil
}

// replaySalvage offers the salvaged inserts to the group, in batches.
func (n *node) replaySalvage(p *process) {
	fileNames := slices.Sorted(maps.Keys(n.disk.salvage))
	var inserts []*insert
	for _, name := range fileNames {
		file := n.disk.salvage[name]
		for _, s := range file.shares {
			index := slices.IndexFunc(inserts, func(other *insert) bool { return other.block == s.block })
			if index < 0 {
				index, inserts = len(inserts), append(inserts, &insert{block: s.block})
			}
			if target := inserts[index]; !p.machine.Manifest().HasDropSince(s.partition, file.dropFloor) && !slices.Contains(target.partitions, s.partition) {
				target.partitions, target.salvaged = append(target.partitions, s.partition), append(target.salvaged, s)
				target.dropFloors = append(target.dropFloors, file.dropFloor)
			}
		}
	}
	inserts = slices.DeleteFunc(inserts, func(i *insert) bool { return i.salvaged == nil })
	var replayNext func()
	replayNext = func() {
		if len(inserts) == 0 {
			for _, name := range fileNames {
				delete(n.disk.salvage, name)
			}
			p.machine.FinishSalvage(len(fileNames))
			p.isSalvaging = false
			return
		}
		batch := inserts[:min(len(inserts), pick(n.random, 1, 4))]
		n.attemptInserts(batch, func(isDone bool) {
			if inserts = inserts[len(batch):]; isDone {
				n.enqueueEvent(p, 0, replayNext)
			} else {
				n.enqueueEvent(p, 200*time.Millisecond, func() { p.isSalvaging = false })
			}
		})
	}
	replayNext()
}
