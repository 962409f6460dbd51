package partstore

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The reasons for which a file is moved to the detached directory. Each is the prefix of the file's name there.
const (
	ReasonBroken     = "broken"
	ReasonUnexpected = "unexpected"
	// ReasonAbandonedColumn marks a file with the values of a column whose ADD COLUMN an operator has given up.
	ReasonAbandonedColumn = "abandoned-column"
)

// The prefixes give the names in the salvage directory the form of those in the detached directory.
const (
	SalvagePrefix = "abandoned_"
	// OnlyStagedPrefix keeps the lack of an entry known, even if a fork then returns to another history.
	OnlyStagedPrefix = "staged_"
)

func trimSalvagePrefix(name string) string {
	for _, prefix := range []string{SalvagePrefix, OnlyStagedPrefix} {
		if formerName, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			return formerName
		}
	}
	return name
}

// Detach moves a file that this replica must not serve to where only an operator removes it.
// If it is in a pack that is unreadable, the whole pack is moved as broken.
func (s *Store) Detach(path, name, reason string) error {
	if err := s.packs.UnpackOrDiscard(path); err != nil {
		return err
	}
	return s.moveToDetached(path, name, reason)
}

func (s *Store) detachPack(path string, cause error) error {
	s.Logger.Error("a pack is lost on this replica", "path", path, "error", cause)
	return s.moveToDetached(path, s.FS.PathBase(path), ReasonBroken)
}

// ExpandBrokenPack replaces a pack of the detached directory by a broken file for each of its parts, if it is readable again.
// It does nothing for any other name.
func (s *Store) ExpandBrokenPack(name string) error {
	formerName, isBroken := strings.CutPrefix(name, ReasonBroken+"_")
	if !isBroken {
		return nil
	}
	// A second file of one name has a timestamp.
	return s.packs.ExpandDetached(s.GetPath(DetachedDirectory, name), strings.TrimRight(formerName, ".0123456789"),
		func(partName string) string { return s.GetPath(DetachedDirectory, ReasonBroken+"_"+partName) },
		func() error { return durable.SyncDirectory(s.FS, s.GetPath(DetachedDirectory)) })
}

// moveToDetached takes a path that is no packed part, so it needs the mutex of no pack.
func (s *Store) moveToDetached(path, name, reason string) error {
	target := s.GetPath(DetachedDirectory, reason+"_"+name)
	if _, err := s.FS.Stat(target); err == nil {
		target = fmt.Sprintf("%s.%d", target, time.Now().UnixNano())
	}
	// An operator can have deleted the directory together with its files.
	err := durable.CreateDirectory(s.FS, s.GetPath(DetachedDirectory))
	if err == nil {
		err = s.FS.Rename(path, target)
	}
	if err == nil {
		s.Logger.Warn("a part file was detached", "reason", reason, "path", target)
		err = durable.SyncDirectory(s.FS, s.GetPath(DetachedDirectory))
	}
	return err
}

// PrepareSalvage ends the use of the files of an abandoned branch, without a disk call. move then durably moves them.
func (s *Store) PrepareSalvage(names []string, prefix string) (move func() error) {
	handles := column.MapSlice(names, s.takeHandle)
	return func() error {
		s.closeHandles(handles...)
		// Unpacking syncs the parts directory. After a rename, that could make the loss of its old name durable before the new one.
		for _, name := range names {
			if err := s.packs.Unpack(s.GetPartPath(name)); err != nil {
				return fmt.Errorf("salvage a part: %w", err)
			}
		}
		for _, name := range names {
			if err := s.FS.Rename(s.GetPartPath(name), s.GetPath(SalvageDirectory, prefix+name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("salvage a part: %w", err)
			}
		}
		s.Logger.Warn("salvaging parts that the adopted history lacks", "count", len(names))
		return errors.Join(durable.SyncDirectory(s.FS, s.GetPath(SalvageDirectory)), s.SyncParts())
	}
}

// KeepAbandonedColumns precedes a rewrite of sources with the columns of table. It durably links those into the detached
// directory that would lose values which no statement has dropped.
func (s *Store) KeepAbandonedColumns(table *schema.Table, sources ...*part.File) error {
	for _, source := range sources {
		hasAbandonedColumn, err := source.HasAbandonedColumn(table)
		if hasAbandonedColumn {
			name := ReasonAbandonedColumn + "_" + trimSalvagePrefix(s.FS.PathBase(source.Path()))
			if err = s.FS.Link(source.Path(), s.GetPath(DetachedDirectory, name)); err == nil || errors.Is(err, fs.ErrExist) {
				err = durable.SyncDirectory(s.FS, s.GetPath(DetachedDirectory))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// PrepareDetach ends the use of name in the parts directory, without a disk call. detach then moves it, or has that repeated.
func (s *Store) PrepareDetach(name, reason string) (detach func()) {
	handle := s.takeHandle(name)
	return func() {
		s.closeHandles(handle)
		s.renameMutex.Lock()
		defer s.renameMutex.Unlock()
		path := s.GetPartPath(name)
		move := func() error { return s.Detach(path, name, reason) }
		s.recordCleanup(path, move(), move)
	}
}
