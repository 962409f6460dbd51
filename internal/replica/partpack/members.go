package partpack

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// A replica can have 100,000 packed parts, each for a few seconds. So a part has no name, pointer or entry in a map of the FS:
// its name leads to its pack, whose tables the garbage collector does not scan.

type memberState uint8

const (
	removedMember memberState = iota
	stagedMember
	activeMember
)

// member is a part in a pack.
type member struct {
	rowCount, attemptIDSum       uint64
	blockID                      schema.BlockID
	offset, sizeBytes            int64
	partitionStart, partitionEnd uint32 // In memberTable.partitions.
	state                        memberState
}

// memberTable is the table of contents of a pack.
type memberTable struct {
	members    []member
	partitions string // The IDs, concatenated.
	// indexes has the index of each member under its attemptIDSum, or else under the next unused key.
	indexes   map[uint64]uint32
	liveCount int
}

func newMemberTable(entries []Entry, getState func(index int) memberState) memberTable {
	t := memberTable{members: make([]member, len(entries)), indexes: make(map[uint64]uint32, len(entries))}
	var partitions strings.Builder
	for index, entry := range entries {
		m, staged := &t.members[index], entry.Staged
		*m = member{
			rowCount: staged.RowCount, attemptIDSum: staged.AttemptIDSum, blockID: staged.BlockID, offset: entry.Offset, sizeBytes: entry.SizeBytes,
			partitionStart: uint32(partitions.Len()), partitionEnd: uint32(partitions.Len() + len(staged.Partition)), state: getState(index),
		}
		partitions.WriteString(staged.Partition)
		key := m.attemptIDSum
		for _, isUsed := t.indexes[key]; isUsed; _, isUsed = t.indexes[key] {
			key++
		}
		if t.indexes[key] = uint32(index); m.state != removedMember {
			t.liveCount++
		}
	}
	t.partitions = partitions.String()
	return t
}

// packKey is what the name of a part says about its pack: the ticket of a staged part, or the position of an active one.
type packKey struct {
	ticket   manifest.Ticket
	position manifest.Position
}

func (n packName) getActiveKey() packKey {
	return packKey{position: manifest.Position{Epoch: n.ticket.Epoch, Index: n.index}}
}

// memberName is the parsed name of a part. Only the field for its state is set.
type memberName struct {
	state  memberState
	staged inventory.StagedFile
	file   inventory.File
}

// Hint remembers where an active part was packed, which saves the cache misses of a search. The zero value has no location.
type Hint struct {
	pack  atomic.Pointer[pack]
	index atomic.Uint32
}

// parseMemberName returns the state removedMember for a name that no part has.
func parseMemberName(text string) memberName {
	if file, isPart := inventory.ParseFileName(text); isPart {
		return memberName{state: activeMember, file: file}
	}
	if staged, isStaged := inventory.ParseStagedFileName(text); isStaged {
		return memberName{state: stagedMember, staged: staged}
	}
	return memberName{}
}

func (n memberName) format() string {
	if n.state == activeMember {
		return n.file.FileName()
	}
	return n.staged.FileName()
}

// The methods below need the mutex of the pack.

func (p *pack) getEntry(m *member) Entry {
	return Entry{Offset: m.offset, SizeBytes: m.sizeBytes, Staged: inventory.StagedFile{
		Ticket: p.name.ticket, Partition: p.partitions[m.partitionStart:m.partitionEnd], RowCount: m.rowCount, AttemptIDSum: m.attemptIDSum, BlockID: m.blockID,
	}}
}

func (p *pack) getName(m *member) memberName {
	if m.state == activeMember {
		return memberName{state: m.state, file: p.getEntry(m).Staged.GetFile(p.name.index)}
	}
	return memberName{state: m.state, staged: p.getEntry(m).Staged}
}

func (p *pack) hasName(index uint32, name memberName) bool {
	return int(index) < len(p.members) && p.members[index].state == name.state && p.getName(&p.members[index]) == name
}

// findMember returns the index of the live member with name.
func (p *pack) findMember(name memberName) (index uint32, found bool) {
	for key := name.file.AttemptIDSum + name.staged.AttemptIDSum; ; key++ {
		if index, found = p.indexes[key]; !found || p.hasName(index, name) {
			return index, found
		}
	}
}

func (p *pack) listLiveMembers() (members []*member) {
	for index := range p.members {
		if m := &p.members[index]; m.state != removedMember {
			members = append(members, m)
		}
	}
	return members
}

func (p *pack) listNames() (names []string) {
	for _, m := range p.listLiveMembers() {
		names = append(names, p.getName(m).format())
	}
	return names
}

// indexPack makes the lookups under key find p.
func (f *FS) indexPack(key packKey, p *pack) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.packsByKey[key] = append(slices.Clip(f.packsByKey[key]), p)
}

// unindexPackLocked is the inverse of indexPack, under the mutex of f.
func (f *FS) unindexPackLocked(key packKey, p *pack) {
	if f.packsByKey[key] = slices.DeleteFunc(slices.Clone(f.packsByKey[key]), func(other *pack) bool { return other == p }); len(f.packsByKey[key]) == 0 {
		delete(f.packsByKey, key)
	}
}

// parsePath returns the state removedMember unless path can be that of a packed part.
func (f *FS) parsePath(path string) memberName {
	if text, isInDirectory := strings.CutPrefix(path, f.prefix); isInDirectory {
		return parseMemberName(text)
	}
	return memberName{}
}

// findPacks returns the packs that can have name. The result is immutable.
func (f *FS) findPacks(name memberName) []*pack {
	if name.state == removedMember {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.packsByKey[packKey{ticket: name.staged.Ticket, position: name.file.Position()}]
}

func getWriteLock(p *pack) sync.Locker { return &p.mutex }
func getReadLock(p *pack) sync.Locker  { return p.mutex.RLocker() }

// locateMember returns the locked pack that has name and the index of that member, or nil. hint can be nil.
func (f *FS) locateMember(name memberName, hint *Hint, getLock func(*pack) sync.Locker) (*pack, uint32) {
	if hint != nil && hint.pack.Load() != nil {
		p, index := hint.pack.Load(), hint.index.Load()
		if getLock(p).Lock(); p.hasName(index, name) {
			return p, index
		}
		getLock(p).Unlock()
	}
	for _, p := range f.findPacks(name) {
		getLock(p).Lock()
		if index, found := p.findMember(name); found {
			return p, index
		}
		getLock(p).Unlock()
	}
	return nil, 0
}

// lockMember returns the member with name and its pack, which is locked for a change, or nil.
func (f *FS) lockMember(name memberName, hint *Hint) (*pack, *member) {
	if p, index := f.locateMember(name, hint, getWriteLock); p != nil {
		return p, &p.members[index]
	}
	return nil, nil
}

// viewMember calls view with the member that has name, which stays unchanged meanwhile. It reports whether there is one.
func (f *FS) viewMember(name memberName, hint *Hint, view func(*pack, *member)) bool {
	p, index := f.locateMember(name, hint, getReadLock)
	if p != nil {
		defer p.mutex.RUnlock()
		view(p, &p.members[index])
	}
	return p != nil
}
