package layout

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// sampleRowCount is the number of rows on which EstimateDefaultBytes evaluates expressions.
const sampleRowCount = 16

// measureZeroValue returns the size of the default value of t. It does not allocate a FixedString.
func measureZeroValue(t *column.Type) (sizeBytes int) {
	if t.Kind == column.KindTuple {
		for _, element := range t.Elements {
			sizeBytes += measureZeroValue(element)
		}
		return sizeBytes
	}
	vector := column.NewVector(t)
	vector.AppendZeros(1)
	return vector.SizeBytes() + t.Length
}

func hasVariableSize(t *column.Type) bool { return t.Kind == column.KindString || len(t.Elements) > 0 }

// GetMinimumRowBytes returns the size of a complete row whose strings and arrays are empty.
func (l *Layout) GetMinimumRowBytes() int { return l.minimumRowBytes }

// EstimateDefaultBytes returns the bytes for each row that Complete allocates with the same arguments. The strings
// and arrays of an expression are measured on a sample of the rows.
func (l *Layout) EstimateDefaultBytes(supplied []column.Vector, missing [][]uint8, rowCount int, resources *expr.Resources) (rowBytes int) {
	var measured []int
	for index, vector := range supplied {
		switch {
		case vector != nil && (missing == nil || missing[index] == nil):
		case l.defaults[index] != nil && hasVariableSize(l.fields[index].Type) && rowCount > sampleRowCount:
			measured = append(measured, index)
		default:
			rowBytes += l.zeroBytes[index]
		}
	}
	if measured == nil {
		return rowBytes
	}
	rows := make([]uint32, sampleRowCount)
	for index := range rows {
		rows[index] = uint32(index * (rowCount - 1) / (sampleRowCount - 1))
	}
	supplied, missing = slices.Clone(supplied), slices.Clone(missing)
	for index, vector := range supplied {
		if vector != nil {
			supplied[index] = vector.Gather(rows)
		}
		if missing != nil && missing[index] != nil {
			missing[index] = column.GatherValues(nil, missing[index], rows)
		}
	}
	sample, err := l.Complete(supplied, missing, sampleRowCount, resources)
	if err != nil {
		return rowBytes // Complete reports it.
	}
	for _, index := range measured {
		values := column.NewVector(l.fields[index].Type) // Without the unused values of a dictionary.
		values.AppendRange(sample.Vectors[index], 0, sampleRowCount)
		rowBytes += values.SizeBytes() / sampleRowCount
	}
	return rowBytes
}
