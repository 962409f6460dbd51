package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	ttlInterval = 10 * time.Second
	// maximumDropAttempts bounds the proposals for one search of expired parts. DDL between its confirmation and its entry outdates one.
	maximumDropAttempts = 10
	// expiryGroupSize is the number of adjacent partitions that share one analysis of the TTL, which takes about 25 µs.
	expiryGroupSize = 64
	// sweepInterval paces the deletion of block IDs whose rows have all been dropped. Each step covers the IDs with one
	// first byte, so a pass takes 6 hours.
	sweepInterval = 6 * time.Hour / 256
)

var (
	partExpiryWork = Work{Effect: "the TTL cannot drop expired parts", Action: DeleteAction}
	sweepWork      = Work{Effect: "the block IDs of dropped rows cannot be deleted", Action: RetryAction}
	rowExpiryWork  = Work{Effect: "the rows for which the TTL fails do not expire", Action: failedRowsAction}
)

// runRetention drops the parts whose TTL has passed, and forgets the block IDs of dropped rows. The sweep starts at
// a random ID, so that it covers the whole index on a node that restarts often.
func (h *Host) runRetention(ctx context.Context) {
	var sweptAt time.Time
	for firstByte := byte(rand.Uint32()); wait.Sleep(ctx, ttlInterval); {
		isSweepDue := time.Since(sweptAt) >= sweepInterval
		if isSweepDue {
			sweptAt, firstByte = time.Now(), firstByte+1
		}
		for _, g := range *h.groups.Load() {
			err := errors.Join(g.expireParts(ctx))
			g.workFailures.record(partExpiryWork, err)
			if isSweepDue {
				sweepError := g.tasks.run(ctx, func(ctx context.Context) error { return g.sweepBlockIndex(ctx, firstByte) })
				g.workFailures.record(sweepWork, sweepError)
				err = errors.Join(err, sweepError)
			}
			if err != nil && g.tasks.ctx.Err() == nil {
				g.logger.Warn("retention failed, and will be tried again", "error", err)
			}
		}
	}
}

// expireParts proposes, on the leader, the drop of the parts whose every row has expired. readError is that of a part which it could not examine.
func (g *group) expireParts(ctx context.Context) (readError, err error) {
	err = g.tasks.run(ctx, func(ctx context.Context) (err error) {
		readError, err = g.dropExpiredParts(ctx)
		return err
	})
	return readError, err
}

func (g *group) dropExpiredParts(ctx context.Context) (readError, err error) {
	var snapshot *part.Snapshot
	var layout TableLayout
	var now time.Time
	var keepsDeletedInserts bool
	selection, selectionTime := g.selectExpiringPartitions(ctx)
	g.runLocked(func() {
		var isLeader bool
		if now, isLeader = g.machine.GetAgreedTime(); now.After(selectionTime) {
			selection = nil
		}
		if isLeader && g.layout != nil && g.layout.HasTTL() && !g.machine.Manifest().MergesStopped {
			layout, keepsDeletedInserts = g.layout, g.table.ExpiresRows && g.machine.Manifest().DeletedAt != 0
			snapshot, _ = g.createSnapshot(manifest.Position{}, part.ReadOptions{}, selection, true) // A leader that lacks parts tries later.
		}
	})
	if snapshot == nil {
		g.workFailures.record(rowExpiryWork, nil)
		return nil, nil
	}
	defer snapshot.Release()
	checked := g.expiryChecker.listExpiredFiles(ctx, snapshot, layout, now.Unix(), keepsDeletedInserts)
	g.workFailures.record(rowExpiryWork, checked.rowError)
	for range maximumDropAttempts {
		if err = g.dropExaminedParts(ctx, snapshot.Table, checked.files); !errors.Is(err, errDropOutdated) {
			return checked.readError, err
		}
	}
	return checked.readError, nil
}

var errDropOutdated = errors.New("the table has changed before the drop of its expired parts")

// dropExaminedParts drops files, which have expired under the definition examined. The search can outlast any number of deletes,
// so those must not void it.
func (g *group) dropExaminedParts(ctx context.Context, examined *schema.Table, files []*part.File) error {
	if files = g.keepArchivedFiles(examined, slices.Clone(files)); len(files) == 0 {
		return nil
	}
	// A REMOVE TTL can be committed and not logged here yet, and a diverged catalog must delete nothing.
	confirmed, err := g.host.confirmTable(ctx, g.id.Table)
	if err != nil || confirmed.IsTTLSuspended {
		return err
	}
	if confirmed.Version != examined.Version {
		waitContext, cancel := context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
		var logged *schema.Table
		_ = g.waitForState(waitContext, func() bool { logged = g.table; return logged == nil || logged.Version >= confirmed.Version })
		if logged == nil || logged.Version != confirmed.Version {
			return errDropOutdated
		}
		if !deletion.KeepsExpiredParts(examined, logged, confirmed.ListOperationsAfter(examined.Version)) {
			return nil
		}
		if files = g.keepArchivedFiles(logged, files); len(files) == 0 {
			return nil
		}
	}
	var expired []manifest.Range
	for _, handle := range files {
		file, _ := inventory.ParseFileName(g.files.FS.PathBase(handle.Path()))
		expired = append(expired, manifest.Range{Partition: file.Partition, Min: file.Min, Max: file.Max})
	}
	g.logger.Info("dropping parts whose TTL has passed", "count", len(expired))
	reply, err := g.submit(ctx, &replication.Request{Drop: &replication.Drop{Parts: expired, Version: confirmed.Version}})
	if reply.Outcome == replication.Outdated {
		return errDropOutdated
	}
	return err
}

// selectExpiringPartitions omits the groups of partitions whose key bounds show that no row expires until endTime, which is soon.
func (g *group) selectExpiringPartitions(ctx context.Context) (_ *partitionSelection, endTime time.Time) {
	var isDue bool
	g.readState(func() {
		now, isLeader := g.machine.GetAgreedTime()
		endTime, isDue = now.Add(ttlInterval), isLeader && g.layout != nil && g.layout.HasTTL()
	})
	if !isDue {
		return nil, endTime
	}
	return g.selectPartitions(part.ReadOptions{SelectPartitions: func(keys *part.Snapshot) (indexes []int, err error) {
		layout, err := g.host.config.CompileTable(keys.Table)
		for start := 0; start < len(keys.Partitions) && err == nil; start += expiryGroupSize {
			end := min(start+expiryGroupSize, len(keys.Partitions))
			mayBeExpired, _ := analyzeExpiry(ctx, layout, endTime.Unix(), func(id schema.ColumnID, t *column.Type) (part.Ranges, error) {
				ranges, err := keys.GetKeyBounds(id)
				if err != nil {
					return ranges, err
				}
				return ranges.Unite(t, start, end), nil
			})
			for index := start; index < end && mayBeExpired; index++ {
				indexes = append(indexes, index)
			}
		}
		return indexes, err
	}}), endTime
}

// keepArchivedFiles omits those of files from which a materialized view still derives its rows.
func (g *group) keepArchivedFiles(table *schema.Table, files []*part.File) []*part.File {
	if !table.IsRollupSource() {
		return files
	}
	return slices.DeleteFunc(files, func(file *part.File) bool {
		isArchived, err := file.MapInserts(func(insert part.Insert) bool { return table.IsArchived(insert.TableVersion) })
		if !slices.Contains(isArchived, false) {
			return err != nil
		}
		select {
		case g.host.config.DelayedExpiries <- table.UUID:
		default:
		}
		return true
	})
}

// sweepBlockIndex deletes the block IDs that begin with firstByte and whose rows have all been dropped. They count
// for nothing already, so this only frees space.
func (g *group) sweepBlockIndex(ctx context.Context, firstByte byte) error {
	return g.journal.ScanBlockPrefix(firstByte, func(writes []manifest.BlockWrite) error {
		var isDeleted bool
		var deletionError error
		g.readState(func() {
			if isDeleted = g.canDeleteRecords(writes); isDeleted {
				g.enqueueDiskCall(func() error { deletionError = g.journal.DeleteBlock(writes); return nil })
			}
		})
		if !isDeleted {
			return ctx.Err()
		}
		if err := g.disk.Flush(ctx); err != nil {
			return err
		}
		return deletionError
	})
}

// canDeleteRecords runs under the mutex. The record of an earlier release, a replay or a part file stores no window,
// so that of the table applies.
func (g *group) canDeleteRecords(writes []manifest.BlockWrite) bool {
	if g.table == nil || !g.machine.IsObsolete(writes) {
		return false
	}
	state, table := g.machine.Manifest(), g.machine.GetTable()
	if !state.IsAt(table) {
		return false
	}
	seconds, insertCount := g.table.GetDeduplicationWindow()
	return !window.HasInsertInWindow(state, manifest.Window{Seconds: seconds, Count: insertCount}, writes)
}
