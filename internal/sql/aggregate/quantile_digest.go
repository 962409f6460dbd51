package aggregate

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

const (
	// digestEpsilon is the largest share of the rows in a centroid at the median, as in ClickHouse. At level q, the
	// share is 4q(1-q) times as large, so the extreme values stay exact.
	digestEpsilon = 0.01
	// maximumPendingValues is about twice the centroid count of a large digest, so that a compression mostly reads new values.
	maximumPendingValues = 1024
)

// centroid stands for count values of adjacent ranks.
type centroid struct {
	mean  float64
	count float64 // An integer.
}

// digest is a t-digest.
type digest struct {
	pending   []uint64   // The values that are not yet in centroids, as results of encodeOrdered.
	centroids []centroid // In the order of their means.
}

// encodeOrdered maps floats other than NaN to integers of the same order.
func encodeOrdered(value float64) uint64 {
	word := math.Float64bits(value)
	return word ^ (uint64(int64(word)>>63) | 1<<63)
}

func decodeOrdered(word uint64) float64 {
	return math.Float64frombits(word ^ (uint64(int64(^word)>>63) | 1<<63))
}

// digests implements quantileTDigest. The result depends on the order of rows and merges, within its error.
type digests struct {
	sketches[digest]
	options *quantileOptions

	// Temporary buffers.
	values                 []float64
	sortBuffer             []uint64
	added, merged, decoded []centroid
}

func newDigests(options *quantileOptions) Accumulator {
	d := &digests{options: options}
	d.algorithm = d
	return d
}

func (d *digests) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	d.values = appendFloats(d.values[:0], arguments[0], 0)
	for row, id := range groups.GetRowIDs() {
		switch sketch, value := &d.groups[id], d.values[row]; {
		case math.IsNaN(value):
		case len(sketch.pending) < cap(sketch.pending):
			sketch.pending = append(sketch.pending, encodeOrdered(value))
		default:
			d.updateGroup(id, func(sketch *digest) { d.addPending(sketch, encodeOrdered(value)) })
		}
	}
}

func (d *digests) addPending(sketch *digest, value uint64) {
	if len(sketch.pending) >= maximumPendingValues {
		sketch.setCentroids(d.listCentroids(sketch))
		sketch.pending = sketch.pending[:0]
	}
	sketch.pending = appendBounded(sketch.pending, value, maximumPendingValues)
}

// setCentroids stores a copy of centroids.
func (s *digest) setCentroids(centroids []centroid) {
	if len(centroids) > cap(s.centroids) {
		s.centroids = allocateValues[centroid](len(centroids))
	}
	s.centroids = append(s.centroids[:0], centroids...)
}

// listCentroids returns the compressed centroids of all values of sketch. The result is valid until the next use of d.merged.
func (d *digests) listCentroids(sketch *digest) []centroid {
	if len(sketch.pending) == 0 {
		return sketch.centroids
	}
	sortUnsigned(sketch.pending, &d.sortBuffer)
	d.added = column.Resize(d.added, len(sketch.pending))
	for index, value := range sketch.pending {
		d.added[index] = centroid{mean: decodeOrdered(value), count: 1}
	}
	return d.mergeCentroids(sketch.centroids, d.added)
}

// mergeCentroids returns the compressed union of two ordered lists in d.merged.
func (d *digests) mergeCentroids(first, second []centroid) []centroid {
	merged := column.Grow(d.merged[:0], len(first)+len(second))
	for _, next := range first {
		for ; len(second) > 0 && second[0].mean < next.mean; second = second[1:] {
			merged = append(merged, second[0])
		}
		merged = append(merged, next)
	}
	merged = append(merged, second...)
	d.merged = merged
	return compressCentroids(merged)
}

func countDigestRows(centroids []centroid) (rowCount float64) {
	for _, c := range centroids {
		rowCount += c.count
	}
	return rowCount
}

// compressCentroids joins adjacent centroids in place, as far as digestEpsilon allows. centroids is not empty.
func compressCentroids(centroids []centroid) []centroid {
	rowCount, precedingCount := countDigestRows(centroids), 0.0
	scale := 4 * digestEpsilon / rowCount
	compressed, current := centroids[:0], centroids[0]
	for _, next := range centroids[1:] {
		rank, nextRank := precedingCount+current.count/2, precedingCount+current.count+next.count/2
		count, difference := current.count+next.count, next.mean-current.mean
		switch fits := count <= scale*rank*(rowCount-rank) && count <= scale*nextRank*(rowCount-nextRank); {
		case fits && current.mean == next.mean:
			current.count = count
		case fits && difference <= math.MaxFloat64: // An infinite value joins only an equal one.
			current = centroid{mean: interpolate(current.mean, next.mean, next.count/count), count: count}
		default:
			compressed, precedingCount, current = append(compressed, current), precedingCount+current.count, next
		}
	}
	return append(compressed, current)
}

// interpolate returns the value at share, from 0 to 1, of the finite distance from low to high. Rounding cannot exceed high.
func interpolate(low, high, share float64) float64 {
	// The conversion prevents a fused multiply-add, so that every processor computes the same state.
	if value := low + float64((high-low)*share); value < high {
		return value
	}
	return high
}

func (*digests) measureBytes(sketch *digest) int {
	return getCapacityBytes(sketch.pending) + getCapacityBytes(sketch.centroids)
}

func (d *digests) merge(target, source *digest) {
	if len(source.centroids) > 0 {
		target.setCentroids(d.mergeCentroids(target.centroids, source.centroids))
	}
	for _, value := range source.pending {
		d.addPending(target, value)
	}
}

func (d *digests) encode(buffer []byte, sketch *digest) []byte {
	buffer = append(buffer, layoutCentroids)
	for _, c := range d.listCentroids(sketch) {
		buffer = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(c.count)), math.Float64bits(c.mean))
	}
	return buffer
}

func (d *digests) decode(sketch *digest, layout sketchLayout, payload []byte) error {
	if layout != layoutCentroids {
		return rejectLayout(layout)
	}
	d.decoded = d.decoded[:0]
	rowCount := uint64(0)
	for previousMean := math.Inf(-1); len(payload) > 0; {
		count, rest, err := readUvarint(payload, "the count of a centroid", 1, maximumSketchRows-rowCount)
		if err != nil {
			return err
		}
		if len(rest) < 8 {
			return fmt.Errorf("the mean of a centroid has %d bytes, expected 8", len(rest))
		}
		mean := math.Float64frombits(binary.LittleEndian.Uint64(rest))
		if math.IsNaN(mean) || mean < previousMean {
			return fmt.Errorf("the mean of a centroid is %v, expected at least %v", mean, previousMean)
		}
		d.decoded = append(d.decoded, centroid{mean: mean, count: float64(count)})
		rowCount, previousMean, payload = rowCount+count, mean, rest[8:]
	}
	if rowCount > uint64(len(d.decoded)) {
		sketch.setCentroids(d.decoded)
		return nil
	}
	// Single values become pending, so that merging a small state does not compress a large target.
	for _, c := range d.decoded {
		d.addPending(sketch, encodeOrdered(c.mean))
	}
	return nil
}

func (d *digests) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	var quantiles []float64
	for _, id := range ids {
		centroids := d.listCentroids(&d.groups[id])
		rowCount := countDigestRows(centroids)
		for _, level := range d.options.levels {
			quantiles = append(quantiles, findDigestValue(centroids, level*rowCount))
		}
	}
	return d.options.groupByRow(convertFloats(quantiles, d.options.valueType))
}

// findDigestValue returns the value at rank. It interpolates between the centers of adjacent centroids, except that a
// centroid of one value covers its whole rank.
func findDigestValue(centroids []centroid, rank float64) float64 {
	if len(centroids) == 0 {
		return math.NaN()
	}
	low, boundary := centroids[0], centroids[0].count
	for _, high := range centroids[1:] {
		start, end := boundary-low.getRadius(), boundary+high.getRadius()
		if math.IsInf(high.mean-low.mean, 1) {
			start, end = boundary, boundary
		}
		if rank <= start {
			break
		}
		if rank < end {
			return interpolate(low.mean, high.mean, (rank-start)/(end-start))
		}
		low, boundary = high, boundary+high.count
	}
	return low.mean
}

// getRadius returns the count of ranks on each side of the center whose values are interpolated.
func (c centroid) getRadius() float64 {
	if c.count == 1 {
		return 0
	}
	return c.count / 2
}

func (d *digests) SizeBytes() int {
	bufferBytes := getCapacityBytes(d.values) + getCapacityBytes(d.sortBuffer)
	return d.sketches.SizeBytes() + bufferBytes + getCapacityBytes(d.added) + getCapacityBytes(d.merged) + getCapacityBytes(d.decoded)
}
