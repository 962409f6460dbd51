package replication

import (
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// This file decides whether the confirmed position of a Read has every saved row. Only a history with manifest.Manifest.HasLoss can lack one.

// SalvageStage says whether a disk of the shard has rows that the history has lost. Its values are sent between nodes.
type SalvageStage uint8

// The stages. The stage of a shard is the highest of its replicas.
const (
	NoSalvage      SalvageStage = iota
	HeldSalvage                 // A replica has a file with a held insert.
	PendingSalvage              // A replica has not judged all of its files. This ends without an operator.
)

// addCompleteness runs on a leader, and adds the present state to the fields MayLackRows, MayHaveDoubledRows, Salvage and LacksRebuiltRows of reply.
// The last report of an unresponsive replica counts, because its pending files can be the only copies. The log has it for one that has not reported
// to this leader. A replica that has not applied the loss causes only MayLackRows while it is down, because an operator has given up its rows.
// Files from after the last loss do not count.
func (g *Group) addCompleteness(reply *Reply) {
	state := g.manifest
	reply.MayHaveDoubledRows = reply.MayHaveDoubledRows || g.mayHaveDoubledRows()
	reply.MayLackRows = reply.MayLackRows || reply.MayHaveDoubledRows
	if !state.HasLoss() {
		return
	}
	// In a grown table, --keep-unproven can void every adopted part. See inventory.UnprovenPart.NeedsSalvage.
	mayHaveVoidedAll := g.table != nil && g.table.HasGrown && state.VoidedAt != 0
	addFiles := func(stage SalvageStage, minEpoch manifest.Epoch) {
		reply.Salvage = max(reply.Salvage, stage)
		reply.LacksRebuiltRows = reply.LacksRebuiltRows || mayHaveVoidedAll && minEpoch < state.RebuiltIn
	}
	progress, logged := g.getSalvageProgress(), state.GetSalvageProgress()
	for replica := range g.leadership.followers {
		report, hasReport := g.getSalvageReport(replica)
		switch {
		case !logged.Pending.Has(replica):
		case !hasReport:
			addFiles(PendingSalvage, 0)
		case !progress.Pending.Has(replica): // Until the log has the end of its salvage, an election could revive the refusals.
			reply.Salvage = PendingSalvage
		}
		isResponsive := g.isResponsive(replica)
		if report.SalvageCount > 0 && !report.IsSalvageAfterLoss {
			addFiles(PendingSalvage, report.MinSalvageEpoch)
		}
		switch {
		case !report.HasHeldFiles:
		case isResponsive || replica == g.config.Replica:
			addFiles(HeldSalvage, report.MinHeldEpoch)
		case !g.leadership.followers[replica].hasHeldCopies: // No command of an operator reaches these files.
			addFiles(PendingSalvage, report.MinHeldEpoch)
		}
		// A replica moves files to salvage when it applies the loss, so an earlier report does not count them.
		if isResponsive && (report.Applied.Index < state.GetLossIndex() || state.Excludes(report.Applied)) {
			reply.Salvage = PendingSalvage
		}
	}
	hasAbsentReplica := state.ListRejoinedReplicas(g.leadership.getProgress()) != manifest.AllReplicas
	reply.MayLackRows = reply.MayLackRows || reply.Salvage != NoSalvage || hasAbsentReplica || progress.Finished != manifest.AllReplicas
}

// getSalvageReport runs on a leader, and returns the last report of replica in this epoch. That of the leader has its present files.
func (g *Group) getSalvageReport(replica int) (report Report, hasReport bool) {
	follower := &g.leadership.followers[replica]
	if report = follower.report; replica == g.config.Replica {
		g.salvage.addToReport(&report, g.manifest)
	}
	return report, follower.hasReport
}

// getSalvageProgress runs on a leader, and updates the logged progress with the reports of this epoch.
func (g *Group) getSalvageProgress() manifest.SalvageProgress {
	logged := g.manifest.GetSalvageProgress()
	if g.config.FormatVersion.Get() < clusterformat.Version5 { // No leader has logged any.
		logged.Finished = manifest.AllReplicas
	}
	progress := manifest.SalvageProgress{Position: g.manifest.Head.Position}
	for replica := range g.leadership.followers {
		isFinished, isPending := logged.Finished.Has(replica), logged.Pending.Has(replica)
		if report, hasReport := g.getSalvageReport(replica); hasReport {
			isPending = report.SalvageCount > 0 && !report.IsSalvageAfterLoss || report.HasHeldFiles && !g.leadership.followers[replica].hasHeldCopies
			isFinished = !isPending && g.manifest.FollowsLoss(report.Applied)
		}
		if isFinished {
			progress.Finished = progress.Finished.With(replica)
		}
		if isPending {
			progress.Pending = progress.Pending.With(replica)
		}
	}
	return progress
}

// logSalvageProgress writes an entry if the reports differ from the logged progress.
func (g *Group) logSalvageProgress() {
	l, state := g.leadership, g.manifest
	if !state.HasLoss() || state.IsUncertain || l.salvageIndex > state.Index() || g.config.FormatVersion.Get() < clusterformat.Version5 {
		return
	}
	if l.handover != nil || !l.isServing() || g.isRegistryUnreachable() {
		return
	}
	if progress, logged := g.getSalvageProgress(), state.GetSalvageProgress(); progress.Finished != logged.Finished || progress.Pending != logged.Pending {
		g.propose(&manifest.Entry{Salvage: &progress}, waiter{})
		l.salvageIndex = l.proposals.tip.Position.Index
	}
}

// recordHeldCopies runs on a leader after each report, and updates followerProgress.hasHeldCopies.
func (g *Group) recordHeldCopies() {
	followers := &g.leadership.followers
	hasHeldFiles := func(replica int) bool {
		if replica == g.config.Replica {
			return g.HoldsLostRows()
		}
		return followers[replica].report.HasHeldFiles
	}
	for replica := range followers {
		follower := &followers[replica]
		if !hasHeldFiles(replica) {
			follower.hasHeldCopies = false
			continue
		}
		for peer := range followers {
			if peer != replica && hasHeldFiles(peer) && (peer == g.config.Replica || g.isResponsive(peer)) {
				follower.hasHeldCopies = true
			}
		}
	}
}

// getConfirmedReply judges read by the reports that have confirmed it. A salvage that has ended since its start can have written after
// its position, so the state of its start counts too, unless the log has not grown.
func (g *Group) getConfirmedReply(read readWaiter) Reply {
	reply := read.reply
	if reply.Position == g.manifest.Head.Position {
		reply.MayLackRows, reply.Salvage, reply.LacksRebuiltRows, reply.MayHaveDoubledRows = false, NoSalvage, false, false
	}
	g.addCompleteness(&reply)
	return reply
}
