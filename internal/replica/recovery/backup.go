package recovery

import (
	"context"
	"errors"
	"regexp"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

var backupNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

// BackupRequest is one statement about this node's backup of a table.
type BackupRequest struct {
	TableUUID string
	// TableVersion is the version at which the statement began. AttachBackup writes at no other, so it undoes no later drop.
	TableVersion       uint64
	Name               string
	PartitionID        string   // Of Freeze and Unfreeze. Empty means all partitions.
	LoadedPartitionIDs []string // Of InspectBackup and AttachBackup. Empty means all partitions.
	// AllowsNewerRows is allow_non_empty_tables. It also loads detached rows, and those that equal a later insert without a token.
	AllowsNewerRows bool
	// AllowsDeletedRows is allow_deleted_rows.
	AllowsDeletedRows bool
	// CheckStatement fails if the client of the statement no longer waits for it. It is called after the backup is locked
	// and the table is read. A request that arrives after its statement has ended therefore has no effect.
	// Freeze and AttachBackup also call it as they make progress.
	CheckStatement func(context.Context) error
}

// Backups creates, removes and loads the backups of one replica. It is safe for concurrent use.
type Backups struct {
	groupClient
	locks pathLocks // Has the directory of each backup that a statement uses.
}

// NewBackups returns the backups of the replica in config.
func NewBackups(config Config) *Backups { return &Backups{groupClient: groupClient{config}} }

// runOnBackup calls run while no other statement uses the backup.
func (g *Backups) runOnBackup(ctx context.Context, request BackupRequest, run func(backupDirectory) error) error {
	if !backupNamePattern.MatchString(request.Name) {
		return errcode.New(errcode.BadArguments, "backup name %q must match %s", request.Name, backupNamePattern)
	}
	directory := backupDirectory{fs: g.FS, path: g.FS.PathJoin(g.ShadowDirectory, request.Name, g.ID.Table)}
	unlock, err := g.locks.lock(ctx, directory.path)
	if err != nil {
		return err
	}
	defer unlock()
	if err = run(directory); err == nil {
		return nil
	}
	// The incomplete directory belongs to the running statement, and its links would keep the space of dropped parts.
	incompletePath := directory.path + incompleteSuffix
	if g.FS.RemoveAll(incompletePath) != nil {
		g.RepeatRemoval(incompletePath, func(ctx context.Context) error {
			unlock, err := g.locks.lock(ctx, directory.path)
			if err != nil {
				return err
			}
			defer unlock()
			return g.FS.RemoveAll(incompletePath)
		})
	}
	return err
}

func getBackupReadOptions(tableVersion uint64) part.ReadOptions {
	return part.ReadOptions{WaitForLeader: true, IncludeDetached: true, MinimumVersion: tableVersion}
}

// openBackupSnapshot returns a current snapshot from a time at which the statement of request was running.
func (g *Backups) openBackupSnapshot(ctx context.Context, request BackupRequest) (*part.Snapshot, error) {
	snapshot, err := g.Group.OpenSnapshot(ctx, getBackupReadOptions(request.TableVersion))
	if err != nil {
		return nil, err
	}
	if err := request.CheckStatement(ctx); err != nil {
		snapshot.Release()
		return nil, err
	}
	return snapshot, nil
}

// Freeze hard-links the parts of the requested partitions, also detached ones, into a backup, in place of those that it held for them.
// It verifies them first, and leaves the backup unchanged if one is corrupt.
func (g *Backups) Freeze(ctx context.Context, request BackupRequest) error {
	return g.runOnBackup(ctx, request, func(directory backupDirectory) error {
		snapshot, err := g.openBackupSnapshot(ctx, request)
		if err != nil {
			return err
		}
		defer snapshot.Release()
		var files []*part.File
		var paths, detachedNames []string
		for _, partition := range snapshot.Partitions {
			if manifest.SelectsPartition(request.PartitionID, partition.ID) {
				files = append(files, partition.Files...)
				for index, file := range partition.Files {
					if paths = append(paths, file.Path()); index < partition.DetachedCount {
						detachedNames = append(detachedNames, directory.fs.PathBase(file.Path()))
					}
				}
			}
		}
		if err := g.Group.RunTask(ctx, func(ctx context.Context) error { return g.verifyBackupSources(ctx, request, files) }); err != nil {
			return err
		}
		grownShardCount := 0
		if snapshot.Table.Growths != nil {
			grownShardCount = snapshot.Table.ShardCount
		}
		return directory.storeParts(request.PartitionID, paths, detachedNames, grownShardCount)
	})
}

// verifyBackupSources fails if one of files is corrupt. It checks all of them, so that one call starts every repair.
func (g *Backups) verifyBackupSources(ctx context.Context, request BackupRequest, files []*part.File) error {
	var corruption error
	reportProgress := createProgressReporter(ctx, request)
	for _, file := range files {
		if err := g.Files.Verify(ctx, file, reportProgress); errors.Is(err, part.ErrCorrupt) {
			corruption = err
		} else if err != nil {
			return err
		}
	}
	if corruption == nil {
		return nil
	}
	if err := g.Group.PostAndWait(ctx, func() {}); err != nil { // The corrupt parts are out of use when it returns.
		return err
	}
	return errcode.New(errcode.AllReplicasAreStale, "backup %q is unchanged; repeat the FREEZE once the replica has fetched the part again: %w", request.Name, corruption)
}

// Unfreeze removes the requested partitions from a backup.
func (g *Backups) Unfreeze(ctx context.Context, request BackupRequest) error {
	return g.runOnBackup(ctx, request, func(directory backupDirectory) error {
		if err := request.CheckStatement(ctx); err != nil {
			return err
		}
		return directory.removeParts(request.PartitionID)
	})
}
