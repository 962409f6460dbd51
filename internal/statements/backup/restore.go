package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// stagingPrefix, the name of the node and a dot begin the name of a table that a RESTORE is filling. It is in the default database.
	stagingPrefix = "_tmp_restore_"
	// maximumOperationsPerEntry keeps the placements of streams within the size of a catalog entry.
	maximumOperationsPerEntry = 2000
	stagingCheckInterval      = 2 * time.Second
)

// restoredTable is a stored table of a RESTORE.
type restoredTable struct {
	*tableBackup
	stagingName  sql.TableName
	partitionIDs []string
	deleteKeys   []string
}

func (r *statementRun) restore(ctx context.Context) error {
	stored, err := readRoot(ctx, r.location)
	if err != nil {
		return err
	}
	if r.Base != nil {
		if base, err := r.resolveLocation(*r.Base); err != nil || base != (location{r.location.store, stored.BasePath}) {
			return errcode.New(errcode.WrongBaseBackup, "base_backup is not the base of %s; a backup finds its bases by their paths, so omit the setting", r.location)
		}
	}
	publication, tables, err := r.planRestore(ctx, stored)
	if err != nil {
		return err
	}
	tableUUIDs := make([]string, len(tables))
	for index, table := range tables {
		r.stagingNames.Store(table.stagingName, nil)
		defer r.stagingNames.Delete(table.stagingName) // DropAbandonedTables then finds it, unless it was published.
		if tableUUIDs[index], err = r.fillTable(ctx, table); err != nil {
			return fmt.Errorf("nothing was restored: table %s: %w", ddl.GetName(table.Record.Definition), hideUnknownOutcome(err))
		}
	}
	if err := r.changeCatalog(ctx, publication); err != nil {
		return err
	}
	r.waitForIndexes(ctx, tableUUIDs)
	return nil
}

// planRestore fails if the restore would, before any row is moved.
func (r *statementRun) planRestore(ctx context.Context, stored *root) (publication *ddl.PublishRestore, tables []restoredTable, _ error) {
	records := column.MapSlice(stored.Tables, func(table *tableBackup) *ddl.Table { return table.Record })
	selected, err := candidates{databases: stored.Databases, tables: records, newMissingError: func(_ errcode.Code, description string) error {
		return errcode.New(errcode.BackupEntryNotFound, "the backup %s lacks the %s", r.location, description)
	}}.selectObjects(r.Elements, r.Database)
	if err != nil {
		return nil, nil, err
	}
	publication = &ddl.PublishRestore{Databases: selected.databases}
	var statements []sql.Statement
	for _, table := range selected.tables {
		object := ddl.RestoredObject{Source: table.record, Name: table.newName}
		if table.record.IsStored() {
			restored := restoredTable{tableBackup: stored.findTable(table.record.Definition.UUID), partitionIDs: table.partitionIDs}
			restored.stagingName = sql.TableName{Database: ddl.DefaultDatabase, Name: r.getStagingPrefix() + rand.Text()}
			if err := r.planTable(ctx, stored, &restored); err != nil {
				return nil, nil, err
			}
			object.StagingName, tables = restored.stagingName, append(tables, restored)
			statements = append(statements, &ddl.StageRestore{Name: restored.stagingName, Source: table.record})
		}
		publication.Objects = append(publication.Objects, object)
	}
	if err := checkDeletesOfViews(publication.Objects, tables); err != nil {
		return nil, nil, err
	}
	// As in ClickHouse, a missing database is created also for a single table.
	for _, object := range publication.Objects {
		if !strings.HasPrefix(object.Name.Name, ddl.InnerTablePrefix) {
			publication.Databases = append(publication.Databases, &ddl.Database{Name: object.Name.Database})
		}
	}
	return publication, tables, r.Catalog.CheckStatements(append(statements, publication))
}

// planTable also gives the record of table the destinations in which the new table records its deletes.
func (r *statementRun) planTable(ctx context.Context, stored *root, table *restoredTable) (err error) {
	record := table.Record
	for _, id := range table.partitionIDs {
		if !includesPartition(table.PartitionIDs, id) {
			return errcode.New(errcode.BackupEntryNotFound, "the backup of %s was limited to other partitions than ID %s", ddl.GetName(record.Definition), id)
		}
	}
	names := slices.Compact(slices.Sorted(slices.Values(append(record.BackupDestinations, r.location.store.Name))))
	record.BackupDestinations = slices.DeleteFunc(names, func(name string) bool {
		store, err := r.findDestination(name)
		return err != nil || store.IsReadOnly
	})
	if !r.AllowsDeletedRows {
		table.deleteKeys, err = r.listAppliedDeletes(ctx, stored.ID, table.tableBackup)
	}
	return err
}

func (r *statementRun) fillTable(ctx context.Context, table restoredTable) (tableUUID string, _ error) {
	if err := r.changeCatalog(ctx, &ddl.StageRestore{Name: table.stagingName, Source: table.Record}); err != nil {
		return "", err
	}
	for operations := range slices.Chunk(table.Placements, maximumOperationsPerEntry) {
		if err := r.changeCatalog(ctx, &ddl.PlaceStreams{Name: table.stagingName, Operations: operations}); err != nil {
			return "", err
		}
	}
	staged, err := r.Catalog.GetState().Resolve(table.stagingName)
	if err != nil {
		return "", err
	}
	_, reports, err := r.runOnShards(ctx, staged, loadMethod, func(shard int) transferRequest {
		return transferRequest{
			Directory: table.ShardDirectories[shard-1], PartitionIDs: table.partitionIDs, SourceUUID: table.Record.Definition.UUID, DeleteKeys: table.deleteKeys,
		}
	})
	r.Progress.addFiles(reports)
	return staged.UUID, err
}

// waitForIndexes returns once each shard takes inserts, or after IdleTimeout. Until then they get a retryable error, so a failure is none of the statement.
func (r *statementRun) waitForIndexes(ctx context.Context, tableUUIDs []string) {
	ctx, cancel := context.WithTimeout(ctx, r.IdleTimeout)
	defer cancel()
	for _, tableUUID := range tableUUIDs {
		record := r.Catalog.GetState().FindTableByUUID(tableUUID)
		if record == nil {
			continue
		}
		table := record.Definition
		wait.RunAll(table.ShardCount, table.ShardCount, func(index int) error {
			request := shard.InsertRequest{Table: table, Shard: index + 1, Blocks: []shard.Block{rules.MakePartBlock(table.UUID, -1)},
				Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) { return nil, nil, nil }}
			for errcode.Is(r.Shards.Insert(ctx, request)[0].Err, errcode.TableIsReadOnly) && wait.Sleep(ctx, retryDelay) {
			}
			return nil
		})
	}
}

func (s *Service) getStagingPrefix() string { return stagingPrefix + s.NodeName + "." }

// DropAbandonedTables drops the staging tables of this node whose RESTORE has failed, also in an earlier process, until ctx ends.
func (s *Service) DropAbandonedTables(ctx context.Context) {
	for wait.Sleep(ctx, stagingCheckInterval) {
		for _, table := range s.Catalog.GetState().ListStoredTables() {
			name := ddl.GetName(table)
			if _, isRunning := s.stagingNames.Load(name); isRunning || table.Restored == nil || !strings.HasPrefix(name.Name, s.getStagingPrefix()) {
				continue
			}
			dropContext, cancel := context.WithTimeout(ctx, cleanupTimeout)
			err := s.Catalog.Execute(dropContext, &sql.DropTable{Tables: []sql.TableName{name}, IfExists: true}, "")
			if cancel(); err != nil && ctx.Err() == nil {
				s.Logger.Warn("the staging table of a failed RESTORE is not dropped yet", "table", name.String(), "error", err)
			}
		}
	}
}
