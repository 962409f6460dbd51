package replication

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// Only a clock orders the epochs of two forced restores that did not know of each other, so an operator chooses between their histories.

// ForcedBranchesReason begins the BlockingReason of a group whose journals continue two such restores.
const ForcedBranchesReason = "two forced restores did not know of each other"

// maxForcedAncestors bounds Report.ForcedAncestors. An older epoch counts as one of another branch.
const maxForcedAncestors = 256

// listForcedAncestors returns the last epochs up to forcedIn of the history that has state and then entries.
func listForcedAncestors(state *manifest.Manifest, entries []*manifest.Entry, forcedIn manifest.Epoch) (epochs []manifest.Epoch) {
	if forcedIn == 0 {
		return nil
	}
	for _, start := range state.Epochs {
		epochs = append(epochs, start.Epoch)
	}
	for _, entry := range entries {
		if entry.EpochStart != nil {
			epochs = append(epochs, entry.Position.Epoch)
		}
	}
	epochs = slices.DeleteFunc(epochs, func(epoch manifest.Epoch) bool { return epoch > forcedIn })
	return epochs[max(len(epochs)-maxForcedAncestors, 0):]
}

// hasForcedBranch reports whether r, which can be nil, has applied a forced epoch to a history that can have rows.
func (r *Report) hasForcedBranch() bool {
	return r != nil && r.ForcedAncestors != nil && r.Applied.Epoch >= r.ForcedIn && (r.HasInserts || r.HasFiles)
}

// isUnorderedWith reports whether both have a forced epoch, and neither descends from that of the other.
func (r *Report) isUnorderedWith(other *Report) bool {
	return r.hasForcedBranch() && other.hasForcedBranch() &&
		!slices.Contains(r.ForcedAncestors, other.ForcedIn) && !slices.Contains(other.ForcedAncestors, r.ForcedIn)
}

// findUnordered returns the replicas whose journals have no order with the history of report.
func (e *Evidence) findUnordered(report *Report) (replicas manifest.ReplicaSet) {
	for replica, other := range e.Reports {
		if report.isUnorderedWith(other) {
			replicas = replicas.With(replica)
		}
	}
	return replicas
}

// findAbandoned returns the replicas whose journals the choice of kept gives up. Besides the unordered ones, those are all
// that lack its forced epoch and would prevail by their position, such as one that has not applied the other forced epoch.
func (e *Evidence) findAbandoned(kept *Report) manifest.ReplicaSet {
	replicas := e.findUnordered(kept)
	for replica, other := range e.Reports {
		if other != nil && other.Last.Compare(kept.Last) > 0 && other.ForcedIn != kept.ForcedIn && !slices.Contains(other.ForcedAncestors, kept.ForcedIn) {
			replicas = replicas.With(replica)
		}
	}
	return replicas
}

// selectForcedBranch removes the journals, and the registry, of the branches that Command.KeptHistory gives up, and assumes
// their replicas lost. It returns a BlockingReason if that does not leave exactly one branch.
func (e *Evidence) selectForcedBranch() (blockingReason string) {
	var unordered, abandoned manifest.ReplicaSet
	for _, report := range e.Reports {
		unordered |= e.findUnordered(report)
	}
	if unordered == 0 || e.isLastBranchKnown() {
		return ""
	}
	command := *cmp.Or(e.Command, &RestoreCommand{})
	var kept *Report
	for replica, report := range e.Reports {
		if (unordered & command.KeptHistory).Has(replica) {
			kept, abandoned = report, abandoned|e.findAbandoned(report)
		}
	}
	if kept == nil || abandoned&command.KeptHistory != 0 {
		return e.describeForcedBranches(unordered)
	}
	command.AssumeLost |= abandoned
	e.Command = &command
	for replica, report := range e.Reports {
		if abandoned.Has(replica) {
			e.Reports[replica] = &Report{Process: report.Process, DiskID: report.DiskID, HasFiles: report.HasFiles}
		}
	}
	if state, err := e.Image.GetManifest(); err == nil && !slices.Contains(listForcedAncestors(state, nil, kept.ForcedIn), kept.ForcedIn) {
		e.Image = &registry.Image{Problem: fmt.Errorf("the registry lacks the forced epoch %s", kept.ForcedIn)}
	}
	return ""
}

// isLastBranchKnown reports whether two verified replicas, or a registry that cannot be old, show which branch was written last.
func (e *Evidence) isLastBranchKnown() bool {
	return e.hasQuorum(func(report *Report) bool { return report.State == Verified && report.Last.Index > 0 }) ||
		e.Image.IsUntouched && !e.Image.MayBeRolledBack && !e.Image.MayBeReverted && e.findNewestHistory().RegistryProblem == ""
}

func (e *Evidence) describeForcedBranches(unordered manifest.ReplicaSet) string {
	var choices []string
	for replica, report := range e.Reports {
		if unordered.Has(replica) {
			choices = append(choices, fmt.Sprintf("`lodestone restore --keep-history %s` continues at %s, and gives up the history of %s",
				e.Names[replica], report.Last, strings.Join(ListNames(e.Names, e.findAbandoned(report)), " and ")))
		}
	}
	return ForcedBranchesReason + ": " + strings.Join(choices, "; ")
}
