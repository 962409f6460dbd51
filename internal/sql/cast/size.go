package cast

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// scalarTextBytes covers the literal of a number, a time, a UUID or an address, with its separator.
	scalarTextBytes = 48
	// escapeFactor is the length of an escaped character.
	escapeFactor = 2
)

// EstimateResultBytes returns about the most memory that the conversion of vector allocates. Padding, the names of an enum
// and the expansion of a dictionary can make that far larger than vector.
func EstimateResultBytes(vector column.Vector, from, to *column.Type) (sizeBytes int) {
	if from.Equal(to) || from.Base().Equal(to.Base()) {
		return 0
	}
	if nullable, ok := vector.(*column.Nullable); ok {
		vector = nullable.Values
	}
	if array, ok := vector.(*column.Array); ok && (to.Kind == column.KindArray || to.Kind == column.KindMap) {
		return 4*array.Len() + EstimateResultBytes(array.UsedElements(), from.ElementType(), to.ElementType())
	}
	if tuple, ok := vector.(*column.Tuple); ok && to.Kind == column.KindTuple && len(to.Elements) == len(from.Elements) {
		for index, element := range to.Elements {
			if from.FieldNames != nil && to.FieldNames != nil {
				index = max(slices.Index(from.FieldNames, to.FieldNames[index]), 0)
			}
			sizeBytes += EstimateResultBytes(tuple.Fields[index], from.Elements[index], element)
		}
		return sizeBytes
	}
	rowBytes, isFixed := column.MeasureDefault(to)
	if isFixed {
		return vector.Len() * rowBytes
	}
	if from.Kind.IsString() { // An element of a container takes at least two characters.
		return vector.Len()*rowBytes + column.MeasureExpanded(vector)*(1+measureLargestElement(to)/2)
	}
	return vector.Len()*rowBytes + estimateTextBytes(vector, from)
}

// measureLargestElement returns the largest default among the elements of the arrays and maps in t.
func measureLargestElement(t *column.Type) (sizeBytes int) {
	if t.Kind == column.KindArray || t.Kind == column.KindMap {
		sizeBytes, _ = column.MeasureDefault(t.ElementType())
	}
	for _, element := range t.Elements {
		sizeBytes = max(sizeBytes, measureLargestElement(element))
	}
	return sizeBytes
}

func estimateTextBytes(vector column.Vector, t *column.Type) (sizeBytes int) {
	switch v := vector.(type) {
	case *column.Nullable:
		return estimateTextBytes(v.Values, t)
	case *column.Array:
		return 4*v.Len() + estimateTextBytes(v.UsedElements(), t.ElementType())
	case *column.Tuple:
		for index, field := range v.Fields {
			sizeBytes += estimateTextBytes(field, t.Elements[index])
		}
		return 4*v.Len() + sizeBytes
	case column.StringVector:
		return escapeFactor * column.MeasureExpanded(v)
	}
	rowBytes := scalarTextBytes
	for _, member := range t.EnumValues {
		rowBytes = max(rowBytes, escapeFactor*len(member.Name))
	}
	return vector.Len() * rowBytes
}
