package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// progressRecordCount is how many insert records a scan reads between two reports of progress.
const progressRecordCount = 1 << 16

// replayer inserts the rows of part files under their original block IDs, so that those that the group has are skipped.
// Package replay makes its decisions.
type replayer struct {
	group           *groupClient
	table           *schema.Table // Nil if the group has no schema yet.
	mergeOptions    merge.Options
	isVersionExact  bool
	salvageTable    *manifest.Table       // Nil unless the files are salvaged.
	droppedFiles    map[*replay.File]bool // Those of a backup whose rows DDL has dropped.
	unindexedFiles  map[*replay.File]bool // Those of a backup whose rows a forced restore can have lost.
	allowsNewerRows bool                  // See BackupRequest.
	skipsViews      bool                  // See ReplayWithoutViews.
	handles         map[*replay.File]*part.File
	role            reservation.Role
	isCommanded     bool // An operator has asked for the pass.
	isDelivery      bool // The files are in the insert queue.
	deletes         *part.Deletes
	erasedErrors    map[*part.File]error // The cause of each replay.File.LacksDelete.
	// isWithheld, if not nil, can leave out an insert that the group lacks, or add to its SavedPartitions.
	isWithheld func(replay.Batch, *shard.Selection) bool
	// observeSaved, if not nil, gets each insert of a committed batch that has no conflict.
	observeSaved func(replay.Candidate)
	// observeRefusal gets each batch of a stream that the group has refused.
	observeRefusal func(replay.Candidate)
	// checkSelections, if not nil, can refuse a batch while its ticket is open.
	checkSelections func(context.Context, *schema.Table, replay.Batch, []shard.Selection) error
}

// createReplayer runs under the mutex.
func (g *groupClient) createReplayer() *replayer {
	table, layout := g.Group.GetTable()
	r := &replayer{
		group: g, table: table, handles: map[*replay.File]*part.File{}, erasedErrors: map[*part.File]error{},
		mergeOptions: merge.Options{Table: table, Defaults: layout, Shard: g.ID.Shard, CreateScratchFile: g.Files.CreateScratchFile, Budget: g.MergeBudget,
			ReportFailedDefault: g.ReportFailedDefault},
	}
	r.setDeletes(g.Group.CreateDeletes(func(schema.Delete) bool { return true }))
	return r
}

func (r *replayer) close() {
	for _, handle := range r.handles {
		r.group.logFailure("close a part", handle.Close())
	}
}

// openFile verifies the part at path, and keeps it open until close.
func (r *replayer) openFile(ctx context.Context, path string) (*replay.File, error) {
	file, err := r.scanFile(ctx, path)
	if err == nil {
		err = r.handles[file].Verify(ctx, r.mergeOptions.Throttle)
	}
	return file, err
}

// scanFile is openFile without the verification of the rows.
func (r *replayer) scanFile(ctx context.Context, path string) (*replay.File, error) {
	expected, isBackupPart := parseBackupFileName(r.group.FS.PathBase(path))
	if !isBackupPart {
		expected = parseSalvageName(r.group.FS.PathBase(path))
	}
	handle := r.group.Files.CreateHandle(path, expected)
	file, err := r.describeFile(ctx, handle)
	r.handles[file], file.MaxIndex, file.Epoch = handle, expected.Max, expected.Epoch
	if err == nil {
		err = file.ScanInserts(func(insert replay.Insert) error {
			file.ScannedVersion = max(file.ScannedVersion, insert.TableVersion)
			return nil
		})
	}
	if err == nil {
		err = r.checkDeletes(ctx, file)
	}
	return file, err
}

// describeFile returns a file that reads its insert records from handle at each scan.
func (r *replayer) describeFile(ctx context.Context, handle *part.File) (*replay.File, error) {
	summary, err := handle.Summary()
	return &replay.File{Name: handle.Path(), Partition: summary.PartitionID, ScanInserts: func(visit func(replay.Insert) error) error {
		recordCount := 0
		return handle.ScanInserts(func(insert part.Insert) error {
			if recordCount++; recordCount%progressRecordCount == 1 {
				if err := r.reportProgress(ctx); err != nil {
					return err
				}
			}
			return visit(replay.Insert{
				Block: GetBlock(insert), RowCount: insert.RowCount, TableVersion: insert.TableVersion, AttemptID: insert.AttemptIDSum,
				ClockSeconds: uint32(insert.ClockSeconds), SourceVersion: insert.SourceVersion, IsCounted: insert.IsCounted,
			})
		})
	}}, err
}

func (r *replayer) reportProgress(ctx context.Context) error {
	if err := ctx.Err(); err != nil || r.mergeOptions.Throttle == nil {
		return err
	}
	return r.mergeOptions.Throttle(0)
}

// GetBlock returns the identity in an insert record.
func GetBlock(insert part.Insert) manifest.Block {
	return manifest.Block{ID: insert.BlockID, BlockIdentity: manifest.BlockIdentity{
		ContentHash: insert.ContentHash, PartitionCount: insert.PartitionCount, PartitionSetHash: insert.PartitionSetHash,
		Generation: insert.Generation, HasAlias: insert.HasAlias, HasAssignmentHash: insert.HasAssignmentHash, Keys: insert.Keys, Stream: insert.Stream,
	}}
}

// replayFiles returns the files that have an insert whose block ID the group has with other values.
func (r *replayer) replayFiles(ctx context.Context, files []*replay.File) (conflicting []*replay.File, err error) {
	isConflicting := map[*replay.File]bool{}
	if err := replay.ScanBatches(files, func(batch replay.Batch) error { return r.replayBatch(ctx, batch, isConflicting) }); err != nil {
		return nil, err
	}
	for _, file := range files {
		if isConflicting[file] {
			conflicting = append(conflicting, file)
		}
	}
	return conflicting, nil
}

func (r *replayer) getOriginRule(sources []*replay.File) manifest.OriginRule {
	switch {
	case slices.ContainsFunc(sources, func(file *replay.File) bool { return r.unindexedFiles[file] }):
		return manifest.RefuseUnknownRetry
	case r.allowsNewerRows:
		return manifest.KeepBothOrigins
	case r.droppedFiles != nil: // The files are a backup.
		return manifest.RefuseOtherOrigin
	}
	return manifest.IgnoreOrigin
}

// replayBatch adds the files with a conflict to isConflicting.
func (r *replayer) replayBatch(ctx context.Context, batch replay.Batch, isConflicting map[*replay.File]bool) error {
	blocks := slices.Clone(batch.Blocks)
	var partitionIDs []string
	for index, sources := range batch.Sources {
		for _, source := range sources {
			partitionIDs = append(partitionIDs, source.Partition)
		}
		blocks[index] = batch.OfferBlock(index, r.salvageTable)
		blocks[index].SourceSeconds = batch.SourceSeconds[batch.Blocks[index]]
		blocks[index].IsReloaded = slices.ContainsFunc(sources, func(file *replay.File) bool { return r.droppedFiles[file] })
		blocks[index].OriginRule = r.getOriginRule(sources)
		if blocks[index].Keys.OriginID == 0 && blocks[index].HasContentID() {
			blocks[index].SourcePartition, blocks[index].SourceIndex = sources[0].Partition, sources[0].MaxIndex
		}
	}
	var isMixed map[int]bool
	outcomes := r.group.Shards.Insert(ctx, shard.InsertRequest{
		Table: r.table, Shard: r.group.ID.Shard, Blocks: blocks, IsVersionExact: r.isVersionExact, PartitionIDs: partitionIDs, Role: r.role,
		Build: func(ctx context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
			tableVersion := selections[0].TableVersion
			if r.isWithheld != nil {
				offered := selections
				selections = nil
				for _, selection := range offered {
					if !r.isWithheld(batch, &selection) {
						selections = append(selections, selection)
					}
				}
			}
			isMixed = r.group.findMixedBlocks(batch, selections)
			plans := batch.PlanParts(slices.DeleteFunc(slices.Clone(selections), func(selection shard.Selection) bool { return isMixed[selection.Block] }))
			isRefused := func(plan *replay.Part) bool { return r.getOriginRule(plan.Sources) != manifest.KeepBothOrigins }
			if batch.IsRenumbered && slices.ContainsFunc(plans, isRefused) {
				return nil, nil, shard.ErrTokenConflict
			}
			if r.checkSelections != nil {
				if err := r.checkSelections(ctx, r.table, batch, selections); err != nil {
					return nil, nil, err
				}
			}
			return r.buildParts(ctx, plans, tableVersion)
		},
	})
	var equalIndexes []int // Of the blocks without an origin whose generation a later equal insert has.
	for index, outcome := range outcomes {
		refused, isRefused := errors.AsType[*stream.RefusalError](outcome.Err)
		isRefused = isRefused && refused.Refusal.Cause != manifest.UndecidedRange
		switch isConflict := errors.Is(outcome.Err, shard.ErrTokenConflict) || errors.Is(outcome.Err, shard.ErrOtherSeed); {
		case isRefused:
			r.observeRefusal(batch.GetCandidate(index, manifest.Verdict{Kind: manifest.RefusedRange, Range: refused.Refusal}))
		case isConflict && blocks[index].IsReloaded && blocks[index].Keys.OriginID == 0 && blocks[index].HasContentID() && !batch.IsRenumbered:
			equalIndexes = append(equalIndexes, index)
		case isConflict || errors.Is(outcome.Err, shard.ErrMovedPartitions), isMixed[index] && (outcome.Err == nil || errors.Is(outcome.Err, shard.ErrDetached)):
			for _, file := range batch.Sources[index] {
				isConflicting[file] = true
			}
		case outcome.Err != nil && !errors.Is(outcome.Err, shard.ErrDetached):
			return outcome.Err
		case r.observeSaved != nil:
			r.observeSaved(batch.GetSavedCandidate(index, outcome.DetachedPartition, outcome.OtherDetachedPartitions))
		}
	}
	if equalIndexes == nil {
		return nil
	}
	return r.replayBatch(ctx, batch.RenumberBlocks(equalIndexes), isConflicting)
}

func (r *replayer) buildParts(ctx context.Context, plans []*replay.Part, tableVersion uint64) (parts []shard.Part, release func(), err error) {
	output := r.group.createSpool(r.isDelivery)
	for _, plan := range plans {
		built, err := r.buildPart(ctx, output, plan, tableVersion)
		if err != nil {
			output.remove()
			return nil, nil, fmt.Errorf("rebuild the rows of partition %s: %w", plan.Partition, err)
		}
		parts = append(parts, built)
	}
	return parts, output.remove, nil
}

func (r *replayer) buildPart(ctx context.Context, output *spool, plan *replay.Part, tableVersion uint64) (shard.Part, error) {
	handles := make([]*part.File, len(plan.Sources))
	for index, source := range plan.Sources {
		handles[index] = r.handles[source]
	}
	options := r.mergeOptions
	options.InsertVersion = tableVersion
	options.GetGeneration = func(insert part.Insert) uint32 {
		return plan.GetGeneration(insert.Generation, insert.AttemptIDSum, insert.Keys.OriginID)
	}
	options.IsCounted = func(insert part.Insert) bool { return r.skipsViews || plan.IsCounted(GetBlock(insert)) }
	options.KeepInsert = func(sourceIndex int, insert part.Insert) bool {
		if insert.Keys.OriginID == 0 {
			insert.Generation = options.GetGeneration(insert)
		}
		return plan.TakeInsert(sourceIndex, GetBlock(insert))
	}
	offset := output.getSize()
	summary, err := merge.Run(ctx, output, handles, options)
	return shard.Part{
		PartitionID: summary.PartitionID, RowCount: summary.RowCount, AttemptIDSum: summary.AttemptIDSum, Blocks: plan.Blocks,
		File: io.NewSectionReader(output, offset, int64(summary.SizeBytes)), SizeBytes: int64(summary.SizeBytes),
	}, err
}
