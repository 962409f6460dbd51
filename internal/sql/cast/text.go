package cast

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// planRows builds the result row by row. appendRow appends one value and returns true, or returns false.
func planRows(to *column.Type, canFail bool, appendRow func(result, source column.Vector, row int) bool) plan {
	return plan{canFail: canFail, newStep: func() step {
		result := column.NewVector(to)
		return func(source column.Vector, failed []uint8) column.Vector {
			result.Truncate(0)
			for row := range source.Len() {
				if !appendRow(result, source, row) {
					result.Truncate(row)
					column.AppendDefaults(result, to, 1)
					failed[row] = 1
				}
			}
			return result
		}
	}}
}

// getText returns one row of a string vector, without the padding of a FixedString.
func getText(t *column.Type, source column.Vector, row int) []byte {
	text := source.(column.StringVector).Get(row)
	if t.Kind == column.KindFixedString {
		return bytes.TrimRight(text, "\x00")
	}
	return text
}

func planToString(from, to *column.Type, mode Mode) (plan, bool) {
	if to.Kind == column.KindFixedString {
		pad := textvalue.NewParser(to, textvalue.Options{})
		return planRows(to, true, func(result, source column.Vector, row int) bool {
			return pad(result, source.(column.StringVector).Get(row)) == nil
		}), from.Kind.IsString() || from.Kind == column.KindIPv6 && to.Length == 16
	}
	format := textvalue.NewFormatter(from)
	if mode&Version4 != 0 {
		format = textvalue.StyleSimple.NewFormatter(from)
	}
	if from.Kind == column.KindFixedString {
		format = func(buffer []byte, source column.Vector, row int) []byte {
			return append(buffer, getText(from, source, row)...)
		}
	}
	return planRows(to, false, func(result, source column.Vector, row int) bool {
		strings := result.(*column.Strings)
		strings.Data = format(strings.Data, source, row)
		strings.FinishValue()
		return true
	}), true
}

// GetTimeSyntax returns the syntax in which the mode reads text as the type to.
func (m Mode) GetTimeSyntax(to *column.Type) textvalue.TimeSyntax {
	switch {
	case m&Version1Text != 0:
		return textvalue.InputSyntax
	case m&BasicTimes != 0, IsDate(to) && m&DefaultOnFailure != 0:
		return textvalue.BasicSyntax
	case m&inserted != 0 || m&^Version3 == Lossless || IsDate(to) || !to.Kind.IsTemporal():
		return textvalue.InputSyntax
	case m&DefaultOnFailure != 0:
		return textvalue.BestEffortSyntax
	}
	return textvalue.CastSyntax
}

// GetTextOptions returns the options with which the mode reads text as the type to.
func (m Mode) GetTextOptions(to *column.Type) textvalue.Options {
	return textvalue.Options{
		TimeSyntax: m.GetTimeSyntax(to), CompactTimes: m&inserted != 0, ChecksUnixUnit: m&(inserted|Version3) != 0, ChecksScale: m&inserted != 0,
		CountsOffsetDigits: m&Version4 != 0,
	}
}

func planParse(from, to *column.Type, mode Mode) (plan, bool) {
	if from.Kind == column.KindFixedString && from.Length == 16 && to.Kind == column.KindIPv6 {
		return plan{}, true
	}
	if to.Kind == column.KindNothing {
		return plan{}, false
	}
	parse := textvalue.NewParser(to, mode.GetTextOptions(to))
	checksFraction := mode&Lossless != 0 && to.Kind == column.KindDecimal
	return planRows(to, true, func(result, source column.Vector, row int) bool {
		text := getText(from, source, row)
		if mode&Version1Text != 0 && to.Kind == column.KindIPv4 {
			if _, err := netip.ParseAddr(string(text)); err != nil { // It refuses leading zeros.
				return false
			}
		}
		if _, fraction, _ := bytes.Cut(text, []byte(".")); checksFraction && len(bytes.TrimRight(fraction, "0")) > to.Scale {
			return false
		}
		return parse(result, text) == nil
	}), true
}

// planAddress converts between IPv4 addresses and their mapped IPv6 form.
func planAddress(from, to *column.Type) (plan, bool) {
	if from.Kind == column.KindIPv4 {
		return planRows(to, false, func(result, source column.Vector, row int) bool {
			address := [16]byte{10: 0xff, 11: 0xff}
			binary.BigEndian.PutUint32(address[12:], column.GetValues[uint32](source)[row])
			result.(*column.Strings).Append(address[:])
			return true
		}), true
	}
	return planRows(to, true, func(result, source column.Vector, row int) bool {
		address, _ := netip.AddrFromSlice(source.(column.StringVector).Get(row))
		if !address.Is4In6() {
			return false
		}
		values := result.(*column.Fixed[uint32])
		values.Values = append(values.Values, binary.BigEndian.Uint32(address.Unmap().AsSlice()))
		return true
	}), to.Kind == column.KindIPv4
}

// describeValue returns the start of the text of one row, for an error message.
func describeValue(source column.Vector, row int, t *column.Type) string {
	if nullable, ok := source.(*column.Nullable); ok && nullable.Nulls[row] != 0 {
		return "NULL"
	}
	return textvalue.QuoteExcerpt(textvalue.NewFormatter(t)(nil, source, row))
}
