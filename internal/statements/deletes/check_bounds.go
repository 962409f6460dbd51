package deletes

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// An expression such as lower(text) fails only for a value so large that it exceeds the limits of a row. The index of a segment
// bounds its strings, so the check need not read them.

// isSegmentSafe reports whether the index of segment proves that no expression of the check fails for any of its rows.
func (c *fileChecker) isSegmentSafe(segment *part.Segment) bool {
	defaults, hasLayout := c.defaults.(*layout.Layout)
	return hasLayout && c.expiry == nil && !slices.ContainsFunc(c.conditions, func(condition part.RowCondition) bool {
		switch condition := condition.(type) {
		case *Condition:
			inputBytes, isBounded := c.measureInputs(segment, condition.columnIDs)
			return !isBounded || !condition.filter.IsSafeForStoredRows(inputBytes)
		case columnRead:
			inputBytes, isBounded := c.measureInputs(segment, defaults.GetDependencies(condition.id))
			return !isBounded || !defaults.IsDefaultSafe(condition.id, inputBytes)
		}
		return true
	})
}

// measureInputs returns a bound on each value of columnIDs whose type has no fixed size. A column that segment lacks has none,
// because its default is a further expression.
func (c *fileChecker) measureInputs(segment *part.Segment, columnIDs []schema.ColumnID) (inputBytes int, isBounded bool) {
	for _, id := range columnIDs {
		if _, isFixedSize := column.MeasureDefault(c.table.FindColumnByID(id).Type); isFixedSize && segment.HasColumn(id) {
			continue
		}
		stringBytes, isBounded := segment.GetMaximumStringBytes(id)
		if !isBounded {
			return 0, false
		}
		inputBytes = max(inputBytes, stringBytes)
	}
	return inputBytes, true
}
