package simulation

import (
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// oracle checks the promises of one group. This file checks which histories are committed, model_test.go what each
// history holds, and oracle_rows_test.go what the clients were told.
type oracle struct {
	*group
	histories map[historyKey]*history
	positions map[manifest.Position]*history // The entries that have been in the registry.
	processes map[manifest.ProcessID]*processFacts
	contents  map[uint64][]insertRecord // Of each file that was built, by its attempt ID sum.
	rows      map[rowKey]*rowFacts
	isReplay  map[manifest.Ticket]bool // A salvage has reserved it.
	isCommand map[manifest.Ticket]bool // An operator has started that salvage.
	// stagedCopyCounts has the number of replicas that have staged all parts of a ticket.
	stagedCopyCounts map[manifest.Ticket]int

	// final is the applied history with the highest position, and acknowledged the highest that a client has learned.
	final, acknowledged *history
	// completedVersion is the highest table version that the group has confirmed to a statement.
	completedVersion uint64
	latestTimes      [replicaCount]time.Duration // The most that each wall clock showed before it was last set.

	flags     replication.RestoreCommand // The union of the operator's commands.
	hasForked bool
	// hasReplacedFork says that a fork has abandoned a branch that itself began with a fork.
	hasReplacedFork bool
	// rebuiltEpoch is the highest epoch that has proposed a history from part files.
	rebuiltEpoch manifest.Epoch
	// hasJoined says of each replica that its durable journal has been that of a voter.
	hasJoined [replicaCount]bool
	// hasForgottenCreation says that a replica has lost its journal before the catalog recorded the start of the group.
	hasForgottenCreation bool
}

// historyKey omits the epoch, which an entry does not state of its predecessor.
type historyKey struct {
	index uint64
	hash  manifest.Hash
}

// processFacts is what the oracle knows of a process.
type processFacts struct {
	diskID     uint64
	diskState  diskState // At the start.
	isVerified bool
	// isNewMember says that the disk is empty, and had joined the group as a new one before the process started.
	isNewMember bool
	// verifiedAfter is the last epoch for which the process can have reported before it was verified.
	verifiedAfter manifest.Epoch
	applied       *history
	// The state of the registry at the last read of all keys.
	readDamage     registryDamage
	partialImage   *registry.Image // Nil unless the checkpoint was partial.
	readFaultCount int
	readHistory    *history // Nil if the registry was invalid, or before the first --from-parts.
}

func newOracle(g *group) *oracle {
	root := &history{model: &model{}}
	return &oracle{
		group: g, histories: map[historyKey]*history{{}: root}, positions: map[manifest.Position]*history{}, final: root, acknowledged: root,
		processes: map[manifest.ProcessID]*processFacts{}, contents: map[uint64][]insertRecord{}, rows: map[rowKey]*rowFacts{},
		isReplay: map[manifest.Ticket]bool{}, isCommand: map[manifest.Ticket]bool{}, stagedCopyCounts: map[manifest.Ticket]int{},
	}
}

func (o *oracle) observeStart(n *node) {
	if journal := &n.disk.journal; !journal.exists || journal.state.Recovering {
		if n.generation == 0 && o.hasJoined[n.replica] {
			o.fail("%s has joined the group, but starts as recovering without a disk fault", names[n.replica])
		}
		n.disk.state = emptyDisk
	} else if n.disk.state == emptyDisk && n.machine.GetStatus().LastIndex > 0 {
		n.disk.state = intactDisk // It has durably journaled the epoch start that admits it.
	}
	isNewMember := n.disk.state == emptyDisk && n.disk.hasJoinedNewGroup && n.disk.journal.exists && !n.disk.journal.state.Recovering
	n.processFacts = processFacts{diskID: n.disk.id, diskState: n.disk.state, isNewMember: isNewMember, applied: o.histories[historyKey{}]}
	o.processes[n.id] = &n.processFacts
}

func (o *oracle) observeNewGroup(n *node) {
	n.disk.hasJoinedNewGroup = true
	o.hasForgottenCreation = o.hasForgottenCreation || n.generation > 0
}

func (o *oracle) observeCommand(command *replication.RestoreCommand) {
	o.flags.AssumeLost, o.flags.FromParts = o.flags.AssumeLost|command.AssumeLost, o.flags.FromParts || command.FromParts
	if command.KeptHistory != 0 {
		o.flags.AssumeLost |= manifest.AllReplicas &^ command.KeptHistory
	}
}

func (o *oracle) observeFullRead(p *process) {
	p.readDamage, p.readFaultCount = o.registry.damage, o.registry.faultCount
	p.readHistory, p.partialImage = nil, nil
	if o.limits.MaxEagerCheckpointBytes > 0 {
		if image := o.readImage(); image.Problem == nil && image.Head.IsPartial {
			p.partialImage = image
			o.recordCoverage("partial checkpoint read")
		}
	}
	if o.flags.FromParts {
		if image := o.readImage(); image.Problem == nil && !image.Head.IsPartial {
			p.readHistory = o.positions[image.Head.Last.Position]
		}
	}
}

// observeProposals returns the histories that end with the entries of transaction, which p is about to send.
func (o *oracle) observeProposals(p *process, transaction *registry.Transaction) (proposed []*history) {
	for _, put := range transaction.Puts {
		if !strings.HasPrefix(put.Key, "log/") {
			continue
		}
		var values [][]byte
		err := manifest.DecodeValue(put.Value, &values)
		entries, decodeError := manifest.DecodeEntries(values)
		if err != nil || decodeError != nil {
			o.fail("key %s does not decode: %v %v", put.Key, err, decodeError)
		}
		for _, entry := range entries {
			key := historyKey{entry.Position.Index, entry.Head().Hash}
			if o.histories[key] == nil {
				o.histories[key] = o.createHistory(p, entry)
			}
			proposed = append(proposed, o.histories[key])
		}
	}
	return proposed
}

func (o *oracle) createHistory(p *process, entry *manifest.Entry) *history {
	index := entry.Position.Index
	if insert := entry.Insert; insert != nil && len(insert.Parts) > 0 {
		if count := o.stagedCopyCounts[manifest.Ticket{Epoch: entry.Position.Epoch, Sequence: insert.TicketSequence}]; count < 2 {
			o.fail("entry %s is proposed with %d staged copies", entry.Position, count)
		}
	}
	parentKey := historyKey{index - 1, entry.PreviousHash}
	if o.histories[parentKey] == nil {
		if !o.flags.FromParts {
			o.fail("entry %s follows no known history, without --from-parts", entry.Position)
		}
		o.histories[parentKey] = &history{head: manifest.Head{Position: manifest.Position{Index: index - 1}}}
	}
	parent := o.histories[parentKey]
	h := &history{parent: parent, entry: entry, head: entry.Head(), forkIndex: parent.forkIndex}
	if parent.isDerivedFromParts() {
		o.rebuiltEpoch = max(o.rebuiltEpoch, entry.Position.Epoch)
		h.registryHistory = p.readHistory
	}
	h.isBeforeStart = !o.catalog.committed.tables[o.shard-1].IsStarted
	if entry.EpochStart != nil {
		counts := o.countReportedStates(h)
		h.hasTwoOldDisks = counts[intactDisk] == 1 && counts[oldDisk] == 2
	}
	damage := p.readDamage
	if entry.EpochStart != nil && p.partialImage != nil && o.mayGiveUpPartialRegistry(h, p.partialImage) {
		damage.isVisible = true
	}
	if entry.EpochStart != nil && o.mayLoseEntries(h, damage) {
		h.forkIndex = index
	}
	return h
}

// mayGiveUpPartialRegistry reports whether start may treat image as damaged. It models step 3 of "Evidence" in docs/protocol.md: a registry with
// a partial checkpoint counts as damaged, unless its log continues the newest journal. That needs an operator's flag, and that no reporter has an intact disk.
func (o *oracle) mayGiveUpPartialRegistry(start *history, image *registry.Image) bool {
	if o.countReportedStates(start)[intactDisk] > 0 {
		return false
	}
	if start.parent.isDerivedFromParts() {
		return true
	}
	head, adopted := o.positions[image.Head.Last.Position], start.parent
	isContinued := adopted.getIndex() >= image.Base.Position.Index && head.contains(adopted)
	return start.entry.EpochStart.AssumedLost != 0 && !isContinued
}

// countReportedStates counts the reporters of the epoch that start begins, by the state of their disks.
func (o *oracle) countReportedStates(start *history) (counts [oldDisk + 1]int) {
	for replica, id := range start.entry.EpochStart.Processes {
		if reporter := o.processes[id]; reporter != nil {
			counts[o.getReportedState(reporter, replica, start)]++
		}
	}
	return counts
}

// listReportedJournals returns the history in the durable journal of each reporter of start that has entries, and is not assumed lost.
// It omits a reporter that has crashed since, because its disk can have been replaced.
func (o *oracle) listReportedJournals(start *history) (journals []*history) {
	for replica, n := range o.nodes {
		if epochStart := start.entry.EpochStart; n.process != nil && n.id == epochStart.Processes[replica] && !epochStart.AssumedLost.Has(replica) {
			if journaled := o.positions[n.disk.durableJournal.getLastPosition()]; journaled != nil {
				journals = append(journals, journaled)
			}
		}
	}
	return journals
}

// mayLoseEntries is the fault model of docs/protocol.md. It reports whether the epoch that start begins may lack committed entries.
// Each exception needs a damaged registry and at most one intact disk, and none gives up a reported journal that continues the adopted history.
func (o *oracle) mayLoseEntries(start *history, damage registryDamage) bool {
	counts, journals := o.countReportedStates(start), o.listReportedJournals(start)
	reportCount, assumedLost := counts[intactDisk]+counts[emptyDisk]+counts[oldDisk], start.entry.EpochStart.AssumedLost
	continuesAdopted := func(journaled *history) bool { return journaled != start.parent && journaled.contains(start.parent) }
	switch {
	case counts[intactDisk] >= 2 || damage == registryDamage{} || slices.ContainsFunc(journals, continuesAdopted):
		return false
	case assumedLost != 0: // --assume-lost gives up what only the named replicas have.
		return assumedLost&^o.flags.AssumeLost == 0
	case start.parent.isDerivedFromParts(): // --from-parts, after the loss of all three journals.
		return reportCount == replicaCount && journals == nil
	case damage.isSilent && o.flags.FromParts && reportCount == replicaCount && counts[intactDisk] == 0 && journals == nil:
		return true // The same, if it adopts a registry that looks untouched.
	}
	// The first excluded combination: old copies of two disks, while the third replica is behind. That equals a restart after a wipe.
	// A disk that was erased before the catalog recorded the start of the group, and that then joined it, is only behind.
	hasNewMember := slices.ContainsFunc(start.entry.EpochStart.Processes[:], func(id manifest.ProcessID) bool { return o.processes[id] != nil && o.processes[id].isNewMember })
	return reportCount == replicaCount && (counts[emptyDisk] == 0 || counts[oldDisk] == 2 && hasNewMember)
}

// getReportedState returns the state of the disk with which reporter took part in start. A disk that the adopted
// history has replaced is as recognizable as an empty one.
func (o *oracle) getReportedState(reporter *processFacts, replica int, start *history) diskState {
	if reporter.diskState == intactDisk || reporter.isVerified && start.head.Position.Epoch > reporter.verifiedAfter {
		return intactDisk
	}
	for h := start.parent; h.entry != nil; h = h.parent {
		if earlier := h.entry.EpochStart; earlier != nil && !slices.Contains(earlier.Processes[:], 0) {
			if o.processes[earlier.Processes[replica]].diskID != reporter.diskID {
				return emptyDisk
			}
			break
		} else if earlier != nil && earlier.AssumedLost != 0 && earlier.Processes[replica] != 0 {
			break
		}
	}
	return reporter.diskState
}

func (o *oracle) observeLogged(logged []*history) {
	for _, h := range logged {
		if earlier := o.positions[h.head.Position]; earlier != nil && earlier != h {
			o.fail("two entries were logged at position %s", h)
		}
		o.positions[h.head.Position] = h
		if h.entry.Insert == nil {
			continue
		}
		for _, part := range h.entry.Insert.Parts {
			for _, record := range o.contents[part.AttemptIDSum] {
				record.isLogged = true
				o.checkRefusal(record.share)
			}
		}
	}
}

func (o *oracle) observeJournalWrite(n *node, write *replication.JournalWrite) {
	n.highestPromised = max(n.highestPromised, write.State.Promised)
	for _, entry := range write.Entries {
		if o.positions[entry.Position] == nil {
			o.fail("%s journals entry %s, which has never been in the registry", names[n.replica], entry.Position)
		}
	}
}

// observeEpoch checks that the history which leader has adopted is not behind what is committed.
func (o *oracle) observeEpoch(leader *node) {
	if start := o.positions[leader.machine.GetVoteReport().Last]; start.isLaterThan(o.final) && !o.maySupersede(start, o.final) {
		o.fail("epoch %s adopts position %s, but %s is final", start.head.Position.Epoch, start.parent, o.final)
	}
}

func (o *oracle) maySupersede(later, earlier *history) bool {
	if earlier.getIndex() == 0 {
		return true // Not even a history from part files can lack an entry of the empty one.
	}
	hasNoInsert := earlier.model.clock.Count == 0 && !earlier.model.hasAdoptedParts && earlier.isBeforeStart
	return later.maySupersede(earlier) || o.hasForgottenCreation && hasNoInsert || later.mayReplaceEmptyFork(earlier)
}

func (o *oracle) observeVerification(n *node) {
	report := n.machine.GetVoteReport()
	if report.State != replication.Verified {
		return
	}
	if !n.isVerified {
		n.isVerified, n.verifiedAfter = true, report.Promised
	}
	// The replacement disk of a new group is verified at once, but has rejoined only when it has applied an entry.
	if n.generation == 0 || report.Applied.Index > 0 {
		n.disk.state = intactDisk
	}
}

// observeApplied follows each event of n.
func (o *oracle) observeApplied(n *node) {
	if !n.isVerified || n.disk.state != intactDisk {
		o.observeVerification(n)
	}
	if journal := &n.disk.durableJournal; journal.exists && !journal.state.Recovering {
		o.hasJoined[n.replica] = true
	}
	state := n.machine.Manifest()
	if state.Head.Hash == n.applied.head.Hash && state.Index() == n.applied.getIndex() {
		return
	}
	n.applied = o.histories[historyKey{state.Index(), state.Head.Hash}]
	if n.applied.entry == nil && n.applied.model == nil {
		n.applied.head, n.applied.model = state.Head, o.createRebuiltModel(state)
	}
	o.commitHistory(n, n.applied)
}

// commitHistory checks that all replicas apply one sequence of entries, unless the fault model allows a fork.
func (o *oracle) commitHistory(n *node, h *history) {
	if h.model != nil {
		return
	}
	o.computeModel(h)
	later, earlier := h, o.final
	if earlier.isLaterThan(later) {
		later, earlier = earlier, later
	}
	if !o.maySupersede(later, earlier) {
		o.fail("%s has applied %s, but %s is final", names[n.replica], h, o.final)
	}
	if !later.contains(earlier) {
		o.log("the history forks: %s supersedes %s", later, earlier)
		o.recordCoverage("fork")
		if o.hasForked {
			o.recordCoverage("repeated fork")
		}
		o.hasForked = true
		o.hasReplacedFork = o.hasReplacedFork || earlier.forkIndex > 0 && !later.contains(earlier.getAncestor(earlier.forkIndex))
	}
	o.final = later
}

func (o *oracle) computeModel(h *history) {
	if h.model == nil {
		o.computeModel(h.parent)
		h.model = o.applyEntry(h.parent.model, h.entry)
	}
}

// getAgreedTime returns the latest time that two wall clocks have shown.
func (o *oracle) getAgreedTime() time.Duration {
	times := o.latestTimes
	for replica, n := range o.nodes {
		times[replica] = max(times[replica], o.now+n.clockOffset)
	}
	slices.Sort(times[:])
	return times[1]
}

func (o *oracle) observeQuarantine(n *node, file inventory.File) {
	o.log("%s quarantines %s", names[n.replica], file.FileName())
	if !o.hasForked && !n.applied.hasVoidAround(file.GetRange()) {
		o.fail("%s quarantines %s, although the history has not forked", names[n.replica], file.FileName())
	}
}

// checkConfirmedRead checks the position of a read that began after acknowledged and completedVersion were known.
func (o *oracle) checkConfirmedRead(confirmed, acknowledged *history, completedVersion uint64) {
	o.recordCoverage("confirmed read")
	if !o.maySupersede(confirmed, acknowledged) {
		o.fail("a confirmed read is at %s, but %s was acknowledged before it", confirmed, acknowledged)
	}
	if m := confirmed.model; m.clock.Count > 0 || m.isRebuilt { // A group that has never had rows is right at any version.
		o.checkVersion("a confirmed read", confirmed, m.version, completedVersion)
	}
}

func (o *oracle) checkVersion(subject string, h *history, version, completedVersion uint64) {
	// Nodes that a forced generation has left behind can still confirm their own branch of the catalog.
	isAbandoned := version <= o.catalog.loss.lastVersion && o.catalog.loss.firstVersion < completedVersion
	if version >= completedVersion || isAbandoned {
		return
	}
	o.fail("%s is at table version %d, but version %d was complete before it", subject, version, completedVersion)
}

// checkRead checks that the snapshot of n, stale or not, has exactly the visible rows of its history up to its index.
func (o *oracle) checkRead(n *node) {
	if !n.isRunning() || n.applied.model.version == 0 {
		return
	}
	index, err := n.machine.GetReadableIndex()
	files := n.listAttachedFiles(index)
	contents, isWhole := n.readFiles(files)
	if err != nil || !isWhole {
		return
	}
	o.recordCoverage("read")
	o.checkBackup(n)
	o.checkDeletedRows(n, files, contents)
	// Attempt IDs are random, so equal sums mean equal sets.
	var servedCount int
	var servedSum uint64
	for _, records := range contents {
		servedCount, servedSum = servedCount+len(records), servedSum+describePart(records).AttemptIDSum
	}
	// The first model excludes a mixed state, and the second any rows whose removal n has applied.
	for _, expected := range slices.Compact([]*model{n.applied.getAncestor(index).model, n.applied.model}) {
		expectedCount, expectedSum := 0, uint64(0)
		for s := range expected.iterateShares {
			if s.index <= index && !expected.isDetached(s) {
				expectedCount, expectedSum = expectedCount+1, expectedSum+s.attemptID
			}
		}
		if servedSum != expectedSum {
			o.fail("%s serves other rows than its history %s has at index %d: %d row sets, expected %d",
				names[n.replica], n.applied, index, servedCount, expectedCount)
		}
	}
}
