// Package nativeblock encodes and decodes one block of the Native format of ClickHouse.
//
// A block is optional block info, a column count and a row count, and then for each column a name, a type
// name, an optional serialization byte and, unless the block is empty, its data. The data starts with a
// version for each LowCardinality type that the column contains, at any depth.
//
// The decoder trusts no length. Memory grows only as bytes arrive, up to MaxBlockBytes, and offsets and
// dictionary codes are checked, so a decoded block is safe to index. It does not check that values are in
// the range of their type; package format does that for inserts.
package nativeblock

import (
	"encoding/binary"
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Options selects the variant of the format.
type Options struct {
	// Revision is the protocol revision that both sides support. It is 0 for an HTTP request body.
	Revision int
	// Reserve, if not nil, can refuse the bytes that Decode counts against MaxBlockBytes.
	Reserve func(sizeBytes int) error
}

const (
	revisionWithSerializationByte = 54454

	dictionaryVersion = 1
	// The low byte of a dictionary's flags is the base-2 logarithm of the width of its codes.
	flagHasValues        = 1 << 9
	flagUpdateDictionary = 1 << 10

	// emptyBlockInfo holds is_overflows = 0 and bucket_num = -1.
	emptyBlockInfo = "\x01\x00\x02\xff\xff\xff\xff\x00"
)

// Append appends the encoding of block. A nil block has no rows.
func Append(buffer []byte, fields []column.Field, block *column.Block, options Options) []byte {
	return appendBlock(buffer, fields, block, options, appendVector)
}

// Stream passes the result of Append to write in pieces, so that a large block of flat columns needs little memory. It returns scratch for reuse.
func Stream(scratch []byte, fields []column.Field, block *column.Block, write func(piece []byte)) []byte {
	const pieceRows = 1024
	scratch = appendBlock(scratch[:0], fields, block, Options{}, func(buffer []byte, vector column.Vector, t *column.Type) []byte {
		if vector.Len() <= pieceRows || t.LowCardinality || t.Nullable || len(t.Elements) > 0 {
			return appendVector(buffer, vector, t)
		}
		write(buffer)
		if fixed, isFixed := vector.(column.FixedWidth); isFixed {
			write(fixed.Bytes())
			return buffer[:0]
		}
		for start := 0; start < vector.Len(); start += pieceRows {
			buffer = appendVector(buffer[:0], vector.Slice(start, min(start+pieceRows, vector.Len())), t)
			write(buffer)
		}
		return buffer[:0]
	})
	write(scratch)
	return scratch
}

func appendBlock(buffer []byte, fields []column.Field, block *column.Block, options Options, appendValues func([]byte, column.Vector, *column.Type) []byte) []byte {
	if options.Revision > 0 {
		buffer = append(buffer, emptyBlockInfo...)
	}
	rowCount := 0
	if block != nil {
		rowCount = block.RowCount
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(fields))), uint64(rowCount))
	for index, field := range fields {
		buffer = AppendString(AppendString(buffer, field.Name), field.Type.String())
		if options.Revision >= revisionWithSerializationByte {
			buffer = append(buffer, 0)
		}
		if rowCount == 0 {
			continue
		}
		for range countDictionaries(field.Type) {
			buffer = binary.LittleEndian.AppendUint64(buffer, dictionaryVersion)
		}
		buffer = appendValues(buffer, block.Vectors[index], field.Type)
	}
	return buffer
}

// AppendString appends value with its length as a varint.
func AppendString[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// GetStringWidth returns the size of each value of a FixedString or IPv6 type, and 0 for other types.
func GetStringWidth(t *column.Type) int {
	if t.Kind == column.KindIPv6 {
		return 16
	}
	return t.Length
}

func countDictionaries(t *column.Type) int {
	if t.LowCardinality {
		return 1
	}
	count := 0
	for _, element := range t.Elements {
		count += countDictionaries(element)
	}
	return count
}

func appendVector(buffer []byte, vector column.Vector, t *column.Type) []byte {
	if t.LowCardinality {
		return appendDictionary(buffer, vector, t)
	}
	switch v := vector.(type) {
	case *column.Nullable:
		return appendVector(append(buffer, v.Nulls...), v.Values, t.Base())
	case column.FixedWidth:
		return append(buffer, v.Bytes()...)
	case *column.Array:
		for _, offset := range v.Offsets[1:] {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(offset-v.Offsets[0]))
		}
		return appendVector(buffer, v.UsedElements(), t.ElementType())
	case *column.Tuple:
		for index, field := range v.Fields {
			buffer = appendVector(buffer, field, t.Elements[index])
		}
		return buffer
	}
	values, width := vector.(column.StringVector), GetStringWidth(t)
	for row := range values.Len() {
		if value := values.Get(row); width == 0 {
			buffer = AppendString(buffer, value)
		} else {
			// The value under a NULL can have any length.
			value = value[:min(len(value), width)]
			buffer = append(append(buffer, value...), make([]byte, width-len(value))...)
		}
	}
	return buffer
}

// GetValueBytes returns the bytes of a fixed-width value or a string, without a copy.
func GetValueBytes(vector column.Vector, row int) []byte {
	if fixed, ok := vector.(column.FixedWidth); ok {
		return fixed.Bytes()[row*fixed.Width():][:fixed.Width()]
	}
	return vector.(column.StringVector).Get(row)
}

// buildDictionary returns the distinct values of vector in the order of their first use, and the code of
// each row. As in ClickHouse, the values start with a placeholder for NULL, if nullable, and the default.
func buildDictionary(vector column.Vector, t *column.Type) (values column.Vector, codes []uint32) {
	var nulls []uint8
	values = column.NewVector(t.Base())
	if nullable, ok := vector.(*column.Nullable); ok {
		nulls, vector = nullable.Nulls, nullable.Values
		column.AppendDefaults(values, t.Base(), 1)
	}
	column.AppendDefaults(values, t.Base(), 1)
	codesByValue := map[string]uint32{string(GetValueBytes(values, 0)): uint32(values.Len() - 1)}
	// For a dictionary, each of its values is hashed once. A translated code is stored plus one.
	var sourceCodes, translatedCodes []uint32
	if dictionary, ok := vector.(*column.Dictionary); ok && dictionary.Values.Len() <= 4*dictionary.Len() {
		sourceCodes, translatedCodes = dictionary.Codes, make([]uint32, dictionary.Values.Len())
	}
	codes = make([]uint32, vector.Len())
	for row := range codes {
		if nulls != nil && nulls[row] != 0 {
			continue
		}
		if sourceCodes != nil && translatedCodes[sourceCodes[row]] != 0 {
			codes[row] = translatedCodes[sourceCodes[row]] - 1
			continue
		}
		value := GetValueBytes(vector, row)
		code, ok := codesByValue[string(value)]
		if !ok {
			code = uint32(values.Len())
			codesByValue[string(value)] = code
			values.AppendRange(vector, row, row+1)
		}
		if codes[row] = code; sourceCodes != nil {
			translatedCodes[sourceCodes[row]] = code + 1
		}
	}
	return values, codes
}

func appendDictionary(buffer []byte, vector column.Vector, t *column.Type) []byte {
	if vector.Len() == 0 {
		return buffer
	}
	values, codes := buildDictionary(vector, t)
	widthLog := uint64(0)
	if values.Len() > math.MaxUint16 {
		widthLog = 2
	} else if values.Len() > math.MaxUint8 {
		widthLog = 1
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, widthLog|flagHasValues|flagUpdateDictionary)
	buffer = appendVector(binary.LittleEndian.AppendUint64(buffer, uint64(values.Len())), values, t.Base())
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(len(codes)))
	for _, code := range codes {
		buffer = binary.LittleEndian.AppendUint32(buffer, code)[:len(buffer)+1<<widthLog]
	}
	return buffer
}
