package ingest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"slices"
	"weak"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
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
	reserve      func(sizeBytes int) error
	columns      map[string]*skippedColumn
	stateBytes   int
	isIncomplete bool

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

// GetSkippedColumnRecorder returns format.ReaderOptions.SkippedColumns.
func (i *Insert) GetSkippedColumnRecorder() format.SkippedColumnRecorder {
	if i.identityKind != contentIdentity {
		return nil
	}
	i.input.skippedColumns.reserve = i.ReserveDecoded
	return &i.input.skippedColumns
}

// RecordUndecodableColumn implements format.SkippedColumnRecorder.
func (h *skippedColumnHasher) RecordUndecodableColumn() { h.columns, h.isIncomplete = nil, true }

// RecordColumn implements format.SkippedColumnRecorder.
func (h *skippedColumnHasher) RecordColumn(field column.Field, vector column.Vector, firstRow int) error {
	skipped := h.getColumn(field.Name)
	if skipped == nil {
		return nil
	}
	if hasMap(field.Type) {
		sizeBytes := column.MeasureExpanded(vector)
		if err := h.reserve(sizeBytes); err != nil {
			return err
		}
		defer func() { _ = h.reserve(-sizeBytes) }() // Only an increase can fail.
		vector = sortMapEntries(vector, field.Type)
	}
	h.stream = skipped.stream
	typeDigest := skipped.typeDigest
	if skipped.lastType.Value() != field.Type {
		skipped.lastType, typeDigest = weak.Make(field.Type), computeDigest("", []byte(normalizeType(field.Type).String()))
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

// getColumn returns nil if the hash is incomplete.
func (h *skippedColumnHasher) getColumn(name string) *skippedColumn {
	if skipped := h.columns[name]; skipped != nil || h.isIncomplete {
		return skipped
	}
	if h.stateBytes += len(name) + skippedColumnBytes; h.stateBytes > maxSkippedStateBytes {
		h.RecordUndecodableColumn()
		return nil
	}
	if h.columns == nil {
		h.columns, h.dictionaryKeys = map[string]*skippedColumn{}, map[*byte][]byte{}
	}
	h.columns[name] = &skippedColumn{stream: sha256.New()}
	return h.columns[name]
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
		h.buffer = appendStringKey(h.buffer, v.Get(row))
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
		h.buffer = appendStringKey(h.buffer, value)
		return
	}
	if h.dictionaryKeys[&value[0]] == nil {
		h.dictionaryKeys[&value[0]] = appendStringKey(nil, value)
	}
	h.buffer = append(h.buffer, h.dictionaryKeys[&value[0]]...)
}

// computeHash returns nil if no column was skipped, or if the values of one are unknown.
func (h *skippedColumnHasher) computeHash() hash.Hash {
	if h.columns == nil {
		return nil
	}
	result := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(h.columns)) {
		result.Write(h.columns[name].stream.Sum(fmt.Appendf(nil, "column:%q", name)))
	}
	return result
}
