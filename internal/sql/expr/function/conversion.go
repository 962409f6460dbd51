package function

import (
	"fmt"
	"math"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// targetResolver returns the value to convert and the target type from the arguments of a toType function.
type targetResolver func(b *Builder, arguments []*Node) (*Node, *column.Type)

func listConversionFunctions() []definition {
	const convertsAll = handlesNulls | handlesLowCardinality
	definitions := []definition{
		{"CAST _CAST", 2, 2, convertsAll | caseInsensitive, bindCast(0, false, (*Builder).convertExplicitly)},
		{"accurateCast", 2, 2, convertsAll, bindCast(cast.Lossless, false, (*Builder).convertExplicitly)},
		{"accurateCastOrNull", 2, 2, convertsAll, bindCast(cast.Lossless|cast.DefaultOnFailure, true, (*Builder).convertExplicitly)},
		{"toString", 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			return b.convert(b.applyZone(arguments[0], arguments[1:]), column.String)
		}},
		{"toFixedString", 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			length := b.requireInteger(arguments[1], "the length", 1, 1<<24-1)
			return b.convert(arguments[0], &column.Type{Kind: column.KindFixedString, Length: int(length)})
		}},
		{"toLowCardinality", 1, 1, convertsAll, func(b *Builder, arguments []*Node) *Node {
			if !canBeLowCardinality(arguments[0].Type) {
				return b.refuseTypes(arguments...)
			}
			return b.retype(arguments[0], arguments[0].Type.WithLowCardinality(true))
		}},
		{"toBool", 1, 1, 0, func(b *Builder, arguments []*Node) *Node { return b.convertWithMode(arguments[0], column.Bool, 0) }},
	}
	for _, t := range []*column.Type{
		column.UInt8, column.UInt16, column.UInt32, column.UInt64, column.Int8, column.Int16, column.Int32, column.Int64,
		column.Float32, column.Float64, column.UUID, column.IPv4, column.IPv6,
	} {
		resolve := func(_ *Builder, arguments []*Node) (*Node, *column.Type) { return arguments[0], t }
		definitions = append(definitions, defineConversions("to"+t.String(), 1, 1, resolve)...)
	}
	for bitCount, precision := range map[int]int{32: 9, 64: 18, 128: 38} {
		resolve := func(b *Builder, arguments []*Node) (*Node, *column.Type) {
			return arguments[0], column.DecimalOf(precision, int(b.requireInteger(arguments[1], "the scale", 0, int64(precision))))
		}
		definitions = append(definitions, defineConversions(fmt.Sprint("toDecimal", bitCount), 2, 2, resolve)...)
	}
	definitions = append(definitions, defineConversions("toDate", 1, 2, resolveDate(column.Date))...)
	definitions = append(definitions, defineConversions("toDate32", 1, 2, resolveDate(column.Date32))...)
	definitions = append(definitions, defineConversions("toDateTime", 1, 2, resolveDateTime)...)
	definitions = append(definitions, defineConversions("toDateTime64", 1, 3, resolveDateTime64)...)
	definitions = append(definitions, defineConversions("parseDateTimeBestEffort", 1, 2, resolveDateTime)...)
	definitions = append(definitions, defineConversions("parseDateTime64BestEffort", 1, 3, resolveDateTime64)...)
	return append(definitions, definition{"DATE", 1, 2, handlesNulls | caseInsensitive, withArguments("toDate")})
}

// defineConversions defines name, and its variants that parse a string and replace a failure with NULL or zero.
func defineConversions(name string, minimum, maximum int, resolve targetResolver) []definition {
	mode := cast.DefaultOnFailure
	if !strings.HasSuffix(name, "BestEffort") {
		mode |= cast.BasicTimes
	}
	bindParse := func(isNullable bool) binder {
		return func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments[0])
			value, t := resolve(b, arguments)
			if t.Kind == column.KindDate32 && !isNullable { // Its zero is its minimum.
				return b.call("ifNull", b.convertWithMode(value, t.WithNullable(true), mode), newInteger(t, textvalue.MinDate32))
			}
			return b.convertWithMode(value, t.WithNullable(isNullable), mode)
		}
	}
	bind := func(b *Builder, arguments []*Node) *Node {
		if isNullLiteral(arguments[0]) {
			return arguments[0]
		}
		source := arguments[0]
		arguments[0] = b.unwrap(source)
		value, t := resolve(b, arguments)
		if !source.Type.Nullable {
			return b.convert(value, t)
		}
		return b.convert(b.addNulls(value, b.getNullMask(source)), t.WithNullable(true))
	}
	return []definition{
		{name, minimum, maximum, handlesNulls, bind},
		{name + "OrNull", minimum, maximum, 0, bindParse(true)},
		{name + "OrZero", minimum, maximum, 0, bindParse(false)},
	}
}

func resolveDate(t *column.Type) targetResolver {
	return func(b *Builder, arguments []*Node) (*Node, *column.Type) {
		value := arguments[0]
		if len(arguments) == 2 && isNativeNumber(value.Type.Kind) {
			// A number that is too large for a count of days is a Unix time, to which the zone applies.
			limit := map[column.Kind]int{column.KindDate: math.MaxUint16, column.KindDate32: textvalue.MaxDate32}[t.Kind]
			local := b.convert(b.call("toDateTime", arguments...), t)
			return b.choose(b.call("greater", value, b.NewLiteral(limit)), local, b.convert(value, t)), t
		}
		return b.applyZone(value, arguments[1:]), t
	}
}

func resolveDateTime(b *Builder, arguments []*Node) (*Node, *column.Type) {
	return arguments[0], &column.Type{Kind: column.KindDateTime, TimeZone: b.getZoneName(arguments[0].Type, arguments[1:])}
}

func resolveDateTime64(b *Builder, arguments []*Node) (*Node, *column.Type) {
	t := &column.Type{Kind: column.KindDateTime64, Scale: 3}
	if len(arguments) > 1 {
		t.Scale = int(b.requireInteger(arguments[1], "the scale", 0, 9))
	}
	t.TimeZone = b.getZoneName(arguments[0].Type, arguments[min(2, len(arguments)):])
	return arguments[0], t
}

// getZoneName returns the time zone in an optional argument, or else that of t.
func (b *Builder) getZoneName(t *column.Type, optional []*Node) string {
	if len(optional) == 0 {
		return t.TimeZone
	}
	name := b.requireString(optional[0], "the time zone")
	if _, err := textvalue.LoadZone(name); err != nil {
		b.fail(errcode.BadArguments, "%w", err)
		return ""
	}
	b.TimeZones = append(b.TimeZones, name)
	return name
}

// applyZone gives a DateTime or a DateTime64 the time zone in an optional argument.
func (b *Builder) applyZone(node *Node, optional []*Node) *Node {
	t := *node.Type
	if t.TimeZone = b.getZoneName(node.Type, optional); !hasTimeOfDay(t.Kind) {
		return node
	}
	return b.retype(node, &t)
}

func hasTimeOfDay(k column.Kind) bool { return k == column.KindDateTime || k == column.KindDateTime64 }

func bindCast(mode cast.Mode, isNullable bool, convert func(*Builder, *Node, *column.Type, cast.Mode) *Node) binder {
	return func(b *Builder, arguments []*Node) *Node {
		name := b.requireString(arguments[1], "the type")
		parsed, err := column.ParseType(name)
		if err != nil {
			return b.Fail(err)
		}
		b.TimeZones = append(b.TimeZones, parsed.ListTimeZones()...)
		t := *parsed
		if t.Nullable = t.Nullable || isNullable; t.Nullable && t.Kind >= column.KindArray {
			return b.fail(errcode.IllegalTypeOfArgument, "%s cannot be Nullable", parsed)
		}
		if hasTimeOfDay(t.Kind) && t.TimeZone == "" {
			t.TimeZone = arguments[0].Type.TimeZone
		}
		return convert(b, arguments[0], &t, mode)
	}
}

// convertExplicitly is the conversion of CAST and its accurate variants.
func (b *Builder) convertExplicitly(node *Node, t *column.Type, mode cast.Mode) *Node {
	// In ClickHouse an accurate cast also drops the digits beyond a scale, and takes any number as a Bool.
	if from := node.Type.Kind; t.Kind == column.KindDecimal || t.Kind == column.KindBool ||
		from == column.KindDecimal || from == column.KindDateTime64 || from.IsTemporal() && t.Kind.IsTemporal() ||
		from.IsString() && hasTimeOfDay(t.Kind) {
		return b.convertWithMode(node, t, mode&^cast.Lossless)
	}
	if mode&cast.Lossless != 0 && cast.CanRoundToFloat(node.Type, t) && !b.omitsCorrection(schema.FunctionVersion4) {
		return b.convertWithMode(node, t, mode|cast.ExactFloats)
	}
	return b.convertWithMode(node, t, mode)
}

// Convert returns node converted to t as by CAST.
func (b *Builder) Convert(node *Node, t *column.Type) *Node {
	b.name = "CAST"
	return b.convertWithMode(node, t, 0)
}

// CastWithSaturation is CAST of arguments, but gives a date or a time outside the range of the type the nearest value.
func (b *Builder) CastWithSaturation(arguments ...*Node) *Node {
	if b.name = "CAST"; b.err != nil {
		return arguments[0]
	}
	return bindCast(cast.SaturatesTimes, false, (*Builder).convertExplicitly)(b, arguments)
}

// convert is an implicit conversion. Unlike CAST, it keeps the value of a UInt8 that becomes a Bool.
func (b *Builder) convert(node *Node, t *column.Type) *Node { return b.convertImplicitly(node, t, 0) }

// convertToSupertype is convert to a common type. As in ClickHouse, a late Date saturates, although it wraps in toDateTime.
func (b *Builder) convertToSupertype(node *Node, t *column.Type) *Node {
	if cast.ConvertsDateToDateTime(node.Type, t) && !b.omitsCorrection(schema.FunctionVersion3) {
		return b.convertImplicitly(node, t, cast.SaturatesDates)
	}
	return b.convert(node, t)
}

func (b *Builder) convertImplicitly(node *Node, t *column.Type, mode cast.Mode) *Node {
	if node.Type.Kind == column.KindUInt8 && t.Kind == column.KindBool {
		return b.retype(b.convert(node, column.UInt8.WithNullable(t.Nullable)), t)
	}
	if b.err == nil && t.Elements != nil {
		if widened := cast.WidenBooleans(t, node.Type); !widened.Equal(t) && !b.omitsCorrection(schema.FunctionVersion3) {
			return b.retype(b.convertWithMode(node, widened, mode), t)
		}
	}
	return b.convertWithMode(node, t, mode)
}

func (b *Builder) convertWithMode(node *Node, t *column.Type, mode cast.Mode) *Node {
	if b.err != nil || node.Type.Equal(t) && node.Annotation == nil {
		return node
	}
	return b.memoize(fmt.Sprint("convert ", t, mode, b.ChecksOverflow), []*Node{node}, func() *Node {
		conversion, err := b.prepareConversion(node.Type, t, b.getConversionMode(node.Type, t, mode))
		if err != nil {
			return b.fail(errcode.IllegalTypeOfArgument, "%w", err)
		}
		if t.Nullable && !conversion.CanFail && !node.Type.Kind.IsString() && mode == 0 {
			if plain, _ := b.prepareConversion(node.Type.Base(), t.Base(), mode); plain.IsMonotonic {
				return b.retype(b.addNulls(b.convert(b.unwrap(node), t.Base()), b.getNullMask(node)), t)
			}
		}
		operation := b.withOverflowTest(newConversionOperation(conversion), b.newConversionTest(node.Type, t, mode))
		operation.IsBoundedByOperands = t.Kind == column.KindString && node.Type.Kind < column.KindArray && !node.Type.Kind.IsEnum() && node.Type.State == nil
		return b.apply(t, withEstimate(operation, newConversionEstimate(node.Type, t)), node)
	})
}

func newConversionOperation(conversion cast.Conversion) graph.Operation {
	if conversion.NewConverter == nil && conversion.IsMonotonic && conversion.Domain == nil {
		return graph.Operation{}
	}
	operation := newViewOperation(func(vector column.Vector) column.Vector { return vector })
	if conversion.NewConverter != nil {
		operation.IsView = false
		operation.NewKernel = func() graph.Kernel {
			convert := conversion.NewConverter()
			return func(operands []column.Vector, _ int) (column.Vector, error) { return convert(operands[0]) }
		}
	}
	if operation.CanFail = conversion.CanFail; conversion.IsMonotonic {
		return markIncreasing(operation, conversion.Domain)
	}
	return operation
}
