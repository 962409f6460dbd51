package aggregate

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// maximumSampleSize bounds the values that an approximate quantile keeps for one group. It keeps at least
// about half as many, so the standard error of the rank of a median is at most 0.4%.
const maximumSampleSize = 1 << 15

// quantileMethod defines one family of quantile functions.
type quantileMethod struct {
	// getPosition returns the index of the quantile among count sorted values. A fraction interpolates.
	getPosition func(level float64, count int) float64
	// getResultType returns nil if the result is one of the values.
	getResultType func(t *column.Type) *column.Type
	isSampled     bool
}

var quantileMethods = map[string]quantileMethod{
	"":               {getPosition: interpolateInclusive, getResultType: widenNumber(column.Float64), isSampled: true},
	"TDigest":        {getPosition: interpolateInclusive, getResultType: widenNumber(column.Float32), isSampled: true},
	"Timing":         {getPosition: truncateRank, getResultType: widenNumber(column.Float32), isSampled: true},
	"Exact":          {getPosition: truncateRank},
	"ExactHigh":      {getPosition: truncateRank},
	"ExactLow":       {getPosition: truncateRankLow},
	"ExactInclusive": {getPosition: interpolateInclusive, getResultType: widenNumber(column.Float64)},
	"ExactExclusive": {getPosition: interpolateExclusive, getResultType: widenNumber(column.Float64)},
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
		if !isNumber(t) && !t.Kind.IsTemporal() || getStorageType(t) == nil {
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
			NewAccumulator: func() Accumulator { return sampleAccumulators.get(t)(options) },
		}
		if isArray {
			function.ResultType = column.ArrayOf(options.valueType)
		}
		return function, nil
	}
}

var sampleAccumulators = numberConstructors[func(*quantileOptions) Accumulator]{
	newSamples[uint8], newSamples[uint16], newSamples[uint32], newSamples[uint64], newSamples[int8],
	newSamples[int16], newSamples[int32], newSamples[int64], newSamples[float32], newSamples[float64],
}

func newSamples[T column.Number](options *quantileOptions) Accumulator {
	return &samples[T]{quantileOptions: options, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// samples keeps each value of a group with probability 2^-shift. It draws the gaps between kept rows, so a
// skipped row costs one decrement. Its state is Tuple(shift, values).
type samples[T column.Number] struct {
	*quantileOptions
	gaps       []int64 // The rows to skip before the next one that is kept.
	shifts     []uint8
	values     [][]T
	valueBytes int
	random     *rand.Rand
}

func (s *samples[T]) Grow(groupCount int) {
	s.gaps, s.shifts, s.values = hashtable.Grow(s.gaps, groupCount), hashtable.Grow(s.shifts, groupCount), hashtable.Grow(s.values, groupCount)
}

func (s *samples[T]) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	values, gaps := column.GetValues[T](arguments[0]), s.gaps
	if groups.RunEnds == nil {
		for row := skipRows(gaps, groups.IDs); row < len(values); row += 1 + skipRows(gaps, groups.IDs[row+1:]) {
			s.keep(groups.IDs[row], values[row])
		}
		return
	}
	start := int64(0)
	for run, end := range groups.RunEnds {
		id := groups.IDs[run]
		for ; start+gaps[id] < int64(end); start++ {
			start += gaps[id]
			s.keep(id, values[start])
		}
		gaps[id] -= int64(end) - start
		start = int64(end)
	}
}

// skipRows counts down the gaps of ids, and returns the index of the first row to keep, or len(ids).
//
//go:noinline
func skipRows(gaps []int64, ids []uint32) int {
	for row, id := range ids {
		if gaps[id]--; gaps[id] < 0 {
			return row
		}
	}
	return len(ids)
}

func (s *samples[T]) keep(id uint32, value T) {
	if values := s.values[id]; !isNaN(value) {
		s.values[id] = hashtable.Grow(values, len(values)+1)
		s.values[id][len(values)] = value
		if s.valueBytes += getCapacityBytes(s.values[id]) - getCapacityBytes(values); len(values) >= maximumSampleSize-1 {
			s.limitSize(id)
		}
	}
	s.gaps[id] = s.drawGap(s.shifts[id])
}

func (s *samples[T]) limitSize(id uint32) {
	for s.isSampled && len(s.values[id]) >= maximumSampleSize {
		s.values[id] = s.appendSample(s.values[id][:0], s.values[id], 1)
		s.shifts[id]++
	}
}

// gapScales holds, for each shift, the factor from an exponential variate to a geometric one.
var gapScales = func() (scales [64]float64) {
	for shift := range scales {
		scales[shift] = -1 / math.Log1p(-math.Ldexp(1, -shift))
	}
	return scales
}()

// drawGap returns the number of failures before a success that has probability 2^-shift.
func (s *samples[T]) drawGap(shift uint8) int64 {
	if shift == 0 {
		return 0
	}
	return int64(s.random.ExpFloat64() * gapScales[shift])
}

// appendSample appends each of values to buffer with probability 2^-shift. buffer can be values[:0].
func (s *samples[T]) appendSample(buffer, values []T, shift uint8) []T {
	switch shift {
	case 0:
		return append(buffer, values...)
	case 1: // One random bit decides each value.
		for chunk := range slices.Chunk(values, 64) {
			for kept := s.random.Uint64() >> (64 - len(chunk)); kept != 0; kept &= kept - 1 {
				buffer = append(buffer, chunk[bits.TrailingZeros64(kept)])
			}
		}
		return buffer
	}
	for index := s.drawGap(shift); index < int64(len(values)); index += 1 + s.drawGap(shift) {
		buffer = append(buffer, values[index])
	}
	return buffer
}

func (s *samples[T]) GatherStates(ids []uint32) column.Vector {
	elements := &column.Fixed[T]{}
	array := &column.Array{Offsets: []uint32{0}, Elements: elements}
	for _, id := range ids {
		elements.Values = append(elements.Values, s.values[id]...)
		array.FinishValue()
	}
	return &column.Tuple{Fields: []column.Vector{gatherFixed(s.shifts, ids), array}}
}

func (s *samples[T]) MergeStates(ids []uint32, states column.Vector) error {
	fields := states.(*column.Tuple).Fields
	array := fields[1].(*column.Array)
	for row, shift := range column.GetValues[uint8](fields[0]) {
		id := ids[row]
		s.valueBytes -= getCapacityBytes(s.values[id])
		if shift > s.shifts[id] {
			s.values[id], s.shifts[id] = s.appendSample(s.values[id][:0], s.values[id], shift-s.shifts[id]), shift
		}
		values := column.GetValues[T](array.Elements)[array.Offsets[row]:array.Offsets[row+1]]
		s.values[id] = s.appendSample(s.values[id], values, s.shifts[id]-shift)
		s.valueBytes += getCapacityBytes(s.values[id])
		s.limitSize(id)
		s.gaps[id] = s.drawGap(s.shifts[id])
	}
	return nil
}

func (s *samples[T]) GatherResults(ids []uint32, _ int) column.Vector {
	var exact []T
	var interpolated []float64
	offsets := make([]uint32, 1, len(ids)+1)
	for _, id := range ids {
		for _, level := range s.levels {
			low, value := s.findQuantile(s.values[id], level)
			exact, interpolated = append(exact, low), append(interpolated, value)
		}
		offsets = append(offsets, column.ToOffset(len(exact)))
	}
	var results column.Vector = column.NewFixed(exact...)
	if s.getResultType != nil {
		results = convertFloats(interpolated, s.valueType)
	}
	if s.isArray {
		return &column.Array{Offsets: offsets, Elements: results}
	}
	return results
}

// findQuantile returns the value at or before the position of level, and the interpolated value. It reorders values.
func (s *samples[T]) findQuantile(values []T, level float64) (low T, interpolated float64) {
	if len(values) == 0 {
		if s.valueType.Kind.IsFloat() && !s.isArray { // quantilesExact of no rows is zeros.
			low = T(math.NaN())
		}
		return low, math.NaN()
	}
	position := min(max(s.getPosition(level, len(values)), 0), float64(len(values)-1))
	rank := int(position)
	selectRank(values, rank)
	low = values[rank]
	if position == float64(rank) {
		return low, float64(low)
	}
	high := slices.Min(values[rank+1:])
	return low, float64(low)*(float64(rank+1)-position) + float64(high)*(position-float64(rank))
}

// selectRank reorders values so that none before index rank is greater than it, and none after it is less.
func selectRank[T column.Number](values []T, rank int) {
	for len(values) > 1 {
		pivot := values[rand.IntN(len(values))]
		left, right := 0, len(values)-1
		for left <= right {
			for values[left] < pivot {
				left++
			}
			for values[right] > pivot {
				right--
			}
			if left <= right {
				values[left], values[right] = values[right], values[left]
				left, right = left+1, right-1
			}
		}
		switch {
		case rank <= right:
			values = values[:right+1]
		case rank >= left:
			values, rank = values[left:], rank-left
		default:
			return
		}
	}
}

func (s *samples[T]) SizeBytes() int { return 33*cap(s.values) + s.valueBytes }
