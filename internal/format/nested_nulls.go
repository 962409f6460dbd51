package format

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// replaceNestedNulls gives the default of its type to each NULL field or element of a Parquet batch whose target is not nullable.
func replaceNestedNulls(batch *Batch, options ReaderOptions) {
	targets := options.newFieldIndex(slices.Concat(options.Fields, options.DroppedFields))
	for position, field := range batch.Fields {
		if !options.RejectNulls && len(field.Type.Elements) > 0 {
			index, _ := targets.find([]byte(field.Name), position)
			batch.Fields[position].Type, batch.Block.Vectors[position] = removeNullFlags(field.Type, batch.Block.Vectors[position], targets.fields[index].Type)
		}
	}
}

// removeNullFlags relies on the zero or empty value that parquetfile stores for a NULL. It keeps the flags unless that value
// converts to the default of target, and leaves them to the conversion: see Batch.NullsAreDefaults.
func removeNullFlags(t *column.Type, vector column.Vector, target *column.Type) (*column.Type, column.Vector) {
	result := *t
	switch v := vector.(type) {
	case *column.Nullable:
		isLocalMidnight := (t.Kind == column.KindDate || t.Kind == column.KindDate32) && (target.Kind == column.KindDateTime || target.Kind == column.KindDateTime64)
		if !target.Nullable && !isLocalMidnight && (t.Kind == column.KindString && target.Kind.IsString() || !t.Kind.IsString() && !target.Kind.IsString() && !target.Kind.IsEnum()) {
			return t.WithNullable(false), v.Values
		}
	case *column.Array:
		if t.Kind == target.Kind {
			elementType, elements := removeNullFlags(t.ElementType(), v.Elements, target.ElementType())
			if result.Elements, v.Elements = []*column.Type{elementType}, elements; t.Kind == column.KindMap {
				result.Elements = elementType.Elements
			}
		}
	case *column.Tuple:
		result.Elements = slices.Clone(t.Elements)
		for index := range t.Elements {
			if targetElement := findTargetField(t, index, target); targetElement != nil {
				result.Elements[index], v.Fields[index] = removeNullFlags(t.Elements[index], v.Fields[index], targetElement)
			}
		}
	}
	return &result, vector
}

// findTargetField returns the type in target to which the field of tuple with the given index converts, or nil.
func findTargetField(tuple *column.Type, index int, target *column.Type) *column.Type {
	if tuple.FieldNames != nil && target.FieldNames != nil {
		index = slices.Index(target.FieldNames, tuple.FieldNames[index])
	}
	if index < 0 || index >= len(target.Elements) {
		return nil
	}
	return target.Elements[index]
}
