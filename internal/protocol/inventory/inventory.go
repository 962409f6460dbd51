// Package inventory reconciles the part files of one replica with the manifest. From file names alone it
// decides which files are served, merged, deleted, quarantined or salvaged, and which rows must be fetched. It
// performs no I/O.
package inventory

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Activation renames a staged file, because a committed entry names it.
type Activation struct {
	Staged StagedFile
	File   File
	// IsTicketLogged says that the entry of File has the ticket of Staged, so it names every file of that ticket.
	IsTicketLogged bool
}

// Actions lists file operations. The inventory has already accounted for them.
type Actions struct {
	Activate   []Activation
	Salvage    []string // Names of files whose inserts the history may lack, for replay under their block IDs.
	OnlyStaged []string // Like Salvage, for the staged files that precede a history from part files. No known entry names them.
	Quarantine []File   // Files that neither the manifest nor a tombstone explains.
	Unlogged   []string // Names of staged files that no known entry names, and that can have rows which the history lacks. They are held.
	Remove     []string // Names of files whose rows are dropped, held by another file or never logged.
}

// Inventory is the set of one replica's files for one group.
type Inventory struct {
	partitions          map[string]*partition
	dirty               map[string]struct{} // Partitions that Reconcile has to examine.
	populated           partitionSet        // Partitions with served files.
	incomplete          partitionSet        // Partitions with missing parts.
	unmerged            partitionSet        // Partitions with merges to do.
	staging             partitionSet        // Partitions with staged files.
	fragmented          partitionSet        // See ListFragmented.
	incompleteBounds    []partitionBounds   // One for each member of incomplete, in any order.
	gapSummary          *gapSummary         // Nil if it has to be computed again.
	fileSummary         fileSummary
	version             uint64
	actions             Actions
	reconciliationCount uint64

	// heldEntries has results of HoldsAll. Whatever removes a file invalidates a partition, and Reconcile then clears it.
	heldEntries           map[*manifest.Entry]bool
	populatedList         []*partition // Parallel to populated.list(), or nil.
	totals                Totals
	partitionsByFileCount map[int]int // The number of partitions that have each positive count of served files.
	// isStagedCheckDue makes the next Reconcile look for staged files that are expired, or can supply a missing part.
	isStagedCheckDue bool
	firstTicket      manifest.Ticket // A lower bound of the tickets of the staged files.
	// voidedAt is the manifest's at the last Reconcile, and stagedBeforeVoid has the staged files from when that changed.
	voidedAt         uint64
	stagedBeforeVoid map[StagedFile]bool
}

type partition struct {
	files  []File // Sorted by compareFiles.
	staged []StagedFile

	// The results of the last reconciliation.
	rebuiltIn       manifest.Epoch
	detachedThrough uint64
	served          []File
	missing         []manifest.Part
	gaps            []manifest.Range // The missing parts, with neighbors joined.
	boundsNumber    int              // See partitionBounds. It is 0 if no part is missing.
	merges          []Merge
	orphans         []File // Files that match no expected part, but can hold rows of a missing one.
	version         uint64 // Changes whenever served can have changed.
	totals          Totals
	isFragmented    bool
	expectedCount   int // Of the expected parts.
	insertedCount   int // Of the attached, served files that hold one entry.
}

// New returns an inventory of the given files. Reconcile must run before it is read.
func New(files []File, staged []StagedFile) *Inventory {
	inventory := &Inventory{
		partitions: map[string]*partition{}, dirty: map[string]struct{}{}, partitionsByFileCount: map[int]int{},
		heldEntries: map[*manifest.Entry]bool{},
	}
	for _, file := range slices.SortedFunc(slices.Values(files), compareFiles) {
		inventory.AddFile(file)
	}
	for _, file := range staged {
		inventory.AddStagedFile(file)
	}
	return inventory
}

func (v *Inventory) ensurePartition(id string) *partition {
	local := v.partitions[id]
	if local == nil {
		local = &partition{}
		v.partitions[id] = local
	}
	return local
}

// Invalidate makes the next Reconcile examine the given partitions.
func (v *Inventory) Invalidate(partitions ...string) {
	for _, id := range partitions {
		v.dirty[id] = struct{}{}
	}
}

// InvalidateAll makes the next Reconcile examine every partition of state and of the inventory.
func (v *Inventory) InvalidateAll(state *manifest.Manifest) {
	v.Invalidate(slices.Collect(maps.Keys(state.Partitions))...)
	v.Invalidate(slices.Collect(maps.Keys(v.partitions))...)
}

// InvalidateStaged makes the next Reconcile judge the staged files again.
func (v *Inventory) InvalidateStaged() { v.isStagedCheckDue = true }

// AddFile records a durable file.
func (v *Inventory) AddFile(file File) {
	v.addFile(v.ensurePartition(file.Partition), file)
	v.Invalidate(file.Partition)
}

func (v *Inventory) addFile(local *partition, file File) {
	if index, found := local.findFile(file); !found {
		local.files = slices.Insert(local.files, index, file)
		v.fileSummary.add(file)
	}
}

// RemoveFile records that file is gone or corrupt, and reports whether the inventory had it.
func (v *Inventory) RemoveFile(file File) bool {
	local := v.ensurePartition(file.Partition)
	index, found := slices.BinarySearchFunc(local.files, file, compareFiles)
	if found {
		v.fileSummary.remove(local.files[index])
		local.files = slices.Delete(local.files, index, index+1)
		v.Invalidate(file.Partition)
	}
	return found
}

// SalvageFile gives up a file of the history that can no longer be read as it is. Its rows are fetched, and salvage deletes it
// once two replicas have them.
func (v *Inventory) SalvageFile(file File) {
	if v.RemoveFile(file) {
		v.actions.Salvage = append(v.actions.Salvage, file.FileName())
	}
}

// AddStagedFile records a durable staged file.
func (v *Inventory) AddStagedFile(staged StagedFile) {
	local := v.ensurePartition(staged.Partition)
	if !slices.Contains(local.staged, staged) {
		local.staged = append(local.staged, staged)
	}
	v.staging.setMember(staged.Partition, true)
	v.firstTicket, v.isStagedCheckDue = getEarlierTicket(v.firstTicket, staged.Ticket), true
}

func getEarlierTicket(a, b manifest.Ticket) manifest.Ticket {
	if a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Sequence < b.Sequence {
		return a
	}
	return b
}

// RemoveStagedFiles forgets those of files that the inventory has.
func (v *Inventory) RemoveStagedFiles(files []StagedFile) {
	for _, staged := range files {
		local := v.ensurePartition(staged.Partition)
		local.staged = slices.DeleteFunc(local.staged, func(other StagedFile) bool { return other == staged })
		v.Invalidate(staged.Partition)
	}
}

// stagedFilter selects among the staged files with the same content. A replay keeps the attempt IDs, so the content
// does not say which entry a file belongs to.
type stagedFilter func(StagedFile) bool

func getTicket(entry *manifest.Entry) manifest.Ticket {
	return manifest.Ticket{Epoch: entry.Position.Epoch, Sequence: entry.Insert.TicketSequence}
}

// matchTicket selects the files that were staged for the insert entry.
func matchTicket(entry *manifest.Entry) stagedFilter { return selectTicket(getTicket(entry)) }

func selectTicket(ticket manifest.Ticket) stagedFilter {
	return func(staged StagedFile) bool { return staged.Ticket == ticket }
}

func (p *partition) findStaged(file File, isSelected stagedFilter) int {
	return slices.IndexFunc(p.staged, func(s StagedFile) bool {
		return s.RowCount == file.RowCount && s.AttemptIDSum == file.AttemptIDSum && isSelected(s)
	})
}

// takeStaged removes and returns the selected staged file with the content of file.
func (p *partition) takeStaged(file File, isSelected stagedFilter) (StagedFile, bool) {
	index := p.findStaged(file, isSelected)
	if index < 0 {
		return StagedFile{}, false
	}
	staged := p.staged[index]
	p.staged = slices.Delete(p.staged, index, index+1)
	return staged, true
}

func getInsertedFile(position manifest.Position, part manifest.NewPart) File {
	return File{
		Partition: part.Partition, Min: position.Index, Max: position.Index,
		RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, Epoch: position.Epoch,
	}
}

// Holds reports whether the replica has the rows of a part of an unapplied entry.
func (v *Inventory) Holds(entry *manifest.Entry, part manifest.NewPart) bool {
	local, file := v.partitions[part.Partition], getInsertedFile(entry.Position, part)
	return local != nil && (local.findStaged(file, matchTicket(entry)) >= 0 || local.hasFile(file))
}

// HasStagedParts reports whether each of parts has a staged file of ticket.
func (v *Inventory) HasStagedParts(ticket manifest.Ticket, parts []manifest.NewPart) bool {
	return !slices.ContainsFunc(parts, func(part manifest.NewPart) bool {
		local := v.partitions[part.Partition]
		return local == nil || local.findStaged(getInsertedFile(manifest.Position{}, part), selectTicket(ticket)) < 0
	})
}

// HoldsAll reports whether Holds is true for every part of the unapplied insert entry. Each report asks that again.
func (v *Inventory) HoldsAll(entry *manifest.Entry) bool {
	if len(v.dirty) == 0 && v.heldEntries[entry] {
		return true
	}
	isHeld := !slices.ContainsFunc(entry.Insert.Parts, func(part manifest.NewPart) bool { return !v.Holds(entry, part) })
	if isHeld {
		v.heldEntries[entry] = true
	}
	return isHeld
}

// HasFile reports whether ListFiles has file.
func (v *Inventory) HasFile(file File) bool {
	local := v.partitions[file.Partition]
	return local != nil && local.hasFile(file)
}

func (p *partition) hasFile(file File) bool {
	_, found := p.findFile(file)
	return found
}

// findFile is a binary search that is fast for a new insert.
func (p *partition) findFile(file File) (index int, found bool) {
	if len(p.files) == 0 || p.files[len(p.files)-1].Min < file.Min {
		return len(p.files), false
	}
	return slices.BinarySearchFunc(p.files, file, compareFiles)
}

// ApplyInsert gives the staged files of an insert entry, which state has just applied, their final names. Its cost does not
// depend on the size of a partition that serves all of its files and lacks none: Reconcile would only append the new file.
func (v *Inventory) ApplyInsert(state *manifest.Manifest, entry *manifest.Entry) {
	delete(v.heldEntries, entry)
	isOfEntry := matchTicket(entry)
	for _, part := range entry.Insert.Parts {
		file, local, expected := getInsertedFile(entry.Position, part), v.ensurePartition(part.Partition), state.Partitions[part.Partition]
		file.Partition = expected.ID // All files then share one string, which stays in the processor's cache.
		_, isDirty := v.dirty[part.Partition]
		isSettled := !isDirty && len(local.missing) == 0 && len(local.files) == len(local.served) &&
			local.expectedCount == len(expected.Parts)-1 && local.rebuiltIn == state.RebuiltIn
		if !v.activateFile(local, file, isOfEntry, isOfEntry) || !isSettled {
			v.Invalidate(part.Partition)
			continue
		}
		local.served, local.insertedCount = append(local.served, file), local.insertedCount+1
		totals := local.totals
		totals.replace(Totals{}, Totals{FileCount: 1, HeldRowCount: part.RowCount, RowCount: part.RowCount, SizeBytes: part.SizeBytes, attachedCount: 1})
		v.recordResults(state, expected, local, totals)
	}
}

// ActivateExpected gives its final name to each selected staged file that is an expected part of state.
func (v *Inventory) ActivateExpected(state *manifest.Manifest, isSelected func(*manifest.Manifest, StagedFile, File) bool) {
	for _, id := range v.staging.list() {
		if expected := state.Partitions[id]; expected != nil {
			v.Invalidate(id)
			for _, part := range expected.Parts {
				if part.Min == part.Max {
					file := GetFile(state, id, part)
					v.activateFile(v.partitions[id], file, func(staged StagedFile) bool { return isSelected(state, staged, file) }, nil)
				}
			}
		}
	}
}

// activateFile renames the selected staged file that has the content of file, and reports whether it did.
// isTicketLogged, if not nil, decides that field of the Activation.
func (v *Inventory) activateFile(local *partition, file File, isSelected, isTicketLogged stagedFilter) bool {
	if local.hasFile(file) {
		return false
	}
	staged, found := local.takeStaged(file, isSelected)
	if found {
		v.actions.Activate = append(v.actions.Activate, Activation{Staged: staged, File: file, IsTicketLogged: isTicketLogged != nil && isTicketLogged(staged)})
		v.addFile(local, file)
	}
	return found
}

// SalvageInsert salvages the staged files of an insert entry that is cut from the journal. The insert may have been
// acknowledged on a branch that was then abandoned.
func (v *Inventory) SalvageInsert(entry *manifest.Entry) {
	for _, part := range entry.Insert.Parts {
		if local := v.partitions[part.Partition]; local != nil {
			if staged, found := local.takeStaged(getInsertedFile(entry.Position, part), matchTicket(entry)); found {
				v.actions.Salvage = append(v.actions.Salvage, staged.FileName())
				v.Invalidate(part.Partition)
			}
		}
	}
}

// TakeActions returns the file operations decided since the last call.
func (v *Inventory) TakeActions() Actions {
	actions := v.actions
	v.actions = Actions{}
	return actions
}

// ListFiles returns all files except staged ones, by partition.
func (v *Inventory) ListFiles() []File {
	files := slices.Grow([]File(nil), v.CountFiles())
	for _, id := range slices.Sorted(maps.Keys(v.partitions)) {
		files = append(files, v.partitions[id].files...)
	}
	return files
}

// ListPartitionFiles is ListFiles for one partition.
func (v *Inventory) ListPartitionFiles(id string) []File {
	if local := v.partitions[id]; local != nil {
		return slices.Clone(local.files)
	}
	return nil
}

// ListStagedFiles returns the staged files, by partition.
func (v *Inventory) ListStagedFiles() []StagedFile {
	var files []StagedFile
	for _, id := range v.staging.list() {
		files = append(files, v.partitions[id].staged...)
	}
	return files
}
