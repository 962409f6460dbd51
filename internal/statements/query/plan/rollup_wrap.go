package plan

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// A view sums many inserts at once, so its sum can wrap where that of no insert does. That changes no total of the same width. Before
// a conversion to a wider type, a second sum, of floats, counts the wraps. A sum that has not wrapped keeps its exact value.

// wideInteger holds the total of any count of 64-bit integers that a shard can store.
var wideInteger = &column.Type{Kind: column.KindDecimal, Precision: 38}

// wrapCorrector rewrites the steps that follow the aggregation of one view.
type wrapCorrector struct {
	*analyzer
	aggregate *Aggregate
	traced    combiners
	// definitions has the original expression of each column that follows the aggregation.
	definitions map[string]sql.Expression
	// floatInputs has the columns that the sums of floats read, and floatSums the names of those sums.
	floatInputs Pipeline
	floatSums   map[floatSumKey]string
}

type floatSumKey struct {
	callName string
	isSigned bool
}

// getValueType returns the type of the values that a sum or a sumMap with an argument or a result of type t adds.
func getValueType(t *column.Type) *column.Type {
	for len(t.Elements) > 0 {
		t = t.Elements[len(t.Elements)-1]
	}
	return t
}

// canWrapSum reports whether the sum of an argument of type t can wrap for fewer than 2^47 values.
func canWrapSum(t *column.Type) bool {
	t = getValueType(t)
	return is64BitInteger(t) || t.Kind == column.KindUInt32 || t.Kind == column.KindInt32 || t.Kind == column.KindDecimal && t.Precision > 18
}

// widensSum reports whether the type to has values beyond those at which a sum of type from wraps.
func widensSum(from, to *column.Type) bool {
	return is64BitInteger(from) && to.Kind == column.KindDecimal || (is64BitInteger(from) || from.Kind == column.KindDecimal) && to.Kind.IsFloat()
}

// correctWrappedSums corrects each sum of view that its query or its column of target converts to a wider type.
func (a *analyzer) correctWrappedSums(view relation, target *schema.Table) error {
	pipeline := view.pipeline
	stepIndex := slices.IndexFunc(pipeline.Steps, func(step Step) bool { return step.Aggregate != nil })
	if stepIndex < 0 {
		return nil
	}
	traced, err := a.traceAggregates(pipeline)
	if err != nil {
		return err
	}
	c := &wrapCorrector{
		analyzer: a, aggregate: pipeline.Steps[stepIndex].Aggregate, traced: traced,
		definitions: map[string]sql.Expression{}, floatSums: map[floatSumKey]string{},
	}
	for _, step := range pipeline.Steps[stepIndex+1:] {
		for index, computed := range step.Compute {
			if c.definitions[computed.Name] = computed.Expression.Expression; traced[computed.Name].function == "sum" {
				if step.Compute[index].Expression.Expression, err = c.correctOperands(computed.Expression.Expression); err != nil {
					return err
				}
			}
		}
	}
	for index := range view.names {
		name, stored := pipeline.Output[index], target.FindColumn(view.names[index])
		if stored == nil || traced[name].function != "sum" || !widensSum(a.types[name], stored.Type) {
			continue
		}
		corrected, err := c.correctSum(sql.NewIdentifier(name), a.types[name], stored.Type)
		if err != nil {
			return err
		}
		names, err := a.addColumns(pipeline, corrected)
		if err != nil {
			return err
		}
		pipeline.Output[index] = names[0]
	}
	pipeline.Steps = slices.Insert(pipeline.Steps, stepIndex, c.floatInputs.Steps...)
	return nil
}

// correctOperands takes an expression that isLinear, and corrects the operands that one of its calls widens.
func (c *wrapCorrector) correctOperands(e sql.Expression) (sql.Expression, error) {
	if _, isCall := e.(*sql.Function); !isCall || !c.traced.isUsedBy(e) {
		return e, nil
	}
	return sql.MapChildren(e, func(operand sql.Expression) (sql.Expression, error) {
		types, err := c.getTypes(operand, e)
		if err != nil {
			return nil, err
		}
		if c.traced.isUsedBy(operand) && widensSum(types[0], types[1]) {
			return c.correctSum(operand, types[0], types[1])
		}
		return c.correctOperands(operand)
	})
}

// correctSum returns total, which isLinear and has type from, without its wraps. If it can have any, the result is a Float64 or a wideInteger, as to needs.
func (c *wrapCorrector) correctSum(total sql.Expression, from, to *column.Type) (sql.Expression, error) {
	estimate, err := c.buildEstimate(total, false)
	if err != nil {
		return nil, err
	}
	period := &sql.Literal{Value: math.Exp2(64)}
	if from.Kind == column.KindDecimal {
		period.Value = math.Exp2(128) / math.Pow10(from.Scale)
		if total, err = c.correctOperands(total); err != nil {
			return nil, err
		}
	}
	wrapped := sql.NewCall("toFloat64", total)
	if sql.FormatExpression(estimate) == sql.FormatExpression(wrapped) { // A count, or a sum of small values.
		return total, nil
	}
	wrapCount := sql.NewCall("round", sql.NewCall("divide", sql.NewCall("minus", estimate, wrapped), period))
	if to.Kind.IsFloat() {
		return sql.NewCall("plus", wrapped, sql.NewCall("multiply", wrapCount, period)), nil
	}
	wideType := *wideInteger
	wideType.Nullable = from.Nullable
	widePeriod := newCast(&sql.Literal{Value: "18446744073709551616"}, wideInteger)
	return sql.NewCall("plus", newCast(total, &wideType), sql.NewCall("multiply", newCast(sql.NewCall("toInt64", wrapCount), &wideType), widePeriod)), nil
}

// buildEstimate returns e, which isLinear, in the arithmetic of floats. isSigned says that a cast reads its UInt64 values as Int64.
func (c *wrapCorrector) buildEstimate(e sql.Expression, isSigned bool) (sql.Expression, error) {
	if !c.traced.isUsedBy(e) {
		return sql.NewCall("toFloat64", e), nil
	}
	call, isCall := e.(*sql.Function)
	if !isCall {
		name, _ := c.getColumnName(e)
		if definition := c.definitions[name]; definition != nil {
			return c.buildEstimate(definition, isSigned)
		}
		return c.addFloatSum(floatSumKey{name, isSigned})
	}
	switch getCanonicalName(call.Name) {
	case "toUInt64", "toInt64", "CAST":
		types, err := c.getTypes(call.Arguments[0], e)
		if err != nil {
			return nil, err
		}
		return c.buildEstimate(call.Arguments[0], isSigned || types[0].Kind == column.KindUInt64 && types[1].Kind == column.KindInt64)
	}
	return sql.MapChildren(e, func(operand sql.Expression) (sql.Expression, error) { return c.buildEstimate(operand, isSigned) })
}

// addFloatSum returns the sum of floats that corresponds to a count or a sum of the aggregation, and adds its call if that can wrap.
func (c *wrapCorrector) addFloatSum(key floatSumKey) (sql.Expression, error) {
	if name, isAdded := c.floatSums[key]; isAdded {
		return sql.NewIdentifier(name), nil
	}
	if !c.traced[key.callName].canWrap {
		return sql.NewCall("toFloat64", sql.NewIdentifier(key.callName)), nil
	}
	call := c.aggregate.Calls[slices.IndexFunc(c.aggregate.Calls, func(call AggregateCall) bool { return call.Name == key.callName })]
	var values sql.Expression = sql.NewIdentifier(call.Arguments[0])
	if key.isSigned {
		values = newCast(values, replaceValueKind(c.types[call.Arguments[0]], column.KindInt64))
	}
	inputs, err := c.addColumns(&c.floatInputs, newCast(values, replaceValueKind(c.types[call.Arguments[0]], column.KindFloat64)))
	if err != nil {
		return nil, err
	}
	call.Arguments = slices.Concat(inputs, call.Arguments[1:])
	function, err := c.resolveAggregate(call)
	if err != nil {
		return nil, err
	}
	call.Name = c.newName(call.Function+"()", function.ResultType)
	c.aggregate.Calls, c.floatSums[key] = append(c.aggregate.Calls, call), call.Name
	return sql.NewIdentifier(call.Name), nil
}

// replaceValueKind returns t, which is a number or an array of numbers, with numbers of kind.
func replaceValueKind(t *column.Type, kind column.Kind) *column.Type {
	if t.Kind == column.KindArray {
		return &column.Type{Kind: t.Kind, Elements: []*column.Type{replaceValueKind(t.Elements[0], kind)}}
	}
	return &column.Type{Kind: kind, Nullable: t.Nullable}
}
