package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file reads the conditions of schema.RestoredDeletes, and compares inserted rows with them.

// conditionLoadTimeout bounds the wait of an insert for a destination.
const conditionLoadTimeout = 15 * time.Second

var conditionLoadWork = replica.Work{
	Effect: "inserts are refused, because the deletes that have followed its backup cannot be read",
	Action: "Make the backup destination available. If the records are gone for good, run ALTER TABLE with FORGET RESTORED DELETES.",
}

// RecordedDelete is an element of schema.RestoredDeletes, as its destination has it.
type RecordedDelete struct {
	Time        time.Time
	PartitionID string
	Columns     []schema.Column // The ID, the name and the type of each that the condition reads.
	Condition   []byte
}

// restoredConditions holds the compiled deletes of one table, from its first insert on this node.
type restoredConditions struct {
	mutex        sync.Mutex
	fenceVersion uint64 // Of the definition that compiled is for.
	compiled     []compiledDelete
}

func groupDeletes(destination string, records []*deleteRecord) (groups []schema.RestoredDeletes) {
	for _, record := range records {
		index := slices.IndexFunc(groups, func(g schema.RestoredDeletes) bool {
			return g.TableUUID == record.TableUUID && g.ClusterID == record.ClusterID
		})
		if index < 0 {
			index, groups = len(groups), append(groups, schema.RestoredDeletes{Destination: destination, TableUUID: record.TableUUID, ClusterID: record.ClusterID})
		}
		group := &groups[index]
		group.Versions = append(group.Versions, record.Version)
		for _, c := range record.Columns {
			if !slices.Contains(group.ColumnIDs, c.ID) {
				group.ColumnIDs = append(group.ColumnIDs, c.ID)
			}
		}
	}
	return groups
}

// VisitOpenDeletes reads the records of table.ListOpenDeletes, one at a time. It fails if one is missing.
func (s *Service) VisitOpenDeletes(ctx context.Context, table *schema.Table, visit func(RecordedDelete) error) error {
	return s.visitOpenKeys(ctx, table, func(store *objectstore.Store, key string) error {
		record, err := readDeleteRecord(ctx, store, table, key)
		if err != nil {
			return err
		}
		return visit(RecordedDelete{Time: record.Time, PartitionID: record.PartitionID, Columns: record.Columns, Condition: record.Condition})
	})
}

func (s *Service) visitOpenKeys(ctx context.Context, table *schema.Table, visit func(store *objectstore.Store, key string) error) error {
	for _, group := range table.ListOpenDeletes() {
		store, err := s.findDestination(group.Destination)
		if err != nil {
			return err
		}
		listing, err := listDeletes(ctx, store, table)
		if err != nil {
			return err
		}
		for _, version := range group.Versions {
			// Two histories of a cluster can have used one version.
			listed := slices.DeleteFunc(slices.Clone(listing.deletes), func(d rules.Delete) bool {
				return d.Version != version || d.TableUUID != group.TableUUID || d.ClusterID != group.ClusterID
			})
			if len(listed) == 0 {
				return errcode.New(errcode.BackupEntryNotFound, "backup destination %s lacks the record of the DELETE at version %d of the table with UUID %s",
					store.Name, version, group.TableUUID)
			}
			for _, d := range listed {
				if err := visit(store, getDeleteKey(table, d)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *Service) loadConditions(ctx context.Context, table *schema.Table) ([]compiledDelete, error) {
	ctx, cancel := context.WithTimeout(ctx, conditionLoadTimeout)
	defer cancel()
	stored, _ := s.conditions.LoadOrStore(table.UUID, &restoredConditions{})
	cache := stored.(*restoredConditions)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.compiled != nil && cache.fenceVersion == table.FenceVersion {
		return cache.compiled, nil
	}
	var compiled []compiledDelete
	err := s.visitOpenKeys(ctx, table, func(store *objectstore.Store, key string) error {
		d, err := s.compileDelete(ctx, store, table, key)
		compiled = append(compiled, d)
		return err
	})
	if s.Host.ReportWork(table.UUID, conditionLoadWork, err); err != nil {
		return nil, err
	}
	cache.compiled, cache.fenceVersion = compiled, table.FenceVersion
	return compiled, nil
}

// releaseConditions frees the conditions that no insert needs, which also have the values that were erased.
func (s *Service) releaseConditions() {
	for tableUUID, stored := range s.conditions.Range {
		table, cache := s.Catalog.GetState().FindTableByUUID(tableUUID.(string)), stored.(*restoredConditions)
		if (table == nil || !table.Definition.EnforcesRestoredDeletes()) && cache.mutex.TryLock() { // A running load can still report a failure.
			s.conditions.Delete(tableUUID)
			s.Host.ReportWork(tableUUID.(string), conditionLoadWork, nil)
			cache.mutex.Unlock()
		}
	}
}

// CheckInsertedRows fails if one of rows, which have all columns of table, matches one of its open deletes.
func (s *Service) CheckInsertedRows(ctx context.Context, table *schema.Table, rows *column.Block) error {
	compiled, err := s.loadConditions(ctx, table)
	if err != nil {
		return errcode.New(errcode.TableIsReadOnly, "the restored table %s cannot read the deletes that have followed its backup: %v; "+
			"if they are gone for good, run ALTER TABLE %[1]s FORGET RESTORED DELETES", ddl.GetName(table), err)
	}
	for _, d := range compiled {
		hasMatch, err := d.matchesRow(ctx, table, rows)
		if err != nil {
			return err
		}
		if hasMatch {
			return errcode.New(errcode.BadArguments, "a row matches the DELETE of %s UTC, which has followed the backup of the restored table %s. "+
				"To send rows again, run ALTER TABLE %[2]s SUSPEND RESTORED DELETES before, and REPEAT RESTORED DELETES after. "+
				"If such rows are new and should stay, run ALTER TABLE %[2]s FORGET RESTORED DELETES", d.time.Format(time.DateTime), ddl.GetName(table))
		}
	}
	return nil
}

// matchesRow ignores a row for which the condition fails, as the delete has.
func (d compiledDelete) matchesRow(ctx context.Context, table *schema.Table, rows *column.Block) (hasMatch bool, err error) {
	if d.Condition == nil {
		err = d.Borrow(ctx, func(condition part.RowCondition, _ *part.Reader) (err error) {
			d.Condition = condition
			hasMatch, err = d.matchesRow(ctx, table, rows)
			return err
		})
		return hasMatch, err
	}
	input := &column.Block{RowCount: rows.RowCount, Vectors: column.MapSlice(d.Condition.ListColumns(), func(id schema.ColumnID) column.Vector {
		return rows.Vectors[slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.ID == id })]
	})}
	var matches []uint32
	if err := part.IsolateFailures(ctx, input, func(slice *column.Block, firstRow int) error {
		selected, err := d.Condition.SelectRows(ctx, slice)
		for index := 0; index < len(selected) && err == nil; index++ {
			matches = append(matches, uint32(firstRow)+selected[index])
		}
		return err
	}, func(int, error) error { return nil }); err != nil || matches == nil || d.partitionID == "" {
		return matches != nil, err
	}
	tableLayout, err := layout.Get(table)
	if err != nil {
		return false, err
	}
	partitions, err := tableLayout.SplitByPartitionWithResources(rows.Gather(matches), nil)
	return slices.ContainsFunc(partitions, func(p layout.Partition) bool { return manifest.CoversPartition(d.partitionID, p.ID) }), err
}
