package aggregate

import (
	"context"
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// quantileMethod defines one family of quantile functions.
type quantileMethod struct {
	// getPosition returns the index of the quantile among count sorted values. A fraction interpolates.
	getPosition func(level float64, count int) float64
	// getResultType returns nil if the result is one of the values.
	getResultType func(t *column.Type) *column.Type
	isSampled     bool
	// newSketches, if not nil, returns the accumulator of a method that summarizes the values. It needs no getPosition.
	newSketches func(*quantileOptions) Accumulator
	// rejectsScale excludes the types whose stored integer is not their value.
	rejectsScale bool
}

var quantileMethods = map[string]quantileMethod{
	"":               {getPosition: interpolateInclusive, getResultType: widenNumber(column.Float64), isSampled: true},
	"TDigest":        {newSketches: newDigests, getResultType: widenNumber(column.Float32)},
	"Timing":         {newSketches: newTimingSketches, getResultType: getTimingResultType, rejectsScale: true},
	"Exact":          {getPosition: truncateRank},
	"ExactHigh":      {getPosition: truncateRank},
	"ExactLow":       {getPosition: truncateRankLow},
	"ExactInclusive": {getPosition: interpolateInclusive, getResultType: widenUnscaled},
	"ExactExclusive": {getPosition: interpolateExclusive, getResultType: widenUnscaled},
}

func interpolateInclusive(level float64, count int) float64 { return level * float64(count-1) }

func interpolateExclusive(level float64, count int) float64 { return level*float64(count+1) - 1 }

func truncateRank(level float64, count int) float64 { return math.Floor(level * float64(count)) }

func truncateRankLow(level float64, count int) float64 {
	if level == 0.5 {
		return float64((count - 1) / 2)
	}
	return truncateRank(level, count)
}

// widenNumber maps an integer or float type to floatType, and leaves a decimal, date or time type.
func widenNumber(floatType *column.Type) func(*column.Type) *column.Type {
	return func(t *column.Type) *column.Type {
		if t.Kind.IsInteger() || t.Kind.IsFloat() {
			return floatType
		}
		return t
	}
}

// widenUnscaled maps every type but a Decimal and a DateTime64 to Float64.
func widenUnscaled(t *column.Type) *column.Type {
	if t.Kind == column.KindDecimal || t.Kind == column.KindDateTime64 {
		return t
	}
	return column.Float64
}

func getTimingResultType(*column.Type) *column.Type { return column.Float32 }

// quantileOptions describes one use of a quantile function.
type quantileOptions struct {
	quantileMethod
	levels    []float64
	valueType *column.Type // The type of one quantile.
	isArray   bool
}

func resolveQuantile(method quantileMethod, isArray bool) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		t := c.types[0]
		hasScale := t.Kind == column.KindDecimal || t.Kind == column.KindDateTime64
		if !isNumber(t) && !t.Kind.IsTemporal() || getStorageType(t) == nil || hasScale && method.rejectsScale {
			return nil, c.rejectType(0)
		}
		options := &quantileOptions{quantileMethod: method, levels: c.parameters, valueType: t, isArray: isArray}
		if len(options.levels) == 0 && isArray {
			return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "aggregate function %s needs at least one level", c.name)
		} else if len(options.levels) == 0 {
			options.levels = []float64{0.5}
		}
		for _, level := range options.levels {
			if !(level >= 0 && level <= 1) {
				return nil, errcode.New(errcode.BadArguments, "level %v of aggregate function %s is not between 0 and 1", level, c.name)
			}
		}
		if method.getResultType != nil {
			options.valueType = method.getResultType(t)
		}
		function := &Function{
			ResultType:     options.valueType,
			StateType:      column.TupleOf(column.UInt8, column.ArrayOf(getStorageType(t))),
			sortStates:     sortArrays,
			NewAccumulator: func() Accumulator { return sampleAccumulators.get(t)(options) },
		}
		if method.newSketches != nil {
			function.StateType, function.NewAccumulator = column.String, func() Accumulator { return method.newSketches(options) }
		} else {
			function.slideFrames = func(ctx context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error) {
				return function.NewAccumulator().(quantileSlider).slideQuantiles(ctx, frames, arguments[0], reserve)
			}
		}
		if isArray {
			function.ResultType = column.ArrayOf(options.valueType)
		}
		return function, nil
	}
}

// groupByRow returns the result column for quantiles, which has one value for each level of each group.
func (o *quantileOptions) groupByRow(quantiles column.Vector) column.Vector {
	if !o.isArray {
		return quantiles
	}
	offsets := make([]uint32, quantiles.Len()/len(o.levels)+1)
	for row := range offsets {
		offsets[row] = column.ToOffset(row * len(o.levels))
	}
	return &column.Array{Offsets: offsets, Elements: quantiles}
}
