package format

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// targetIndex finds the columns that a column of Native or Parquet input can fill, including dropped ones.
type targetIndex struct {
	current, dropped fieldIndex
}

func (o *ReaderOptions) newTargetIndex() *targetIndex {
	return &targetIndex{current: o.newFieldIndex(o.Fields), dropped: fieldIndex{fields: o.DroppedFields}}
}

// findTargets returns the column with name, or else the columns with names such as name.field.
func (x *targetIndex) findTargets(name string, expectedIndex int) (targets []column.Field, isParent bool) {
	for _, names := range []*fieldIndex{&x.current, &x.dropped} {
		if index, _ := names.find([]byte(name), expectedIndex); index != unknownField {
			return names.fields[index : index+1], false
		}
		prefix := foldName(name) + "."
		for _, field := range names.fields {
			if strings.Contains(field.Name, ".") && strings.HasPrefix(foldName(field.Name), prefix) {
				targets = append(targets, field)
			}
		}
		if targets != nil {
			return targets, true
		}
	}
	return nil, false
}

// hasTupleFields reports whether field is a tuple, or an array of those at any depth.
func hasTupleFields(field column.Field) bool { return isFlattened(unwrapArrays(field.Type)) }

func unwrapArrays(t *column.Type) *column.Type {
	for t.Kind == column.KindArray {
		t = t.Elements[0]
	}
	return t
}

// checkMaps refuses a map "a" if the insert has columns such as "a.b" instead of "a". Skipping it would give them defaults.
func (o *ReaderOptions) checkMaps(fields []column.Field) error {
	x := targetIndex{current: o.newFieldIndex(o.Fields)}
	for index, field := range fields {
		if unwrapArrays(field.Type).Kind != column.KindMap {
			continue
		}
		if targets, isParent := x.findTargets(field.Name, index); isParent {
			for _, target := range targets {
				if !slices.ContainsFunc(fields, func(other column.Field) bool { return other.Name == target.Name }) {
					return fmt.Errorf("the map %.64q cannot fill column %s; send a structure, or a column for each key", field.Name, target.Name)
				}
			}
		}
	}
	return nil
}

// appendTupleFields appends to result the fields of the tuples in fields, at any depth of tuples and arrays.
func appendTupleFields(result, fields []column.Field) []column.Field {
	for _, field := range fields {
		if hasTupleFields(field) {
			children := listTupleFields(field.Name+".", unwrapArrays(field.Type))
			result = appendTupleFields(append(result, children...), children)
		}
	}
	return result
}

// checkSkippedName refuses an unknown name that x has. x indexes the result of appendTupleFields.
func (x *fieldIndex) checkSkippedName(name []byte) error {
	if index, _ := x.find(name, 0); index != unknownField {
		return fmt.Errorf("%.64q is a field of a Tuple column or of an array of tuples; send the whole column", name)
	}
	return nil
}

// expandTuples replaces each tuple "a" by its fields if the insert has columns such as "a.b" instead of "a".
func (x *targetIndex) expandTuples(fields []column.Field, vectors []column.Vector) (expandedFields []column.Field, expandedVectors []column.Vector) {
	if !slices.ContainsFunc(fields, hasTupleFields) {
		return fields, vectors
	}
	for index, field := range fields {
		children, childVectors := fields[index:index+1], vectors[index:index+1]
		if _, isParent := x.findTargets(field.Name, index); isParent && hasTupleFields(field) {
			children, childVectors = x.expandTuples(splitTuple(field, vectors[index]))
		}
		expandedFields, expandedVectors = append(expandedFields, children...), append(expandedVectors, childVectors...)
	}
	return expandedFields, expandedVectors
}

// splitTuple returns the fields of a tuple. An array of tuples gives an array for each field.
func splitTuple(field column.Field, vector column.Vector) ([]column.Field, []column.Vector) {
	array, isArray := vector.(*column.Array)
	if !isArray {
		return listTupleFields(field.Name+".", field.Type), slices.Clone(vector.(*column.Tuple).Fields)
	}
	fields, vectors := splitTuple(column.Field{Name: field.Name, Type: field.Type.Elements[0]}, array.Elements)
	for index := range fields {
		fields[index].Type, vectors[index] = column.ArrayOf(fields[index].Type), &column.Array{Offsets: slices.Clip(array.Offsets), Elements: vectors[index]}
	}
	return fields, vectors
}
