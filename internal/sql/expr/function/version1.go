package function

import (
	"bytes"
	"encoding/hex"
	"math"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// A part does not store a column that was added later, so the functions of its default are a part of the stored format. This
// file has those whose values differed in format 1.

// version1Definitions is filled by init because binders refer to it.
var version1Definitions = map[string]*definition{}

// registerVersion1 runs after the current functions are registered.
func registerVersion1() {
	for name, bind := range listVersion1Binders() {
		replaced := *definitionsByName[name]
		replaced.bind, version1Definitions[name] = bind, &replaced
	}
	for _, name := range []string{"arraySlice", "timezoneOf"} {
		replaced := *definitionsByName[name]
		replaced.flags, version1Definitions[name] = replaced.flags&^handlesNulls, &replaced
	}
}

func (b *Builder) isVersion1() bool { return b.Version == schema.FunctionVersion1 }

// findDefinition returns the definition of name for the version of b, or nil.
func (b *Builder) findDefinition(name string) *definition {
	current := findDefinition(name)
	if b.isVersion1() && current != nil && version1Definitions[current.name] != nil {
		return version1Definitions[current.name]
	}
	return current
}

// listVersion1Binders leaves out the checks of argument types, which the stored expressions have passed.
func listVersion1Binders() map[string]binder {
	mapFloats := func(compute func(float64) float64) binder {
		return func(b *Builder, arguments []*Node) *Node {
			return b.apply(column.Float64, mapValues(compute), b.convert(arguments[0], column.Float64))
		}
	}
	mapStrings := func(transform func(value []byte) []byte) binder {
		return defineTransform("", func(buffer, value []byte) []byte { return append(buffer, transform(value)...) }).bind
	}
	bindHash := func(family hashFamily) binder {
		family.hashesArraysSeparately = true
		return family.bind
	}
	return map[string]binder{
		"cityHash64": bindHash(cityHash), "sipHash64": bindHash(sipHash),
		"greatest": bindExtreme("greater", false), "least": bindExtreme("less", false),
		"isNotDistinctFrom": bindEqualOrBothNull, "isDistinctFrom": negated(bindEqualOrBothNull),
		"accurateCast":       bindCast(cast.Lossless, false, (*Builder).convertWithMode),
		"accurateCastOrNull": bindCast(cast.Lossless|cast.DefaultOnFailure, true, (*Builder).convertWithMode),
		"modulo":             divider{isRemainder: true}.bindVersion1Remainder,
		"log":                mapFloats(math.Log), "log2": mapFloats(math.Log2),
		"log10": mapFloats(func(value float64) float64 {
			if value < 0x1p-1022 {
				return math.Log10(value)
			}
			return computeLog10(value)
		}),
		"moduloOrZero": func(b *Builder, arguments []*Node) *Node {
			remainder := divider{isRemainder: true, givesZero: true}.bindVersion1Remainder(b, arguments)
			if !remainder.Type.Kind.IsFloat() {
				return remainder
			}
			return b.choose(b.call("equals", arguments[1], b.NewLiteral(0)), newDefault(remainder.Type), remainder)
		},
		"arrayAvg": func(b *Builder, arguments []*Node) *Node {
			_, values := b.evaluateLambda(arguments, false)
			return b.call("divide", b.convert(b.sumArray(values), column.Float64), b.call("greatest", b.call("length", values), b.NewLiteral(1)))
		},
		"arrayPushFront": func(b *Builder, arguments []*Node) *Node {
			return b.call("arrayConcat", b.call("array", arguments[1]), arguments[0])
		},
		"toDate32OrZero": func(b *Builder, arguments []*Node) *Node {
			return b.convertWithMode(arguments[0], column.Date32, cast.DefaultOnFailure)
		},
		"toUnixTimestamp": func(b *Builder, arguments []*Node) *Node {
			if arguments[0].Type.Kind != column.KindDateTime64 {
				arguments[0] = b.call("toDateTime", arguments...)
			}
			return b.convert(arguments[0], column.UInt32)
		},
		"formatReadableQuantity": defineReadable("", 1000, "", " thousand", " million", " billion", " trillion", " quadrillion",
			" quintillion", " sextillion", " septillion").bind,
		"unhex": mapStrings(func(value []byte) []byte {
			decoded, _ := hex.AppendDecode(nil, append(bytes.Repeat([]byte("0"), len(value)%2), value...)) // It stops at another character.
			return decoded
		}),
		"cutWWW": mapStrings(func(url []byte) []byte {
			if host := extractHost(url); bytes.HasPrefix(host, []byte("www.")) && !bytes.HasPrefix(url, host) {
				return bytes.Replace(url, host, host[len("www."):], 1)
			}
			return url
		}),
		"lowerUTF8": mapStrings(bytes.ToLower),
		"upperUTF8": mapStrings(func(value []byte) []byte { return bytes.ToUpper(bytes.ReplaceAll(value, []byte("ß"), []byte("SS"))) }),
		"lengthUTF8": func(b *Builder, arguments []*Node) *Node {
			return b.apply(column.UInt64, measureStrings(func(value []byte) uint64 { return uint64(utf8.RuneCount(value)) }), arguments...)
		},
		"substringUTF8": bindSubstring(sliceRunes),
		"positionUTF8": func(b *Builder, arguments []*Node) *Node {
			return b.apply(column.UInt64, measureStringPairs(func(value, needle []byte) uint64 {
				before, _, found := bytes.Cut(value, needle)
				return uint64(column.ToByte(found)) * uint64(utf8.RuneCount(before)+1)
			}), arguments...)
		},
		"positionCaseInsensitiveUTF8": func(b *Builder, arguments []*Node) *Node {
			return b.call("positionUTF8", b.call("lowerUTF8", arguments[0]), b.call("lowerUTF8", arguments[1]))
		},
	}
}

// bindVersion1Remainder does not convert the remainder of a date or a time to the type of a signed divisor.
func (d divider) bindVersion1Remainder(b *Builder, arguments []*Node) *Node {
	left := arguments[0]
	if left.Type.Kind == column.KindDate || left.Type.Kind == column.KindDateTime {
		left = b.toPlainNumber(left)
	}
	return d.bindRemainder(b, []*Node{left, arguments[1]})
}

// getTicks returns the ticks of the DateTime64 type t as Int64. It rounds down, where a conversion, and format 1, round toward 1970.
func (b *Builder) getTicks(node *Node, t *column.Type) *Node {
	if node.Type.Scale > t.Scale && !b.isVersion1() {
		return b.floorDivide(b.toInt64(node), cast.PowerOfTen(node.Type.Scale-t.Scale))
	}
	return b.toInt64(b.convert(node, t))
}

// sliceRunes counts each byte of an invalid sequence as a character.
func sliceRunes(value []byte, position, count int64) []byte {
	findOffset := func(runeCount int) (offset int) {
		for range runeCount {
			_, size := utf8.DecodeRune(value[offset:])
			offset += size
		}
		return offset
	}
	start, end := getSliceBounds(utf8.RuneCount(value), position, count)
	return value[findOffset(start):findOffset(end)]
}

// findNextMatch returns the first match from the offset start. In format 1, an anchor took that for the start of the text.
func (b *Builder) findNextMatch(expression *matcher, value []byte, start int, buffer *matchBuffer) []int {
	if !b.isVersion1() {
		return expression.findFrom(value, start, buffer)
	}
	return shiftMatch(expression.findFrom(value[start:], 0, buffer), start)
}
