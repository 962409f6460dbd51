package replica

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	ttlInterval = 10 * time.Second
	// sweepInterval paces the deletion of block IDs whose rows have all been dropped.
	sweepInterval   = 6 * time.Hour
	maxExpiredParts = 10000
)

// runRetention drops the parts whose TTL has passed, and forgets the block IDs of dropped rows.
func (h *Host) runRetention(ctx context.Context) {
	for sweptAt := time.Now(); wait.Sleep(ctx, ttlInterval); {
		isSweepDue := time.Since(sweptAt) >= sweepInterval
		for _, g := range *h.groups.Load() {
			err := g.tasks.run(ctx, g.expireParts)
			if isSweepDue {
				sweptAt, err = time.Now(), errors.Join(err, g.tasks.run(ctx, g.sweepBlockIndex))
			}
			if err != nil && g.tasks.ctx.Err() == nil {
				g.logger.Warn("retention failed, and will be tried again", "error", err)
			}
		}
	}
}

// expireParts proposes, on the leader, the drop of the parts whose every row has expired.
func (g *group) expireParts(ctx context.Context) error {
	var snapshot *part.Snapshot
	var layout TableLayout
	var now time.Time
	g.runLocked(func() {
		var isLeader bool
		if now, isLeader = g.machine.GetAgreedTime(); isLeader && g.layout != nil && g.layout.HasTTL() {
			layout = g.layout
			snapshot, _ = g.createSnapshot(manifest.Position{}, 0, true) // A leader that lacks parts tries later.
		}
	})
	if snapshot == nil {
		return nil
	}
	defer snapshot.Release()
	var expired []manifest.Range
	for _, partition := range snapshot.Partitions {
		// If not even the earliest row of the partition has expired, no part has.
		if !isExpired(layout, now, func(id schema.ColumnID) (part.Ranges, error) {
			ranges, err := partition.GetKeyBounds(id)
			if ranges.Minimum == nil { // The exact ranges cost a read of every file's footer.
				ranges = partition.GetRanges(id)
			}
			ranges.Maximum = ranges.Minimum
			return ranges, err
		}) {
			continue
		}
		for _, handle := range partition.Files {
			file, _ := inventory.ParseFileName(g.files.fs.PathBase(handle.Path()))
			if len(expired) < maxExpiredParts && isExpired(layout, now, handle.GetRanges) {
				expired = append(expired, manifest.Range{Partition: file.Partition, Min: file.Min, Max: file.Max})
			}
		}
	}
	if expired == nil {
		return nil
	}
	g.logger.Info("dropping parts whose TTL has passed", "count", len(expired))
	_, err := g.submit(ctx, &replication.Request{Drop: &replication.Drop{Parts: expired, Version: snapshot.Table.Version}})
	return err
}

func isExpired(layout TableLayout, now time.Time, getRanges func(schema.ColumnID) (part.Ranges, error)) bool {
	var minimums, maximums []column.Vector
	for _, id := range layout.GetTTLColumns() {
		ranges, err := getRanges(id)
		if err != nil || ranges.Flags[0] != part.HasValue|part.HasBounds {
			return false
		}
		minimums, maximums = append(minimums, ranges.Minimum), append(maximums, ranges.Maximum)
	}
	return layout.IsExpired(minimums, maximums, now)
}

// sweepBlockIndex deletes the block IDs whose rows have all been dropped. They count for nothing already,
// so this only frees space.
func (g *group) sweepBlockIndex(ctx context.Context) error {
	return g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) (err error) {
		g.runLocked(func() {
			state := g.machine.Manifest()
			if !state.IsObsolete(writes) {
				return
			}
			// The ID may have been written again since the scan began.
			id := writes[0].ID
			if writes, err = g.journal.FindBlockWrites(id); err == nil && state.IsObsolete(writes) {
				err = g.journal.DeleteBlock(id)
			}
		})
		return errors.Join(err, ctx.Err())
	})
}
