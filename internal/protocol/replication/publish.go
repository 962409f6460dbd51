package replication

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

const (
	// maxTransactionOperations leaves room below etcd's limit of 128 for the head and the replica records.
	maxTransactionOperations = 100
	// estimatedRowBytes sizes the parts that are adopted by name. It affects only merge selection.
	estimatedRowBytes = 50
)

// adoption is the history that a candidate is about to lead.
type adoption struct {
	decision Decision
	snapshot *manifest.Manifest // Replaces the candidate's history, if not nil.
	entries  []*manifest.Entry  // Are journaled after that. The last one is the epoch_start.
	layout   registry.Layout
	records  [replicaCount]*registry.ReplicaRecord
}

func (g *Group) connectsToRegistry(image *registry.Image) bool {
	_, connects := g.findNewEntries(image.Base.Position, image.Entries)
	return connects
}

// publish writes whatever the registry lacks of the adopted history, and then appends epoch_start.
func (g *Group) publish(decision Decision) {
	c := g.candidacy
	adopted := &adoption{decision: decision}
	switch {
	case decision.Source == FromParts:
		adopted.snapshot = inventory.Rebuild(slices.Concat(c.files[:]...), c.epoch,
			func(file inventory.File) uint64 { return file.RowCount * estimatedRowBytes })
	case decision.Source != FromRegistry:
	case g.connectsToRegistry(c.image):
		adopted.entries, _ = g.findNewEntries(c.image.Base.Position, c.image.Entries)
	default:
		// The journals that reached the registry's checkpoint are lost, and their block IDs with them.
		snapshot, err := manifest.Decode(c.image.Chunks)
		if err != nil {
			g.election.blockingReason = "the registry's checkpoint is unreadable: " + err.Error()
			g.abandonCandidacy(blockedRetryDelay)
			return
		}
		adopted.snapshot, adopted.entries = snapshot, c.image.Entries
	}
	switch {
	case adopted.snapshot == nil:
		g.writeAdoption(adopted)
	case !c.needsFiles:
		g.abandonCandidacy(0) // The prepare message did not collect the file lists.
	default:
		c.afterIndexBuilt = func(repeated []manifest.Range) {
			adopted.snapshot.VoidRepeatedParts(repeated)
			g.writeAdoption(adopted)
		}
		g.actions.RebuildIndex = g.planIndexRebuild(adopted.snapshot)
	}
}

// planIndexRebuild selects one holder of each file whose inserts the local block ID index can lack.
func (g *Group) planIndexRebuild(snapshot *manifest.Manifest) *IndexRequest {
	c := g.candidacy
	request := &IndexRequest{Epoch: c.epoch}
	if snapshot.RebuiltIn == c.epoch {
		request.Rebuilt = snapshot
	}
	selected := map[inventory.File]bool{}
	for offset := range replicaCount {
		replica := (g.config.Replica + offset) % replicaCount
		for _, file := range c.files[replica] {
			if !selected[file] && !g.manifest.Contains(file.Position()) && !snapshot.Excludes(file.Position()) {
				selected[file] = true
				request.Files[replica] = append(request.Files[replica], file)
			}
		}
	}
	return request
}

// HandleIndexRebuilt ends Actions.RebuildIndex.
func (g *Group) HandleIndexRebuilt(epoch manifest.Epoch, repeated []manifest.Range, err error) {
	c := g.candidacy
	if c == nil || c.epoch != epoch {
		return
	}
	if err != nil {
		g.election.blockingReason = "the block IDs could not be read from the part files: " + err.Error()
		g.abandonCandidacy(blockedRetryDelay)
		return
	}
	c.afterIndexBuilt(repeated)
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
		puts = setCheckpoint(&adopted.layout, base)
		puts = slices.DeleteFunc(puts, func(put registry.KeyValue) bool { return bytes.Equal(c.image.Values[put.Key], put.Value) })
		adopted.layout.Head.LogStart = base.Index() + 1
	}
	start := &manifest.Entry{
		UnixTime:   g.clock.Wall.Unix(),
		Progress:   g.getInheritedProgress(adopted),
		EpochStart: &manifest.EpochStart{Processes: getProcesses(c.reports), AssumedLost: adopted.decision.AssumedLost},
	}
	start.AssignPosition(previous, c.epoch)
	adopted.entries = append(slices.Clip(adopted.entries), start)
	for unpublished = append(slices.Clip(unpublished), start); len(unpublished) > 0; {
		batch := takeBatch(unpublished, g.config.Limits.MaxBatchBytes)
		puts, unpublished = append(puts, addBatch(&adopted.layout, batch)), unpublished[len(batch):]
	}
	adopted.layout.Head.Sequence = 0
	g.uploadAdoption(adopted, puts)
}

// uploadAdoption writes puts in as few transactions as fit. The last one sets the head: a crash before it
// leaves only keys that the next attempt reuses or removes.
func (g *Group) uploadAdoption(adopted *adoption, puts []registry.KeyValue) {
	count := countFittingPuts(puts, g.config.Limits.MaxBatchBytes)
	if count < len(puts) {
		g.executeForCandidate(&registry.Transaction{Puts: puts[:count]}, func() { g.uploadAdoption(adopted, puts[count:]) })
		return
	}
	c := g.candidacy
	for replica, name := range g.config.Names {
		if report := c.reports[replica]; report != nil {
			record := createReplicaRecord(report, report.Applied.Index)
			adopted.records[replica], puts = &record, append(puts, registry.PutReplicaRecord(name, record))
		} else if record, found := c.image.Records[name]; found {
			adopted.records[replica] = &record
		}
	}
	puts = append(puts, registry.PutHead(adopted.layout.Head))
	g.executeForCandidate(&registry.Transaction{Puts: puts}, func() { g.becomeLeader(adopted) })
}

// countFittingPuts returns how many of puts fit into one transaction, and at least one.
func countFittingPuts(puts []registry.KeyValue, maxBytes int) int {
	for count, put := range puts {
		if maxBytes -= len(put.Value); count > 0 && maxBytes < 0 || count == maxTransactionOperations {
			return count
		}
	}
	return len(puts)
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

// setCheckpoint makes state the checkpoint of layout, and returns its keys.
func setCheckpoint(layout *registry.Layout, state *manifest.Manifest) []registry.KeyValue {
	puts, rootHash := registry.PutCheckpoint(state.Encode())
	layout.Head.Checkpoint, layout.CheckpointKeys, layout.CheckpointBytes = rootHash, nil, 0
	for _, put := range puts {
		layout.CheckpointKeys = append(layout.CheckpointKeys, put.Key)
		layout.CheckpointBytes += len(put.Value)
	}
	return puts
}

// addBatch appends entries to layout, and returns their key.
func addBatch(layout *registry.Layout, entries []*manifest.Entry) registry.KeyValue {
	put, last := registry.PutBatch(entries), entries[len(entries)-1]
	layout.Batches = append(layout.Batches, registry.Batch{First: entries[0].Position.Index, Last: last.Position.Index, SizeBytes: len(put.Value)})
	layout.Head.Last = last.Head()
	return put
}

// createReplicaRecord returns the record of report, with its first gaps that start at or before index. A report
// can have a gap for every partition, and etcd would refuse every attempt at a request with all of them.
func createReplicaRecord(report *Report, index uint64) registry.ReplicaRecord {
	gaps := clipGaps(report.Gaps, index)
	return registry.ReplicaRecord{DiskID: report.DiskID, Applied: report.Applied, Gaps: gaps[:min(len(gaps), maxReportedGaps)]}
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
