package function

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// ordering is a set of outcomes of a comparison. An operator is the set that it accepts.
type ordering uint8

const (
	less ordering = 1 << iota
	equal
	greater
	unordered // An operand is NaN.

	notEqual = less | greater | unordered
)

// reverse returns the ordering with the operands exchanged.
func (o ordering) reverse() ordering { return o&(equal|unordered) | o&less<<2 | o&greater>>2 }

func listComparisonFunctions() []definition {
	return []definition{
		{"equals", 2, 2, 0, equal.bind},
		{"notEquals", 2, 2, 0, notEqual.bind},
		{"less", 2, 2, 0, less.bind},
		{"lessOrEquals", 2, 2, 0, (less | equal).bind},
		{"greater", 2, 2, 0, greater.bind},
		{"greaterOrEquals", 2, 2, 0, (greater | equal).bind},
		{"isNotDistinctFrom", 2, 2, handlesNulls, bindNotDistinct},
		{"isDistinctFrom", 2, 2, handlesNulls, negated(bindNotDistinct)},
	}
}

func bindNotDistinct(b *Builder, arguments []*Node) *Node {
	if l, r := arguments[0].Type, arguments[1].Type; l.Kind == column.KindTuple && r.Kind == l.Kind && len(l.Elements) == len(r.Elements) {
		masks := b.listFields(arguments[0])
		for index, field := range masks {
			masks[index] = b.toMask(b.call("isNotDistinctFrom", field, b.getField(arguments[1], index)))
		}
		return b.combine(conjunction, masks...)
	}
	return bindEqualOrBothNull(b, arguments)
}

func bindEqualOrBothNull(b *Builder, arguments []*Node) *Node {
	areNull := b.combine(conjunction, b.getNullMask(arguments[0]), b.getNullMask(arguments[1]))
	return b.combine(disjunction, areNull, b.toMask(b.call("equals", arguments...)))
}

func (o ordering) bind(b *Builder, arguments []*Node) *Node {
	left, right := arguments[0], arguments[1]
	// The constant goes to the right, and of two constants the string.
	if left.IsConstant() && (!right.IsConstant() || left.Type.Kind.IsString()) {
		left, right, o = right, left, o.reverse()
	}
	if text, ok := peekString(right); ok && !left.Type.Kind.IsString() {
		if right = b.parseOperand(text, left.Type); right == nil {
			return b.newMask(o == notEqual)
		}
	}
	if left.Type.Kind == column.KindTuple && right.Type.Kind == column.KindTuple {
		return o.compareTuples(b, left, right)
	}
	left, right, ok := b.unifyOperands(left, right)
	if !ok {
		return b.refuseTypes(arguments...)
	}
	if b.err != nil {
		return b.Fail(b.err)
	}
	return b.apply(column.UInt8, newComparison(o, left, right), left, right)
}

// parseOperand returns the constant that text spells, or nil if no value of t can be equal to it.
func (b *Builder) parseOperand(text string, t *column.Type) *Node {
	value := column.NewVector(t)
	options := textvalue.Options{TimeSyntax: b.getVersionMode().GetTimeSyntax(t), ChecksUnixUnit: !b.IsTableExpression}
	options.CountsOffsetDigits = b.getVersionMode()&cast.Version4 != 0
	err := textvalue.NewParser(b.localize(t), options)(value, []byte(text))
	switch {
	case err == nil && cast.IsDate(t) && len(text) > len("YYYY-MM-DD"):
		return b.fail(errcode.TypeMismatch, "cannot compare %s with %q, which has a time of day", t, text)
	case err == nil:
		return graph.NewConstant(t, value)
	case t.Kind.IsEnum():
		return nil
	case errors.Is(err, textvalue.ErrOutOfRange) && t.Kind == column.KindDate:
		return b.parseOperand(text, column.Date32)
	case errors.Is(err, textvalue.ErrOutOfRange) && t.Kind == column.KindDateTime:
		return b.parseOperand(text, &column.Type{Kind: column.KindDateTime64, TimeZone: t.TimeZone})
	}
	return b.fail(errcode.TypeMismatch, "%w", err)
}

// unifyOperands converts two operands to types that newComparison supports.
func (b *Builder) unifyOperands(left, right *Node) (_, _ *Node, ok bool) {
	l, r := left.Type, right.Type
	isComparableNumber := func(t *column.Type) bool {
		return isNumber(t.Kind) || t.Kind == column.KindDateTime || t.Kind == column.KindDateTime64 ||
			t.Kind.IsEnum() || t.Kind == column.KindIPv4
	}
	switch {
	case l.Kind.IsString() && r.Kind.IsString():
		return left, right, true
	case l.Kind == column.KindIPv4 && r.Kind == column.KindIPv6, l.Kind == column.KindIPv6 && r.Kind == column.KindIPv4:
		return b.convert(left, column.IPv6), b.convert(right, column.IPv6), true
	case isComparableNumber(l) && isComparableNumber(r) && (isNumber(l.Kind) || isNumber(r.Kind) || l.Kind.IsTemporal() && r.Kind.IsTemporal()):
		left, right = b.unifyNumbers(b.toPlainNumber(left), b.toPlainNumber(right))
		return left, right, true
	case cast.IsDate(l) != cast.IsDate(r) && l.Kind.IsTemporal() && r.Kind.IsTemporal():
		// DateTime64 holds every date, and DateTime does not.
		t := &column.Type{Kind: column.KindDateTime64, TimeZone: l.TimeZone + r.TimeZone}
		if l.Kind == column.KindDate32 && r.Kind == column.KindDateTime || l.Kind == column.KindDateTime && r.Kind == column.KindDate32 {
			t.TimeZone = "" // Their supertype has no zone.
		}
		if cast.IsDate(l) {
			return b.unifyOperands(b.convert(left, t), right)
		}
		return b.unifyOperands(left, b.convert(right, t))
	}
	t, err := cast.FindSupertype(l, r)
	if err != nil {
		return nil, nil, false
	}
	return b.convert(left, t), b.convert(right, t), true
}

// toPlainNumber returns the number that stores a date, a time, an enum or an address.
func (b *Builder) toPlainNumber(node *Node) *Node {
	switch storage := cast.GetStorageType(node.Type); {
	case node.Type.Kind == column.KindDateTime64:
		return b.retype(node, column.DecimalOf(18, node.Type.Scale))
	case storage != nil && node.Type.Kind != column.KindDecimal:
		return b.retype(node, storage)
	}
	return node
}

// unifyNumbers converts two numbers to one type without a loss. The exception is a 64-bit integer with a
// float, which become Decimal(38, 0) and Float64.
func (b *Builder) unifyNumbers(left, right *Node) (_, _ *Node) {
	l, r := left.Type, right.Type
	hasFloat := l.Kind.IsFloat() || r.Kind.IsFloat()
	if l.Kind == column.KindDecimal || r.Kind == column.KindDecimal {
		if hasFloat {
			return b.convert(left, column.Float64), b.convert(right, column.Float64)
		}
	}
	if right.IsConstant() {
		if value, ok := convertExactly(right.Constant, r, l); ok {
			return left, graph.NewConstant(l, value)
		}
	}
	if t, err := cast.FindSupertype(l, r); err == nil && (t.Kind != column.KindDecimal || l.Scale == r.Scale && l.Kind == r.Kind) {
		return b.convert(left, t), b.convert(right, t)
	}
	widen := func(node *Node) *Node {
		if node.Type.Kind.IsFloat() {
			return b.convert(node, column.Float64)
		}
		return b.convert(node, column.DecimalOf(38, max(l.Scale, r.Scale)))
	}
	return widen(left), widen(right)
}

// convertExactly converts one row if the result has the same value.
func convertExactly(value column.Vector, from, to *column.Type) (column.Vector, bool) {
	result, err := cast.Exact(value, from, to)
	if err != nil {
		return nil, false
	}
	if !to.Kind.IsFloat() || !isNativeNumber(from.Kind) {
		return result, true
	}
	restored, err := cast.Exact(result, to, from)
	return result, err == nil && slices.Equal(restored.(column.FixedWidth).Bytes(), value.(column.FixedWidth).Bytes())
}

var namesByOrdering = map[ordering]string{
	equal: "equals", notEqual: "notEquals", less: "less", greater: "greater",
	less | equal: "lessOrEquals", greater | equal: "greaterOrEquals",
}

// compareTuples compares lexicographically, in three-valued logic.
func (o ordering) compareTuples(b *Builder, left, right *Node) *Node {
	if len(left.Type.Elements) != len(right.Type.Elements) {
		return b.refuseTypes(left, right)
	}
	// In ClickHouse, a literal NULL decides an ordering, and any comparison of two constants.
	isDecidedByNull := o != equal && o != notEqual || left.IsConstant() && right.IsConstant()
	var result *Node
	for index := range slices.Backward(left.Type.Elements) {
		l, r := b.getField(left, index), b.getField(right, index)
		hasNull := isNullLiteral(l) || isNullLiteral(r)
		compare := func(accepted ordering) *Node {
			if hasNull {
				return newDefault(column.UInt8.WithNullable(true))
			}
			return b.call(namesByOrdering[accepted], l, r)
		}
		switch {
		case hasNull && (isDecidedByNull || b.omitsCorrection(schema.FunctionVersion3)):
			return compare(o)
		case result == nil:
			result = compare(o)
		case o == equal:
			result = b.call("and", compare(equal), result)
		case o == notEqual:
			result = b.call("or", compare(notEqual), result)
		default:
			result = b.call("or", compare(o&^equal), b.call("and", compare(equal), result))
		}
	}
	return result
}
