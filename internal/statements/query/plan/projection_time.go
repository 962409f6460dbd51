package plan

import (
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

const (
	hourSeconds = 3600
	daySeconds  = 24 * hourSeconds
	// severalHoursSeconds stands for the length of a period of several hours, which depends on the offsets of its day.
	severalHoursSeconds = 900
)

// periodFunction is a function of a time that is constant within each period of a calendar.
type periodFunction struct {
	seconds uint64 // The length of the periods. A function of the date has daySeconds, whatever its own periods are.
	// isStart says that the result is the start of the period. isOrdered says that it never falls as the time rises.
	isStart, isOrdered bool
	origin             periodOrigin
}

// periodOrigin says from where a periodFunction counts its periods.
type periodOrigin uint8

const (
	localClock periodOrigin = iota // The midnights of a time zone.
	localDate                      // The result depends only on the date in a time zone.
	unixEpoch                      // The periods are the same in all zones.
)

var periodFunctions = func() map[string]periodFunction {
	functions := map[string]periodFunction{"toMinute": {seconds: 60}, "toHour": {seconds: hourSeconds}}
	functions["toStartOfHour"] = periodFunction{seconds: hourSeconds, isStart: true, isOrdered: true}
	for name, seconds := range map[string]uint64{"toStartOfMinute": 60, "toStartOfFiveMinutes": 300, "toStartOfTenMinutes": 600, "toStartOfFifteenMinutes": 900} {
		functions[name] = periodFunction{seconds: seconds, isStart: true, isOrdered: true, origin: unixEpoch}
	}
	for name := range strings.FieldsSeq("toStartOfDay toDate") {
		functions[name] = periodFunction{seconds: daySeconds, isStart: true, isOrdered: true, origin: localDate}
	}
	for name := range strings.FieldsSeq("toYYYYMMDD toYYYYMM toYear toStartOfMonth toStartOfQuarter toStartOfYear") {
		functions[name] = periodFunction{seconds: daySeconds, isOrdered: true, origin: localDate}
	}
	for name := range strings.FieldsSeq("toMonday toStartOfWeek toQuarter toMonth toDayOfYear toDayOfMonth toDayOfWeek") {
		functions[name] = periodFunction{seconds: daySeconds, origin: localDate}
	}
	return functions
}()

var intervalSeconds = map[string]uint64{
	"toIntervalSecond": 1, "toIntervalMinute": 60, "toIntervalHour": hourSeconds, "toIntervalDay": daySeconds,
	"toIntervalWeek": daySeconds, "toIntervalMonth": daySeconds, "toIntervalQuarter": daySeconds, "toIntervalYear": daySeconds,
}

// periodCall is a periodFunction of a source column. It is zero for another expression.
type periodCall struct {
	periodFunction
	call *sql.Function
	zone *textvalue.Zone // That of its last argument, or else that of the column.
}

func (c periodCall) applyTo(value sql.Expression) sql.Expression {
	return sql.NewCall(c.call.Name, slices.Concat([]sql.Expression{value}, c.call.Arguments[1:])...)
}

func (i *inlinedAggregation) parsePeriodCall(e sql.Expression) periodCall {
	call, ok := e.(*sql.Function)
	if !ok || len(call.Arguments) == 0 || i.getTimeKind(call.Arguments[0]) == column.KindNothing {
		return periodCall{}
	}
	source, _ := i.findColumn(call.Arguments[0])
	result, others, zoneName := periodCall{periodFunction: periodFunctions[call.Name], call: call}, call.Arguments[1:], source.Type.TimeZone
	if call.Name == "toStartOfInterval" && len(others) > 0 {
		result.periodFunction, others = parseInterval(others[0]), others[1:]
	}
	for _, argument := range others { // A time zone, or the mode of a week.
		literal, isLiteral := argument.(*sql.Literal)
		if !isLiteral {
			return periodCall{}
		}
		if name, isName := literal.Value.(string); isName {
			zoneName = name
		}
	}
	var err error
	if result.zone, err = textvalue.LoadZone(zoneName); err != nil || result.seconds == 0 {
		return periodCall{}
	}
	// The start of a day is a DateTime, which wraps for a Date after 2106.
	if source.Type.Kind == column.KindDate && result.isStart && call.Name != "toDate" {
		result.isStart, result.isOrdered = false, false
	}
	return result
}

// parseInterval describes toStartOfInterval.
func parseInterval(e sql.Expression) periodFunction {
	interval, ok := e.(*sql.Function)
	if !ok || len(interval.Arguments) != 1 {
		return periodFunction{}
	}
	var count uint64
	if literal, ok := interval.Arguments[0].(*sql.Literal); ok {
		count, _ = literal.Value.(uint64)
	}
	seconds := intervalSeconds[interval.Name]
	switch {
	case seconds == daySeconds:
		isStart := count == 1 && interval.Name == "toIntervalDay"
		return periodFunction{seconds: seconds, isStart: isStart, isOrdered: isStart, origin: localDate}
	case seconds == hourSeconds && count == 1:
		return periodFunctions["toStartOfHour"]
	case seconds == hourSeconds:
		return periodFunction{seconds: severalHoursSeconds}
	}
	function := periodFunction{seconds: seconds * min(count, math.MaxUint32), isOrdered: true}
	if function.isStart = function.seconds > 0 && hourSeconds%function.seconds == 0; function.seconds%60 == 0 {
		function.origin = unixEpoch
	}
	return function
}

// findPhase returns the phase for which each period of c starts at a multiple of stepSeconds minus that phase, if there is one.
// stepSeconds divides an hour.
func (c periodCall) findPhase(stepSeconds uint64) (phaseSeconds int64, isAligned bool) {
	switch {
	case c.seconds%stepSeconds != 0:
		return 0, false
	case c.origin == unixEpoch:
		return 0, true
	}
	return cast.FindClockPhase(c.zone, int64(stepSeconds))
}

// liesWithin reports whether each period of c, whose result is its start, is proven to be a part of one period of coarse.
func (c periodCall) liesWithin(coarse periodCall) bool {
	if c.origin == localDate {
		return coarse.origin == localDate && c.zone.Location.String() == coarse.zone.Location.String()
	}
	phase, isAligned := c.findPhase(c.seconds)
	coarsePhase, isCoarseAligned := coarse.findPhase(c.seconds)
	return isAligned && isCoarseAligned && phase == coarsePhase
}

// findTimeKey returns the ordered key of the projection with the shortest periods of timeColumn, or of any column if that
// is nil. Without one, the index is -1 and the periods are infinite.
func (m *projectionMatcher) findTimeKey(timeColumn sql.Expression) (keyIndex int, key periodCall) {
	keyIndex, key.seconds = -1, math.MaxUint64
	for index, e := range m.projection.inlined.keys {
		candidate := m.projection.inlined.parsePeriodCall(e)
		isShorter := candidate.seconds < key.seconds || candidate.seconds == key.seconds && candidate.isStart
		if candidate.isOrdered && candidate.seconds > 0 && isShorter &&
			(timeColumn == nil || sql.FormatExpression(candidate.call.Arguments[0]) == sql.FormatExpression(timeColumn)) {
			keyIndex, key = index, candidate
		}
	}
	return keyIndex, key
}

// deriveFromTimeKey returns e in terms of a key whose periods lie within those of e, or nil.
func (m *projectionMatcher) deriveFromTimeKey(e sql.Expression) sql.Expression {
	coarse := m.query.parsePeriodCall(e)
	if coarse.seconds == 0 {
		return nil
	}
	index, key := m.findTimeKey(coarse.call.Arguments[0])
	if !key.isStart || !key.liesWithin(coarse) {
		return nil
	}
	source, _ := m.query.findColumn(coarse.call.Arguments[0])
	epoch := newTime(0, source.Type)
	derived, firstDerived := m.applyToKey(coarse, m.useColumn(index), source.Type), m.applyToKey(coarse, key.applyTo(epoch), source.Type)
	// The start of the first period can be before the epoch, and a function can return another type for a Date.
	if derived == nil || firstDerived == nil || !m.isTrue(sql.NewCall("equals", coarse.applyTo(epoch), firstDerived)) {
		return nil
	}
	if types, err := m.getTypes(coarse.applyTo(epoch), derived); err != nil || !types[0].Equal(types[1]) {
		return nil
	}
	return derived
}

// applyToKey applies coarse to the value of a key. A time first gets columnType, because the key can have another zone.
// It returns nil for an invalid expression.
func (m *projectionMatcher) applyToKey(coarse periodCall, value sql.Expression, columnType *column.Type) sql.Expression {
	types, err := m.getTypes(value)
	if err == nil && types[0].Kind == column.KindDateTime && !types[0].Equal(columnType) {
		value, err = m.requireCastType(newCast(value, columnType), columnType)
	}
	if err != nil {
		return nil
	}
	return coarse.applyTo(value)
}

func newTime(value uint64, t *column.Type) sql.Expression {
	return newCast(&sql.Literal{Value: value}, t.Base())
}

func (a *analyzer) isTrue(condition sql.Expression) bool {
	value, ok := a.evaluateInteger(condition)
	return ok && value != 0
}

// evaluateInteger returns the value of e as a UInt64, if that is constant and not NULL.
func (a *analyzer) evaluateInteger(e sql.Expression) (uint64, bool) {
	constant, err := a.evaluateConstant(sql.NewCall("toUInt64", e), "")
	if err != nil {
		return 0, false
	}
	return column.GetValues[uint64](constant.Value)[0], true
}

// timeComparisons describes each comparison of a time with a constant as a lower or upper bound of the half-open range that it selects.
var timeComparisons = map[string]struct {
	isLower  bool
	offset   uint64
	mirrored string
}{
	"greaterOrEquals": {true, 0, "lessOrEquals"}, "greater": {true, 1, "less"},
	"less": {false, 0, "greater"}, "lessOrEquals": {false, 1, "greaterOrEquals"},
}

// timeBound is a comparison of a time with a constant, in terms of the periods of a time key.
type timeBound struct {
	whole sql.Expression // Selects the states of the periods in which the comparison holds throughout.
	// divided, which is optional, selects the rows of the period that the bound divides.
	divided sql.Expression
	// These accompany divided for an upper bound. wholeAndLast adds the states of that period to whole, and excess selects the rows after the bound.
	wholeAndLast, excess sql.Expression
}

func (m *projectionMatcher) rewriteTimeBound(condition sql.Expression) (timeBound, error) {
	call, ok := condition.(*sql.Function)
	if !ok || timeComparisons[call.Name].mirrored == "" {
		return timeBound{}, errNotInProjection
	}
	comparison, timeColumn, constant := timeComparisons[call.Name], call.Arguments[0], call.Arguments[1]
	if m.query.getTimeKind(timeColumn) == column.KindNothing {
		comparison, timeColumn, constant = timeComparisons[comparison.mirrored], constant, timeColumn
	}
	index, key := m.findTimeKey(timeColumn)
	if index < 0 || !isSameOnEveryNode(constant) {
		return timeBound{}, errNotInProjection
	}
	source, _ := m.query.findColumn(timeColumn)
	if key.origin != unixEpoch && cast.HasDateReversal(key.zone) {
		return timeBound{}, errNotInProjection
	}
	getPeriod := func(value uint64) sql.Expression { return key.applyTo(newTime(value, source.Type)) }
	bound, ok := m.evaluateInteger(newCast(constant, source.Type.Base()))
	// The comparison must see the same value, the bound must not wrap, and neither must the start of the first period.
	if !ok || !m.isTrue(sql.NewCall("and", sql.NewCall("equals", newTime(bound, source.Type), constant),
		sql.NewCall("less", constant, newTime(bound+1, source.Type)), sql.NewCall("lessOrEquals", getPeriod(0), getPeriod(bound)))) {
		return timeBound{}, errNotInProjection
	}
	bound += comparison.offset
	// Replicas decide comparisons of columns with numbers fastest, and can search the sort key for them.
	period, boundValue, rowTime := getPeriod(bound), newTime(bound, source.Type), sql.NewIdentifier(source.Name)
	divided := sql.NewCall("equals", key.applyTo(rowTime), period)
	start, isRegular := m.findRegularPeriod(key, source, bound)
	if isRegular {
		period, boundValue = &sql.Literal{Value: start}, &sql.Literal{Value: bound}
		divided = sql.NewCall("and", sql.NewCall("greaterOrEquals", rowTime, period), sql.NewCall("less", rowTime, &sql.Literal{Value: start + key.seconds}))
	}
	compareKey := func(operator string) sql.Expression { return sql.NewCall(operator, m.useColumn(index), period) }
	if bound == 0 || isRegular && bound == start || !isRegular && !m.isTrue(sql.NewCall("equals", getPeriod(bound-1), period)) {
		return timeBound{whole: compareKey(map[bool]string{false: "less", true: "greaterOrEquals"}[comparison.isLower])}, nil
	}
	m.remainderSeconds += key.seconds
	if comparison.isLower {
		return timeBound{whole: compareKey("greater"), divided: divided}, nil
	}
	excess := sql.NewCall("greaterOrEquals", rowTime, boundValue)
	return timeBound{whole: compareKey("less"), divided: divided, wholeAndLast: compareKey("lessOrEquals"), excess: excess}, nil
}

// findRegularPeriod returns the value of key for moment, if that is a DateTime and the key has it for exactly the next key.seconds.
// A change of the time zone's offset can make a period longer or shorter.
func (m *projectionMatcher) findRegularPeriod(key periodCall, source SourceColumn, moment uint64) (start uint64, isRegular bool) {
	e := key.applyTo(sql.NewIdentifier(source.Name))
	if !key.isStart || source.Type.Kind != column.KindDateTime || m.applyTimeZone(&e) != nil {
		return 0, false
	}
	program, err := m.compileExpressions([]sql.Expression{e})
	if err != nil {
		return 0, false
	}
	defer program.Release()
	getPeriods := func(moments ...uint32) []uint32 {
		periods, err := program.Evaluate(&column.Block{RowCount: len(moments), Vectors: []column.Vector{column.NewFixed(moments...)}})
		if err != nil || program.Type().Kind != column.KindDateTime || program.Type().Nullable {
			return make([]uint32, len(moments))
		}
		return column.GetValues[uint32](periods)
	}
	first := getPeriods(uint32(moment))[0]
	if start = uint64(first); start == 0 || moment < start || moment >= start+key.seconds || start+key.seconds > math.MaxUint32 {
		return 0, false
	}
	end := first + uint32(key.seconds)
	periods := getPeriods(first-1, first, end-1, end)
	return start, periods[0] < first && periods[1] == first && periods[2] == first && periods[3] > first
}
