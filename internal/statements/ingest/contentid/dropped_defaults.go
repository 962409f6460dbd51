package contentid

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// earlierDefaults computes and hashes the defaults that the input would take with one of schema.Deduplication.EarlierColumns.
type earlierDefaults struct {
	columns   []schema.Column
	layout    *layout.Layout
	defaults  defaultsHasher
	isRefused bool // Those columns cannot have saved the input.
}

// prepareEarlierDefaults does nothing once no shard has an insert from before a drop within its window.
func (c *Identifier) prepareEarlierDefaults() {
	if c.input.Columns != nil || c.input.IsUnordered || c.input.Table.Deduplication.EarlierColumns == nil {
		return
	}
	if c.hasPassedFenceInShards() {
		return
	}
	for index, columns := range c.input.Table.Deduplication.EarlierColumns {
		table := &schema.Table{UUID: fmt.Sprint(c.input.Table.UUID, "/", index), Database: c.input.Table.Database, Columns: columns}
		// A column can have been dropped because this host cannot compile it.
		if tableLayout, err := layout.Get(table); err == nil {
			c.earlierDefaults = append(c.earlierDefaults, &earlierDefaults{columns: columns, layout: tableLayout})
		}
	}
}

// hashEarlierDefaults fails only for a lack of memory or time.
func (c *Identifier) hashEarlierDefaults(batch *format.Batch) error {
	for _, earlier := range c.earlierDefaults {
		if err := c.host.RunWithResources(func(resources *expr.Resources) {
			earlier.isRefused = earlier.isRefused || c.addEarlierBatch(earlier, batch, resources) != nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// EstimateRowBytes returns the most memory that AddBatch needs for a row of batch.
func (c *Identifier) EstimateRowBytes(batch *format.Batch) (rowBytes int) {
	for _, earlier := range c.earlierDefaults {
		if supplied, err := c.convertEarlierBatch(earlier, batch); err == nil {
			rowBytes = max(rowBytes, earlier.layout.GetMinimumRowBytes(), c.host.EstimateDefaultBytes(earlier.layout, supplied, batch.Block.RowCount))
		}
	}
	return rowBytes
}

func (c *Identifier) convertEarlierBatch(earlier *earlierDefaults, batch *format.Batch) (supplied insertid.SuppliedColumns, err error) {
	supplied = insertid.SuppliedColumns{Vectors: make([]column.Vector, len(earlier.columns)), Missing: make([][]uint8, len(earlier.columns))}
	for index, target := range earlier.columns {
		fieldIndex := slices.IndexFunc(batch.Fields, func(field column.Field) bool { return field.Name == target.Name })
		if fieldIndex < 0 || !c.input.CanSupply(target) {
			continue
		}
		vector, missing := batch.Block.Vectors[fieldIndex], insertid.GetMissing(batch, fieldIndex)
		if missing != nil && !slices.Contains(missing, 0) {
			continue
		}
		if supplied.Missing[index] = missing; missing != nil && !batch.Fields[fieldIndex].Type.Equal(target.Type) {
			supplied.Vectors[index], err = c.convertSuppliedRows(batch, fieldIndex, target.Type)
		} else {
			supplied.Vectors[index], err = c.host.ConvertVector(vector, batch.Fields[fieldIndex], target.Type, batch.NullsAreDefaults)
		}
		if err != nil {
			break
		}
	}
	return supplied, err
}

// convertSuppliedRows does not convert the placeholders of omitted values, which target can lack. Some row must have a value.
func (c *Identifier) convertSuppliedRows(batch *format.Batch, fieldIndex int, target *column.Type) (column.Vector, error) {
	rows := insertid.ListZeroRows(batch.Missing[fieldIndex])
	converted, err := c.host.ConvertVector(batch.Block.Vectors[fieldIndex].Gather(rows), batch.Fields[fieldIndex], target, batch.NullsAreDefaults)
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

func (c *Identifier) addEarlierBatch(earlier *earlierDefaults, batch *format.Batch, resources *expr.Resources) error {
	supplied, err := c.convertEarlierBatch(earlier, batch)
	if err != nil {
		return err
	}
	block, err := earlier.layout.Complete(supplied.Vectors, supplied.Missing, batch.Block.RowCount, resources)
	if err != nil {
		return err
	}
	isListed := func(index int) bool { return c.input.CanSupply(earlier.columns[index]) }
	earlier.defaults.recordUser(earlier.layout, supplied)
	earlier.defaults.addBatch(earlier.columns, earlier.layout, isListed, supplied, block, c.rowCount)
	return nil
}

// listEarlierContents returns the identities that the insert would have had before each drop of a default that can vary.
func (c *Identifier) listEarlierContents() (identities []insertid.Identity) {
	for _, earlier := range c.earlierDefaults {
		if earlier.isRefused || !earlier.defaults.hasVaryingDefault && earlier.defaults.derived == nil {
			continue
		}
		content := c.makeContentIdentity(c.hasher, &earlier.defaults, c.getSkippedValues())
		for _, scope := range c.listScopes(&earlier.defaults) {
			identities = append(identities, scope.apply(content))
		}
	}
	return identities
}
