package ingest

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// earlierDefaults computes and hashes the defaults that the input would take with one of schema.Deduplication.EarlierColumns.
type earlierDefaults struct {
	columns        []schema.Column
	layout         *layout.Layout
	values         valueHasher // Only its defaults count. It borrows supplied from the insert.
	hasUserDefault bool
	isRefused      bool // Those columns cannot have saved the input.
}

// prepareEarlierDefaults does nothing once no shard has an insert from before a drop within its window.
func (i *Insert) prepareEarlierDefaults() {
	if i.identityKind != contentIdentity || i.options.Columns != nil || i.options.IsUnordered || i.table.Deduplication.EarlierColumns == nil {
		return
	}
	requests := i.copyToShards(&commitRequest{table: i.table, identity: identity{window: i.window}})
	if len(slices.DeleteFunc(requests, i.service.hasPassedFence)) == 0 {
		return
	}
	for index, columns := range i.table.Deduplication.EarlierColumns {
		table := &schema.Table{UUID: fmt.Sprint(i.table.UUID, "/", index), Database: i.table.Database, Columns: columns}
		// A column can have been dropped because this host cannot compile it.
		if tableLayout, err := layout.Get(table); err == nil {
			i.earlierDefaults = append(i.earlierDefaults, &earlierDefaults{columns: columns, layout: tableLayout, values: valueHasher{supplied: i.values.supplied}})
		}
	}
}

// hashEarlierDefaults must precede the hashBatch of batch. It fails only for a lack of memory or time.
func (i *Insert) hashEarlierDefaults(batch *format.Batch) error {
	for _, earlier := range i.earlierDefaults {
		if err := i.runWithResources(func(resources *expr.Resources) {
			earlier.isRefused = earlier.isRefused || i.addEarlierBatch(earlier, batch, resources) != nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// estimateEarlierRowBytes returns the most memory that hashEarlierDefaults needs for a row of batch.
func (i *Insert) estimateEarlierRowBytes(batch *format.Batch) (rowBytes int) {
	for _, earlier := range i.earlierDefaults {
		if supplied, err := i.convertEarlierBatch(earlier, batch); err == nil {
			rowBytes = max(rowBytes, earlier.layout.GetMinimumRowBytes(), i.estimateDefaultBytes(earlier.layout, supplied, batch.Block.RowCount))
		}
	}
	return rowBytes
}

func (i *Insert) convertEarlierBatch(earlier *earlierDefaults, batch *format.Batch) (supplied suppliedColumns, err error) {
	supplied = suppliedColumns{vectors: make([]column.Vector, len(earlier.columns)), missing: make([][]uint8, len(earlier.columns))}
	for index, target := range earlier.columns {
		fieldIndex := slices.IndexFunc(batch.Fields, func(field column.Field) bool { return field.Name == target.Name })
		if fieldIndex < 0 || !i.canSupply(target) {
			continue
		}
		vector, missing := batch.Block.Vectors[fieldIndex], getMissing(batch, fieldIndex)
		if missing != nil && !slices.Contains(missing, 0) {
			continue
		}
		if supplied.missing[index] = missing; missing != nil && !batch.Fields[fieldIndex].Type.Equal(target.Type) {
			supplied.vectors[index], err = i.convertSuppliedRows(batch, fieldIndex, target.Type)
		} else {
			supplied.vectors[index], err = i.convertVector(vector, batch.Fields[fieldIndex], target.Type, batch.NullsAreDefaults)
		}
		if err != nil {
			break
		}
	}
	return supplied, err
}

// convertSuppliedRows does not convert the placeholders of omitted values, which target can lack. Some row must have a value.
func (i *Insert) convertSuppliedRows(batch *format.Batch, fieldIndex int, target *column.Type) (column.Vector, error) {
	rows := listZeroRows(batch.Missing[fieldIndex])
	converted, err := i.convertVector(batch.Block.Vectors[fieldIndex].Gather(rows), batch.Fields[fieldIndex], target, batch.NullsAreDefaults)
	if err != nil {
		return nil, err
	}
	values, sourceRows := column.NewVector(target), make([]uint32, batch.Block.RowCount)
	column.AppendDefaults(values, target, 1)
	values.AppendRange(converted, 0, len(rows))
	for index, row := range rows {
		sourceRows[row] = uint32(index + 1)
	}
	return values.Gather(sourceRows), nil
}

func (i *Insert) addEarlierBatch(earlier *earlierDefaults, batch *format.Batch, resources *expr.Resources) error {
	supplied, err := i.convertEarlierBatch(earlier, batch)
	if err != nil {
		return err
	}
	block, err := earlier.layout.Complete(supplied.vectors, supplied.missing, batch.Block.RowCount, resources)
	if err != nil {
		return err
	}
	earlier.hasUserDefault = earlier.hasUserDefault || slices.ContainsFunc(earlier.layout.ListUserColumns(), supplied.hasOmittedValue)
	isListed := func(index int) bool { return i.canSupply(earlier.columns[index]) }
	earlier.values.addOmittedValues(earlier.columns, earlier.layout, isListed, supplied, block, &legacyBatches{})
	return nil
}

// listEarlierContents returns the identities that the insert would have had before each drop of a default that can vary.
func (i *Insert) listEarlierContents() (identities []identity) {
	for _, earlier := range i.earlierDefaults {
		if earlier.isRefused || !earlier.values.hasVaryingDefault && earlier.values.derived == nil {
			continue
		}
		values := *i.values
		values.volatile, values.derived, values.hasVaryingDefault = earlier.values.volatile, earlier.values.derived, earlier.values.hasVaryingDefault
		contents := i.listContentIdentities(&values, i.input.getSkippedValues())
		identities = append(identities, column.MapSlice(i.listScopes(&values, earlier.hasUserDefault), contents[len(contents)-1].applyScope)...)
	}
	return identities
}
