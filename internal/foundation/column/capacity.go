package column

// CapacityBytes returns the size of the allocation that holds the values.
func (v *Fixed[T]) CapacityBytes() int { return cap(v.Values) * v.Width() }

// MeasureCapacity returns the size of the allocations of vector, which unlike SizeBytes includes unused capacity.
func MeasureCapacity(vector Vector) (sizeBytes int) {
	switch v := vector.(type) {
	case *Strings:
		return 4*cap(v.Offsets) + cap(v.Data)
	case *Dictionary:
		return 4*cap(v.Codes) + MeasureCapacity(v.Values)
	case *Nullable:
		return cap(v.Nulls) + MeasureCapacity(v.Values)
	case *Array:
		return 4*cap(v.Offsets) + MeasureCapacity(v.Elements)
	case *Tuple:
		for _, field := range v.Fields {
			sizeBytes += MeasureCapacity(field)
		}
		return sizeBytes
	default:
		return vector.(interface{ CapacityBytes() int }).CapacityBytes()
	}
}
