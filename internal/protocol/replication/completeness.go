package replication

import "lodestone.example/lodestone.git/internal/protocol/manifest"

// This file decides whether the confirmed position of a Read has every saved row. Only a history with manifest.Manifest.HasLoss can lack one.

// SalvageStage says whether a disk of the shard has rows that the history has lost. Its values are sent between nodes.
type SalvageStage uint8

// The stages. The stage of a shard is the highest of its replicas.
const (
	NoSalvage      SalvageStage = iota
	HeldSalvage                 // A replica has a file with a held insert.
	PendingSalvage              // A replica has not judged all of its files. This ends without an operator.
)

// addCompleteness runs on a leader, and adds the present state to the fields MayLackRows, Salvage and LacksRebuiltRows of reply.
// The last report of an unresponsive replica counts, because its pending files can be the only copies. A replica that has not reported
// since the loss causes only MayLackRows, because an operator has given up its rows. Files from after the last loss do not count.
func (g *Group) addCompleteness(reply *Reply) {
	state := g.manifest
	if !state.HasLoss() {
		return
	}
	// In a grown table, --keep-unproven can void every adopted part. See inventory.UnprovenPart.NeedsSalvage.
	mayHaveVoidedAll := g.table != nil && g.table.HasGrown && state.VoidedAt != 0
	addFiles := func(stage SalvageStage, minEpoch manifest.Epoch) {
		reply.Salvage = max(reply.Salvage, stage)
		reply.LacksRebuiltRows = reply.LacksRebuiltRows || mayHaveVoidedAll && minEpoch < state.RebuiltIn
	}
	for replica := range g.leadership.followers {
		report, isResponsive := g.leadership.followers[replica].report, g.isResponsive(replica)
		if replica == g.config.Replica {
			g.salvage.addToReport(&report, state)
		}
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
	reply.MayLackRows = reply.MayLackRows || reply.Salvage != NoSalvage || hasAbsentReplica
}

// recordHeldCopies runs on a leader after each report, and updates followerProgress.hasHeldCopies.
func (g *Group) recordHeldCopies() {
	followers := &g.leadership.followers
	for replica := range followers {
		follower := &followers[replica]
		if !follower.report.HasHeldFiles {
			follower.hasHeldCopies = false
			continue
		}
		for peer := range followers {
			if peer != replica && followers[peer].report.HasHeldFiles && g.isResponsive(peer) || g.HoldsLostRows() {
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
		reply.MayLackRows, reply.Salvage, reply.LacksRebuiltRows = false, NoSalvage, false
	}
	g.addCompleteness(&reply)
	return reply
}
