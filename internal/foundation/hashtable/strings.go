package hashtable

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/simd"
)

// stringTable numbers byte strings, or nested values by their serialized form.
type stringTable struct {
	slotArray
	values *column.Strings
	// nested holds the value of each ID if the keys are arrays, maps or tuples. Otherwise it is nil.
	nested column.Vector
}

func newStringTable(t *column.Type) *stringTable {
	table := &stringTable{values: column.NewStrings()}
	if len(t.Elements) > 0 {
		table.nested = column.NewVector(t)
	}
	return table
}

func (t *stringTable) getSizeBytes() int {
	sizeBytes := 8*len(t.slots) + column.MeasureCapacity(t.values)
	if t.nested != nil {
		sizeBytes += column.MeasureCapacity(t.nested)
	}
	return sizeBytes
}

func (t *stringTable) reset() {
	t.slotArray.reset()
	t.values.Truncate(0)
	if t.nested != nil {
		t.nested.Truncate(0)
	}
}

func (t *stringTable) gather(ids []uint32) column.Vector {
	if t.nested != nil {
		return t.nested.Gather(ids)
	}
	return t.values.Gather(ids)
}

// assignIDs sets the ID of each row of vector. An absent value is added if insert is true.
func (t *stringTable) assignIDs(ids []uint32, vector column.Vector, scratch *packScratch, insert bool) {
	switch v := vector.(type) {
	case *column.Dictionary:
		t.assignCodes(ids, v, scratch, insert)
	case *column.Strings:
		scratch.rows = column.FillSequence(scratch.rows, len(ids))
		t.assignRows(ids, v, scratch.rows, insert)
	default:
		for row := range ids {
			scratch.serialized = column.AppendSerialized(scratch.serialized[:0], vector, row)
			ids[row] = t.getID(scratch.serialized, xxh3.Hash(scratch.serialized), insert)
			if t.count > t.nested.Len() {
				t.nested.AppendRange(vector, row, row+1)
			}
		}
	}
}

// assignRows sets the ID of each of the given rows of values.
func (t *stringTable) assignRows(ids []uint32, values *column.Strings, rows []uint32, insert bool) {
	var hashes [probeBatchRows]uint64
	for start := 0; start < len(rows); start += probeBatchRows {
		batch := rows[start:min(start+probeBatchRows, len(rows))]
		for index, row := range batch {
			hashes[index] = xxh3.Hash(values.Get(int(row)))
		}
		t.prefetchValues(hashes[:len(batch)])
		for index, row := range batch {
			ids[start+index] = t.getID(values.Get(int(row)), hashes[index], insert)
		}
	}
}

// prefetchValues loads the slots of hashes, then their offsets, then their bytes. Each is a cache miss that depends on the previous one.
func (t *stringTable) prefetchValues(hashes []uint64) {
	t.prefetchSlots(hashes)
	if len(t.slots) < uncachedSlotCount {
		return
	}
	ids, offsets := t.predictIDs(new([probeBatchRows]uint32), hashes), t.values.Offsets
	simd.PrefetchRows(offsets, ids, 1)
	positions := make([]uint32, 0, 3*probeBatchRows)
	for _, id := range ids {
		start, end := offsets[id], offsets[id+1]
		positions = append(positions, start, start+(end-start)/2, end-1)
	}
	simd.PrefetchRows(t.values.Data, positions, 1)
}

// maximumUnbatchedCodes is the size of a dictionary up to which a second pass over the rows costs more than prefetching saves.
const maximumUnbatchedCodes = 256

// assignManyCodes looks up the codes in use together, in the order of their first occurrence. scratch.idByCode is all 0.
func (t *stringTable) assignManyCodes(ids []uint32, dictionary *column.Dictionary, scratch *packScratch, insert bool) {
	scratch.rows = column.Resize(scratch.rows, len(ids))
	codes, idByCode, usedCodes, usedCount := dictionary.Codes[:len(ids)], scratch.idByCode, scratch.rows, uint32(0)
	for _, code := range codes {
		usedCodes[usedCount] = code
		usedCount += 1 - idByCode[code]
		idByCode[code] = 1
	}
	t.assignRows(ids, dictionary.Values, usedCodes[:usedCount], insert)
	for index, code := range usedCodes[:usedCount] {
		idByCode[code] = ids[index]
	}
	simd.Gather(ids, idByCode, codes)
}

func (t *stringTable) assignCodes(ids []uint32, dictionary *column.Dictionary, scratch *packScratch, insert bool) {
	// idByCode holds each ID plus 2, so that 0 means not looked up and 1 means NotFound.
	scratch.idByCode = column.Resize(scratch.idByCode, dictionary.Values.Len())
	idByCode := scratch.idByCode
	clear(idByCode)
	if len(idByCode) > maximumUnbatchedCodes {
		t.assignManyCodes(ids, dictionary, scratch, insert)
		return
	}
	codes := dictionary.Codes[:len(ids)]
	for row := 0; ; row++ {
		if row += translateKnown(ids[row:], codes[row:], idByCode, 2); row == len(codes) {
			return
		}
		value := dictionary.Values.Get(int(codes[row]))
		ids[row] = t.getID(value, xxh3.Hash(value), insert)
		idByCode[codes[row]] = ids[row] + 2
	}
}

func (t *stringTable) getID(value []byte, hash uint64, insert bool) uint32 {
	if len(t.slots) == 0 {
		if !insert {
			return NotFound
		}
		t.reserve(1)
	}
	mask := uint64(len(t.slots) - 1)
	position := hash >> (t.shift & 63)
	for ; t.slots[position] != 0; position = (position + 1) & mask {
		slot := t.slots[position]
		if id := uint32(slot) - 1; (slot^hash)&tagMask == 0 && bytes.Equal(t.values.Get(int(id)), value) {
			return id
		}
	}
	if !insert {
		return NotFound
	}
	t.values.Append(value)
	t.count++
	t.slots[position] = hash&tagMask | uint64(t.count)
	t.reserve(1)
	return uint32(t.count - 1)
}
