package inventory

import (
	"maps"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// maxMergeSources bounds a local merge. A wider one runs in several steps.
const maxMergeSources = 1000

// Merge combines local files that are adjacent within one expected part.
type Merge struct {
	Target    File
	Sources   []File
	SizeBytes uint64 // An estimate.
}

// Conditions is what Reconcile needs to know beyond the manifest.
type Conditions struct {
	// IsCaughtUp says that the manifest is a leader's current one. Until then, a file that it does not
	// explain may belong to a later entry.
	IsCaughtUp bool
	// IsIndexIncomplete says that the block ID index can lack logged inserts, so that it cannot explain a staged file.
	IsIndexIncomplete bool
	// FindBlockWrites returns the applied records about a block ID.
	FindBlockWrites func(schema.BlockID) ([]manifest.BlockWrite, error)
}

// Reconcile compares the invalidated partitions with state.
func (v *Inventory) Reconcile(state *manifest.Manifest, conditions Conditions) {
	v.observeVoid(state)
	if v.checkStagedFiles(state); len(v.dirty) == 0 {
		return
	}
	conditions.FindBlockWrites = cacheBlockWrites(conditions.FindBlockWrites)
	for _, id := range slices.Sorted(maps.Keys(v.dirty)) {
		expected := state.Partitions[id]
		if expected == nil {
			expected = &manifest.Partition{ID: id}
		}
		local := v.ensurePartition(id)
		pass := reconciliation{Inventory: v, state: state, expected: expected, local: local, conditions: conditions}
		if hasActivated := pass.run(); pass.expireStaged() || hasActivated {
			pass.run()          // A staged file arrived after its entry.
			pass.expireStaged() // It can have closed the gap for which another one was kept.
		}
		v.recordResults(state, expected, local, computeTotals(expected, local))
		v.recordGaps(id, local)
		v.unmerged.setMember(id, len(local.merges) > 0)
		if len(local.files)+len(local.staged)+len(local.missing) == 0 {
			delete(v.partitions, id)
		}
	}
	v.reconciliationCount++
	clear(v.dirty)
	clear(v.heldEntries)
}

// observeVoid records which staged files can precede the last void of state. After a restart, those are all of its epoch or an earlier one.
func (v *Inventory) observeVoid(state *manifest.Manifest) {
	if v.voidedAt == state.VoidedAt {
		return
	}
	v.voidedAt, v.stagedBeforeVoid = state.VoidedAt, map[StagedFile]bool{}
	for _, staged := range v.ListStagedFiles() {
		v.stagedBeforeVoid[staged] = staged.Ticket.Epoch <= state.GetEpoch(state.VoidedAt)
	}
}

// cacheBlockWrites makes find read the records of an ID once. The staged files of hundreds of partitions can share it.
func cacheBlockWrites(find func(schema.BlockID) ([]manifest.BlockWrite, error)) func(schema.BlockID) ([]manifest.BlockWrite, error) {
	var found map[schema.BlockID][]manifest.BlockWrite
	return func(id schema.BlockID) (writes []manifest.BlockWrite, err error) {
		writes, isFound := found[id]
		if isFound {
			return writes, nil
		}
		if writes, err = find(id); err != nil {
			return writes, err
		}
		if found == nil {
			found = map[schema.BlockID][]manifest.BlockWrite{}
		}
		found[id] = writes
		return writes, nil
	}
}

// checkStagedFiles invalidates the partitions with a staged file that is expired, or that can be a missing part.
func (v *Inventory) checkStagedFiles(state *manifest.Manifest) {
	isDue := v.isStagedCheckDue && (len(v.incomplete.members) > 0 || state.MayHaveExpiredFrom(v.firstTicket))
	if v.isStagedCheckDue = false; !isDue {
		return
	}
	v.firstTicket = manifest.Ticket{Epoch: math.MaxUint64}
	for id := range v.staging.members {
		local := v.partitions[id]
		for _, staged := range local.staged {
			if v.firstTicket = getEarlierTicket(v.firstTicket, staged.Ticket); len(local.missing) > 0 || state.IsExpired(staged.Ticket) {
				v.Invalidate(id)
			}
		}
	}
}

// reconciliation is one pass over one partition.
type reconciliation struct {
	*Inventory
	state      *manifest.Manifest
	expected   *manifest.Partition
	local      *partition
	conditions Conditions
	discarded  []File
	wasServed  []File // Before this pass. It is set only in a history from part files.
}

// run walks the files and the expected parts together. It reports whether it activated a staged file.
func (r *reconciliation) run() (hasActivated bool) {
	local := r.local
	if r.state.RebuiltIn != 0 && r.state.RebuiltIn == local.rebuiltIn {
		r.wasServed = slices.Clone(local.served)
	}
	local.rebuiltIn = r.state.RebuiltIn
	local.served, local.missing, local.gaps, local.merges, local.orphans = local.served[:0], nil, nil, nil, nil
	files := local.files
	var inside []File
	isPreviousMissing := false
	for _, part := range r.expected.Parts {
		inside = inside[:0]
		for ; len(files) > 0 && files[0].Min <= part.Max; files = files[1:] {
			if file := files[0]; r.isLive(file) {
				if part.Min <= file.Min && file.Max <= part.Max {
					inside = append(inside, file)
				} else {
					local.orphans = append(local.orphans, file)
				}
			}
		}
		isMissing := !r.matchFilesToPart(part, inside)
		if isMissing {
			r.addMissing(part, isPreviousMissing)
		}
		isPreviousMissing = isMissing
	}
	for _, file := range files {
		if r.isLive(file) {
			local.orphans = append(local.orphans, file)
		}
	}
	r.quarantineOrphans()
	if len(r.discarded) > 0 {
		slices.SortFunc(r.discarded, compareFiles)
		local.files = slices.DeleteFunc(local.files, func(file File) bool {
			_, isDiscarded := slices.BinarySearchFunc(r.discarded, file, compareFiles)
			if isDiscarded {
				r.fileSummary.remove(file)
			}
			return isDiscarded
		})
	}
	for _, part := range local.missing {
		if len(local.staged) > 0 && part.Min == part.Max && r.activateMissing(GetFile(r.state, r.expected.ID, part)) {
			hasActivated = true
		}
	}
	return hasActivated
}

func (r *reconciliation) activateMissing(file File) bool {
	return r.activateFile(r.local, file, func(staged StagedFile) bool { return r.conditions.CanSupply(r.state, staged, file) },
		func(staged StagedFile) bool {
			sequence, err := r.conditions.findTicketSequence(staged, file)
			return err == nil && sequence != 0
		})
}

// CanSupply reports whether staged can be the file of an expected part with the same content. The block ID index knows the
// ticket of that part, unless it was read from files. Any ticket of its epoch that no later entry can name then suffices.
func (c Conditions) CanSupply(state *manifest.Manifest, staged StagedFile, file File) bool {
	sequence, err := c.findTicketSequence(staged, file)
	if err != nil || staged.Ticket.Epoch != file.Epoch {
		return false
	}
	return sequence == staged.Ticket.Sequence && sequence != 0 || sequence == 0 && state.IsExpired(staged.Ticket)
}

// findTicketSequence returns the ticket of the entry of file if the records of the block ID of staged have it, and otherwise 0.
func (c Conditions) findTicketSequence(staged StagedFile, file File) (uint64, error) {
	indexed, err := c.FindBlockWrites(staged.BlockID)
	for index := range indexed {
		if write := &indexed[index]; write.Position == file.Position() && write.TicketSequence != 0 {
			return write.TicketSequence, err
		}
	}
	return 0, err
}

// quarantineOrphans keeps only the orphans that overlap a missing part. A merge on an abandoned branch leaves such a
// file. Its rows are extracted if no peer has them, and salvaged if the part is voided first.
func (r *reconciliation) quarantineOrphans() {
	r.local.orphans = slices.DeleteFunc(r.local.orphans, func(file File) bool {
		isNeeded := slices.ContainsFunc(r.local.gaps, func(gap manifest.Range) bool { return gap.Overlaps(file.Partition, file.Min, file.Max) })
		if !isNeeded {
			r.quarantineUnexplained(file)
		}
		return !isNeeded
	})
}

// isLive reports whether file belongs to the applied history and is not dropped. It disposes of a file
// that is dropped or on another branch, and leaves one alone that a later entry can explain.
func (r *reconciliation) isLive(file File) bool {
	if !r.state.Contains(file.Position()) {
		if r.state.Excludes(file.Position()) {
			r.salvage(file)
		}
		return false
	}
	tombstone, isDropped := r.expected.FindTombstone(file.Min, file.Max)
	switch {
	case isDropped && tombstone.Voided:
		r.salvage(file)
	case isDropped:
		r.remove(file)
	}
	return !isDropped
}

// matchFilesToPart serves part from files, which lie within it, if they hold exactly its rows.
func (r *reconciliation) matchFilesToPart(part manifest.Part, files []File) bool {
	sources := files
	if len(files) > 1 {
		sources = SelectMaximal(files)
	}
	var rowCount, attemptIDSum uint64
	for _, file := range sources {
		rowCount += file.RowCount
		attemptIDSum += file.AttemptIDSum
	}
	if rowCount != part.RowCount || attemptIDSum != part.AttemptIDSum {
		switch {
		case rowCount >= part.RowCount && r.spansTTLDrop(part) && r.conditions.IsCaughtUp:
			// An abandoned branch has merged the expired rows too. The files can be the only copy of the other rows.
			for _, file := range sources {
				r.salvage(file)
			}
		case rowCount >= part.RowCount:
			for _, file := range sources {
				// Sources from before a history from part files come first, and explain the mismatch if there are any.
				if file.Epoch < r.state.RebuiltIn || sources[0].Epoch >= r.state.RebuiltIn {
					r.quarantineUnexplained(file)
				}
			}
		case len(sources) == 1 && sources[0].Min == part.Min && sources[0].Max == part.Max && r.conditions.IsCaughtUp:
			r.salvage(sources[0]) // An abandoned branch has merged the same range after a TTL drop. No fetch could complete it.
		}
		return false
	}
	r.local.served = append(r.local.served, sources...)
	remaining := sources
	for _, file := range files {
		if len(remaining) > 0 && file == remaining[0] {
			remaining = remaining[1:]
		} else {
			r.remove(file)
		}
	}
	if len(sources) > 1 {
		r.local.merges = append(r.local.merges, planMerge(part, sources))
	}
	return true
}

// spansTTLDrop reports whether the TTL had removed rows between the sources of part.
func (r *reconciliation) spansTTLDrop(part manifest.Part) bool {
	return slices.ContainsFunc(r.expected.Tombstones, func(t manifest.Tombstone) bool {
		return !t.Voided && part.Min < t.Min && t.Max < part.Max
	})
}

// SelectMaximal returns the files of one partition, sorted by compareFiles, that no earlier one overlaps.
func SelectMaximal(files []File) []File {
	selected := slices.Grow([]File(nil), len(files))
	for _, file := range files {
		if len(selected) == 0 || file.Min > selected[len(selected)-1].Max {
			selected = append(selected, file)
		}
	}
	return selected
}

func planMerge(part manifest.Part, sources []File) Merge {
	isWhole := len(sources) <= maxMergeSources
	if !isWhole {
		sources = sources[len(sources)-maxMergeSources:]
	}
	first, last := sources[0], sources[len(sources)-1]
	target := File{Partition: first.Partition, Min: first.Min, Max: last.Max, Epoch: last.Epoch}
	for _, source := range sources {
		target.Level = max(target.Level, source.Level+1)
		target.RowCount += source.RowCount
		target.AttemptIDSum += source.AttemptIDSum
	}
	if isWhole {
		target.Level = part.Level
	}
	return Merge{Target: target, Sources: sources, SizeBytes: estimateSize(part, target.RowCount)}
}

func (r *reconciliation) addMissing(part manifest.Part, isPreviousMissing bool) {
	local := r.local
	local.missing = append(local.missing, part)
	if isPreviousMissing {
		local.gaps[len(local.gaps)-1].Max = part.Max
	} else {
		local.gaps = append(local.gaps, manifest.Range{Partition: r.expected.ID, Min: part.Min, Max: part.Max})
	}
}

// expireStaged disposes of the staged files that no entry can name any more. One that the history has logged
// gets its position: it arrived after its entry, or a snapshot replaced the entry, and it can be the only copy of
// an insert that has since been merged or voided. expireStaged reports whether there was such a file.
func (r *reconciliation) expireStaged() (hasActivated bool) {
	r.local.staged = slices.DeleteFunc(r.local.staged, func(staged StagedFile) bool {
		if !r.state.IsExpired(staged.Ticket) {
			return false
		}
		indexed, err := r.conditions.FindBlockWrites(staged.BlockID)
		position, isLogged := r.state.FindAttempt(staged.Ticket, indexed)
		file := getInsertedFile(position, manifest.NewPart{Partition: staged.Partition, RowCount: staged.RowCount, AttemptIDSum: staged.AttemptIDSum})
		switch {
		case err != nil:
			return false
		case isLogged && !r.local.hasFile(file):
			r.actions.Activate, hasActivated = append(r.actions.Activate, Activation{Staged: staged, File: file, IsTicketLogged: true}), true
			r.addFile(r.local, file)
		case !isLogged && r.conditions.IsIndexIncomplete:
			return false
		case staged.Ticket.Epoch < r.state.RebuiltIn:
			// The journals that could tell whether it was saved are lost.
			r.actions.OnlyStaged = append(r.actions.OnlyStaged, staged.FileName())
		case !isLogged && (staged.Ticket.Epoch < r.state.ForcedIn || r.mayHaveVoidedRows(staged, indexed)):
			r.actions.Unlogged = append(r.actions.Unlogged, staged.FileName())
		case !isLogged && len(r.local.missing) > 0:
			return false // A refused replay or retry can have the last copy of the missing rows.
		default:
			r.actions.Remove = append(r.actions.Remove, staged.FileName())
		}
		return true
	})
	return hasActivated
}

// mayHaveVoidedRows reports whether the partition has voided rows, and the last void follows staged or one of writes. Those are the
// records of the block ID in its name: see insertion.Insertion.ChooseStagedID. Only salvage can tell whether it has voided rows.
func (r *reconciliation) mayHaveVoidedRows(staged StagedFile, writes []manifest.BlockWrite) bool {
	return r.hasVoidWithin(0, r.state.VoidedAt) && (r.stagedBeforeVoid[staged] || slices.ContainsFunc(writes, r.state.PrecedesVoid))
}

func (r *reconciliation) hasVoidWithin(minIndex, maxIndex uint64) bool {
	return slices.ContainsFunc(r.expected.Tombstones, func(t manifest.Tombstone) bool { return t.Voided && t.Min <= maxIndex && minIndex <= t.Max })
}

func (r *reconciliation) discard(file File) { r.discarded = append(r.discarded, file) }

// remove deletes a file whose range shows that its rows are dropped or in another file. A history from part files
// lacks the older files that were absent then, even within its ranges. It vouches only for those that it has served.
func (r *reconciliation) remove(file File) {
	if _, wasServed := slices.BinarySearchFunc(r.wasServed, file, compareFiles); file.Epoch < r.state.RebuiltIn && !wasServed {
		r.salvage(file)
		return
	}
	r.discard(file)
	r.actions.Remove = append(r.actions.Remove, file.FileName())
}

func (r *reconciliation) salvage(file File) {
	r.discard(file)
	r.actions.Salvage = append(r.actions.Salvage, file.FileName())
}

func (r *reconciliation) quarantineUnexplained(file File) {
	switch {
	case !r.conditions.IsCaughtUp:
	case file.Epoch < r.state.RebuiltIn:
		r.salvage(file)
	case r.hasVoidWithin(file.Min, file.Max):
		r.salvage(file) // A merge has joined them with other rows.
	default:
		r.discard(file)
		r.actions.Quarantine = append(r.actions.Quarantine, file)
	}
}
