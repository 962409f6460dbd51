package simulation

import (
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	// commandLifetime is how long an operator's command runs.
	commandLifetime     = 2500 * time.Millisecond
	restorePollInterval = 200 * time.Millisecond
)

// commandRandomRestore runs a restore with flags that the profile allows, whether or not the group needs them.
func (n *node) commandRandomRestore() {
	command := replication.RestoreCommand{FromParts: n.profile.loseJournals && n.oracle.flags.FromParts}
	command.VoidMissing = (n.profile.manyDisks || n.profile.loseRows) && n.chance(0.5)
	command.Choice.KeepsOthers = command.VoidMissing || command.FromParts
	if n.profile.assumeLost {
		command.AssumeLost = manifest.ReplicaSet(0).With(n.random.IntN(replicaCount))
	}
	n.commandRestore(command)
}

// findUndecidedLeader returns the leader that waits for a decision about unproven parts, or nil.
func (g *group) findUndecidedLeader() *node {
	for _, n := range g.nodes {
		if n.isRunning() && n.machine.ListUnproven() != nil {
			return n
		}
	}
	return nil
}

// decideAfterDelay runs, after some calls, the command that the status of a waiting leader names.
func (g *group) decideAfterDelay() {
	if leader := g.findUndecidedLeader(); leader != nil && !g.isChoiceScripted && g.chance(0.2) {
		g.recordCoverage("unproven parts")
		choice := keepUnproven
		if !g.profile.isScripted && g.chance(0.3) {
			g.recordCoverage("omitted parts")
			choice.OmittedPartitions = []string{pick(g.random, leader.machine.ListUnproven()...).Partition}
		}
		leader.commandRestore(replication.RestoreCommand{Choice: choice})
	}
}

// chooseForcedBranch makes command keep the newest of the journals that the status offers, if it asks to choose between two
// forced restores. Their clocks are correct in a random schedule.
func (g *group) chooseForcedBranch(command replication.RestoreCommand) replication.RestoreCommand {
	offered := slices.DeleteFunc(slices.Clone(g.nodes[:]), func(candidate *node) bool {
		return !slices.ContainsFunc(g.nodes[:], func(n *node) bool {
			return strings.Contains(n.machine.GetStatus().Reason, "--keep-history "+names[candidate.replica]+"`")
		})
	})
	if len(offered) > 0 {
		g.recordCoverage("choice of a forced branch")
		newest := slices.MaxFunc(offered, func(a, b *node) int { return a.machine.GetVoteReport().Last.Compare(b.machine.GetVoteReport().Last) })
		command.KeptHistory = manifest.ReplicaSet(0).With(newest.replica)
	}
	return command
}

// restoreRun performs the I/O of an operator's command at one replica.
type restoreRun struct {
	*node
	owner    *process
	command  *replication.RestoreCommand
	deadline time.Duration
}

func (n *node) commandRestore(command replication.RestoreCommand) {
	r := &restoreRun{node: n, owner: n.process, command: &command, deadline: n.now + commandLifetime}
	n.log("restore command at %s: %+v", names[n.replica], command)
	n.oracle.observeCommand(r.command)
	n.deliver(r.owner, func() {
		n.lastCommand = r.command
		n.machine.SetRestoreCommand(r.command)
		n.enqueueEvent(r.owner, commandLifetime, func() {
			if n.lastCommand == r.command {
				n.machine.SetRestoreCommand(nil)
			}
		})
		r.verify()
		n.restoreCatalog(command.AssumeLost, false)
	})
}

func (r *restoreRun) continueWith(next func()) {
	if r.now < r.deadline && r.command.VoidMissing {
		r.enqueueEvent(r.owner, r.randomDuration(2*restorePollInterval), next)
	}
}

func (r *restoreRun) verify() {
	r.submit(&replication.Request{Verify: true}, func(reply replication.Reply) {
		if reply.Outcome == replication.Done {
			r.continueWith(r.waitForReconciliation)
		} else {
			r.continueWith(r.verify)
		}
	})
}

func (r *restoreRun) waitForReconciliation() {
	switch progress, isLeader := r.machine.GetRestoreProgress(); {
	case !isLeader:
		r.continueWith(r.verify)
	case progress.IsRecorded && len(progress.Missing) > 0:
		r.findLosses(progress.Unreachable)
	default:
		r.continueWith(r.waitForReconciliation)
	}
}

// findLosses lists the files of each replica at another time.
func (r *restoreRun) findLosses(unreachable manifest.ReplicaSet) {
	state, pendingCount := r.machine.Manifest().Clone(), replicaCount
	var files []inventory.File
	var staged []inventory.StagedFile
	for _, source := range r.nodes {
		r.schedule(r.getLatency(), func() {
			if source.isRunning() && r.isReachable(source) {
				files = append(files, source.listEvidence()...)
				staged = append(staged, source.machine.Inventory().ListPendingStagedFiles(source.machine.Manifest())...)
			} else if !unreachable.Has(source.replica) {
				return
			}
			if pendingCount--; pendingCount == 0 {
				r.enqueueEvent(r.owner, r.getLatency(), func() { r.voidLosses(state, inventory.FindLosses(state, files, staged)) })
			}
		})
	}
}

// listEvidence extracts the missing rows that n has, and then returns its files.
func (n *node) listEvidence() []inventory.File {
	files := n.machine.Inventory()
	n.deliver(n.process, func() {
		for _, part := range slices.Collect(files.IterateMissing) {
			n.extractMissing(files.GetRequestedRange(n.machine.Manifest(), part), func(file inventory.File, records []insertRecord) {
				n.addFile(n.process, file, records)
			})
		}
	})
	return slices.DeleteFunc(files.ListFiles(), func(file inventory.File) bool {
		return n.disk.files[file.FileName()] == nil || slices.Contains(files.ListOrphans(file.Partition), file)
	})
}

func (r *restoreRun) voidLosses(state *manifest.Manifest, losses []inventory.Loss) {
	voids := inventory.PlanVoid(losses)
	if _, isDecided := r.command.Choice.Apply(inventory.ListPartialAfterVoid(state, losses)); voids == nil || !isDecided {
		r.continueWith(r.waitForReconciliation)
		return
	}
	r.submit(&replication.Request{Void: voids}, func(reply replication.Reply) {
		if reply.HasEffect {
			r.oracle.checkVoid(losses[:len(voids)], r.oracle.positions[reply.Position])
		}
		r.continueWith(r.verify)
	})
}

// checkVoid checks that the last entry of voided has removed as many rows as the operator was told.
func (o *oracle) checkVoid(reported []inventory.Loss, voided *history) {
	var reportedCount, removedCount uint64
	for _, loss := range reported {
		reportedCount += loss.LostRowCount
	}
	for s := range voided.parent.model.iterateShares {
		removedCount += s.rowCount
	}
	for s := range voided.model.iterateShares {
		removedCount -= s.rowCount
	}
	if removedCount != reportedCount {
		o.fail("the void at %s reports %d lost rows, and has removed %d", voided, reportedCount, removedCount)
	}
}
