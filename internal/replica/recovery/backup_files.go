package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	backupListFile    = "backup.json"
	backupListVersion = 1
	// incompleteSuffix marks a backup directory, or a file in one, that is being written or removed.
	incompleteSuffix = ".tmp"
	// listedPartSuffix replaces partSuffix for a part of format version 1 or 2 in a backup of 76083bc.
	listedPartSuffix = ".frozen" + partSuffix
	partSuffix       = ".part"
)

// backupList is the content of backupListFile. Its atomic replacement switches a backup from one set of parts to another.
type backupList struct {
	FormatVersion int      `json:"format_version"`
	Parts         []string `json:"parts"`
	// Detached names those of Parts that were detached when they were frozen, sorted.
	Detached []string `json:"detached,omitempty"`
	// GrownShardCount is the shard count of the table at the last FREEZE, or 0 if the table had not grown.
	GrownShardCount int `json:"grown_shard_count,omitempty"`
	// Excluded names the files that an interrupted change can leave beside Parts.
	Excluded []string `json:"excluded,omitempty"`
}

// backupDirectory is the backup of one table under one name.
type backupDirectory struct {
	fs   vfs.FS
	path string
}

func (d backupDirectory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// readList also returns the names of the other files, sorted. A backup of format version 1 or 2 has no list, and consists of those files.
func (d backupDirectory) readList() (list backupList, names []string, err error) {
	if names, err = d.fs.List(d.path); err != nil {
		return list, nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == backupListFile || strings.HasSuffix(name, incompleteSuffix) })
	slices.Sort(names)
	switch err = durable.ReadJSON(d.fs, d.getPath(backupListFile), &list); {
	case errors.Is(err, fs.ErrNotExist):
		return backupList{Parts: names}, names, nil
	case list.FormatVersion > backupListVersion || err == nil && list.FormatVersion != backupListVersion:
		err = fmt.Errorf("%s has format version %d, and this build reads version %d", d.getPath(backupListFile), list.FormatVersion, backupListVersion)
	}
	return list, names, err
}

func parseBackupFileName(name string) (inventory.File, bool) {
	return inventory.ParseFileName(strings.Replace(name, listedPartSuffix, partSuffix, 1))
}

func (d backupDirectory) writeList(parts, detached, excluded []string, grownShardCount int) error {
	return durable.WriteJSON(d.fs, d.getPath(backupListFile), backupList{
		FormatVersion: backupListVersion, Parts: parts, Detached: detached, Excluded: excluded, GrownShardCount: grownShardCount,
	})
}

// readCompleteList fails unless the directory holds exactly one backup, and all parts of its list if it has one.
func (d backupDirectory) readCompleteList() (*backupList, error) {
	parent := d.fs.PathDir(d.path)
	siblings, err := d.fs.List(parent)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range siblings {
		nestedPath := d.fs.PathJoin(parent, name, d.fs.PathBase(d.path))
		if _, err := d.fs.Stat(nestedPath); err == nil {
			return nil, errcode.New(errcode.BadArguments, "%s is a backup inside another, as `cp -r` to an existing directory creates it: "+
				"put the one to load at %s, and move the other away", nestedPath, d.path)
		}
	}
	list, names, err := d.readList()
	if err != nil {
		return nil, err
	}
	if missing := subtractNames(list.Parts, names); len(missing) > 0 {
		return nil, errcode.New(errcode.NoSuchDataPart, "the backup lacks %d of its %d parts, such as %s", len(missing), len(list.Parts), d.getPath(missing[0]))
	}
	if unlisted := subtractNames(names, slices.Concat(list.Parts, list.Excluded)); len(unlisted) > 0 {
		return nil, errcode.New(errcode.BadArguments, "%d files, such as %s, do not belong to this backup: move them away", len(unlisted), d.getPath(unlisted[0]))
	}
	return &list, nil
}

// replaceParts makes links to sourcePaths the parts of a partition, or of all if partitionID is empty. After an error
// or a crash the backup has either its earlier parts or the new ones.
func (d backupDirectory) replaceParts(partitionID string, sourcePaths, detachedNames []string, grownShardCount int) error {
	list, names, err := d.readList()
	if err == nil && partitionID != "" && list.FormatVersion == 0 { // The new list would vouch for the files of the other partitions.
		err = errcode.New(errcode.NoSuchDataPart, "%s lacks %s, as an interrupted copy does, so its partitions cannot be changed: "+
			"copy the backup again, or name the partitions in ATTACH BACKUP", d.path, backupListFile)
	}
	if err != nil {
		return err
	}
	grownShardCount = max(grownShardCount, list.GrownShardCount)
	isReplaced := func(name string) bool {
		file, isPart := parseBackupFileName(name)
		return isPart && manifest.SelectsPartition(partitionID, file.Partition)
	}
	parts := slices.DeleteFunc(slices.Clone(list.Parts), isReplaced)
	for _, path := range sourcePaths {
		parts = append(parts, d.fs.PathBase(path))
	}
	// The files that this change can leave: those that it removes, and those that it adds.
	affected := append(subtractNames(names, slices.DeleteFunc(subtractNames(names, list.Excluded), isReplaced)), parts...)
	if err := d.writeList(list.Parts, list.Detached, subtractNames(affected, list.Parts), grownShardCount); err != nil {
		return err
	}
	for _, path := range sourcePaths {
		if err := d.linkPart(path, d.fs.PathBase(path)); err != nil {
			return fmt.Errorf("freeze part %s: %w", d.fs.PathBase(path), err)
		}
	}
	if err := durable.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	detached := append(slices.DeleteFunc(list.Detached, isReplaced), detachedNames...)
	slices.Sort(detached)
	obsolete := subtractNames(affected, parts)
	if err := d.writeList(parts, detached, obsolete, grownShardCount); err != nil || len(obsolete) == 0 {
		return err
	}
	for _, name := range obsolete {
		err = errors.Join(err, d.fs.Remove(d.getPath(name)))
	}
	if err := errors.Join(err, durable.SyncDirectory(d.fs, d.path)); err != nil {
		return err
	}
	return d.writeList(parts, detached, nil, grownShardCount)
}

// linkPart replaces a file of the same name, because that can be a corrupt copy which the replica has repaired since.
func (d backupDirectory) linkPart(sourcePath, name string) error {
	path, temporaryPath := d.getPath(name), d.getPath("link"+incompleteSuffix)
	err := d.fs.Link(sourcePath, path)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := errors.Join(d.fs.RemoveAll(temporaryPath), d.fs.Link(sourcePath, temporaryPath)); err != nil {
		return err
	}
	// A rename between two links to one file leaves both.
	return errors.Join(d.fs.Rename(temporaryPath, path), d.fs.RemoveAll(temporaryPath))
}

// storeParts is replaceParts, and creates the directory if necessary. A new directory gets its name once it is complete.
func (d backupDirectory) storeParts(partitionID string, sourcePaths, detachedNames []string, grownShardCount int) error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return d.replaceParts(partitionID, sourcePaths, detachedNames, grownShardCount)
	}
	incomplete := backupDirectory{d.fs, d.path + incompleteSuffix}
	if err := errors.Join(d.fs.RemoveAll(incomplete.path), durable.CreateDirectory(d.fs, incomplete.path)); err != nil {
		return err
	}
	if err := incomplete.replaceParts("", sourcePaths, detachedNames, grownShardCount); err != nil {
		return err
	}
	if err := d.fs.Rename(incomplete.path, d.path); err != nil {
		return err
	}
	return durable.SyncParent(d.fs, d.path)
}

// removeParts removes the parts of a partition, or the directory if partitionID is empty. An absent directory is no error.
func (d backupDirectory) removeParts(partitionID string) error {
	incompletePath := d.path + incompleteSuffix
	if err := d.fs.RemoveAll(incompletePath); err != nil {
		return err
	}
	if _, err := d.fs.Stat(d.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if partitionID != "" {
		return d.replaceParts(partitionID, nil, nil, 0)
	}
	if err := errors.Join(d.fs.Rename(d.path, incompletePath), durable.SyncParent(d.fs, d.path)); err != nil {
		return err
	}
	err := d.fs.RemoveAll(incompletePath)
	_ = d.fs.Remove(d.fs.PathDir(d.path)) // It fails while another table has a backup of this name.
	return err
}

// subtractNames returns the distinct names that removed lacks, sorted.
func subtractNames(names, removed []string) []string {
	remaining := make(map[string]bool, len(names))
	for _, name := range names {
		remaining[name] = true
	}
	for _, name := range removed {
		delete(remaining, name)
	}
	return slices.Sorted(maps.Keys(remaining))
}

// pathLocks holds an exclusive lock for each path.
type pathLocks struct {
	released sync.Map // Maps each locked path to a channel that its unlock closes.
}

func (l *pathLocks) lock(ctx context.Context, path string) (unlock func(), err error) {
	released := make(chan struct{})
	for {
		previous, isLocked := l.released.LoadOrStore(path, released)
		if !isLocked {
			return func() {
				l.released.Delete(path)
				close(released)
			}, nil
		}
		select {
		case <-previous.(chan struct{}):
		case <-ctx.Done():
			return nil, fmt.Errorf("another statement uses %s: %w", path, ctx.Err())
		}
	}
}
