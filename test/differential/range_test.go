package differential

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// TestRangeAnalysisAgreesWithEvaluation checks that no verdict contradicts a row. It needs no ClickHouse.
func TestRangeAnalysisAgreesWithEvaluation(t *testing.T) {
	const rowCount, caseCount = 400, 100
	random := newRandom(0)
	table, g := newMemoryTable(t, generateRows(random, rowCount)), newGrammar(random)
	table.addExtremeTimes(random)
	g.leaves["zone"] = append(g.leaves["zone"], "{'America/St_Johns'|'Pacific/Apia'}")
	verdictCounts := map[expr.Verdict]int{}
	for range 3000 * *caseFactor {
		options := expr.Options{Constants: map[string]expr.Constant{}}
		condition := table.generateCondition(g, options.Constants)
		program, err := expr.CompileFilter(condition, table.fields, options)
		if err != nil || len(program.UsedInputs()) == 0 {
			continue
		}
		mask, err := program.Evaluate(table.block)
		if err != nil {
			continue
		}
		cases := table.chooseNeighbors(random, pick(random, program.UsedInputs()), caseCount)
		ranges := make([]expr.Range, len(table.fields))
		for _, input := range program.UsedInputs() {
			ranges[input] = computeRange(random, table.fields[input].Type, table.block.Vectors[input], cases)
		}
		for index, verdict := range program.NewRangeAnalyzer().Analyze(ranges, caseCount) {
			verdictCounts[verdict]++
			values := column.GetValues[uint8](mask.Gather(cases[index]))
			if verdict == expr.Never && slices.Contains(values, 1) || verdict == expr.Always && slices.Contains(values, 0) {
				t.Errorf("%s\n\tverdict %d for the rows %v with the values %v", sql.FormatExpression(condition), verdict, cases[index], values)
				break
			}
		}
	}
	if decidedCount := verdictCounts[expr.Never] + verdictCounts[expr.Always]; 5*decidedCount < verdictCounts[expr.Sometimes] {
		t.Errorf("too few cases were decided to test the analysis: %v", verdictCounts)
	}
	t.Log(verdictCounts)
}

// addExtremeTimes replaces a third of the dates and times with values near the limits of their storage, near 1970,
// and near two irregular transitions: St. John's went back across midnight, and Apia skipped a day.
func (m memoryTable) addExtremeTimes(random *rand.Rand) {
	for index, field := range m.fields {
		values, isFixed := m.block.Vectors[index].(column.FixedWidth)
		if !isFixed || !field.Type.Kind.IsTemporal() {
			continue
		}
		limits, _ := cast.GetLimits(field.Type)
		ticksPerSecond := cast.PowerOfTen(field.Type.Scale)
		centers := []uint64{limits.Minimum.Low, limits.Maximum.Low, 0, uint64(1257042660 * ticksPerSecond), uint64(1325239200 * ticksPerSecond)}
		for row := 0; row < values.Len(); row += 3 {
			radius := pick(random, []int64{3, 100, 100_000}) * ticksPerSecond
			value := cast.NewInteger(field.Type, column.Int128{Low: pick(random, centers) + uint64(random.Int64N(2*radius)-radius)})
			copy(values.Bytes()[row*values.Width():], value.(column.FixedWidth).Bytes())
		}
	}
}

// generateCondition often compares an expression with one of its own values, where an error of one shows.
func (m memoryTable) generateCondition(g *grammar, constants map[string]expr.Constant) sql.Expression {
	class := pick(g.random, []string{"condition", "number", "temporal", "temporal", "calendar"})
	expression, err := sql.ParseExpression(g.generate(class, 1+g.random.IntN(3)))
	if err != nil {
		panic(err)
	}
	program, err := expr.Compile(expression, m.fields, expr.Options{})
	if err != nil || class == "condition" {
		return expression
	}
	row := g.random.IntN(m.block.RowCount)
	value, err := program.Evaluate(m.block.Slice(row, row+1))
	if err != nil {
		return expression
	}
	constants["sample"] = expr.Constant{Type: program.Type(), Value: value}
	operator := pick(g.random, []string{"equals", "notEquals", "less", "lessOrEquals", "greater", "greaterOrEquals"})
	return sql.NewCall(operator, expression, sql.NewIdentifier("sample"))
}

// chooseNeighbors returns groups of rows that are adjacent in the order of one column, as in a sorted part.
func (m memoryTable) chooseNeighbors(random *rand.Rand, input, caseCount int) [][]uint32 {
	order := sortkey.Sort([]sortkey.Column{{Vector: m.block.Vectors[input], Type: m.fields[input].Type}}, m.block.RowCount)
	cases := make([][]uint32, caseCount)
	for index := range cases {
		start := random.IntN(len(order))
		cases[index] = order[start:min(start+pick(random, []int{1, 2, 4, 12, 60}), len(order))]
	}
	return cases
}

// computeRange returns the bounds of each case, some of which it omits.
func computeRange(random *rand.Rand, t *column.Type, values column.Vector, cases [][]uint32) expr.Range {
	if t.Kind >= column.KindArray {
		return expr.Range{}
	}
	bounds := [2]*column.Nullable{}
	for side := range bounds {
		bounds[side] = column.NewVector(t.WithNullable(true)).(*column.Nullable)
	}
	result, format := expr.Range{Minimums: bounds[0], Maximums: bounds[1]}, textvalue.NewLiteralFormatter(t)
	for _, rows := range cases {
		hasText := func(text string) func(uint32) bool {
			return func(row uint32) bool { return string(format(nil, values, int(row))) == text }
		}
		result.HasNulls = append(result.HasNulls, column.ToByte(slices.ContainsFunc(rows, hasText("NULL"))))
		rows = slices.DeleteFunc(slices.DeleteFunc(slices.Clone(rows), hasText("NULL")), hasText("nan"))
		slices.SortFunc(rows, func(a, b uint32) int { return sortkey.Compare(t, values, int(a), values, int(b)) })
		for side, bound := range bounds {
			if len(rows) == 0 || random.IntN(10) == 0 {
				bound.AppendZeros(1)
				continue
			}
			source, row := values, int(rows[side*(len(rows)-1)])
			if nullable, ok := values.(*column.Nullable); ok {
				source = nullable.Values
			}
			bound.Nulls = append(bound.Nulls, 0)
			bound.Values.AppendRange(source, row, row+1)
		}
	}
	return result
}
