package function

import (
	"math"
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

var nullType = column.Nothing.WithNullable(true)

// NewLiteral returns the constant for nil, a bool, an integer, a float64 or a string. An integer gets the
// smallest type that holds it.
func (b *Builder) NewLiteral(value any) *Node {
	key := value
	if float, ok := value.(float64); ok {
		key = [1]uint64{math.Float64bits(float)} // Distinguishes -0 from 0, and makes NaN equal to itself.
	}
	if b.literals[key] == nil {
		b.literals[key] = newLiteral(value)
	}
	return b.literals[key]
}

func newLiteral(value any) *Node {
	switch v := value.(type) {
	case bool:
		return newInteger(column.Bool, int64(column.ToByte(v)))
	case int:
		return newLiteral(int64(v))
	case int64:
		if v >= 0 {
			return newLiteral(uint64(v))
		}
		return newInteger(cast.GetIntegerType(true, bits.Len64(uint64(^v))+1), v)
	case uint64:
		return newInteger(cast.GetIntegerType(false, bits.Len64(v)), int64(v))
	case float64:
		if math.IsNaN(v) {
			v = math.Float64frombits(0x7ff8 << 48) // A hash shows the bits, and those of math.NaN are unusual.
		}
		return graph.NewConstant(column.Float64, column.NewFixed(v))
	case string:
		return graph.NewConstant(column.String, column.NewStrings(v))
	}
	return newDefault(nullType)
}

// newInteger returns a constant of a type that is stored as an integer.
func newInteger(t *column.Type, value int64) *Node {
	return graph.NewConstant(t, cast.NewInteger(t, column.NewInt128(value)))
}

func newDefault(t *column.Type) *Node { return graph.NewConstant(t, graph.NewDefaults(t, 1)) }

func isNullLiteral(node *Node) bool {
	return node.Type.Kind == column.KindNothing && node.Type.Nullable
}

// peekInteger returns the value of an integer constant that fits in an int64.
func peekInteger(node *Node) (int64, bool) {
	if !node.IsConstant() || !node.Type.Kind.IsInteger() || node.Type.Nullable {
		return 0, false
	}
	return cast.GetInteger(node.Constant, 0).ToInt64()
}

// peekString returns the value of a string constant.
func peekString(node *Node) (string, bool) {
	if values, ok := node.Constant.(column.StringVector); ok && node.Type.Kind.IsString() {
		return string(values.Get(0)), true
	}
	return "", false
}

// requireInteger returns the value of an integer constant from minimum to maximum. After a failure it
// returns minimum.
func (b *Builder) requireInteger(node *Node, description string, minimum, maximum int64) int64 {
	value, ok := peekInteger(node)
	if !ok || value < minimum || value > maximum {
		b.fail(errcode.ArgumentOutOfBound, "%s must be a constant integer from %d to %d", description, minimum, maximum)
		return minimum
	}
	return value
}

func (b *Builder) requireString(node *Node, description string) string {
	value, ok := peekString(node)
	if !ok {
		b.fail(errcode.IllegalColumn, "%s must be a constant string", description)
	}
	const parsedBytes = 32 // A binder can make an object of each character of a format or a pattern.
	if !b.hold(parsedBytes * len(value)) {
		return ""
	}
	return value
}

// requireKinds fails unless accept holds for the type of each argument.
func (b *Builder) requireKinds(accept func(column.Kind) bool, arguments ...*Node) bool {
	for _, argument := range arguments {
		if !accept(argument.Type.Kind) {
			b.refuseTypes(arguments...)
		}
	}
	return b.err == nil
}

func isNativeNumber(k column.Kind) bool { return k.IsInteger() || k.IsFloat() }

func isNumber(k column.Kind) bool { return isNativeNumber(k) || k == column.KindDecimal }
