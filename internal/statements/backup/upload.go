package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// checkMarker fails if this node has another file system or bucket under the name of the destination than the node of the statement.
func (s *Service) checkMarker(ctx context.Context, t *transfer) error {
	if t.MarkerKey == "" {
		return nil
	}
	_, err := t.backup.store.GetSize(ctx, t.MarkerKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		return errcode.New(errcode.BadArguments, "node %s sees other files in backup destination %s than the node of the statement; a directory must be "+
			"the same file system on all nodes", s.NodeName, t.Destination)
	}
	return err
}

// uploadShard stores the parts and the shardList of this node's shard at exactly t.TableVersion.
func (s *Service) uploadShard(ctx context.Context, t *transfer) error {
	if _, err := s.findTable(ctx, t.TableUUID, t.TableVersion); err != nil {
		return err
	}
	export, err := s.Host.OpenExport(ctx, t.TableUUID, t.TableVersion)
	if err != nil {
		return err
	}
	defer export.Release()
	if export.Table.Version != t.TableVersion {
		return errcode.New(errcode.MetadataMismatch, "the shard is at table version %d, expected %d", export.Table.Version, t.TableVersion)
	}
	if err := s.checkMarker(ctx, t); err != nil {
		return err
	}
	baseParts, err := t.readBaseParts(ctx)
	if err != nil {
		return err
	}
	// Each partition is released after its last file, so that merges can free its disk space.
	var files []*part.File
	var partitionIndexes []int
	remainingCounts := make([]atomic.Int64, len(export.Partitions))
	for index, partition := range export.Partitions {
		if !includesPartition(t.PartitionIDs, partition.ID) {
			export.ReleasePartition(index)
			continue
		}
		remainingCounts[index].Store(int64(len(partition.Files)))
		for _, file := range partition.Files {
			files, partitionIndexes = append(files, file), append(partitionIndexes, index)
		}
	}
	list := shardList{Directory: t.Directory, Parts: make([]storedPart, len(files)), Offsets: export.Offsets}
	if t.HasViews {
		if list.CountedObjectCount, err = t.storeCountedInserts(ctx, export); err != nil {
			return err
		}
		if export.MayHaveForgottenRows {
			t.recordLoss.Store(&schema.RecordLoss{PartitionIDs: export.ForgottenPartitions})
		}
	}
	err = runForEach(ctx, concurrentFileCount, len(files), func(ctx context.Context, index int) (err error) {
		if list.Parts[index], err = t.storePart(ctx, export, files[index], baseParts); err != nil {
			return err
		}
		if export.Table.IsRollupSource() {
			isUnarchived, err := files[index].MapInserts(func(insert part.Insert) bool { return !export.Table.IsArchived(insert.TableVersion) })
			if err != nil || slices.Contains(isUnarchived, true) {
				t.hasUnarchivedInserts.Store(true)
			} else {
				list.Parts[index].IsArchived = t.HasViews
			}
		}
		t.reportStep()
		t.FileCount.Add(1)
		t.SizeBytes.Add(list.Parts[index].SizeBytes)
		if remainingCounts[partitionIndexes[index]].Add(-1) == 0 {
			export.ReleasePartition(partitionIndexes[index])
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.checkMarker(ctx, t); err != nil { // A volume can have been unmounted meanwhile.
		return err
	}
	return writeObject(ctx, t.backup.store, t.backup.getKey(t.Directory+"/"+shardListName), list)
}

func (t *transfer) readBaseParts(ctx context.Context) (map[partIdentity]storedPart, error) {
	if t.BaseDirectory == "" {
		return nil, nil
	}
	list, err := readShardList(ctx, location{t.backup.store, t.BasePath}, t.BaseDirectory)
	if err != nil {
		return nil, err
	}
	parts := make(map[partIdentity]storedPart, len(list.Parts))
	for _, stored := range list.Parts {
		stored.BackupPath, stored.IsArchived = cmp.Or(stored.BackupPath, t.BasePath), false
		parts[stored.partIdentity] = stored
	}
	return parts, nil
}

// storePart uploads file, unless the base has an intact object with its rows.
func (t *transfer) storePart(ctx context.Context, export *replica.Export, file *part.File, baseParts map[partIdentity]storedPart) (storedPart, error) {
	name, isPart := inventory.ParseFileName(filepath.Base(file.Path()))
	if !isPart {
		return storedPart{}, errcode.New(errcode.LogicalError, "%s is no name of a part", file.Path())
	}
	describe := func(summary part.Summary) storedPart {
		return storedPart{Name: t.Directory + "/" + name.PartName() + ".part", SizeBytes: summary.SizeBytes, Checksum: summary.Checksum, partIdentity: partIdentity{
			PartitionID: name.Partition, MinBlock: name.Min, MaxBlock: name.Max, Epoch: uint64(name.Epoch),
			RowCount: name.RowCount, AttemptIDSum: name.AttemptIDSum, DeletedRowCount: summary.DeletedRowCount, LocalDeleteVersion: summary.LocalDeleteVersion,
		}}
	}
	summary, summaryError := file.Summary() // WriteFile reports a damaged file.
	earlier, isInBase := baseParts[describe(summary).partIdentity]
	// An identity determines the columns and the deleted rows of a part only within one cluster.
	if isInBase && summaryError == nil && (!t.HasForeignBase || earlier.Checksum == summary.Checksum) {
		hasDeletedRows, err := export.HasDeletedRows(ctx, file)
		sizeBytes, sizeError := t.backup.store.GetSize(ctx, earlier.getKey(t.backup))
		if sizeError != nil && !errors.Is(sizeError, objectstore.ErrNotFound) {
			return storedPart{}, sizeError
		}
		if err == nil && !hasDeletedRows && sizeBytes == earlier.SizeBytes {
			if isIntact, err := t.verifyObject(ctx, earlier); err != nil || isIntact {
				return earlier, err
			}
		}
	}
	err := t.backup.store.Write(ctx, describe(summary).getKey(t.backup), false, func(output io.Writer) (err error) {
		summary, err = export.WriteFile(ctx, file, progressWriter{output, t}, t.reportStep)
		return err
	})
	if err == nil {
		t.TransferredFileCount.Add(1)
	}
	return describe(summary), err
}

// verifyObject reads the whole object of stored, and reports whether a restore would accept it.
func (t *transfer) verifyObject(ctx context.Context, stored storedPart) (isIntact bool, err error) {
	err = t.backup.store.Inspect(ctx, stored.getKey(t.backup), func(object io.ReaderAt) error {
		summary, err := part.Verify(progressReader{object, t}, int64(stored.SizeBytes))
		if isIntact = err == nil && summary.Checksum == stored.Checksum; part.IsDamagedContent(err) {
			return nil
		}
		return err
	})
	return isIntact, err
}

// progressReader reports each read as a step of a transfer.
type progressReader struct {
	input    io.ReaderAt
	transfer *transfer
}

func (r progressReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.transfer.reportStep()
	return r.input.ReadAt(buffer, offset)
}
