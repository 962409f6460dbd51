package function

import (
	"math"
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listBucketFunctions() []definition {
	defineBucket := func(name, unitName string, count int64) definition {
		return definition{name, 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			return b.truncateTime(arguments[0], findTimeUnit(unitName), count, arguments[1:], false)
		}}
	}
	return []definition{
		defineBucket("toStartOfYear", "year", 1),
		defineBucket("toStartOfQuarter", "quarter", 1),
		defineBucket("toStartOfMonth", "month", 1),
		defineBucket("toMonday", "week", 1),
		defineBucket("toStartOfDay", "day", 1),
		defineBucket("toStartOfHour", "hour", 1),
		defineBucket("timeSlot", "minute", 30),
		defineBucket("toStartOfFifteenMinutes", "minute", 15),
		defineBucket("toStartOfTenMinutes", "minute", 10),
		defineBucket("toStartOfFiveMinutes toStartOfFiveMinute", "minute", 5),
		defineBucket("toStartOfMinute", "minute", 1),
		{"toLastDayOfMonth", 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			return b.mapToDate(b.applyZone(arguments[0], arguments[1:]), func(days int64) int64 { return getMonthStart(getMonthNumber(days)+1) - 1 })
		}},
		{"toStartOfSecond", 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(func(k column.Kind) bool { return k == column.KindDateTime64 }, arguments[0])
			node := b.applyZone(arguments[0], arguments[1:])
			return b.fromInt64(b.floorToMultiple(b.toInt64(node), cast.PowerOfTen(node.Type.Scale)), node.Type)
		}},
		{"toStartOfWeek", 1, 3, 0, bindStartOfWeek},
		{"toStartOfInterval", 2, 3, acceptsInterval, func(b *Builder, arguments []*Node) *Node {
			unit, ok := arguments[1].Annotation.(*timeUnit)
			if !ok || arguments[0].Annotation != nil {
				return b.refuseTypes(arguments...)
			}
			return b.truncateTime(arguments[0], unit, b.requireInteger(arguments[1], "the interval", 1, math.MaxInt32), arguments[2:], false)
		}},
		{"dateTrunc date_trunc", 2, 3, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			kind := arguments[1].Type.Kind
			isExtended := kind == column.KindDate32 || kind == column.KindDateTime64
			return b.truncateTime(arguments[1], b.requireTimeUnit(arguments[0]), 1, arguments[2:], isExtended)
		}},
	}
}

func clampDate(days int64) int64 { return max(min(days, math.MaxUint16), 0) }

func floorToMultiple(value, step int64) int64 { return cast.FloorDivide(value, step) * step }

func (b *Builder) floorToMultiple(node *Node, step int64) *Node {
	domain := cast.NewLimits(math.MinInt64+step, math.MaxInt64)
	return b.mapIntegers(node, domain, func(value int64) int64 { return floorToMultiple(value, step) })
}

func bindStartOfWeek(b *Builder, arguments []*Node) *Node {
	startsOnSunday := int64(1)
	if len(arguments) > 1 {
		startsOnSunday -= b.requireInteger(arguments[1], "the mode", 0, 9) % 2
	}
	return b.mapToDate(b.applyZone(arguments[0], arguments[min(2, len(arguments)):]),
		func(days int64) int64 { return days - getWeekday(days+startsOnSunday) })
}

// truncateTime returns the start of the bucket of count units. The result is a Date or a DateTime, or with
// isExtended a Date32 or a DateTime64.
func (b *Builder) truncateTime(node *Node, unit *timeUnit, count int64, zoneArgument []*Node, isExtended bool) *Node {
	t := &column.Type{Kind: column.KindDateTime, TimeZone: b.getZoneName(node.Type, zoneArgument)}
	if isExtended {
		t.Kind = column.KindDateTime64
	}
	node = b.applyZone(node, zoneArgument)
	switch zone := b.getZone(t); {
	case unit.months != 0 || unit.days > 1:
		if isExtended {
			return b.mapDays(node, column.Date32, increasing, func(days int64) int64 { return unit.truncateDays(days, count) })
		}
		return b.mapToDate(node, func(days int64) int64 { return unit.truncateDays(days, count) })
	case unit.days == 1:
		return b.mapDays(node, t, increasing, func(days int64) int64 {
			start := cast.GetDayStart(zone, floorToMultiple(days, count))
			if !isExtended {
				return max(start, 0)
			}
			return start
		})
	case !hasTimeOfDay(node.Type.Kind), unit.scale > 0 && node.Type.Kind != column.KindDateTime64:
		return b.fail(errcode.IllegalTypeOfArgument, "%s has no unit %s", node.Type, unit.name)
	case unit.scale > 0:
		t.Kind, t.Scale = column.KindDateTime64, unit.scale
		return b.fromInt64(b.floorToMultiple(b.getTicks(node, t), count), t)
	}
	return b.truncateSeconds(node, t, unit.seconds*count, unit.seconds == secondsPerHour)
}

// truncateDays counts weeks from the first Monday of 1970, months from 1900 and years from the year 0.
func (u *timeUnit) truncateDays(days, count int64) int64 {
	if u.months == 0 {
		return floorToMultiple(days-4, count*u.days) + 4
	}
	origin := int64(1900 * 12)
	if u.months == 12 {
		origin = 0
	}
	return getMonthStart(floorToMultiple(getMonthNumber(days)-origin, count*u.months) + origin)
}

// truncateSeconds follows ClickHouse's three ways to count steps: several hours on the local clock, minutes
// from 1970, and other steps from the start of the day unless the zone has whole hours.
func (b *Builder) truncateSeconds(node *Node, t *column.Type, step int64, isHours bool) *Node {
	zone := b.getZone(t)
	var compute func(seconds int64) int64
	switch {
	case isHours && step > secondsPerHour:
		compute = func(seconds int64) int64 {
			local := seconds + zone.GetOffset(seconds)
			return cast.GetFirstInstant(zone, local-floorModulo(local, secondsPerDay)%step)
		}
	case (isHours || step%secondsPerMinute != 0) && !cast.HasWholeHours(zone):
		compute = func(seconds int64) int64 {
			dayStart := cast.GetDayStart(zone, cast.FloorDivide(seconds+zone.GetOffset(seconds), secondsPerDay))
			return dayStart + floorToMultiple(seconds-dayStart, step)
		}
	case node.Type.Kind == column.KindDateTime && step > 1 && step <= math.MaxUint32:
		return b.apply(t, newFloorOperation(uint32(step)), node)
	default:
		return b.fromInt64(b.floorToMultiple(b.getSeconds(node, ""), step), t)
	}
	domain := calendarDomain.Intersect(cast.FindMonotonicDomain(zone, compute))
	return b.fromInt64(b.mapIntegers(b.getSeconds(node, ""), domain, compute), t)
}

// newFloorOperation rounds down to a multiple of step, like newConstantDivision.
func newFloorOperation(step uint32) graph.Operation {
	reciprocal := math.MaxUint64/uint64(step) + 1
	return markIncreasing(newUnaryOperation(func(results, values []uint32) {
		results = results[:len(values)]
		for row, value := range values {
			quotient, _ := bits.Mul64(reciprocal, uint64(value))
			results[row] = uint32(quotient) * step
		}
	}), nil)
}
