package ingest

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
)

// ExplainInputError returns a retryable error in place of err if the input may have been refused because this node read it
// with an outdated definition. A loader would otherwise discard valid rows.
func (i *Insert) ExplainInputError(err error) error {
	if err == nil || errcode.Get(err).HTTPStatus() != http.StatusBadRequest {
		return err
	}
	if i.admission != nil {
		i.admission.releaseCPU()
	}
	table, resolveError := i.resolveAgain(i.ctx, err)
	if resolveError == nil && table.FenceVersion > i.table.Version {
		return i.createOutdatedError()
	}
	return cmp.Or(resolveError, err)
}

// resolveAgain returns the confirmed definition of the insert's table. Its errors are retryable.
func (i *Insert) resolveAgain(ctx context.Context, cause error) (*schema.Table, error) {
	table, err := i.options.ResolveAgain(ctx, cause)
	if err != nil && !errcode.IsRetryable(err) || err == nil && table.UUID != i.table.UUID {
		return nil, i.createOutdatedError()
	}
	return table, err
}

func (i *Insert) createOutdatedError() error {
	return errcode.New(errcode.TableIsReadOnly,
		"the columns or names of table %s.%s have changed since version %d, with which node %s read the input; retry the insert",
		i.table.Database, i.table.Name, i.table.Version, i.service.config.NodeName)
}

// replan moves the rows to the table's current definition, after a shard has refused them with cause.
func (i *Insert) replan(ctx context.Context, cause error) error {
	table, err := i.resolveAgain(ctx, cause)
	if err != nil {
		return err
	}
	return i.adoptDefinition(table)
}

// RequireCheckedVersion lets the rows be admitted only under a version of the table that precedes a successful check, which reads the catalog of this node.
// The caller has made the check for the present version. Each later statement then either precedes another check, or applies to the rows.
func (i *Insert) RequireCheckedVersion(check func() error) { i.checkVersion = check }

// adoptDefinition moves the rows to table, if that is newer and gives the input the same meaning.
func (i *Insert) adoptDefinition(table *schema.Table) error {
	if table.Version <= i.table.Version || !i.hasSameMeaning(table) {
		return i.createOutdatedError()
	}
	if i.checkVersion != nil {
		if err := i.checkVersion(); err != nil {
			return err
		}
	}
	tableLayout, err := layout.GetForSession(table, i.options.User, i.GetHostName())
	if err != nil {
		return err
	}
	if i.content != nil && i.content.CanChangeScope(table, tableLayout) {
		return i.createOutdatedError()
	}
	if err := i.hashDerivedRows(); err != nil {
		return err
	}
	for _, partition := range i.partitions {
		partition.hasUnexpiredRun = partition.hasUnexpiredRun || partition.runs != nil &&
			(table.TTL != i.table.TTL || table.TTLFunctionVersion != i.table.TTLFunctionVersion)
	}
	batches := i.takeBufferedRows(table)
	i.table, i.input.Table, i.layout = table, table, tableLayout // The merge of spilled runs computes the columns that they lack.
	defer func(result Result) { i.result = result }(i.result)
	for index, batch := range batches {
		batches[index] = nil
		if err := i.Append(batch); err != nil {
			return err
		}
	}
	return nil
}

// hasSameMeaning reports whether the rows that were read lack nothing that the input says under the definition table.
func (i *Insert) hasSameMeaning(table *schema.Table) bool {
	for _, rollup := range table.Rollups { // A new query cannot check the rows that have been spilled.
		if rollup.CanFail && i.spill != nil && !slices.ContainsFunc(i.table.Rollups, func(r schema.Rollup) bool { return r.Query == rollup.Query }) {
			return false
		}
	}
	if selectKind(table, i.options) != i.input.Kind || i.content != nil && contentid.GetWindow(table) != contentid.GetWindow(i.table) {
		return false
	}
	hasLostField := false
	for _, previous := range i.table.Columns {
		current := table.FindColumnByID(previous.ID)
		if current != nil && !i.hasSameValues(table, previous, *current) {
			return false
		}
		hasLostField = hasLostField || current == nil && slices.ContainsFunc(i.input.Fields, func(f column.Field) bool {
			target := i.table.FindInsertedColumn(f.Name)
			return target != nil && target.ID == previous.ID
		})
	}
	// A retry that was read under table can have been saved in another shard, without finding these rows.
	if i.options.Columns != nil || hasLostField && i.content != nil && i.content.CanChangeShard() {
		return !hasLostField
	}
	isUnframed := i.input.IsUnframed()
	remainingFields := slices.DeleteFunc(slices.Clone(i.input.Fields), func(f column.Field) bool { return table.FindInsertedColumn(f.Name) == nil })
	if hasLostField && isUnframed || slices.ContainsFunc(i.input.Fields, func(f column.Field) bool {
		return table.FindInsertedColumn(f.Name) == nil && format.CanShadowField(f.Name, remainingFields)
	}) {
		return false
	}
	// After only additions or only drops, a row with an exact number of values can no longer be one of the new columns.
	i.input.HasDroppedField = i.input.HasDroppedField || hasLostField
	return !slices.ContainsFunc(table.Columns, func(c schema.Column) bool {
		return c.ID >= i.table.NextColumnID && i.input.CanSupply(c) &&
			(isUnframed || i.input.HasSkippedField || i.input.HasDroppedField || format.CanShadowField(c.Name, i.input.Fields))
	})
}

// hasSameValues reports whether the values that the rows have for previous are those that the input gives its later definition current.
func (i *Insert) hasSameValues(table *schema.Table, previous, current schema.Column) bool {
	if current.Name != previous.Name && (i.input.HasSkippedField || i.input.HasDroppedField || table.FindColumn(previous.Name) != nil || i.table.FindInsertedColumn(current.Name) != nil) {
		return false
	}
	if current.Expression != previous.Expression {
		return false
	}
	if current.Type.Equal(previous.Type) {
		return true
	}
	isInteger := func(t *column.Type) bool { return t.Kind.IsInteger() && t.Nullable == previous.Type.Nullable }
	isRead := slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return strings.Contains(c.Expression, current.Name) })
	return !isRead && current.Expression == "" && !table.IsRollupSource() && !i.input.HasFixedWidths() &&
		(column.HasSameValuesAndDefault(previous.Type, current.Type) || isInteger(previous.Type) && isInteger(current.Type))
}

// takeBufferedRows removes the rows in memory, and returns them with the columns that table still has.
func (i *Insert) takeBufferedRows(table *schema.Table) (batches []*format.Batch) {
	var fields []column.Field
	var sourceIndexes []int
	for index, c := range i.table.Columns {
		if current := table.FindColumnByID(c.ID); current != nil {
			fields, sourceIndexes = append(fields, column.Field{Name: current.Name, Type: c.Type}), append(sourceIndexes, index)
		}
	}
	for _, partition := range i.partitions {
		for _, block := range partition.blocks {
			vectors := column.MapSlice(sourceIndexes, func(index int) column.Vector { return block.Vectors[index] })
			batches = append(batches, &format.Batch{Fields: fields, Block: &column.Block{RowCount: block.RowCount, Vectors: vectors}})
		}
		partition.blocks = nil
	}
	clear(i.input.ColumnIndexes)
	for index, c := range table.Columns {
		i.input.ColumnIndexes[c.Name] = index
	}
	i.batches = nil // A spill must not recycle their vectors.
	i.admission.bufferedBytes, i.admission.bufferedRowCount = 0, 0
	return batches
}
