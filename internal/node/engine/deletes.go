package engine

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// The actions of a delete.
const (
	applyDeletesAction    = "APPLY DELETES"
	eraseConditionsAction = "ERASE CONDITIONS"
)

// deleteRows runs DELETE FROM, or an ALTER TABLE whose commands are deletes. The rows are hidden when it returns.
func (x *execution) deleteRows(ctx context.Context, statement *sql.AlterTable) error {
	if err := x.config.Host.GetFormatVersion().Require(clusterformat.Version4, "DELETE"); err != nil {
		return err
	}
	if slices.ContainsFunc(statement.Commands, func(command sql.AlterCommand) bool { return command.Kind != sql.DeleteRows }) {
		return errcode.New(errcode.NotImplemented, "DELETE together with other ALTER commands is not supported")
	}
	if x.settings.ReadScope == settings.ReadScopeReplica {
		return errcode.New(errcode.BadArguments, "a DELETE removes rows in every shard, so it is not supported with read_scope = 'replica'; use read_scope = 'cluster'")
	}
	if x.settings.ReadRejectedInserts {
		return errcode.New(errcode.BadArguments, "a DELETE removes the rows of the table, so it is not supported with read_rejected_inserts = 1, which gives its subqueries other rows")
	}
	name := x.qualify(statement.Table)
	if _, err := x.resolveCurrentTable(ctx, name); err != nil {
		return err
	}
	table, err := x.config.Catalog.GetState().ResolveDeleteTarget("DELETE", name)
	if err != nil {
		return err
	}
	// Every command is checked, and its subqueries run, before the first takes effect.
	planned, conditions := make([]*ddl.DeleteRows, len(statement.Commands)), make([][]byte, len(statement.Commands))
	for index, command := range statement.Commands {
		planned[index] = &ddl.DeleteRows{Options: statement.Options, Table: name, Definition: table}
		if conditions[index], err = x.planDelete(ctx, planned[index], command); err != nil {
			return err
		}
	}
	for index := 0; index < len(planned) && err == nil; index++ {
		if err = x.commitDelete(ctx, planned[index], conditions[index]); err != nil && index > 0 {
			err = errcode.NewPermanent(errcode.Unfinished, "only the first %d commands are complete: %w", index, err)
		}
	}
	if x.logRemovals(statement, err); err != nil {
		return err
	}
	return x.waitForDeletes(ctx, table.UUID, x.settings.MutationsSync)
}

// planDelete sets planned.Delete except for its ConditionID, and returns the file of the condition.
func (x *execution) planDelete(ctx context.Context, planned *ddl.DeleteRows, command sql.AlterCommand) (content []byte, err error) {
	table := planned.Definition
	planned.Delete.UnixTime = time.Now().Unix()
	if planned.Delete.PartitionID, err = ddl.GetPartitionID(table, command.Partition); err != nil {
		return nil, err
	}
	// A stale or partial result of a subquery would delete other rows.
	query := &sql.Select{Where: command.Condition}
	query.Settings = []sql.Setting{{Name: "select_sequential_consistency", Value: "1"}, {Name: "skip_unavailable_shards", Value: "0"}}
	var resolved *plan.RowCondition
	var data map[string]plan.Data
	if err := x.retryWithNewerCatalog(ctx, func() (canRetry bool, err error) {
		resolved, data, err = x.executor.ResolveRowCondition(ctx, x.newUserRequest(query), table)
		return true, err
	}); err != nil {
		return nil, err
	}
	planned.Delete.ColumnIDs = column.MapSlice(resolved.Columns, func(c plan.SourceColumn) schema.ColumnID { return c.ID })
	if content, err = deletes.Encode(command.Condition, resolved, data, schema.GetStoredFunctionVersion(x.config.Host.GetFormatVersion())); err != nil {
		return nil, err
	}
	condition, err := deletes.CompileCondition(table, planned.Delete.ColumnIDs, content)
	if err == nil {
		err = x.config.Catalog.GetState().CheckDelete(planned)
	}
	if err != nil || !condition.CanFail() {
		return content, err
	}
	check := deletes.Check{Condition: content, ConditionColumnIDs: planned.Delete.ColumnIDs, PartitionID: planned.Delete.PartitionID}
	if err := x.checkRows(ctx, table, table, check); err != nil {
		return nil, fmt.Errorf("nothing was deleted, because the condition was not computed for every row: %w", err)
	}
	return content, nil
}

func (x *execution) commitDelete(ctx context.Context, planned *ddl.DeleteRows, condition []byte) (err error) {
	ctx, cancel := context.WithTimeout(ctx, min(x.getDDLTimeout(), replica.ConditionLifetime/2))
	defer cancel()
	if err := x.checkShardCount(planned.Definition); err != nil {
		return err
	}
	// A retry that overtook the delivery of an earlier insert would be stored as a later one, with all its rows.
	if err := x.waitForQueue(ctx, planned.Definition, replica.DrainOptions{RefusesDetached: true}); errcode.Is(err, errcode.BadArguments) {
		return fmt.Errorf("nothing was deleted: %w", err)
	} else if err != nil {
		return errcode.New(errcode.TableIsReadOnly, "nothing was deleted: %v", err)
	}
	if planned.Delete.ConditionID, err = x.config.Host.StoreCondition(ctx, planned.Definition, condition); err == nil {
		err = x.changeCatalog(ctx, planned)
	}
	if err != nil {
		// Only these codes promise that the statement has no effect. Without its condition, a committed delete would stop all reads.
		if slices.Contains([]errcode.Code{errcode.TableIsReadOnly, errcode.TooManyParts, errcode.MetadataMismatch}, errcode.Get(err)) {
			x.config.Host.DiscardCondition(ctx, planned.Definition, planned.Delete.ConditionID)
		}
		return err
	}
	if err := x.backups.RecordDeletes(ctx, planned.Definition.UUID); err != nil {
		return errcode.NewPermanent(errcode.Unfinished, "the rows are hidden, and the rest is tried again until system.mutations shows is_done: %w", err)
	}
	return nil
}

// waitForDeletes waits until the rows of the present deletes of a table have left the disk of this node if level is 1, or all disks if it is higher.
func (x *execution) waitForDeletes(ctx context.Context, tableUUID string, level int) error {
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	table, err := x.findDefinition(tableUUID)
	switch {
	case err != nil || level == 0 || table.Deletes.GetLastVersion() == 0:
		return err
	case level == 1:
		err = x.maintain(ctx, table, false, maintenanceRequest{Action: applyDeletesAction, TableVersion: table.Deletes.GetLastVersion()})
	default:
		err = x.finishDeletes(ctx, table, table.Deletes.GetLastVersion())
	}
	if err != nil {
		return errcode.NewPermanent(errcode.Unfinished, "the rows are hidden, but have not left the disks yet; system.mutations shows the progress: %w", err)
	}
	return nil
}

// finishDeletes returns once no replica has a row of the deletes of table up to version, the catalog records that, and their conditions are erased.
// Any node can run or repeat it.
func (e *Engine) finishDeletes(ctx context.Context, table *schema.Table, version uint64) error {
	if err := e.checkShardCount(table); err != nil {
		return err
	}
	request := maintenanceRequest{Action: applyDeletesAction, TableUUID: table.UUID, TableVersion: version}
	recordError := e.backups.RecordDeletes(ctx, table.UUID)
	// After its first answer, a replica can have fetched a file from one that had not finished, or got an insert that was running.
	for round := 0; round < 2 && table.Deletes.Pending != nil; round++ {
		if err := e.maintainReplicas(ctx, e.listNodes(table, true), request); err != nil {
			return err
		}
	}
	if recordError != nil { // The end of a delete erases its condition.
		return recordError
	}
	if err := e.config.Catalog.Execute(ctx, &ddl.FinishDeletes{TableUUID: table.UUID, Version: request.TableVersion}, ""); err != nil {
		return err
	}
	table, err := e.findDefinition(table.UUID)
	if err != nil {
		return err
	}
	request.Action, request.TableVersion = eraseConditionsAction, table.Version
	return e.maintainReplicas(ctx, e.listNodes(table, true), request)
}

// applyDeletes returns once neither a part nor a projection of this node has a row of the deletes up to request.TableVersion.
func (e *Engine) applyDeletes(ctx context.Context, request *maintenanceRequest) error {
	if err := e.config.Host.WaitForDeletes(ctx, request.TableUUID, request.TableVersion); err != nil {
		return err
	}
	if err := e.config.Host.PrepareFinish(ctx, request.TableUUID, request.TableVersion); err != nil {
		return err
	}
	if err := e.hideLoggedValues(request.TableUUID, request.TableVersion); err != nil {
		return fmt.Errorf("erase values from the query log: %w", err)
	}
	return e.config.Projections.RemoveOutdatedStates(ctx, request.TableUUID)
}

// mutationRow is a row of system.mutations.
type mutationRow = *tableItem[replica.DeleteStatus]

// maximumListedMutations is ClickHouse's default of finished_mutations_to_keep.
const maximumListedMutations = 100

// listDeletes shows the conditions only to an admin, because they name the values that are being erased.
func (e *Engine) listDeletes(tableUUID string, request query.VirtualRead) []replica.DeleteStatus {
	table := e.config.Catalog.GetState().FindTableByUUID(tableUUID)
	if table == nil {
		return nil
	}
	finishedVersion := table.Definition.Deletes.FinishedVersion
	finishedCount := sort.Search(len(table.Deletes), func(index int) bool { return table.Deletes[index].Version > finishedVersion })
	statuses := e.config.Host.ListDeletes(tableUUID, table.Deletes[max(finishedCount-maximumListedMutations, 0):], finishedVersion)
	for index := 0; index < len(statuses) && !request.IsAdmin; index++ {
		statuses[index].ReadCondition = func() []byte { return nil }
	}
	if cause, hasFailed := e.deleteFailures.Load(tableUUID); hasFailed {
		for index, status := range statuses {
			if !status.IsFinished && status.Failure == "" {
				statuses[index].Failure, statuses[index].FailureTime = cause.(deleteFailure).message, cause.(deleteFailure).time
			}
		}
	}
	return statuses
}

func (e *Engine) defineMutations() *query.VirtualTable {
	return newFilteredItemTable(e, e.listDeletes,
		stringColumn("mutation_id", func(r mutationRow) string { return fmt.Sprintf("%010d", r.item.Version) }),
		stringColumn("command", func(r mutationRow) string { return deletes.Describe(r.item.Delete, r.item.ReadCondition()) }),
		timeColumn("create_time", func(r mutationRow) time.Time { return time.Unix(r.item.UnixTime, 0) }),
		stringArrayColumn("parts_to_do_names", func(r mutationRow) []string { return r.item.PartNames }),
		int64Column("parts_to_do", func(r mutationRow) int { return len(r.item.PartNames) }),
		flagColumn("is_done", func(r mutationRow) bool { return r.item.IsFinished }),
		flagColumn("is_killed", constant[mutationRow](false)),
		stringColumn("latest_failed_part", constant[mutationRow]("")),
		timeColumn("latest_fail_time", func(r mutationRow) time.Time { return r.item.FailureTime }),
		stringColumn("latest_fail_reason", func(r mutationRow) string { return r.item.Failure }),
		uint64Column("older_files", func(r mutationRow) int { return r.item.OlderFileCount }),
		stringColumn("oldest_file", func(r mutationRow) string { return r.item.OlderPath }),
	)
}
