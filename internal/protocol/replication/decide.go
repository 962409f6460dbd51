package replication

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// Source is where an adopted history comes from.
type Source uint8

// The sources.
const (
	FromJournal  Source = iota // The registry is republished from the journal of Decision.Replica.
	FromRegistry               // The registry is current.
	FromParts                  // Every journal is lost.
	FromNothing                // The group starts empty.
)

// JournalsLostReason is the BlockingReason of a group whose history can only be derived from its part files.
const JournalsLostReason = "every journal is lost: run `lodestone restore --from-parts` to adopt the part files"

// Evidence is the input of Decide.
type Evidence struct {
	Reports [replicaCount]*Report // Nil for a replica that has not answered.
	Names   [replicaCount]string
	Image   *registry.Image
	Command *RestoreCommand // Nil without an operator's command.
	// MayStartEmpty says that the catalog does not record that the group has started.
	MayStartEmpty bool
	ManualRestore bool
}

// Decision says which history an epoch change adopts.
type Decision struct {
	// BlockingReason says why no history can be adopted yet. It is empty if one can.
	BlockingReason string
	WaitingFor     manifest.ReplicaSet
	// RegistryProblem says why the registry is not current. It is empty if it is.
	RegistryProblem string
	Source          Source
	Replica         int // The reporter with the highest position.
	Adopted         manifest.Position
	AssumedLost     manifest.ReplicaSet
}

// reportCounts summarizes the reports.
type reportCounts struct {
	reporters, voters, verified manifest.ReplicaSet
	hasFiles                    bool
}

// Decide chooses the history with the highest position among the reports and the registry, provided that
// the reports are certain to include every committed entry. Histories are chosen, never united.
func Decide(evidence Evidence) Decision {
	decision := Decision{Replica: -1}
	counts := evidence.countReports(&decision)
	image := evidence.Image
	switch {
	case image.Problem != nil:
		decision.RegistryProblem = image.Problem.Error()
	case decision.Adopted.Compare(image.Head.Last.Position) > 0:
		decision.RegistryProblem = fmt.Sprintf("the registry is stale: its head is at %s, but %s has journaled %s",
			image.Head.Last.Position, evidence.Names[decision.Replica], decision.Adopted)
	}
	isCurrent := decision.RegistryProblem == ""
	if evidence.Command != nil {
		decision.AssumedLost = evidence.Command.AssumeLost &^ counts.reporters
	}
	hasJournal := counts.voters != 0 || decision.Adopted.Index > 0
	hasAllReports := counts.reporters|decision.AssumedLost == manifest.AllReplicas && counts.reporters.Len() >= 2

	if !(isCurrent && counts.voters.Len() >= 2 || counts.verified.Len() >= 2 || hasAllReports) {
		decision.WaitingFor = manifest.AllReplicas &^ counts.reporters
		decision.BlockingReason = "the replicas that answered may lack saved inserts"
		if !isCurrent {
			decision.BlockingReason = decision.RegistryProblem + ", and " + decision.BlockingReason
		}
		return decision
	}
	switch {
	case hasJournal && isCurrent:
		decision.Source, decision.Adopted = FromRegistry, image.Head.Last.Position
	case decision.Adopted.Index > 0:
		if evidence.ManualRestore && evidence.Command == nil {
			decision.BlockingReason = decision.RegistryProblem + ", and restore is manual: run `lodestone restore` or SYSTEM RESTORE REPLICA"
		}
	case !counts.hasFiles && (hasJournal || evidence.MayStartEmpty && !evidence.registryHasParts()):
		decision.Source = FromNothing
	case evidence.Command != nil && evidence.Command.FromParts:
		decision.Source = FromParts
	default:
		decision.BlockingReason = JournalsLostReason
	}
	return decision
}

func (e *Evidence) countReports(decision *Decision) (counts reportCounts) {
	for replica, report := range e.Reports {
		if report == nil {
			continue
		}
		if decision.Replica < 0 || report.Last.Compare(decision.Adopted) > 0 {
			decision.Replica, decision.Adopted = replica, report.Last
		}
		counts.reporters = counts.reporters.With(replica)
		counts.hasFiles = counts.hasFiles || report.HasFiles
		// A journal that is behind what the registry recorded for it is an old copy.
		isOldCopy := report.State == Unverified && report.Last.Compare(e.Image.Records[e.Names[replica]].Applied) < 0
		if report.State != Recovering && !isOldCopy {
			counts.voters = counts.voters.With(replica)
		}
		if report.State == Verified {
			counts.verified = counts.verified.With(replica)
		}
	}
	return counts
}

func (e *Evidence) registryHasParts() bool {
	state, err := e.Image.GetManifest()
	if err != nil {
		return false
	}
	partCount, _ := state.CountParts()
	return partCount > 0
}
