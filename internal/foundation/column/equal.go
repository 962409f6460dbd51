package column

import "bytes"

// HaveEqualBytes reports whether two vectors of one type and length have the same serialized value in each row.
func HaveEqualBytes(a, b Vector) bool {
	fixedA, isFixedA := a.(FixedWidth)
	if fixedB, isFixedB := b.(FixedWidth); isFixedA && isFixedB {
		return bytes.Equal(fixedA.Bytes(), fixedB.Bytes())
	}
	var valueA, valueB []byte
	for row := range a.Len() {
		valueA, valueB = AppendSerialized(valueA[:0], a, row), AppendSerialized(valueB[:0], b, row)
		if !bytes.Equal(valueA, valueB) {
			return false
		}
	}
	return true
}
