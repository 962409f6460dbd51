package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

type journalImage struct {
	exists   bool
	state    replication.DurableState
	snapshot [][]byte
	entries  []*manifest.Entry
	blocks   map[schema.BlockID][]manifest.BlockWrite
}

func (j journalImage) clone() journalImage {
	j.blocks, j.entries = maps.Clone(j.blocks), slices.Clip(j.entries)
	return j
}

// journalWrite is one batch of the journal. One without a sequence only changes the block ID index.
type journalWrite struct {
	replication.JournalWrite
	deletedBlocks []schema.BlockID
}

func (j *journalImage) apply(write *journalWrite) {
	for _, record := range write.Blocks {
		if !slices.ContainsFunc(j.blocks[record.ID], func(other manifest.BlockWrite) bool { return isSameWrite(record, other) }) {
			j.blocks[record.ID] = append(slices.Clip(j.blocks[record.ID]), record)
		}
	}
	for _, id := range write.deletedBlocks {
		delete(j.blocks, id)
	}
	if write.Sequence == 0 {
		return
	}
	j.exists, j.state = true, write.State
	if write.Snapshot != nil {
		j.snapshot = write.Snapshot
	}
	for len(j.entries) > 0 && j.entries[0].Position.Index <= write.TrimThrough {
		j.entries = j.entries[1:]
	}
	for len(j.entries) > 0 && j.entries[len(j.entries)-1].Position.Index > write.KeepThrough {
		j.entries = slices.Clip(j.entries[:len(j.entries)-1])
	}
	j.entries = append(j.entries, write.Entries...)
}

func isSameWrite(a, b manifest.BlockWrite) bool {
	return a.Position == b.Position && a.MinIndex == b.MinIndex && a.Clock == b.Clock && a.BlockIdentity == b.BlockIdentity &&
		a.IndexedIn == b.IndexedIn && slices.Equal(a.Partitions, b.Partitions)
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

func (j *journalImage) getLastPosition() manifest.Position {
	switch {
	case len(j.entries) > 0:
		return j.entries[len(j.entries)-1].Position
	case j.exists:
		return j.load().Snapshot.Head.Position
	}
	return manifest.Position{}
}

// rename is a change of the parts directory that has not been synced. An empty target is a removal.
type rename struct {
	source, target string
}

// diskState says what a journal can have lost since a process on its disk was last verified.
type diskState uint8

const (
	intactDisk diskState = iota
	emptyDisk
	oldDisk // An earlier copy, or a disk that was replaced.
)

// disk keeps what a process sees apart from what a power loss leaves.
type disk struct {
	retriedBlocks map[manifest.Block]bool // The held inserts that an operator has found in another home of their token.

	hasJoinedNewGroup       bool // Since its journal was last erased. It has then lost no insert.
	id                      uint64
	state                   diskState
	journal, durableJournal journalImage
	unsyncedWrites          []*journalWrite
	files, durableFiles     map[string][]insertRecord
	unsyncedRenames         []rename
	packs                   []*pack
	salvage, held           map[string][]insertRecord
	onlyStagedNames         []string                 // Of the files that have entered salvage without an entry.
	holdReasons             map[string]replay.Reason // Of the held files.
	quarantined             []namedFile
	catalog                 *catalogVersion // Nil if the node has no copy.
	vote                    consensus.Record
	hasLostVotes            bool // No acceptor on it has been verified since it replaced another disk.
}

type namedFile struct {
	name    string
	records []insertRecord
}

func listFiles(directory map[string][]insertRecord) (files []namedFile) {
	for _, name := range slices.Sorted(maps.Keys(directory)) {
		files = append(files, namedFile{name, directory[name]})
	}
	return files
}

// listSalvagedFiles returns the pending and the held files.
func (d *disk) listSalvagedFiles() []namedFile {
	return append(listFiles(d.salvage), listFiles(d.held)...)
}

func newDisk() *disk {
	d := &disk{files: map[string][]insertRecord{}, durableFiles: map[string][]insertRecord{}, salvage: map[string][]insertRecord{}}
	d.held, d.holdReasons = map[string][]insertRecord{}, map[string]replay.Reason{}
	d.eraseJournal()
	return d
}

func (d *disk) eraseJournal() {
	d.hasJoinedNewGroup = false
	d.journal = journalImage{blocks: map[schema.BlockID][]manifest.BlockWrite{}}
	d.durableJournal, d.unsyncedWrites, d.state = d.journal.clone(), nil, emptyDisk
}

// FindBlockWrites implements replication.BlockIndex.
func (d *disk) FindBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error) {
	return d.journal.blocks[id], nil
}

func (d *disk) writeJournal(write *journalWrite) {
	d.journal.apply(write)
	d.unsyncedWrites = append(d.unsyncedWrites, write)
}

func (d *disk) addBlockWrites(writes []manifest.BlockWrite) {
	d.writeJournal(&journalWrite{JournalWrite: replication.JournalWrite{Blocks: writes}})
}

// syncJournal makes the writes up to last durable, unless a later sync has done so.
func (d *disk) syncJournal(last *journalWrite) {
	count := slices.Index(d.unsyncedWrites, last) + 1
	for _, write := range d.unsyncedWrites[:count] {
		d.durableJournal.apply(write)
	}
	d.unsyncedWrites = d.unsyncedWrites[count:]
}

func (r rename) apply(files map[string][]insertRecord) {
	if records, found := files[r.source]; found && r.target != "" {
		files[r.target] = records
	}
	delete(files, r.source)
}

func (d *disk) rename(source, target string) {
	d.unpack(source)
	d.unpack(target)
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

func (d *disk) createFile(name string, records []insertRecord) {
	d.unpack(name)
	d.syncDirectory()
	d.files[name], d.durableFiles[name] = records, records
}

// copyDurable returns the disk as a power loss that keeps nothing unsynced would leave it.
func (d *disk) copyDurable() *disk {
	return &disk{
		id: d.id, state: d.state, hasJoinedNewGroup: d.hasJoinedNewGroup, catalog: d.catalog, vote: d.vote, hasLostVotes: d.hasLostVotes,
		held: maps.Clone(d.held), holdReasons: maps.Clone(d.holdReasons), onlyStagedNames: slices.Clip(d.onlyStagedNames),

		journal: d.durableJournal.clone(), durableJournal: d.durableJournal.clone(),
		files: maps.Clone(d.durableFiles), durableFiles: maps.Clone(d.durableFiles), salvage: maps.Clone(d.salvage), quarantined: d.quarantined,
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
