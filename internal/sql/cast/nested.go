package cast

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// planNullable plans a conversion between any types.
func planNullable(from, to *column.Type, mode Mode) (plan, bool) {
	values, ok := planValues(from.Base(), to.Base(), mode)
	if !ok {
		return plan{}, false
	}
	replacesFailures := values.canFail && mode&DefaultOnFailure != 0
	if from.Nullable == to.Nullable && (values.newStep == nil || !from.Nullable && !replacesFailures) {
		return values, true
	}
	newStep := func() step {
		c := &nullableConverter{convert: values.instantiate(), to: to, replacesFailures: mode&DefaultOnFailure != 0, replacesNulls: mode&nullsAreDefaults != 0}
		return c.run
	}
	return plan{newStep: newStep, canFail: mode&DefaultOnFailure == 0 && (values.canFail || from.Nullable && !to.Nullable)}, true
}

// nullableConverter applies the rules for NULLs and failures around the conversion of the values.
type nullableConverter struct {
	convert          step
	to               *column.Type
	replacesFailures bool
	replacesNulls    bool
	marks            []uint8
}

func (c *nullableConverter) run(source column.Vector, failed []uint8) column.Vector {
	var nulls []uint8
	if nullable, ok := source.(*column.Nullable); ok {
		source, nulls = nullable.Values, nullable.Nulls
	}
	c.marks = resetMarks(c.marks, source.Len())
	values := c.convert(source, c.marks)
	if !c.replacesFailures && failed != nil {
		for row, mark := range c.marks {
			if nulls != nil && nulls[row] != 0 {
				mark = column.ToByte(!c.to.Nullable && !c.replacesNulls)
			}
			failed[row] |= mark
		}
	}
	for row, isNull := range nulls {
		c.marks[row] |= isNull
	}
	if c.to.Nullable {
		return &column.Nullable{Nulls: c.marks, Values: values}
	}
	if !c.replacesFailures && !c.replacesNulls || bytes.IndexByte(c.marks, 1) < 0 {
		return values
	}
	result := column.NewVector(c.to)
	for row, mark := range c.marks {
		if mark != 0 {
			column.AppendDefaults(result, c.to, 1)
		} else {
			result.AppendRange(values, row, row+1)
		}
	}
	return result
}

func planNested(from, to *column.Type, mode Mode) (plan, bool) {
	if from.Kind == column.KindTuple && to.Kind == column.KindTuple {
		return planTuple(from, to, mode)
	}
	hasElements := func(t *column.Type) bool { return t.Kind == column.KindArray || t.Kind == column.KindMap }
	if !hasElements(from) || !hasElements(to) {
		return plan{}, false
	}
	elements, ok := planNullable(from.ElementType(), to.ElementType(), mode)
	if !ok || elements.newStep == nil {
		return plan{}, ok
	}
	return plan{canFail: elements.canFail, newStep: func() step { return newArrayStep(elements.newStep()) }}, true
}

func newArrayStep(convert step) step {
	var marks []uint8
	var offsets []uint32
	return func(source column.Vector, failed []uint8) column.Vector {
		array := source.(*column.Array)
		offsets = offsets[:0]
		for _, offset := range array.Offsets {
			offsets = append(offsets, offset-array.Offsets[0])
		}
		elements := array.UsedElements()
		marks = resetMarks(marks, elements.Len())
		result := &column.Array{Offsets: offsets, Elements: convert(elements, marks)}
		for row := range failed {
			failed[row] |= column.ToByte(bytes.IndexByte(marks[offsets[row]:offsets[row+1]], 1) >= 0)
		}
		return result
	}
}

// planTuple converts field by field: by name if both tuples have the same names, and else by position.
func planTuple(from, to *column.Type, mode Mode) (plan, bool) {
	if len(from.Elements) != len(to.Elements) {
		return plan{}, false
	}
	fields, sources := make([]plan, len(to.Elements)), make([]int, len(to.Elements))
	var result plan
	for index, element := range to.Elements {
		sources[index] = index
		if from.FieldNames != nil && to.FieldNames != nil {
			if sources[index] = slices.Index(from.FieldNames, to.FieldNames[index]); sources[index] < 0 {
				return plan{}, false
			}
		}
		var ok bool
		if fields[index], ok = planNullable(from.Elements[sources[index]], element, mode); !ok {
			return plan{}, false
		}
		result.canFail = result.canFail || fields[index].canFail
	}
	if slices.IsSorted(sources) && !slices.ContainsFunc(fields, func(p plan) bool { return p.newStep != nil }) {
		return result, true
	}
	result.newStep = func() step {
		steps := make([]step, len(fields))
		for index, field := range fields {
			steps[index] = field.instantiate()
		}
		return func(source column.Vector, failed []uint8) column.Vector {
			tuple := &column.Tuple{Fields: make([]column.Vector, len(steps))}
			for index, convert := range steps {
				tuple.Fields[index] = convert(source.(*column.Tuple).Fields[sources[index]], failed)
			}
			return tuple
		}
	}
	return result, true
}
