package simulation

import (
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

const salvageRetryDelay = 200 * time.Millisecond

// salvageRun performs the I/O of one attempt to empty the salvage directory.
type salvageRun struct {
	replayer
	startedAt                time.Duration
	table                    *manifest.Table
	fileCount, deferredCount int
}

func (n *node) startSalvage(p *process, table *manifest.Table) {
	p.isSalvaging = true
	r := &salvageRun{
		replayer: n.createReplayer(maps.Clone(n.disk.salvage)), startedAt: n.now, table: table, fileCount: p.machine.GetStatus().SalvageCount,
	}
	n.postStep(salvageStep, p, n.getLatency(), func() {
		for _, stored := range listFiles(r.contents) {
			switch file := r.readInserts(stored); file.GetVisibility(table) {
			case manifest.Dropped:
				r.quarantine(file, "dropped")
			case manifest.Detached:
				n.recordCoverage("deferred salvage")
				r.deferredCount++
			case manifest.Visible:
				r.files = append(r.files, file)
			}
		}
		r.replayBatches(replay.PlanBatches(r.files))
	})
}

func (r *salvageRun) quarantine(file *replay.File, reason string) {
	r.log("%s sets %s aside as %s", names[r.replica], file.Name, reason)
	r.recordCoverage(reason + " salvage")
	r.disk.quarantined = append(slices.Clip(r.disk.quarantined), namedFile{file.Name, r.contents[file.Name]})
	delete(r.disk.salvage, file.Name)
}

func (r *salvageRun) replayBatches(batches []replay.Batch) {
	if len(batches) == 0 {
		r.finishSalvage()
		return
	}
	r.replayBatch(batches[0], r.group, func(isDone bool) {
		if isDone {
			r.replayBatches(batches[1:])
		} else {
			r.enqueueEvent(r.owner, salvageRetryDelay, func() { r.isSalvaging = false })
		}
	})
}

func (r *salvageRun) finishSalvage() {
	var removed []namedFile
	for _, file := range r.files {
		removed = append(removed, namedFile{file.Name, r.contents[file.Name]})
		if slices.Contains(r.conflicting, file) {
			r.quarantine(file, "conflicting")
		}
		delete(r.disk.salvage, file.Name)
	}
	for _, g := range r.answeringGroups {
		g.oracle.observeSalvaged(removed, r.startedAt)
	}
	r.machine.FinishSalvage(r.fileCount, r.deferredCount, r.table.Version)
	r.isSalvaging = false
}
