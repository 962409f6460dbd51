package textvalue

import (
	"bytes"
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Unix seconds as text, for comparisons with equally many digits.
const (
	startOfYear2300 = "10413792000"
	startOfYear9999 = "253370764800"
	lastSecond      = "253402300799" // Of the year 9999.
	// firstTwelveDigitSecond is in the year 5138.
	firstTwelveDigitSecond = "100000000000"
	// lastLocalSecond is a day after lastSecond, so it bounds the year 9999 in every time zone.
	lastLocalSecond = "253402387199"
)

var errAmbiguousUnit = errors.New("the unit of the Unix time is ambiguous: write a time such as 2024-01-31 10:00")

// hasAmbiguousUnit reports whether text is a number that is also a plausible value of t in another unit than that of parseUnixTime.
func hasAmbiguousUnit(text []byte, t *column.Type) bool {
	unsigned, isNegative := cutSign(text)
	digits := viewString(unsigned[:countDigits(unsigned)])
	if len(digits) < len(startOfYear2300) || !isPlainNumber(unsigned, column.KindDateTime64) {
		return false
	}
	fractionDigitCount := max(len(unsigned)-len(digits)-1, 0)
	hasScaleOfType := t.Kind == column.KindDateTime64 && fractionDigitCount == t.Scale // As in StyleUnixTimestamp.
	switch len(digits) {
	case 11, 14, 17: // In the next finer unit, these are times of 1966 to 1973.
		isTickCount := fractionDigitCount == 0 && len(digits) == len(startOfYear2300)+t.Scale
		isExported := hasScaleOfType && len(digits) == len(startOfYear2300)
		return t.Kind == column.KindDateTime64 && !isTickCount && !isExported && (isNegative || digits >= startOfYear2300)
	case 12, 15, 18: // These are times of 1973 to 2001, and in the next coarser unit they are after the year 5137.
		prefix := digits[:len(lastSecond)]
		resemblesSeconds := prefix == digits && (fractionDigitCount > 0 || hasScaleOfType)
		return !isNegative && prefix <= lastSecond && (resemblesSeconds || prefix >= startOfYear9999)
	}
	return false
}

// isNumberInRange reports whether text is an unsigned number whose integer part is from minimum to maximum, which have equal lengths.
func isNumberInRange(text []byte, minimum, maximum string) bool {
	digits := viewString(text[:countDigits(text)])
	return len(digits) == len(minimum) && digits >= minimum && digits <= maximum && isPlainNumber(text, column.KindDateTime64)
}

// isUnixTimeZero reports whether text is 0. With allowsFraction, 0.000 is too.
func isUnixTimeZero(text []byte, allowsFraction bool) bool {
	return string(text) == "0" || allowsFraction && string(bytes.TrimRight(text, "0")) == "0."
}
