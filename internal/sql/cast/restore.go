package cast

import (
	"bytes"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Narrow is the inverse of column.Widen(result, to, from). hasOtherValue is 1 for each row whose value that cannot have produced.
// The result for such a row is unspecified.
func Narrow(vector column.Vector, from, to *column.Type) (result column.Vector, hasOtherValue []uint8) {
	hasOtherValue = make([]uint8, vector.Len())
	if column.HasSameValues(to, from) {
		return vector, hasOtherValue
	}
	p, _ := planNullable(from, to, Lossless|Version3|Version4) // Each widening has an inverse.
	result = p.instantiate()(vector, hasOtherValue)
	restored, isExact := column.Widen(result, to, from)
	var expected, actual []byte
	for row := range hasOtherValue {
		if isExact {
			expected, actual = column.AppendSerialized(expected[:0], vector, row), column.AppendSerialized(actual[:0], restored, row)
		}
		hasOtherValue[row] = column.ToByte(!isExact || !bytes.Equal(expected, actual))
	}
	return result, hasOtherValue
}

// RestoreType is Narrow for the values of rows that were saved with the type to.
func RestoreType(vector column.Vector, from, to *column.Type) (column.Vector, error) {
	result, hasOtherValue := Narrow(vector, from, to)
	if row := bytes.IndexByte(hasOtherValue, 1); row >= 0 {
		return nil, errcode.New(errcode.CannotConvertType, "%w", &RowError{Row: row, Value: describeValue(vector, row, from), From: from, To: to})
	}
	return result, nil
}
