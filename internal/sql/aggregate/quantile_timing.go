package aggregate

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// These are the constants of ClickHouse, so that the results are equal.
const (
	maximumTiming       = 30000 // A greater value counts as this one.
	maximumExactTimings = 5672  // A group with more values has a histogram.
	// A histogram has a bucket for each value below firstRoundedTiming, then buckets of timingBucketWidth, then
	// one for maximumTiming.
	firstRoundedTiming = 1024
	timingBucketWidth  = 16
	timingBucketCount  = firstRoundedTiming + (maximumTiming-firstRoundedTiming)/timingBucketWidth + 1
)

// skippedTiming stands for a value that does not count.
const skippedTiming = math.MaxUint16

var timingConverters = numberConstructors[func([]uint16, column.Vector)]{
	convertTimings[uint8], convertTimings[uint16], convertTimings[uint32], convertTimings[uint64], convertTimings[int8],
	convertTimings[int16], convertTimings[int32], convertTimings[int64], convertTimings[float32], convertTimings[float64],
}

// convertTimings sets one timing for each row of vector. It skips NaN, negative values and those above the range of Int64.
func convertTimings[T column.Number](timings []uint16, vector column.Vector) {
	isInteger := T(1)/2 == 0
	for row, value := range column.GetValues[T](vector) {
		if value >= 0 && (isInteger && uint64(value) <= math.MaxInt64 || !isInteger && float64(value) <= math.MaxInt64) {
			timings[row] = uint16(min(uint64(value), maximumTiming))
		} else {
			timings[row] = skippedTiming
		}
	}
}

func getTimingBucket(timing uint16) int {
	const offset = firstRoundedTiming - firstRoundedTiming/timingBucketWidth
	return min(int(timing), offset+int(timing/timingBucketWidth))
}

// getBucketTiming returns the result for a bucket. ClickHouse moves the start of a wide bucket by -8 to 7.
func getBucketTiming(bucket int) int {
	if bucket < firstRoundedTiming {
		return bucket
	}
	if bucket == timingBucketCount-1 {
		return maximumTiming
	}
	index := bucket - firstRoundedTiming
	return firstRoundedTiming + index*timingBucketWidth + int(hashtable.MixIntHash32(uint64(index))%timingBucketWidth) - timingBucketWidth/2
}

// timingHistogram splits each count in two, because most groups need only the low 16 bits.
type timingHistogram struct {
	high *[timingBucketCount]uint64 // The other bits of each count, or nil if all are 0.
	low  [timingBucketCount]uint16
}

// timingHistogramBytes and timingHighBytes are the size classes in which Go allocates a histogram and its high bits.
const timingHistogramBytes, timingHighBytes = 6 << 10, 24 << 10

func (h *timingHistogram) addCount(bucket int, count uint64) {
	count += uint64(h.low[bucket])
	h.low[bucket] = uint16(count)
	if count > math.MaxUint16 {
		if h.high == nil {
			h.high = new([timingBucketCount]uint64)
		}
		h.high[bucket] += count >> 16
	}
}

func (h *timingHistogram) getCount(bucket int) uint64 {
	if h.high == nil {
		return uint64(h.low[bucket])
	}
	return h.high[bucket]<<16 | uint64(h.low[bucket])
}

// timingSketch has either at most maximumExactTimings values, or a histogram of more.
type timingSketch struct {
	histogram *timingHistogram
	values    []uint16
}

func (s *timingSketch) addTimings(timings []uint16) {
	for ; len(timings) > 0 && s.histogram == nil; timings = timings[1:] {
		if timings[0] == skippedTiming {
			continue
		}
		s.values = appendBounded(s.values, timings[0], maximumExactTimings+1)
		if values := s.values; len(values) > maximumExactTimings {
			*s = timingSketch{histogram: &timingHistogram{}}
			s.addTimings(values)
		}
	}
	histogram := s.histogram
	for _, timing := range timings {
		if timing != skippedTiming {
			histogram.addCount(getTimingBucket(timing), 1)
		}
	}
}

// timingSketches implements quantileTiming. The result does not depend on the order of rows or merges.
type timingSketches struct {
	sketches[timingSketch]
	options *quantileOptions
	timings []uint16 // Temporary.
}

func newTimingSketches(options *quantileOptions) Accumulator {
	t := &timingSketches{options: options}
	t.algorithm = t
	return t
}

func (t *timingSketches) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	t.timings = column.Resize(t.timings, groups.RowCount)
	timings := t.timings
	timingConverters[findNumberKind(arguments[0])-column.KindUInt8](timings, arguments[0])
	if groups.RunEnds != nil {
		t.updateRuns(groups, func(sketch *timingSketch, start, end uint32) { sketch.addTimings(timings[start:end]) })
		return
	}
	for row, id := range groups.IDs {
		switch sketch, timing := &t.groups[id], timings[row]; {
		case timing == skippedTiming:
		case sketch.histogram != nil:
			sketch.histogram.addCount(getTimingBucket(timing), 1)
		case len(sketch.values) < min(cap(sketch.values), maximumExactTimings):
			sketch.values = append(sketch.values, timing)
		default:
			t.updateGroup(id, func(sketch *timingSketch) { sketch.addTimings(timings[row : row+1]) })
		}
	}
}

func (*timingSketches) measureBytes(sketch *timingSketch) int {
	switch {
	case sketch.histogram == nil:
		return getCapacityBytes(sketch.values)
	case sketch.histogram.high == nil:
		return timingHistogramBytes
	}
	return timingHistogramBytes + timingHighBytes
}

func (*timingSketches) merge(target, source *timingSketch) {
	if target.histogram == nil && source.histogram != nil {
		*target, *source = *source, *target
	}
	if source.histogram == nil {
		target.addTimings(source.values)
		return
	}
	for bucket := range timingBucketCount {
		target.histogram.addCount(bucket, source.histogram.getCount(bucket))
	}
}

func (t *timingSketches) encode(buffer []byte, sketch *timingSketch) []byte {
	nextKey := 0
	appendCount := func(key int, count uint64) {
		buffer, nextKey = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(key-nextKey)), count), key+1
	}
	if sketch.histogram != nil {
		buffer = append(buffer, layoutTimingBuckets)
		for bucket := range timingBucketCount {
			if count := sketch.histogram.getCount(bucket); count > 0 {
				appendCount(bucket, count)
			}
		}
		return buffer
	}
	buffer = append(buffer, layoutTimings)
	sortUnsigned(sketch.values, &t.timings)
	start := 0
	for index, timing := range sketch.values {
		if end := index + 1; end == len(sketch.values) || sketch.values[end] != timing {
			appendCount(int(timing), uint64(end-start))
			start = end
		}
	}
	return buffer
}

func (*timingSketches) decode(sketch *timingSketch, layout sketchLayout, payload []byte) error {
	switch layout {
	case layoutTimings:
		return decodeCounts(payload, maximumTiming, 1, maximumExactTimings, func(timing int, count uint64) {
			for range count {
				sketch.values = appendBounded(sketch.values, uint16(timing), maximumExactTimings)
			}
		})
	case layoutTimingBuckets:
		sketch.histogram = &timingHistogram{}
		return decodeCounts(payload, timingBucketCount-1, maximumExactTimings+1, maximumSketchRows, sketch.histogram.addCount)
	}
	return rejectLayout(layout)
}

// decodeCounts passes each key of payload and its count to add, and checks the sum of the counts.
func decodeCounts(payload []byte, maximumKey, minimumSum, maximumSum uint64, add func(key int, count uint64)) error {
	var key, sum uint64
	for ; len(payload) > 0; key++ {
		if key > maximumKey {
			return fmt.Errorf("%d bytes follow the greatest key, %d", len(payload), maximumKey)
		}
		gap, rest, err := readUvarint(payload, "a gap between keys", 0, maximumKey-key)
		if err != nil {
			return err
		}
		count, rest, err := readUvarint(rest, "a count", 1, maximumSum-sum)
		if err != nil {
			return err
		}
		key, sum, payload = key+gap, sum+count, rest
		add(int(key), count)
	}
	if sum < minimumSum {
		return fmt.Errorf("the counts total %d, expected at least %d", sum, minimumSum)
	}
	return nil
}

func (t *timingSketches) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	var quantiles []float64
	for _, id := range ids {
		sketch := &t.groups[id]
		if sketch.histogram != nil {
			quantiles = sketch.histogram.appendQuantiles(quantiles, t.options.levels)
			continue
		}
		sortUnsigned(sketch.values, &t.timings)
		for _, level := range t.options.levels {
			quantile := math.NaN()
			if count := len(sketch.values); count > 0 {
				quantile = float64(sketch.values[min(int(truncateRank(level, count)), count-1)])
			}
			quantiles = append(quantiles, quantile)
		}
	}
	return t.options.groupByRow(convertFloats(quantiles, t.options.valueType))
}

func (h *timingHistogram) appendQuantiles(quantiles, levels []float64) []float64 {
	var cumulativeCounts [timingBucketCount]uint64
	rowCount := uint64(0)
	for bucket := range cumulativeCounts {
		rowCount += h.getCount(bucket)
		cumulativeCounts[bucket] = rowCount
	}
	for _, level := range levels {
		rank := min(max(uint64(math.Ceil(level*float64(rowCount))), 1), rowCount)
		bucket, _ := slices.BinarySearch(cumulativeCounts[:], rank)
		quantiles = append(quantiles, float64(getBucketTiming(bucket)))
	}
	return quantiles
}

func (t *timingSketches) SizeBytes() int { return t.sketches.SizeBytes() + getCapacityBytes(t.timings) }
