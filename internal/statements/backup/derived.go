package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A view derives rows from the inserts that its source took between the archive of a backup and the copy. A later DELETE has followed
// another archive: one in the source has left those rows in the view, and one in the target has removed some. So a restore repeats that
// archive in temporary tables, and loads its parts with those of the target, through the deletes of the target.

// markDerivedViews sets IsArchived for each view of objects that needs that archive.
func (r *statementRun) markDerivedViews(objects []ddl.RestoredObject, tables []*restoredTable) error {
	for index, object := range objects {
		view := object.Source.Definition
		if view.View == nil {
			continue
		}
		source, target := findRestoredTable(tables, view.View.SourceUUID), findRestoredTable(tables, view.View.TargetUUID)
		if source == nil {
			continue
		}
		if source.hasViews = true; source.HasUnarchivedInserts && len(source.deleteKeys)+len(target.deleteKeys) > 0 {
			objects[index].IsArchived = true
			if err := r.Host.GetFormatVersion().Require(clusterformat.Version5, "applying it"); err != nil {
				return errcode.New(errcode.CannotRestoreTable, "the source of the view %s took inserts during the backup, and a DELETE has followed: %w", ddl.GetName(view), err)
			}
		}
	}
	return nil
}

func findRestoredTable(tables []*restoredTable, sourceUUID string) *restoredTable {
	if index := slices.IndexFunc(tables, func(table *restoredTable) bool { return table.Record.Definition.UUID == sourceUUID }); index >= 0 {
		return tables[index]
	}
	return nil
}

// deriveViewRows sets derived for the target of each object with IsArchived.
func (r *statementRun) deriveViewRows(ctx context.Context, objects []ddl.RestoredObject, tables []*restoredTable) error {
	publication := &ddl.PublishRestore{}
	var copies []*restoredTable
	for _, object := range objects {
		if !object.IsArchived {
			continue
		}
		view, definition, described := *object.Source, *object.Source.Definition, *object.Source.Definition.View
		view.Definition, definition.View, described.OwnsTarget = &definition, &described, false
		publication.Objects = append(publication.Objects, ddl.RestoredObject{Source: &view, Name: r.reserveStagingName()})
		for _, tableUUID := range []string{described.SourceUUID, described.TargetUUID} {
			if findRestoredTable(copies, tableUUID) != nil {
				continue
			}
			stored := findRestoredTable(tables, tableUUID).tableBackup
			record := &ddl.Table{Definition: stored.Record.Definition, ReservedVersion: stored.Record.ReservedVersion, IsTTLSuspended: true}
			copied := &restoredTable{tableBackup: &tableBackup{Record: record}, stagingName: r.reserveStagingName(), isUnarchivedOnly: true}
			if tableUUID == described.SourceUUID {
				copied.ShardDirectories = stored.ShardDirectories
			}
			if err := r.fillTable(ctx, copied); err != nil {
				return err
			}
			copies = append(copies, copied)
			publication.Objects = append(publication.Objects, ddl.RestoredObject{Source: record, Name: r.reserveStagingName(), StagingName: copied.stagingName})
		}
	}
	if copies == nil {
		return nil
	}
	if err := r.publishTables(ctx, publication, copies); err != nil {
		return err
	}
	for _, copied := range copies {
		if copied.ShardDirectories == nil {
			if err := r.archiveCopy(ctx, copied, findRestoredTable(tables, copied.Record.Definition.UUID)); err != nil {
				return fmt.Errorf("the rows of the views of %s: %w", ddl.GetName(copied.Record.Definition), err)
			}
		}
	}
	return nil
}

// archiveCopy stores the derived rows of target in copied, an empty table like it.
func (r *statementRun) archiveCopy(ctx context.Context, copied, target *restoredTable) error {
	ctx, cancel := context.WithTimeout(ctx, r.IdleTimeout)
	defer cancel()
	record, err := getTable(r.Catalog.GetState(), copied.stagingUUID)
	if err == nil {
		err = r.ArchiveRollups(ctx, record.Definition)
	}
	if err == nil {
		record, err = getTable(r.Catalog.GetState(), copied.stagingUUID)
	}
	if err == nil {
		target.derived = record.Definition
	}
	return err
}

// openDerivedParts returns the files of t.DerivedUUID in this node's shard. The caller calls release.
func (s *Service) openDerivedParts(ctx context.Context, t *transfer) (requests []replica.ImportRequest, release func(), _ error) {
	if t.DerivedUUID == "" {
		return nil, func() {}, nil
	}
	export, err := s.Host.OpenExport(ctx, t.DerivedUUID, t.DerivedVersion)
	if err != nil {
		return nil, nil, err
	}
	for _, partition := range export.Partitions {
		for _, file := range partition.Files {
			summary, err := file.Summary()
			if err != nil {
				export.Release()
				return nil, nil, err
			}
			expected := part.Summary{PartitionID: partition.ID, RowCount: file.RowCount(), AttemptIDSum: file.GetAttemptIDSum(), SizeBytes: summary.SizeBytes, Checksum: summary.Checksum}
			requests = append(requests, replica.ImportRequest{SourceUUID: t.DerivedUUID, Expected: expected, Download: func(ctx context.Context, output io.Writer) error {
				_, err := export.WriteFile(ctx, file, output, t.reportStep)
				return err
			}})
		}
	}
	return requests, export.Release, nil
}
