package column

// These functions predict the size of a copy before it is made. It can far exceed the SizeBytes of its source, because
// a copy expands dictionaries and repeated rows.

// shortValueBytes is the size up to which every row of a dictionary counts as its largest value.
const shortValueBytes = 64

// MeasureExpanded returns an upper bound of the size of copies of vectors.
func MeasureExpanded(vectors ...Vector) (sizeBytes int) {
	for _, vector := range vectors {
		sizeBytes += MeasureRange(vector, 0, vector.Len())
	}
	return sizeBytes
}

// MeasureRange returns an upper bound of the size of a copy of rows [start, end).
func MeasureRange(vector Vector, start, end int) (sizeBytes int) {
	rowCount := end - start
	switch v := vector.(type) {
	case *Strings:
		return 4*rowCount + int(v.Offsets[end]-v.Offsets[start])
	case *Dictionary:
		if v.Values.Len() < rowCount {
			if largest := MeasureLargestValue(v.Values); largest <= shortValueBytes {
				return rowCount * largest
			}
		}
		return MeasureRows(v.Values, v.Codes[start:end])
	case *Repeated:
		return MeasureRows(v.Values, v.Rows[start:end])
	case *Nullable:
		return rowCount + MeasureRange(v.Values, start, end)
	case *Array:
		return 4*rowCount + MeasureRange(v.Elements, int(v.Offsets[start]), int(v.Offsets[end]))
	case *Tuple:
		for _, field := range v.Fields {
			sizeBytes += MeasureRange(field, start, end)
		}
		return sizeBytes
	default:
		return rowCount * vector.(FixedWidth).Width()
	}
}

// MeasureRows is MeasureRange for the given rows, which can repeat.
func MeasureRows(vector Vector, rows []uint32) (sizeBytes int) {
	switch v := vector.(type) {
	case *Strings:
		return 4*len(rows) + sumLengths(v.Offsets, rows)
	case FixedWidth:
		return len(rows) * v.Width()
	}
	rowBytes := 0
	for index, row := range rows {
		if index == 0 || row != rows[index-1] {
			rowBytes = MeasureRange(vector, int(row), int(row)+1)
		}
		sizeBytes += rowBytes
	}
	return sizeBytes
}

// MeasureDefault returns the size of the default value of t, and whether every value has that size.
func MeasureDefault(t *Type) (sizeBytes int, isFixed bool) {
	sizeBytes, isFixed = int(ToByte(t.Nullable)), true
	switch t.Kind {
	case KindString, KindArray, KindMap:
		return sizeBytes + 4, false
	case KindFixedString:
		return sizeBytes + 4 + t.Length, true
	case KindIPv6:
		return sizeBytes + 4 + 16, true
	case KindTuple:
		for _, element := range t.Elements {
			elementBytes, isElementFixed := MeasureDefault(element)
			sizeBytes, isFixed = sizeBytes+elementBytes, isFixed && isElementFixed
		}
		return sizeBytes, isFixed
	}
	return MeasureLargestValue(NewVector(t)), true
}
