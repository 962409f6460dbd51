package part

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// RangeFlags describes the values of a column in a set of rows.
type RangeFlags uint8

// The range flags. Unknown content, such as a column that the part lacks, is HasNull | HasValue.
const (
	HasNull   RangeFlags = 1 << iota // Some row can be NULL.
	HasValue                         // Some row can be other than NULL.
	HasBounds                        // Minimum and Maximum are the extremes of the values other than NULL. None is NaN.
)

// Ranges holds the statistics of one column for a list of row sets. It is read-only.
type Ranges struct {
	Flags []RangeFlags
	// Minimum and Maximum have the column's type without Nullable, and one row for each of Flags. They can be
	// nil if no flag has HasBounds. A float bound of zero stands for both +0 and -0.
	Minimum, Maximum column.Vector
}

func newUnknownRanges(count int) Ranges {
	return Ranges{Flags: slices.Repeat([]RangeFlags{HasNull | HasValue}, count)}
}

// appendRange encodes the range of one block. Only a string bound has a length prefix.
func appendRange(buffer []byte, t *column.Type, statistics codec.Statistics) []byte {
	var flags RangeFlags
	for bit, isSet := range [...]bool{statistics.HasNull, statistics.HasValue, statistics.HasBounds} {
		if isSet {
			flags |= 1 << bit
		}
	}
	buffer = append(buffer, byte(flags))
	switch {
	case !statistics.HasBounds:
		return buffer
	case t.Kind.IsString() || t.Kind == column.KindIPv6:
		return codec.AppendPrefixed(codec.AppendPrefixed(buffer, statistics.Minimum), statistics.Maximum)
	default:
		return append(append(buffer, statistics.Minimum...), statistics.Maximum...)
	}
}

// rangeList collects the ranges of one column.
type rangeList struct {
	Ranges
	valueType *column.Type // Set together with Minimum and Maximum.
}

func (l *rangeList) appendWithoutBounds(flags RangeFlags) {
	l.Flags = append(l.Flags, flags)
	if l.valueType != nil {
		column.AppendDefaults(l.Minimum, l.valueType, 1)
		column.AppendDefaults(l.Maximum, l.valueType, 1)
	}
}

// appendFlags begins a range of a column of type t. The caller appends its bounds.
func (l *rangeList) appendFlags(flags RangeFlags, t *column.Type) {
	if l.valueType == nil {
		l.valueType = t.WithNullable(false)
		l.Minimum, l.Maximum = column.NewVector(l.valueType), column.NewVector(l.valueType)
		column.AppendDefaults(l.Minimum, l.valueType, len(l.Flags))
		column.AppendDefaults(l.Maximum, l.valueType, len(l.Flags))
	}
	l.Flags = append(l.Flags, flags)
}

// appendEncoded appends the count ranges that appendRange wrote to data.
func (l *rangeList) appendEncoded(data []byte, t *column.Type, count int) error {
	cursor := codec.NewCursor(data)
	l.Flags = slices.Grow(l.Flags, count)
	for range count {
		flags := RangeFlags(cursor.ReadUint8())
		if flags&HasBounds == 0 {
			l.appendWithoutBounds(flags)
			continue
		}
		l.appendFlags(flags, t)
		readBound(&cursor, l.Minimum)
		readBound(&cursor, l.Maximum)
	}
	return cursor.Finish()
}

func readBound(cursor *codec.Cursor, bounds column.Vector) {
	switch vector := bounds.(type) {
	case column.FixedWidth:
		copy(vector.Extend(1), cursor.ReadBytes(vector.Width()))
	case *column.Strings:
		vector.Append(cursor.ReadPrefixed())
	default:
		cursor.Fail("a nested type has bounds")
	}
}

// computeUnion returns one range that covers the list.
func (l *rangeList) computeUnion() Ranges {
	if len(l.Flags) == 1 {
		return l.Ranges
	}
	union, isBounded := RangeFlags(0), true
	minimumRow, maximumRow := -1, -1
	for row, flags := range l.Flags {
		union |= flags
		if flags&HasBounds == 0 {
			isBounded = isBounded && flags&HasValue == 0
			continue
		}
		if minimumRow < 0 || sortkey.Compare(l.valueType, l.Minimum, row, l.Minimum, minimumRow) < 0 {
			minimumRow = row
		}
		if maximumRow < 0 || sortkey.Compare(l.valueType, l.Maximum, row, l.Maximum, maximumRow) > 0 {
			maximumRow = row
		}
	}
	if !isBounded || minimumRow < 0 {
		return Ranges{Flags: []RangeFlags{union &^ HasBounds}}
	}
	return Ranges{[]RangeFlags{union}, column.Repeat(l.Minimum, minimumRow, 1), column.Repeat(l.Maximum, maximumRow, 1)}
}

// Unite returns one range that covers ranges [start, end) of a column of type t.
func (r Ranges) Unite(t *column.Type, start, end int) Ranges {
	list := rangeList{Ranges: Ranges{Flags: r.Flags[start:end]}}
	if r.Minimum != nil {
		list.valueType, list.Minimum, list.Maximum = t.WithNullable(false), r.Minimum.Slice(start, end), r.Maximum.Slice(start, end)
	}
	return list.computeUnion()
}

// uniteFrom replaces the ranges from index start, of which there can be none, by their union.
func (l *rangeList) uniteFrom(start int) {
	count := len(l.Flags)
	if count == start+1 {
		return
	}
	union := l.Unite(l.valueType, start, count)
	if l.Flags = l.Flags[:start]; l.valueType != nil {
		l.Minimum.Truncate(start)
		l.Maximum.Truncate(start)
	}
	if union.Minimum == nil {
		l.appendWithoutBounds(union.Flags[0])
		return
	}
	l.Flags = append(l.Flags, union.Flags[0])
	l.Minimum.AppendRange(union.Minimum, 0, 1)
	l.Maximum.AppendRange(union.Maximum, 0, 1)
}

// appendRangeUnion appends the encoded union of the count encoded ranges in data.
func appendRangeUnion(buffer, data []byte, t *column.Type, count int) ([]byte, error) {
	if count == 1 {
		return append(buffer, data...), nil
	}
	var list rangeList
	if err := list.appendEncoded(data, t, count); err != nil {
		return nil, err
	}
	union := list.computeUnion()
	flags := union.Flags[0]
	return appendRange(buffer, t, codec.Statistics{
		HasNull: flags&HasNull != 0, HasValue: flags&HasValue != 0, HasBounds: flags&HasBounds != 0,
		Minimum: getBoundBytes(union.Minimum), Maximum: getBoundBytes(union.Maximum),
	}), nil
}

func getBoundBytes(bound column.Vector) []byte {
	switch vector := bound.(type) {
	case column.FixedWidth:
		return vector.Bytes()
	case *column.Strings:
		return vector.Get(0)
	}
	return nil
}
