package hashtable

import (
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// mixWord is a bijection on 64-bit words whose every output bit depends on every input bit. It is
// independent of the hash that a Table uses, so a partition of its values fills a Table evenly.
func mixWord(word uint64) uint64 {
	word = (word ^ word>>32) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>29) * 0x94d049bb133111eb
	return word ^ word>>32
}

// Hasher computes hashes of rows that depend only on their values, and are equal on every node. The states of
// the uniq functions contain them, so they must not change (docs/aggregate-states.md).
type Hasher struct {
	// Seed selects one of a family of hash functions.
	Seed uint64

	hashes      []uint64
	valueHashes []uint64
	serialized  []byte
}

// IsInjective reports whether HashRows has no collisions for vectors of the given types.
func IsInjective(types []*column.Type) bool {
	vector, ok := column.NewVector(types[0]).(column.FixedWidth)
	return ok && len(types) == 1 && vector.Width() <= 8
}

// HashRows returns the hash of each row. The result is valid until the next call.
func (h *Hasher) HashRows(vectors []column.Vector, rowCount int) []uint64 {
	h.hashes = column.Resize(h.hashes, rowCount)
	if len(vectors) == 0 {
		clear(h.hashes)
	}
	for index, vector := range vectors {
		h.combineVector(vector, index == 0)
	}
	return h.hashes
}

func (h *Hasher) combineVector(vector column.Vector, isFirst bool) {
	if fixed, ok := vector.(column.FixedWidth); ok {
		switch fixed.Width() {
		case 1:
			combineValues(h, fixed.Bytes(), isFirst)
			return
		case 2:
			combineValues(h, viewAs[uint16](fixed), isFirst)
			return
		case 4:
			combineValues(h, viewAs[uint32](fixed), isFirst)
			return
		case 8:
			combineValues(h, viewAs[uint64](fixed), isFirst)
			return
		}
	}
	combineValues(h, h.hashVariableWidth(vector), isFirst)
}

func (h *Hasher) hashVariableWidth(vector column.Vector) []uint64 {
	rowCount := vector.Len()
	if dictionary, ok := vector.(*column.Dictionary); ok && dictionary.Values.Len() < rowCount {
		h.valueHashes = column.Resize(h.valueHashes, rowCount+dictionary.Values.Len())
		hashByCode := h.valueHashes[rowCount:]
		for code := range hashByCode {
			hashByCode[code] = xxh3.HashSeed(dictionary.Values.Get(code), h.Seed)
		}
		return column.GatherValues(h.valueHashes, hashByCode, dictionary.Codes)
	}
	h.valueHashes = column.Resize(h.valueHashes, rowCount)
	strings, isString := vector.(column.StringVector)
	for row := range h.valueHashes {
		if isString {
			h.valueHashes[row] = xxh3.HashSeed(strings.Get(row), h.Seed)
		} else {
			h.serialized = column.AppendSerialized(h.serialized[:0], vector, row)
			h.valueHashes[row] = xxh3.HashSeed(h.serialized, h.Seed)
		}
	}
	return h.valueHashes
}

func combineValues[T unsigned](h *Hasher, values []T, isFirst bool) {
	// The offset keeps 0 from being a fixed point.
	hashes, offset := h.hashes[:len(values)], h.Seed+0x2545f4914f6cdd1d
	if isFirst {
		for row, value := range values {
			hashes[row] = mixWord(uint64(value) + offset)
		}
		return
	}
	for row, value := range values {
		hashes[row] = mixWord(hashes[row]*0x9e3779b97f4a7c15 + uint64(value) + offset)
	}
}
