package simulation

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

const salvageRetryDelay = 200 * time.Millisecond

// salvageRun performs the I/O of one pass over the salvage directory, or of one `lodestone salvage` over the held files.
type salvageRun struct {
	*node
	owner      *process
	startedAt  time.Duration
	startIndex uint64
	history    replay.History
	contents   map[string][]insertRecord
	// replayedRows is contents after the deletes. lacksDelete has replay.File.LacksDelete.
	replayedRows map[string][]insertRecord
	lacksDelete  map[string]bool
	isCommand    bool
	files        []*replay.File
	reasons      map[*replay.File]replay.Reason
	// lastPosition is that of the last commit.
	lastPosition manifest.Position
}

func (n *node) newSalvageRun(contents map[string][]insertRecord) *salvageRun {
	n.isSalvaging = true
	history := replay.History{Table: n.machine.GetSalvageTable(), CanKeyVary: n.canKeyVary || !n.profile.isScripted && n.chance(0.5)}
	history.Definition = &schema.Table{}
	mustSucceed(history, json.Unmarshal(history.Table.Definition, history.Definition))
	r := &salvageRun{node: n, owner: n.process, startedAt: n.now, startIndex: n.machine.Manifest().Index(), history: history, contents: maps.Clone(contents), reasons: map[*replay.File]replay.Reason{}}
	r.replayedRows, r.lacksDelete = map[string][]insertRecord{}, map[string]bool{}
	for name, records := range contents {
		rows, err := n.readRows(name, records)
		r.replayedRows[name], r.lacksDelete[name] = rows, err != nil && !errors.Is(err, deletion.ErrAbandoned)
	}
	return r
}

func (n *node) startSalvage() {
	r, fileCount := n.newSalvageRun(n.disk.salvage), n.machine.GetStatus().SalvageCount
	n.enqueueEvent(r.owner, n.getLatency(), func() {
		for _, stored := range listFiles(r.contents) {
			file := stored.readInserts()
			file.MayHaveAbandonedDelete = n.checkKept(stored.records) != nil
			if file.LacksDelete = r.lacksDelete[file.Name]; !replay.CanJudge(n.machine, file) {
				n.enqueueEvent(r.owner, salvageRetryDelay, func() { n.isSalvaging = false })
				return
			}
			file.IsLateCommit = replay.IsLateCommit(n.machine.Manifest(), file.Name)
			if file.Evidence = replay.GetEvidence(n.machine, file.Name, slices.Contains(n.disk.onlyStagedNames, file.Name)); r.history.IsDropped(file) {
				r.keepFile(file, replay.Dropped)
			} else {
				r.files = append(r.files, file)
			}
		}
		replay.SortByEvidence(r.files)
		r.replayBatches(replay.PlanBatches(r.files), func() {
			r.finishSalvage()
			r.machine.FinishSalvage(fileCount)
		})
	})
}

// resolveHeldFiles removes the held files whose inserts the group has. With isCommand it also plays an operator who compares the
// table with the source of the rows: that replays the inserts that a client has seen acknowledged, and discards the others.
func (n *node) resolveHeldFiles(isCommand bool) {
	if len(n.disk.held) == 0 || n.isSalvaging || n.machine.GetSalvageTable() == nil {
		return
	}
	r := n.newSalvageRun(n.disk.held)
	r.isCommand = isCommand
	for _, stored := range listFiles(r.contents) {
		file := stored.readInserts()
		file.LacksDelete = r.lacksDelete[file.Name]
		if file.HoldReason = n.disk.holdReasons[file.Name]; r.history.IsDropped(file) {
			continue
		}
		file.Inserts = slices.DeleteFunc(file.Inserts, func(insert replay.Insert) bool {
			rows := r.findRecord(file, insert.Block).share
			if isCommand && n.disk.retriedBlocks[insert.Block] { // The operator discards what another home has.
				n.oracle.getRow(rows.key).isSetAside = true
				return true
			}
			return isCommand && (n.oracle.getRow(rows.key).acknowledged == nil || r.isDroppedWithoutOrder(file, rows))
		})
		r.files = append(r.files, file)
	}
	if isCommand {
		r.checkOffsets()
	}
	r.replayBatches(replay.PlanBatches(r.files), r.removeHeldFiles)
}

// checkOffsets sets the OffsetCheck of the files.
func (r *salvageRun) checkOffsets() {
	state := r.machine.Manifest()
	for _, file := range r.files {
		if !r.machine.IsIndexedThrough(state.Head.Position) {
			continue
		}
		file.OffsetCheck = stream.NewOffsetCheck(state, column.MapSlice(file.Inserts, func(insert replay.Insert) schema.StreamRange { return insert.Block.Stream }))
		for _, writes := range r.disk.journal.blocks {
			for _, write := range writes {
				if file.OffsetCheck.NeedsRecord(write) {
					file.OffsetCheck.AddRecord(state, write)
				}
			}
		}
	}
}

// isDroppedWithoutOrder reports whether a statement has dropped rows, and the catalog cannot order file with it. The runbook
// asks for the replay of such rows only if they were not dropped. Any other drop is for the product to apply.
func (r *salvageRun) isDroppedWithoutOrder(file *replay.File, rows *share) bool {
	isDropped, _ := r.catalog.committed.getRowState(rows, r.catalog.committed.version)
	return isDropped && !r.catalog.isUndetermined(rows) && r.history.Table.FindDoubt(file.Partition, file.GetVersion()) == manifest.HaveNoOrder
}

func (r *salvageRun) findRecord(file *replay.File, block manifest.Block) insertRecord {
	records := r.contents[file.Name]
	return records[slices.IndexFunc(records, func(record insertRecord) bool { return record.block == block })]
}

// keepFile moves a file from the salvage directory to the detached one.
func (r *salvageRun) keepFile(file *replay.File, reason replay.Reason) {
	r.log("%s keeps %s as %s", names[r.replica], file.Name, reason)
	r.recordCoverage(string(reason) + " salvage")
	for _, record := range r.contents[file.Name] {
		if reason == replay.Superseded {
			r.oracle.getRow(record.key).supersededAt = r.now
		}
	}
	if delete(r.disk.salvage, file.Name); reason.IsHeld() {
		r.disk.held[file.Name], r.disk.holdReasons[file.Name] = r.contents[file.Name], reason
	} else {
		r.disk.quarantined = append(slices.Clip(r.disk.quarantined), namedFile{file.Name, r.contents[file.Name]})
	}
}

func (r *salvageRun) holdFiles(files []*replay.File, reason replay.Reason) {
	for _, file := range files {
		r.reasons[file] = r.reasons[file].Join(reason)
	}
}

// replayBatches calls finish after the last batch. After a failure the run ends without it.
func (r *salvageRun) replayBatches(batches []replay.Batch, finish func()) {
	if len(batches) == 0 {
		r.waitForLastCommit(finish)
		return
	}
	batch, isWithheld := batches[0], map[int]bool{}
	blocks := slices.Clone(batch.Blocks)
	for index := range blocks {
		blocks[index] = batch.OfferBlock(index, r.history.Table)
	}
	run := &insertRun{group: r.group, decisions: insertion.New(blocks, r.history.Table.Version, true)}
	run.isCanceled, run.isCommand = func() bool { return r.process != r.owner }, r.isCommand
	if r.isCommand && r.history.Definition.Growths != nil {
		run.role = reservation.SalvageWrite
		run.approve = func(a *attempt, _ []insertion.Selection, proceed func(bool)) { r.checkOtherHomes(batch, a, proceed) }
	}
	run.build = func(selections []insertion.Selection) []builtPart {
		tableVersion := selections[0].TableVersion
		return r.buildParts(batch.PlanParts(slices.DeleteFunc(selections, func(selection insertion.Selection) bool {
			candidate := batch.GetSelectedCandidate(selection)
			candidate.IsApproved = r.isCommand
			decision := replay.ClassifyInsert(candidate, r.history)
			if decision.Action == replay.Hold {
				r.checkHold(candidate, decision.Reason)
				r.holdFiles(batch.Sources[selection.Block], decision.Reason)
				isWithheld[selection.Block] = true
			}
			return decision.Action == replay.Hold
		})), tableVersion)
	}
	run.observe = func(a *attempt) {
		r.log("%s replays %v: outcome %d at %s %s", names[r.replica], a.reservation.Verdicts, a.reply.Outcome, a.reply.Position, a.reply.Message)
		for index := 0; index < len(batch.Blocks) && a.reply.Outcome == replication.Done; index++ {
			if result := run.decisions.GetResult(index); result.Kind == insertion.Conflict || result.Kind == insertion.Moved {
				r.holdFiles(batch.Sources[index], replay.Conflict)
			} else if result.Kind == insertion.RefusedRange {
				if result.Range.Cause != manifest.UndecidedRange {
					candidate := batch.GetCandidate(index, manifest.Verdict{Kind: manifest.RefusedRange, Range: result.Range})
					r.holdFiles(batch.Sources[index], replay.ClassifyInsert(candidate, r.history).Reason)
				}
			} else if decision := replay.ClassifyInsert(batch.GetSavedCandidate(index, result.DetachedPartition, result.OtherDetachedPartitions), r.history); decision.Action == replay.Hold {
				r.holdFiles(batch.Sources[index], decision.Reason)
			}
			for _, source := range batch.Sources[index] {
				if !isWithheld[index] {
					r.oracle.checkReplay(r.findRecord(source, batch.Blocks[index]).share, run.decisions.GetResult(index), a)
				}
			}
		}
	}
	run.finish = func(reply replication.Reply) {
		isDone := reply.Outcome == replication.Done
		for index := range batch.Blocks {
			result := run.decisions.GetResult(index)
			isDone = isDone && result.Kind != insertion.Undecided && result.Range.Cause != manifest.UndecidedRange
		}
		if r.lastPosition = reply.Position; isDone {
			r.enqueueEvent(r.owner, r.getLatency(), func() { r.replayBatches(batches[1:], finish) })
		} else {
			r.enqueueEvent(r.owner, salvageRetryDelay, func() { r.isSalvaging = false })
		}
	}
	run.startAttempt()
}

// waitForLastCommit ends the run without finish if the replica does not apply that commit soon.
func (r *salvageRun) waitForLastCommit(finish func()) {
	if len(r.reasons) == 0 || r.machine.Manifest().Contains(r.lastPosition) {
		finish()
		r.isSalvaging = false
		return
	}
	r.enqueueEvent(r.owner, salvageRetryDelay, func() {
		if r.machine.Manifest().Contains(r.lastPosition) {
			finish()
		}
		r.isSalvaging = false
	})
}

// checkHold checks that the ordinary fork needs no operator: a renamed file with an insert into one partition, and no later DDL.
// The exception is a moved token in its present home, or one that an operator has replayed in a former home.
func (r *salvageRun) checkHold(candidate replay.Candidate, reason replay.Reason) {
	first, table := candidate.Shares[0], r.history.Table
	isOrdinary := strings.HasSuffix(first.File.Name, ".part") && candidate.Block.PartitionCount == 1 && first.TableVersion == table.Version
	if homes := growth.FindHomes(r.history.Definition, candidate.Block.ID); reason == replay.Moved && homes.Former != nil {
		isOrdinary = isOrdinary && homes.Present != r.shard && (first.GetOriginalVersion() == table.Version || !slices.Contains(homes.Former, r.shard))
	}
	if isOrdinary && first.File.HoldReason == "" && len(table.GenerationIDs) == 0 {
		r.fail("%s is held as %s, although it is committed, whole and at the newest version", r.findRecord(first.File, candidate.Block).share, reason)
	}
}

func (r *salvageRun) buildParts(plans []*replay.Part, tableVersion uint64) (parts []builtPart) {
	for _, plan := range plans {
		r.recordCoverage("replay")
		part := builtPart{blocks: plan.Blocks}
		for index, source := range plan.Sources {
			for _, record := range r.replayedRows[source.Name] {
				if plan.TakeInsert(index, record.block) {
					record.isApproved = record.isApproved || r.isCommand
					record.mayHaveDeletedRow = record.mayHaveDeletedRow || r.isCommand && source.LacksDelete
					if record.isErased {
						r.recordCoverage("replay after a delete")
					}
					part.records = append(part.records, insertRecord{share: record.share, tableVersion: tableVersion, isErased: record.isErased})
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
		if reason := r.reasons[file]; reason != "" {
			r.keepFile(file, file.ChooseStoredReason(reason, r.machine.Manifest()))
		} else {
			removed = append(removed, namedFile{file.Name, r.contents[file.Name]})
			delete(r.disk.salvage, file.Name)
		}
	}
	r.oracle.observeSalvaged(removed, r.startedAt)
}

// removeHeldFiles follows resolveHeldFiles. An operator keeps only the files that wait for ATTACH PARTITION, and sends conflicting rows again.
func (r *salvageRun) removeHeldFiles() {
	for _, file := range r.files {
		if reason := r.reasons[file]; reason == replay.Detached || reason == replay.Paused || reason.IsHeld() && !r.isCommand {
			delete(r.contents, file.Name)
		}
		if r.isCommand && r.reasons[file] == replay.Overlap && file.OffsetCheck != nil && r.machine.Manifest().ReconsumedAt > r.startIndex {
			delete(r.contents, file.Name) // Another replay has outdated its check, so `salvage list` can still show it as replayable.
		}
		for _, record := range r.contents[file.Name] {
			row := r.oracle.getRow(record.key)
			row.isHeldForOffsets = row.isHeldForOffsets || r.reasons[file] == replay.Overlap || r.reasons[file] == replay.Misplaced
			row.isSetAside = row.isSetAside || row.isUndecidable && r.reasons[file] == replay.Conflict
		}
	}
	r.recordCoverage("salvage command")
	maps.DeleteFunc(r.disk.held, func(name string, _ []insertRecord) bool { return r.contents[name] != nil })
	r.oracle.observeSalvaged(listFiles(r.contents), r.startedAt)
}
