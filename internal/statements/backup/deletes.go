package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// deleteRecord is the object that tells a restore of a DELETE.
type deleteRecord struct {
	rules.Delete
	Time        time.Time       `json:"time"`
	PartitionID string          `json:"partition_id,omitempty"`
	Columns     []schema.Column `json:"columns,omitempty"` // The ID, the name and the type of each that the condition reads.
	Condition   []byte          `json:"condition"`         // As package deletes encodes it.
}

func getDeletesPrefix(table *schema.Table) string { return ".deletes/" + table.GetLineageUUID() + "/" }

// getMarkerKey returns the object which shows that the deletes after a backup of table are recorded beside it. A backup that was
// copied without them lacks it.
func getMarkerKey(table *schema.Table, backupID string) string {
	return getDeletesPrefix(table) + "backup-" + backupID
}

func getDeleteKey(table *schema.Table, id rules.DeleteID) string {
	return fmt.Sprintf("%s%s.%d", getDeletesPrefix(table), id.TableUUID, id.Version)
}

// getRecordedName returns the name by which a delete of table is matched with backups. That of an inner table changes with each restore.
func (s *Service) getRecordedName(table *schema.Table) string {
	for _, view := range s.Catalog.GetState().ListViewsTo(table.UUID) {
		if view.View.OwnsTarget {
			return ddl.GetName(view).String()
		}
	}
	return ddl.GetName(table).String()
}

// checkDeletesOfViews fails if a restored view would derive rows from inserts after its archive, and a delete has followed. A delete of the
// target would miss those rows, and one of the source would remove rows before the view has counted them.
func checkDeletesOfViews(objects []ddl.RestoredObject, tables []restoredTable) error {
	byUUID := map[string]restoredTable{}
	for _, table := range tables {
		byUUID[table.Record.Definition.UUID] = table
	}
	for _, object := range objects {
		view := object.Source.Definition
		if view.View == nil {
			continue
		}
		source, isStored := byUUID[view.View.SourceUUID]
		if isStored && source.HasUnarchivedInserts && len(source.deleteKeys)+len(byUUID[view.View.TargetUUID].deleteKeys) > 0 {
			return errcode.New(errcode.CannotRestoreTable, "the source of the view %s took inserts during the backup, and a later DELETE of its source or target cannot "+
				"be applied to those; restore the tables without the view, or use SETTINGS allow_deleted_rows = 1, and then repeat the DELETE statements since the backup", ddl.GetName(view))
		}
	}
	return nil
}

// listDeletes returns the deletes of the lineage of table that store has.
func listDeletes(ctx context.Context, store *objectstore.Store, table *schema.Table, backupID string) (ids []rules.DeleteID, hasMarker bool, _ error) {
	ctx, cancel := limitRequest(ctx, store)
	defer cancel()
	keys, err := store.List(ctx, getDeletesPrefix(table))
	for _, key := range keys {
		tableUUID, suffix, _ := strings.Cut(strings.TrimPrefix(key, getDeletesPrefix(table)), ".")
		if version, err := strconv.ParseUint(suffix, 10, 64); err == nil { // The others are markers and temporary files.
			ids = append(ids, rules.DeleteID{TableUUID: tableUUID, Version: version})
		}
	}
	return ids, slices.Contains(keys, getMarkerKey(table, backupID)), err
}

// RecordDeletes writes the unfinished deletes of a table to each destination that can have its rows. No delete may be finished before.
func (s *Service) RecordDeletes(ctx context.Context, tableUUID string) error {
	table := s.Catalog.GetState().FindTableByUUID(tableUUID)
	if table == nil {
		return nil
	}
	for _, name := range table.BackupDestinations {
		if err := s.recordDeletesIn(ctx, table, name); err != nil {
			return fmt.Errorf("backup destination %s lacks the DELETE, so its backups would return the rows (if those are gone for good, run ALTER TABLE %s "+
				"FORGET BACKUP DESTINATION '%[1]s'): %[3]w", name, ddl.GetName(table.Definition), err)
		}
	}
	return nil
}

func (s *Service) recordDeletesIn(ctx context.Context, table *ddl.Table, destination string) error {
	definition := table.Definition
	var previousVersion uint64
	for _, d := range table.Deletes {
		if d.Expiry != nil {
			continue
		}
		record := deleteRecord{Time: time.Unix(d.UnixTime, 0).UTC(), PartitionID: d.PartitionID, Delete: rules.Delete{
			DeleteID: rules.DeleteID{TableUUID: definition.UUID, Version: d.Version}, PreviousVersion: previousVersion, TableName: s.getRecordedName(definition),
		}}
		if previousVersion = d.Version; d.Version <= definition.Deletes.FinishedVersion {
			continue
		}
		store, err := s.findDestination(destination)
		if err == nil {
			err = s.writeDeleteRecord(ctx, store, definition, d, record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeDeleteRecord completes record, and writes it unless another node has.
func (s *Service) writeDeleteRecord(ctx context.Context, store *objectstore.Store, table *schema.Table, d schema.Delete, record deleteRecord) (err error) {
	ctx, cancel := limitRequest(ctx, store)
	defer cancel()
	key := getDeleteKey(table, record.DeleteID)
	if _, err := store.GetSize(ctx, key); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	record.Columns = deletes.ListColumnsAt(table, d.Version, d.ColumnIDs)
	if record.Condition, err = s.Host.FetchCondition(ctx, table.UUID, d.ConditionID); err == nil {
		err = writeObject(ctx, store, key, record)
	}
	if err != nil { // Another node can have recorded the delete, and erased its condition.
		if _, sizeError := store.GetSize(ctx, key); sizeError == nil {
			return nil
		}
	}
	return err
}

// listAppliedDeletes returns the keys of the deletes that a restore of table applies. It fails unless it can apply all that have followed the backup.
func (r *statementRun) listAppliedDeletes(ctx context.Context, backupID string, table *tableBackup) (keys []string, _ error) {
	definition, store, horizon := table.Record.Definition, r.location.store, table.Horizon
	refuse := func(cause error) error {
		return errcode.New(errcode.CannotRestoreTable, "the backup of %s can have deleted rows: %w. To restore the rows as they were backed up, "+
			"use SETTINGS allow_deleted_rows = 1, and then repeat the DELETE statements since the backup", ddl.GetName(definition), cause)
	}
	// This cluster can still have the table, and then knows all its deletes.
	var known []rules.DeleteID
	if live := r.Catalog.GetState().FindTableByUUID(definition.UUID); live != nil {
		for _, d := range live.Deletes {
			if d.Expiry == nil {
				known = append(known, rules.DeleteID{TableUUID: definition.UUID, Version: d.Version})
			}
		}
		if slices.Contains(live.BackupDestinations, store.Name) {
			if err := r.recordDeletesIn(ctx, live, store.Name); err != nil {
				return nil, err
			}
		}
	}
	ids, hasMarker, err := listDeletes(ctx, store, definition, backupID)
	if err != nil {
		return nil, err
	}
	if !hasMarker {
		return nil, refuse(fmt.Errorf("its destination lacks %s, so the backup was copied without the directory .deletes", getMarkerKey(definition, backupID)))
	}
	var recorded []rules.Delete
	for _, id := range slices.DeleteFunc(ids, func(id rules.DeleteID) bool { return !horizon.Precedes(id) }) {
		record, err := readObject[deleteRecord](ctx, store, getDeleteKey(definition, id))
		if errcode.Is(err, errcode.BackupDamaged) || err == nil && record.DeleteID != id {
			return nil, refuse(fmt.Errorf("the record %s is damaged", getDeleteKey(definition, id)))
		} else if err != nil {
			return nil, err
		}
		if recorded = append(recorded, record.Delete); !horizon.IsApplied(record.Delete) {
			continue
		}
		if err := record.checkColumns(definition); err != nil {
			return nil, refuse(err)
		}
		keys = append(keys, getDeleteKey(definition, id))
	}
	if err := horizon.CheckComplete(recorded, known); err != nil {
		return nil, refuse(err)
	}
	return keys, nil
}

// checkColumns fails unless table, a definition of a backup, has the columns of the condition. Two tables of a lineage can give one ID
// to different columns.
func (d *deleteRecord) checkColumns(table *schema.Table) error {
	for _, read := range d.Columns {
		if c := table.FindColumnByID(read.ID); c == nil || !c.Type.Equal(read.Type) && !column.CanWiden(c.Type, read.Type) || d.TableUUID != table.UUID && c.Name != read.Name {
			return fmt.Errorf("the DELETE of %s reads the column %q of type %s, which the backup lacks", d.Time.Format(time.DateTime), read.Name, read.Type)
		}
	}
	return nil
}

// compileDeletes returns the deletes with keys, for the files of a backup whose columns table has. They apply to all its inserts.
func compileDeletes(ctx context.Context, store *objectstore.Store, table *schema.Table, keys []string) (*part.Deletes, error) {
	partitionIDs, compiled := make([]string, len(keys)), make([]part.Delete, len(keys))
	for index, key := range keys {
		record, err := readObject[deleteRecord](ctx, store, key)
		if err != nil {
			return nil, err
		}
		partitionIDs[index], compiled[index].EndVersion = record.PartitionID, math.MaxUint64
		if compiled[index].Condition, err = deletes.CompileWithTypes(table, record.Columns, record.Condition); err != nil {
			return nil, err
		}
	}
	return &part.Deletes{Version: math.MaxUint64, List: func(_ context.Context, file *part.File, _ uint64) (listed []part.Delete, _ error) {
		summary, err := file.Summary()
		for index, d := range compiled {
			if manifest.CoversPartition(partitionIDs[index], summary.PartitionID) {
				listed = append(listed, d)
			}
		}
		return listed, err
	}}, nil
}
