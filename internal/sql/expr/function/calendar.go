package function

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// Date functions are chains of Int64 steps: from the argument to local days or to seconds, through a
// calendar computation, and to the result type. Each step states its own monotonicity.

const (
	secondsPerMinute = 60
	secondsPerHour   = 3600
	secondsPerDay    = cast.SecondsPerDay
)

// calendarDomain is a range of seconds or days in which no calendar computation overflows.
var calendarDomain = cast.NewLimits(-1<<40, 1<<40)

type monotonicity bool

const (
	increasing monotonicity = true
	cyclic     monotonicity = false
)

func listCalendarFunctions() []definition {
	defineDatePart := func(name string, t *column.Type, order monotonicity, compute func(year, month, day int) int) definition {
		return defineDayFunction(name, t, order, func(days int64) int64 { return int64(compute(textvalue.CivilFromDays(days))) })
	}
	defineTimePart := func(name string, divisor, modulus int64) definition {
		return definition{name, 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(hasTimeOfDay, arguments[0])
			count := b.call("intDiv", b.getSecondOfDay(b.applyZone(arguments[0], arguments[1:])), b.NewLiteral(divisor))
			return b.call("modulo", count, b.NewLiteral(modulus))
		}}
	}
	definitions := []definition{
		defineDatePart("toYear", column.UInt16, increasing, func(year, _, _ int) int { return year }),
		defineDatePart("toQuarter", column.UInt8, cyclic, func(_, month, _ int) int { return (month + 2) / 3 }),
		defineDatePart("toMonth", column.UInt8, cyclic, func(_, month, _ int) int { return month }),
		defineDatePart("toDayOfMonth", column.UInt8, cyclic, func(_, _, day int) int { return day }),
		defineDatePart("toYYYYMM", column.UInt32, increasing, func(year, month, _ int) int { return year*100 + month }),
		defineDatePart("toYYYYMMDD", column.UInt32, increasing, func(year, month, day int) int { return year*10000 + month*100 + day }),
		defineDayFunction("toDayOfYear", column.UInt16, cyclic, getDayOfYear),
		defineDayFunction("toISOWeek", column.UInt8, cyclic, getISOWeek),
		defineDayFunction("toISOYear", column.UInt16, increasing, getISOYear),
		defineTimePart("toHour", secondsPerHour, 24),
		defineTimePart("toMinute", secondsPerMinute, 60),
		defineTimePart("toSecond", 1, 60),
		{"toWeek week", 1, 3, caseInsensitive, bindWeek},
		{"makeDate", 3, 3, caseInsensitive, bindMakeDate},
		{"toMillisecond", 1, 1, 0, bindMillisecond},
		{"toDayOfWeek", 1, 3, 0, bindDayOfWeek},
		{"toYYYYMMDDhhmmss", 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			return b.mapLocalTime(b.applyZone(arguments[0], arguments[1:]), column.UInt64, func(local int64) int64 {
				year, month, day := textvalue.CivilFromDays(cast.FloorDivide(local, secondsPerDay))
				second := floorModulo(local, secondsPerDay)
				return int64(year*10000+month*100+day)*1e6 + second/3600*10000 + second/60%60*100 + second%60
			})
		}},
	}
	for alias, name := range map[string]string{
		"YEAR": "toYear", "QUARTER": "toQuarter", "MONTH": "toMonth", "DAY DAYOFMONTH": "toDayOfMonth",
		"DAYOFYEAR": "toDayOfYear", "DAYOFWEEK": "toDayOfWeek", "HOUR": "toHour", "MINUTE": "toMinute", "SECOND": "toSecond",
	} {
		definitions = append(definitions, definition{alias, 1, 2, caseInsensitive, withArguments(name)})
	}
	return definitions
}

// defineDayFunction defines name(date [, zone]) as a function of the local day.
func defineDayFunction(name string, t *column.Type, order monotonicity, compute func(days int64) int64) definition {
	return definition{name, 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
		return b.mapDays(b.applyZone(arguments[0], arguments[1:]), t, order, compute)
	}}
}

func bindMillisecond(b *Builder, arguments []*Node) *Node {
	b.requireKinds(hasTimeOfDay, arguments[0])
	multiplier := cast.PowerOfTen(arguments[0].Type.Scale)
	return b.fromInt64(b.mapIntegers(b.toInt64(arguments[0]), nil, func(ticks int64) int64 {
		return floorModulo(ticks, multiplier) * 1000 / multiplier
	}), column.UInt16)
}

func bindDayOfWeek(b *Builder, arguments []*Node) *Node {
	mode := int64(0)
	if len(arguments) > 1 {
		mode = b.requireInteger(arguments[1], "the mode", 0, 3)
	}
	shift, first := mode/2, [4]int64{1, 0, 0, 1}[mode]
	return b.mapDays(b.applyZone(arguments[0], arguments[min(2, len(arguments)):]), column.UInt8, cyclic,
		func(days int64) int64 { return getWeekday(days+shift) + first })
}

// bindWeek numbers weeks by MySQL's modes 0 to 7.
func bindWeek(b *Builder, arguments []*Node) *Node {
	mode := b.requireInteger(append(arguments, b.NewLiteral(0))[1], "the mode", 0, 7)
	startsOnSunday, continuesPreviousYear := 1-mode&1, mode&2 != 0
	// Week 1 contains January 4 if it needs four days of the year, and January 7 if it needs all.
	anchor := [8]int{7, 4, 7, 4, 4, 7, 4, 7}[mode]
	getFirstWeek := func(year int) int64 {
		days := textvalue.DaysFromCivil(year, 1, anchor)
		return days - getWeekday(days+startsOnSunday)
	}
	return b.mapDays(b.applyZone(arguments[0], arguments[min(2, len(arguments)):]), column.UInt8, cyclic, func(days int64) int64 {
		year, _, _ := textvalue.CivilFromDays(days)
		if continuesPreviousYear && days < getFirstWeek(year) {
			year--
		} else if continuesPreviousYear && days >= getFirstWeek(year+1) {
			year++
		}
		return cast.FloorDivide(days-getFirstWeek(year), 7) + 1
	})
}

// bindMakeDate gives 1970-01-01 for a date outside the range of Date. A day past the end of its month carries over.
func bindMakeDate(b *Builder, arguments []*Node) *Node {
	b.requireKinds(column.Kind.IsInteger, arguments...)
	operation := newFixedOperation(func(results []uint16, operands []column.Vector) {
		years, months, days := column.GetValues[int64](operands[0]), column.GetValues[int64](operands[1]), column.GetValues[int64](operands[2])
		for row, year := range years {
			month, day := months[row], days[row]
			if results[row] = 0; year >= 1970 && year <= 2149 && month >= 1 && month <= 12 && day >= 1 && day <= 31 {
				if result := getMonthStart(year*12+month-1) + day - 1; result == clampDate(result) {
					results[row] = uint16(result)
				}
			}
		}
	})
	operation = b.withOverflowTest(operation, func(operands []column.Vector, row int) bool {
		return !floatRange{1970, 2148}.contains(getFloat(operands[0], row))
	})
	return b.apply(column.Date, operation, b.convertAll(arguments, column.Int64)...)
}

func floorModulo(value, divisor int64) int64 { return value - cast.FloorDivide(value, divisor)*divisor }

// getWeekday returns 0 for Monday.
func getWeekday(days int64) int64 { return floorModulo(days+3, 7) }

func getDayOfYear(days int64) int64 {
	year, _, _ := textvalue.CivilFromDays(days)
	return days - textvalue.DaysFromCivil(year, 1, 1) + 1
}

// getThursday returns the day that decides to which ISO year the week of days belongs.
func getThursday(days int64) int64 { return days - getWeekday(days) + 3 }

func getISOWeek(days int64) int64 { return (getDayOfYear(getThursday(days))-1)/7 + 1 }

func getISOYear(days int64) int64 { return cast.FloorDivide(getMonthNumber(getThursday(days)), 12) }

// getMonthNumber returns the number of months since January of the year 0.
func getMonthNumber(days int64) int64 {
	year, month, _ := textvalue.CivilFromDays(days)
	return int64(year)*12 + int64(month) - 1
}

// getMonthStart is the inverse of getMonthNumber.
func getMonthStart(months int64) int64 {
	return textvalue.DaysFromCivil(int(cast.FloorDivide(months, 12)), int(floorModulo(months, 12))+1, 1)
}

// toInt64 returns the integer that stores a date or a time.
func (b *Builder) toInt64(node *Node) *Node {
	if !b.requireKinds(column.Kind.IsTemporal, node) {
		return node
	}
	return b.convert(b.retype(node, cast.GetStorageType(node.Type)), column.Int64)
}

// fromInt64 stores an integer as t, with wraparound.
func (b *Builder) fromInt64(node *Node, t *column.Type) *Node {
	return b.retype(b.convert(node, cast.GetStorageType(t)), t)
}

// mapIntegers calls compute once for each run of equal Int64 values. compute never decreases in domain,
// unless that is nil.
func (b *Builder) mapIntegers(node *Node, domain *cast.Limits, compute func(int64) int64) *Node {
	operation := newUnaryOperation(func(results, values []int64) {
		var previous, result int64
		for row, value := range values {
			if value != previous || row == 0 {
				previous, result = value, compute(value)
			}
			results[row] = result
		}
	})
	if domain != nil {
		operation = markIncreasing(operation, domain)
	}
	return b.apply(column.Int64, operation, node)
}

// getDays returns the local days since 1970 as Int64.
func (b *Builder) getDays(node *Node) *Node {
	if hasTimeOfDay(node.Type.Kind) {
		node = b.convert(node, column.Date32)
	}
	return b.toInt64(node)
}

func (b *Builder) mapDays(node *Node, t *column.Type, order monotonicity, compute func(days int64) int64) *Node {
	var domain *cast.Limits
	if order == increasing {
		domain = calendarDomain
	}
	return b.fromInt64(b.mapIntegers(b.getDays(node), domain, compute), t)
}

// getSeconds returns the Unix time as Int64. A date starts at midnight in zoneName.
func (b *Builder) getSeconds(node *Node, zoneName string) *Node {
	if cast.IsDate(node.Type) {
		node = b.convert(node, &column.Type{Kind: column.KindDateTime64, TimeZone: zoneName})
	}
	return b.floorDivide(b.toInt64(node), cast.PowerOfTen(node.Type.Scale))
}

func (b *Builder) floorDivide(node *Node, divisor int64) *Node {
	if divisor == 1 {
		return node
	}
	limits, _ := cast.GetLimits(column.Int64)
	return b.mapIntegers(node, limits, func(value int64) int64 { return cast.FloorDivide(value, divisor) })
}

// mapLocalTime computes a function of the local time, in seconds since 1970-01-01 00:00:00 local.
func (b *Builder) mapLocalTime(node *Node, t *column.Type, compute func(local int64) int64) *Node {
	zone := b.getZone(node.Type)
	return b.fromInt64(b.mapIntegers(b.getSeconds(node, "UTC"), nil, func(seconds int64) int64 {
		return compute(seconds + zone.GetOffset(seconds))
	}), t)
}

// getSecondOfDay returns the local time of day as UInt32.
func (b *Builder) getSecondOfDay(node *Node) *Node {
	if node.Type.Kind != column.KindDateTime {
		return b.mapLocalTime(node, column.UInt32, func(local int64) int64 { return floorModulo(local, secondsPerDay) })
	}
	zone := b.getZone(node.Type)
	return b.apply(column.UInt32, newUnaryOperation(func(results, times []uint32) {
		offset, isCommon := cast.FindCommonOffset(zone, times)
		for row, seconds := range times {
			if !isCommon {
				offset = zone.GetOffset(int64(seconds))
			}
			results[row] = uint32(uint64(int64(seconds)+offset+secondsPerDay) % secondsPerDay)
		}
	}), node)
}
