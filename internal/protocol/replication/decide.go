package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// Source is where an adopted history comes from.
type Source uint8

// The sources.
const (
	FromJournal  Source = iota // The registry is republished from the journal of Decision.Replica.
	FromRegistry               // The registry is current.
	FromParts                  // Every journal is lost, and the registry too.
	FromNothing                // The group starts empty.
)

// JournalsLostReason begins the BlockingReason of a group of which no replica has a journal.
const JournalsLostReason = "every journal is lost"

// Evidence is the input of Decide.
type Evidence struct {
	Reports        [replicaCount]*Report // Nil for a replica that has not answered.
	Names          [replicaCount]string
	Image          *registry.Image
	Command        *RestoreCommand // Nil without an operator's command.
	ManualRestore  bool
	IsStarted      bool // See manifest.Table.
	IsEtcdExternal bool // See topology.Topology.
}

// Decision says which history an epoch change adopts.
type Decision struct {
	// BlockingReason says why no history can be adopted yet. It is empty if one can.
	BlockingReason string
	WaitingFor     manifest.ReplicaSet
	// LacksOnlyReplica says that the registry shows no damage, and that the answer of an absent replica can end the wait.
	LacksOnlyReplica bool
	// RegistryProblem says why the registry is not current. It is empty if it is.
	RegistryProblem string
	Source          Source
	Replica         int // The reporter with the highest position.
	Adopted         manifest.Position
	// Start is the first entry of the new epoch.
	Start      manifest.EpochStart
	CommandIDs []uint64 // The IDs of Evidence.Command.
}

// reporters classifies the replicas that answered.
type reporters struct {
	all manifest.ReplicaSet
	// voters have a journal that nothing shows to be old. An empty, replaced or old disk is no evidence.
	voters               manifest.ReplicaSet
	verified             manifest.ReplicaSet
	isolated             manifest.ReplicaSet // Those of verified that report an isolation.
	hasJournal, hasFiles bool
	hasUnloggedFile      bool // See Evidence.isUnlogged.
}

// Decide chooses the history with the highest position among the reports and the registry, provided that
// they are certain to include every committed entry, or an operator has accepted that they do not. Histories
// are chosen, never united. It is the whole rule: a campaign and a dry run add nothing to it.
func Decide(evidence Evidence) Decision {
	evidence.Image = evidence.maskPartialRegistry()
	if reason := evidence.selectForcedBranch(); reason != "" {
		return Decision{BlockingReason: reason}
	}
	evidence.Reports = maskAbandonedJournal(evidence.Image, evidence.Reports)
	evidence.Image = evidence.maskForeignRegistry()
	evidence.Image = evidence.maskPartialRegistry() // The newest journal can have been masked.
	decision := evidence.findNewestHistory()
	if errors.Is(evidence.Image.Problem, manifest.ErrUnknownVersion) {
		decision.BlockingReason = decision.RegistryProblem
		return decision
	}
	command := cmp.Or(evidence.Command, &RestoreCommand{})
	decision.CommandIDs = command.IDs
	replicas := evidence.classifyReporters(decision.Start.Disks)
	if evidence.mayHaveMissedReplacement(decision, replicas) {
		replicas.verified = 0
	}
	assumedLost := command.AssumeLost &^ replicas.voters
	hasAllReports := replicas.all|assumedLost == manifest.AllReplicas && replicas.all.Len() >= quorumSize
	isRegistryComplete := decision.RegistryProblem == "" && evidence.Image.IsUntouched && !replicas.hasUnloggedFile
	rollbackRisk := evidence.describeRollbackRisk(replicas)
	switch {
	case replicas.verified.Len() >= quorumSize:
	case !command.AdoptRegistry && evidence.isRegistryAmbiguous(decision.Adopted):
		decision.WaitingFor = cmp.Or(manifest.AllReplicas&^replicas.all, manifest.AllReplicas)
		decision.BlockingReason = fmt.Sprintf("%s: its head is at %s, and the newest journal ends at %s; "+
			"`lodestone restore --adopt-registry` replaces the history of the disks with that of the registry",
			AmbiguousRegistryReason, evidence.Image.Head.Last.Position, decision.Adopted)
		return decision
	case isRegistryComplete && rollbackRisk == "" && (replicas.voters.Len() >= quorumSize || hasAllReports):
	// An empty or old disk can have been one of two holders, and nothing shows that the other one is not an old copy too.
	case replicas.voters == manifest.AllReplicas:
	case hasAllReports && (assumedLost != 0 && (replicas.voters|assumedLost).Len() >= quorumSize || !replicas.hasJournal):
	// The only voter has missed the group's start. Its empty journal says no more than a lost one.
	case hasAllReports && replicas.voters.Len() == 1 && decision.Adopted.Index == 0 && (evidence.IsStarted || replicas.hasFiles):
		replicas.hasJournal = false
	default:
		decision.WaitingFor = cmp.Or(manifest.AllReplicas&^replicas.all&^assumedLost, manifest.AllReplicas&^replicas.voters)
		decision.BlockingReason = evidence.describeInsufficientReports(decision, replicas, rollbackRisk)
		decision.LacksOnlyReplica = decision.RegistryProblem == "" && evidence.Image.IsUntouched && !hasAllReports
		return decision
	}
	isLogMissing := decision.Adopted.Index == 0 && evidence.IsStarted && replicas.verified.Len() < quorumSize
	switch {
	case !replicas.hasJournal:
		evidence.decideWithoutJournals(&decision, command, isRegistryComplete, replicas.hasFiles)
	case decision.RegistryProblem == "":
		decision.Source, decision.Adopted = FromRegistry, evidence.Image.Head.Last.Position
	case decision.Adopted.Index == 0 && replicas.hasFiles:
		evidence.decideWithoutJournals(&decision, command, false, true)
	case isLogMissing && command.AssumeLost == 0:
		decision.WaitingFor = cmp.Or(manifest.AllReplicas&^replicas.voters, manifest.AllReplicas)
		decision.BlockingReason = decision.RegistryProblem + ", and no disk has the log that the catalog records as started: one is an old copy"
	case isLogMissing: // The flag gives up that log even if it names only voters.
		decision.Source, assumedLost = FromNothing, cmp.Or(assumedLost, command.AssumeLost)
	case decision.Adopted.Index == 0:
		decision.Source = FromNothing
	case evidence.ManualRestore && evidence.Command == nil:
		decision.BlockingReason = decision.RegistryProblem + ", and restore is manual: run `lodestone restore` or SYSTEM RESTORE REPLICA"
	}
	start := &decision.Start
	start.Processes, start.AssumedLost, start.IsUncertain = getProcesses(evidence.Reports), assumedLost, replicas.verified.Len() < quorumSize
	start.IsForced = assumedLost != 0
	for replica, report := range evidence.Reports {
		if report != nil && (hasAllReports || replicas.voters.Has(replica)) {
			start.Disks[replica] = report.DiskID
		}
	}
	return decision
}

// maskAbandonedJournal returns reports, in which a replica has an empty disk if it is ahead of all others and of the registry,
// but lacks a forced epoch that another has applied. Fast clocks have then given the abandoned branch the higher epoch.
func maskAbandonedJournal(image *registry.Image, reports [replicaCount]*Report) [replicaCount]*Report {
	for replica, report := range reports {
		if report == nil || image.IsUntouched && report.Last.Compare(image.Head.Last.Position) <= 0 {
			continue
		}
		isAhead, hasOtherJournal, lacksForcedEpoch, verifiedCount := true, false, false, 0
		for index, other := range reports {
			if other == nil || index == replica {
				continue
			}
			isAhead = isAhead && report.Last.Epoch > other.Last.Epoch
			hasOtherJournal = hasOtherJournal || other.Last.Index > 0
			// A group that has not started can begin again without a flag, and so leave a forced epoch without rows behind.
			mayHaveRows := other.HasInserts || other.HasFiles
			lacksForcedEpoch = lacksForcedEpoch || mayHaveRows && other.ForcedIn > report.ForcedIn && other.Applied.Epoch >= other.ForcedIn
			if other.State == Verified && other.ForcedIn != report.ForcedIn {
				verifiedCount++
			}
		}
		// Two verified replicas have every committed entry, even if the third has a higher forced epoch.
		// Those of a new group can be verified without any entry, and then have no branch to keep.
		if isAhead && hasOtherJournal && (lacksForcedEpoch || verifiedCount == quorumSize) {
			reports[replica] = &Report{Process: report.Process, DiskID: report.DiskID, HasFiles: report.HasFiles}
			break
		}
	}
	return reports
}

// findNewestHistory compares the positions of the reports and the registry.
func (e *Evidence) findNewestHistory() Decision {
	decision := Decision{Replica: -1}
	for replica, report := range e.Reports {
		if report != nil && (decision.Replica < 0 || report.Last.Compare(decision.Adopted) > 0) {
			decision.Replica, decision.Adopted, decision.Start.Disks = replica, report.Last, report.Disks
		}
	}
	switch head := e.Image.Head.Last.Position; {
	case e.Image.Problem != nil:
		decision.RegistryProblem = e.Image.Problem.Error()
	case decision.Adopted.Compare(head) > 0:
		decision.RegistryProblem = fmt.Sprintf("the registry is stale: its head is at %s, but %s has journaled %s",
			head, e.Names[decision.Replica], decision.Adopted)
	default:
		decision.Start.Disks = e.Image.Disks
	}
	return decision
}

func (e *Evidence) classifyReporters(disks manifest.Disks) (replicas reporters) {
	for replica, report := range e.Reports {
		if report == nil {
			continue
		}
		isOldDisk := disks.IsReplaced(replica, report.DiskID) || report.Last.Compare(e.Image.Records[e.Names[replica]].Applied) < 0
		if e.isUnlogged(report.NewestFile) {
			isOldDisk, replicas.hasUnloggedFile = true, true
		}
		replicas.all = replicas.all.With(replica)
		if report.State == Verified {
			replicas.verified = replicas.verified.With(replica)
			if report.IsolatedAt != 0 {
				replicas.isolated = replicas.isolated.With(replica)
			}
		}
		if report.State == Verified || report.State == Unverified && !isOldDisk {
			replicas.voters = replicas.voters.With(replica)
		}
		replicas.hasJournal = replicas.hasJournal || replicas.voters != 0 || report.Last.Index > 0
		replicas.hasFiles = replicas.hasFiles || report.HasFiles
	}
	return replicas
}

// isUnlogged reports whether position is after every journal and the registry. Only a committed entry gives a part file
// its position, so such a file proves that they are all old.
func (e *Evidence) isUnlogged(position manifest.Position) bool {
	return (e.Image.Problem != nil || position.Compare(e.Image.Head.Last.Position) > 0) &&
		!slices.ContainsFunc(e.Reports[:], func(report *Report) bool { return report != nil && position.Compare(report.Last) <= 0 })
}

// isRolledBack reports whether votes, which precede the read of image, know of writes that it lacks although its stamp
// matches. etcd then runs on old copies of its data directories.
func isRolledBack(image *registry.Image, votes [replicaCount]*Report) bool {
	head := image.Head.Last.Position
	return image.IsUntouched && slices.ContainsFunc(votes[:], func(vote *Report) bool {
		return vote != nil && (vote.Last.Compare(head) > 0 || vote.NewestFile.Compare(head) > 0 || vote.Promised > image.HighestEpoch)
	})
}

// FormatDamagedDisks returns the part of a BlockingReason that names the replicas which answer, but are no voters.
func FormatDamagedDisks(names []string) string {
	return fmt.Sprintf(" (empty, replaced or old disk: %s)", strings.Join(names, ", "))
}

// describeRollbackRisk returns why a registry whose stamp matches can still be as old as the disks of replicas, or "".
func (e *Evidence) describeRollbackRisk(replicas reporters) string {
	hasObserver := replicas.verified&^replicas.isolated != 0 // A running node that reads etcd notices that the revision has fallen.
	switch {
	case e.Image.MayBeRolledBack:
		return "etcd has restarted or changed its leader since the last write"
	case e.IsEtcdExternal && !hasObserver: // Other clients can hide a snapshot restore from all but such a node.
		return "etcd is external and every replica that answered has restarted or was isolated"
	case e.Image.MayBeReverted && !hasObserver:
		return "the clock of a coordinator has jumped, differs from this node's or is unknown, as after the revert of a virtual machine, " +
			"and every replica that answered has restarted or was isolated"
	}
	return ""
}

func (e *Evidence) describeInsufficientReports(decision Decision, replicas reporters, rollbackRisk string) string {
	reason := "the replicas that answered may lack saved inserts"
	if others := replicas.all &^ replicas.voters; others != 0 {
		reason += FormatDamagedDisks(ListNames(e.Names, others))
	}
	if replicas.isolated != 0 {
		reason += fmt.Sprintf(" (paused or isolated since the last leader: %s)", strings.Join(ListNames(e.Names, replicas.isolated), ", "))
	}
	switch {
	case decision.RegistryProblem != "":
		return decision.RegistryProblem + ", and " + reason
	case !e.Image.IsUntouched:
		return registry.ErrRestored.Error() + ", and " + reason
	case rollbackRisk != "":
		return "the registry can be old, because " + rollbackRisk + ", and " + reason
	}
	return reason
}

// decideWithoutJournals needs an operator even if the registry is complete, because the likeliest cause is that the
// volumes are not mounted.
func (e *Evidence) decideWithoutJournals(decision *Decision, command *RestoreCommand, isRegistryComplete, hasFiles bool) {
	listed := "no registry says what the shard had"
	if state, err := e.Image.GetManifest(); err == nil {
		partCount, rowCount := state.CountParts()
		listed = fmt.Sprintf("the registry lists %d rows in %d parts", rowCount, partCount)
	}
	switch {
	case !hasFiles && !(command.FromParts && command.VoidMissing):
		decision.BlockingReason = fmt.Sprintf("%s and no replica has a part file, while %s: check that the data directories are mounted; "+
			"`lodestone restore --from-parts --void-missing` gives up all rows of the shard", JournalsLostReason, listed)
	case !command.FromParts && isRegistryComplete:
		decision.BlockingReason = fmt.Sprintf("%s, and %s: `lodestone restore --from-parts` adopts it, and gives up nothing "+
			"unless etcd runs on old copies of its data directories", JournalsLostReason, listed)
	case !command.FromParts:
		decision.BlockingReason = JournalsLostReason + ": `lodestone restore --from-parts` adopts the part files; " +
			"it cannot tell whether any are missing"
	case isRegistryComplete:
		decision.Source, decision.Adopted = FromRegistry, e.Image.Head.Last.Position
	default:
		decision.Source, decision.RegistryProblem = FromParts, cmp.Or(decision.RegistryProblem, registry.ErrRestored.Error())
	}
}
