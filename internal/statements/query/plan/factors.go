package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// factorAggregates returns the calls to compute for calls. As in ClickHouse, sum(x / 1000) is sum(x) / 1000, so a Decimal
// is truncated once and not in each row. It records each such replacement, with the type of its call, in s.factored.
func (s *selectAnalyzer) factorAggregates(calls []*sql.Function) ([]*sql.Function, error) {
	s.factored = map[sql.Expression]sql.Expression{}
	var results []sql.Expression
	for _, call := range calls {
		result, err := s.factorAggregate(call)
		if err != nil {
			return nil, err
		}
		if results = append(results, result); result != sql.Expression(call) {
			s.factored[call] = result
		}
	}
	return findCalls(isAggregateCall, results...), nil
}

// factorAggregate returns call with its constant factors and divisors outside, and the constant terms of an avg of decimals.
// It leaves those of a sum of integers, because that sum can wrap, and those of floats unless their operand has its own.
func (s *selectAnalyzer) factorAggregate(call *sql.Function) (sql.Expression, error) {
	name := strings.ToLower(call.Name)
	if name != "sum" && name != "avg" || len(call.Arguments) != 1 || call.Parameters != nil {
		return call, nil
	}
	operator, variable, constant := s.splitConstantFactor(call.Arguments[0])
	isTerm := operator == "plus" || operator == "minus"
	if operator == "" || isTerm && name == "sum" {
		return call, nil
	}
	pair, err := s.rewrite(sql.NewCall("tuple", call.Arguments[0], variable), "the argument of an aggregate function")
	if err != nil {
		return nil, err
	}
	types, err := s.getTypes(sql.GetTupleElements(pair)...)
	if err != nil {
		return nil, err
	}
	switch argumentType, variableType := types[0], types[1]; {
	case argumentType.Kind == column.KindDecimal && variableType.Kind == column.KindDecimal, argumentType.Kind.IsInteger() && name == "avg" && !isTerm:
	case argumentType.Kind.IsFloat() && (variableType.Kind == column.KindDecimal || variableType.Kind.IsFloat()):
	case argumentType.Kind == column.KindDecimal && operator == "divide" && (name == "avg" || argumentType.Precision == cast.Wide.Precision):
		wide := column.DecimalOf(cast.Wide.Precision, argumentType.Scale).WithNullable(variableType.Nullable)
		if variable, err = s.nodes.getCall(sql.NewCall("CAST", variable, s.nodes.getLiteral(&sql.Literal{Value: wide.String()}))); err != nil {
			return nil, err
		}
	default:
		return call, nil
	}
	function, err := aggregate.Resolve(name, nil, types[:1])
	if err != nil {
		return nil, err
	}
	inner, err := s.nodes.getCall(sql.NewCall(name, variable))
	if err != nil {
		return nil, err
	}
	factored, err := s.factorAggregate(inner.(*sql.Function))
	// A product is exact either way. That of a view must be one of rows, because an insert cannot check the overflow of a total.
	isView := s.derivation != nil || s.options.ReadsInsertedRows && !s.options.isProjection
	if err != nil || factored == inner && (types[0].Kind.IsFloat() || isView && operator == "multiply") {
		return call, err
	}
	operands := []sql.Expression{factored, constant}
	if operator == "minus" && call.Arguments[0].(*sql.Function).Arguments[0] == constant {
		slices.Reverse(operands)
	}
	return newCast(sql.NewCall(operator, operands...), function.ResultType), nil
}

// splitConstantFactor matches variable / constant, and a product, sum or difference of the two in either order. Otherwise operator is empty.
func (s *selectAnalyzer) splitConstantFactor(e sql.Expression) (operator string, variable, constant sql.Expression) {
	call, ok := e.(*sql.Function)
	if !ok || !slices.Contains([]string{"multiply", "divide", "plus", "minus"}, call.Name) || len(call.Arguments) != 2 {
		return "", nil, nil
	}
	isConstant := column.MapSlice(call.Arguments, func(operand sql.Expression) bool {
		return !s.canDifferBetweenRows(operand) && findCalls(func(inner *sql.Function) bool { return inner.Name == "materialize" }, operand) == nil
	})
	index := slices.Index(isConstant, true)
	if isConstant[0] == isConstant[1] || index == 0 && call.Name == "divide" {
		return "", nil, nil
	}
	return call.Name, call.Arguments[1-index], call.Arguments[index]
}
