package replication

import (
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// leaderHint is the replica that this one treats as its leader or candidate. It affects routing and the
// timing of elections, never safety.
type leaderHint struct {
	process               manifest.ProcessID // 0 if there is none.
	replica               int
	expiresAt             time.Duration
	isLeader              bool
	isRegistryUnreachable bool
	isUnindexed           bool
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
	abandoned      manifest.Position // See Append.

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

// startFollowing begins the epoch whose first entry is start, at position. A disk that the group has replaced must
// be admitted again like an empty one, because it lacks the promises of its successor.
func (g *Group) startFollowing(leader int, position manifest.Position, start manifest.EpochStart) {
	g.following = &following{leader: leader, start: position, reported: start, needsFullReconciliation: true}
	if !g.state.Recovering && start.Disks.IsReplaced(g.config.Replica, g.config.DiskID) {
		g.state.Recovering, g.journal.isDirty = true, true
		g.unsyncedRecoveryCount++
		g.runAfterSync(func() { g.unsyncedRecoveryCount-- })
		g.logEvent("disk %d has been replaced by disk %d, and must rejoin", g.config.DiskID, start.Disks[g.config.Replica])
	}
}

func (g *Group) handleAppend(message Message, request *Append) {
	epoch := request.Start.Epoch
	isSuperseded := g.following != nil && epoch < g.following.start.Epoch || g.candidacy != nil && epoch < g.candidacy.epoch
	if epoch < g.state.Promised || isSuperseded {
		report := g.completeReport(g.describeJournal())
		report.Epoch = epoch
		// A candidate promises its epoch only once its claim has succeeded. Until then it has acknowledged nothing later.
		if f := g.following; f != nil && f.start == request.Start && f.isConfirmed && epoch == g.state.Promised {
			report.ReadIndexRound = request.ReadIndexRound
		}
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
		g.startFollowing(message.From, request.Start, request.Reported)
	}
	if epoch != g.election.resignedEpoch {
		g.acceptLeader(message, true, request.IsRegistryUnreachable)
		g.hint.isUnindexed = request.IsUnindexed
	}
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
	f.readIndexRound = max(f.readIndexRound, request.ReadIndexRound)
	f.leaderLast, f.commitIndex = max(f.leaderLast, request.Last), max(f.commitIndex, request.CommitIndex)
	f.requestedCheckRound = max(f.requestedCheckRound, request.CheckRound)
	if request.NeedsRegistryProbe {
		g.probeRegistry(f)
	}
	entries, err := manifest.DecodeEntries(request.Entries)
	if errors.Is(err, manifest.ErrUnknownVersion) && g.formatError == nil {
		g.formatError = err
		g.logEvent("the replica stops before an entry of a later release: %v", err)
	}
	if g.formatError == nil && (err != nil || !g.journalEntries(request.Previous, entries)) {
		f.isRejected, f.isReportDue = true, true
		if request.NeedsSnapshot {
			f.abandoned = request.Abandoned
			g.requestSnapshot(f)
		}
	}
	if isConfirmed && request.ConfirmedIsolation == g.isolation.detectedAt && f.match >= request.Last {
		g.endIsolation()
	}
	g.applyThrough(min(f.commitIndex, f.match))
}

// journalEntries reports whether entries, which follow previous, connect to the journal.
func (g *Group) journalEntries(previous manifest.Position, entries []*manifest.Entry) bool {
	newEntries, connects := g.findNewEntries(previous, entries)
	if connects {
		g.appendEntries(newEntries)
		g.recordMatch(previous.Index + uint64(len(entries)))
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
		g.state.Recovering, g.state.ReadFloor, g.state.RejoinedIn = false, f.start.Index-1, f.start.Epoch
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
	f, report := g.following, g.completeReport(g.describeJournal())
	report.Epoch, report.Match, report.IsRejected = f.start.Epoch, f.durableMatch, f.isRejected
	report.ReadIndexRound, report.CheckRound = f.readIndexRound, f.checkRound
	report.Impairment, report.Table = g.getRecentImpairment(), g.getTableProgress()
	report.Unreachable = manifest.AllReplicas &^ g.getReachable()
	report.HasRegistryAccess = g.clock.Elapsed < g.impairment.registryAccessUntil
	g.describeDelays(&report)
	report.IsFetchingSnapshot = g.isFetchingSnapshot && !f.hasSnapshotFailed
	return report
}

func (g *Group) describeJournal() Report {
	return Report{
		Process: g.config.Process, DiskID: g.config.DiskID, State: g.getState(),
		Promised: g.state.Promised, Last: g.log.getLast().Position, Applied: g.manifest.Head.Position,
		UnixTime: g.clock.Wall.Unix(), IsolatedAt: g.isolation.detectedAt, MayLackProcess: g.isolation.mayLackProcess,
	}
}

// completeReport adds what a leader tracks: the gaps, and the next sequence number.
func (g *Group) completeReport(report Report) Report {
	g.reconcile()
	g.reportSequence++
	report.Sequence, report.Gaps = g.reportSequence, g.listGaps()
	g.salvage.addToReport(&report, g.manifest)
	return report
}

// GetJournaledPosition returns the Last of GetVoteReport.
func (g *Group) GetJournaledPosition() manifest.Position { return g.log.getLast().Position }

// GetVoteReport returns the report that the replica gives in a Vote. It has no effect.
func (g *Group) GetVoteReport() Report {
	report := g.describeJournal()
	report.HasFiles, report.Disks = g.inventory.HasFiles(), g.manifest.Disks.Advance(g.log.getAfter(g.manifest.Index()))
	report.NewestFile, report.FileCount = g.inventory.GetNewestPosition(), g.inventory.CountFiles()
	report.SyncDuration = g.slowness.getUsualSyncDuration()
	report.ForcedIn = max(g.manifest.ForcedIn, g.manifest.RebuiltIn)
	report.HasInserts = g.manifest.InsertClock.Count > 0 || g.manifest.InsertedAt != 0 // The clock counts no replay.
	for _, entry := range g.log.getAfter(g.manifest.Index()) {
		report.HasInserts = report.HasInserts || entry.Insert != nil
		if entry.EpochStart != nil && entry.EpochStart.IsForced {
			report.ForcedIn = entry.Position.Epoch
		}
	}
	report.ForcedAncestors = listForcedAncestors(g.manifest, g.log.getAfter(g.manifest.Index()), report.ForcedIn)
	return report
}

// maxGapsOfEntry is the number of parts of an unapplied insert beyond which one gap stands for all, if all are absent.
const maxGapsOfEntry = 16

// listGaps returns the ranges of the expected parts and of the unapplied inserts that the replica lacks.
func (g *Group) listGaps() []manifest.Range {
	gaps := g.inventory.ListGaps()
	for _, entry := range g.log.getAfter(g.manifest.Index()) {
		if entry.Insert == nil || g.inventory.HoldsAll(entry) {
			continue
		}
		start := len(gaps)
		for _, part := range entry.Insert.Parts {
			if !g.inventory.Holds(entry, part) {
				gaps = append(gaps, manifest.Range{Partition: part.Partition, Min: entry.Position.Index, Max: entry.Position.Index})
			}
		}
		if gapCount := len(gaps) - start; gapCount > maxGapsOfEntry && gapCount == len(entry.Insert.Parts) {
			gaps = append(gaps[:start], manifest.Range{Min: entry.Position.Index, Max: entry.Position.Index})
		}
	}
	return gaps
}

// startFileCheck compares the inventory with the disk when the leader asks for it, as each epoch does.
func (g *Group) startFileCheck() {
	if f := g.following; !g.isCheckingFiles && f.requestedCheckRound > f.checkRound {
		g.isCheckingFiles, g.actions.CheckFiles = true, true
		f.runningCheckRound = f.requestedCheckRound
	}
}

// HandleFilesChecked ends Actions.CheckFiles.
func (g *Group) HandleFilesChecked() {
	g.isCheckingFiles = false
	if f := g.following; f != nil {
		f.checkRound, f.isReportDue = f.runningCheckRound, true
	}
}

func (g *Group) requestSnapshot(f *following) {
	if !g.isFetchingSnapshot {
		g.isFetchingSnapshot = true
		g.actions.FetchSnapshot = &SnapshotRequest{From: f.leader, Epoch: f.start.Epoch, Known: g.manifest.Head.Position}
	}
}

// IsObsolete reports whether the index can delete the records of one block ID. During the transfer of a snapshot it
// cannot: that history can have the rows which this one has dropped, and its records arrive before it.
func (g *Group) IsObsolete(writes []manifest.BlockWrite) bool {
	return !g.isFetchingSnapshot && identity.IsObsolete(g.manifest, writes)
}

// GetSnapshot answers a SnapshotRequest, or returns nil unless this replica leads epoch. The result is read-only,
// and valid until the next event.
func (g *Group) GetSnapshot(epoch manifest.Epoch) *Snapshot {
	if g.leadership == nil || g.leadership.epoch != epoch {
		return nil
	}
	snapshot := &Snapshot{Manifest: g.manifest, Unindexed: g.state.Unindexed}
	if !g.leadership.isServing() {
		snapshot.Entries = g.log.getAfter(g.manifest.Index())
	}
	return snapshot
}

// HandleSnapshot ends Actions.FetchSnapshot. snapshot is nil if the transfer failed. The Group takes ownership.
func (g *Group) HandleSnapshot(request SnapshotRequest, snapshot *Snapshot) {
	g.isFetchingSnapshot = false
	f := g.following
	if f == nil || f.start.Epoch != request.Epoch {
		return
	}
	f.hasSnapshotFailed = snapshot == nil
	if f.hasSnapshotFailed {
		return
	}
	// Until the first entry of a fork is committed, the leader's manifest is a prefix of the abandoned branch.
	if !g.contains(snapshot.Manifest.Head.Position) || f.abandoned.Index > 0 && g.manifest.Contains(f.abandoned) {
		g.installSnapshot(snapshot.Manifest, snapshot.Unindexed)
	}
	g.recordMatch(snapshot.Manifest.Index())
	if g.formatError == nil {
		g.journalEntries(snapshot.Manifest.Head.Position, snapshot.Entries)
	}
	f.isRejected, f.isReportDue = true, true // The leader resumes from the reported position.
}
