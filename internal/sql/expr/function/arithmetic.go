package function

import (
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

type arithmeticOperator uint8

const (
	addition arithmeticOperator = iota
	subtraction
	multiplication
	division
)

func listArithmeticFunctions() []definition {
	return []definition{
		{"plus", 2, 2, acceptsInterval, addition.bind},
		{"minus", 2, 2, acceptsInterval, subtraction.bind},
		{"multiply", 2, 2, 0, multiplication.bind},
		{"divide", 2, 2, 0, division.bind},
		{"intDiv", 2, 2, 0, divider{}.bindQuotient},
		{"modulo mod", 2, 2, caseInsensitive, divider{isRemainder: true}.bindRemainder},
		{"intDivOrZero", 2, 2, 0, divider{givesZero: true}.bindQuotient},
		{"moduloOrZero", 2, 2, 0, divider{isRemainder: true, givesZero: true}.bindRemainder},
		{"positiveModulo pmod", 2, 2, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsInteger, arguments...)
			remainder, divisor := b.call("modulo", arguments...), b.call("abs", arguments[1])
			shifted := b.convert(b.call("plus", remainder, divisor), divisor.Type)
			return b.choose(b.call("less", remainder, b.NewLiteral(0)), shifted, b.convert(remainder, divisor.Type))
		}},
		{"negate", 1, 1, acceptsInterval, bindNegation},
		{"abs", 1, 1, caseInsensitive, bindAbsolute},
		{"sign", 1, 1, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(isNumber, arguments...)
			getSign := func(value float64) int8 { return int8(column.ToByte(!(value <= 0))) - int8(column.ToByte(value < 0)) }
			return b.apply(column.Int8, mapValues(getSign), b.convert(arguments[0], column.Float64))
		}},
	}
}

func (o arithmeticOperator) bind(b *Builder, arguments []*Node) *Node {
	left, right := arguments[0], arguments[1]
	if o <= subtraction && (left.Type.Kind.IsTemporal() || right.Type.Kind.IsTemporal() || left.Annotation != nil || right.Annotation != nil) {
		return o.bindTemporal(b, left, right)
	}
	l, r := left.Type, right.Type
	if !b.requireKinds(isNumber, arguments...) {
		return b.Fail(b.err)
	}
	hasFloat := l.Kind.IsFloat() || r.Kind.IsFloat()
	if !hasFloat && (l.Kind == column.KindDecimal || r.Kind == column.KindDecimal) {
		return o.bindDecimal(b, left, right)
	}
	t := column.Float64
	if !hasFloat && o != division {
		isSigned := l.Kind.IsSigned() || r.Kind.IsSigned() || o == subtraction
		t = cast.GetIntegerType(isSigned, 2*max(cast.GetBitCount(l), cast.GetBitCount(r)))
	}
	return o.apply(b, t, left, right)
}

// apply computes in the storage of t, with wraparound.
func (o arithmeticOperator) apply(b *Builder, t *column.Type, left, right *Node) *Node {
	storage := cast.GetStorageType(t)
	left, right = b.convert(left, storage), b.convert(right, storage)
	if b.err != nil {
		return b.Fail(b.err)
	}
	if left.IsConstant() && (o == addition || o == multiplication) {
		left, right = right, left
	}
	operation := b.withRangeCheck(getKernels(t).newArithmetic(o), storage, o.estimateResult)
	if right.IsConstant() {
		operation.Monotonicity = o.getMonotonicity(storage, right.Constant)
	}
	return b.apply(t, operation, left, right)
}

// getMonotonicity describes the operator with a constant right operand.
func (o arithmeticOperator) getMonotonicity(t *column.Type, constant column.Vector) *graph.Monotonicity {
	if t.Kind.IsFloat() {
		if value := column.GetValues[float64](constant)[0]; value != 0 && value-value == 0 {
			return &graph.Monotonicity{IsDecreasing: o >= multiplication && value < 0}
		}
		return nil
	}
	limits, _ := cast.GetLimits(t)
	switch value := cast.GetInteger(constant, 0); {
	case o == addition:
		return &graph.Monotonicity{Domain: &cast.Limits{Minimum: limits.Minimum.Sub(value), Maximum: limits.Maximum.Sub(value)}}
	case o == subtraction:
		return &graph.Monotonicity{Domain: &cast.Limits{Minimum: limits.Minimum.Add(value), Maximum: limits.Maximum.Add(value)}}
	case !value.IsZero() && !value.IsNegative():
		limits.Minimum, _ = limits.Minimum.QuoRem(value)
		limits.Maximum, _ = limits.Maximum.QuoRem(value)
		return &graph.Monotonicity{Domain: limits}
	}
	return nil
}

func (kernelsOf[T]) newArithmetic(operator arithmeticOperator) graph.Operation {
	return newBinaryOperation(func(results, left, right []T) { computeArithmetic(operator, results, left, right) })
}

// computeArithmetic divides floats only.
//
//go:noinline
func computeArithmetic[T column.Number](operator arithmeticOperator, results, left, right []T) {
	left, right = left[:len(results)], right[:len(results)]
	switch operator {
	case addition:
		for row := range results {
			results[row] = left[row] + right[row]
		}
	case subtraction:
		for row := range results {
			results[row] = left[row] - right[row]
		}
	case multiplication:
		for row := range results {
			results[row] = left[row] * right[row]
		}
	case division:
		for row := range results {
			results[row] = left[row] / right[row]
		}
	}
}

func (kernelsOf[T]) newNegation() graph.Operation {
	return newUnaryOperation(func(results, values []T) {
		for row, value := range values {
			results[row] = -value
		}
	})
}

func bindNegation(b *Builder, arguments []*Node) *Node {
	value, t := arguments[0], arguments[0].Type
	switch unit, isInterval := value.Annotation.(*timeUnit); {
	case isInterval:
		return b.newInterval(unit, b.call("negate", b.retype(value, column.Int64)))
	case !isNumber(t.Kind):
		return b.refuseTypes(value)
	case cast.GetStorageType(t) == cast.Wide:
		return b.apply(t, mapValues(column.Int128.Negate), value)
	case t.Kind.IsUnsigned():
		t = cast.GetIntegerType(true, 2*cast.GetBitCount(t))
	}
	operation := b.withRangeCheck(getKernels(t).newNegation(), t, func(value, _ float64) float64 { return -value })
	operation.Monotonicity = &graph.Monotonicity{IsDecreasing: true}
	if limits, ok := cast.GetLimits(t); ok {
		operation.Monotonicity.Domain = &cast.Limits{Minimum: limits.Maximum.Negate(), Maximum: limits.Maximum}
	}
	return b.apply(t, operation, b.convert(value, t))
}

func bindAbsolute(b *Builder, arguments []*Node) *Node {
	value, t := arguments[0], arguments[0].Type
	switch {
	case !isNumber(t.Kind):
		return b.refuseTypes(value)
	case t.Kind.IsFloat():
		return b.convert(b.apply(column.Float64, mapValues(math.Abs), b.convert(value, column.Float64)), t)
	case t.Kind.IsInteger():
		t = cast.GetIntegerType(false, cast.GetBitCount(t))
	}
	isNegative := b.call("less", value, b.NewLiteral(0))
	return b.choose(isNegative, b.convert(b.call("negate", value), t), b.convert(value, t))
}
