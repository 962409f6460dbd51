package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// A key is a kind, the 16 bytes of the table's UUID, and a suffix.
const (
	groupKind = 'g' // The suffix is one of the sections below, and for the last two a big-endian index.
	blockKind = 'b' // The suffix is a block ID.

	stateSection    = 'a'
	snapshotSection = 'c'
	entrySection    = 'e'

	prefixBytes = 17
)

// Group is the journal of one group. Only PrepareWrite, SyncApplied and the methods of its block ID index are safe for concurrent use.
type Group struct {
	store *Store
	table uuid.UUID
	// The stored entries are those in (trimmedThrough, lastIndex].
	trimmedThrough, lastIndex uint64
	// applied is the applied index of the last write, and appliedBatch the number of the batch that set it.
	applied      uint64
	appliedBatch atomic.Uint64

	// blockMutex keeps AddBlockWrites away from DeleteBlock.
	blockMutex sync.RWMutex
	// blockGeneration outdates the cached values when records are added around the cache.
	blockGeneration atomic.Uint64
}

// GetGroup returns the journal of a table's group, which need not exist yet.
func (s *Store) GetGroup(tableUUID string) (*Group, error) {
	table, err := uuid.Parse(tableUUID)
	if err != nil || table.String() != tableUUID {
		return nil, fmt.Errorf("table UUID %q is not in canonical form", tableUUID)
	}
	return &Group{store: s, table: table}, nil
}

// ListGroups returns the table UUIDs that have a journal.
func (s *Store) ListGroups() ([]string, error) {
	var tables []string
	err := scanRange(s.db, []byte{groupKind}, []byte{groupKind + 1}, func(key, _ []byte) error {
		if len(key) == prefixBytes+1 && key[prefixBytes] == stateSection {
			tables = append(tables, uuid.UUID(key[1:prefixBytes]).String())
		}
		return nil
	})
	return tables, err
}

func (g *Group) getKey(kind byte, suffix ...byte) []byte {
	return slices.Concat([]byte{kind}, g.table[:], suffix)
}

func (g *Group) getIndexedKey(section byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(g.getKey(groupKind, section), index)
}

// getEnd returns a key above all keys of kind.
func (g *Group) getEnd(kind byte) []byte { return g.getKey(kind, bytes.Repeat([]byte{0xff}, 17)...) }

// Load reads the journal. It returns nil if there is none, and an error that wraps manifest.ErrCorrupt
// if it is not whole.
func (g *Group) Load() (*replication.Journal, error) {
	sections := map[byte][][]byte{}
	err := scanRange(g.store.db, g.getKey(groupKind, 0), g.getEnd(groupKind), func(key, value []byte) error {
		section := key[prefixBytes]
		if section != stateSection && section != snapshotSection && section != entrySection {
			return fmt.Errorf("%w: the journal has a key of section %q", manifest.ErrUnknownVersion, section)
		}
		sections[section] = append(sections[section], bytes.Clone(value))
		return nil
	})
	if err != nil || len(sections) == 0 {
		return nil, err
	}
	journal, err := decodeJournal(slices.Concat(sections[stateSection]...), sections[snapshotSection], sections[entrySection])
	if err != nil {
		return nil, err
	}
	g.trimmedThrough, g.lastIndex = getEntryRange(journal)
	return journal, nil
}

func getEntryRange(journal *replication.Journal) (trimmedThrough, lastIndex uint64) {
	trimmedThrough = journal.Snapshot.Index()
	if len(journal.Entries) > 0 {
		trimmedThrough = journal.Entries[0].Position.Index - 1
	}
	return trimmedThrough, trimmedThrough + uint64(len(journal.Entries))
}

func decodeJournal(state []byte, chunks, entries [][]byte) (*replication.Journal, error) {
	journal := &replication.Journal{}
	if err := manifest.DecodeValue(state, &journal.State); err != nil {
		return nil, fmt.Errorf("decode the journal's state: %w", err)
	}
	var err error
	if journal.Snapshot, err = manifest.Decode(chunks); err != nil {
		return nil, err
	}
	if journal.Entries, err = manifest.DecodeEntries(entries); err != nil {
		return nil, err
	}
	trimmedThrough, lastIndex := getEntryRange(journal)
	base, applied := journal.Snapshot.Index(), journal.State.Applied
	if trimmedThrough > base || base > applied || applied > lastIndex ||
		base < lastIndex && !journal.Entries[base-trimmedThrough].Follows(journal.Snapshot.Head) {
		return nil, fmt.Errorf("%w: the journal has entries (%d, %d], a snapshot at %d and applied index %d",
			manifest.ErrCorrupt, trimmedThrough, lastIndex, base, applied)
	}
	return journal, nil
}

// PrepareWrite makes the block IDs of write visible to lookups, without a disk call. commit then applies write atomically.
// It waits for no sync of its own, but Pebble can block it.
func (g *Group) PrepareWrite(write *replication.JournalWrite) (commit func() error) {
	keys := g.store.blockCache.addWrites(g, write.Blocks)
	return func() error {
		err := g.commitWrite(write)
		if err == nil {
			g.store.blockCache.release(keys)
		}
		return err
	}
}

// Write prepares and commits write.
func (g *Group) Write(write *replication.JournalWrite) error { return g.PrepareWrite(write)() }

func (g *Group) commitWrite(write *replication.JournalWrite) error {
	batch := g.store.db.NewBatch()
	err := batch.Set(g.getKey(groupKind, stateSection), manifest.EncodeValue(write.State), nil)
	if write.Snapshot != nil {
		err = errors.Join(err, batch.DeleteRange(g.getKey(groupKind, snapshotSection), g.getKey(groupKind, snapshotSection+1), nil))
		for index, chunk := range write.Snapshot {
			err = errors.Join(err, batch.Set(g.getIndexedKey(snapshotSection, uint64(index)), chunk, nil))
		}
	}
	// Range deletions slow down Pebble's reads, so they are written only when there is something to delete.
	if write.TrimThrough > g.trimmedThrough {
		err = errors.Join(err, batch.DeleteRange(g.getKey(groupKind, entrySection), g.getIndexedKey(entrySection, write.TrimThrough+1), nil))
	}
	if write.KeepThrough < g.lastIndex {
		err = errors.Join(err, batch.DeleteRange(g.getIndexedKey(entrySection, write.KeepThrough+1), g.getEnd(groupKind), nil))
	}
	for _, entry := range write.Entries {
		err = errors.Join(err, batch.Set(g.getIndexedKey(entrySection, entry.Position.Index), entry.Bytes(), nil))
	}
	g.trimmedThrough, g.lastIndex = write.TrimThrough, write.KeepThrough+uint64(len(write.Entries))
	number, err := g.store.commit(batch, errors.Join(err, g.addBlockWrites(batch, write.Blocks)))
	if write.State.Applied != g.applied || write.Snapshot != nil {
		g.applied = write.State.Applied
		g.appliedBatch.Store(number)
	}
	return err
}

// SyncApplied returns a channel that is closed once the applied index written so far is durable. It
// requests an fsync only if that is not so yet.
func (g *Group) SyncApplied() <-chan struct{} {
	synced := make(chan struct{})
	if g.store.syncedBatch.Load() >= g.appliedBatch.Load() {
		close(synced)
	} else {
		g.store.RequestSync(func() { close(synced) })
	}
	return synced
}

// Delete durably removes the journal.
func (g *Group) Delete() error {
	batch := g.store.db.NewBatch()
	g.trimmedThrough, g.lastIndex = 0, 0
	return g.store.commitAndSync(batch, errors.Join(
		batch.DeleteRange(g.getKey(groupKind), g.getEnd(groupKind), nil),
		batch.DeleteRange(g.getKey(blockKind), g.getEnd(blockKind), nil)))
}
