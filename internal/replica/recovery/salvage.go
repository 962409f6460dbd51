package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	salvageRetryDelay = 500 * time.Millisecond
	// SalvagePrefix gives the names in the salvage directory the form of those in the detached directory.
	SalvagePrefix = partstore.SalvagePrefix
	// ReasonPending is the DetachedPart.Reason of the files in the salvage directory.
	ReasonPending = "salvage-pending"
)

// The reasons for which salvage moves a file to the detached directory. Each is the prefix of the file's name there.
const (
	reasonDropped       = "salvage-dropped"
	reasonExpired       = "salvage-expired"
	reasonConflict      = "salvage-conflict"
	reasonSchema        = "salvage-schema"
	reasonEqual         = "salvage-equal"
	reasonRetried       = "salvage-retried"
	reasonUnsaved       = "salvage-unsaved"
	ReasonSalvageBroken = "salvage-broken"
	ReasonUnlogged      = "salvage-unlogged"
	reasonUndated       = "salvage-undated"
	ReasonIncomplete    = "salvage-incomplete"
)

// Salvager replays the files in the salvage directory of one replica. The group's mutex guards its fields.
type Salvager struct {
	groupClient
	lastError         error // Of the last attempt.
	isRunning         bool
	stopSalvageCopies context.CancelFunc      // Of the last salvage, or nil.
	deferredFiles     map[string]deferredFile // By name in the salvage directory.
}

// NewSalvager takes the former names of the files in the salvage directory.
func NewSalvager(config Config, formerNames []string) *Salvager {
	g := &Salvager{groupClient: groupClient{config}, deferredFiles: map[string]deferredFile{}}
	for _, formerName := range formerNames {
		g.recordUnopenedFile(formerName, 0)
	}
	return g
}

// GetError returns the error of the last attempt. It runs under the mutex.
func (g *Salvager) GetError() error { return g.lastError }

// ObserveState starts a salvage if one is due. It runs under the mutex.
func (g *Salvager) ObserveState() {
	if table := g.Machine.GetSalvageTable(); table != nil && !g.isRunning {
		if definition, _ := g.Group.GetTable(); definition != nil {
			g.startSalvage(table, g.Machine.GetStatus().SalvageCount)
		}
	}
}

// startSalvage begins one attempt to empty the salvage directory, in which fileCount files are pending. It runs under the mutex.
func (g *Salvager) startSalvage(table *manifest.Table, fileCount int) {
	if g.stopSalvageCopies != nil {
		g.stopSalvageCopies()
	}
	var names []string
	var err error
	g.Group.EnqueueDiskCall(func() { names, err = g.FS.List(g.SalvageDirectory); slices.Sort(names) })
	recordedNames := slices.Collect(maps.Keys(g.deferredFiles))
	r := g.createReplayer()
	r.isVersionExact = true // The visibility of the files holds for this version only.
	r.role, r.checkSelections = replication.SalvageWrite, g.checkNotRetried
	copyContext, stopCopies := context.WithCancel(context.Background())
	g.isRunning, g.stopSalvageCopies = true, stopCopies
	g.Group.StartTask(func(ctx context.Context) {
		defer context.AfterFunc(ctx, stopCopies)()
		deferred := CopyRequest{Table: g.ID.Table, Version: table.Version}
		if err == nil {
			if deferred.Names, err = g.salvageFiles(ctx, r, table, names); err == nil {
				err = g.releaseDeferredFiles(ctx, subtractNames(recordedNames, deferred.Names))
			}
			err = errors.Join(err, g.copySalvageFiles(ctx, deferred))
		}
		if err != nil {
			g.Logger.Warn("salvage failed, and will be tried again", "error", err)
			wait.Sleep(ctx, salvageRetryDelay)
		}
		_ = g.Group.PostAndWait(ctx, func() { // An error means that the group has stopped.
			g.isRunning, g.lastError = false, err
			if err == nil {
				g.Machine.FinishSalvage(fileCount, len(deferred.Names), table.Version)
			}
		})
		if err == nil {
			g.repeatSalvageCopies(copyContext, deferred)
		}
	})
}

// salvageFiles replays or sets aside the given files, and returns those that remain because their rows are detached.
func (g *Salvager) salvageFiles(ctx context.Context, r *replayer, table *manifest.Table, names []string) (deferredNames []string, err error) {
	defer r.close()
	var files []*replay.File
	isUnsaved := map[*replay.File]bool{}
	for _, name := range names {
		path := g.getSalvagePath(name)
		file, err := r.openFile(ctx, path)
		staged, _ := inventory.ParseStagedFileName(strings.TrimPrefix(name, SalvagePrefix))
		switch visibility, reason := g.judgeSalvagedFile(file, name, table); {
		case part.IsDamagedContent(err):
			err = g.quarantineUnreplayedFile(name, ReasonSalvageBroken)
		case err != nil:
		case g.Files.IsIncomplete(staged.Ticket):
			err = g.quarantineUnreplayedFile(name, ReasonIncomplete)
		case visibility == manifest.Dropped:
			err = g.quarantineUnreplayedFile(name, reason)
		case visibility == manifest.Detached:
			deferredNames = append(deferredNames, name)
			g.recordDeferredFile(name, deferredFile{file: file, tableVersion: table.Version, wasDetached: true}, r.handles[file])
		case r.handles[file].CheckTable(r.table) != nil:
			err = g.quarantineUnreplayedFile(name, reasonSchema)
		default:
			g.recordDeferredFile(name, deferredFile{file: file, tableVersion: file.GetVersion()}, r.handles[file])
			files, err = append(files, file), g.Files.KeepAbandonedColumns(r.table, r.handles[file])
			g.Group.RunLocked(func() { isUnsaved[file] = !g.Machine.MayHaveSaved(strings.TrimPrefix(name, SalvagePrefix)) })
		}
		if err != nil {
			return deferredNames, err
		}
	}
	hasExcludedInsert, err := g.excludeRetriedInserts(ctx, r.table, files)
	if err != nil {
		return deferredNames, err
	}
	hasDroppedRetry, err := g.excludeDroppedRetries(table, files)
	if err != nil {
		return deferredNames, err
	}
	conflicting, err := r.replayFiles(ctx, files)
	if err != nil {
		return deferredNames, err
	}
	hasEqualInsert, err := g.findEqualInserts(ctx, slices.DeleteFunc(slices.Clone(files), func(file *replay.File) bool { return isUnsaved[file] }))
	if err != nil {
		return deferredNames, err
	}
	g.Logger.Info("salvage is complete", "replayed_files", len(files), "files_of_detached_partitions", len(deferredNames))
	for _, file := range files {
		switch isConflicting := slices.Contains(conflicting, file); {
		case isConflicting && isUnsaved[file]:
			err = errors.Join(err, g.quarantineSalvage(file.Name, reasonUnsaved))
		case isConflicting:
			err = errors.Join(err, g.quarantineSalvage(file.Name, reasonConflict))
		case hasDroppedRetry[file] && isUnsaved[file]:
			err = errors.Join(err, g.quarantineSalvage(file.Name, reasonDropped))
		case hasDroppedRetry[file]:
			err = errors.Join(err, g.quarantineSalvage(file.Name, reasonRetried))
		case hasEqualInsert[file], hasExcludedInsert[file] && !isUnsaved[file]:
			err = errors.Join(err, g.quarantineSalvage(file.Name, reasonEqual))
		default:
			err = errors.Join(err, g.FS.Remove(file.Name))
		}
	}
	return deferredNames, errors.Join(err, durable.SyncDirectory(g.FS, g.SalvageDirectory))
}

func (g *Salvager) quarantineSalvage(path, reason string) error {
	_, name, _ := strings.Cut(g.FS.PathBase(path), "_")
	return g.Files.Detach(path, name, reason)
}
