package parquetfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// getLogicalType returns the annotation of n, translated if an old writer gave only a converted type.
func (n *node) getLogicalType() format.LogicalTypeValue {
	element := n.element
	if element.LogicalType.Value != nil || !element.ConvertedType.Valid {
		return element.LogicalType.Value
	}
	switch element.ConvertedType.V {
	case deprecated.Decimal:
		return &format.DecimalType{Scale: element.Scale.V, Precision: element.Precision.V}
	case deprecated.Date:
		return &format.DateType{}
	case deprecated.TimeMillis:
		return &format.TimeType{Unit: format.TimeUnit{Value: &format.MilliSeconds{}}}
	case deprecated.TimeMicros:
		return &format.TimeType{Unit: format.TimeUnit{Value: &format.MicroSeconds{}}}
	case deprecated.TimestampMillis:
		return &format.TimestampType{Unit: format.TimeUnit{Value: &format.MilliSeconds{}}}
	case deprecated.TimestampMicros:
		return &format.TimestampType{Unit: format.TimeUnit{Value: &format.MicroSeconds{}}}
	case deprecated.Uint8, deprecated.Uint16, deprecated.Uint32, deprecated.Uint64:
		return &format.IntType{}
	default:
		return nil
	}
}

// convertTimeAnnotations annotates each TIME at or below n as a TIMESTAMP of the same unit.
func (n *node) convertTimeAnnotations() {
	if logical, isTime := n.getLogicalType().(*format.TimeType); isTime {
		n.element.LogicalType.Value = &format.TimestampType{Unit: logical.Unit}
	}
	for _, child := range n.children {
		child.convertTimeAnnotations()
	}
}

// appendScales appends the scale of each DECIMAL at or below n.
func (n *node) appendScales(scales []int32) []int32 {
	if logical, isDecimal := n.getLogicalType().(*format.DecimalType); isDecimal {
		scales = append(scales, logical.Scale)
	}
	for _, child := range n.children {
		scales = child.appendScales(scales)
	}
	return scales
}

func makeTimestampType(scale int) *column.Type {
	return &column.Type{Kind: column.KindDateTime64, Scale: scale, TimeZone: "UTC"}
}

// convertToLogical returns the type and the vector that the physical values of a leaf stand for. See File.ReopenPhysical for isPhysical.
func convertToLogical(n *node, values column.Vector, isPhysical bool) (*column.Type, column.Vector, error) {
	physicalType := n.element.Type.V
	t := map[format.Type]*column.Type{
		format.Boolean: column.Bool, format.Int32: column.Int32, format.Int64: column.Int64, format.Float: column.Float32,
		format.Double: column.Float64, format.ByteArray: column.String,
		format.FixedLenByteArray: {Kind: column.KindFixedString, Length: int(n.element.TypeLength.V)},
	}[physicalType]
	if physicalType == format.Int96 {
		if isPhysical {
			return column.String, values, nil
		}
		vector, err := convertInt96(values.(*column.Strings))
		return makeTimestampType(9), vector, err
	}
	switch logical := n.getLogicalType().(type) {
	case *format.DecimalType:
		if !isPhysical {
			return convertDecimals(values, t, int(logical.Scale))
		}
	case *format.DateType:
		if physicalType == format.Int32 {
			t = column.Date32
		}
	case *format.TimestampType:
		if physicalType == format.Int32 && logical.Unit.Value != nil { // A TIME in milliseconds.
			physicalType, values = format.Int64, column.NewFixed(column.MapSlice(column.GetValues[int32](values), func(ticks int32) int64 { return int64(ticks) })...)
		}
		if physicalType == format.Int64 && logical.Unit.Value != nil {
			t = makeTimestampType(map[time.Duration]int{time.Millisecond: 3, time.Microsecond: 6, time.Nanosecond: 9}[logical.Unit.Value.Duration()])
		}
	case *format.IntType:
		if !logical.IsSigned && physicalType == format.Int32 {
			t = column.UInt32
		} else if !logical.IsSigned && physicalType == format.Int64 {
			t = column.UInt64
		}
	case *format.UUIDType:
		if t.Kind == column.KindFixedString && t.Length == 16 {
			return column.UUID, convertStrings(values.(*column.Strings), func(value []byte) column.Int128 {
				return column.Int128{Low: binary.BigEndian.Uint64(value), High: binary.BigEndian.Uint64(value[8:])}
			}), nil
		}
	case *format.Float16Type:
		if !isPhysical {
			return nil, nil, errors.New("the type FLOAT16 is not supported")
		}
	}
	if fixed, ok := values.(column.FixedWidth); ok && (t.Kind.IsFloat() || t == column.UInt32 || t == column.UInt64) {
		reinterpreted := column.NewVector(t).(column.FixedWidth)
		copy(reinterpreted.Extend(fixed.Len()), fixed.Bytes())
		values = reinterpreted
	}
	return t, values, nil
}

func convertStrings[T column.Scalar](values *column.Strings, convert func(value []byte) T) *column.Fixed[T] {
	result := make([]T, values.Len())
	for row := range result {
		result[row] = convert(values.Get(row))
	}
	return column.NewFixed(result...)
}

// convertInt96 converts the timestamps of Impala and Spark: nanoseconds of the day, and a Julian day.
func convertInt96(values *column.Strings) (vector column.Vector, err error) {
	const julianDayOfEpoch, nanosecondsPerDay = 2440588, int64(24 * time.Hour)
	vector = convertStrings(values, func(value []byte) int64 {
		nanoseconds, days := binary.LittleEndian.Uint64(value), int64(binary.LittleEndian.Uint32(value[8:]))-julianDayOfEpoch
		if max(days, -days) >= math.MaxInt64/nanosecondsPerDay || nanoseconds > uint64(nanosecondsPerDay) {
			err = errors.New("an INT96 timestamp is out of range")
		}
		return days*nanosecondsPerDay + int64(nanoseconds)
	})
	return vector, err
}

func convertDecimals(values column.Vector, physicalType *column.Type, scale int) (t *column.Type, vector column.Vector, err error) {
	precision := map[column.Kind]int{column.KindInt32: 9, column.KindInt64: 18, column.KindString: 38, column.KindFixedString: 38}[physicalType.Kind]
	if scale < 0 || scale > precision || precision == 0 {
		return nil, nil, fmt.Errorf("a decimal with scale %d cannot be stored as %s", scale, physicalType)
	}
	if strings, ok := values.(*column.Strings); ok {
		values = convertStrings(strings, func(value []byte) column.Int128 {
			var result column.Int128
			for index, current := range value {
				if index == 0 {
					result = column.NewInt128(int64(int8(current)))
					continue
				}
				if top := int64(result.High) >> 55; top != 0 && top != -1 {
					err = errors.New("a decimal has more than 38 digits")
				}
				result = column.Int128{Low: result.Low<<8 | uint64(current), High: result.High<<8 | result.Low>>56}
			}
			return result
		})
	}
	return column.DecimalOf(precision, scale), values, err
}
