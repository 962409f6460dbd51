package scan

import (
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// mirroredComparisons has the comparisons that select an interval, and what each is with its operands swapped.
var mirroredComparisons = map[string]string{
	"equals": "equals", "less": "greater", "lessOrEquals": "greaterOrEquals", "greater": "less", "greaterOrEquals": "lessOrEquals",
}

// parseInterval returns the column that e compares with a constant, and the stored integers for which that is true. The interval is nil for
// any other condition. Most conditions of a dashboard have one, and ranges or the sort key decide it without a compiled program.
func (s *scanner) parseInterval(e sql.Expression) (columnIndex int, interval *cast.Limits) {
	call, isCall := e.(*sql.Function)
	if !isCall || mirroredComparisons[call.Name] == "" || len(call.Arguments) != 2 || call.Parameters != nil || call.Distinct {
		return -1, nil
	}
	name, operand := call.Name, call.Arguments[1]
	if columnIndex = s.findIdentifier(call.Arguments[0]); columnIndex < 0 {
		columnIndex, name, operand = s.findIdentifier(call.Arguments[1]), mirroredComparisons[name], call.Arguments[0]
	}
	if columnIndex < 0 {
		return -1, nil
	}
	value, isInteger := s.evaluateBound(operand, s.Columns[columnIndex].Type)
	if !isInteger {
		return -1, nil
	}
	// These limits are beyond every value of 64 bits.
	one, interval := column.NewInt128(1), &cast.Limits{Minimum: column.Int128{High: 1}.Negate(), Maximum: column.Int128{High: 1}}
	switch name {
	case "equals":
		interval.Minimum, interval.Maximum = value, value
	case "less":
		interval.Maximum = value.Sub(one)
	case "lessOrEquals":
		interval.Maximum = value
	case "greater":
		interval.Minimum = value.Add(one)
	default:
		interval.Minimum = value
	}
	return columnIndex, interval
}

func (s *scanner) findIdentifier(e sql.Expression) int {
	if identifier, isIdentifier := e.(*sql.Identifier); isIdentifier && len(identifier.Parts) == 1 {
		return s.findColumn(identifier.Parts[0])
	}
	return -1
}

// evaluateBound returns the value of e if it is constant, and its comparison with a column of type t is that of two integers.
func (s *scanner) evaluateBound(e sql.Expression, t *column.Type) (value column.Int128, isInteger bool) {
	isNumber := t.Kind.IsInteger()
	if t.Nullable || !isNumber && t.Kind != column.KindDateTime && t.Kind != column.KindDate {
		return value, false
	}
	operand := e
	if call, isCall := e.(*sql.Function); isCall && t.Kind == column.KindDateTime && call.Name == "toDateTime" && len(call.Arguments) == 1 && call.Parameters == nil {
		operand = call.Arguments[0] // The time macros of Grafana have this call, which keeps a number that is in range.
	}
	if literal, isLiteral := operand.(*sql.Literal); isLiteral {
		number, isUnsigned := literal.Value.(uint64)
		if isUnsigned && (isNumber || t.Kind == column.KindDateTime && number < 1<<32) {
			return column.Int128{Low: number}, true
		}
	}
	program, err := expr.Compile(e, s.fields, s.options)
	if err != nil { // The compilation of the whole condition reports it.
		return value, false
	}
	defer program.Release()
	constantType, constant := program.Type(), program.GetConstant()
	if constant == nil || constantType.Nullable || constantType.Kind != t.Kind && (!isNumber || !constantType.Kind.IsInteger()) {
		return value, false
	}
	return cast.GetInteger(constant, 0), true
}

// decideInterval returns the verdict of a condition with an interval for one of ranges.
func decideInterval(interval *cast.Limits, ranges *part.Ranges, index int) expr.Verdict {
	if ranges.Flags[index] != part.HasValue|part.HasBounds {
		return expr.Sometimes
	}
	minimum, maximum := cast.GetInteger(ranges.Minimum, index), cast.GetInteger(ranges.Maximum, index)
	switch {
	case maximum.Compare(interval.Minimum) < 0 || minimum.Compare(interval.Maximum) > 0:
		return expr.Never
	case interval.Contains(minimum) && interval.Contains(maximum):
		return expr.Always
	}
	return expr.Sometimes
}

// pruneByInterval applies the condition with the given index, which has an interval, to selected.
func (s *scanner) pruneByInterval(selected []selectedRange, index int, ranges part.Ranges) []selectedRange {
	kept := selected[:0]
	for _, r := range selected {
		switch decideInterval(s.conditions[index].interval, &ranges, r.index) {
		case expr.Always:
			kept = append(kept, selectedRange{r.index, r.undecided &^ (1 << index)})
		case expr.Sometimes:
			kept = append(kept, r)
		case expr.Never:
		}
	}
	return kept
}

// selectOverlapping is selectAll for ranges, without those of a date or a time that are outside limits.
func selectOverlapping(limits *cast.Limits, ranges part.Ranges, undecided conditionSet) []selectedRange {
	switch ranges.Minimum.(type) {
	case *column.Fixed[uint16]:
		return selectOverlappingValues[uint16](limits, ranges, undecided)
	case *column.Fixed[uint32]:
		return selectOverlappingValues[uint32](limits, ranges, undecided)
	}
	return selectAll(len(ranges.Flags), undecided)
}

func selectOverlappingValues[T uint16 | uint32](limits *cast.Limits, ranges part.Ranges, undecided conditionSet) (selected []selectedRange) {
	if limits = limits.Intersect(cast.NewLimits(0, math.MaxUint32)); limits.Minimum.Compare(limits.Maximum) > 0 {
		return nil
	}
	minimums, maximums := column.GetValues[T](ranges.Minimum), column.GetValues[T](ranges.Maximum)
	lowest, highest := limits.Minimum.Low, limits.Maximum.Low
	for index, flags := range ranges.Flags {
		if flags != part.HasValue|part.HasBounds || uint64(maximums[index]) >= lowest && uint64(minimums[index]) <= highest {
			selected = append(selected, selectedRange{index, undecided})
		}
	}
	return selected
}
