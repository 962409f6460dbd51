// Package partpack stores the small parts of one ticket in one file, a pack, and shows them as files under their usual names.
//
// An insert with late rows has a part of a few rows in each of hundreds of partitions. A pack needs one create, one sync and one
// rename for all of them. The rest of the replica works with the names of an FS, and does not know which parts are packed.
//
// A packed part can be read, activated and removed. Before it is renamed otherwise or linked, the pack becomes ordinary files.
// After a restart, an FS can differ from a directory of ordinary files in two ways, both of which a crash can also cause there:
//
//   - A removed part returns, until its pack is deleted or compacted.
//   - If one part of a pack was activated, all are.
package partpack

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// FS is a file system in which one directory can have packs. It shows their parts once List has found them. It is safe for concurrent use.
type FS struct {
	vfs.FS
	config Config
	prefix string // Of the paths in config.Directory.

	// mutex guards the maps. It follows the mutex of a pack, and no disk call runs under it.
	mutex      sync.Mutex
	packs      map[packName]*pack
	packsByKey map[packKey][]*pack // Those that have members. The lists are immutable.
}

// Config configures an FS.
type Config struct {
	Directory string
	Cache     *part.Cache // Keeps packs open. It must read the same files as the FS.
	// SyncDirectory makes the names in Directory durable.
	SyncDirectory func() error
	// CreateTemporaryPath returns an unused path outside Directory. The file system repeats a failed deletion of its file.
	CreateTemporaryPath func() string
	// The functions below run under the mutex of a pack, so they must not use the FS.

	// ScheduleCompaction reports that Compact has work.
	ScheduleCompaction func()
	// DetachPack moves an unreadable pack out of Directory. ReportLostParts follows once its parts are absent.
	DetachPack      func(path string, cause error) error
	ReportLostParts func()
	// CheckFreeSpace refuses the files that a Link would unpack.
	CheckFreeSpace func(sizeBytes uint64, fileCount int) error
}

type pack struct {
	// mutex guards the file, the fields below and those of the members.
	mutex  sync.RWMutex
	name   packName
	path   string
	reader *part.File // Of path.
	memberTable
	removedAt time.Time // Of the first removed member that the file still has, or zero.
	// hasUnsyncedCopy says that an ordinary file has replaced a member, and that no sync of the directory has followed.
	// A crash must not keep the loss of that member without the file.
	hasUnsyncedCopy bool
	hasFailedRead   bool // The last attempt to copy the members has found the file unreadable.
}

// New returns filesystem with the packs of config.Directory. It performs no I/O.
func New(filesystem vfs.FS, config Config) *FS {
	prefix := strings.TrimSuffix(filesystem.PathJoin(config.Directory, "x"), "x")
	return &FS{FS: filesystem, config: config, prefix: prefix, packs: map[packName]*pack{}, packsByKey: map[packKey][]*pack{}}
}

// GetPath returns the path of name in the directory.
func (f *FS) GetPath(name string) string { return f.prefix + name }

// Close closes the open packs. A later read opens one again.
func (f *FS) Close() (err error) {
	for _, p := range f.listPacks() {
		p.mutex.RLock()
		err = errors.Join(err, p.reader.Retire())
		p.mutex.RUnlock()
	}
	return err
}

func (f *FS) listPacks() []*pack {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Values(f.packs))
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// GetStoredPath returns the path of the file that has the bytes of path: its pack, or path itself.
func (f *FS) GetStoredPath(path string) string {
	f.viewMember(f.parsePath(path), nil, func(p *pack, _ *member) { path = p.path })
	return path
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.OpenIn(f.FS, path, options...)
}

// OpenIn returns a copy of a packed part in memory, and opens any other path in base. If the pack is truncated, so is the part.
// With options, it opens the pack again.
func (f *FS) OpenIn(base vfs.FS, path string, options ...vfs.OpenOption) (vfs.File, error) {
	var data []byte
	var err error
	if !f.viewMember(f.parsePath(path), nil, func(p *pack, m *member) { data, err = p.readMember(base, m, options) }) {
		return base.Open(path, options...)
	} else if err != nil {
		return nil, err
	}
	return vfs.NewMemFile(data), nil
}

// ReadPacked returns a copy of file if it is packed. If the pack is truncated, so is the part.
func (f *FS) ReadPacked(file inventory.File, hint *Hint) (data []byte, isPacked bool, err error) {
	isPacked = f.viewMember(memberName{state: activeMember, file: file}, hint, func(p *pack, m *member) { data, err = m.read(p.reader) })
	return data, isPacked, err
}

func (p *pack) readMember(base vfs.FS, m *member, options []vfs.OpenOption) ([]byte, error) {
	if len(options) == 0 {
		return m.read(p.reader)
	}
	file, err := base.Open(p.path, options...)
	if err != nil {
		return nil, err
	}
	data, err := m.read(file)
	return data, errors.Join(err, file.Close())
}

func (m *member) read(file io.ReaderAt) ([]byte, error) {
	data := make([]byte, m.sizeBytes)
	count, err := file.ReadAt(data, m.offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// memberInfo has the size of a member, and otherwise describes its pack.
type memberInfo struct {
	vfs.FileInfo
	sizeBytes int64
}

func (i memberInfo) Size() int64 { return i.sizeBytes }

// Stat implements vfs.FS.
func (f *FS) Stat(path string) (vfs.FileInfo, error) {
	var info memberInfo
	var err error
	if !f.viewMember(f.parsePath(path), nil, func(p *pack, m *member) {
		info.sizeBytes = m.sizeBytes
		info.FileInfo, err = f.FS.Stat(p.path)
	}) {
		return f.FS.Stat(path)
	} else if err != nil {
		return nil, err
	}
	return info, nil
}

// Create replaces a packed part by an ordinary file.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, err := f.RemovePacked(path); err != nil {
		return nil, err
	}
	return f.FS.Create(path, category)
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	if isPacked, err := f.RemovePacked(path); isPacked {
		return err
	}
	return f.FS.Remove(path)
}

// RemovePacked removes path if it is packed, and reports whether it was. The last part of a pack takes the pack with it.
func (f *FS) RemovePacked(path string) (isPacked bool, err error) {
	return f.removeNamed(f.parsePath(path), nil)
}

// RemovePackedFile is RemovePacked for the path of file.
func (f *FS) RemovePackedFile(file inventory.File, hint *Hint) (isPacked bool, err error) {
	return f.removeNamed(memberName{state: activeMember, file: file}, hint)
}

func (f *FS) removeNamed(name memberName, hint *Hint) (isPacked bool, err error) {
	p, m := f.lockMember(name, hint)
	if m == nil {
		return false, nil
	}
	defer p.mutex.Unlock()
	return true, f.removeMember(p, m)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	if err := f.Unpack(oldPath); err != nil {
		return err
	}
	p, replaced := f.lockMember(f.parsePath(newPath), nil)
	if replaced == nil {
		return f.FS.Rename(oldPath, newPath)
	}
	defer p.mutex.Unlock()
	if err := f.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	p.hasUnsyncedCopy = true
	_ = f.removeMember(p, replaced) // The rename has succeeded, and Compact deletes a pack that remains.
	return nil
}

// Link implements vfs.FS, for a newPath outside the directory.
func (f *FS) Link(oldPath, newPath string) error {
	if p, m := f.lockMember(f.parsePath(oldPath), nil); m != nil {
		last := p.members[len(p.members)-1]
		err := f.config.CheckFreeSpace(uint64(last.offset+last.sizeBytes), p.liveCount)
		if err == nil {
			err = f.discardIfUnreadable(p, f.unpack(p))
		}
		if p.mutex.Unlock(); err != nil {
			return err
		}
	}
	return f.FS.Link(oldPath, newPath)
}

// List shows the parts of each pack in its place, and a damaged, unreadable or unfinished pack as itself. It takes account of
// the packs that something else has added or deleted. An ordinary file hides the part of a new pack that has its name.
func (f *FS) List(directory string) ([]string, error) {
	if directory != f.config.Directory {
		return f.FS.List(directory)
	}
	// A part that is unpacked meanwhile is in the first list of members or in that of the directory.
	f.mutex.Lock()
	absentPacks, members := maps.Clone(f.packs), make(map[*pack][]string, len(f.packs))
	f.mutex.Unlock()
	for _, p := range absentPacks {
		p.mutex.RLock()
		members[p] = p.listNames()
		p.mutex.RUnlock()
	}
	storedNames, err := f.FS.List(directory)
	if err != nil {
		return nil, err
	}
	var names []string
	var newPacks []packName
	for _, text := range storedNames {
		name, isPack := parsePackName(text)
		switch {
		case !isPack:
			names = append(names, text)
		case absentPacks[name] == nil:
			newPacks = append(newPacks, name)
		default:
			delete(absentPacks, name)
		}
	}
	for _, p := range absentPacks {
		if f.forgetIfDeleted(p) {
			delete(members, p)
		}
	}
	isOrdinary := make(map[string]bool, len(names))
	for _, name := range names {
		isOrdinary[name] = true
	}
	for _, name := range newPacks {
		loadedNames, err := f.load(name, isOrdinary)
		// A damaged staged pack is deleted, which a transient error must not cause.
		if errors.Is(err, part.ErrCorrupt) || isUnreadable(err) && name.index != 0 {
			loadedNames = []string{name.format()}
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		names = append(names, loadedNames...)
	}
	for _, packedNames := range members {
		names = append(names, slices.DeleteFunc(packedNames, func(name string) bool { return isOrdinary[name] })...)
	}
	return names, nil
}

func (f *FS) forgetIfDeleted(p *pack) (isDeleted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.liveCount > 0 && f.isAbsent(p) {
		f.forgetPack(p)
		return true
	}
	return false
}

// load returns the names that it adds.
func (f *FS) load(name packName, isOrdinary map[string]bool) (names []string, err error) {
	p, isNew := f.lockNewPack(name)
	if !isNew {
		return nil, nil
	}
	defer p.mutex.Unlock()
	entries, err := f.readStoredContents(p.path, name, name.index == 0)
	if err != nil {
		f.forgetPack(p)
		return nil, err
	}
	f.addMembers(p, entries, func(index int) memberState {
		shown := memberName{state: stagedMember, staged: entries[index].Staged}
		if name.index != 0 {
			shown = memberName{state: activeMember, file: shown.staged.GetFile(name.index)}
		}
		if isOrdinary[shown.format()] {
			return removedMember
		}
		return shown.state
	})
	return p.listNames(), nil
}

// readStoredContents syncs a pack that mayBeUnfinished, whose writer can have died before it did. One that it has not finished is corrupt.
func (f *FS) readStoredContents(path string, name packName, mayBeUnfinished bool) (entries []Entry, err error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return nil, classifyReadError(err)
	}
	info, err := file.Stat()
	if err == nil {
		entries, err = ReadContents(file, info.Size())
	}
	if slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Staged.Ticket != name.ticket }) {
		err = part.NewCorruptionError(path, "the pack has a part of another ticket than its name")
	}
	if err == nil && mayBeUnfinished {
		if last := entries[len(entries)-1]; last.Offset+last.SizeBytes > info.Size() {
			err = part.NewCorruptionError(path, "the pack has %d bytes, expected %d", info.Size(), last.Offset+last.SizeBytes)
		} else {
			err = file.Sync()
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, &fs.PathError{Op: "read", Path: path, Err: classifyReadError(err)}
	}
	return entries, nil
}
