package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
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

// This file finds the deletes that a RESTORE applies, and the evidence that it has them all.

// maximumClockSkew bounds the difference of two clusters' clocks, together with the time from the start of a DELETE to its record.
const maximumClockSkew = 15 * time.Minute

// deleteSearch finds the deletes that have followed the backup of one table.
type deleteSearch struct {
	*statementRun
	rules.Restore
	root  *root
	table *tableBackup
	// records is parallel to Recorded. It lacks the conditions.
	records []*deleteRecord
}

func (s *deleteSearch) refuse(cause error) error {
	name := ddl.GetName(s.table.Record.Definition)
	if others, isUndecided := errors.AsType[*rules.OtherClustersError](cause); isUndecided {
		return errcode.New(errcode.CannotRestoreTable, "the backup of %s can have deleted rows: %w. If they were test clusters or clones, add SETTINGS apply_deletes_of_clusters = ''. "+
			"Otherwise list those whose deletes count, as in apply_deletes_of_clusters = '%s'", name, cause, strings.Join(others.ClusterIDs, ","))
	}
	return errcode.New(errcode.CannotRestoreTable, "the backup of %s can have deleted rows: %w. To restore the rows as they were backed up, "+
		"use SETTINGS allow_deleted_rows = 1, and then repeat the DELETE statements since the backup", name, cause)
}

// listAppliedDeletes returns the deletes that a restore of table applies, without their conditions. It fails unless it can apply all that have followed the backup.
func (r *statementRun) listAppliedDeletes(ctx context.Context, stored *root, table *tableBackup, probes []destinationProbe) (applied []*deleteRecord, _ error) {
	s := &deleteSearch{statementRun: r, root: stored, table: table}
	s.Restore = rules.Restore{Horizon: table.Horizon, ClusterID: r.getClusterID(), OwnDeletes: map[rules.DeleteID]bool{}, ChosenClusterIDs: r.DeletingClusterIDs}
	// The evidence precedes the listing, so that a concurrent DELETE does not seem lost.
	if err := s.readCatalog(ctx); err != nil {
		return nil, err
	}
	if err := s.readEnd(ctx); err != nil {
		return nil, err
	}
	if err := s.readRecords(ctx); err != nil {
		return nil, err
	}
	for _, probe := range probes {
		s.readOtherDestination(ctx, probe)
	}
	indexes, err := s.SelectDeletes()
	if err != nil {
		if store := s.location.store; store.IsReadOnly && len(s.OwnDeletes) > 0 {
			err = fmt.Errorf("%w; this cluster records no DELETE in backup destination %s, which is read_only", err, store.Name)
		}
		return nil, s.refuse(err)
	}
	for _, index := range indexes {
		if err := s.records[index].checkColumns(table.Record.Definition); err != nil {
			return nil, s.refuse(err)
		}
		if record := s.records[index]; s.measureAge(record) >= time.Second { // A record has whole seconds.
			return nil, s.refuse(fmt.Errorf("the DELETE of %s UTC in the record %s can precede or follow it", record.Time.Format(time.DateTime), getDeleteKey(table.Record.Definition, record.Delete)))
		}
		applied = append(applied, s.records[index])
	}
	return applied, nil
}

// checkChosenClusters follows listAppliedDeletes for all tables. A misspelled ID would return the rows that its cluster has deleted.
func (r *statementRun) checkChosenClusters() error {
	for _, id := range r.DeletingClusterIDs {
		if !r.seenClusterIDs[id] && !r.AllowsDeletedRows {
			return errcode.New(errcode.BadArguments, "apply_deletes_of_clusters has %.200q, but the destination has no DELETE of that cluster for these tables", id)
		}
	}
	return nil
}

// measureAge returns by how much a delete that the backup has not seen is older than it. Its record can have reached the destination later,
// as a copy, and only the times order the deletes of another history.
func (s *deleteSearch) measureAge(record *deleteRecord) time.Duration {
	if s.Horizon.IsOwnHistory(record.Delete) {
		return 0
	}
	return s.root.Time.Sub(record.Time)
}

// isExpected takes a delete that the catalog or another destination has. The horizon can omit an earlier one that was never recorded in
// its destination, unless it has all deletes of that history. A delete that a read-only destination cannot have counts too.
func (s *deleteSearch) isExpected(d rules.Delete, unixTime int64) bool {
	isOwn := s.OwnDeletes[d.DeleteID]
	return isOwn && s.IsOrigin && (s.Horizon.ClusterID != "" || d.TableUUID == s.Horizon.TableUUID) || unixTime >= s.root.Time.Unix()
}

// readCatalog adds the deletes of this cluster, also of its dropped tables, and records the unfinished ones.
func (s *deleteSearch) readCatalog(ctx context.Context) error {
	state, definition, store := s.Catalog.GetState(), s.table.Record.Definition, s.location.store
	if s.IsOrigin = s.Horizon.ClusterID == s.ClusterID; s.Horizon.ClusterID == "" {
		s.IsOrigin = s.Topology.CloneID == "" && (state.FindTableByUUID(definition.UUID) != nil || state.IsDropped(definition.UUID))
	}
	present, dropped := state.ListLineage(definition.GetLineageUUID())
	for _, table := range present {
		if slices.Contains(table.BackupDestinations, store.Name) {
			if err := s.recordDeletesIn(ctx, table, store.Name); err != nil {
				s.Logger.Warn("a RESTORE cannot record an unfinished DELETE", "table", ddl.GetName(table.Definition).String(), "destination", store.Name, "error", err)
				if errcode.IsRetryable(err) {
					return err
				}
			}
		}
	}
	for _, table := range slices.Concat(present, dropped) {
		statements, described := s.describeDeletes(table)
		for index, d := range described {
			if strings.HasPrefix(table.Definition.Name, ddl.InnerTablePrefix) && state.IsDropped(d.TableUUID) { // The name of its view is unknown.
				d.TableName = s.Horizon.TableName
			}
			if s.OwnDeletes[d.DeleteID] = true; s.isExpected(d, statements[index].UnixTime) {
				s.Expected = append(s.Expected, d)
			}
		}
	}
	return nil
}

// readEnd adds the last deletes that the destination has had. The cluster of the backup can do without them, because it has its catalog.
func (s *deleteSearch) readEnd(ctx context.Context) error {
	key, endID := getEndKey(s.table.Record.Definition), ""
	end, err := readObject[deletesEnd](ctx, s.location.store, key)
	if err == nil {
		s.Expected, endID = append(s.Expected, end.LastDeletes...), end.ID
	} else if !errors.Is(err, objectstore.ErrNotFound) && !errcode.Is(err, errcode.BackupDamaged) {
		return err
	}
	if s.table.EndID != "" && s.table.EndID != endID && !s.IsOrigin {
		return s.refuse(fmt.Errorf("its destination has lost %s, which names the last DELETE, or the backup was copied without the directory .deletes", key))
	}
	return nil
}

func (s *deleteSearch) readRecords(ctx context.Context) error {
	definition, store := s.table.Record.Definition, s.location.store
	listing, err := listDeletes(ctx, store, definition)
	if err != nil {
		return err
	}
	if markerKey := getMarkerKey(definition, s.root.ID); !slices.Contains(listing.markerKeys, markerKey) {
		return s.refuse(fmt.Errorf("its destination lacks %s, so the backup was copied without the directory .deletes", markerKey))
	}
	for _, listed := range listing.deletes {
		if s.seenClusterIDs[cmp.Or(listed.ClusterID, rules.UnknownClusterID)] = true; !s.Horizon.Precedes(listed.DeleteID) {
			continue
		}
		record, err := readDeleteRecord(ctx, store, definition, getDeleteKey(definition, listed))
		if errcode.Is(err, errcode.BackupDamaged) {
			return s.refuse(fmt.Errorf("the record %s is damaged", getDeleteKey(definition, listed)))
		} else if err != nil {
			return err
		}
		if s.measureAge(record) >= maximumClockSkew {
			s.Horizon = s.Horizon.AddEarlierDelete(record.DeleteID)
			continue
		}
		record.Condition = nil
		s.Recorded, s.records = append(s.Recorded, record.Delete), append(s.records, record)
	}
	return nil
}

// readOtherDestination adds the deletes that a table has recorded only there. A failure is no reason to refuse: it can be the cause of the restore.
func (s *deleteSearch) readOtherDestination(ctx context.Context, probe destinationProbe) {
	definition, isRecorded := s.table.Record.Definition, map[string]bool{}
	for _, d := range s.Recorded {
		isRecorded[getDeleteKey(definition, d)] = true
	}
	for _, listed := range probe.deletes {
		if key := getDeleteKey(definition, listed); probe.store != s.location.store && s.Horizon.Precedes(listed.DeleteID) && !isRecorded[key] {
			record, err := readDeleteRecord(ctx, probe.store, definition, key)
			if errcode.IsRetryable(err) {
				return
			}
			if err == nil && s.isExpected(record.Delete, record.Time.Unix()) {
				s.Expected = append(s.Expected, record.Delete)
			}
		}
	}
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

// compiledDelete is a record within the node's budget for conditions. One that does not fit is read again for each use.
type compiledDelete struct {
	part.Delete
	time        time.Time
	partitionID string
}

func (s *Service) compileDelete(ctx context.Context, store *objectstore.Store, table *schema.Table, key string) (compiledDelete, error) {
	record, err := readObject[deleteRecord](ctx, store, key)
	if err != nil {
		return compiledDelete{}, err
	}
	compiled := compiledDelete{time: record.Time, partitionID: record.PartitionID}
	compiled.Delete, err = s.Host.CreateRestoredDelete(ctx, table, func(ctx context.Context) (_ part.RowCondition, _ int64, err error) {
		stored := record
		if stored == nil {
			if stored, err = readObject[deleteRecord](ctx, store, key); err != nil {
				return nil, 0, err
			}
		}
		condition, err := deletes.CompileWithTypes(table, stored.Columns, stored.Condition)
		if err != nil {
			return nil, 0, err
		}
		return condition, condition.GetSizeBytes(), nil
	})
	record = nil // It has served the first compilation.
	return compiled, err
}

// compileDeletes returns the deletes of t.DeleteKeys, for the files of a backup whose columns table has. They apply to all its inserts.
func (s *Service) compileDeletes(ctx context.Context, t *transfer, table *schema.Table) (_ *part.Deletes, err error) {
	compiled := make([]compiledDelete, len(t.DeleteKeys))
	for index, key := range t.DeleteKeys {
		if compiled[index], err = s.compileDelete(ctx, t.backup.store, table, key); err != nil {
			return nil, err
		}
		t.reportStep()
	}
	return &part.Deletes{Version: math.MaxUint64, List: func(_ context.Context, file *part.File, _ uint64) (listed []part.Delete, _ error) {
		summary, err := file.Summary()
		for _, d := range compiled {
			if manifest.CoversPartition(d.partitionID, summary.PartitionID) {
				listed = append(listed, d.Delete)
			}
		}
		return listed, err
	}}, nil
}
