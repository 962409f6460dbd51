package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// errOnlyExpiredRows marks a duplicate whose absent rows the TTL has dropped.
var errOnlyExpiredRows = errors.New("the shard lacks only expired rows of the insert")

// checkRepeat returns nil if the partitions that selection asks for may be written beside those of earlier attempts.
func (r *commitRequest) checkRepeat(selection shard.Selection) error {
	unsaved := selectPartitions(r.partitions, selection)
	unsavedCount := len(unsaved)
	isForgotten := func(partition *partitionRows) bool {
		return slices.Contains(selection.ForgottenPartitions, partition.id) || partition.isExpired(r.ctx, r.Table)
	}
	switch {
	case selection.DetachedPartition != "":
		return shard.ErrDetached
	case unsavedCount+len(selection.SavedPartitions)+len(selection.ExpiredPartitions) != len(r.partitions):
		return shard.ErrMovedPartitions // The leader cannot tell that for expired rows, or from a record of format version 1.
	case unsavedCount > 0 && selection.HasMovedExpiredRows:
		return shard.ErrMovedPartitions
	case unsavedCount > 0 && selection.MayBeCounted, slices.ContainsFunc(selection.CountedPartitions, func(id string) bool { return !slices.Contains(selection.ExpiredPartitions, id) }):
		return errcode.New(errcode.BadArguments, "these rows were saved already and have been dropped or given up since, but the materialized views of the table "+
			"keep what they have counted: use a new insert_deduplication_token to store and count them again")
	case selection.MayBeForgotten && slices.ContainsFunc(unsaved, isForgotten):
		return errcode.New(errcode.BadArguments, "the insert has rows that have expired, or whose partition was dropped, and a recovery such as `restore --from-parts` has lost "+
			"the record of which such inserts the materialized views have counted; nothing was stored: if it is no retry, "+
			"repeat the DROP PARTITION, or send it with insert_deduplicate = 0 and without a token")
	case selection.ExpiredPartitions == nil:
		return nil
	case selection.TableVersion > r.Table.Version:
		return errcode.New(shard.VersionPassed, "the TTL can have changed between table versions %d and %d", r.Table.Version, selection.TableVersion)
	}
	for _, partition := range r.partitions {
		if slices.Contains(selection.ExpiredPartitions, partition.id) && !partition.isExpired(r.ctx, r.Table) {
			if err := r.ctx.Err(); err != nil {
				return err
			}
			return errcode.New(errcode.BadArguments, "these rows were saved already, and have expired in partition ID '%s', "+
				"but the TTL does not cover them as they would be stored now: use a new insert_deduplication_token to store them again", partition.id)
		}
	}
	if unsavedCount == 0 {
		return errOnlyExpiredRows
	}
	return nil
}

// isExpired reports whether the TTL of table covers all rows, with the defaults of this attempt.
func (p *partitionRows) isExpired(ctx context.Context, table *schema.Table) bool {
	tableLayout, err := layout.Get(table)
	if err != nil || !tableLayout.HasTTL() || p.hasUnexpiredRun {
		return false
	}
	indexes := column.MapSlice(tableLayout.GetTTLColumns(), func(id schema.ColumnID) int {
		return slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.ID == id })
	})
	return !slices.ContainsFunc(p.blocks, func(block *column.Block) bool {
		vectors := column.MapSlice(indexes, func(index int) column.Vector { return block.Vectors[index] })
		var expiry int64
		err := errcode.CatchPanic("a TTL", func() (err error) {
			expiry, err = tableLayout.ComputeExpiry(ctx, &column.Block{RowCount: block.RowCount, Vectors: vectors})
			return err
		})
		return err != nil || expiry > time.Now().Unix()
	})
}
