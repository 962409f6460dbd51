package scan

import (
	"cmp"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// maximumConditionCount is what a conditionSet holds. Further operands are part of the last condition.
const maximumConditionCount = 63

// condition is one operand of the AND of the filter.
type condition struct {
	expression sql.Expression
	// interval, if not nil, holds the values of the only input for which the condition is true. It is then compiled on first use.
	interval   *cast.Limits
	getProgram func() (*expr.Program, error)
	describe   func() string // See describeCondition.
	inputs     []int         // Indexes of Request.Columns.
	reads      []columnRead  // For each of inputs.
	// isSimple says that the condition cannot fail and reads no long strings, so it can be evaluated earlier
	// than it is written.
	isSimple bool
	// isStringTest says that the condition depends on one string only, and can be evaluated on strings of other rows.
	isStringTest bool
	usesTime     bool
}

func (s *scanner) compileConditions() error {
	if s.Filter == nil {
		return nil
	}
	operands := plan.SplitConjunction(s.Filter)
	if last := maximumConditionCount - 1; len(operands) > maximumConditionCount {
		operands = append(operands[:last:last], plan.JoinConjunction(operands[last:]))
	}
	for _, operand := range operands {
		c, err := s.newCondition(operand)
		if err != nil {
			return err
		}
		c.describe = sync.OnceValue(func() string { return s.describeCondition(&c) })
		s.conditions, s.probes = append(s.conditions, c), append(s.probes, s.listProbes(operand)...)
	}
	slices.SortStableFunc(s.conditions, func(a, b condition) int { return compareTrueFirst(a.isSimple, b.isSimple) })
	// Tables are usually partitioned by time, and a partition that one condition excludes needs no statistics
	// of the columns of the others.
	for index, c := range s.conditions {
		if s.pruneOrder = append(s.pruneOrder, index); (c.isSimple || c.usesTime) && len(c.inputs) == 1 && !s.fields[c.inputs[0]].Type.Kind.IsString() {
			s.fileConditions |= 1 << index
		}
	}
	slices.SortStableFunc(s.pruneOrder, func(a, b int) int { return compareTrueFirst(s.conditions[a].usesTime, s.conditions[b].usesTime) })
	s.keyIntervals = s.listKeyIntervals()
	return nil
}

func (s *scanner) newCondition(operand sql.Expression) (condition, error) {
	c := condition{expression: operand, getProgram: sync.OnceValues(func() (*expr.Program, error) { return expr.CompileFilter(operand, s.fields, s.options) })}
	if index, interval := s.parseInterval(operand); interval != nil {
		c.interval, c.inputs, c.isSimple, c.usesTime = interval, []int{index}, true, s.fields[index].Type.Kind.IsTemporal()
		return c, nil
	}
	program, err := c.getProgram()
	if err != nil {
		return c, err
	}
	c.inputs, c.isSimple = program.UsedInputs(), isComparison(operand, s.findColumn)
	for _, index := range c.inputs {
		t := s.fields[index].Type
		c.isSimple = c.isSimple && (t.Kind != column.KindString || t.LowCardinality) && len(t.Elements) == 0
		c.isStringTest = len(c.inputs) == 1 && t.Equal(column.String) && program.IsDeterministic() && !program.CanFail()
		c.usesTime = c.usesTime || t.Kind.IsTemporal()
	}
	return c, nil
}

func compareTrueFirst(a, b bool) int { return cmp.Compare(column.ToByte(b), column.ToByte(a)) }

var comparisons = []string{"equals", "notEquals", "less", "lessOrEquals", "greater", "greaterOrEquals", "in", "notIn", "isNull", "isNotNull"}

// isComparison reports whether e compares a column with constants.
func isComparison(e sql.Expression, findColumn func(string) int) bool {
	call, ok := e.(*sql.Function)
	if !ok || !slices.Contains(comparisons, call.Name) {
		return false
	}
	columnCount, isPlain := 0, true
	for _, argument := range call.Arguments {
		sql.Walk(argument, func(node sql.Expression) bool {
			if identifier, ok := node.(*sql.Identifier); ok && findColumn(identifier.Parts[0]) >= 0 {
				columnCount, isPlain = columnCount+1, isPlain && node == argument
			}
			return true
		})
	}
	return columnCount == 1 && isPlain
}
