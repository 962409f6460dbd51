package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// maxReportedGaps bounds a report. Beyond it, each partition's gaps are joined into one.
const maxReportedGaps = 512

// leaderHint is the replica that this one treats as its leader or candidate. It affects routing and the
// timing of elections, never safety.
type leaderHint struct {
	process               manifest.ProcessID // 0 if there is none.
	replica               int
	expiresAt             time.Duration
	isLeader              bool
	isRegistryUnreachable bool
}

// following is this replica's progress under the leader of one epoch.
type following struct {
	leader   int
	start    manifest.Position
	reported manifest.EpochStart
	// isConfirmed says that this replica may journal the leader's entries.
	isConfirmed bool
	// verifiedAt is the leader's last index in its first confirmed append, or 0.
	verifiedAt     uint64
	match          uint64
	durableMatch   uint64
	commitIndex    uint64
	leaderLast     uint64
	readIndexRound uint64

	requestedCheckRound, runningCheckRound, checkRound uint64

	needsFullReconciliation bool
	hasSnapshotFailed       bool
	isRejected              bool
	isReportDue             bool
	reportedGaps            []manifest.Range
}

// promise makes the replica stop acknowledging epochs before epoch.
func (g *Group) promise(epoch manifest.Epoch) {
	if epoch > g.state.Promised {
		g.state.Promised, g.journal.isDirty = epoch, true
	}
	if g.leadership != nil && g.leadership.epoch < epoch {
		g.stepDown("a later epoch exists", -1)
	}
	if g.candidacy != nil && g.candidacy.epoch != 0 && g.candidacy.epoch < epoch {
		g.abandonCandidacy(retryDelay)
	}
	if g.following != nil && g.following.start.Epoch < epoch {
		g.following = nil
	}
}

func (g *Group) handleAppend(message Message, request *Append) {
	epoch := request.Start.Epoch
	isSuperseded := g.following != nil && epoch < g.following.start.Epoch || g.candidacy != nil && epoch < g.candidacy.epoch
	if epoch < g.state.Promised || isSuperseded {
		report := g.createReport()
		report.Epoch = epoch
		g.send(message.From, Message{Report: &report})
		return
	}
	isConfirmed := request.Confirmed == g.config.Process
	mayJournal := isConfirmed || g.isVerified
	if mayJournal {
		g.promise(epoch)
	} else if g.leadership != nil {
		g.stepDown("a later epoch exists", -1)
	}
	if g.following == nil || g.following.start != request.Start {
		g.following = &following{leader: message.From, start: request.Start, reported: request.Reported, needsFullReconciliation: true}
	}
	g.acceptLeader(message, true, request.IsRegistryUnreachable)
	f := g.following
	if !mayJournal {
		f.isReportDue = true
		return
	}
	f.isConfirmed = true
	if isConfirmed && f.verifiedAt == 0 {
		f.verifiedAt = request.Last
	}
	f.isReportDue = f.isReportDue || request.NeedsReport
	f.readIndexRound, f.leaderLast, f.commitIndex = max(f.readIndexRound, request.ReadIndexRound), max(f.leaderLast, request.Last), max(f.commitIndex, request.CommitIndex)
	f.requestedCheckRound = max(f.requestedCheckRound, request.CheckRound)
	if !g.journalAppend(request) {
		f.isRejected, f.isReportDue = true, true
		if request.NeedsSnapshot {
			g.requestSnapshot(f)
		}
	}
	g.applyThrough(min(f.commitIndex, f.match))
}

// journalAppend reports whether the entries of append connect to the journal.
func (g *Group) journalAppend(request *Append) bool {
	entries, err := manifest.DecodeEntries(request.Entries)
	if err != nil {
		g.logEvent("ignoring a push: %v", err)
		return false
	}
	newEntries, connects := g.findNewEntries(request.Previous, entries)
	if connects {
		g.appendEntries(newEntries)
		g.recordMatch(request.Previous.Index + uint64(len(entries)))
	}
	return connects
}

// recordMatch notes that the log equals the leader's up to index, and acknowledges it once it is durable.
func (g *Group) recordMatch(index uint64) {
	f := g.following
	if index <= f.match {
		return
	}
	f.match = index
	if g.state.Recovering && index >= f.start.Index && f.reported.Admits(g.config.Replica, g.config.Process) {
		g.state.Recovering, g.state.ReadFloor = false, f.start.Index-1
		g.logEvent("left the recovering state in epoch %s", f.start.Epoch)
	}
	isRecovering := g.state.Recovering
	g.runAfterSync(func() {
		if g.following != f {
			return
		}
		f.durableMatch, f.isReportDue = index, true
		if !isRecovering && f.verifiedAt != 0 && index >= f.verifiedAt {
			g.isVerified = true
		}
	})
}

func (g *Group) flushFollower() {
	f := g.following
	if f == nil {
		return
	}
	g.startFileCheck()
	if f.leader == g.config.Replica || !f.isReportDue && slices.Equal(f.reportedGaps, g.listGaps()) {
		return
	}
	report := g.createFollowerReport()
	f.isReportDue, f.isRejected, f.reportedGaps = false, false, report.Gaps
	g.send(f.leader, Message{Report: &report})
}

func (g *Group) createFollowerReport() Report {
	f, report := g.following, g.createReport()
	report.Epoch, report.Match, report.IsRejected = f.start.Epoch, f.durableMatch, f.isRejected
	report.ReadIndexRound, report.CheckRound = f.readIndexRound, f.checkRound
	report.IsFetchingSnapshot = g.transfers.isFetchingSnapshot && !f.hasSnapshotFailed
	return report
}

func (g *Group) createReport() Report {
	g.reconcile()
	g.reportSequence++
	return Report{
		Process: g.config.Process, Sequence: g.reportSequence, DiskID: g.config.DiskID, State: g.getState(),
		Promised: g.state.Promised, Last: g.log.getLast().Position, Applied: g.manifest.Head.Position,
		HasFiles: g.inventory.HasFiles(), Gaps: g.listGaps(), UnixTime: g.clock.Wall.Unix(), SalvageCount: g.salvageCount,
	}
}

// GetReport returns the report that the replica would give in an epoch change.
func (g *Group) GetReport() Report { return g.createReport() }

// listGaps returns the ranges of the expected parts and of the unapplied inserts that the replica lacks.
func (g *Group) listGaps() []manifest.Range {
	gaps := g.inventory.ListGaps()
	for _, entry := range g.log.getAfter(g.manifest.Index()) {
		if entry.Insert == nil {
			continue
		}
		for _, part := range entry.Insert.Parts {
			if !g.inventory.Holds(entry.Position, part) {
				gaps = append(gaps, manifest.Range{Partition: part.Partition, Min: entry.Position.Index, Max: entry.Position.Index})
			}
		}
	}
	if len(gaps) <= maxReportedGaps {
		return gaps
	}
	var joined []manifest.Range
	indexes := map[string]int{}
	for _, gap := range gaps {
		if index, found := indexes[gap.Partition]; found {
			joined[index].Max = gap.Max
		} else {
			indexes[gap.Partition], joined = len(joined), append(joined, gap)
		}
	}
	return joined
}

// startFileCheck compares the inventory with the disk when the leader asks for it, as each epoch does.
func (g *Group) startFileCheck() {
	if f := g.following; !g.transfers.isCheckingFiles && f.requestedCheckRound > f.checkRound {
		g.transfers.isCheckingFiles, g.actions.CheckFiles = true, true
		f.runningCheckRound = f.requestedCheckRound
	}
}

// HandleFilesChecked ends Actions.CheckFiles.
func (g *Group) HandleFilesChecked() {
	g.transfers.isCheckingFiles = false
	if f := g.following; f != nil {
		f.checkRound, f.isReportDue = f.runningCheckRound, true
	}
}

func (g *Group) requestSnapshot(f *following) {
	if !g.transfers.isFetchingSnapshot {
		g.transfers.isFetchingSnapshot = true
		g.actions.FetchSnapshot = &SnapshotRequest{From: f.leader, Epoch: f.start.Epoch, Known: g.manifest.Head.Position}
	}
}

// GetSnapshot returns the manifest that answers a SnapshotRequest, or nil unless this replica leads
// epoch. It is read-only, and valid until the next event.
func (g *Group) GetSnapshot(epoch manifest.Epoch) *manifest.Manifest {
	if g.leadership == nil || g.leadership.epoch != epoch {
		return nil
	}
	return g.manifest
}

// HandleSnapshot ends Actions.FetchSnapshot. snapshot is nil if the transfer failed. The Group takes ownership.
func (g *Group) HandleSnapshot(request SnapshotRequest, snapshot *manifest.Manifest) {
	g.transfers.isFetchingSnapshot = false
	f := g.following
	if f == nil || f.start.Epoch != request.Epoch {
		return
	}
	if f.hasSnapshotFailed = snapshot == nil; f.hasSnapshotFailed {
		return
	}
	if !g.contains(snapshot.Head.Position) {
		g.installSnapshot(snapshot)
	}
	g.recordMatch(snapshot.Index())
	f.isRejected, f.isReportDue = true, true // The leader resumes from the reported position.
}
