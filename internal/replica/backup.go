package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
)

var backupNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

func (h *Host) getBackupDirectory(tableUUID, name string) (string, error) {
	if !backupNamePattern.MatchString(name) {
		return "", errcode.New(errcode.BadArguments, "backup name %q must match %s", name, backupNamePattern)
	}
	if _, err := h.getGroup(tableUUID); err != nil {
		return "", err
	}
	return h.getPath(shadowDirectory, name, tableUUID), nil
}

// Freeze hard-links the active parts of a partition, or of all if partitionID is empty, into a backup
// directory, in place of those that the directory held for it.
func (h *Host) Freeze(ctx context.Context, tableUUID, partitionID, name string) error {
	directory, err := h.getBackupDirectory(tableUUID, name)
	if err != nil {
		return err
	}
	snapshot, err := h.OpenSnapshot(ctx, tableUUID, part.ReadOptions{})
	if err != nil {
		return err
	}
	defer snapshot.Release()
	filesystem, linked := h.config.FS, map[string]bool{}
	if err := durable.CreateDirectory(filesystem, directory); err != nil {
		return err
	}
	for _, partition := range snapshot.Partitions {
		if partitionID != "" && partition.ID != partitionID {
			continue
		}
		for _, file := range partition.Files {
			fileName := filesystem.PathBase(file.Path())
			linked[fileName] = true
			if err := filesystem.Link(file.Path(), filesystem.PathJoin(directory, fileName)); err != nil && !errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("freeze part %s: %w", fileName, err)
			}
		}
	}
	// The earlier copy goes only once the new one is durable.
	if err := durable.SyncDirectory(filesystem, directory); err != nil {
		return err
	}
	return h.removeFrozen(directory, partitionID, linked)
}

// Unfreeze removes the files of a partition, or of all if partitionID is empty, from a backup directory.
func (h *Host) Unfreeze(tableUUID, partitionID, name string) error {
	directory, err := h.getBackupDirectory(tableUUID, name)
	if err != nil {
		return err
	}
	if err := h.removeFrozen(directory, partitionID, nil); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// An empty directory is still a backup of a shard. The second call fails while other tables have one.
	if partitionID == "" && h.config.FS.Remove(directory) == nil {
		_ = h.config.FS.Remove(h.config.FS.PathDir(directory))
	}
	return nil
}

func (h *Host) removeFrozen(directory, partitionID string, kept map[string]bool) error {
	names, err := h.config.FS.List(directory)
	for _, name := range names {
		if file, isPart := inventory.ParseFileName(name); isPart && !kept[name] && (partitionID == "" || file.Partition == partitionID) {
			err = errors.Join(err, h.config.FS.Remove(h.config.FS.PathJoin(directory, name)))
		}
	}
	return err
}

// AttachBackup inserts the parts of a backup directory into this node's shard, under their block IDs. It skips
// the inserts that the shard has, so it can be repeated.
func (h *Host) AttachBackup(ctx context.Context, tableUUID, name string) error {
	directory, err := h.getBackupDirectory(tableUUID, name)
	if err != nil {
		return err
	}
	names, err := h.config.FS.List(directory)
	if err != nil {
		return errcode.New(errcode.NoSuchDataPart, "there is no backup %q of this table; a backup loads only into the table, by UUID, from which it was taken: %w",
			name, err)
	}
	slices.Sort(names)
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	var r *replayer
	g.runLocked(func() { r = g.createReplayer() })
	defer r.close()
	if r.table == nil {
		return errcode.New(errcode.TableIsReadOnly, "replica %s has no schema yet", h.node.Name)
	}
	files := make([]*replay.File, len(names))
	for index, fileName := range names {
		if files[index], err = r.openFile(ctx, h.config.FS.PathJoin(directory, fileName)); err != nil {
			return fmt.Errorf("load %s: %w", files[index].Name, err)
		}
		if summary, _ := r.handles[files[index]].Summary(); summary.Shard != g.id.Shard {
			return errcode.New(errcode.BadArguments, "%s belongs to shard %d, and this node to shard %d", files[index].Name, summary.Shard, g.id.Shard)
		}
	}
	var conflicting []*replay.File
	err = g.tasks.run(ctx, func(ctx context.Context) (err error) {
		conflicting, err = r.replayFiles(ctx, files)
		return err
	})
	if conflicting != nil {
		err = errcode.New(errcode.IncorrectData, "%s holds an insert whose token has since been used with other values; all other inserts were loaded",
			conflicting[0].Name)
	}
	return err
}
