package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

const (
	// recoveryTimeout is how long after the last fault the group may take to be whole and writable.
	recoveryTimeout = time.Minute
	// flagDelay is how long the operator waits before using a flag that can give up rows.
	flagDelay = 4 * time.Second
	// idleTime is how long a converged group is watched for writes.
	idleTime = 6 * time.Second
	// leaderTransferWindow is how long after a commit the leader can start a transfer to the preferred leader.
	leaderTransferWindow = time.Second
)

// converge plays an operator who does only what the documentation asks, and then checks the end state.
func (w *world) converge() {
	w.runFor(3 * time.Second) // The longest delay of a message or a transaction.
	w.convergeCatalog()
	start, isWritable := w.now, map[*group]bool{}
	w.waitUntil(start+recoveryTimeout, func(g *group) string {
		if command := g.chooseFlags(); w.now-start > flagDelay && (command.AssumeLost != 0 || command.FromParts || command.VoidMissing) {
			g.nodes[g.clients.leader].commandRestore(command)
			g.callLeader(&replication.Request{}, func(*node, replication.Reply) {})
		} else if w.isManual {
			pick(w.random, g.nodes[:]...).commandRestore(replication.RestoreCommand{})
		}
		if w.now-start > flagDelay {
			g.passAbandonedVersion()
		}
		if !isWritable[g] {
			g.startInserts([]*insert{g.createInsert()}, w.catalog.committed.version, 2, func(reply replication.Reply) {
				isWritable[g] = isWritable[g] || reply.Outcome == replication.Done
			})
			return "no insert succeeds"
		}
		return g.findDivergence()
	})
	w.attachPartitions()
	w.drainStreams()
	w.releaseTickets()
	w.waitUntil(w.now+convergenceTimeout, func(g *group) string {
		if g.clients.runningCount > 0 {
			return "an insert gets no answer"
		}
		if g.hasQueuedInserts() {
			return "an insert stays queued"
		}
		for _, n := range g.nodes {
			if staged := n.machine.Inventory().ListStagedFiles(); len(staged) > 0 {
				return fmt.Sprintf("%s keeps staged file %s", names[n.replica], staged[0].FileName())
			}
			if files := n.disk.listSalvagedFiles(); files != nil {
				n.deliver(n.process, func() { n.resolveHeldFiles(!w.profile.isScripted || w.allowsSalvageCommand) })
				return fmt.Sprintf("%s has not salvaged %s", names[n.replica], files[0].name)
			}
		}
		return g.findDivergence()
	})
	for _, g := range w.groups {
		g.oracle.checkRows()
		g.checkEqualDeletes()
	}
	w.checkFinalTokens()
	w.checkQueuedInserts()
	w.checkIdleRestore()
}

// convergeCatalog waits until every voter is verified, and has the same copy.
func (w *world) convergeCatalog() {
	if !w.profile.hasVoters {
		return
	}
	start, first := w.now, w.groups[0].nodes[0]
	w.waitUntil(start+recoveryTimeout, func(g *group) string {
		if g != first.group {
			return ""
		}
		problem, previousCommitted := "the catalog does not answer", w.catalog.committed
		var emptyNodes []string // Beside a damaged witness, an operator has to name them.
		first.newCatalogTask().observe(false, func(o consensus.Observation) {
			isBehind := func(report consensus.Report) bool {
				return !report.Acceptor.IsVerified || report.Position.Head != o.History.GetHead()
			}
			problem = ""
			for _, report := range o.Reports {
				if !report.Acceptor.Record.HasCaughtUp && consensus.Decide(o).Witness == consensus.WitnessDamaged {
					emptyNodes = append(emptyNodes, report.Node)
				}
			}
			if err := cmp.Or(o.CheckWritable(), o.CheckDivergence()); err != nil {
				problem = err.Error()
			} else if consensus.Decide(o).Undecided != nil || len(o.Reports) < len(w.listNodes()) || slices.ContainsFunc(o.Reports, isBehind) {
				problem = "a voter is behind"
			}
		})
		if w.runFor(deliveryTime); emptyNodes != nil && !w.profile.manyDisks && w.now-start > flagDelay {
			task := first.newCatalogTask()
			task.options.IsRestore, task.options.AssumedLost = true, emptyNodes
			task.maintain(func() {})
		} else if problem != "" {
			first.restoreCatalog(0, w.profile.manyDisks && w.now-start > flagDelay)
		}
		if w.catalog.committed != previousCommitted && !first.disk.catalog.contains(w.catalog.committed) {
			return cmp.Or(problem, "a catalog entry was committed during the observation")
		}
		return problem
	})
	if !first.disk.catalog.contains(w.catalog.committed) && w.catalog.loss.lastVersion == 0 {
		w.fail("the catalog has lost entry %s without a forced generation", w.catalog.committed.history.GetHead())
	}
	w.catalog.setCommitted(first.disk.catalog)
}

// passAbandonedVersion ends `restore --abandon-ddl` for a group that had no leader when the generation was forced. Only a
// version that an abandoned branch of the catalog has used can need that.
func (g *group) passAbandonedVersion() {
	leader := g.nodes[g.clients.leader]
	if version := leader.machine.Manifest().Version; version > g.catalog.committed.version && g.catalog.loss.isAmbiguous(version) {
		leader.newCatalogTask().compareWithGroup()
	}
}

// chooseFlags returns the flags that the faults so far can make necessary. A group that needs another does not converge.
func (g *group) chooseFlags() replication.RestoreCommand {
	command := replication.RestoreCommand{VoidMissing: g.diskFaultCount > 0 || g.coverage["file with an abandoned delete"] > 0, Choice: keepUnproven}
	var damaged manifest.ReplicaSet
	stateCounts, prevailing := map[replication.State]int{}, g.getPrevailingHistory()
	for replica, n := range g.nodes {
		stateCounts[n.machine.GetStatus().State]++
		// The disk of a replica on an abandoned branch can be unknown to the final history.
		journaled := n.applied
		if g.oracle.flags.AssumeLost != 0 { // The branch may not have committed anything.
			journaled = cmp.Or(g.oracle.positions[n.machine.GetVoteReport().Last], journaled)
		}
		if n.disk.state != intactDisk || !prevailing.contains(journaled) || n.isDiskReplacedByFork(prevailing) {
			damaged = damaged.With(replica)
		}
	}
	// Two verified replicas that were not both isolated, or an untouched registry at etcd's present term, make up for one damaged disk. One that was never written proves nothing.
	image := g.readImage()
	hasProof := stateCounts[replication.Verified] >= 2 && !g.hasIsolatedPair() || g.registry.damage == registryDamage{} && !errors.Is(image.Problem, registry.ErrMissing) && !image.MayBeRolledBack &&
		!g.resemblesClone(image)
	// A replica that has never joined its new table is recovering without any disk fault.
	hasDamagedDisk := damaged != 0 && (g.diskFaultCount > 0 || stateCounts[replication.Recovering] > 0)
	// An erased disk that has caught up with a deposed leader is intact, but the newest journal can name its predecessor.
	hasDamagedDisk = hasDamagedDisk || g.diskFaultCount > 0 && !hasProof && g.findReplacedDisks() != 0
	if damaged.Len() >= 2 && g.diskFaultCount > 0 || hasDamagedDisk && !hasProof {
		command.AssumeLost = damaged | g.findReplacedDisks()
		if damaged.Len() >= 2 {
			command.AssumeLost |= g.findUnjournaledCommit()
		}
		command.FromParts = !slices.ContainsFunc(g.nodes[:], func(n *node) bool { return n.machine.GetStatus().LastIndex > 0 })
	}
	// A forced catalog cannot tell that a shard has never started. The flag gives up nothing there, because nothing was ever logged.
	command.VoidMissing = command.VoidMissing || command.FromParts && g.catalog.loss.lastVersion > 0 && len(g.oracle.positions) == 0
	// Every disk can lack a committed epoch only if both of its holders are damaged.
	command.AdoptRegistry = damaged.Len() >= 2 && g.diskFaultCount > 0
	return g.chooseForcedBranch(command)
}

// hasIsolatedPair reports whether exactly two replicas are verified, and docs/protocol.md counts both as isolated.
// It fails if one reports an isolation for which the schedule has given no cause.
func (g *group) hasIsolatedPair() bool {
	verified := slices.DeleteFunc(slices.Clone(g.nodes[:]), func(n *node) bool { return n.machine.GetStatus().State != replication.Verified })
	isIsolated := func(n *node) bool {
		isReported := n.machine.GetVoteReport().MayLackProcess
		if isReported && !n.mayBeIsolated {
			g.fail("%s reports an isolation, but has had contact throughout", names[n.replica])
		}
		return isReported
	}
	isPair := func(first, second *node) bool {
		return isIsolated(first) && (isIsolated(second) || first.clockOffset-second.clockOffset > replication.IsolationTimeout)
	}
	return len(verified) == 2 && (isPair(verified[0], verified[1]) || isPair(verified[1], verified[0]))
}

// resemblesClone reports whether image has only epoch starts after the epochs of the journals, and lacks the last entries of two journals,
// including the newest. docs/protocol.md says that such a registry counts as wiped.
func (g *group) resemblesClone(image *registry.Image) bool {
	state, err := image.GetManifest()
	if err != nil {
		return false
	}
	lackedCount, newest := 0, manifest.Position{}
	for _, n := range g.nodes {
		last := n.machine.GetVoteReport().Last
		if last.Compare(newest) > 0 {
			newest = last
		}
		if !state.Contains(last) {
			lackedCount++
		}
	}
	isLaterCommit := func(entry *manifest.Entry) bool {
		return entry.Position.Epoch > newest.Epoch && entry.EpochStart == nil
	}
	return lackedCount >= 2 && !state.Contains(newest) && state.Head.Position.Epoch > newest.Epoch && !slices.ContainsFunc(image.Entries, isLaterCommit)
}

// findUnjournaledCommit returns the replicas with a part file of an entry that no journal has. Two followers have committed that entry
// before their leader had synced it, and both have lost their disks.
func (g *group) findUnjournaledCommit() (holders manifest.ReplicaSet) {
	for replica, n := range g.nodes {
		position := n.machine.GetVoteReport().NewestFile
		isJournaled := slices.ContainsFunc(g.nodes[:], func(other *node) bool { return position.Compare(other.machine.GetVoteReport().Last) <= 0 })
		if !isJournaled && g.oracle.positions[position] != nil {
			holders = holders.With(replica)
		}
	}
	return holders
}

// findReplacedDisks returns the replicas that the group waits for, and for which the newest journal names another disk.
func (g *group) findReplacedDisks() (replaced manifest.ReplicaSet) {
	var waitingFor manifest.ReplicaSet
	newest := g.nodes[0].machine.GetVoteReport()
	for _, n := range g.nodes {
		waitingFor |= n.machine.GetStatus().WaitingFor
		if report := n.machine.GetVoteReport(); report.Last.Compare(newest.Last) > 0 {
			newest = report
		}
	}
	for replica, n := range g.nodes {
		if n.confirmReplacedDisk(newest.Disks, g.oracle.positions[newest.Last]) && waitingFor.Has(replica) {
			replaced = replaced.With(replica)
		}
	}
	return replaced
}

// confirmReplacedDisk reports whether disks, which the product has recorded in journaled, names another disk for n.
// It fails unless the simulator has run n on that disk in the last epoch start of all replicas, or in a later one.
// The epoch starts before --from-parts are those of the registry that it replaced.
func (n *node) confirmReplacedDisk(disks manifest.Disks, journaled *history) bool {
	recordedID := disks[n.replica]
	if recordedID == 0 || recordedID == n.disk.id {
		return false
	}
	for h := journaled; h != nil && h.entry != nil; h = cmp.Or(h.registryHistory, h.parent) {
		start := h.entry.EpochStart
		if start == nil || start.Processes[n.replica] == 0 {
			continue
		}
		diskID := n.oracle.processes[start.Processes[n.replica]].diskID
		if diskID == recordedID {
			return true
		}
		if !slices.Contains(start.Processes[:], 0) { // An epoch start of all replicas admits their disks.
			break
		}
	}
	n.fail("history %s names disk %d for %s, which has disk %d, but that was not its last admitted disk", journaled, recordedID, names[n.replica], n.disk.id)
	return false
}

// getPrevailingHistory returns the final history, unless the newest journal has a fork of it that no replica has applied yet.
// An election judges the disks by that journal.
func (g *group) getPrevailingHistory() *history {
	newest := g.oracle.final
	for _, n := range g.nodes {
		if journaled := g.oracle.positions[n.machine.GetVoteReport().Last]; journaled != nil && journaled.isLaterThan(newest) {
			newest = journaled
		}
	}
	if newest.model != nil || newest.contains(g.oracle.final) {
		return g.oracle.final
	}
	return newest
}

// isDiskReplacedByFork reports whether the history has forked, and the last epoch start of prevailing names another disk for n.
// The replica is then recovering until it rejoins, even after it has journaled that history.
func (n *node) isDiskReplacedByFork(prevailing *history) bool {
	hasForked := n.oracle.hasForked || prevailing != n.oracle.final
	for h := prevailing; hasForked && h.entry != nil; h = h.parent {
		if start := h.entry.EpochStart; start != nil {
			return n.confirmReplacedDisk(start.Disks, h)
		}
	}
	return false
}

// attachPartitions ends every detachment, so that held inserts can be replayed.
func (w *world) attachPartitions() {
	w.waitUntil(w.now+recoveryTimeout, func(g *group) string {
		for _, id := range partitions {
			if w.catalog.committed.isDetached(id) {
				g.nodes[0].executeStatement("ALTER TABLE t ATTACH PARTITION " + id)
				return "partition " + id + " is detached"
			}
		}
		if w.hasUndecidedEntry() { // The nodes decide it without a command. It can be a repeated ATTACH.
			return "a catalog entry stays undecided"
		}
		return g.findDivergence()
	})
}

// hasUndecidedEntry reports whether the witness names an entry that can still be committed.
func (w *world) hasUndecidedEntry() bool {
	stored := w.catalog.witness.getKey(witnessKey)
	return consensus.DecodeWitness(registry.StampedValue{Value: stored.value, Stamp: w.getStamp(stored)}, nil).NamesEntryAfter(w.catalog.committed.history)
}

// releaseTickets spares most random schedules the wait for the timeout of abandoned tickets.
func (w *world) releaseTickets() {
	w.isIdle = true
	if w.profile.isScripted || w.chance(0.05) {
		return
	}
	for _, g := range w.groups {
		for _, ticket := range g.clients.abandonedTickets {
			for _, n := range g.nodes {
				n.submit(&replication.Request{Release: &ticket}, ignoreReply)
			}
		}
	}
}

// waitUntil runs the world until getProblem returns the empty string for every group.
func (w *world) waitUntil(deadline time.Duration, getProblem func(*group) string) {
	for {
		isDone := true
		for _, g := range w.groups {
			problem := getProblem(g)
			isDone = isDone && problem == ""
			if problem != "" && w.now > deadline {
				for _, n := range g.nodes {
					g.log("%s: %+v gaps %v", names[n.replica], n.machine.GetStatus(), n.machine.Inventory().ListGaps())
				}
				g.fail("no convergence: %s", problem)
			}
		}
		if isDone {
			return
		}
		w.runFor(time.Second)
	}
}

func (g *group) findDivergence() string {
	for _, n := range g.nodes {
		n.deliver(n.process, n.checkFiles)
		if status := n.machine.GetStatus(); !status.IsInSync || len(n.machine.Inventory().ListGaps()) > 0 || !n.isRunning() {
			return fmt.Sprintf("%s is not in sync: %+v", names[n.replica], status)
		}
		if _, isNeeded := n.machine.FindUnrecordedLoss(); isNeeded {
			return "the catalog has not recorded a loss"
		}
		if problem := n.findUnappliedDelete(); problem != "" {
			return problem
		}
	}
	image := g.readImage()
	published, err := image.GetManifest()
	switch garbage := image.ListGarbage(&image.Layout, names[:]); {
	case err != nil:
		return err.Error()
	case !image.IsUntouched:
		return registry.ErrRestored.Error()
	case len(garbage) > 0:
		return "the registry keeps key " + garbage[0]
	case published.Version != g.catalog.committed.version:
		return "a statement is not logged"
	}
	digest := published.GetDigest()
	for replica, n := range g.nodes {
		state, files := n.machine.Manifest(), n.machine.Inventory()
		record, hasRecord := image.Records[names[replica]]
		_, isWhole := n.readFiles(files.ListFiles())
		fileCount := len(files.ListStagedFiles())
		for _, partition := range state.Partitions {
			fileCount += len(partition.Parts)
		}
		switch {
		case state.Head != published.Head || state.GetDigest() != digest:
			return names[replica] + " differs from the registry"
		case !hasRecord || record.DiskID != n.disk.id || len(record.Gaps) > 0:
			return "the record of " + names[replica] + " does not match its disk"
		case !isWhole || len(n.disk.files) != fileCount:
			return fmt.Sprintf("%s has other files than the expected parts: %s", names[replica], strings.Join(slices.Sorted(maps.Keys(n.disk.files)), " "))
		}
	}
	return ""
}

func (g *group) getLoggedHistory() *history {
	return g.oracle.positions[g.readImage().Head.Last.Position]
}

// findOpenWindow describes the time window for whose end the leader still logs its clock.
func (g *group) findOpenWindow() string {
	if m := g.nodes[0].machine.Manifest(); m.WindowSeconds != 0 && m.InsertClock.Seconds <= m.WindowStartSeconds+m.WindowSeconds {
		return fmt.Sprintf("the window of %d s has not ended", m.WindowSeconds)
	}
	return g.findDivergence()
}

// checkIdleRestore checks that a restore of a healthy group completes, and that only merges and the release of tickets
// write to the registry.
func (w *world) checkIdleRestore() {
	// A slow sync that was requested before the faults stopped runs to its end, and a restore waits for every reachable journal.
	for _, n := range w.listNodes() {
		if remaining := n.syncEndsAt - w.now; remaining > 0 {
			w.runFor(remaining + deliveryTime)
			w.waitUntil(w.now+electionTime, (*group).findDivergence)
		}
	}
	w.waitUntil(w.now+time.Minute, (*group).findOpenWindow)
	for _, g := range w.groups {
		if remaining := g.clients.lastCommitAt + leaderTransferWindow - w.now; remaining > 0 {
			w.runFor(remaining)
			w.waitUntil(w.now+electionTime, (*group).findDivergence)
		}
	}
	// The last entry can have started a checkpoint.
	for revision, deadline := int64(-1), w.now+time.Second; revision != w.etcd.revision && w.now < deadline; w.runFor(deliveryTime) {
		revision = w.etcd.revision
	}
	heads, writeCounts := map[*group]*history{}, map[*group]int{}
	for _, g := range w.groups {
		heads[g], writeCounts[g] = g.getLoggedHistory(), g.registry.writeCount
		for _, n := range g.nodes {
			n.commandRestore(replication.RestoreCommand{})
		}
	}
	w.runFor(idleTime)
	for _, g := range w.groups {
		if !slices.ContainsFunc(g.nodes[:], func(n *node) bool {
			progress, _ := n.machine.GetRestoreProgress()
			return progress.IsRecorded && progress.InsertRefusal == "" && len(progress.Missing)+len(progress.UnderReplicated) == 0
		}) {
			g.fail("the restore of a healthy group does not complete")
		}
		head := g.getLoggedHistory()
		if count := g.registry.writeCount - writeCounts[g]; count > 0 && head == heads[g] {
			g.fail("an idle group has written to the registry %d times", count)
		}
		for ; head != heads[g]; head = head.parent {
			if head.entry.Merge == nil && (head.entry.EpochStart != nil || head.entry.Expire <= head.parent.entry.Expire) {
				g.fail("an idle group has logged entry %s", head)
			}
		}
	}
}
