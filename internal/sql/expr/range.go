package expr

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// Range bounds one input in several cases, such as partitions, parts or blocks. Row i describes case i.
// The zero Range holds every value.
type Range struct {
	// Minimums and Maximums are inclusive bounds of the values other than NULL and NaN. A nil vector, or a
	// NULL row of a *column.Nullable, means that there is no bound.
	Minimums, Maximums column.Vector
	// HasNulls is 1 where the input can be NULL. Nil means that a nullable input always can.
	HasNulls []uint8
}

// Verdict says for which rows of a case a condition is true.
type Verdict uint8

// The verdicts. Sometimes is also the answer when the analysis cannot decide.
const (
	Never Verdict = iota
	Sometimes
	Always
)

// RangeAnalyzer evaluates a program from CompileFilter on ranges. Each goroutine needs its own.
type RangeAnalyzer struct {
	inputs   []*graph.Node
	analyzer *graph.Analyzer
	verdicts []Verdict
}

// NewRangeAnalyzer returns an analyzer for p.
func (p *Program) NewRangeAnalyzer() *RangeAnalyzer {
	return &RangeAnalyzer{inputs: p.inputs, analyzer: graph.NewAnalyzer(p.outputs[0])}
}

// Analyze returns the verdict for each of caseCount cases, valid until the next call. ranges has one element
// for each input. A call has a fixed cost of about a microsecond for each comparison, so cases should come
// in batches.
func (a *RangeAnalyzer) Analyze(ranges []Range, caseCount int) []Verdict {
	interval := a.analyzer.Analyze(caseCount, func(input *graph.Node) graph.Interval {
		return ranges[slices.Index(a.inputs, input)].toInterval(input.Type, caseCount)
	})
	a.verdicts = a.verdicts[:0]
	for index := range caseCount {
		mayBeFalse, mayBeTrue := interval.GetTruth(index)
		a.verdicts = append(a.verdicts, Verdict(column.ToByte(mayBeTrue)+column.ToByte(mayBeTrue && !mayBeFalse)))
	}
	return a.verdicts
}

func (r Range) toInterval(t *column.Type, caseCount int) graph.Interval {
	result := graph.NewUnknownInterval(t, caseCount)
	result.Low = mergeBounds(r.Minimums, result.Low, t, result.Flags, graph.NoLow)
	result.High = mergeBounds(r.Maximums, result.High, t, result.Flags, graph.NoHigh)
	for index := range min(len(r.HasNulls), caseCount) {
		if r.HasNulls[index] == 0 {
			result.Flags[index] &^= graph.MayBeNull
		}
	}
	return result
}

// mergeBounds returns bounds with the rows of limits where it has none, and clears flag for its other rows.
func mergeBounds(bounds, limits column.Vector, t *column.Type, flags []uint8, flag uint8) column.Vector {
	if bounds == nil {
		return limits
	}
	var nulls []uint8
	bounds = bounds.Slice(0, len(flags))
	if nullable, ok := bounds.(*column.Nullable); ok {
		bounds, nulls = nullable.Values, nullable.Nulls
	}
	for index := range flags {
		if nulls == nil || nulls[index] == 0 {
			flags[index] &^= flag
		}
	}
	if !slices.Contains(nulls, 1) {
		return bounds
	}
	merged := column.NewVector(t.WithNullable(false))
	for index, isNull := range nulls {
		merged.AppendRange([2]column.Vector{bounds, limits}[isNull], index, index+1)
	}
	return merged
}
