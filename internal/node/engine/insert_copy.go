package engine

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// checkCopy takes an INSERT ... SELECT whose query is planned. If that returns the table's own rows to it, from a restored copy or from
// its rejected inserts, it must not change, double or revive them, unless a setting asks for that.
// It returns the restored copies of that table.
func (x *execution) checkCopy(statement *sql.Insert) (copies []*schema.Table, _ error) {
	state, readSettings := x.config.Catalog.GetState(), x.settings
	target, err := state.Resolve(x.qualify(statement.Table))
	if err != nil {
		return nil, nil //nolint:nilerr // The table stores no rows, or the commit reports that it is gone.
	}
	for _, setting := range statement.Select.Settings {
		if err := readSettings.Set(setting.Name, setting.Value); err != nil {
			return nil, err
		}
	}
	for _, name := range x.progress.GetStatistics().TableNames {
		source, err := state.Resolve(name)
		if err == nil {
			x.restoredSources = append(x.restoredSources, state.FindTableByUUID(source.UUID).ListRestoredSources()...)
		}
		switch {
		case err != nil: // A view or a dictionary. The tables that it reads have their own elements.
			continue
		case source.UUID == target.UUID && readSettings.ReadRejectedInserts:
			err = cmp.Or(x.checkCopiedColumns(source, target), x.checkCopiedViewRows(source, target))
		case ddl.IsRestoredCopy(source, target):
			copies = append(copies, source)
			err = cmp.Or(x.checkCopiedColumns(source, target), x.checkCopiedViewRows(source, target))
		}
		if err != nil {
			return nil, err
		}
	}
	_, err = x.checkCopiedDeletes(x.restoredSources, target.UUID)
	return copies, err
}

// checkCopiedPositions fails if an asterisk can move a column of one of copies into another column of the table of insert, which matches
// the fields of query by position. selected has those fields.
func (x *execution) checkCopiedPositions(ctx context.Context, query *sql.Select, selected []column.Field, insert *ingest.Insert, copies []*schema.Table) (err error) {
	for index, branch := range slices.Concat([]*sql.Select{query}, query.UnionAll) {
		if copies == nil || !hasAsterisk(branch) {
			continue
		}
		if index > 0 { // The fields of a union have the names of its first branch.
			alone := *branch
			alone.With, alone.Settings = slices.Concat(query.With, branch.With), query.Settings
			if selected, err = x.executor.Describe(ctx, x.newRequest(&alone)); err != nil {
				return err
			}
		}
		for _, source := range copies {
			if !x.maySelectFrom(branch, query.With, source) {
				continue
			}
			if err := compareCopiedFields(source, insert.Table(), selected, insert.Fields()); err != nil {
				return err
			}
		}
	}
	return nil
}

// maySelectFrom reports whether the FROM clause or a join of branch, which sees the items in with, can supply columns of table.
// A view, a WITH item and a table function can. A subquery in an expression cannot.
func (x *execution) maySelectFrom(branch *sql.Select, with []sql.WithItem, table *schema.Table) bool {
	with = slices.Concat(with, branch.With)
	mayReadTable := func(query *sql.Select, with []sql.WithItem) bool {
		return slices.ContainsFunc(slices.Concat([]*sql.Select{query}, query.UnionAll), func(nested *sql.Select) bool {
			return x.maySelectFrom(nested, slices.Concat(with, query.With), table)
		})
	}
	return slices.ContainsFunc(slices.Concat([]sql.Join{{Source: branch.From}}, branch.Joins), func(join sql.Join) bool {
		source := join.Source
		switch {
		case source == nil:
			return false
		case source.Select != nil:
			return mayReadTable(source.Select, with)
		case source.Function != nil:
			return true
		}
		isNamed := func(item sql.WithItem) bool {
			return item.Select != nil && source.Table == sql.TableName{Name: item.Name}
		}
		if slices.ContainsFunc(with, isNamed) {
			return true
		}
		read, err := x.config.Catalog.GetState().Resolve(x.qualify(source.Table))
		return err != nil || read.UUID == table.UUID
	})
}

func compareCopiedFields(source, target *schema.Table, selected, inserted []column.Field) error {
	// Two tables of a lineage can give one ID to different columns, so only the backed-up table is known to have renamed one.
	isBackedUp := cmp.Or(source.Restored.SourceUUID, source.Restored.LineageUUID) == target.UUID
	for index := 0; index < len(selected) && len(selected) == len(inserted); index++ {
		read, written := source.FindColumn(selected[index].Name), target.FindColumn(inserted[index].Name)
		if read != nil && written != nil && (read.ID != written.ID || read.Name != written.Name && !isBackedUp) {
			return errcode.New(errcode.BadArguments, "the asterisk would store the column %q of the restored table %s in the column %q of %s, which can be another one, "+
				"because columns have changed since the backup; name the columns in the INSERT and in the SELECT", read.Name, ddl.GetName(source), written.Name, ddl.GetName(target))
		}
	}
	return nil
}

func hasAsterisk(query *sql.Select) bool {
	return slices.ContainsFunc(query.Columns, func(e sql.Expression) bool { _, isAsterisk := e.(*sql.Asterisk); return isAsterisk })
}

// checkLaterDeletes precedes the commit of an insert that has read restoredSources. A DELETE spares an insert that its shard has not admitted yet,
// so the check is repeated for each version of the table under which that can happen.
func (x *execution) checkLaterDeletes(ctx context.Context, insert *ingest.Insert) error {
	target := insert.Table()
	// A restored table under its original name is the one in use, and inserts into other tables read it like any other.
	if !slices.ContainsFunc(x.restoredSources, func(source *schema.Table) bool {
		isCopy := source.Restored != nil && !source.Restored.HasSourceName(ddl.GetName(source).String())
		return source.UUID != target.UUID && (isCopy || source.GetLineageUUID() == target.GetLineageUUID())
	}) {
		return nil
	}
	if err := x.confirmCatalog(ctx); err != nil {
		return err
	}
	insert.RequireCheckedVersion(func() error {
		unrecorded, err := x.checkCopiedDeletes(x.restoredSources, target.UUID)
		if unrecorded != nil {
			return errcode.New(errcode.TableIsReadOnly, "table %s was truncated during the insert, which has stored nothing; retry it", ddl.GetName(target))
		}
		return err
	})
	return x.recordCopiedSources(ctx, x.restoredSources, target.UUID)
}

func (x *execution) checkCopiedColumns(source, target *schema.Table) error {
	targetLayout, err := layout.Get(target)
	if err != nil || x.settings.InsertAllowsMaterialized {
		return err
	}
	for index, c := range target.Columns {
		stored := source.FindColumn(c.Name)
		if c.DefaultKind != schema.Materialized || c.Hidden || stored == nil {
			continue
		}
		if slices.Contains(targetLayout.ListVolatileColumns(), index) || stored.DefaultKind != c.DefaultKind || stored.Expression != c.Expression {
			return errcode.New(errcode.BadArguments, "the rows of %s would get new values in the MATERIALIZED column %q; to keep theirs, "+
				"set insert_allow_materialized_columns = 1 and asterisk_include_materialized_columns = 1", ddl.GetName(source), c.Name)
		}
	}
	return nil
}

func (x *execution) checkCopiedViewRows(source, target *schema.Table) error {
	if !target.IsRollupSource() || x.settings.InsertViewMode != "auto" {
		return nil
	}
	return errcode.New(errcode.BadArguments, "the materialized view %s can have counted these rows of %s already, because it keeps dropped rows; "+
		"set insert_view_mode = 'skip' if the views of the table have them, or 'count' if they do not", target.Rollups[0].ViewName, ddl.GetName(source))
}

// checkCopiedDeletes is ddl.State.CheckRestoredSources for this node's catalog, unless the settings allow deleted rows.
func (x *execution) checkCopiedDeletes(sources []*schema.Table, targetUUID string) (unrecorded []*schema.Table, _ error) {
	state := x.config.Catalog.GetState()
	target := state.FindTableByUUID(targetUUID) // The commit fails without it.
	if x.settings.AllowDeletedRows || target == nil || !target.IsStored() {
		return nil, nil
	}
	return state.CheckRestoredSources(sources, target, x.config.Host.GetFormatVersion())
}

// recordCopiedSources calls checkCopiedDeletes, and records the sources that it returns.
func (x *execution) recordCopiedSources(ctx context.Context, sources []*schema.Table, targetUUID string) error {
	unrecorded, err := x.checkCopiedDeletes(sources, targetUUID)
	if unrecorded == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, x.getDDLTimeout())
	defer cancel()
	err = x.config.Catalog.Execute(ctx, &ddl.RecordCopiedSources{TableUUID: targetUUID, Sources: unrecorded}, "")
	if errcode.Is(err, errcode.Unfinished) { // That outcome concerns only the record, which can be repeated.
		return errcode.New(errcode.TableIsReadOnly, "nothing was copied, because the catalog has not confirmed that the table gets rows of the restored table %s", ddl.GetName(unrecorded[0]))
	}
	return err
}
