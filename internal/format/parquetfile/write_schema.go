package parquetfile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// shredder appends one row of vector to the leaves below a node. current holds the repetition level of the
// row's first value, and the definition level of the node's parent.
type shredder func(vector column.Vector, row int, current levels)

// leafWriter collects the page of one leaf column.
type leafWriter struct {
	element                  format.SchemaElement
	path                     []string
	maxLevels                levels
	repetitions, definitions []uint8
	values                   []byte // In the plain encoding, but with a byte for each boolean.
}

func (l *leafWriter) appendLevels(current levels) {
	l.repetitions, l.definitions = append(l.repetitions, current.repetition), append(l.definitions, current.definition)
}

// addElement appends an element to the schema and returns the levels of its node.
func (w *Writer) addElement(element format.SchemaElement, repetition format.FieldRepetitionType, parent levels) levels {
	element.RepetitionType = thrift.New(repetition)
	w.metadata.Schema = append(w.metadata.Schema, element)
	parent.definition += column.ToByte(repetition != format.Required)
	parent.repetition += column.ToByte(repetition == format.Repeated)
	return parent
}

func makeGroup(name string, childCount int) format.SchemaElement {
	return format.SchemaElement{Name: name, NumChildren: thrift.New(int32(childCount))}
}

// addField appends the schema of a value of type t, whose name ends path.
func (w *Writer) addField(path []string, t *column.Type, parent levels) shredder {
	repetition, firstLeaf := format.Required, len(w.leaves)
	if t.Nullable {
		repetition = format.Optional
	}
	var shred shredder
	switch name := path[len(path)-1]; t.Kind {
	case column.KindArray, column.KindMap:
		shred = w.addList(path, t, repetition, parent)
	case column.KindTuple:
		names := t.FieldNames
		for index := len(names); index < len(t.Elements); index++ {
			names = append(names, strconv.Itoa(index+1))
		}
		shred = w.addFields(path, names, t.Elements, w.addElement(makeGroup(name, len(names)), repetition, parent))
	default:
		element, appendValue := w.describeLeaf(t.Base())
		element.Name = name
		leaf := &leafWriter{element: element, path: path, maxLevels: w.addElement(element, repetition, parent)}
		w.leaves = append(w.leaves, leaf)
		shred = func(vector column.Vector, row int, current levels) {
			leaf.appendLevels(current)
			leaf.values = appendValue(leaf.values, vector, row)
		}
	}
	if !t.Nullable {
		return shred
	}
	leaves := w.leaves[firstLeaf:]
	return func(vector column.Vector, row int, current levels) {
		if nullable := vector.(*column.Nullable); nullable.Nulls[row] == 0 {
			shred(nullable.Values, row, levels{current.repetition, current.definition + 1})
		} else {
			appendAbsent(leaves, current)
		}
	}
}

func appendAbsent(leaves []*leafWriter, current levels) {
	for _, leaf := range leaves {
		leaf.appendLevels(current)
	}
}

// addFields returns a shredder of a *column.Tuple.
func (w *Writer) addFields(path, names []string, types []*column.Type, parent levels) shredder {
	shredders := make([]shredder, len(types))
	for index, t := range types {
		shredders[index] = w.addField(append(slices.Clip(path), names[index]), t, parent)
	}
	return func(vector column.Vector, row int, current levels) {
		for index, field := range vector.(*column.Tuple).Fields {
			shredders[index](field, row, current)
		}
	}
}

func (w *Writer) addList(path []string, t *column.Type, repetition format.FieldRepetitionType, parent levels) shredder {
	outer, repeatedName, firstLeaf := makeGroup(path[len(path)-1], 1), "list", len(w.leaves)
	if annotate(&outer, &format.ListType{}, deprecated.List); t.Kind == column.KindMap {
		annotate(&outer, &format.MapType{}, deprecated.Map)
		repeatedName = "key_value"
	}
	repeated := w.addElement(makeGroup(repeatedName, len(t.Elements)), format.Repeated, w.addElement(outer, repetition, parent))
	path = append(slices.Clip(path), repeatedName)
	var shredElement shredder
	if t.Kind == column.KindMap {
		shredElement = w.addFields(path, []string{"key", "value"}, t.Elements, repeated)
	} else {
		shredElement = w.addField(append(path, "element"), t.Elements[0], repeated)
	}
	leaves := w.leaves[firstLeaf:]
	return func(vector column.Vector, row int, current levels) {
		array := vector.(*column.Array)
		if array.Offsets[row] == array.Offsets[row+1] {
			appendAbsent(leaves, current)
		}
		for element := array.Offsets[row]; element < array.Offsets[row+1]; element++ {
			shredElement(array.Elements, int(element), levels{current.repetition, repeated.definition})
			current.repetition = repeated.repetition
		}
	}
}

func annotate(element *format.SchemaElement, logicalType format.LogicalTypeValue, convertedType deprecated.ConvertedType) {
	element.LogicalType.Value, element.ConvertedType = logicalType, thrift.New(convertedType)
}

// describeLeaf returns the schema element of a scalar type, and a function that appends a plain value.
func (w *Writer) describeLeaf(t *column.Type) (element format.SchemaElement, appendValue textvalue.Formatter) {
	physicalType, appendValue := format.FixedLenByteArray, appendRawValue
	length := 16
	switch kind := t.Kind; {
	case kind == column.KindBool:
		physicalType = format.Boolean
	case kind == column.KindFloat32:
		physicalType = format.Float
	case kind == column.KindFloat64:
		physicalType = format.Double
	case kind == column.KindString || kind.IsEnum():
		annotate(&element, &format.StringType{}, deprecated.UTF8)
		physicalType, appendValue = format.ByteArray, newByteArrayAppender(t)
	case kind == column.KindFixedString:
		length = t.Length
	case kind == column.KindIPv6:
	case kind == column.KindUUID:
		element.LogicalType.Value = &format.UUIDType{}
		appendValue = newInt128Appender(func(value column.Int128) (uint64, uint64) { return value.Low, value.High })
	case kind == column.KindDecimal:
		annotate(&element, &format.DecimalType{Scale: int32(t.Scale), Precision: int32(t.Precision)}, deprecated.Decimal)
		element.Scale, element.Precision = thrift.New(int32(t.Scale)), thrift.New(int32(t.Precision))
		if t.Precision <= 9 {
			physicalType = format.Int32
		} else if t.Precision <= 18 {
			physicalType = format.Int64
		} else {
			appendValue = newInt128Appender(func(value column.Int128) (uint64, uint64) { return value.High, value.Low })
		}
	default:
		physicalType, appendValue = w.describeInteger(&element, t)
	}
	if element.Type = thrift.New(physicalType); physicalType == format.FixedLenByteArray {
		element.TypeLength = thrift.New(int32(length))
	}
	return element, appendValue
}

// describeInteger handles the integers, dates, times and IPv4.
func (w *Writer) describeInteger(element *format.SchemaElement, t *column.Type) (format.Type, textvalue.Formatter) {
	vector := column.NewVector(t).(column.FixedWidth)
	width, isSigned, multiplier := vector.Width(), t.Kind.IsSigned() || t.Kind == column.KindDate32 || t.Kind == column.KindDateTime64, int64(1)
	physicalType, physicalWidth := format.Int32, 4
	if width == 8 || t.Kind == column.KindDateTime {
		physicalType, physicalWidth = format.Int64, 8
	}
	switch t.Kind {
	case column.KindDate, column.KindDate32:
		annotate(element, &format.DateType{}, deprecated.Date)
	case column.KindDateTime, column.KindDateTime64:
		unitIndex := max(t.Scale-1, 0) / 3
		unit := [...]format.TimeUnitValue{&format.MilliSeconds{}, &format.MicroSeconds{}, &format.NanoSeconds{}}[unitIndex]
		element.LogicalType.Value = &format.TimestampType{IsAdjustedToUTC: true, Unit: format.TimeUnit{Value: unit}}
		multiplier = int64(math.Pow10(3*unitIndex + 3 - t.Scale))
	default:
		convertedType := deprecated.Uint8
		if isSigned {
			convertedType = deprecated.Int8
		}
		annotate(element, &format.IntType{BitWidth: int8(8 * width), IsSigned: isSigned}, convertedType+deprecated.ConvertedType(bits.TrailingZeros(uint(width))))
	}
	return physicalType, func(buffer []byte, vector column.Vector, row int) []byte {
		var valueBytes [8]byte
		copy(valueBytes[:], vector.(column.FixedWidth).Bytes()[row*width:][:width])
		value := int64(binary.LittleEndian.Uint64(valueBytes[:]))
		if unusedBits := 64 - 8*width; isSigned {
			value = value << unusedBits >> unusedBits
		}
		if product := value * multiplier; multiplier > 1 && product/multiplier != value {
			w.err = errcode.New(errcode.DecimalOverflow, "the %s value %d is out of the range of a Parquet timestamp", t, value)
		}
		return binary.LittleEndian.AppendUint64(buffer, uint64(value*multiplier))[:len(buffer)+physicalWidth]
	}
}

func appendRawValue(buffer []byte, vector column.Vector, row int) []byte {
	return append(buffer, nativeblock.GetValueBytes(vector, row)...)
}

func newByteArrayAppender(t *column.Type) textvalue.Formatter {
	getValue := textvalue.NewStringGetter(t)
	return func(buffer []byte, vector column.Vector, row int) []byte {
		value := getValue(vector, row)
		return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(value))), value...)
	}
}

// newInt128Appender appends the two halves that split returns, each in big-endian order.
func newInt128Appender(split func(value column.Int128) (first, second uint64)) textvalue.Formatter {
	return func(buffer []byte, vector column.Vector, row int) []byte {
		first, second := split(vector.(*column.Fixed[column.Int128]).Values[row])
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, first), second)
	}
}
