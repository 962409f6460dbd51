package replication

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// maxRecordedGaps bounds a replica record.
const maxRecordedGaps = 512

// adoption is the history that a candidate is about to lead.
type adoption struct {
	decision Decision
	snapshot *manifest.Manifest // Replaces the candidate's history, if not nil.
	entries  []*manifest.Entry  // Are journaled after that. The last one is the epoch start.
	layout   registry.Layout
	records  map[string]registry.ReplicaRecord
}

// connectsToRegistry reports whether the replica can adopt the registry's history without undoing an applied entry.
func (g *Group) connectsToRegistry(image *registry.Image) bool {
	_, connects := g.findNewEntries(image.Base.Position, image.Entries)
	return connects && g.manifest.Index() <= image.Head.Last.Position.Index
}

// publish writes whatever the registry lacks of the adopted history, and then appends epoch start.
func (g *Group) publish(decision Decision) {
	c := g.candidacy
	adopted := &adoption{decision: decision}
	switch {
	case decision.Source == FromParts:
		adopted.snapshot = inventory.Rebuild(slices.Concat(c.files[:]...), c.epoch)
	case decision.Source != FromRegistry:
	case g.connectsToRegistry(c.image):
		adopted.entries, _ = g.findNewEntries(c.image.Base.Position, c.image.Entries)
	default:
		// The journals that reached the registry's checkpoint are lost, and their block IDs with them.
		snapshot, err := manifest.Decode(c.image.Chunks)
		if c.image.Head.IsPartial {
			err = registry.ErrPartial
		}
		if err != nil {
			g.election.blockingReason = "the registry's checkpoint is unreadable: " + err.Error()
			g.abandonCandidacy(blockedRetryDelay)
			return
		}
		adopted.snapshot, adopted.entries = snapshot, c.image.Entries
	}
	g.writeAdoption(adopted)
}

func (g *Group) writeAdoption(adopted *adoption) {
	c := g.candidacy
	var puts []registry.KeyValue
	var unpublished []*manifest.Entry
	previous := c.image.Head.Last
	if adopted.decision.Source == FromRegistry {
		adopted.layout = c.image.Layout
	} else {
		base := adopted.snapshot
		if base == nil {
			base, unpublished = g.manifest, g.log.getAfter(g.manifest.Index())
		}
		previous = base.Head
		if len(unpublished) > 0 {
			previous = unpublished[len(unpublished)-1].Head()
		}
		puts = adopted.layout.SetCheckpoint(base)
		puts = slices.DeleteFunc(puts, func(put registry.KeyValue) bool { return bytes.Equal(c.image.Values[put.Key], put.Value) })
		if g.mayDeferCheckpoint(adopted.decision, puts) {
			puts = adopted.layout.SetPartialCheckpoint(base)
		}
		adopted.layout.Head.LogStart = base.Index() + 1
	}
	start := &manifest.Entry{
		UnixTime:   g.clock.Wall.Unix(),
		Progress:   g.getInheritedProgress(adopted),
		EpochStart: new(adopted.decision.Start),
	}
	hasIndex := adopted.snapshot == nil && g.state.Unindexed.isEmpty()
	start.EpochStart.HasIndex = hasIndex && start.EpochStart.IsForced && g.manifest.Views.StartIndex != 0
	start.EpochStart.LacksRecords = !hasIndex || start.EpochStart.IsForced && start.EpochStart.IsUncertain
	start.EpochStart.ForgottenVersion = g.getForgottenVersion(adopted)
	start.AssignPosition(previous, c.epoch)
	adopted.entries = append(slices.Clip(adopted.entries), start)
	for unpublished = append(slices.Clip(unpublished), start); len(unpublished) > 0; {
		batch := manifest.TakeBatch(unpublished, g.config.Limits.MaxBatchBytes)
		puts, unpublished = append(puts, adopted.layout.AddBatch(batch)), unpublished[len(batch):]
	}
	adopted.layout.Head.Sequence, adopted.layout.Head.Stamp = 0, c.headStamp
	g.uploadAdoption(adopted, puts)
}

// getForgottenVersion returns that field of the epoch start.
func (g *Group) getForgottenVersion(adopted *adoption) uint64 {
	if adopted.snapshot == nil || adopted.decision.Source != FromRegistry || g.config.FormatVersion.Get() < clusterformat.Version5 ||
		g.table == nil || g.table.Views == (manifest.Views{}) {
		return 0
	}
	return g.table.Version
}

// uploadAdoption writes puts in as few transactions as fit. The last one sets the head: a crash before it
// leaves only keys that the next attempt reuses or removes.
func (g *Group) uploadAdoption(adopted *adoption, puts []registry.KeyValue) {
	count := registry.CountFittingPuts(puts, g.config.Limits.MaxBatchBytes)
	if count < len(puts) {
		g.executeForCandidate(&registry.Transaction{Puts: puts[:count]}, func(registry.Result) { g.uploadAdoption(adopted, puts[count:]) })
		return
	}
	c := g.candidacy
	adopted.records = c.image.SelectRecords(g.config.Names[:])
	for replica, name := range g.config.Names {
		if report := c.reports[replica]; report != nil {
			adopted.records[name] = createReplicaRecord(report, report.Applied.Index)
			puts = append(puts, registry.PutReplicaRecord(name, adopted.records[name]))
		}
	}
	puts = append(puts, registry.PutHead(adopted.layout.Head))
	g.executeForCandidate(&registry.Transaction{Puts: puts}, func(registry.Result) { g.becomeLeader(adopted) })
}

// getInheritedProgress returns what the adopted history last recorded of each replica.
func (g *Group) getInheritedProgress(adopted *adoption) [replicaCount]manifest.Progress {
	entries := adopted.entries
	switch {
	case len(entries) == 0 && adopted.snapshot != nil:
		return adopted.snapshot.Progress
	case len(entries) == 0:
		entries = g.log.entries
	}
	if len(entries) == 0 {
		return g.manifest.Progress
	}
	return entries[len(entries)-1].Progress
}

// createReplicaRecord returns the record of report, with its first gaps that start at or before index. A report
// can have a gap for every partition, and etcd would refuse every attempt at a request with all of them.
func createReplicaRecord(report *Report, index uint64) registry.ReplicaRecord {
	gaps := clipGaps(report.Gaps, index)
	return registry.ReplicaRecord{DiskID: report.DiskID, Applied: report.Applied, Gaps: gaps[:min(len(gaps), maxRecordedGaps)]}
}

// clipGaps returns the gaps that start at or before index.
func clipGaps(gaps []manifest.Range, index uint64) []manifest.Range {
	var clipped []manifest.Range
	for _, gap := range gaps {
		if gap.Min <= index {
			clipped = append(clipped, gap)
		}
	}
	return clipped
}
