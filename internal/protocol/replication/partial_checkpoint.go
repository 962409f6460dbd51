package replication

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// The checkpoints of all shards take etcd seconds to store, and no insert needs them. A restore therefore publishes
// a large one as partial if every journal is current, and its leader completes it between the appends. journal/partial-checkpoint.md has the measurements.

// mayDeferCheckpoint reports whether the epoch can start before puts, its checkpoint, are written. An operator's flags
// are rare, and the rules for their branches read the checkpoint.
func (g *Group) mayDeferCheckpoint(decision Decision, puts []registry.KeyValue) bool {
	limit := g.config.Limits.MaxEagerCheckpointBytes
	return limit > 0 && registry.CountBytes(puts) > limit && decision.Source == FromJournal && !decision.Start.IsForced &&
		g.config.FormatVersion.Get() >= clusterformat.Version4 && haveAllJournaled(g.candidacy.reports, decision.Adopted)
}

// haveAllJournaled reports whether every replica durably has the adopted position. The log of a partial registry then
// continues any one journal that survives, so the loss of two gives up no entry that a whole checkpoint would keep.
func haveAllJournaled(reports [replicaCount]*Report, adopted manifest.Position) bool {
	return !slices.ContainsFunc(reports[:], func(report *Report) bool {
		return report == nil || report.State == Recovering || report.Last != adopted
	})
}

// isCheckpointStepDue paces the steps that complete a partial checkpoint. Other checkpoints are paced by the log that they replace.
func (g *Group) isCheckpointStepDue(maxBytes int) bool {
	l, now := g.leadership, g.clock.Elapsed
	if !l.writer.IsPartial() {
		return true
	}
	if l.checks.checkpointStepAt == 0 {
		stepBytes, _ := l.writer.CountPendingBytes(maxBytes)
		l.checks.checkpointStepAt = now + g.config.ReserveRestoreBytes(stepBytes)
	}
	if now < l.checks.checkpointStepAt {
		return false
	}
	l.checks.checkpointStepAt = 0
	return true
}

// maskPartialRegistry returns e.Image, or a damaged one if its checkpoint is partial and its log does not continue the
// newest journal. Nothing could then produce the manifest at its head.
func (e *Evidence) maskPartialRegistry() *registry.Image {
	if e.Image.Problem != nil || !e.Image.Head.IsPartial {
		return e.Image
	}
	newest := e.findNewestHistory()
	if newest.RegistryProblem != "" || e.Image.HasPosition(newest.Adopted) {
		return e.Image
	}
	committed := e.Image.Base.Position
	if epoch := getCommittedEpoch(e.Image); epoch > committed.Epoch {
		committed = manifest.Position{Epoch: epoch}
	}
	records := maps.Clone(e.Image.Records)
	// The records are updated lazily, so they can miss that every journal lacks a committed entry. The last leader
	// has adopted that entry. Its disk therefore counts as old, and three voters cannot give the entry up without a flag.
	if newest.Adopted.Compare(committed) < 0 {
		records[e.Names[e.Image.Head.Last.Position.Epoch.GetReplica()]] = registry.ReplicaRecord{Applied: committed}
	}
	return &registry.Image{Records: records, Problem: registry.ErrPartial}
}
