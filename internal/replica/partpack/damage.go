package partpack

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file repairs or gives up damaged packs. Bytes that cannot be read are never replaced or deleted, because the error can be
// transient and the pack can be the only copy. Such a pack is moved away as a whole.

// isUnreadable reports whether err is a read error for which an ordinary part counts as corrupt.
func isUnreadable(err error) bool { return errors.Is(err, errUnreadable) }

var errUnreadable = errors.New("the pack is unreadable")

// classifyReadError takes the error of an open or a read of a pack.
func classifyReadError(err error) error {
	if part.IsMediaError(err) {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return err
}

// discardIfUnreadable takes the result of an operation that reads p, whose mutex the caller holds. It returns nil once it has
// given up a pack that was unreadable twice in a row. A staged one stays, because no fetch is known to replace its parts.
func (f *FS) discardIfUnreadable(p *pack, err error) error {
	if !isUnreadable(err) || p.name.index == 0 {
		p.hasFailedRead = false
		return err
	}
	if !p.hasFailedRead { // Every caller tries again.
		p.hasFailedRead = true
		return err
	}
	if detachError := f.config.DetachPack(p.path, err); detachError != nil && !f.isAbsent(p) {
		return errors.Join(err, detachError)
	}
	f.forgetPack(p)
	f.config.ReportLostParts()
	return nil
}

// UnpackOrDiscard is Unpack, except that it gives up a pack that stays unreadable. All of its parts are then absent.
func (f *FS) UnpackOrDiscard(path string) error {
	p, m := f.lockMember(f.parsePath(path), nil)
	if m == nil {
		return nil
	}
	defer p.mutex.Unlock()
	return f.discardIfUnreadable(p, f.unpack(p))
}

// RepairContents verifies the table of contents of each pack, which only a start reads otherwise. It rewrites a damaged one from
// memory, after a call of report. It calls throttle before each pack.
func (f *FS) RepairContents(ctx context.Context, throttle func() error, report func(path string, cause error)) (result error) {
	for _, p := range f.listPacks() {
		if err := errors.Join(ctx.Err(), throttle()); err != nil {
			return err
		}
		p.mutex.RLock()
		var err error
		if p.liveCount > 0 {
			_, err = f.readStoredContents(p.path, p.name, false)
		}
		if p.mutex.RUnlock(); errors.Is(err, part.ErrCorrupt) || errors.Is(err, part.ErrUnsupportedVersion) || isUnreadable(err) {
			p.mutex.Lock()
			cause := err
			if err = nil; p.liveCount > 0 {
				report(p.path, cause)
				err = errors.Join(f.discardIfUnreadable(p, f.rewritePack(p)), f.config.SyncDirectory())
			}
			p.mutex.Unlock()
		}
		if result == nil && !errors.Is(err, fs.ErrNotExist) && !isUnreadable(err) { // The verification of the parts reports those.
			result = err
		}
	}
	return result
}

// ExpandDetached replaces the active pack at path, which is outside the directory and had formerName, by a file for each of its parts.
// getPath returns the path for the name of a part. If the pack is still unreadable or damaged, it stays.
func (f *FS) ExpandDetached(path, formerName string, getPath func(name string) string, syncDirectory func() error) error {
	name, isPack := parsePackName(formerName)
	if !isPack || name.index == 0 {
		return nil
	}
	entries, err := f.readStoredContents(path, name, false)
	if err != nil {
		return err
	}
	table := newMemberTable(entries, func(int) memberState { return activeMember })
	temporaryPaths, err := f.copyMembers(path, (&pack{memberTable: table}).listLiveMembers())
	for index, temporaryPath := range temporaryPaths {
		if err == nil {
			err = f.FS.Rename(temporaryPath, getPath(entries[index].Staged.GetFile(name.index).FileName()))
		}
		if err != nil {
			_ = f.FS.Remove(temporaryPath) // See Config.CreateTemporaryPath.
		}
	}
	if err == nil {
		err = syncDirectory()
	}
	if err != nil {
		return fmt.Errorf("unpack %s: %w", path, err)
	}
	return f.FS.Remove(path)
}
