package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/sql"
)

// linearSum is the sum of an integer expression plus, minus or times an integer literal, in either order.
//
// It follows from the sum and the count of the expression. Arithmetic below 64 bits widens and cannot overflow, and both
// sum and 64-bit arithmetic wrap, so the results are equal modulo 2^64. They also have the same type, and are NULL for the same groups.
type linearSum struct {
	call          *sql.Function
	operator      string
	operands      []sql.Expression
	variableIndex int // The index of the operand that is not the literal.
}

func isIntegerLiteral(e sql.Expression) bool {
	if literal, ok := e.(*sql.Literal); ok {
		switch literal.Value.(type) {
		case uint64, int64:
			return true
		}
	}
	return false
}

func (a *analyzer) parseLinearSum(call *sql.Function) (linearSum, bool) {
	if !strings.EqualFold(call.Name, "sum") || len(call.Parameters) > 0 || len(call.Arguments) != 1 {
		return linearSum{}, false
	}
	argument, ok := call.Arguments[0].(*sql.Function)
	if !ok || len(argument.Arguments) != 2 || !slices.Contains([]string{"plus", "minus", "multiply"}, argument.Name) {
		return linearSum{}, false
	}
	literalIndex := slices.IndexFunc(argument.Arguments, isIntegerLiteral)
	if literalIndex < 0 {
		return linearSum{}, false
	}
	sum := linearSum{call: call, operator: argument.Name, operands: argument.Arguments, variableIndex: 1 - literalIndex}
	types, err := a.getTypes(sum.getVariable(), argument) // An invalid call stays, so that its error is reported.
	return sum, err == nil && types[0].Kind.IsInteger()
}

func (l linearSum) getVariable() sql.Expression { return l.operands[l.variableIndex] }

// buildFormula returns the interned formula.
func (l linearSum) buildFormula(nodes nodeTable) (formula sql.Expression, err error) {
	getCall := func(name string, arguments ...sql.Expression) (call sql.Expression) {
		if err == nil {
			call, err = nodes.getCall(sql.NewCall(name, arguments...))
		}
		return call
	}
	operands := slices.Clone(l.operands)
	operands[l.variableIndex] = getCall("sum", l.getVariable())
	if l.operator != "multiply" {
		operands[1-l.variableIndex] = getCall("multiply", getCall("count", l.getVariable()), operands[1-l.variableIndex])
	}
	formula = getCall(l.operator, operands...)
	return formula, err
}

// factorLinearSums is factorAggregates for the linear sums that have their variable in common with another.
func (s *selectAnalyzer) factorLinearSums(calls []*sql.Function) []*sql.Function {
	sumCounts := map[sql.Expression]int{}
	parsed := make([]linearSum, len(calls))
	for index, call := range calls {
		if sum, ok := s.parseLinearSum(call); ok {
			parsed[index] = sum
			sumCounts[sum.getVariable()]++
		}
	}
	results := make([]sql.Expression, len(calls))
	for index, sum := range parsed {
		results[index] = calls[index]
		if sum.call == nil || sumCounts[sum.getVariable()] < 2 {
			continue
		}
		if formula, err := sum.buildFormula(s.nodes); err == nil { // It can exceed the depth limit where the call does not.
			s.factored[sum.call], results[index] = formula, formula
		}
	}
	return findCalls(isAggregateCall, results...)
}
