package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// AddStagedFile reports a staged file that is durable.
func (g *Group) AddStagedFile(staged inventory.StagedFile) { g.inventory.AddStagedFile(staged) }

// RemoveStagedFiles reports that files, which no entry names, are about to be deleted.
func (g *Group) RemoveStagedFiles(files []inventory.StagedFile) { g.inventory.RemoveStagedFiles(files) }

// AddFile reports a merged or fetched file that is durable and verified.
func (g *Group) AddFile(file inventory.File) { g.inventory.AddFile(file) }

// RemoveFile reports that file is gone or corrupt. It returns whether the replica was counting on it.
func (g *Group) RemoveFile(file inventory.File) bool { return g.inventory.RemoveFile(file) }

// SalvageFile reports that file precedes a delete whose condition is erased.
func (g *Group) SalvageFile(file inventory.File) { g.inventory.SalvageFile(file) }

// salvageState describes the files in the salvage directory, and the held files.
type salvageState struct {
	pendingCount  int
	pendingEpochs FileEpochs // Of the files since the directory was last empty.
	heldEpochs    FileEpochs
}

// FileEpochs holds the distinct epochs of some files, ascending.
type FileEpochs []manifest.Epoch

// Add returns e with the epochs of the files with the given former names.
func (e FileEpochs) Add(names ...string) FileEpochs {
	for _, name := range names {
		epoch := inventory.ParseEpoch(name)
		if index, isFound := slices.BinarySearch(e, epoch); !isFound {
			e = slices.Insert(e, index, epoch)
		}
	}
	return e
}

// findLostEpoch returns the lowest of e whose files can have rows that state has given up. Ordinary faults leave files of the others.
func (e FileEpochs) findLostEpoch(state *manifest.Manifest) (epoch manifest.Epoch, isFound bool) {
	for _, epoch := range e {
		if !state.IsEpochAfterLoss(epoch) {
			return epoch, true
		}
	}
	return 0, false
}

// addToReport takes the manifest at report.Applied.
func (s *salvageState) addToReport(report *Report, state *manifest.Manifest) {
	report.SalvageCount, report.MinSalvageEpoch, report.IsSalvageAfterLoss = s.pendingCount, 0, false
	if s.pendingCount > 0 {
		_, hasLostEpoch := s.pendingEpochs.findLostEpoch(state)
		report.MinSalvageEpoch, report.IsSalvageAfterLoss = s.pendingEpochs[0], !hasLostEpoch
	}
	report.MinHeldEpoch, report.HasHeldFiles = s.heldEpochs.findLostEpoch(state)
}

// SetHeldFiles reports the epochs of the present held files of the replica.
func (g *Group) SetHeldFiles(epochs FileEpochs) { g.salvage.heldEpochs = epochs }

// HoldsLostRows reports whether a held file of the replica can have rows that a forced restore has given up.
func (g *Group) HoldsLostRows() bool {
	_, hasLostEpoch := g.salvage.heldEpochs.findLostEpoch(g.manifest)
	return hasLostEpoch && g.manifest.HasLoss()
}

// logRejoinedReplicas writes an empty entry if an idle log does not show that a replica has rejoined since a loss.
// Later leaders, and the salvage of each replica, know that only from the Progress of the last entry.
func (g *Group) logRejoinedReplicas() {
	l, state := g.leadership, g.manifest
	if state.HasLoss() && !state.IsUncertain && l.proposals.tip.Position == state.Head.Position &&
		state.ListRejoinedReplicas(l.getProgress())&^state.ListRejoinedReplicas(state.Progress) != 0 {
		g.propose(&manifest.Entry{}, waiter{})
	}
}

// AddSalvageFiles reports files that have entered the salvage directory, by their former names.
func (g *Group) AddSalvageFiles(names ...string) {
	s := &g.salvage
	if s.pendingCount == 0 {
		s.pendingEpochs = nil
	}
	s.pendingCount, s.pendingEpochs = s.pendingCount+len(names), s.pendingEpochs.Add(names...)
}

// CanSalvage reports whether files are pending, and GetSalvageTable returns a table.
func (g *Group) CanSalvage() bool { return g.salvage.pendingCount > 0 && g.GetSalvageTable() != nil }

// GetSalvageTable returns the table by which a salvage judges its files, or nil until the replica has applied it under a current leader.
func (g *Group) GetSalvageTable() *manifest.Table {
	if !g.isCaughtUp() || g.manifest.IsUncertain || !g.manifest.IsAt(g.table) {
		return nil
	}
	return g.table
}

// FinishSalvage ends a salvage that began at a Status.SalvageCount of fileCount.
func (g *Group) FinishSalvage(fileCount int) { g.salvage.pendingCount -= fileCount }

// StartFetch returns the next fetch to run, or nil. The caller reports each file with AddFile, and then
// calls FinishFetch. It is valid after TakeActions.
func (g *Group) StartFetch() *inventory.Fetch {
	if !g.isCaughtUp() {
		return nil
	}
	peers := g.getReachable() &^ manifest.ReplicaSet(0).With(g.config.Replica)
	return g.fetches.Start(g.inventory, g.manifest, peers, g.following.start.Index)
}

// FinishFetch ends fetch, whether or not it succeeded.
func (g *Group) FinishFetch(fetch *inventory.Fetch) { g.fetches.Finish(fetch, g.clock.Elapsed) }

// DeferFetch ends fetch before it has run. StartFetch omits its ranges for delay.
func (g *Group) DeferFetch(fetch *inventory.Fetch, delay time.Duration) {
	g.fetches.Defer(fetch, g.clock.Elapsed+delay)
}

// MayHaveCommitted reports whether an entry of ticket, which the history lacks, can have been committed on another branch.
// A ticket commits only in its own epoch. So it cannot if the log has that epoch, and its successor began with all
// committed entries. Later epochs do not matter.
func (g *Group) MayHaveCommitted(ticket manifest.Ticket) bool {
	if ticket.Epoch < g.manifest.RebuiltIn {
		return true
	}
	previousEpoch := g.log.base.Position.Epoch
	for _, entry := range g.log.entries {
		if previousEpoch == ticket.Epoch && entry.EpochStart != nil && entry.Position.Epoch > previousEpoch {
			return entry.EpochStart.IsUncertain
		}
		previousEpoch = entry.Position.Epoch
	}
	return previousEpoch != ticket.Epoch
}

// HasTrimmedEpoch reports whether a checkpoint has replaced the entry that followed epoch, so that MayHaveCommitted has no evidence.
func (g *Group) HasTrimmedEpoch(epoch manifest.Epoch) bool { return epoch < g.log.base.Position.Epoch }
