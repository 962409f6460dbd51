package hashtable

// Grow extends values to length. The new elements are zero unless values has been truncated. Unlike append,
// it doubles the capacity of a large slice too, which copies each element twice instead of five times.
func Grow[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:max(length, len(values))]
	}
	return append(make([]T, 0, max(length, 2*cap(values))), values...)[:length]
}
