package layout

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

func (l *Layout) compileTTL() (err error) {
	if l.table.TTL == "" {
		return nil
	}
	if l.ttl, err = sql.ParseExpression(l.table.TTL); err != nil {
		return err
	}
	program, err := expr.Compile(l.ttl, l.fields, expr.Options{})
	if err != nil {
		return err
	}
	l.ttlInputs = program.UsedInputs()
	switch {
	case !program.Type().Kind.IsTemporal() || program.Type().Nullable:
		return errcode.New(errcode.BadArguments, "the expression has the type %s, expected a date or a time", program.Type())
	case !program.IsDeterministic() || len(l.ttlInputs) == 0:
		return errcode.New(errcode.BadArguments, "the expression must be a deterministic function of columns")
	case !l.canExpire():
		return errcode.New(errcode.NotImplemented,
			"whole parts expire by the range of their values, so the expression must be a time plus a constant interval")
	}
	return nil
}

// canExpire reports whether range analysis understands the TTL: a part of small values must be expired at
// the end of the calendar.
func (l *Layout) canExpire() bool {
	var values []column.Vector
	for _, input := range l.ttlInputs {
		value, err := expr.EvaluateText("10000000", l.fields[input].Type)
		if err != nil {
			if value, err = expr.EvaluateText("100", l.fields[input].Type); err != nil {
				return false
			}
		}
		values = append(values, value)
	}
	return l.IsExpired(values, values, time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC))
}

// HasTTL reports whether parts of the table expire.
func (l *Layout) HasTTL() bool { return l.ttl != nil }

// GetTTLColumns returns the columns that the TTL reads.
func (l *Layout) GetTTLColumns() []schema.ColumnID { return l.listIDs(l.ttlInputs) }

// IsExpired reports whether the TTL of every row has passed. minimums and maximums are parallel to
// GetTTLColumns, with one row each. They bound rows without NULL.
func (l *Layout) IsExpired(minimums, maximums []column.Vector, now time.Time) bool {
	if l.ttl == nil {
		return false
	}
	var fields []column.Field
	var ranges []expr.Range
	for index, input := range l.ttlInputs {
		fields = append(fields, l.fields[input])
		ranges = append(ranges, expr.Range{Minimums: minimums[index], Maximums: maximums[index], HasNulls: []uint8{0}})
	}
	program, err := expr.CompileFilter(sql.NewCall("lessOrEquals", l.ttl, sql.NewCall("now")), fields, expr.Options{Now: now})
	return err == nil && slices.Equal(program.NewRangeAnalyzer().Analyze(ranges, 1), []expr.Verdict{expr.Always})
}
