package cast

import (
	"encoding/binary"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Limits is an inclusive range of integers.
type Limits struct {
	Minimum, Maximum column.Int128
}

// NewLimits returns the range from minimum to maximum.
func NewLimits(minimum, maximum int64) *Limits {
	return &Limits{column.NewInt128(minimum), column.NewInt128(maximum)}
}

// Contains reports whether value is in the range.
func (l *Limits) Contains(value column.Int128) bool {
	return l.Minimum.Compare(value) <= 0 && value.Compare(l.Maximum) <= 0
}

// Covers reports whether every value of other is in the range.
func (l *Limits) Covers(other *Limits) bool {
	return l.Contains(other.Minimum) && l.Contains(other.Maximum)
}

// Intersect returns the values that are in both ranges. A nil range holds every value.
func (l *Limits) Intersect(other *Limits) *Limits {
	if l == nil {
		return other
	}
	result := *l
	if other != nil && other.Minimum.Compare(l.Minimum) > 0 {
		result.Minimum = other.Minimum
	}
	if other != nil && other.Maximum.Compare(l.Maximum) < 0 {
		result.Maximum = other.Maximum
	}
	return &result
}

// GetStorageType returns the number type that has the same vector as t, or nil. For a 128-bit decimal it
// returns Decimal(38, 0).
func GetStorageType(t *column.Type) *column.Type {
	switch t.Kind {
	case column.KindBool, column.KindUInt8:
		return column.UInt8
	case column.KindDate, column.KindUInt16:
		return column.UInt16
	case column.KindDateTime, column.KindIPv4, column.KindUInt32:
		return column.UInt32
	case column.KindEnum8, column.KindInt8:
		return column.Int8
	case column.KindEnum16, column.KindInt16:
		return column.Int16
	case column.KindDate32, column.KindInt32:
		return column.Int32
	case column.KindDateTime64, column.KindInt64:
		return column.Int64
	case column.KindUInt64, column.KindFloat32, column.KindFloat64:
		return t.Base()
	case column.KindDecimal:
		return map[int]*column.Type{9: column.Int32, 18: column.Int64, 38: Wide}[GetStoragePrecision(t)]
	}
	return nil
}

// Wide is the type of a 128-bit integer.
var Wide = column.DecimalOf(38, 0)

// GetStoragePrecision returns the largest precision with the same width as the decimal or DateTime64 type t.
func GetStoragePrecision(t *column.Type) int {
	switch {
	case t.Kind == column.KindDecimal && t.Precision <= 9:
		return 9
	case t.Precision <= 18:
		return 18
	}
	return 38
}

// GetBitCount returns the width of a type that has a storage type.
func GetBitCount(t *column.Type) int {
	return 8 * column.NewVector(t.WithNullable(false)).(column.FixedWidth).Width()
}

// GetIntegerType returns the integer type with at least bitCount bits, or with 64.
func GetIntegerType(isSigned bool, bitCount int) *column.Type {
	types := [4]*column.Type{column.UInt8, column.UInt16, column.UInt32, column.UInt64}
	if isSigned {
		types = [4]*column.Type{column.Int8, column.Int16, column.Int32, column.Int64}
	}
	return types[column.ToByte(bitCount > 8)+column.ToByte(bitCount > 16)+column.ToByte(bitCount > 32)]
}

// GetLimits returns the range of the integers in which t is stored, and false for any other type.
func GetLimits(t *column.Type) (*Limits, bool) {
	storage := GetStorageType(t)
	switch {
	case storage == nil || storage.Kind.IsFloat():
		return nil, false
	case storage == Wide:
		return &Limits{column.Int128{High: 1 << 63}, column.Int128{Low: 1<<64 - 1, High: 1<<63 - 1}}, true
	case storage.Kind.IsSigned():
		minimum := int64(-1) << (GetBitCount(storage) - 1)
		return NewLimits(minimum, ^minimum), true
	}
	return &Limits{Maximum: column.Int128{Low: ^uint64(0) >> (64 - GetBitCount(storage))}}, true
}

// GetInteger returns one row of a vector of integers.
func GetInteger(vector column.Vector, row int) column.Int128 {
	switch v := vector.(type) {
	case *column.Fixed[uint8]:
		return widen(v.Values[row])
	case *column.Fixed[uint16]:
		return widen(v.Values[row])
	case *column.Fixed[uint32]:
		return widen(v.Values[row])
	case *column.Fixed[uint64]:
		return widen(v.Values[row])
	case *column.Fixed[int8]:
		return widen(v.Values[row])
	case *column.Fixed[int16]:
		return widen(v.Values[row])
	case *column.Fixed[int32]:
		return widen(v.Values[row])
	case *column.Fixed[int64]:
		return widen(v.Values[row])
	}
	return vector.(*column.Fixed[column.Int128]).Values[row]
}

func widen[T column.Number](value T) column.Int128 {
	if value < 0 {
		return column.NewInt128(int64(value))
	}
	return column.Int128{Low: uint64(value)}
}

// NewInteger returns one row with the low bits of value, for a type that is stored as an integer.
// The vector is not nullable.
func NewInteger(t *column.Type, value column.Int128) column.Vector {
	vector := column.NewVector(t.WithNullable(false)).(column.FixedWidth)
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], value.Low)
	binary.LittleEndian.PutUint64(encoded[8:], value.High)
	copy(vector.Extend(1), encoded[:])
	return vector
}
