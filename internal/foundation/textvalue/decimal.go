package textvalue

import (
	"errors"
	"math/bits"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const maxDecimalDigits = 38

// scaledNumber is a decimal number multiplied by a power of ten.
type scaledNumber struct {
	magnitude     column.Int128
	digitCount    int // Of magnitude, without leading zeros.
	isNegative    bool
	isTruncated   bool // A nonzero digit was dropped.
	hasOverflowed bool // The magnitude is above 2^127, and can have wrapped.
}

func (n *scaledNumber) appendDigit(digit byte) {
	if n.digitCount == 0 && digit == 0 {
		return
	}
	n.hasOverflowed = n.hasOverflowed || n.magnitude.High > 1<<63/10
	high, low := bits.Mul64(n.magnitude.Low, 10)
	low, carry := bits.Add64(low, uint64(digit), 0)
	n.magnitude = column.Int128{Low: low, High: n.magnitude.High*10 + high + carry}
	n.digitCount++
}

// fitsInBits reports whether a signed integer of 32, 64 or 128 bits holds n.
func (n *scaledNumber) fitsInBits(bitCount int) bool {
	largest := n.magnitude
	if n.isNegative && !largest.IsZero() {
		largest = largest.Sub(column.NewInt128(1))
	}
	if bitCount == 128 {
		return !n.hasOverflowed && !largest.IsNegative()
	}
	return !n.hasOverflowed && largest.High == 0 && bits.Len64(largest.Low) < bitCount
}

// parseScaled returns the integer part of text times 10^scale. text can have an exponent.
func parseScaled(text []byte, scale int) (scaledNumber, error) {
	var number scaledNumber
	text, number.isNegative = cutSign(text)
	integerPart := text[:countDigits(text)]
	text = text[len(integerPart):]
	var fractionPart []byte
	if len(text) > 0 && text[0] == '.' {
		fractionPart = text[1 : 1+countDigits(text[1:])]
		text = text[1+len(fractionPart):]
	}
	if len(integerPart)+len(fractionPart) == 0 || len(text) > 0 && text[0]|0x20 != 'e' {
		return number, errSyntax
	}
	if len(text) > 0 {
		exponent, err := parseInteger[int16](text[1:], 999, 999)
		if err != nil {
			return number, err
		}
		scale += int(exponent)
	}
	remainingDigits := len(integerPart) + scale
	for _, digits := range [2][]byte{integerPart, fractionPart} {
		for _, digit := range digits {
			if remainingDigits > 0 {
				number.appendDigit(digit - '0')
				remainingDigits--
			} else if digit != '0' {
				number.isTruncated = true
			}
		}
	}
	for ; remainingDigits > 0; remainingDigits-- {
		number.appendDigit(0)
	}
	if number.digitCount > maxDecimalDigits && !number.fitsInBits(128) {
		return number, ErrOutOfRange
	}
	return number, nil
}

// ScanFraction reads an optional point and up to scale digits at the start of text, and returns the fraction
// times 10^scale. scale is at most 18. The length is 0 if there is no such fraction.
func ScanFraction(text []byte, scale int) (value uint64, length int) {
	if len(text) == 0 || text[0] != '.' {
		return 0, 0
	}
	if value, length = ScanDigits(text[1:]); length == 0 || length > scale {
		return 0, 0
	}
	return value * powersOfTen[scale-length], length + 1
}

// ScanDecimal reads a number like -12.5 at the start of text, and returns it times 10^scale. precision is at
// most 18. The length is 0 if the number needs the general parser. It stops before excess fractional digits.
func ScanDecimal(text []byte, precision, scale int) (value int64, length int) {
	if len(text) > 0 && text[0] == '-' {
		length = 1
	}
	integerPart, digitCount := ScanDigits(text[length:])
	if digitCount == 0 || integerPart >= powersOfTen[precision-scale] {
		return 0, 0
	}
	fraction, fractionLength := ScanFraction(text[length+digitCount:], scale)
	if value = int64(integerPart*powersOfTen[scale] + fraction); length == 1 {
		value = -value
	}
	return value, length + digitCount + fractionLength
}

func newDecimalParser(t *column.Type, options Options) Parser {
	return func(destination column.Vector, text []byte) error {
		number, err := parseScaled(text, t.Scale)
		if err == nil {
			options.recordPlainNumber(text)
		} else if options.Lenient && errors.Is(err, errSyntax) {
			if text, err = options.normalizeNumber(text, false); err == nil {
				number, err = parseScaled(text, t.Scale)
			}
		}
		if err != nil {
			return err
		}
		if options.ChecksScale && number.isTruncated {
			return errors.New("the value has more fractional digits than the scale")
		}
		if number.digitCount > t.Precision && (!options.SkipsRanges || !number.fitsInBits(8*destination.(column.FixedWidth).Width())) {
			return ErrOutOfRange
		}
		value := number.magnitude
		if number.isNegative {
			value = value.Negate()
		}
		switch fixed := destination.(type) {
		case *column.Fixed[int32]:
			fixed.Values = append(fixed.Values, int32(value.Low))
		case *column.Fixed[int64]:
			fixed.Values = append(fixed.Values, int64(value.Low))
		case *column.Fixed[column.Int128]:
			fixed.Values = append(fixed.Values, value)
		}
		return nil
	}
}

// AppendDecimal appends value divided by 10^scale, without trailing zeros.
func AppendDecimal(buffer []byte, value column.Int128, scale int) []byte {
	if value.IsNegative() {
		buffer, value = append(buffer, '-'), value.Negate()
	}
	var storage [40]byte
	digits := storage[:0]
	if value.High == 0 {
		digits = strconv.AppendUint(digits, value.Low, 10)
	} else {
		quotient, remainder := bits.Div64(value.High, value.Low, 1e19)
		digits = appendPadded(strconv.AppendUint(digits, quotient, 10), remainder, 19)
	}
	integerLength := len(digits) - scale
	if integerLength > 0 {
		buffer, digits = append(buffer, digits[:integerLength]...), digits[integerLength:]
	} else {
		buffer = append(buffer, '0')
	}
	for len(digits) > 0 && digits[len(digits)-1] == '0' {
		digits = digits[:len(digits)-1]
	}
	if len(digits) == 0 {
		return buffer
	}
	return append(appendPadded(append(buffer, '.'), 0, max(-integerLength, 0)), digits...)
}

// appendPadded appends the last digitCount decimal digits of value.
func appendPadded(buffer []byte, value uint64, digitCount int) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, digitCount)...)
	for index := len(buffer) - 1; index >= start; index-- {
		buffer[index] = '0' + byte(value%10)
		value /= 10
	}
	return buffer
}

func isNumber(text []byte) bool {
	_, err := parseScaled(text, 0)
	return !errors.Is(err, errSyntax)
}
