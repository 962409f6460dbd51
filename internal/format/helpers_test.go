package format

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// parseFields parses a list like "a UInt8, b String". In a name, two underscores stand for a dot.
func parseFields(t testing.TB, declarations string) []column.Field {
	t.Helper()
	tuple, err := column.ParseType("Tuple(" + declarations + ")")
	if err != nil {
		t.Fatal(err)
	}
	return column.MapSlice(listTupleFields("", tuple), func(field column.Field) column.Field {
		return column.Field{Name: strings.ReplaceAll(field.Name, "__", "."), Type: field.Type}
	})
}

func listAllFields(t testing.TB) []column.Field {
	var fields []column.Field
	for index, fieldType := range vectortest.ListTypes(t) {
		fields = append(fields, column.Field{Name: "c" + strconv.Itoa(index), Type: fieldType})
	}
	return append(fields, parseFields(t, "d0 LowCardinality(Nullable(FixedString(2))), d1 Array(LowCardinality(String)), "+
		"d2 Nullable(Enum8('x' = 5, 'y' = 6)), d3 Tuple(UInt8, Tuple(p Date, q Array(Bool))), d4 Nullable(DateTime64(9, 'Asia/Tokyo')), "+
		"d5 Map(String, Map(String, Tuple(UInt8, UUID))), d6 LowCardinality(UInt32), d7 DateTime, d8 Nullable(String)")...)
}

// generateBlock returns random values that are valid for their types. If isFinite, no float is NaN or infinite.
func generateBlock(random *rand.Rand, fields []column.Field, rowCount int, isFinite bool) *column.Block {
	block := &column.Block{RowCount: rowCount}
	for _, field := range fields {
		vector := vectortest.Generate(random, field.Type, rowCount)
		restrictValues(vector, field.Type, isFinite)
		block.Vectors = append(block.Vectors, vector)
	}
	return block
}

func restrictValues(vector column.Vector, t *column.Type, isFinite bool) {
	switch v := vector.(type) {
	case *column.Nullable:
		restrictValues(v.Values, t, isFinite)
	case *column.Array:
		restrictValues(v.Elements, t.ElementType(), isFinite)
	case *column.Tuple:
		for index, field := range v.Fields {
			restrictValues(field, t.Elements[index], isFinite)
		}
	case *column.Fixed[uint8]:
		restrictIntegers(v.Values, t)
	case *column.Fixed[int8]:
		restrictIntegers(v.Values, t)
	case *column.Fixed[int16]:
		restrictIntegers(v.Values, t)
	case *column.Fixed[int32]:
		restrictIntegers(v.Values, t)
	case *column.Fixed[uint32]:
		restrictIntegers(v.Values, t)
	case *column.Fixed[int64]:
		restrictIntegers(v.Values, t)
	case *column.Fixed[float32]:
		restrictFloats(v.Values, isFinite)
	case *column.Fixed[float64]:
		restrictFloats(v.Values, isFinite)
	case *column.Fixed[column.Int128]:
		for row := 0; row < v.Len() && t.Kind == column.KindDecimal; row++ {
			v.Values[row].High = uint64(int64(v.Values[row].High) >> 2)
		}
	}
}

func restrictIntegers[T column.Integer](values []T, t *column.Type) {
	for row, value := range values {
		switch number := int64(value); {
		case t.Kind == column.KindBool:
			values[row] &= 1
		case t.Kind.IsEnum():
			values[row] = T(t.EnumValues[uint8(value)%uint8(len(t.EnumValues))].Value)
		case t.Kind == column.KindDecimal:
			values[row] = T(number % int64(math.Pow10(t.Precision)))
		case t.Kind == column.KindDate32:
			values[row] = T(max(number%textvalue.MaxDate32, textvalue.MinDate32))
		case t.Kind == column.KindDateTime64:
			values[row] = T(number % (4e9 * int64(math.Pow10(t.Scale))))
		case t.Kind == column.KindDateTime && t.TimeZone != "":
			// The text of an hour that daylight saving repeats has two values. Noon is never repeated.
			values[row] = T(number%(1<<31)/86400*86400 + 43200 + number%3600)
		}
	}
}

func restrictFloats[T float32 | float64](values []T, isFinite bool) {
	for row, value := range values {
		if isFinite && (math.IsNaN(float64(value)) || math.IsInf(float64(value), 0)) {
			values[row] = 1e-7
		} else if math.IsNaN(float64(value)) {
			values[row] = T(math.Float64frombits(0x7ff8 << 48)) // Text does not keep the payload of a NaN.
		}
	}
}

func encodeBlocks(t testing.TB, name string, fields []column.Field, blocks ...*column.Block) []byte {
	t.Helper()
	var output bytes.Buffer
	writer, err := NewWriter(name, &output, WriterOptions{})
	if err != nil {
		t.Fatal(err)
	}
	err = writer.WriteHeader(fields)
	for _, block := range blocks {
		err = errors.Join(err, writer.WriteBlock(block))
	}
	if err = errors.Join(err, writer.Close(Statistics{})); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// cuttingDecoder first offers each row to a decoder in windows that grow from firstLength bytes, as if
// the input had been cut there.
type cuttingDecoder struct {
	rowDecoder
	builder     *batchBuilder
	firstLength int
}

func (d *cuttingDecoder) decodeHeader(window []byte, isFinal bool) (int, error) {
	// The detection of a CSV header looks ahead through the whole window.
	if _, isDelimited := d.rowDecoder.(*delimitedDecoder); !isDelimited && d.firstLength < len(window) {
		if length, err := d.rowDecoder.decodeHeader(window[:d.firstLength:d.firstLength], false); !errors.Is(err, errIncomplete) {
			return length, err
		}
	}
	return d.rowDecoder.decodeHeader(window, isFinal)
}

func (d *cuttingDecoder) decodeRow(window []byte) (int, error) {
	for end := d.firstLength; end < len(window); end += 1 + end/4 {
		if length, err := d.rowDecoder.decodeRow(window[:end:end]); !errors.Is(err, errIncomplete) {
			return length, err
		}
		d.builder.rollBackRow()
	}
	return d.rowDecoder.decodeRow(window)
}

// visitBatches reads input. A row format sees each row cut after windowSize bytes first.
func visitBatches(name string, input []byte, options ReaderOptions, windowSize int, visit func(*Batch)) error {
	reader, err := NewReader(name, bytes.NewReader(input), options)
	if err != nil {
		return err
	}
	inner := reader
	if assembler, ok := reader.(*tupleAssembler); ok {
		inner = assembler.flatReader
	}
	if rows, ok := inner.(*rowReader); ok {
		rows.decoder = &cuttingDecoder{rows.decoder, &rows.builder, windowSize}
	}
	for {
		batch, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(batch)
		batch.Release()
	}
}

// describeRows returns the rows as "1,'a';2,'b'", in the order of options.Fields. An omitted value is "?".
func describeRows(name string, input []byte, options ReaderOptions, windowSize int) (string, error) {
	var rows []string
	err := visitBatches(name, input, options, windowSize, func(batch *Batch) {
		names := fieldIndex{fields: batch.Fields}
		for row := range batch.Block.RowCount {
			rows = append(rows, strings.Join(column.MapSlice(options.Fields, func(field column.Field) string {
				index, isPresent := names.find([]byte(field.Name), 0)
				if !isPresent || batch.Missing != nil && batch.Missing[index] != nil && batch.Missing[index][row] != 0 {
					return "?"
				}
				return string(textvalue.NewLiteralFormatter(batch.Fields[index].Type)(nil, batch.Block.Vectors[index], row))
			}), ","))
		}
	})
	return strings.Join(rows, ";"), err
}

// formatDescription describes a format.
type formatDescription struct {
	Name     string
	IsInput  bool
	IsOutput bool
}

// listFormats returns every format and alias.
func listFormats() []formatDescription {
	descriptions := make([]formatDescription, len(definitions))
	for index, definition := range definitions {
		descriptions[index] = formatDescription{definition.name, definition.newReader != nil, definition.newEncoder != nil}
	}
	return descriptions
}
