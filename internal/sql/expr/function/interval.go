package function

import (
	"math"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// timeUnit is the annotation of an Int64 node that is an interval. Exactly one of its lengths is set.
type timeUnit struct {
	name    string
	aliases string // For dateDiff, separated by spaces.
	scale   int    // The unit is 10^-scale seconds.
	seconds int64
	days    int64
	months  int64
}

var timeUnits = []*timeUnit{
	{name: "Nanosecond", aliases: "ns", scale: 9},
	{name: "Microsecond", aliases: "us u", scale: 6},
	{name: "Millisecond", aliases: "ms", scale: 3},
	{name: "Second", aliases: "ss s", seconds: 1},
	{name: "Minute", aliases: "mi n", seconds: secondsPerMinute},
	{name: "Hour", aliases: "hh h", seconds: secondsPerHour},
	{name: "Day", aliases: "dd d", days: 1},
	{name: "Week", aliases: "wk ww", days: 7},
	{name: "Month", aliases: "mm m", months: 1},
	{name: "Quarter", aliases: "qq q", months: 3},
	{name: "Year", aliases: "yyyy yy", months: 12},
}

// findTimeUnit returns the unit with a name in singular or plural, or with an alias, or nil.
func findTimeUnit(name string) *timeUnit {
	name = strings.ToLower(name)
	for _, unit := range timeUnits {
		singular := strings.ToLower(unit.name)
		if name == singular || name == singular+"s" || strings.Contains(" "+unit.aliases+" ", " "+name+" ") {
			return unit
		}
	}
	return nil
}

func (b *Builder) requireTimeUnit(node *Node) *timeUnit {
	name := b.requireString(node, "the unit")
	if unit := findTimeUnit(name); unit != nil {
		return unit
	}
	b.fail(errcode.BadArguments, "unknown unit %q", name)
	return timeUnits[0]
}

func listIntervalFunctions() []definition {
	definitions := []definition{
		{"dateDiff date_diff timestampDiff timestamp_diff", 3, 4, caseInsensitive, bindDateDifference},
		{"addDate", 2, 2, acceptsInterval | caseInsensitive, addition.bind},
		{"subDate", 2, 2, acceptsInterval | caseInsensitive, subtraction.bind},
	}
	for _, unit := range timeUnits {
		bindShift := func(operator arithmeticOperator) binder {
			return func(b *Builder, arguments []*Node) *Node {
				return operator.bindTemporal(b, arguments[0], b.newInterval(unit, arguments[1]))
			}
		}
		bindInterval := func(b *Builder, arguments []*Node) *Node { return b.newInterval(unit, arguments[0]) }
		definitions = append(definitions,
			definition{"toInterval" + unit.name, 1, 1, 0, bindInterval},
			definition{"add" + unit.name + "s", 2, 2, 0, bindShift(addition)},
			definition{"subtract" + unit.name + "s", 2, 2, 0, bindShift(subtraction)})
	}
	return definitions
}

func (b *Builder) newInterval(unit *timeUnit, count *Node) *Node {
	b.requireKinds(func(k column.Kind) bool { return isNativeNumber(k) || k == column.KindString }, count)
	interval := b.apply(column.Int64, graph.Operation{}, b.convert(count, column.Int64))
	if b.err == nil {
		interval.Annotation = unit
	}
	return interval
}

// bindTemporal binds plus or minus with a date, a time or an interval.
func (o arithmeticOperator) bindTemporal(b *Builder, left, right *Node) *Node {
	if o == addition && (right.Type.Kind.IsTemporal() || left.Annotation != nil) {
		left, right = right, left
	}
	unit, isInterval := right.Annotation.(*timeUnit)
	if isInterval && left.Type.Kind == column.KindString {
		left = b.call("toDateTime64", left)
	}
	switch l, r := left.Type, right.Type; {
	case !l.Kind.IsTemporal():
	case isInterval:
		count := b.retype(right, column.Int64)
		if o == subtraction {
			count = b.call("negate", count)
		}
		return b.addInterval(left, unit, count)
	case isNativeNumber(r.Kind) && l.Kind == column.KindDateTime64:
		return o.bindTemporal(b, left, b.newInterval(findTimeUnit("second"), right))
	case isNativeNumber(r.Kind):
		return b.fromInt64(o.apply(b, column.Int64, b.toInt64(left), right), l)
	case o == subtraction && l.Kind == r.Kind && l.Kind != column.KindDateTime64:
		return o.apply(b, column.Int32, b.toPlainNumber(left), b.toPlainNumber(right))
	case o == subtraction && hasTimeOfDay(l.Kind) && hasTimeOfDay(r.Kind):
		return o.bindDecimal(b, b.toPlainNumber(left), b.toPlainNumber(right))
	}
	return b.refuseTypes(left, right)
}

func (b *Builder) addInterval(node *Node, unit *timeUnit, count *Node) *Node {
	t := *node.Type
	if unit.days+unit.months != 0 {
		if cast.IsDate(&t) && unit.days != 0 || b.getZone(&t).IsFixed() && unit.days != 0 {
			ticksPerDay := int64(1)
			if !cast.IsDate(&t) {
				ticksPerDay = secondsPerDay * cast.PowerOfTen(t.Scale)
			}
			return b.addTicks(node, count, unit.days*ticksPerDay)
		}
		return b.addCalendarInterval(node, unit, count)
	}
	switch {
	case cast.IsDate(&t) && unit.scale > 0:
		return b.refuseTypes(node)
	case t.Kind == column.KindDate:
		t.Kind = column.KindDateTime
	case t.Kind == column.KindDate32:
		t.Kind, t.Scale = column.KindDateTime64, 3
	case unit.scale > 0:
		t.Kind, t.Scale = column.KindDateTime64, max(t.Scale, unit.scale)
	}
	return b.addTicks(b.convert(node, &t), count, max(unit.seconds, 1)*cast.PowerOfTen(t.Scale-unit.scale))
}

func (b *Builder) addTicks(node, count *Node, ticksPerUnit int64) *Node {
	ticks := multiplication.apply(b, column.Int64, count, b.NewLiteral(ticksPerUnit))
	return b.fromInt64(addition.apply(b, column.Int64, b.toInt64(node), ticks), node.Type)
}

// shiftDays adds count units to a day. A month that is too short ends the shift on its last day.
func (u *timeUnit) shiftDays(days, count int64) int64 {
	if u.months == 0 {
		return days + count*u.days
	}
	months := getMonthNumber(days)
	target := months + max(min(count, math.MaxInt32), math.MinInt32)*u.months
	return min(getMonthStart(target)+days-getMonthStart(months), getMonthStart(target+1)-1)
}

// addCalendarInterval adds days or months to the local date, and keeps the local time of day.
func (b *Builder) addCalendarInterval(node *Node, unit *timeUnit, count *Node) *Node {
	t := node.Type
	zone, multiplier := b.getZone(t), cast.PowerOfTen(t.Scale)
	minimum := int64(math.MinInt64)
	if (t.Kind == column.KindDate || t.Kind == column.KindDateTime) && !b.ChecksOverflow {
		minimum = 0
	}
	operation := mapPairs(func(value, count int64) int64 {
		if cast.IsDate(t) {
			return max(unit.shiftDays(value, count), minimum)
		}
		seconds := cast.FloorDivide(value, multiplier)
		local := seconds + zone.GetOffset(seconds)
		days := cast.FloorDivide(local, secondsPerDay)
		shifted := zone.ToUnix(local + (unit.shiftDays(days, count)-days)*secondsPerDay)
		return max(value+(shifted-seconds)*multiplier, minimum)
	})
	operation = b.withRangeCheck(operation, column.Int64, func(value, count float64) float64 {
		return value + count*float64(unit.days+31*unit.months)*(secondsPerDay+secondsPerHour)*float64(multiplier)
	})
	// With these bounds no result overflows, whatever the scale.
	const maximumShiftDays, maximumTicks = 50 * 366, 7_500_000_000e9
	if n, ok := peekInteger(count); ok && math.Abs(float64(n))*float64(unit.days+31*unit.months) <= maximumShiftDays {
		limit := min(1<<40, maximumTicks/multiplier) * multiplier
		operation = markIncreasing(operation, cast.NewLimits(-limit, limit))
		if !cast.IsDate(t) {
			// Both offsets vary, and the last days of a month can map to the same day.
			operation.Monotonicity.Tolerance = (2*cast.GetOffsetSpread(zone) + min(unit.months, 1)*secondsPerDay) * multiplier
		}
	}
	return b.fromInt64(b.apply(column.Int64, operation, b.toInt64(node), count), t)
}

// bindDateDifference counts the boundaries of a unit between two times.
func bindDateDifference(b *Builder, arguments []*Node) *Node {
	unit := b.requireTimeUnit(arguments[0])
	count := func(node *Node) *Node {
		zoneName := b.getZoneName(node.Type, arguments[3:])
		node = b.applyZone(node, arguments[3:])
		switch {
		case unit.months != 0:
			return b.floorDivide(b.mapDays(node, column.Int64, increasing, getMonthNumber), unit.months)
		case unit.days != 0:
			return b.mapDays(node, column.Int64, increasing, func(days int64) int64 { return cast.FloorDivide(days+3, unit.days) })
		case unit.seconds != 0:
			seconds := b.getSeconds(node, zoneName)
			if unit.seconds == secondsPerHour { // ClickHouse counts hours from the offset that the zone had in 1970.
				seconds = subtraction.apply(b, column.Int64, seconds, b.NewLiteral(b.getZone(&column.Type{Kind: column.KindDateTime, TimeZone: zoneName}).GetOffset(0)))
			}
			return b.floorDivide(seconds, unit.seconds)
		}
		b.requireKinds(column.Kind.IsTemporal, node)
		return b.toInt64(b.convert(node, &column.Type{Kind: column.KindDateTime64, Scale: unit.scale, TimeZone: zoneName}))
	}
	return subtraction.apply(b, column.Int64, count(arguments[2]), count(arguments[1]))
}
