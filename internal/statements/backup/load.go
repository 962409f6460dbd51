package backup

import (
	"context"
	"errors"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// maximumRangesPerEntry keeps an entry with long stream names within one registry transaction.
const maximumRangesPerEntry = 500

// loadShard gives this node's shard of a staging table the parts and the offsets of a shardList. A repeat skips those that it has.
func (s *Service) loadShard(ctx context.Context, t *transfer) error {
	record, err := s.findTable(ctx, t.TableUUID, t.TableVersion)
	if err != nil {
		return err
	}
	table := record.Definition
	list, err := readShardList(ctx, t.backup, t.Directory)
	if err != nil {
		return err
	}
	list.Parts = slices.DeleteFunc(list.Parts, func(stored storedPart) bool {
		return !includesPartition(t.PartitionIDs, stored.PartitionID) || t.IsUnarchivedOnly && stored.IsArchived
	})
	if t.IsUnarchivedOnly {
		list.Offsets = nil
	}
	derived, release, err := s.openDerivedParts(ctx, t)
	if err != nil {
		return err
	}
	defer release()
	imports := append(column.MapSlice(list.Parts, t.createImportRequest), derived...)
	if !t.IsVerification {
		if err := s.fillShard(ctx, t, table, list, imports); err != nil {
			return err
		}
	}
	return s.verifyShard(ctx, table, imports, list.Offsets)
}

// fillShard takes imports that begin with those of list.Parts.
func (s *Service) fillShard(ctx context.Context, t *transfer, table *schema.Table, list *shardList, imports []replica.ImportRequest) error {
	node, _ := s.Topology.FindNode(s.NodeName)
	deletes, err := s.compileDeletes(ctx, t, table)
	if err == nil && t.HasViews {
		err = s.loadCountedInserts(ctx, t, manifest.GroupID{Table: table.UUID, Shard: node.Shard}, list.CountedObjectCount)
	}
	if err != nil {
		return err
	}
	if err := runForEach(ctx, concurrentFileCount, len(imports), func(ctx context.Context, index int) error {
		request := imports[index]
		request.Table, request.Block, request.Deletes, request.ReportProgress = table, rules.MakePartBlock(table.UUID, index), deletes, t.reportStep
		err := s.Host.ImportPart(ctx, request)
		if corruption, isCorrupt := errors.AsType[*part.CorruptionError](err); isCorrupt && index < len(list.Parts) {
			return errcode.New(errcode.BackupDamaged, "object %s of backup destination %s is damaged: %w", list.Parts[index].getKey(t.backup), t.Destination, corruption.Cause)
		}
		if err == nil {
			t.reportStep()
			t.FileCount.Add(1)
			t.SizeBytes.Add(request.Expected.SizeBytes)
		}
		return err
	}); err != nil {
		return err
	}
	for ranges := range slices.Chunk(list.Offsets, maximumRangesPerEntry) {
		for _, outcome := range s.Shards.Insert(ctx, shard.InsertRequest{Table: table, Shard: node.Shard, Blocks: column.MapSlice(ranges, rules.MakeOffsetBlock)}) {
			if refused, isRefused := errors.AsType[*stream.RefusalError](outcome.Err); outcome.Err != nil && (!isRefused || !refused.Refusal.IsFinal()) {
				return outcome.Err
			}
		}
		t.reportStep()
	}
	return nil
}

func (t *transfer) createImportRequest(stored storedPart) replica.ImportRequest {
	return replica.ImportRequest{
		SourceUUID: t.SourceUUID,
		Expected:   part.Summary{PartitionID: stored.PartitionID, RowCount: stored.RowCount, AttemptIDSum: stored.AttemptIDSum, SizeBytes: stored.SizeBytes, Checksum: stored.Checksum},
		Download: func(ctx context.Context, output io.Writer) error {
			defer t.TransferredFileCount.Add(1)
			return t.backup.store.Read(ctx, stored.getKey(t.backup), progressWriter{output, t})
		},
	}
}

// verifyShard fails unless the shard has exactly the inserts of imports, and offsets. A forced restore or a statement can have changed it.
func (s *Service) verifyShard(ctx context.Context, table *schema.Table, imports []replica.ImportRequest, offsets []schema.StreamRange) error {
	export, err := s.Host.OpenExport(ctx, table.UUID, table.Version)
	if err != nil {
		return err
	}
	defer export.Release()
	var expected, actual [2]uint64 // The row count and the sum of the attempt IDs.
	for _, request := range imports {
		expected[0], expected[1] = expected[0]+request.Expected.RowCount, expected[1]+request.Expected.AttemptIDSum
	}
	for _, partition := range export.Partitions {
		for _, file := range partition.Files {
			actual[0], actual[1] = actual[0]+file.RowCount(), actual[1]+file.GetAttemptIDSum()
		}
	}
	if actual != expected || !slices.Equal(export.Offsets, offsets) {
		return errcode.New(errcode.CannotRestoreTable, "a forced restore or a statement has changed the staging table, which has %d rows and %d ranges of offsets, "+
			"expected %d and %d; repeat the statement", actual[0], len(export.Offsets), expected[0], len(offsets))
	}
	return nil
}
