package hashtable

import (
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// bitField locates a value within the words of a packed key. It never spans two words.
type bitField struct {
	word  int
	shift uint
}

// keyColumn says how one column of the key is packed.
type keyColumn struct {
	valueType *column.Type // Not nullable.
	strings   *stringTable // Set if the values are interned.
	value     bitField
	high      bitField  // The second half of a 128-bit value.
	null      *bitField // Set if the column is nullable. The value of a NULL row is packed as 0.
}

type keyLayout struct {
	columns   []keyColumn
	wordCount int
}

type packScratch struct {
	words      []uint64
	interned   []uint32
	idByCode   []uint32
	rows       []uint32
	serialized []byte
}

func newKeyLayout(types []*column.Type) keyLayout {
	var usedBits []uint
	allocate := func(bitCount uint) bitField {
		for word, used := range usedBits {
			if used+bitCount <= 64 {
				usedBits[word] += bitCount
				return bitField{word: word, shift: used}
			}
		}
		usedBits = append(usedBits, bitCount)
		return bitField{word: len(usedBits) - 1}
	}
	columns := make([]keyColumn, len(types))
	for index, t := range types {
		key := &columns[index]
		key.valueType = t.Base()
		if t.Nullable {
			key.null = new(allocate(8))
		}
		switch vector, isFixed := column.NewVector(key.valueType).(column.FixedWidth); {
		case !isFixed:
			key.strings, key.value = newStringTable(key.valueType), allocate(32)
		case vector.Width() == 16:
			key.value, key.high = allocate(64), allocate(64)
		default:
			key.value = allocate(8 * uint(vector.Width()))
		}
	}
	return keyLayout{columns: columns, wordCount: len(usedBits)}
}

// pack returns wordCount words for each row. If insert is false, an unknown string is packed as NotFound.
func (l *keyLayout) pack(keys []column.Vector, rowCount int, scratch *packScratch, insert bool) []uint64 {
	if vector, ok := keys[0].(column.FixedWidth); ok && len(keys) == 1 && vector.Width() >= 8 {
		return viewAs[uint64](vector)
	}
	scratch.words = column.Resize(scratch.words, rowCount*l.wordCount)
	clear(scratch.words)
	if rowCount == 0 {
		return scratch.words
	}
	for index, key := range l.columns {
		vector, packer := keys[index], fieldPacker{words: scratch.words, stride: l.wordCount}
		if nullable, ok := vector.(*column.Nullable); ok {
			packField(packer, *key.null, nullable.Nulls, 1)
			vector, packer.nulls = nullable.Values, nullable.Nulls
		}
		if key.strings != nil {
			scratch.interned = column.Resize(scratch.interned, rowCount)
			key.strings.assignIDs(scratch.interned, vector, scratch, insert)
			packField(packer, key.value, scratch.interned, 1)
			continue
		}
		switch fixed := vector.(column.FixedWidth); fixed.Width() {
		case 1:
			packField(packer, key.value, fixed.Bytes(), 1)
		case 2:
			packField(packer, key.value, viewAs[uint16](fixed), 1)
		case 4:
			packField(packer, key.value, viewAs[uint32](fixed), 1)
		case 8:
			packField(packer, key.value, viewAs[uint64](fixed), 1)
		default:
			packField(packer, key.value, viewAs[uint64](fixed), 2)
			packField(packer, key.high, viewAs[uint64](fixed)[1:], 2)
		}
	}
	return scratch.words
}

type fieldPacker struct {
	words  []uint64
	stride int
	nulls  []uint8 // Nil if no row is NULL.
}

// packField stores every step-th element of values in field.
func packField[T unsigned](packer fieldPacker, field bitField, values []T, step int) {
	words, shift := packer.words[field.word:], field.shift&63
	if packer.stride == 1 && packer.nulls == nil {
		words = words[:len(values)]
		for row, value := range values {
			words[row] |= uint64(value) << shift
		}
		return
	}
	if packer.stride == 2 && packer.nulls == nil && step == 1 {
		for row, value := range values {
			words[2*row] |= uint64(value) << shift
		}
		return
	}
	for row := 0; row*step < len(values); row++ {
		if packer.nulls == nil || packer.nulls[row] == 0 {
			words[row*packer.stride] |= uint64(values[row*step]) << shift
		}
	}
}

// unpack returns the columns of the packed keys that have the given IDs.
func (l *keyLayout) unpack(words []uint64, ids []uint32) []column.Vector {
	vectors := make([]column.Vector, len(l.columns))
	for index, key := range l.columns {
		vector := column.NewVector(key.valueType)
		if fixed, ok := vector.(column.FixedWidth); ok {
			fixed.Extend(len(ids))
			l.unpackFixed(fixed, key, words, ids)
		} else {
			interned := make([]uint32, len(ids))
			unpackField(interned, 1, words, l.wordCount, key.value, ids)
			vector = key.strings.gather(interned)
		}
		if key.null != nil {
			nulls := make([]uint8, len(ids))
			unpackField(nulls, 1, words, l.wordCount, *key.null, ids)
			vector = &column.Nullable{Nulls: nulls, Values: vector}
		}
		vectors[index] = vector
	}
	return vectors
}

func (l *keyLayout) unpackFixed(vector column.FixedWidth, key keyColumn, words []uint64, ids []uint32) {
	switch width := uintptr(vector.Width()); {
	case len(ids) == 0:
	case width == unsafe.Sizeof(column.Int128{}):
		unpackField(viewAs[uint64](vector), 2, words, l.wordCount, key.value, ids)
		unpackField(viewAs[uint64](vector)[1:], 2, words, l.wordCount, key.high, ids)
	case width == 8:
		unpackField(viewAs[uint64](vector), 1, words, l.wordCount, key.value, ids)
	case width == 4:
		unpackField(viewAs[uint32](vector), 1, words, l.wordCount, key.value, ids)
	case width == 2:
		unpackField(viewAs[uint16](vector), 1, words, l.wordCount, key.value, ids)
	default:
		unpackField(vector.Bytes(), 1, words, l.wordCount, key.value, ids)
	}
}

func unpackField[T unsigned](values []T, step int, words []uint64, stride int, field bitField, ids []uint32) {
	for index, id := range ids {
		values[index*step] = T(words[int(id)*stride+field.word] >> (field.shift & 63))
	}
}
