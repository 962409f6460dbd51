package partpack

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	writeBufferBytes = 128 << 10
	// maxParallelSyncs lets the file system commit the files of an unpacked pack together.
	maxParallelSyncs = 32
)

// lockNewPack registers a pack without members, and returns it locked. If one has name already, it returns that unlocked.
func (f *FS) lockNewPack(name packName) (p *pack, isNew bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if p = f.packs[name]; p != nil {
		return p, false
	}
	path := f.prefix + name.format()
	p = &pack{name: name, path: path, reader: f.config.Cache.NewFile(path, 0)}
	p.mutex.Lock()
	f.packs[name] = p
	return p, true
}

// addMembers shows entries in the states of getState.
func (f *FS) addMembers(p *pack, entries []Entry, getState func(index int) memberState) {
	if p.memberTable = newMemberTable(entries, getState); p.liveCount < len(entries) {
		f.scheduleCompaction(p)
	}
	if p.name.index == 0 {
		f.indexPack(packKey{ticket: p.name.ticket}, p)
	} else {
		f.indexPack(p.name.getActiveKey(), p)
	}
}

// The methods below that take a pack or a member need the mutex of that pack.

// reopen follows a change of the path or the file.
func (f *FS) reopen(p *pack) {
	_ = p.reader.Retire() // Closing a read-only file loses nothing.
	p.reader = f.config.Cache.NewFile(p.path, 0)
}

func (f *FS) forgetPack(p *pack) {
	f.reopen(p)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.packs[p.name] == p {
		delete(f.packs, p.name)
	}
	f.unindexPackLocked(packKey{ticket: p.name.ticket}, p)
	f.unindexPackLocked(p.name.getActiveKey(), p)
	p.memberTable, p.removedAt = memberTable{}, time.Time{}
}

// deletePack leaves a pack that it fails to delete to Compact.
func (f *FS) deletePack(p *pack) error {
	p.memberTable = memberTable{}
	err := f.syncCopies(p)
	if err == nil {
		err = f.FS.Remove(p.path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.scheduleCompaction(p)
		return err
	}
	f.forgetPack(p)
	return nil
}

func (f *FS) removeMember(p *pack, m *member) error {
	m.state = removedMember
	if p.liveCount--; p.liveCount == 0 {
		return f.deletePack(p)
	}
	f.scheduleCompaction(p)
	return nil
}

func (f *FS) scheduleCompaction(p *pack) {
	if p.removedAt.IsZero() {
		p.removedAt = time.Now()
		f.config.ScheduleCompaction()
	}
}

// syncCopies precedes each change of the file of p. See pack.hasUnsyncedCopy.
func (f *FS) syncCopies(p *pack) (err error) {
	if p.hasUnsyncedCopy {
		err = f.config.SyncDirectory()
		p.hasUnsyncedCopy = err != nil
	}
	return err
}

// Writer creates the staged pack of one ticket.
type Writer struct {
	fs      *FS
	pack    *pack
	entries []Entry
	file    vfs.File
	buffer  *bufio.Writer
}

// CreatePack replaces the staged parts of ticket that are packed or have the names of entries. createFile creates the file of the pack.
// The caller writes the parts of entries in their order, calls Finish, and syncs the directory.
func (f *FS) CreatePack(ticket manifest.Ticket, entries []Entry, createFile func(path string) (vfs.File, error)) (*Writer, error) {
	for _, entry := range entries {
		if _, err := f.removeNamed(memberName{state: stagedMember, staged: entry.Staged}, nil); err != nil {
			return nil, err
		}
	}
	p, isNew := f.lockNewPack(packName{ticket: ticket})
	if !isNew {
		return nil, fmt.Errorf("create pack %s: %w", p.path, fs.ErrExist)
	}
	file, err := createFile(p.path)
	if err != nil {
		defer p.mutex.Unlock()
		return nil, errors.Join(err, f.deletePack(p))
	}
	p.mutex.Unlock() // Only Finish changes a pack that has neither members nor removed ones.
	w := &Writer{fs: f, pack: p, entries: entries, file: file, buffer: bufio.NewWriterSize(file, writeBufferBytes)}
	_, _ = w.buffer.Write(encodeContents(entries)) // The buffer keeps an error for the next call.
	return w, nil
}

func (w *Writer) Write(data []byte) (int, error) { return w.buffer.Write(data) }

// Finish syncs the pack, and shows its parts. If that fails or transferError is not nil, it deletes the pack.
func (w *Writer) Finish(transferError error) error {
	err := transferError
	if err == nil {
		err = errors.Join(w.buffer.Flush(), w.file.Sync())
	}
	err = errors.Join(err, w.file.Close())
	w.pack.mutex.Lock()
	defer w.pack.mutex.Unlock()
	if err != nil {
		return errors.Join(err, w.fs.deletePack(w.pack))
	}
	w.fs.addMembers(w.pack, w.entries, func(int) memberState { return stagedMember })
	return nil
}

// Activate gives a staged part the name of activation.File. If it stays packed, getHint, if not nil, returns where to record its location.
func (f *FS) Activate(activation inventory.Activation, getHint func() *Hint) error {
	if p, index := f.locateMember(memberName{state: stagedMember, staged: activation.Staged}, nil, getWriteLock); p != nil {
		isDone, err := f.activateMember(p, &p.members[index], activation)
		if p.mutex.Unlock(); isDone && getHint != nil {
			hint := getHint()
			hint.index.Store(index)
			hint.pack.Store(p)
		}
		if isDone || err != nil {
			return err
		}
	}
	return f.Rename(f.prefix+activation.Staged.FileName(), f.prefix+activation.File.FileName())
}

// activateMember renames the pack if m is its first active part. That states the position of all, so the ticket must be logged there.
func (f *FS) activateMember(p *pack, m *member, activation inventory.Activation) (isDone bool, err error) {
	target := packName{ticket: activation.Staged.Ticket, index: activation.File.Max}
	if !activation.IsTicketLogged || activation.File != activation.Staged.GetFile(target.index) {
		return false, nil
	}
	if p.name.index == 0 {
		err = f.renamePack(p, target)
	}
	if p.name == target {
		m.state = activeMember
	}
	return p.name == target, err
}

// renamePack does nothing if another pack has target.
func (f *FS) renamePack(p *pack, target packName) error {
	f.mutex.Lock()
	isUsed := f.packs[target] != nil
	if !isUsed {
		f.packs[target] = p // List must not take the file for a new pack.
	}
	f.mutex.Unlock()
	if isUsed {
		return nil
	}
	unusedName, path := target, f.prefix+target.format()
	err := f.FS.Rename(p.path, path)
	if err == nil {
		unusedName, p.name, p.path = p.name, target, path
		f.reopen(p)
		f.indexPack(target.getActiveKey(), p)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.packs, unusedName)
	return err
}

// Unpack durably replaces the pack of path, if it has one, by an ordinary file for each of its parts.
func (f *FS) Unpack(path string) error {
	p, m := f.lockMember(f.parsePath(path), nil)
	if m == nil {
		return nil
	}
	defer p.mutex.Unlock()
	return f.unpack(p)
}

// unpack leaves each part either packed or in an ordinary file after a failure, and never both.
func (f *FS) unpack(p *pack) error {
	members := p.listLiveMembers()
	temporaryPaths, err := f.copyMembers(p.path, members)
	if errors.Is(err, fs.ErrNotExist) && f.isAbsent(p) {
		return f.deletePack(p)
	}
	for index, path := range temporaryPaths {
		if err == nil {
			err = f.FS.Rename(path, f.prefix+p.getName(members[index]).format())
		}
		if err != nil {
			_ = f.FS.Remove(path) // See Config.CreateTemporaryPath.
			continue
		}
		p.hasUnsyncedCopy = true
		err = f.removeMember(p, members[index])
	}
	if err != nil {
		return fmt.Errorf("unpack %s: %w", p.path, err)
	}
	return f.config.SyncDirectory()
}

func (f *FS) isAbsent(p *pack) bool {
	_, err := f.FS.Stat(p.path)
	return errors.Is(err, fs.ErrNotExist)
}

// copyMembers returns the path of a synced temporary file for each of members, which are in the pack at path. After an error it returns none.
func (f *FS) copyMembers(path string, members []*member) (temporaryPaths []string, _ error) {
	source, err := f.FS.Open(path)
	if err != nil {
		return nil, classifyReadError(err)
	}
	temporaryPaths = make([]string, len(members))
	errs := wait.RunAll(maxParallelSyncs, len(members), func(index int) error {
		data, err := members[index].read(source)
		if err != nil {
			return classifyReadError(err)
		}
		temporaryPaths[index], err = f.writeTemporaryFile(data)
		return err
	})
	if err = errors.Join(cmp.Or(errs...), source.Close()); err == nil {
		return temporaryPaths, nil
	}
	for _, temporaryPath := range slices.DeleteFunc(temporaryPaths, func(temporaryPath string) bool { return temporaryPath == "" }) {
		_ = f.FS.Remove(temporaryPath) // See Config.CreateTemporaryPath.
	}
	return nil, err
}

// writeTemporaryFile returns the path of a new, synced file with data.
func (f *FS) writeTemporaryFile(data []byte) (path string, err error) {
	path = f.config.CreateTemporaryPath()
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, f.FS.Remove(path))
	}
	return path, nil
}

// Compact durably deletes the bytes of the parts that were removed up to removedThrough, by rewriting their packs.
// It returns the time of the first removal whose bytes remain, or zero.
func (f *FS) Compact(ctx context.Context, removedThrough time.Time) (firstRemaining time.Time, err error) {
	hasChanged := false
	for _, p := range f.listPacks() {
		p.mutex.Lock()
		if !p.removedAt.IsZero() && !p.removedAt.After(removedThrough) && ctx.Err() == nil {
			err, hasChanged = errors.Join(err, f.discardIfUnreadable(p, f.rewritePack(p))), true
		}
		if !p.removedAt.IsZero() && (firstRemaining.IsZero() || p.removedAt.Before(firstRemaining)) {
			firstRemaining = p.removedAt
		}
		p.mutex.Unlock()
	}
	if hasChanged {
		err = errors.Join(err, f.config.SyncDirectory())
	}
	return firstRemaining, errors.Join(err, ctx.Err())
}

// rewritePack replaces the file by one with only the live members. A truncated one is padded with zeros, and stays corrupt.
func (f *FS) rewritePack(p *pack) error {
	members := p.listLiveMembers()
	if len(members) == 0 {
		return f.deletePack(p)
	}
	source, err := f.FS.Open(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.deletePack(p)
	} else if err != nil {
		return classifyReadError(err)
	}
	entries := make([]Entry, len(members))
	for index, m := range members {
		entries[index] = p.getEntry(m)
	}
	content := encodeContents(entries)
	for index := 0; index < len(members) && err == nil; index++ {
		var data []byte
		data, err = members[index].read(source)
		content = append(content, data[:cap(data)]...)
	}
	var path string
	if err = errors.Join(classifyReadError(err), source.Close(), f.syncCopies(p)); err == nil {
		path, err = f.writeTemporaryFile(content)
	}
	if err != nil {
		return fmt.Errorf("compact %s: %w", p.path, err)
	}
	if err := f.FS.Rename(path, p.path); err != nil {
		return errors.Join(err, f.FS.Remove(path))
	}
	p.memberTable, p.removedAt = newMemberTable(entries, func(index int) memberState { return members[index].state }), time.Time{}
	f.reopen(p)
	return nil
}
