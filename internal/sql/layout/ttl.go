package layout

import (
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// compiledTTL is the TTL of a table as a Unix time in seconds. As in ClickHouse, a row for which it is 0 never expires.
type compiledTTL struct {
	// expressions holds the TTL as declared, with widened arithmetic, and its overflow guards, as Int64. A row expires when all have passed.
	expressions []sql.Expression
	programs    []*expr.Program // Parallel to expressions.
	columnIDs   []schema.ColumnID
	fields      []column.Field // The inputs of programs, parallel to columnIDs.
}

func (l *Layout) compileTTL() error {
	if l.table.TTL == "" {
		return nil
	}
	declared, err := sql.ParseExpression(l.table.TTL)
	if err != nil {
		return err
	}
	program, err := expr.Compile(declared, l.fields, expr.Options{})
	switch {
	case err != nil:
		return err
	case !program.Type().Kind.IsTemporal() || program.Type().Nullable:
		return errcode.New(errcode.BadArguments, "the expression has the type %s, expected a date or a time", program.Type())
	case !program.IsDeterministic() || len(program.UsedInputs()) == 0:
		return errcode.New(errcode.BadArguments, "the expression must be a deterministic function of columns")
	}
	l.ttl = &compiledTTL{columnIDs: l.listIDs(program.UsedInputs())}
	for _, input := range program.UsedInputs() {
		l.ttl.fields = append(l.ttl.fields, l.fields[input])
	}
	widened := l.widenArithmetic(declared)
	for _, expression := range append(l.listOverflowGuards(widened), castToUnixTime(declared), castToUnixTime(widened)) {
		program, err := expr.Compile(expression, l.ttl.fields, expr.Options{})
		if err != nil {
			return err
		}
		l.ttl.expressions, l.ttl.programs = append(l.ttl.expressions, expression), append(l.ttl.programs, program)
	}
	return nil
}

// castToSeconds converts a date or a time to DateTime64(0). zone is empty or the name of a time zone.
func castToSeconds(value sql.Expression, zone ...sql.Expression) sql.Expression {
	return sql.NewCall("toDateTime64", append([]sql.Expression{value, &sql.Literal{Value: uint64(0)}}, zone...)...)
}

func castToUnixTime(value sql.Expression) sql.Expression {
	return sql.NewCall("toInt64", castToSeconds(value))
}

// listOverflowGuards covers the functions in e that have no wide result, such as toStartOfDay and CAST. Each guard is the
// Unix time of an argument if a DateTime cannot hold it, and otherwise in the past.
func (l *Layout) listOverflowGuards(e sql.Expression) (guards []sql.Expression) {
	call, isCall := e.(*sql.Function)
	if !isCall {
		return nil
	}
	times := slices.DeleteFunc(slices.Clone(call.Arguments), func(argument sql.Expression) bool { return !l.inferType(argument).Kind.IsTemporal() })
	if len(times) != 1 { // Among several, as in if and least, a late one need not be the result.
		return nil
	}
	from, to := l.inferType(times[0]).Kind, l.inferType(call).Kind
	if (to == column.KindDate || to == column.KindDateTime) && from != to && from != column.KindDateTime {
		seconds := castToUnixTime(times[0])
		isOutOfRange := sql.NewCall("greater", seconds, &sql.Literal{Value: uint64(math.MaxUint32)})
		guards = append(guards, sql.NewCall("if", isOutOfRange, seconds, &sql.Literal{Value: int64(-1)}))
	}
	return append(guards, l.listOverflowGuards(times[0])...)
}

// widenArithmetic makes the additions and conversions in e compute with Date32 and DateTime64. A DateTime wraps in 2106
// and a Date in 2149, so that `time + INTERVAL 100 YEAR` would be in the past.
func (l *Layout) widenArithmetic(e sql.Expression) sql.Expression {
	widened, _ := sql.MapChildren(e, func(child sql.Expression) (sql.Expression, error) { return l.widenArithmetic(child), nil })
	call, isCall := widened.(*sql.Function)
	if !isCall {
		return widened
	}
	index := slices.IndexFunc(call.Arguments, func(argument sql.Expression) bool { return l.inferType(argument).Kind.IsTemporal() })
	switch name := strings.ToLower(call.Name); {
	case index < 0:
		return call
	case name == "todate":
		call.Name = "toDate32"
	case name == "todatetime":
		widened = castToSeconds(call.Arguments[0], call.Arguments[1:]...)
	case name != "plus" && !strings.Contains(name, "add"):
	case cast.IsDate(l.inferType(call.Arguments[index])):
		call.Arguments[index] = sql.NewCall("toDate32", call.Arguments[index])
	default:
		call.Arguments[index] = castToSeconds(call.Arguments[index])
	}
	if l.inferType(widened).Kind == column.KindNothing { // The function has no form for the wide types.
		return e
	}
	return widened
}

// inferType returns the type of e, or Nothing if e does not compile over the columns.
func (l *Layout) inferType(e sql.Expression) *column.Type {
	program, err := expr.Compile(e, l.fields, expr.Options{})
	if err != nil {
		return &column.Type{Kind: column.KindNothing}
	}
	return program.Type()
}

// HasTTL reports whether parts of the table expire. The methods below require it.
func (l *Layout) HasTTL() bool { return l.ttl != nil }

// GetTTLColumns returns the columns that the TTL reads.
func (l *Layout) GetTTLColumns() []schema.ColumnID { return l.ttl.columnIDs }

// ComputeExpiry returns the Unix time at which the last of rows expires, or math.MaxInt64 if one never does.
// The vectors of rows are parallel to GetTTLColumns.
func (l *Layout) ComputeExpiry(rows *column.Block) (int64, error) {
	expiry := int64(math.MinInt64)
	for _, program := range l.ttl.programs {
		times, err := program.Evaluate(rows)
		if err != nil || slices.Contains(column.GetValues[int64](times), 0) {
			return math.MaxInt64, err
		}
		expiry = max(expiry, slices.Max(column.GetValues[int64](times)))
	}
	return expiry, nil
}

// AnalyzeExpiry reports whether some rows can have expired at the Unix time nowSeconds, and whether all must have. minimums and
// maximums are parallel to GetTTLColumns. Each has one row that bounds values without NULL, or is nil for an unknown range.
func (l *Layout) AnalyzeExpiry(minimums, maximums []column.Vector, nowSeconds int64) (mayBeExpired, isExpired bool) {
	ranges := make([]expr.Range, len(minimums))
	for index := range ranges {
		if minimums[index] != nil {
			ranges[index] = expr.Range{Minimums: minimums[index], Maximums: maximums[index], HasNulls: []uint8{0}}
		}
	}
	var condition sql.Expression
	for _, expression := range l.ttl.expressions {
		condition = sql.And(condition, sql.NewCall("lessOrEquals", expression, &sql.Literal{Value: nowSeconds}))
		condition = sql.And(condition, sql.NewCall("notEquals", expression, &sql.Literal{Value: uint64(0)}))
	}
	program, err := expr.CompileFilter(condition, l.ttl.fields, expr.Options{})
	if err != nil {
		return true, false
	}
	verdict := program.NewRangeAnalyzer().Analyze(ranges, 1)[0]
	return verdict != expr.Never, verdict == expr.Always
}
