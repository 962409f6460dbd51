package insertid

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/simd"
)

// ColumnSetHasher computes the ContentHash of an insert, batch by batch.
//
// Each column feeds its own byte streams, in row order, so neither the column order nor the batch
// boundaries matter. The streams of a column are:
//
//	any column            the ranges of rows that supplied a value; then, for those rows only:
//	fixed width           the little-endian values, with one bit pattern for NaN
//	string                the lengths; the bytes
//	LowCardinality string the 64-bit hash of each value, so that a dictionary is hashed once
//	Nullable              the null flags; the streams of the values that are not NULL
//	Array, Map            the lengths; the streams of the elements
//	Tuple                 the streams of each field
//
// The result covers the row count and, by ascending column ID, each column that supplied a value.
// A column that no row supplied contributes nothing, so ADD COLUMN does not change the hash of a retry.
// Block IDs derived from this hash are stored: a change to it makes old inserts look new.
type ColumnSetHasher struct {
	columns  []columnHasher
	rowCount uint64

	freeStreams []*streamHasher
	lengths     column.Fixed[uint32]
	hashes      column.Fixed[uint64]
	valueHashes []uint64

	newSecureHash func() hash.Hash
	// valueKeys and rowKeys are the buffers of digestStrings.
	valueKeys []stringKey
	rowKeys   [1024]stringKey
}

type columnHasher struct {
	id      schema.ColumnID
	streams []*streamHasher
	// ranges holds the finished ranges of supplied rows. It is nil until a row is omitted between two others.
	ranges               *streamHasher
	rangeStart, rangeEnd uint64 // The last range of supplied rows.
	nextStream           int    // Position of the walk over the column's type.
}

var columnSetHashers = sync.Pool{New: func() any { return new(ColumnSetHasher) }}

// NewColumnSetHasher returns a hasher from a pool. The caller must call Release.
func NewColumnSetHasher() *ColumnSetHasher { return newColumnSetHasher(sha256.New) }

func newColumnSetHasher(newSecureHash func() hash.Hash) *ColumnSetHasher {
	h := columnSetHashers.Get().(*ColumnSetHasher)
	h.newSecureHash = newSecureHash
	return h
}

// AddOmittedValues adds the values of the rows that have 1 in missing, or of all if that is nil. The rows of vector begin at firstRow
// of the insert. The sum of such a hasher covers no row count.
func (h *ColumnSetHasher) AddOmittedValues(target *schema.Column, vector column.Vector, missing []uint8, firstRow uint64) {
	h.rowCount = firstRow
	h.addColumn(target.ID, target.Type, vector, column.MapSlice(missing, func(flag uint8) uint8 { return 1 - flag }))
	h.rowCount = 0
}

// ListColumnIDs returns the columns that have a value, ascending.
func (h *ColumnSetHasher) ListColumnIDs() (ids []schema.ColumnID) {
	for _, hasher := range h.columns {
		if hasher.rangeEnd > 0 {
			ids = append(ids, hasher.id)
		}
	}
	return ids
}

// SummarizeDigests returns the secure hashes of the included columns.
func (h *ColumnSetHasher) SummarizeDigests(isIncluded func(schema.ColumnID) bool) []byte {
	return h.summarizeColumns(isIncluded, appendStreamDigest)
}

// addColumn adds the values of one column of the current batch. missing is nil, or 1 for each omitted row.
func (h *ColumnSetHasher) addColumn(id schema.ColumnID, t *column.Type, vector column.Vector, missing []uint8) {
	if slices.Contains(missing, 1) {
		vector = vector.Gather(ListZeroRows(missing))
	}
	h.addValues(id, t, vector, missing)
}

// addValues is addColumn for a vector without the omitted rows.
func (h *ColumnSetHasher) addValues(id schema.ColumnID, t *column.Type, vector column.Vector, missing []uint8) {
	index, found := slices.BinarySearchFunc(h.columns, id, func(c columnHasher, id schema.ColumnID) int {
		return int(c.id) - int(id)
	})
	if !found {
		h.columns = slices.Insert(h.columns, index, columnHasher{id: id})
	}
	hasher := &h.columns[index]
	if slices.Contains(missing, 1) {
		for row, flag := range missing {
			if flag == 0 {
				h.addRange(hasher, uint64(row), uint64(row)+1)
			}
		}
	} else {
		h.addRange(hasher, 0, uint64(vector.Len()))
	}
	hasher.nextStream = 0
	h.addVector(hasher, t, vector)
}

// finishBatch ends the current batch.
func (h *ColumnSetHasher) finishBatch(rowCount int) { h.rowCount += uint64(rowCount) }

// Sum returns the hash of all finished batches.
func (h *ColumnSetHasher) Sum() schema.ContentHash {
	return h.sumColumns(func(schema.ColumnID) bool { return true })
}

// sumColumns is Sum as if only the included columns had been supplied.
func (h *ColumnSetHasher) sumColumns(isIncluded func(schema.ColumnID) bool) schema.ContentHash {
	return xxh3.Hash128(h.summarizeColumns(isIncluded, appendStreamHash)).Bytes()
}

func (h *ColumnSetHasher) summarizeColumns(isIncluded func(schema.ColumnID) bool, appendStream func([]byte, *streamHasher) []byte) []byte {
	summary := make([]byte, 0, 8+64*len(h.columns))
	summary = binary.LittleEndian.AppendUint64(summary, h.rowCount)
	for _, hasher := range h.columns {
		if hasher.rangeEnd == 0 || !isIncluded(hasher.id) {
			continue
		}
		summary = binary.LittleEndian.AppendUint32(summary, uint32(hasher.id))
		summary = binary.LittleEndian.AppendUint64(summary, hasher.rangeStart)
		summary = binary.LittleEndian.AppendUint64(summary, hasher.rangeEnd)
		summary = appendStream(summary, hasher.ranges)
		for _, stream := range hasher.streams {
			summary = appendStream(summary, stream)
		}
	}
	return summary
}

// Release resets the hasher and returns it to its pool.
func (h *ColumnSetHasher) Release() {
	for _, hasher := range h.columns {
		h.freeStreams = append(h.freeStreams, hasher.streams...)
	}
	h.columns, h.rowCount, h.newSecureHash = h.columns[:0], 0, nil
	columnSetHashers.Put(h)
}

func appendStreamHash(summary []byte, stream *streamHasher) []byte {
	var sum [16]byte
	if stream != nil {
		sum = stream.fast.Sum128().Bytes()
	}
	return append(summary, sum[:]...)
}

// addRange records that rows [start, end) of the current batch supplied a value.
func (h *ColumnSetHasher) addRange(hasher *columnHasher, start, end uint64) {
	start, end = h.rowCount+start, h.rowCount+end
	switch {
	case start == end:
	case hasher.rangeEnd == 0:
		hasher.rangeStart, hasher.rangeEnd = start, end
	case hasher.rangeEnd == start:
		hasher.rangeEnd = end
	default:
		if hasher.ranges == nil {
			hasher.ranges = newStreamHasher(h.newSecureHash())
		}
		var bounds [16]byte
		binary.LittleEndian.PutUint64(bounds[:], hasher.rangeStart)
		binary.LittleEndian.PutUint64(bounds[8:], hasher.rangeEnd)
		_, _ = hasher.ranges.Write(bounds[:]) // A hash cannot fail.
		hasher.rangeStart, hasher.rangeEnd = start, end
	}
}

// writeStream appends data to the next stream of the column.
func (h *ColumnSetHasher) writeStream(hasher *columnHasher, data []byte) {
	_, _ = h.takeNextStream(hasher).Write(data) // A hash cannot fail.
}

func (h *ColumnSetHasher) takeNextStream(hasher *columnHasher) *streamHasher {
	if hasher.nextStream == len(hasher.streams) {
		var stream *streamHasher
		if last := len(h.freeStreams) - 1; last >= 0 {
			stream, h.freeStreams = h.freeStreams[last], h.freeStreams[:last]
			stream.fast.Reset()
			stream.secure = h.newSecureHash()
		} else {
			stream = newStreamHasher(h.newSecureHash())
		}
		hasher.streams = append(hasher.streams, stream)
	}
	hasher.nextStream++
	return hasher.streams[hasher.nextStream-1]
}

func (h *ColumnSetHasher) addVector(hasher *columnHasher, t *column.Type, vector column.Vector) {
	switch v := vector.(type) {
	case *column.Nullable:
		h.writeStream(hasher, v.Nulls)
		values := v.Values
		if slices.Contains(v.Nulls, 1) {
			values = values.Gather(ListZeroRows(v.Nulls))
		}
		h.addVector(hasher, t, values)
	case *column.Array:
		h.writeLengths(hasher, v.Offsets)
		h.addVector(hasher, t.ElementType(), v.UsedElements())
	case *column.Tuple:
		for index, field := range v.Fields {
			h.addVector(hasher, t.Elements[index], field)
		}
	case column.StringVector:
		h.addStrings(hasher, t, v)
	case *column.Fixed[float32]:
		h.writeStream(hasher, normalizeNaNs(v).Bytes())
	case *column.Fixed[float64]:
		h.writeStream(hasher, normalizeNaNs(v).Bytes())
	default:
		h.writeStream(hasher, vector.(column.FixedWidth).Bytes())
	}
}

func (h *ColumnSetHasher) addStrings(hasher *columnHasher, t *column.Type, vector column.StringVector) {
	if !t.LowCardinality {
		values := column.ToStrings(vector)
		h.writeLengths(hasher, values.Offsets)
		h.writeStream(hasher, values.Data[values.Offsets[0]:values.Offsets[values.Len()]])
		return
	}
	if dictionary, ok := vector.(*column.Dictionary); ok {
		h.valueHashes = hashValues(h.valueHashes, dictionary.Values)
		h.hashes.Values = column.GatherValues(h.hashes.Values, h.valueHashes, dictionary.Codes)
	} else {
		h.hashes.Values = hashValues(h.hashes.Values, vector.(*column.Strings))
	}
	stream := h.takeNextStream(hasher)
	_, _ = stream.fast.Write(h.hashes.Bytes()) // A hash cannot fail.
	if stream.secure != nil {
		h.digestStrings(stream.secure, vector)
	}
}

func (h *ColumnSetHasher) writeLengths(hasher *columnHasher, offsets []uint32) {
	h.lengths.Values = column.Resize(h.lengths.Values, len(offsets)-1)
	simd.ComputeDeltas(h.lengths.Values, offsets, 0)
	h.writeStream(hasher, h.lengths.Bytes())
}

// hashValues returns the hash of each of values. It reuses the capacity of buffer.
func hashValues(buffer []uint64, values *column.Strings) []uint64 {
	buffer = slices.Grow(buffer[:0], values.Len())[:values.Len()]
	for row := range buffer {
		buffer[row] = xxh3.Hash(values.Get(row))
	}
	return buffer
}

// normalizeNaNs returns vector, or a copy in which all NaNs have the same bits. Text cannot spell a NaN's payload.
func normalizeNaNs[T float32 | float64](vector *column.Fixed[T]) *column.Fixed[T] {
	result := vector
	for row, value := range vector.Values {
		if value != value { // Only NaN differs from itself.
			if result == vector {
				result = column.NewFixed(slices.Clone(vector.Values)...)
			}
			result.Values[row] = T(math.NaN())
		}
	}
	return result
}

// ListZeroRows returns the indexes of the flags that are 0.
func ListZeroRows(flags []uint8) []uint32 {
	rows := make([]uint32, 0, len(flags))
	for row, flag := range flags {
		if flag == 0 {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}
