package engine

import (
	"context"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/backup"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/statements/view"
)

// This file enforces, suspends and repeats the deletes that schema.RestoredDeletes describes.

// CheckRestoredDeletes is ingest.Config.CheckRestoredDeletes.
func (e *Engine) CheckRestoredDeletes(ctx context.Context, table *schema.Table, rows *column.Block) error {
	if table.Restored == nil && !table.IsRollupSource() || e.compareWithRestoredDeletes(ctx, table, rows) == nil {
		return nil
	}
	if err := e.config.Catalog.Confirm(ctx); err != nil { // This node can have missed the end of the deletes.
		return err
	}
	return e.compareWithRestoredDeletes(ctx, table, rows)
}

func (e *Engine) compareWithRestoredDeletes(ctx context.Context, table *schema.Table, rows *column.Block) error {
	findEnforcingTable := func(tableUUID string) *schema.Table {
		if current := e.config.Catalog.GetState().FindTableByUUID(tableUUID); current != nil && current.Definition.EnforcesRestoredDeletes() {
			return current.Definition
		}
		return nil
	}
	if table.EnforcesRestoredDeletes() && findEnforcingTable(table.UUID) != nil {
		if err := e.backups.CheckInsertedRows(ctx, table, rows); err != nil {
			return err
		}
	}
	for _, rollup := range table.Rollups {
		if target := findEnforcingTable(rollup.TargetUUID); target != nil && table.IsRollupSource() {
			if err := view.DeriveRows(ctx, table, target, rollup, rows, func(derived *column.Block) error {
				return e.backups.CheckInsertedRows(ctx, target, derived)
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// alterRestoredDeletes runs ALTER TABLE with SUSPEND, REPEAT or FORGET RESTORED DELETES.
func (x *execution) alterRestoredDeletes(ctx context.Context, statement *sql.AlterTable) error {
	kind, name := statement.Commands[0].Kind, x.qualify(statement.Table)
	if _, err := x.resolveCurrentTable(ctx, name); err != nil {
		return err
	}
	table, err := x.config.Catalog.GetState().ResolveDeleteTarget(string(kind), name)
	if err != nil {
		return err
	}
	change := &ddl.SetRestoredDeleteState{Options: statement.Options, TableUUID: table.UUID, State: schema.DeletesEnded}
	switch kind {
	case sql.SuspendRestoredDeletes:
		change.State = schema.DeletesSuspended
	case sql.RepeatRestoredDeletes:
		err = x.backups.VisitOpenDeletes(ctx, table, func(d backup.RecordedDelete) error { return x.repeatDelete(ctx, statement, table, d) })
		if x.logRemovals(statement, err); err != nil {
			return fmt.Errorf("not all deletes were repeated; the statement can be run again: %w", err)
		}
	}
	if err := x.changeCatalog(ctx, change); err != nil || kind != sql.RepeatRestoredDeletes {
		return err
	}
	return x.waitForDeletes(ctx, table.UUID, x.settings.MutationsSync)
}

func (x *execution) repeatDelete(ctx context.Context, statement *sql.AlterTable, table *schema.Table, d backup.RecordedDelete) error {
	planned := &ddl.DeleteRows{Options: statement.Options, Table: ddl.GetName(table), Definition: table, Delete: schema.Delete{PartitionID: d.PartitionID, UnixTime: time.Now().Unix(), IsRepeated: true}}
	for _, read := range d.Columns {
		if present := table.FindColumnByID(read.ID); !present.Type.Equal(read.Type) { // A hash or an overflow depends on the type.
			return errcode.New(errcode.BadArguments, "the DELETE of %s UTC has read column %q as %s, which now is %s; change the column, "+
				"or write the DELETE statements again and run FORGET RESTORED DELETES", d.Time.Format(time.DateTime), present.Name, read.Type, present.Type)
		}
		planned.Delete.ColumnIDs = append(planned.Delete.ColumnIDs, read.ID)
	}
	condition, err := deletes.RenewSalt(d.Condition)
	if err != nil {
		return err
	}
	return x.commitDelete(ctx, planned, condition)
}
