package column

// CapacityBytes returns the size of the allocation that holds the values.
func (v *Fixed[T]) CapacityBytes() int { return cap(v.Values) * v.Width() }
