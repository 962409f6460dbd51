package contentid

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"slices"
	"weak"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// maxSkippedStateBytes bounds the memory of a skippedColumnHasher, because each Native block can have other names.
	maxSkippedStateBytes = 4 << 20
	// skippedColumnBytes is about the memory of a skippedColumn without its name.
	skippedColumnBytes = 256
	skippedFlushBytes  = 16 << 10
)

// The tags in the stream of a skippedColumn.
const valueTag, nullTag, rangeTag = 0, 1, 2

// skippedColumnHasher hashes the columns of binary input that an insert skips. The result does not depend on the format, the batches, the
// order of columns or map entries, the width of integers, Nullable or LowCardinality. Stored block IDs derive from it, so it must never change.
type skippedColumnHasher struct {
	reserve    func(sizeBytes int) error
	columns    map[string]*skippedColumn
	stateBytes int
	// hasPhysicalValues says that 76083bc could not decode some column.
	hasPhysicalValues bool

	// The state of one call of RecordColumn.
	stream         hash.Hash
	buffer         []byte
	dictionaryKeys map[*byte][]byte // By the address of the value.
}

type skippedColumn struct {
	stream     hash.Hash
	lastType   weak.Pointer[column.Type] // Saves formatting the type for each row of RowBinary.
	typeDigest schema.Digest
	nextRow    int
}

// RestartColumns implements format.SkippedColumnRecorder.
func (h *skippedColumnHasher) RestartColumns(names []string) {
	h.hasPhysicalValues = true
	for _, name := range names {
		if h.columns[name] != nil {
			delete(h.columns, name)
			h.stateBytes -= len(name) + skippedColumnBytes
		}
	}
}

// RecordColumn implements format.SkippedColumnRecorder.
func (h *skippedColumnHasher) RecordColumn(field column.Field, vector column.Vector, firstRow int) error {
	skipped, err := h.getColumn(field.Name)
	if err != nil {
		return err
	}
	if insertid.HasMap(field.Type) {
		sizeBytes := column.MeasureExpanded(vector)
		if err := h.reserve(sizeBytes); err != nil {
			return err
		}
		defer func() { _ = h.reserve(-sizeBytes) }() // Only an increase can fail.
		vector = insertid.SortMapEntries(vector, field.Type)
	}
	h.stream = skipped.stream
	typeDigest := skipped.typeDigest
	if skipped.lastType.Value() != field.Type {
		skipped.lastType, typeDigest = weak.Make(field.Type), insertid.ComputeDigest("", []byte(normalizeType(field.Type).String()))
	}
	if firstRow != skipped.nextRow || typeDigest != skipped.typeDigest {
		h.buffer = append(binary.AppendUvarint(append(h.buffer, rangeTag), uint64(firstRow)), typeDigest[:]...)
	}
	skipped.typeDigest, skipped.nextRow = typeDigest, firstRow+vector.Len()
	for row := range vector.Len() {
		h.addValue(vector, row)
	}
	h.flushBuffer()
	clear(h.dictionaryKeys)
	return nil
}

func (h *skippedColumnHasher) getColumn(name string) (*skippedColumn, error) {
	if skipped := h.columns[name]; skipped != nil {
		return skipped, nil
	}
	if h.stateBytes += len(name) + skippedColumnBytes; h.stateBytes > maxSkippedStateBytes {
		return nil, errcode.New(errcode.BadArguments, "the input has more than %d columns that the insert skips, whose names exceed the limit of %d bytes "+
			"at %d more for each; remove them, or set insert_deduplication_token", len(h.columns), maxSkippedStateBytes, skippedColumnBytes)
	}
	if h.columns == nil {
		h.columns, h.dictionaryKeys = map[string]*skippedColumn{}, map[*byte][]byte{}
	}
	h.columns[name] = &skippedColumn{stream: sha256.New()}
	return h.columns[name], nil
}

func normalizeType(t *column.Type) *column.Type {
	if t.Kind.IsInteger() {
		return column.Int64
	}
	base := *t.Base()
	base.Elements = column.MapSlice(t.Elements, normalizeType)
	return &base
}

func (h *skippedColumnHasher) flushBuffer() {
	h.stream.Write(h.buffer)
	h.buffer = h.buffer[:0]
}

func (h *skippedColumnHasher) addValue(vector column.Vector, row int) {
	if len(h.buffer) >= skippedFlushBytes {
		h.flushBuffer()
	}
	if nullable, isNullable := vector.(*column.Nullable); isNullable {
		if vector = nullable.Values; nullable.Nulls[row] != 0 {
			h.buffer = append(h.buffer, nullTag)
			return
		}
	}
	h.buffer = append(h.buffer, valueTag)
	switch v := vector.(type) {
	case *column.Array:
		h.buffer = binary.AppendUvarint(h.buffer, uint64(v.Offsets[row+1]-v.Offsets[row]))
		for element := v.Offsets[row]; element < v.Offsets[row+1]; element++ {
			h.addValue(v.Elements, int(element))
		}
	case *column.Tuple:
		for _, field := range v.Fields {
			h.addValue(field, row)
		}
	case *column.Dictionary:
		h.addDictionaryValue(v.Get(row))
	case column.StringVector:
		h.buffer = insertid.AppendStringKey(h.buffer, v.Get(row))
	case *column.Fixed[uint8], *column.Fixed[uint16], *column.Fixed[uint32], *column.Fixed[uint64]:
		h.addInteger(vector, row, false)
	case *column.Fixed[int8], *column.Fixed[int16], *column.Fixed[int32], *column.Fixed[int64]:
		h.addInteger(vector, row, true)
	default:
		h.buffer = column.AppendSerialized(h.buffer, vector, row)
	}
}

// addInteger extends the value to 9 bytes, which hold both Int64 and UInt64.
func (h *skippedColumnHasher) addInteger(vector column.Vector, row int, isSigned bool) {
	end, extension := len(h.buffer)+9, byte(0)
	if h.buffer = column.AppendSerialized(h.buffer, vector, row); isSigned && h.buffer[len(h.buffer)-1] >= 0x80 {
		extension = 0xff
	}
	for len(h.buffer) < end {
		h.buffer = append(h.buffer, extension)
	}
}

// addDictionaryValue hashes a long value once, however many rows refer to it.
func (h *skippedColumnHasher) addDictionaryValue(value []byte) {
	const minCachedBytes = 256
	if len(value) < minCachedBytes {
		h.buffer = insertid.AppendStringKey(h.buffer, value)
		return
	}
	if h.dictionaryKeys[&value[0]] == nil {
		h.dictionaryKeys[&value[0]] = insertid.AppendStringKey(nil, value)
	}
	h.buffer = append(h.buffer, h.dictionaryKeys[&value[0]]...)
}

// computeHash returns nil if no column was skipped.
func (h *skippedColumnHasher) computeHash() hash.Hash {
	if len(h.columns) == 0 {
		return nil
	}
	result := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(h.columns)) {
		result.Write(h.columns[name].stream.Sum(fmt.Appendf(nil, "column:%q", name)))
	}
	return result
}
