package function

import (
	"math"
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listMathFunctions() []definition {
	define := func(name string, t *column.Type, argumentCount int, operation graph.Operation) definition {
		return definition{name, argumentCount, argumentCount, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(isNumber, arguments...)
			return b.apply(t, operation, column.MapSlice(arguments, func(node *Node) *Node { return b.convert(node, column.Float64) })...)
		}}
	}
	defineTest := func(name string, test func(float64) bool) definition {
		return define(name, column.UInt8, 1, markBoolean(mapValues(func(value float64) uint8 { return column.ToByte(test(value)) })))
	}
	definitions := []definition{
		define("pow power", column.Float64, 2, mapPairs(math.Pow)),
		define("atan2", column.Float64, 2, mapPairs(math.Atan2)),
		define("hypot", column.Float64, 2, mapPairs(math.Hypot)),
		defineTest("isNaN", math.IsNaN),
		defineTest("isFinite", func(value float64) bool { return value-value == 0 }),
		defineTest("isInfinite", func(value float64) bool { return math.IsInf(value, 0) }),
		{"ifNotFinite", 2, 2, handlesNulls, func(b *Builder, arguments []*Node) *Node {
			return b.call("if", b.call("isFinite", arguments[0]), arguments[0], arguments[1])
		}},
		{"pi", 0, 0, caseInsensitive, func(b *Builder, _ []*Node) *Node { return b.NewLiteral(math.Pi) }},
		{"e", 0, 0, 0, func(b *Builder, _ []*Node) *Node { return b.NewLiteral(math.E) }},
	}
	for name, compute := range map[string]func(float64) float64{
		"sqrt": math.Sqrt, "cbrt": math.Cbrt, "exp": math.Exp, "exp2": math.Exp2, "log ln": computeLog, "log2": computeLog2,
		"log10": computeLog10, "log1p": math.Log1p, "sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin,
		"acos": math.Acos, "atan": math.Atan,
		"exp10":   func(value float64) float64 { return math.Pow(10, value) },
		"degrees": func(value float64) float64 { return value * (180 / math.Pi) },
		"radians": func(value float64) float64 { return value * (math.Pi / 180) },
	} {
		definitions = append(definitions, define(name, column.Float64, 1, mapValues(compute)))
	}
	return definitions
}

// computeLog scales a subnormal value, for which the amd64 version of math.Log is wrong.
func computeLog(value float64) float64 {
	if value < 0x1p-1022 {
		return math.Log(value*0x1p52) - 52*math.Ln2
	}
	return math.Log(value)
}

// computeLog2 avoids the cancellation of math.Log2 just above 1.
func computeLog2(value float64) float64 {
	if value > 1 && value < 2 {
		return math.Log(value) / math.Ln2
	}
	return math.Log2(value)
}

// computeLog10 is exact for powers of ten. math.Log10(1000) is less than 3, which floor would expose.
func computeLog10(value float64) float64 {
	result := computeLog(value) * (1 / math.Ln10)
	if nearest := math.Round(result); math.Abs(nearest) <= 308 && math.Pow10(int(nearest)) == value {
		return nearest
	}
	return result
}

func listBitFunctions() []definition {
	// Each function computes on sign-extended 64-bit words, and the result is truncated to its type.
	define := func(name string, newOperation func(t *column.Type) graph.Operation) definition {
		return definition{name, 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			if !b.requireKinds(column.Kind.IsInteger, arguments...) {
				return b.Fail(b.err)
			}
			l, r := arguments[0].Type, arguments[1].Type
			t := cast.GetIntegerType(l.Kind.IsSigned() || r.Kind.IsSigned(), max(cast.GetBitCount(l), cast.GetBitCount(r)))
			left, right := b.convertBits(arguments[0], column.UInt64), b.convertBits(arguments[1], column.UInt64)
			operation := newOperation(l)
			if name == "bitShiftLeft" {
				operation = b.withRangeCheck(operation, l, func(value, count float64) float64 { return value * math.Exp2(count) })
				return b.convert(b.apply(column.UInt64, operation, left, right), t)
			}
			return b.convertBits(b.apply(column.UInt64, operation, left, right), t)
		}}
	}
	defineLogic := func(name string, compute func(left, right uint64) uint64) definition {
		return define(name, func(*column.Type) graph.Operation { return mapPairs(compute) })
	}
	defineShift := func(name string, shift func(value, count uint64, isSigned bool) uint64) definition {
		return define(name, func(t *column.Type) graph.Operation {
			bitCount, isSigned := uint64(cast.GetBitCount(t)), t.Kind.IsSigned()
			return mapPairsOrFail(func(value, count uint64) (uint64, error) {
				switch {
				case int64(count) < 0:
					return 0, errcode.New(errcode.ArgumentOutOfBound, "function %s: the shift count is negative", name)
				case count >= bitCount:
					return 0, nil
				}
				return shift(value, count, isSigned), nil
			})
		})
	}
	return []definition{
		defineLogic("bitAnd", func(left, right uint64) uint64 { return left & right }),
		defineLogic("bitOr", func(left, right uint64) uint64 { return left | right }),
		defineLogic("bitXor", func(left, right uint64) uint64 { return left ^ right }),
		defineShift("bitShiftLeft", func(value, count uint64, _ bool) uint64 { return value << count }),
		defineShift("bitShiftRight", func(value, count uint64, isSigned bool) uint64 {
			if isSigned {
				return uint64(int64(value) >> count)
			}
			return value >> count
		}),
		{"bitNot", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			return b.convertBits(b.call("bitXor", arguments[0], b.NewLiteral(-1)), cast.GetStorageType(arguments[0].Type))
		}},
		{"bitCount", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsInteger, arguments...)
			return b.apply(column.UInt8, mapValues(func(word uint64) uint8 { return uint8(bits.OnesCount64(word)) }), b.toWord(arguments[0]))
		}},
		{"bitTest", 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			return b.convert(b.call("bitAnd", b.call("bitShiftRight", arguments...), b.NewLiteral(1)), column.UInt8)
		}},
	}
}

// toWord returns the bits of a value of at most 64 bits, zero-extended to UInt64.
func (b *Builder) toWord(node *Node) *Node {
	switch storage := cast.GetStorageType(node.Type); {
	case b.err != nil:
		return node
	case storage.Kind == column.KindFloat32:
		return b.apply(column.UInt64, mapValues(func(value float32) uint64 { return uint64(math.Float32bits(value)) }), node)
	case storage.Kind == column.KindFloat64:
		return b.apply(column.UInt64, mapValues(math.Float64bits), node)
	default:
		return b.convert(b.convertBits(b.retype(node, storage), cast.GetIntegerType(false, cast.GetBitCount(storage))), column.UInt64)
	}
}
