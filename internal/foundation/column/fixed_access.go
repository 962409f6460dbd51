package column

import "slices"

// GetValues returns the values of a *Fixed[T].
func GetValues[T Scalar](vector Vector) []T { return vector.(*Fixed[T]).Values }

// Resize sets the row count of a reused buffer and returns its values, whose content is unspecified.
func (v *Fixed[T]) Resize(rowCount int) []T {
	v.Values = slices.Grow(v.Values[:0], rowCount)[:rowCount]
	return v.Values
}

// ToByte returns 1 for true and 0 for false. It compiles without a branch.
func ToByte(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}
