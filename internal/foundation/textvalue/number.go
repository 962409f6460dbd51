package textvalue

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

var powersOfTen = [20]uint64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19,
}

func isDigit(character byte) bool { return character-'0' <= 9 }

// loadDigits returns the eight bytes at the start of text as digit values, and how many leading ones are digits.
func loadDigits(text []byte) (digits uint64, count uint) {
	digits = binary.LittleEndian.Uint64(text) ^ 0x3030303030303030
	return digits, uint(bits.TrailingZeros64((digits+0x7676767676767676|digits)&0x8080808080808080)) / 8
}

// combineDigits returns the number that eight digit values spell. The most significant is in the low byte.
func combineDigits(digits uint64) uint64 {
	digits = digits * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	digits = digits * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return digits * (10000<<32 + 1) >> 32
}

// ScanDigits reads the decimal digits at the start of text, eight at a time when text has at least 24
// bytes. The length is 0 if there is no digit or the value does not fit in 64 bits.
func ScanDigits(text []byte) (value uint64, length int) {
	if len(text) < 24 {
		return scanDigitsBytewise(text)
	}
	digits, count := loadDigits(text)
	if count < 8 {
		return combineDigits(digits << (64 - 8*count)), int(count)
	}
	value = combineDigits(digits)
	if digits, count = loadDigits(text[8:]); count < 8 {
		return value*powersOfTen[count] + combineDigits(digits<<(64-8*count)), 8 + int(count)
	}
	value = value*1e8 + combineDigits(digits)
	if digits, count = loadDigits(text[16:]); count > 4 {
		return scanDigitsBytewise(text)
	}
	high, low := bits.Mul64(value, powersOfTen[count])
	value, carry := bits.Add64(low, combineDigits(digits<<(64-8*count)), 0)
	if high|carry != 0 {
		return 0, 0
	}
	return value, 16 + int(count)
}

func scanDigitsBytewise(text []byte) (value uint64, length int) {
	for ; length < len(text) && isDigit(text[length]); length++ {
		digit := uint64(text[length] - '0')
		if value >= math.MaxUint64/10 && (value > math.MaxUint64/10 || digit > math.MaxUint64%10) {
			return 0, 0
		}
		value = value*10 + digit
	}
	return value, length
}

func cutSign(text []byte) (rest []byte, isNegative bool) {
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

func countDigits(text []byte) int {
	count := 0
	for count < len(text) && isDigit(text[count]) {
		count++
	}
	return count
}

func applySign[T column.Integer](magnitude uint64, isNegative bool, maxNegative, maxPositive uint64) (T, error) {
	switch {
	case isNegative && magnitude <= maxNegative:
		return T(-magnitude), nil
	case !isNegative && magnitude <= maxPositive:
		return T(magnitude), nil
	}
	return 0, ErrOutOfRange
}

// parseInteger accepts the values from -maxNegative to maxPositive.
func parseInteger[T column.Integer](text []byte, maxNegative, maxPositive uint64) (T, error) {
	text, isNegative := cutSign(text)
	magnitude, length := ScanDigits(text)
	switch {
	case length > 0 && length == len(text):
		return applySign[T](magnitude, isNegative, maxNegative, maxPositive)
	case len(text) > 0 && countDigits(text) == len(text):
		return 0, ErrOutOfRange
	}
	return 0, errSyntax
}

func newIntegerParser[T column.Integer](maxNegative, maxPositive uint64, options Options) Parser {
	return newFixedParser(func(text []byte) (T, error) {
		value, err := parseInteger[T](text, maxNegative, maxPositive)
		if !options.Lenient || !errors.Is(err, errSyntax) {
			return value, err
		}
		switch {
		case equalFold(text, "true"):
			return 1, nil
		case equalFold(text, "false"):
			return 0, nil
		case !options.NumberLiteral && HasAmbiguousPoint(text):
			return 0, errAmbiguousInteger
		}
		number, err := parseScaled(text, 0)
		if errors.Is(err, errSyntax) {
			if text, err = options.normalizeNumber(text, true); err == nil {
				number, err = parseScaled(text, 0)
			}
		}
		switch {
		case err != nil:
			return 0, err
		case number.isTruncated:
			return 0, errors.New("expected an integer")
		case number.magnitude.High != 0:
			return 0, ErrOutOfRange
		}
		return applySign[T](number.magnitude.Low, number.isNegative, maxNegative, maxPositive)
	})
}

var errAmbiguousInteger = errors.New("the separator is ambiguous: write the integer without separators")

// ScanFloat reads a number like -12.5 at the start of text, correctly rounded to bitSize. The length is 0
// if the number needs the general parser. It stops before an exponent.
func ScanFloat(text []byte, bitSize int) (value float64, length int) {
	if len(text) > 0 && text[0] == '-' {
		length = 1
	}
	mantissa, integerDigits := ScanDigits(text[length:])
	if integerDigits == 0 {
		return 0, 0
	}
	length += integerDigits
	divisor := uint64(1)
	if length < len(text) && text[length] == '.' {
		fraction, fractionDigits := ScanDigits(text[length+1:])
		if fractionDigits == 0 || integerDigits+fractionDigits > 19 {
			return 0, 0
		}
		divisor = powersOfTen[fractionDigits]
		mantissa = mantissa*divisor + fraction
		length += 1 + fractionDigits
	}
	// With a mantissa of at most 2^53 both operands are exact, so the quotient is rounded once.
	value = float64(mantissa) / float64(int64(divisor))
	if bitSize == 64 {
		if mantissa > 1<<53 {
			return 0, 0
		}
	} else if lowBits := math.Float64bits(value) & (1<<29 - 1); lowBits-(1<<28-2) <= 4 {
		// The quotient is within its rounding error of the midpoint between two Float32 values.
		return 0, 0
	}
	if text[0] == '-' {
		value = -value
	}
	return value, length
}

func parseFloat(text []byte, bitSize int) (float64, error) {
	if value, length := ScanFloat(text, bitSize); length > 0 && length == len(text) {
		return value, nil
	}
	if unsigned, _ := cutSign(text); equalFold(unsigned, "nan") {
		return math.Float64frombits(0x7ff8 << 48), nil // The NaN of C. Hashes and binary formats show its bits.
	} else if len(unsigned) > 1 && unsigned[1]|0x20 == 'x' || bytes.IndexByte(unsigned, '_') >= 0 {
		return 0, errSyntax
	}
	value, err := strconv.ParseFloat(viewString(text), bitSize)
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, strconv.ErrRange):
		return 0, ErrOutOfRange
	}
	return 0, errSyntax
}

func newFloatParser[T float32 | float64](bitSize int, options Options) Parser {
	return newFixedParser(func(text []byte) (T, error) {
		value, err := parseFloat(text, bitSize)
		if err == nil {
			options.recordPlainNumber(text)
		} else if options.Lenient && errors.Is(err, errSyntax) {
			if text, err = options.normalizeNumber(text, false); err == nil {
				value, err = parseFloat(text, bitSize)
			}
		}
		return T(value), err
	})
}

// AppendFloat appends the shortest text that parses back to value at bitSize, which is 32 or 64.
func AppendFloat(buffer []byte, value float64, bitSize int) []byte {
	magnitude := math.Abs(value)
	smallestPlain, smallestExponential := 1e-6, 1e21
	if bitSize == 32 {
		smallestPlain, smallestExponential = float64(float32(1e-6)), float64(float32(1e21))
	}
	switch {
	case magnitude >= smallestPlain && magnitude < smallestExponential || value == 0:
		return strconv.AppendFloat(buffer, value, 'f', -1, bitSize)
	case math.IsNaN(value):
		return append(buffer, "nan"...)
	case math.IsInf(value, 1):
		return append(buffer, "inf"...)
	case math.IsInf(value, -1):
		return append(buffer, "-inf"...)
	}
	buffer = strconv.AppendFloat(buffer, value, 'e', -1, bitSize)
	exponentStart := bytes.LastIndexByte(buffer, 'e') + 1
	exponent, _ := parseInteger[int64](buffer[exponentStart:], math.MaxInt16, math.MaxInt16)
	return strconv.AppendInt(buffer[:exponentStart], exponent, 10)
}
