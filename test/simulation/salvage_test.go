package simulation

import (
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const salvageRetryDelay = 200 * time.Millisecond

// salvageRun performs the I/O of one attempt to empty the salvage directory.
type salvageRun struct {
	*node
	owner                    *process
	startedAt                time.Duration
	table                    *manifest.Table
	fileCount, deferredCount int
	contents                 map[string][]insertRecord
	files, conflicting       []*replay.File
}

func (n *node) startSalvage(p *process, table *manifest.Table) {
	p.isSalvaging = true
	r := &salvageRun{
		node: n, owner: p, startedAt: n.now, table: table, fileCount: p.machine.GetStatus().SalvageCount, contents: maps.Clone(n.disk.salvage),
	}
	n.enqueueEvent(p, n.getLatency(), func() {
		for _, stored := range listFiles(r.contents) {
			switch file := stored.readInserts(); file.GetVisibility(table) {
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
	batch := batches[0]
	blocks := slices.Clone(batch.Blocks)
	for index := range blocks {
		blocks[index].IsReplayed = true
	}
	run := &insertRun{group: r.group, decisions: insertion.New(blocks, r.table.Version, true)}
	run.isCanceled = func() bool { return r.process != r.owner }
	run.build = func(selections []insertion.Selection) []builtPart {
		return r.buildParts(batch.PlanParts(selections), selections[0].TableVersion)
	}
	run.observe = func(a *attempt) {
		r.log("%s replays %v: outcome %d at %s %s", names[r.replica], a.reservation.Verdicts, a.reply.Outcome, a.reply.Position, a.reply.Message)
		for index := 0; index < len(batch.Blocks) && a.reply.Outcome == replication.Done; index++ {
			if kind := run.decisions.GetResult(index).Kind; kind == insertion.Conflict || kind == insertion.Moved {
				r.conflicting = append(r.conflicting, batch.Sources[index]...)
			}
			for _, source := range batch.Sources[index] {
				records := r.contents[source.Name]
				replayed := records[slices.IndexFunc(records, func(record insertRecord) bool { return record.block == batch.Blocks[index] })]
				r.oracle.checkReplay(replayed.share, run.decisions.GetResult(index), a)
			}
		}
	}
	run.finish = func(reply replication.Reply) {
		isDone := reply.Outcome == replication.Done
		for index := range batch.Blocks {
			isDone = isDone && run.decisions.GetResult(index).Kind != insertion.Undecided
		}
		if isDone {
			r.enqueueEvent(r.owner, r.getLatency(), func() { r.replayBatches(batches[1:]) })
		} else {
			r.enqueueEvent(r.owner, salvageRetryDelay, func() { r.isSalvaging = false })
		}
	}
	run.startAttempt()
}

func (r *salvageRun) buildParts(plans []*replay.Part, tableVersion uint64) (parts []builtPart) {
	for _, plan := range plans {
		r.recordCoverage("replay")
		part := builtPart{blocks: plan.Blocks}
		for index, source := range plan.Sources {
			for _, record := range r.contents[source.Name] {
				if plan.TakeInsert(index, record.block) {
					part.records = append(part.records, insertRecord{record.share, tableVersion})
				}
			}
		}
		parts = append(parts, part)
	}
	return parts
}

func (r *salvageRun) finishSalvage() {
	var removed []namedFile
	for _, file := range r.files {
		removed = append(removed, namedFile{file.Name, r.contents[file.Name]})
		if slices.Contains(r.conflicting, file) {
			r.quarantine(file, "conflicting")
			for _, record := range r.contents[file.Name] {
				row := r.oracle.getRow(record.key)
				row.isSetAside = row.isUndecidable
			}
		}
		delete(r.disk.salvage, file.Name)
	}
	r.oracle.observeSalvaged(removed, r.startedAt)
	r.machine.FinishSalvage(r.fileCount, r.deferredCount, r.table.Version)
	r.isSalvaging = false
}
