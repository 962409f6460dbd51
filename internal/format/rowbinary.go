package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

type rowBinaryDecoder struct {
	builder         *batchBuilder
	header          headerKind
	hasDefaultFlags bool
	columns         []rowBinaryColumn
	skippedColumns  []*columnBuilder // Those for ReaderOptions.SkippedColumns.
	rowCount        int              // Of all batches.
}

type rowBinaryColumn struct {
	*columnBuilder
	hasFlags bool // A default flag or a NULL flag precedes the value.
}

func defineRowBinaryReader(header headerKind, hasDefaultFlags bool) func(io.Reader, ReaderOptions) Reader {
	return func(source io.Reader, options ReaderOptions) Reader {
		reader := newRowReader("RowBinary", false, source, options)
		decoder := &rowBinaryDecoder{builder: &reader.builder, header: header, hasDefaultFlags: hasDefaultFlags}
		reader.decoder = decoder
		return reader
	}
}

func (d *rowBinaryDecoder) decodeHeader(window []byte, _ bool) (length int, err error) {
	var columns []*columnBuilder
	d.skippedColumns = nil
	if d.header == noHeader {
		columns = d.builder.selectAllFields()
	} else if columns, length, err = d.decodeNames(window); err != nil {
		return 0, err
	}
	d.columns = make([]rowBinaryColumn, len(columns))
	for index, c := range columns {
		d.columns[index] = rowBinaryColumn{c, d.hasDefaultFlags || c.field.Type.Nullable}
	}
	return length, nil
}

// decodeNames returns a builder for each column of the header. That of a skipped column discards its values.
func (d *rowBinaryDecoder) decodeNames(window []byte) ([]*columnBuilder, int, error) {
	columnCount, rest, err := cutLength(window)
	if err != nil {
		return nil, 0, err
	}
	if columnCount > nativeblock.MaxColumnCount {
		return nil, 0, fmt.Errorf("the column count is %d, above the limit of %d", columnCount, nativeblock.MaxColumnCount)
	}
	var rows [2][]string
	for rowIndex := range d.header {
		for range columnCount {
			var value []byte
			if value, rest, err = cutString(rest); err != nil {
				return nil, 0, err
			}
			rows[rowIndex] = append(rows[rowIndex], string(value))
		}
	}
	columns, err := d.builder.selectFields(rows[0], rows[1])
	for index := 0; index < len(columns) && err == nil; index++ {
		if columns[index] != nil {
			continue
		}
		if d.header != withNamesAndTypes {
			return nil, 0, fmt.Errorf("cannot skip unknown column %.64q without its type", rows[0][index])
		}
		field := column.Field{Name: rows[0][index]}
		field.Type, err = nativeblock.ParseType([]byte(rows[1][index]))
		columns[index] = &columnBuilder{field: field}
		if d.builder.options.SkippedColumns != nil {
			d.skippedColumns = append(d.skippedColumns, columns[index])
		}
	}
	return columns, len(window) - len(rest), err
}

func (d *rowBinaryDecoder) checkEnd() error { return nil }

func (d *rowBinaryDecoder) decodeRow(window []byte) (int, error) {
	row, input := d.builder.rowCount, window
	for _, c := range d.columns {
		if !c.hasFlags && len(input) >= 8 {
			if uint(c.width-1) < 8 {
				c.store(row, binary.LittleEndian.Uint64(input))
				input = input[c.width:]
				continue
			}
			if length := int(input[0]); c.scanKind == scanString && length < min(0x80, len(input)) {
				appendPrefix(c.strings, input[1:], length)
				input = input[1+length:]
				continue
			}
		}
		var err error
		if input, err = d.decodeField(c.columnBuilder, input); err != nil {
			return 0, c.describeError(err)
		}
	}
	for _, c := range d.skippedColumns {
		if err := d.builder.options.SkippedColumns.RecordColumn(c.field, c.values, d.rowCount); err != nil {
			d.builder.reserveErr = err
			return 0, err
		}
	}
	d.rowCount++
	d.builder.rowCount++
	return len(window) - len(input), nil
}

func (d *rowBinaryDecoder) decodeField(c *columnBuilder, input []byte) (rest []byte, err error) {
	if c.batch == nil {
		if c.values == nil || d.builder.rowCount == 0 { // The reservation of its memory ends with each batch.
			c.values = column.NewVector(c.field.Type)
		}
		c.values.Truncate(0)
		return d.decodeBinaryValue(c.values, c.field.Type, input)
	}
	var isSet bool
	if d.hasDefaultFlags {
		if isSet, input, err = cutFlag(input); err != nil || isSet {
			c.setMissing()
			return input, err
		}
	}
	if c.field.Type.Nullable {
		if isSet, input, err = cutFlag(input); err != nil || isSet {
			c.setPlaceholder()
			return input, err
		}
	}
	if c.fixed != nil && len(input) >= c.width {
		return input[copy(c.slots[d.builder.rowCount*c.width:], input[:c.width]):], nil
	}
	return d.decodeBinaryValue(c.beginValue(), c.baseType, input)
}

func cutFlag(input []byte) (isSet bool, rest []byte, err error) {
	switch {
	case len(input) == 0:
		return false, nil, errIncomplete
	case input[0] > 1:
		return false, nil, fmt.Errorf("the NULL or default flag is %d, expected 0 or 1", input[0])
	}
	return input[0] == 1, input[1:], nil
}

func cutLength(input []byte) (length int, rest []byte, err error) {
	value, prefixLength := binary.Uvarint(input)
	switch {
	case prefixLength == 0:
		return 0, nil, errIncomplete
	case prefixLength < 0:
		return 0, nil, errors.New("the length does not fit in 64 bits")
	case value > MaxRowBytes:
		return 0, nil, fmt.Errorf("the length is %d, above the limit of %d", value, MaxRowBytes)
	}
	return int(value), input[prefixLength:], nil
}

func cutString(input []byte) (value, rest []byte, err error) {
	length, input, err := cutLength(input)
	if err != nil {
		return nil, nil, err
	}
	return cutBytes(input, length)
}

func cutBytes(input []byte, length int) (value, rest []byte, err error) {
	if length > len(input) {
		return nil, nil, errIncomplete
	}
	return input[:length], input[length:], nil
}

// decodeBinaryValue appends one value. t is used only for its kind, length and elements, unless it is NULL.
func (d *rowBinaryDecoder) decodeBinaryValue(destination column.Vector, t *column.Type, input []byte) (rest []byte, err error) {
	var value []byte
	switch v := destination.(type) {
	case *column.Nullable:
		var isNull bool
		if isNull, input, err = cutFlag(input); err != nil {
			return nil, err
		} else if isNull {
			return input, d.builder.getTextOptions().AppendDefault(v, t)
		}
		v.Nulls = append(v.Nulls, 0)
		return d.decodeBinaryValue(v.Values, t, input)
	case *column.Strings:
		if width := nativeblock.GetStringWidth(t); width > 0 {
			value, input, err = cutBytes(input, width)
		} else {
			value, input, err = cutString(input)
		}
		v.Append(value)
	case *column.Array:
		var elementCount int
		elementCount, input, err = cutLength(input)
		elementType := t // A map has the elements of its tuple.
		if t.Kind == column.KindArray {
			elementType = t.Elements[0]
		}
		for ; elementCount > 0 && err == nil; elementCount-- {
			input, err = d.decodeBinaryValue(v.Elements, elementType, input)
		}
		v.FinishValue()
	case *column.Tuple:
		for index := 0; index < len(v.Fields) && err == nil; index++ {
			input, err = d.decodeBinaryValue(v.Fields[index], t.Elements[index], input)
		}
	case column.FixedWidth:
		value, input, err = cutBytes(input, v.Width())
		copy(v.Extend(1), value)
	}
	return input, err
}

func newBinaryFormatter(t *column.Type) textvalue.Formatter {
	if t.Nullable {
		formatValue := newBinaryFormatter(t.Base())
		return textvalue.WrapNullable(t, "\x01", func(buffer []byte, vector column.Vector, row int) []byte {
			return formatValue(append(buffer, 0), vector, row)
		})
	}
	switch t.Kind {
	case column.KindString:
		return func(buffer []byte, vector column.Vector, row int) []byte {
			return nativeblock.AppendString(buffer, vector.(column.StringVector).Get(row))
		}
	case column.KindArray, column.KindMap:
		formatElement := newBinaryFormatter(t.ElementType())
		return func(buffer []byte, vector column.Vector, row int) []byte {
			array := vector.(*column.Array)
			buffer = binary.AppendUvarint(buffer, uint64(array.Offsets[row+1]-array.Offsets[row]))
			for element := array.Offsets[row]; element < array.Offsets[row+1]; element++ {
				buffer = formatElement(buffer, array.Elements, int(element))
			}
			return buffer
		}
	case column.KindTuple:
		return textvalue.NewFieldsFormatter("", "", "", column.MapSlice(t.Elements, newBinaryFormatter))
	default:
		return func(buffer []byte, vector column.Vector, row int) []byte {
			return append(buffer, nativeblock.GetValueBytes(vector, row)...)
		}
	}
}

func defineRowBinaryEncoder(header headerKind) func(WriterOptions) encoder {
	return func(WriterOptions) encoder {
		return &rowEncoder{header: header, newFormatter: newBinaryFormatter, startsWithColumnCount: true}
	}
}
