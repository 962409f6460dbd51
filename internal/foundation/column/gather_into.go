package column

// GatherInto is source.Gather(rows). For the common vectors it reuses buffer, an earlier result or nil.
func GatherInto(buffer, source Vector, rows []uint32) Vector {
	switch v := source.(type) {
	case *Fixed[uint8]:
		return gatherFixed(buffer, v, rows)
	case *Fixed[uint16]:
		return gatherFixed(buffer, v, rows)
	case *Fixed[uint32]:
		return gatherFixed(buffer, v, rows)
	case *Fixed[uint64]:
		return gatherFixed(buffer, v, rows)
	case *Fixed[int64]:
		return gatherFixed(buffer, v, rows)
	case *Dictionary:
		result, ok := buffer.(*Dictionary)
		if !ok {
			result = &Dictionary{}
		}
		result.Codes, result.Values = GatherValues(result.Codes, v.Codes, rows), v.Values
		return result
	}
	return source.Gather(rows)
}

func gatherFixed[T Scalar](buffer Vector, source *Fixed[T], rows []uint32) Vector {
	result, ok := buffer.(*Fixed[T])
	if !ok {
		result = &Fixed[T]{}
	}
	result.Values = GatherValues(result.Values, source.Values, rows)
	return result
}

// GatherView is source.Gather(rows), but its result is read-only and can share the memory of both arguments.
func GatherView(source Vector, rows []uint32) Vector {
	if len(rows) == 1 {
		return source.Slice(int(rows[0]), int(rows[0])+1)
	}
	if values, ok := source.(*Strings); ok {
		return &Dictionary{Codes: rows, Values: values}
	}
	return source.Gather(rows)
}
