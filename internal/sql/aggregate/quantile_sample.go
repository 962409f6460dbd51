package aggregate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// maximumSampleSize bounds the values that an approximate quantile keeps for one group. It keeps at least
// about half as many, so the standard error of the rank of a median is at most 0.4%.
const maximumSampleSize = 1 << 15

// maximumSampleShift is the shift of a sample of maximumSketchRows rows.
const maximumSampleShift = 39

var sampleAccumulators = numberConstructors[func(*quantileOptions) Accumulator]{
	newSamples[uint8], newSamples[uint16], newSamples[uint32], newSamples[uint64], newSamples[int8],
	newSamples[int16], newSamples[int32], newSamples[int64], newSamples[float32], newSamples[float64],
}

func newSamples[T column.Number](options *quantileOptions) Accumulator {
	s := &samples[T]{quantileOptions: options, maximumCount: math.MaxInt, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	if options.isSampled {
		s.maximumCount = maximumSampleSize
	}
	return s
}

// samples keeps each value of a group with probability 2^-shift. It draws the gaps between kept rows, so a
// skipped row costs one decrement. Its state is Tuple(shift, values).
type samples[T column.Number] struct {
	*quantileOptions
	maximumCount int     // A group has fewer values.
	gaps         []int64 // The rows to skip before the next one that is kept.
	shifts       []uint8
	values       [][]T
	valueBytes   int
	random       *rand.Rand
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
	if !isNaN(value) {
		if len(s.values[id]) == cap(s.values[id]) {
			s.reserveValues(id, 1)
		}
		s.values[id] = append(s.values[id], value)
		if len(s.values[id]) >= s.maximumCount {
			s.limitSize(id)
		}
	}
	s.gaps[id] = s.drawGap(s.shifts[id])
}

func (s *samples[T]) limitSize(id uint32) {
	for len(s.values[id]) >= s.maximumCount {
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
		if shift > maximumSampleShift || shift > 0 && !s.isSampled {
			return rejectState(fmt.Errorf("the function does not sample at a rate of 2^-%d", shift))
		}
		id := ids[row]
		if shift > s.shifts[id] {
			s.values[id], s.shifts[id] = s.appendSample(s.values[id][:0], s.values[id], shift-s.shifts[id]), shift
		}
		values := column.GetValues[T](array.Elements)[array.Offsets[row]:array.Offsets[row+1]]
		if slices.ContainsFunc(values, isNaN) {
			return rejectState(errors.New("the sample contains NaN"))
		}
		s.mergeSample(id, values, shift)
	}
	return nil
}

// mergeSample adds values, which were kept with probability 2^-shift, to a group whose shift is at least as large. It
// adds them in pieces that keep the group within maximumSampleSize.
func (s *samples[T]) mergeSample(id uint32, values []T, shift uint8) {
	for len(values) > 0 {
		count := min(len(values), s.maximumCount-len(s.values[id]))
		s.reserveValues(id, count)
		s.values[id], values = s.appendSample(s.values[id], values[:count], s.shifts[id]-shift), values[count:]
		s.limitSize(id)
	}
	s.gaps[id] = s.drawGap(s.shifts[id])
}

// reserveValues gives a group the capacity for count more values.
func (s *samples[T]) reserveValues(id uint32, count int) {
	if values := s.values[id]; len(values)+count > cap(values) {
		s.values[id] = append(allocateValues[T](min(max(2*len(values), len(values)+count), s.maximumCount)), values...)
		s.valueBytes += getCapacityBytes(s.values[id]) - getCapacityBytes(values)
	}
}

func (s *samples[T]) GatherResults(ctx context.Context, ids []uint32, _ int) column.Vector {
	const maximumSelections = 32 // One sort costs about as much.
	results := quantileList[T]{quantileOptions: s.quantileOptions}
	for _, id := range ids {
		values := s.values[id]
		if len(s.levels) > maximumSelections {
			sortUntilCancelled(ctx, values)
			getValue := func(rank int) T { return values[rank] }
			results.addGroup(len(values), getValue, getValue)
			continue
		}
		results.addGroup(len(values), func(rank int) T {
			if ctx.Err() == nil {
				selectRank(values, rank)
			}
			return values[rank]
		}, func(rank int) T { return slices.Min(values[rank:]) })
	}
	return results.getVector()
}

// quantileList collects, for each level of each group, the value at or before its position and the interpolated value.
type quantileList[T column.Number] struct {
	*quantileOptions
	exact        []T
	interpolated []float64
}

// addGroup adds the quantiles of count values. Both functions return the value with a rank. getSuccessor is called
// only for the rank after that of the last call of getValue.
func (l *quantileList[T]) addGroup(count int, getValue, getSuccessor func(rank int) T) {
	for _, level := range l.levels {
		low, interpolated := T(0), math.NaN()
		if count > 0 {
			position := min(max(l.getPosition(level, count), 0), float64(count-1))
			rank := int(position)
			low = getValue(rank)
			interpolated = float64(low)
			if position != float64(rank) {
				interpolated = float64(low)*(float64(rank+1)-position) + float64(getSuccessor(rank+1))*(position-float64(rank))
			}
		} else if l.valueType.Kind.IsFloat() && !l.isArray { // quantilesExact of no rows is zeros.
			low = T(math.NaN())
		}
		l.exact, l.interpolated = append(l.exact, low), append(l.interpolated, interpolated)
	}
}

func (l *quantileList[T]) getVector() column.Vector {
	if l.getResultType != nil {
		return l.groupByRow(convertFloats(l.interpolated, l.valueType))
	}
	return l.groupByRow(column.NewFixed(l.exact...))
}

// sortUntilCancelled sorts values in pieces, and returns early when ctx ends.
func sortUntilCancelled[T column.Number](ctx context.Context, values []T) {
	const maximumPieceLength = 1 << 20
	switch middle := len(values) / 2; {
	case ctx.Err() != nil:
	case len(values) <= maximumPieceLength:
		slices.Sort(values)
	default:
		selectRank(values, middle)
		sortUntilCancelled(ctx, values[:middle])
		sortUntilCancelled(ctx, values[middle:])
	}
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
