// Package column defines the SQL types and the typed vectors in which all data moves.
//
// A Type is logical and a Vector is physical. Several types share one vector implementation:
//
//	Bool, UInt8                      *Fixed[uint8]
//	UInt16, Date                     *Fixed[uint16]  (days since 1970-01-01)
//	UInt32, DateTime, IPv4           *Fixed[uint32]  (seconds since 1970; the address as a number)
//	UInt64                           *Fixed[uint64]
//	Int8, Enum8; Int16, Enum16       *Fixed[int8]; *Fixed[int16]
//	Int32, Date32, Decimal(P <= 9)   *Fixed[int32]
//	Int64, DateTime64, Decimal(<=18) *Fixed[int64]   (scaled by 10^Scale)
//	Float32; Float64                 *Fixed[float32]; *Fixed[float64]
//	Decimal(P <= 38)                 *Fixed[Int128]
//	UUID                             *Fixed[Int128]  (Low holds the first 8 bytes of the text form)
//	String, FixedString, IPv6        *Strings or *Dictionary (IPv6: 16 bytes in network order)
//	Array(T); Map(K, V)              *Array; *Array of *Tuple{keys, values}
//	Tuple                            *Tuple
//	Nothing                          *Fixed[uint8]
//
// A nullable type wraps that vector in *Nullable. LowCardinality affects only the name of a type and
// its Native encoding: any string column can be a *Strings or a *Dictionary, block by block.
package column

import (
	"fmt"
	"slices"
	"strings"
)

// Kind is the family of a Type.
type Kind uint8

// The kinds. Stored formats hold type names, never these numbers.
const (
	KindNothing Kind = iota
	KindBool
	KindUInt8
	KindUInt16
	KindUInt32
	KindUInt64
	KindInt8
	KindInt16
	KindInt32
	KindInt64
	KindFloat32
	KindFloat64
	KindDecimal
	KindDate
	KindDate32
	KindDateTime
	KindDateTime64
	KindString
	KindFixedString
	KindUUID
	KindIPv4
	KindIPv6
	KindEnum8
	KindEnum16
	KindArray
	KindMap
	KindTuple
)

var kindNames = [...]string{
	"Nothing", "Bool", "UInt8", "UInt16", "UInt32", "UInt64", "Int8", "Int16", "Int32", "Int64", "Float32",
	"Float64", "Decimal", "Date", "Date32", "DateTime", "DateTime64", "String", "FixedString", "UUID", "IPv4",
	"IPv6", "Enum8", "Enum16", "Array", "Map", "Tuple",
}

func (k Kind) String() string { return kindNames[k] }

// IsUnsigned reports whether k is Bool or an unsigned integer.
func (k Kind) IsUnsigned() bool { return k >= KindBool && k <= KindUInt64 }

// IsSigned reports whether k is a signed integer.
func (k Kind) IsSigned() bool { return k >= KindInt8 && k <= KindInt64 }

// IsInteger reports whether k is Bool or an integer.
func (k Kind) IsInteger() bool { return k.IsUnsigned() || k.IsSigned() }

// IsFloat reports whether k is Float32 or Float64.
func (k Kind) IsFloat() bool { return k == KindFloat32 || k == KindFloat64 }

// IsTemporal reports whether k is a date or a time.
func (k Kind) IsTemporal() bool { return k >= KindDate && k <= KindDateTime64 }

// IsString reports whether k is String or FixedString.
func (k Kind) IsString() bool { return k == KindString || k == KindFixedString }

// IsEnum reports whether k is Enum8 or Enum16.
func (k Kind) IsEnum() bool { return k == KindEnum8 || k == KindEnum16 }

// EnumValue is one member of an enum type.
type EnumValue struct {
	Name  string
	Value int16
}

// Type is a SQL type. It is immutable and shared by pointer.
type Type struct {
	Kind           Kind
	Nullable       bool
	LowCardinality bool
	Precision      int         // Decimal: total digits.
	Scale          int         // Decimal, DateTime64: fractional digits.
	Length         int         // FixedString: bytes.
	IsZoneImplicit bool        // TimeZone is that of a session, and is omitted from the name. See WithDefaultZone.
	TimeZone       string      // DateTime, DateTime64. Empty means UTC and is omitted from the name.
	EnumValues     []EnumValue // Sorted by Value.
	Elements       []*Type     // Array: the element. Map: key and value. Tuple: the fields.
	FieldNames     []string    // Tuple. Nil if the fields have no names.
	State          *StateType  // Set for an AggregateFunction, whose Kind is KindString.
}

// The types without parameters.
var (
	Nothing  = &Type{Kind: KindNothing}
	Bool     = &Type{Kind: KindBool}
	UInt8    = &Type{Kind: KindUInt8}
	UInt16   = &Type{Kind: KindUInt16}
	UInt32   = &Type{Kind: KindUInt32}
	UInt64   = &Type{Kind: KindUInt64}
	Int8     = &Type{Kind: KindInt8}
	Int16    = &Type{Kind: KindInt16}
	Int32    = &Type{Kind: KindInt32}
	Int64    = &Type{Kind: KindInt64}
	Float32  = &Type{Kind: KindFloat32}
	Float64  = &Type{Kind: KindFloat64}
	Date     = &Type{Kind: KindDate}
	Date32   = &Type{Kind: KindDate32}
	DateTime = &Type{Kind: KindDateTime}
	String   = &Type{Kind: KindString}
	UUID     = &Type{Kind: KindUUID}
	IPv4     = &Type{Kind: KindIPv4}
	IPv6     = &Type{Kind: KindIPv6}
)

// ArrayOf returns Array(element).
func ArrayOf(element *Type) *Type { return &Type{Kind: KindArray, Elements: []*Type{element}} }

// MapOf returns Map(key, value).
func MapOf(key, value *Type) *Type { return &Type{Kind: KindMap, Elements: []*Type{key, value}} }

// TupleOf returns a tuple with unnamed fields.
func TupleOf(fields ...*Type) *Type { return &Type{Kind: KindTuple, Elements: fields} }

// DecimalOf returns Decimal(precision, scale).
func DecimalOf(precision, scale int) *Type {
	return &Type{Kind: KindDecimal, Precision: precision, Scale: scale}
}

// WithNullable returns t with Nullable set to nullable.
func (t *Type) WithNullable(nullable bool) *Type {
	if t.Nullable == nullable {
		return t
	}
	result := *t
	result.Nullable = nullable
	return &result
}

// WithLowCardinality returns t with LowCardinality set to lowCardinality.
func (t *Type) WithLowCardinality(lowCardinality bool) *Type {
	if t.LowCardinality == lowCardinality {
		return t
	}
	result := *t
	result.LowCardinality = lowCardinality
	return &result
}

// Base returns t without Nullable and LowCardinality.
func (t *Type) Base() *Type { return t.WithNullable(false).WithLowCardinality(false) }

// ElementType returns the type of Array.Elements: the element of an array, or Tuple(key, value) for a map.
func (t *Type) ElementType() *Type {
	if t.Kind == KindMap {
		return TupleOf(t.Elements...)
	}
	return t.Elements[0]
}

// Equal reports whether t and other have the same name.
func (t *Type) Equal(other *Type) bool {
	return t == other || t.Kind == other.Kind && t.Nullable == other.Nullable &&
		t.LowCardinality == other.LowCardinality && t.Precision == other.Precision && t.Scale == other.Scale &&
		t.Length == other.Length && t.TimeZone == other.TimeZone && slices.Equal(t.EnumValues, other.EnumValues) &&
		t.State.isEqual(other.State) && slices.Equal(t.FieldNames, other.FieldNames) && slices.EqualFunc(t.Elements, other.Elements, (*Type).Equal)
}

// String returns the name that ClickHouse gives the type.
func (t *Type) String() string { return t.format("") }

// FormatIndented is String with each field of a named tuple on its own line, as toTypeName spells it.
func (t *Type) FormatIndented() string { return t.format("\n") }

// format returns the name of t. linePrefix is a line feed and the current indentation, or empty for one line.
func (t *Type) format(linePrefix string) string {
	name, opening, separator := t.Kind.String(), "(", ", "
	if linePrefix != "" && t.FieldNames != nil {
		linePrefix += "    "
		opening, separator = "("+linePrefix, ","+linePrefix
	}
	if parameters := t.formatParameters(linePrefix); len(parameters) > 0 {
		name += opening + strings.Join(parameters, separator) + ")"
	}
	if t.State != nil && t.Kind == KindString {
		name = t.State.String()
	}
	if t.Nullable {
		name = "Nullable(" + name + ")"
	}
	if t.LowCardinality {
		name = "LowCardinality(" + name + ")"
	}
	return name
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`)

func (t *Type) formatParameters(linePrefix string) []string {
	var parameters []string
	switch t.Kind {
	case KindDecimal:
		parameters = []string{fmt.Sprint(t.Precision), fmt.Sprint(t.Scale)}
	case KindDateTime64:
		parameters = []string{fmt.Sprint(t.Scale)}
	case KindFixedString:
		parameters = []string{fmt.Sprint(t.Length)}
	}
	if t.TimeZone != "" && !t.IsZoneImplicit {
		parameters = append(parameters, "'"+t.TimeZone+"'")
	}
	for _, member := range t.EnumValues {
		parameters = append(parameters, fmt.Sprintf("'%s' = %d", quoteEscaper.Replace(member.Name), member.Value))
	}
	for index, element := range t.Elements {
		if t.FieldNames != nil {
			parameters = append(parameters, quoteFieldName(t.FieldNames[index])+" "+element.format(linePrefix))
		} else {
			parameters = append(parameters, element.format(linePrefix))
		}
	}
	return parameters
}

// MarshalText encodes the type as its name.
func (t *Type) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// quoteFieldName returns the name of a tuple field as ParseType reads it.
func quoteFieldName(name string) string {
	if !slices.ContainsFunc([]byte(name), func(character byte) bool { return !isWordByte(character) }) {
		return name
	}
	return "`" + strings.NewReplacer(`\`, `\\`, "`", "\\`").Replace(name) + "`"
}
