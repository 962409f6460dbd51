//go:build pending_port

package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// share is the rows that one attempt of one insert wrote to one partition. A file is a list of shares.
type share struct {
	block     replication.Block
	partition string
	attemptID uint64
	rowCount  uint64
}

type journalImage struct {
	exists   bool
	state    replication.DurableState
	snapshot [][]byte
	entries  []*manifest.Entry
	blocks   map[schema.BlockID][]manifest.BlockWrite
}

func (j journalImage) clone() journalImage {
	j.blocks = maps.Clone(j.blocks)
	return j
}

// apply applies write. One without a sequence only adds to the block ID index.
func (j *journalImage) apply(write *replication.JournalWrite) {
	for _, record := range write.Blocks {
		j.blocks[record.ID] = append(slices.Clip(j.blocks[record.ID]), record)
	}
	if write.Sequence == 0 {
		return
	}
	j.exists, j.state = true, write.State
	if write.Snapshot != nil {
		j.snapshot = write.Snapshot
	}
	kept := slices.DeleteFunc(slices.Clone(j.entries), func(entry *manifest.Entry) bool {
		return entry.Position.Index <= write.TrimThrough || entry.Position.Index > write.KeepThrough
	})
	j.entries = append(kept, write.Entries...)
}

func (j *journalImage) load() *replication.Journal {
	if !j.exists {
		return nil
	}
	snapshot, err := manifest.Decode(j.snapshot)
	if err != nil {
		panic(err)
	}
	return &replication.Journal{State: j.state, Snapshot: snapshot, Entries: slices.Clone(j.entries)}
}

// contains reports whether the journal has the entry at position, trimmed or not.
func (j *journalImage) contains(position manifest.Position) bool {
	if len(j.entries) > 0 && position.Index >= j.entries[0].Position.Index {
		offset := position.Index - j.entries[0].Position.Index
		return offset < uint64(len(j.entries)) && j.entries[offset].Position == position
	}
	return j.exists && j.load().Snapshot.Contains(position)
}

// rename is a change of the parts directory that has not been synced. An empty target is a removal.
type rename struct {
	source, target string
}

// disk keeps what a process sees apart from what a power loss leaves.
type disk struct {
	id                      uint64
	journal, durableJournal journalImage
	unsyncedWrites          []*replication.JournalWrite
	files, durableFiles     map[string][]share
	unsyncedRenames         []rename
	salvage                 map[string]salvagedFile
	detached                []salvagedFile
}

type salvagedFile struct {
	name      string
	shares    []share
	dropFloor uint64
}

func newDisk() *disk {
	d := &disk{files: map[string][]share{}, durableFiles: map[string][]share{}, salvage: map[string]salvagedFile{}}
	d.eraseJournal()
	return d
}

func (d *disk) eraseJournal() {
	d.journal = journalImage{blocks: map[schema.BlockID][]manifest.BlockWrite{}}
	d.durableJournal, d.unsyncedWrites = d.journal.clone(), nil
}

// FindBlockWrites implements replication.BlockIndex.
func (d *disk) FindBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error) {
	return d.journal.blocks[id], nil
}

func (d *disk) writeJournal(write *replication.JournalWrite) {
	d.journal.apply(write)
	d.unsyncedWrites = append(d.unsyncedWrites, write)
}

// syncJournal makes the writes up to last durable, unless a later sync has done so.
func (d *disk) syncJournal(last *replication.JournalWrite) {
	count := slices.Index(d.unsyncedWrites, last) + 1
	for _, write := range d.unsyncedWrites[:count] {
		d.durableJournal.apply(write)
	}
	d.unsyncedWrites = d.unsyncedWrites[count:]
}

func (r rename) apply(files map[string][]share) {
	if shares, found := files[r.source]; found && r.target != "" {
		files[r.target] = shares
	}
	delete(files, r.source)
}

func (d *disk) rename(source, target string) {
	change := rename{source, target}
	change.apply(d.files)
	d.unsyncedRenames = append(d.unsyncedRenames, change)
}

func (d *disk) syncDirectory() {
	for _, change := range d.unsyncedRenames {
		change.apply(d.durableFiles)
	}
	d.unsyncedRenames = nil
}

func (d *disk) createFile(name string, shares []share) {
	d.syncDirectory()
	d.files[name], d.durableFiles[name] = shares, shares
}

// copyDurable returns the disk as a power loss that keeps nothing unsynced would leave it.
func (d *disk) copyDurable() *disk {
	return &disk{
		id: d.id, journal: d.durableJournal.clone(), durableJournal: d.durableJournal.clone(),
		files: maps.Clone(d.durableFiles), durableFiles: maps.Clone(d.durableFiles), salvage: maps.Clone(d.salvage), detached: d.detached,
	}
}

// losePower keeps a prefix of the unsynced journal writes, and any subset of the unsynced renames.
func (d *disk) losePower(random *rand.Rand) *disk {
	if count := random.IntN(len(d.unsyncedWrites) + 1); count > 0 {
		d.syncJournal(d.unsyncedWrites[count-1])
	}
	d.unsyncedRenames = slices.DeleteFunc(d.unsyncedRenames, func(rename) bool { return random.IntN(2) == 0 })
	d.syncDirectory()
	return d.copyDurable()
}

// hasDurableShare reports whether a file has the rows of digest.
func (d *disk) hasDurableShare(attemptID uint64, isEligible func(name string) bool) bool {
	for name, shares := range d.durableFiles {
		if isEligible(name) && slices.ContainsFunc(shares, func(s share) bool { return s.attemptID == attemptID }) {
			return true
		}
	}
	return false
}
