package layout

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// CanPartLackColumn reports whether the column id can have been added to the table after its creation.
func (l *Layout) CanPartLackColumn(id schema.ColumnID) bool {
	firstAddedID := l.table.Deduplication.FirstAddedColumnID
	return l.wasAddedInFormat1(id) || firstAddedID != 0 && id >= firstAddedID
}

// compileRecordedDefaults sets recordedDefaults.
func (l *Layout) compileRecordedDefaults() error {
	l.recordedDefaults = map[int]*Layout{}
	for index, c := range l.table.Columns {
		recorded := c.PartDefault
		if recorded == nil {
			continue
		}
		// The name differs from those of the inputs.
		target := schema.Column{ID: c.ID, Name: c.Name + " of older parts", Type: recorded.Type, Expression: recorded.Expression, FunctionVersion: recorded.FunctionVersion}
		compiled, err := Compile(&schema.Table{Database: l.table.Database, Columns: append(slices.Clip(recorded.Inputs), target), Deduplication: l.table.Deduplication})
		if err != nil {
			return err
		}
		l.recordedDefaults[index] = compiled
	}
	return nil
}

// ComputePartDefault is ComputeDefault for the column with the given index, and a block with all columns of the table.
func (l *Layout) ComputePartDefault(index int, block *column.Block, resources *expr.Resources) (column.Vector, error) {
	recorded := l.recordedDefaults[index]
	if recorded == nil {
		return l.computeAbsentColumn(l.partDefaults, index, block, resources)
	}
	target := l.table.Columns[index]
	inputs := &column.Block{RowCount: block.RowCount, Vectors: make([]column.Vector, len(recorded.fields))}
	for position, input := range target.PartDefault.Inputs {
		source := l.findColumn(input.ID)
		var err error
		if inputs.Vectors[position], err = cast.RestoreType(block.Vectors[source], l.fields[source].Type, input.Type); err != nil {
			return nil, fmt.Errorf("column %s of older parts: %w", target.Name, err)
		}
	}
	values, err := recorded.ComputePartDefault(len(recorded.fields)-1, inputs, resources)
	if err != nil {
		return nil, err
	}
	values, isExact := column.Widen(values, target.PartDefault.Type, target.Type)
	if !isExact {
		return nil, errcode.New(errcode.DecimalOverflow, "the default of column %s exceeds the precision of %s, and does not fit %s", target.Name, target.PartDefault.Type, target.Type)
	}
	return values, nil
}

// ListPartitionSources returns the columns that decide the partition of a row, also through defaults, and those whose bounds
// GetPartitionBounds derives from it.
func (l *Layout) ListPartitionSources() []schema.ColumnID {
	if l.partitionKey == nil {
		return nil
	}
	return l.listIDs(l.appendDefaultInputs(slices.Concat(l.partitionKey.UsedInputs(), l.calendarKey.columns)))
}

// ListOverflowSources returns the columns with which the TTL recognizes a stored default that has overflowed.
func (l *Layout) ListOverflowSources() (ids []schema.ColumnID) {
	if l.ttl != nil {
		for index := range l.ttl.checkedDefaults {
			ids = append(ids, l.listIDs(append([]int{index}, l.listInputs(index)...))...)
		}
	}
	return ids
}

// ListVaryingSources returns the columns of MarkVaryingColumns, and those that their expressions read.
func (l *Layout) ListVaryingSources() []schema.ColumnID {
	var indexes []int
	for index, canVary := range l.MarkVaryingColumns() {
		if canVary {
			indexes = append(indexes, index)
		}
	}
	return l.listIDs(l.appendDefaultInputs(indexes))
}

// appendDefaultInputs appends the columns that the defaults of indexes read, directly or not.
func (l *Layout) appendDefaultInputs(indexes []int) []int {
	for _, index := range slices.Backward(l.defaultOrder) {
		if slices.Contains(indexes, index) {
			indexes = append(indexes, l.listInputs(index)...)
		}
	}
	return indexes
}
