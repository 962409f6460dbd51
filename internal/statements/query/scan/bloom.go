package scan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// maximumProbedValues bounds the reads of a filter in one segment. With more values, most granules match by chance.
const maximumProbedValues = 128

// probe says that a condition is true only for a row in which a component of a column has a value with one of hashes.
type probe struct {
	columnIndex int
	component   schema.FilterComponent
	hashes      []uint64
}

// listProbes returns the probes that e implies, for the columns that have a bloom filter.
func (s *scanner) listProbes(e sql.Expression) []probe {
	call, isCall := e.(*sql.Function)
	if !isCall || len(call.Arguments) != 2 || s.IgnoresIndexes || s.Snapshot == nil || len(s.Snapshot.Table.Indexes) == 0 {
		return nil
	}
	left, right := call.Arguments[0], call.Arguments[1]
	switch inner, _ := left.(*sql.Function); call.Name {
	case "equals":
		return append(s.listEqualityProbes(left, right), s.listEqualityProbes(right, left)...)
	case "in":
		return s.newProbe(left, false, schema.FilterValues, s.evaluateList(right))
	case "mapContains", "mapContainsKey":
		return s.newProbe(left, true, schema.FilterMapKeys, s.evaluateValue(right))
	case "has", "hasAny":
		evaluate := s.evaluateValue
		if call.Name == "hasAny" {
			evaluate = s.evaluateList
		}
		if inner != nil && len(inner.Arguments) == 1 && schema.MapComponents[inner.Name] != schema.FilterValues {
			return s.newProbe(inner.Arguments[0], true, schema.MapComponents[inner.Name], evaluate(right))
		}
		return s.newProbe(left, true, schema.FilterValues, evaluate(right))
	}
	return nil
}

func (s *scanner) listEqualityProbes(operand, value sql.Expression) []probe {
	element, isCall := operand.(*sql.Function)
	if !isCall || element.Name != "arrayElement" || len(element.Arguments) != 2 {
		return s.newProbe(operand, false, schema.FilterValues, s.evaluateValue(value))
	}
	// A missing key gives the empty string, so only another one proves an entry.
	index, values := s.findIdentifier(element.Arguments[0]), s.evaluateValue(value)
	if index < 0 || s.fields[index].Type.Kind != column.KindMap || s.fields[index].Type.Elements[1].Kind != column.KindString || values == nil ||
		values[0].t.Kind != column.KindString || values[0].t.Nullable || len(values[0].vector.(column.StringVector).Get(0)) == 0 {
		return nil
	}
	return append(s.newProbe(element.Arguments[0], true, schema.FilterMapValues, values),
		s.newProbe(element.Arguments[0], true, schema.FilterMapKeys, s.evaluateValue(element.Arguments[1]))...)
}

// constantValues is some values of one type.
type constantValues struct {
	t      *column.Type
	vector column.Vector
}

// evaluateValue returns the value of e, or nil if it is not constant.
func (s *scanner) evaluateValue(e sql.Expression) []constantValues {
	program, err := expr.Compile(e, s.fields, s.options)
	if err != nil { // The compilation of the whole condition reports it.
		return nil
	}
	defer program.Release()
	if constant := program.GetConstant(); constant != nil {
		return []constantValues{{program.Type(), column.Repeat(constant, 0, 1)}}
	}
	return nil
}

// evaluateList is evaluateValue with the elements in place of a tuple or an array.
func (s *scanner) evaluateList(e sql.Expression) (list []constantValues) {
	whole := s.evaluateValue(e)
	if whole == nil {
		return nil
	}
	switch vector := whole[0].vector.(type) {
	case *column.Array:
		return []constantValues{{whole[0].t.ElementType(), vector.UsedElements()}}
	case *column.Tuple:
		for index, field := range vector.Fields {
			list = append(list, constantValues{whole[0].t.Elements[index], field})
		}
		return list
	}
	return whole
}

// newProbe returns the probe for operand, if that is a filtered column, and an array or a map exactly if isContainer. It returns
// none unless the conversion of each of constants gives the only value that can equal it.
func (s *scanner) newProbe(operand sql.Expression, isContainer bool, component schema.FilterComponent, constants []constantValues) []probe {
	result := probe{columnIndex: s.findIdentifier(operand), component: component}
	if result.columnIndex < 0 || constants == nil || !s.Snapshot.Table.HasFilter(s.Columns[result.columnIndex].ID) {
		return nil
	}
	columnType := s.Columns[result.columnIndex].Type
	t := component.GetValueType(columnType)
	if t == nil || isContainer != (len(columnType.Elements) > 0) {
		return nil
	}
	for _, values := range constants {
		isText := values.t.Kind == column.KindString && !t.Kind.IsInteger() && !t.Kind.IsTemporal()
		if values.t.Nullable || len(result.hashes)+values.vector.Len() > maximumProbedValues ||
			!isText && !values.t.Equal(t) && (!values.t.Kind.IsInteger() || !t.Kind.IsInteger()) {
			return nil
		}
		converted, err := cast.Convert(values.vector, values.t, t)
		if err != nil {
			return nil
		}
		for row := range converted.Len() {
			result.hashes = append(result.hashes, part.HashFilterValue(converted, row))
		}
	}
	return []probe{result}
}

// applyProbes removes from selected the granules that the bloom filters of segment exclude.
func (s *scanner) applyProbes(segment *part.Segment, selected []selectedRange) ([]selectedRange, error) {
	for _, p := range s.probes {
		if len(selected) == 0 {
			break
		}
		source := s.Columns[p.columnIndex]
		canMatch, err := segment.ProbeFilter(schema.FilterKey{ColumnID: source.ID, Component: p.component}, source.Type, p.hashes)
		if err != nil {
			return nil, err
		}
		selected = slices.DeleteFunc(selected, func(r selectedRange) bool { return canMatch != nil && !canMatch[r.index] })
	}
	return selected, nil
}
