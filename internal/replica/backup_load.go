package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const loadProgressInterval = 200 * time.Millisecond

// AttachBackup inserts the parts of a backup into this node's shard, under their block IDs. It skips the inserts that
// the shard has, so it can be repeated.
func (h *Host) AttachBackup(ctx context.Context, request BackupRequest) error {
	return h.runOnBackup(ctx, request, func(g *group, directory backupDirectory) error {
		return g.tasks.run(ctx, func(ctx context.Context) error { return g.loadBackup(ctx, request, directory) })
	})
}

func (g *group) loadBackup(ctx context.Context, request BackupRequest, directory backupDirectory) error {
	names, err := directory.listParts()
	if err != nil {
		return err
	}
	snapshot, err := g.host.openBackupSnapshot(ctx, request)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	var r *replayer
	var table *manifest.Table
	err = g.waitUntil(ctx, func() bool {
		r, table = g.createReplayer(), g.machine.GetTable()
		return table != nil && table.Version >= request.TableVersion
	})
	if err != nil {
		return err
	}
	defer r.close()
	r.isVersionExact, r.droppedFiles = true, map[*replay.File]bool{}
	if r.table == nil || r.table.Version != request.TableVersion || table.Version != request.TableVersion {
		return errLoadInterrupted
	}
	progressReports := rate.Sometimes{Interval: loadProgressInterval}
	r.mergeOptions.Throttle = func(int) (err error) {
		progressReports.Do(func() { err = request.CheckStatement(ctx) })
		return err
	}
	r.mergeOptions.Progress = func(int) { _ = r.mergeOptions.Throttle(0) } // The end of the statement also cancels ctx.
	files := make([]*replay.File, len(names))
	for index, fileName := range names {
		if files[index], err = r.openFile(ctx, directory.getPath(fileName)); err != nil {
			return fmt.Errorf("load %s: %w", files[index].Name, err)
		}
		if summary, _ := r.handles[files[index]].Summary(); summary.Shard != g.id.Shard {
			return errcode.New(errcode.BadArguments, "%s belongs to shard %d, and this node to shard %d", files[index].Name, summary.Shard, g.id.Shard)
		}
		r.droppedFiles[files[index]] = files[index].GetVisibility(table) == manifest.Dropped
	}
	if !request.AllowsNewerRows {
		if err := checkNotRewritten(files, snapshot, table); err != nil {
			return err
		}
	}
	snapshot.Release()
	conflicting, err := r.replayFiles(ctx, files)
	switch {
	case errcode.Is(err, shard.VersionPassed):
		return errLoadInterrupted
	case conflicting != nil:
		return errcode.New(errcode.IncorrectData, "%s holds an insert that a later one may have replaced: one with its token and other values or partitions, "+
			"or an equal one without a token after its deduplication window; all other inserts were loaded", conflicting[0].Name)
	}
	return err
}

var errLoadInterrupted = errcode.New(errcode.Unfinished, "DDL changed the table during the load, so the backup is not loaded completely; "+
	"a repeat loads the rest, and also any of its rows that the DDL dropped")

// checkNotRewritten fails if files would return dropped rows to a partition that has received others since, which may replace them.
func checkNotRewritten(files []*replay.File, snapshot *part.Snapshot, table *manifest.Table) error {
	backedUp, active := map[string][]*replay.File{}, map[string][]*part.File{}
	for _, file := range files {
		backedUp[file.Partition] = append(backedUp[file.Partition], file)
	}
	for _, partition := range snapshot.Partitions {
		active[partition.ID] = partition.Files
	}
	var rewritten []string
	for id, files := range backedUp {
		isRewritten, err := replay.MayBeRewritten(files, table, func() (inserts []replay.Insert, err error) {
			for _, handle := range active[id] {
				file, err := readInserts(handle)
				if err != nil {
					return nil, err
				}
				inserts = append(inserts, file.Inserts...)
			}
			return inserts, nil
		})
		if err != nil {
			return err
		}
		if isRewritten {
			rewritten = append(rewritten, "'"+id+"'")
		}
	}
	if rewritten == nil {
		return nil
	}
	slices.Sort(rewritten)
	return errcode.New(errcode.BadArguments, "%d partitions were dropped since the backup and have other rows now, so a load could double "+
		"rewritten rows, and this node loaded nothing. Leave each out with UNFREEZE PARTITION ID, or add the backup's rows to the present ones with "+
		"SETTINGS allow_non_empty_tables = 1. Their IDs: %.2000s", len(rewritten), strings.Join(rewritten, ", "))
}
