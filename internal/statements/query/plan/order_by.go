package plan

import (
	"math"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

func (s *selectAnalyzer) getSortKey(c *clauses, index int) SortKey {
	item := c.orderItems[index]
	return SortKey{Name: s.computed[c.orderBy[index]], Descending: item.Descending, NullsFirst: item.NullsFirst}
}

func (s *selectAnalyzer) addOrderBy(c *clauses) error {
	sort := &Sort{}
	for index := range c.orderBy {
		sort.Keys = append(sort.Keys, s.getSortKey(c, index))
	}
	if sort.Keys != nil {
		s.pipeline.addStep(Step{Sort: sort})
	}
	return nil
}

func (s *selectAnalyzer) addFill(c *clauses) error {
	var fill *Fill
	var prefix []string
	for index, item := range c.orderItems {
		key := s.getSortKey(c, index)
		if item.Fill != nil && fill != nil {
			return errcode.New(errcode.NotImplemented, "WITH FILL on more than one key of ORDER BY is not supported")
		}
		if item.Fill != nil {
			fill = &Fill{Prefix: prefix, Key: key}
			if err := s.resolveFill(fill, item.Fill); err != nil {
				return err
			}
			if err := s.applyTimeZone(&fill.From.Expression, &fill.To.Expression, &fill.Next.Expression); err != nil {
				return err
			}
			s.pipeline.addStep(Step{Fill: fill})
		}
		prefix = append(prefix, key.Name)
	}
	return nil
}

func (s *selectAnalyzer) resolveFill(fill *Fill, clause *sql.Fill) error {
	t := s.types[fill.Key.Name].Base()
	if !t.Kind.IsInteger() && !t.Kind.IsFloat() && !t.Kind.IsTemporal() && t.Kind != column.KindDecimal {
		return errcode.New(errcode.BadArguments, "WITH FILL needs a number, date or time, not %s", t)
	}
	var step sql.Expression = &sql.Literal{Value: uint64(1)}
	if fill.Key.Descending {
		step = &sql.Literal{Value: int64(-1)}
	}
	for _, option := range []struct {
		source sql.Expression
		assign func(sql.Expression)
	}{
		{clause.From, func(e sql.Expression) { fill.From = newFillBound(e, t) }},
		{clause.To, func(e sql.Expression) { fill.To = newFillBound(e, t) }},
		{clause.Step, func(e sql.Expression) { step = e }},
	} {
		if option.source == nil {
			continue
		}
		resolved, err := s.bind(option.source)
		if err != nil {
			return err
		}
		for _, name := range listNames(resolved.value) {
			if !s.constants[name] {
				return errcode.New(errcode.BadArguments, "FROM, TO and STEP of WITH FILL must be constant, but one uses column %s", name)
			}
		}
		option.assign(resolved.value)
	}
	return s.resolveFillStep(fill, step, t)
}

// newFillBound converts FROM or TO to the type of the key. An integer that does not fit is an error, because it would wrap.
func newFillBound(e sql.Expression, t *column.Type) Expression {
	if t.Kind.IsInteger() {
		return Expression{sql.NewCall("accurateCast", e, &sql.Literal{Value: t.String()})}
	}
	return Expression{newCast(preserveDecimalDigits(e, t), t)}
}

// preserveDecimalDigits converts the constant e through its text if t is a Decimal, because CAST truncates the float 0.29 to 0.28.
func preserveDecimalDigits(e sql.Expression, t *column.Type) sql.Expression {
	if t.Kind != column.KindDecimal {
		return e
	}
	return newCast(sql.NewCall("toString", e), column.DecimalOf(cast.Wide.Precision, t.Scale))
}

// resolveFillStep sets fill.Next for a key of type t, and checks the direction of step.
func (s *selectAnalyzer) resolveFillStep(fill *Fill, step sql.Expression, t *column.Type) error {
	key, count := sql.Expression(sql.NewIdentifier(fill.Key.Name)), step
	if interval, ok := step.(*sql.Function); ok && len(interval.Arguments) == 1 && strings.HasPrefix(interval.Name, "toInterval") {
		count = interval.Arguments[0]
	} else if t.Kind == column.KindDecimal || t.Kind == column.KindDateTime64 { // The step can have a fraction.
		decimal := column.DecimalOf(cast.Wide.Precision, t.Scale)
		key, step = newCast(key, decimal), newCast(preserveDecimalDigits(step, t), decimal)
		count = step
	}
	fill.Next = Expression{newCast(sql.NewCall("plus", key, step), t)}
	size, err := s.evaluateNumber(count, "STEP of WITH FILL")
	if err == nil && (size == 0 || size < 0 != fill.Key.Descending) {
		return errcode.New(errcode.BadArguments, "STEP %v of WITH FILL does not advance in the direction of ORDER BY", size)
	}
	if (t.Kind.IsInteger() || t.Kind.IsTemporal() && count == step) && math.Abs(size) >= math.Ldexp(1, cast.GetBitCount(t)) {
		fill.Next = Expression{key} // The sum would wrap past the key. A key that does not advance ends the sequence.
	}
	return err
}
