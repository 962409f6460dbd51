package engine

import (
	"cmp"
	"context"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// checkCopy takes an INSERT ... SELECT whose query is planned. If that returns the table's own rows to it, from a restored copy or from
// its rejected inserts, it must not change, double or revive them, unless a setting asks for that.
// It returns the restored copies, for checkLaterDeletes.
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
		switch {
		case err != nil: // A view or a dictionary. The tables that it reads have their own elements.
			continue
		case source.UUID == target.UUID && readSettings.ReadRejectedInserts:
			err = cmp.Or(x.checkCopiedColumns(source, target), x.checkCopiedViewRows(source, target))
		case isRestoredCopy(source, target):
			copies = append(copies, source)
			err = cmp.Or(x.checkCopiedColumns(source, target), x.checkCopiedViewRows(source, target), x.checkCopiedDeletes(source, state.FindTableByUUID(target.UUID)))
		}
		if err != nil {
			return nil, err
		}
	}
	return copies, nil
}

func isRestoredCopy(source, target *schema.Table) bool {
	return source.UUID != target.UUID && source.Restored != nil && source.GetLineageUUID() == target.GetLineageUUID()
}

// checkLaterDeletes precedes the commit of an insert that has read copies. A DELETE spares an insert that its shard has not admitted yet,
// so the check is repeated for each version of the table under which that can happen.
func (x *execution) checkLaterDeletes(ctx context.Context, insert *ingest.Insert, copies []*schema.Table) error {
	if copies == nil {
		return nil
	}
	if err := x.confirmCatalog(ctx); err != nil {
		return err
	}
	check := func() (err error) {
		target := x.config.Catalog.GetState().FindTableByUUID(insert.Table().UUID) // The commit fails without it.
		for index := 0; index < len(copies) && target != nil && err == nil; index++ {
			err = x.checkCopiedDeletes(copies[index], target)
		}
		return err
	}
	insert.RequireCheckedVersion(check)
	return check()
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

func (x *execution) checkCopiedDeletes(source *schema.Table, target *ddl.Table) error {
	// Before version 5, a table does not record which deletes its restore has applied.
	if !isRestoredCopy(source, target.Definition) || x.settings.AllowDeletedRows || x.config.Host.GetFormatVersion() < clusterformat.Version5 {
		return nil
	}
	for tableUUID, ranges := range x.collectAppliedDeletes(source, target) {
		for _, required := range ranges {
			if version := source.Restored.FindUnappliedDelete(tableUUID, required); version != 0 && tableUUID != source.UUID {
				return errcode.New(errcode.BadArguments, "the restored table %s can have rows that the DELETE with mutation_id %010d has removed from %s; "+
					"restore it again, or set allow_deleted_rows = 1 to return such rows", ddl.GetName(source), version, ddl.GetName(target.Definition))
			}
		}
	}
	return nil
}

// collectAppliedDeletes returns the DELETE statements whose rows target lacks. Those of a restored target include the ones before its
// restore, unless source is from a backup of target itself. A backup before cluster format version 5 names none of those that precede it,
// but the catalog has them if the backed-up table was in this cluster.
func (x *execution) collectAppliedDeletes(source *schema.Table, target *ddl.Table) (applied schema.DeleteSet) {
	addDeletes := func(table *ddl.Table, lastVersion uint64) {
		var added schema.DeleteRange
		for _, d := range table.Deletes {
			if d.Expiry == nil && d.Version <= lastVersion {
				added.Last = d.Version
			}
		}
		applied = applied.Add(table.Definition.UUID, added)
	}
	if restored := target.Definition.Restored; restored != nil && source.Restored.SourceUUID != target.Definition.UUID {
		applied = restored.AppliedDeletes
		for _, member := range slices.Concat(x.config.Catalog.GetState().ListLineage(restored.LineageUUID)) {
			if member.Definition.UUID == restored.SourceUUID {
				addDeletes(member, restored.Version)
			}
		}
	}
	addDeletes(target, math.MaxUint64)
	return applied
}
