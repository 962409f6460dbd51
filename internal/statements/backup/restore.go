package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// stagingPrefix, the name of the node and a dot begin the name of a table that a RESTORE is filling. It is in the default database.
	stagingPrefix = ddl.RestorePrefix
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
	// deletes has those of deleteKeys, and those that had not ended in the backed-up table.
	deletes        []schema.RestoredDeletes
	appliedDeletes schema.DeleteSet // See schema.Restored.
	// hasViews says that a view of the statement reads the table. See transferRequest for isUnarchivedOnly.
	hasViews, isUnarchivedOnly bool
	// derived, if not nil, has further rows of the views that write to the table.
	derived     *schema.Table
	stagingUUID string // Set by fillTable.
}

func (r *statementRun) restore(ctx context.Context) error {
	stored, err := readRoot(ctx, r.location)
	if err != nil {
		return err
	}
	if err := r.Host.GetFormatVersion().Require(stored.ClusterFormatVersion, "this backup"); err != nil {
		return err
	}
	if r.Base != nil {
		if base, err := r.resolveLocation(*r.Base); err != nil || base != (location{r.location.store, stored.BasePath}) {
			return errcode.New(errcode.WrongBaseBackup, "base_backup is not the base of %s; a backup finds its bases by their paths, so omit the setting", r.location)
		}
	}
	defer func() { // DropAbandonedTables then finds those that were not published.
		for _, name := range r.reservedNames {
			r.stagingNames.Delete(name)
		}
	}()
	publication, tables, err := r.planRestore(ctx, stored)
	if err != nil {
		return err
	}
	if err := r.deriveViewRows(ctx, publication.Objects, tables); err != nil {
		return fmt.Errorf("nothing was restored: %w", hideUnknownOutcome(err))
	}
	for _, table := range tables {
		if err := r.fillTable(ctx, table); err != nil {
			return table.describeFailure(err)
		}
	}
	return r.publishTables(ctx, publication, tables)
}

func (t *restoredTable) describeFailure(err error) error {
	return fmt.Errorf("nothing was restored: table %s: %w", ddl.GetName(t.Record.Definition), hideUnknownOutcome(err))
}

// reserveStagingName returns a name that DropAbandonedTables spares until the statement ends.
func (r *statementRun) reserveStagingName() sql.TableName {
	name := sql.TableName{Database: ddl.DefaultDatabase, Name: r.getStagingPrefix() + rand.Text()}
	r.reservedNames = append(r.reservedNames, name)
	r.stagingNames.Store(name, nil)
	return name
}

// publishTables compares each shard of tables with the backup, which can be hours after its load, and publishes exactly the compared versions.
func (r *statementRun) publishTables(ctx context.Context, publication *ddl.PublishRestore, tables []*restoredTable) error {
	for attempt := 1; ; attempt++ {
		err := runForEach(ctx, concurrentFileCount, len(tables), func(ctx context.Context, index int) error {
			table := tables[index]
			version, err := r.loadShards(ctx, table, true)
			if err != nil {
				return table.describeFailure(err)
			}
			for index := range publication.Objects {
				if publication.Objects[index].StagingName == table.stagingName {
					publication.Objects[index].VerifiedVersion = version
				}
			}
			return nil
		})
		if err == nil {
			err = r.changeCatalog(ctx, publication)
		}
		if err == nil {
			r.waitForIndexes(ctx, tables)
		}
		if !errcode.Is(err, errcode.MetadataMismatch) || attempt == maximumAttempts || !wait.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

// planRestore fails if the restore would, before any row is moved.
func (r *statementRun) planRestore(ctx context.Context, stored *root) (publication *ddl.PublishRestore, tables []*restoredTable, _ error) {
	records := column.MapSlice(stored.Tables, func(table *tableBackup) *ddl.Table { return table.Record })
	selected, err := candidates{databases: stored.Databases, tables: records, isBackup: true, newMissingError: func(_ errcode.Code, description string) error {
		return errcode.New(errcode.BackupEntryNotFound, "the backup %s lacks the %s", r.location, description)
	}}.selectObjects(r.Elements, r.Database)
	if err != nil {
		return nil, nil, err
	}
	publication = &ddl.PublishRestore{Databases: selected.databases, AllowsDeletedRows: r.AllowsDeletedRows}
	var statements []sql.Statement
	for _, table := range selected.tables {
		object := ddl.RestoredObject{Source: table.record, Name: table.newName, ViewName: table.viewName}
		if table.record.IsStored() {
			restored := &restoredTable{tableBackup: stored.findTable(table.record.Definition.UUID), partitionIDs: table.partitionIDs, stagingName: r.reserveStagingName()}
			if err := r.planTable(ctx, stored, restored); err != nil {
				return nil, nil, err
			}
			object.StagingName, object.Deletes, tables = restored.stagingName, restored.deletes, append(tables, restored)
			object.AppliedDeletes = restored.appliedDeletes
			if table.record.Definition.HasSuspendedDeletes() && restored.deletes != nil { // The backup can have rows that match them.
				object.DeleteState = schema.DeletesSuspended
			}
			statements = append(statements, &ddl.StageRestore{Name: restored.stagingName, Source: table.record})
		}
		publication.Objects = append(publication.Objects, object)
	}
	if err := cmp.Or(r.checkChosenClusters(), r.markDerivedViews(publication.Objects, tables)); err != nil {
		return nil, nil, err
	}
	for index, object := range publication.Objects {
		if table := findRestoredTable(tables, object.Source.Definition.UUID); table != nil && table.hasViews {
			publication.Objects[index].RecordLoss, publication.Objects[index].DroppedPartitionIDs = table.RecordLoss, table.DroppedPartitionIDs
		}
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
func (r *statementRun) planTable(ctx context.Context, stored *root, table *restoredTable) error {
	record := table.Record
	for _, id := range table.partitionIDs {
		if !includesPartition(table.PartitionIDs, id) {
			return errcode.New(errcode.BackupEntryNotFound, "the backup of %s was limited to other partitions than ID %s", ddl.GetName(record.Definition), id)
		}
	}
	if earlier := record.Definition.Restored; earlier != nil {
		table.appliedDeletes = earlier.AppliedDeletes
	}
	table.appliedDeletes = table.appliedDeletes.Add(record.Definition.UUID, schema.DeleteRange{Last: table.LastDeleteVersion})
	probes := r.probeDestinations(ctx, record)
	if !r.AllowsDeletedRows {
		applied, err := r.listAppliedDeletes(ctx, stored, table.tableBackup, probes)
		if err != nil {
			return err
		}
		table.deleteKeys = column.MapSlice(applied, func(d *deleteRecord) string { return getDeleteKey(record.Definition, d.Delete) })
		table.deletes = slices.Concat(record.Definition.ListOpenDeletes(), groupDeletes(r.location.store.Name, applied))
		for _, d := range applied {
			table.appliedDeletes = table.appliedDeletes.Add(d.TableUUID, schema.DeleteRange{After: d.PreviousVersion, Last: d.Version})
		}
	}
	return r.assignDestinations(ctx, record, probes)
}

func (r *statementRun) fillTable(ctx context.Context, table *restoredTable) error {
	record, definition := *table.Record, *table.Record.Definition
	if record.Definition = &definition; table.derived != nil { // A table begins above the versions of all its inserts.
		definition.Version = table.derived.Version
	}
	if err := r.changeCatalog(ctx, &ddl.StageRestore{Name: table.stagingName, Source: &record}); err != nil {
		return err
	}
	for operations := range slices.Chunk(table.Placements, maximumOperationsPerEntry) {
		if err := r.changeCatalog(ctx, &ddl.PlaceStreams{Name: table.stagingName, Operations: operations}); err != nil {
			return err
		}
	}
	staged, err := r.Catalog.GetState().Resolve(table.stagingName)
	if err == nil {
		table.stagingUUID = staged.UUID
		_, err = r.loadShards(ctx, table, false)
	}
	return err
}

// loadShards returns the version of the staging table that each shard had reached.
func (r *statementRun) loadShards(ctx context.Context, table *restoredTable, isVerification bool) (version uint64, _ error) {
	staged, err := getTable(r.Catalog.GetState(), table.stagingUUID)
	if err != nil || table.ShardDirectories == nil {
		return 0, err
	}
	_, reports, err := r.runOnShards(ctx, staged.Definition, loadMethod, func(shard int) transferRequest {
		request := transferRequest{
			Directory: table.ShardDirectories[shard-1], PartitionIDs: table.partitionIDs, SourceUUID: table.Record.Definition.UUID, DeleteKeys: table.deleteKeys,
			HasViews: table.hasViews, IsUnarchivedOnly: table.isUnarchivedOnly, IsVerification: isVerification,
		}
		if table.derived != nil {
			request.DerivedUUID, request.DerivedVersion = table.derived.UUID, table.derived.Version
		}
		return request
	})
	if !isVerification && !table.isUnarchivedOnly {
		r.Progress.addFiles(reports)
	}
	return staged.Definition.Version, err
}

// waitForIndexes returns once each shard takes inserts, or after IdleTimeout. Until then they get a retryable error, so a failure is none of the statement.
func (r *statementRun) waitForIndexes(ctx context.Context, tables []*restoredTable) {
	ctx, cancel := context.WithTimeout(ctx, r.IdleTimeout)
	defer cancel()
	for _, restored := range tables {
		record := r.Catalog.GetState().FindTableByUUID(restored.stagingUUID)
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

var stagingDropWork = replica.Work{Effect: "the staging tables of a RESTORE are not dropped yet", Action: replica.RetryAction}

// DropAbandonedTables drops the staging tables of this node whose RESTORE has ended, also in an earlier process, until ctx ends.
func (s *Service) DropAbandonedTables(ctx context.Context) {
	for wait.Sleep(ctx, stagingCheckInterval) {
		s.releaseConditions()
		var names []sql.TableName // A view must be dropped with its tables.
		for _, table := range s.Catalog.GetState().ListTables() {
			name, isRestored := ddl.GetName(table.Definition), table.Definition.Restored != nil || table.Definition.View != nil
			if _, isRunning := s.stagingNames.Load(name); !isRunning && isRestored && strings.HasPrefix(name.Name, s.getStagingPrefix()) {
				names = append(names, name)
			}
		}
		if names == nil {
			s.Host.ReportNodeWork(stagingDropWork, nil)
			continue
		}
		dropContext, cancel := context.WithTimeout(ctx, cleanupTimeout)
		err := s.Catalog.Execute(dropContext, &ddl.DropStagingTables{Names: names}, "")
		cancel()
		if s.Host.ReportNodeWork(stagingDropWork, err); err != nil && ctx.Err() == nil {
			s.Logger.Warn(stagingDropWork.Effect, "tables", fmt.Sprint(names), "error", err)
		}
	}
}
