package function

import (
	"bytes"
	"encoding/base64"
	"math"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func listEncodingFunctions() []definition {
	return []definition{
		{"hex", 1, 1, caseInsensitive, bindHex},
		{"unhex", 1, 1, caseInsensitive, defineTransform("", appendUnhexed).bind},
		defineTransform("base64Encode", base64.StdEncoding.AppendEncode),
		{"base64Decode FROM_BASE64", 1, 1, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			decoded := b.call("tryBase64Decode", arguments...)
			isValid := b.call("equals", b.call("empty", decoded), b.call("empty", arguments[0]))
			failure := b.call("throwIf", b.invert(isValid), b.NewLiteral("function base64Decode: the argument is not Base64"))
			return b.choose(b.toMask(failure), b.NewLiteral(""), decoded)
		}},
		defineTransform("tryBase64Decode", func(buffer, value []byte) []byte {
			if decoded, err := base64.StdEncoding.AppendDecode(buffer, value); err == nil {
				return decoded
			}
			return buffer
		}),
		defineReadable("formatReadableSize", 1024, " B", " KiB", " MiB", " GiB", " TiB", " PiB", " EiB", " ZiB", " YiB"),
		defineReadable("formatReadableDecimalSize", 1000, " B", " KB", " MB", " GB", " TB", " PB", " EB", " ZB", " YB"),
		defineReadable("formatReadableQuantity", 1000, "", " thousand", " million", " billion", " trillion", " quadrillion",
			" quintillion", " sextillion", " septillion", " octillion", " nonillion", " decillion", " undecillion", " duodecillion",
			" tredecillion", " quattuordecillion", " quindecillion", " sexdecillion", " septendecillion", " octodecillion",
			" novemdecillion", " vigintillion"),
	}
}

const upperHexDigits = "0123456789ABCDEF"

func appendHex(buffer, value []byte) []byte {
	for _, character := range value {
		buffer = append(buffer, upperHexDigits[character>>4], upperHexDigits[character&15])
	}
	return buffer
}

// getHexValue returns the value of a hexadecimal digit and, like ClickHouse, 0xFF for any other character.
func getHexValue(character byte) byte {
	if isLetter(character) {
		character &^= 'a' - 'A'
	}
	return byte(strings.IndexByte(upperHexDigits, character))
}

// appendUnhexed reads an odd number of digits as if a zero preceded them.
func appendUnhexed(buffer, value []byte) []byte {
	if len(value)%2 == 1 {
		buffer, value = append(buffer, getHexValue(value[0])), value[1:]
	}
	for ; len(value) > 0; value = value[2:] {
		buffer = append(buffer, getHexValue(value[0])<<4+getHexValue(value[1]))
	}
	return buffer
}

// bindHex writes an integer with the most significant byte first and without leading zero bytes, and any
// other value as it is stored.
func bindHex(b *Builder, arguments []*Node) *Node {
	t := arguments[0].Type
	if t.Kind.IsString() || t.Kind == column.KindIPv6 {
		return b.apply(column.String, transformStrings(appendHex), arguments...)
	}
	isInteger := t.Kind.IsInteger() || t.Kind == column.KindDate || t.Kind == column.KindDateTime
	if !isInteger && !isNumber(t.Kind) {
		return b.refuseTypes(arguments...)
	}
	return b.apply(column.String, buildStrings(func(operands []column.Vector) rowAppender {
		values := operands[0].(column.FixedWidth)
		data, width, scratch := values.Bytes(), values.Width(), make([]byte, 0, 8)
		return func(buffer []byte, row int) []byte {
			value := data[row*width : (row+1)*width]
			if isInteger {
				value = append(scratch, value[:max(len(bytes.TrimRight(value, "\x00")), 1)]...)
				slices.Reverse(value)
			}
			return appendHex(buffer, value)
		}
	}), arguments...)
}

// defineReadable defines a function that divides by base until the value is small, and appends the unit.
func defineReadable(name string, base float64, units ...string) definition {
	operation := formatValues(func(buffer []byte, value float64) []byte {
		unit := 0
		for ; unit+1 < len(units) && math.Abs(value) >= base; unit++ {
			value /= base
		}
		if math.Abs(value) < 1e60 {
			// A tie rounds away from zero, where strconv rounds it to even.
			return append(strconv.AppendFloat(buffer, breakTie(value), 'f', 2, 64), units[unit]...)
		}
		return append(textvalue.AppendFloat(buffer, value, 64), units[unit]...)
	})
	return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
		b.requireKinds(isNativeNumber, arguments...)
		return b.apply(column.String, operation, b.convert(arguments[0], column.Float64))
	}}
}

// breakTie moves an odd multiple of 1/8, which is halfway between two hundredths, away from zero.
func breakTie(value float64) float64 {
	if math.Abs(math.Mod(value*8, 2)) == 1 {
		return math.Nextafter(value, 2*value)
	}
	return value
}
