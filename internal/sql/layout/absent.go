package layout

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// HasDate32 reports whether the default value of t contains a Date32.
func HasDate32(t *column.Type) bool {
	return !t.Nullable && (t.Kind == column.KindDate32 || t.Kind == column.KindTuple && slices.ContainsFunc(t.Elements, HasDate32))
}

// HasMinimumDateDefault reports whether a Date32 in c is 1900-01-01 where the whole column is absent: from a column list, a view or
// an older part. A field that the input omits is always 1970-01-01. Both are as in ClickHouse.
func HasMinimumDateDefault(c *schema.Column) bool {
	return c.FunctionVersion >= schema.FunctionVersion5 && c.Expression == "" && HasDate32(c.Type)
}

// NewAbsentValues returns rowCount values of the absent column c, which has no expression.
func NewAbsentValues(c *schema.Column, rowCount int) column.Vector {
	values := graph.NewDefaults(c.Type, rowCount)
	if HasMinimumDateDefault(c) {
		setMinimumDates(values, c.Type)
	}
	return values
}

func setMinimumDates(values column.Vector, t *column.Type) {
	switch v := values.(type) {
	case *column.Tuple:
		for index, field := range v.Fields {
			setMinimumDates(field, t.Elements[index])
		}
	case *column.Fixed[int32]:
		for row := 0; row < len(v.Values) && t.Kind == column.KindDate32; row++ {
			v.Values[row] = textvalue.MinDate32
		}
	}
}
