package part

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// A part keeps the type with which it was written. After MODIFY COLUMN, each read converts its values and ranges until a merge replaces it.

// locateColumn returns the position of target in segment. A column that needs a conversion has no storedIndex, so that no
// caller uses its blocks directly.
func locateColumn(segment *Segment, target *schema.Column) (storedPosition, error) {
	position := storedPosition{storedSchema: segment.schema, storedIndex: -1}
	index, isStored := segment.schema.indexByID[target.ID]
	if !isStored {
		return position, nil
	}
	switch stored := &segment.schema.columns[index]; {
	case hasStoredValues(stored.Type, target.Type):
		position.storedIndex = index
	case column.CanWiden(stored.Type, target.Type):
		position.narrowColumn = stored
	default: // --abandon-ddl has given up the statement.
		return position, errcode.New(errcode.TypeMismatch, "part %s stores column %s as %s, expected %s; give the column that type with MODIFY COLUMN",
			segment.path, target.Name, stored.Type, target.Type)
	}
	return position, nil
}

// hasStoredValues reports whether a vector of storedType is one of t. The name of a type omits the time zone of a session.
func hasStoredValues(storedType, t *column.Type) bool {
	return storedType.Equal(t) || column.HasSameValues(storedType, t) || storedType.String() == t.String()
}

// readWidened returns the selected rows of a column with a narrowColumn. They are valid until the next call for c.
func (c *columnReader) readWidened(segment *Segment, granule int, selection codec.Selection) (column.Vector, error) {
	if c.narrowReader == nil || !c.narrowReader.table.Columns[0].Type.Equal(c.narrowColumn.Type) {
		c.narrowReader = NewReader(&schema.Table{Columns: []schema.Column{*c.narrowColumn}}, nil)
	}
	values, err := c.narrowReader.ReadRows(segment, granule, c.ID, selection.Rows)
	if err != nil {
		return nil, err
	}
	if selection.Rows == nil {
		values = values.Slice(selection.Start, selection.End)
	}
	values, isExact := column.Widen(values, c.narrowColumn.Type, c.Type)
	if !isExact {
		return nil, errcode.NewPermanent(errcode.DecimalOverflow, "part %s has a value of column %s that exceeds the precision of %s and does not fit %s; "+
			"give the column a higher precision with MODIFY COLUMN", segment.path, c.Name, c.narrowColumn.Type, c.Type)
	}
	return values, nil
}

// appendStored appends the ranges of a column of storedType that appendOwn adds to a list, as ranges of the type t.
func (l *rangeList) appendStored(storedType, t *column.Type, appendOwn func(*rangeList) error) error {
	if hasStoredValues(storedType, t) {
		return appendOwn(l)
	}
	var own rangeList
	if err := appendOwn(&own); err != nil {
		return err
	}
	var minimum, maximum column.Vector
	hasMinimum, hasMaximum := false, false
	if own.Minimum != nil && column.CanWiden(storedType, t) && storedType.Kind.IsEnum() == t.Kind.IsEnum() { // Names have another order than numbers.
		minimum, hasMinimum = column.Widen(own.Minimum, storedType.Base(), t.Base())
		maximum, hasMaximum = column.Widen(own.Maximum, storedType.Base(), t.Base())
	}
	for row, flags := range own.Flags {
		if flags&HasBounds == 0 || !hasMinimum || !hasMaximum {
			l.appendWithoutBounds(flags &^ HasBounds)
			continue
		}
		l.appendFlags(flags, t)
		l.Minimum.AppendRange(minimum, row, row+1)
		l.Maximum.AppendRange(maximum, row, row+1)
	}
	return nil
}
