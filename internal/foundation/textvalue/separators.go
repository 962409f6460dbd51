package textvalue

import (
	"bytes"
	"errors"
	"regexp"
)

// Notation is what the spelling of a number shows about the decimal separator of its source.
type Notation uint8

// The notations.
const (
	NotationDecimalPoint Notation = iota // As in 12.5 and 1,250,000.
	NotationDecimalComma                 // As in 12,5 and 1.250.000.
	// NotationAmbiguous is that of 12.500, and of the integer 12,500. They are read as in a source with decimal points.
	NotationAmbiguous
	NotationCount
)

var (
	ambiguousCommaPattern = regexp.MustCompile(`^[-+]?[1-9]\d{0,2},\d{3}$`)
	decimalPointPattern   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}((,\d{3})+|([ '\x{a0}\x{202f}]\d{3})+)(\.\d+)?$`)
	decimalCommaPattern   = regexp.MustCompile(`^[-+]?(\d+|[1-9]\d{0,2}((\.\d{3})+|([ '\x{a0}\x{202f}]\d{3})+))(,\d+([eE][-+]?\d+)?)?$`)
)

// HasAmbiguousPoint reports whether text is a number such as 12.500, whose point can also separate thousands.
func HasAmbiguousPoint(text []byte) bool {
	text, _ = cutSign(text)
	point := len(text) - len(".000")
	return point >= 1 && point <= 3 && text[point] == '.' && text[0] != '0' && countDigits(text) == point && countDigits(text[point+1:]) == 3
}

func (o *Options) recordNotation(notation Notation, text []byte) {
	if o.RecordNotation != nil && !o.NumberLiteral && bytes.ContainsAny(text, ".,") {
		o.RecordNotation(notation, text)
	}
}

// recordPlainNumber records the notation of text, which has neither digit groups nor a decimal comma.
func (o *Options) recordPlainNumber(text []byte) {
	if HasAmbiguousPoint(text) {
		o.recordNotation(NotationAmbiguous, text)
	} else {
		o.recordNotation(NotationDecimalPoint, text)
	}
}

// normalizeNumber rewrites a number with digit groups or a decimal comma in the plain spelling, and records its notation.
func (o *Options) normalizeNumber(text []byte, isInteger bool) ([]byte, error) {
	if rest, ok := bytes.CutPrefix(text, []byte("\u2212")); ok { // The typographic minus sign.
		if text = append([]byte{'-'}, rest...); isInteger && HasAmbiguousPoint(text) {
			return nil, errAmbiguousInteger
		} else if isNumber(text) {
			o.recordPlainNumber(text)
			return text, nil
		}
	}
	notation, decimalSeparator := NotationDecimalPoint, byte('.')
	switch {
	case ambiguousCommaPattern.Match(text):
		if notation = NotationAmbiguous; !isInteger {
			return nil, errors.New("the comma is ambiguous: write a decimal point and no thousands separator")
		}
	case decimalPointPattern.Match(text):
	case decimalCommaPattern.Match(text):
		notation, decimalSeparator = NotationDecimalComma, ','
	default:
		return nil, errSyntax
	}
	o.recordNotation(notation, text)
	var result []byte
	for _, character := range text {
		if character == decimalSeparator {
			result = append(result, '.')
		} else if isDigit(character) || bytes.IndexByte([]byte("+-eE"), character) >= 0 {
			result = append(result, character)
		}
	}
	return result, nil
}
