package settings

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/timezone"
)

// definition describes one setting.
type definition struct {
	typeName, defaultValue, text string
	set                          func(s *Settings, value string) error
	get                          func(s *Settings) string // Nil if the value is not stored.
}

// valueType converts between the text of a setting and its field.
type valueType[T any] struct {
	name   string
	parse  func(text string) (T, error)
	format func(value T) string
}

// define returns a setting that is stored in the field that getField selects.
func define[T any](t valueType[T], defaultValue string, getField func(*Settings) *T, text string) definition {
	return definition{
		typeName: t.name, defaultValue: defaultValue, text: text,
		get: func(s *Settings) string { return t.format(*getField(s)) },
		set: func(s *Settings, text string) error {
			value, err := t.parse(text)
			if err == nil {
				*getField(s) = value
			}
			return err
		},
	}
}

// defineIgnored returns a setting that cannot change a result.
func defineIgnored(typeName, defaultValue string) definition {
	return definition{typeName: typeName, defaultValue: defaultValue, set: func(*Settings, string) error { return nil }}
}

// defineFixed returns a setting whose other values would change results. It accepts only supportedValues.
func defineFixed(typeName string, supportedValues ...string) definition {
	supported := "'" + strings.Join(supportedValues, "' or '") + "'"
	return definition{
		typeName: typeName, defaultValue: supportedValues[0], text: "Only " + supported + " is supported.",
		set: func(_ *Settings, text string) error {
			if value, err := boolType.parse(text); err == nil {
				text = boolType.format(value)
			}
			if !slices.Contains(supportedValues, strings.ToLower(text)) {
				return errcode.New(errcode.NotImplemented, "only %s is supported", supported)
			}
			return nil
		},
	}
}

var boolType = valueType[bool]{
	name: "Bool",
	parse: func(text string) (bool, error) {
		value, err := strconv.ParseBool(text)
		if err != nil {
			return false, errcode.New(errcode.BadArguments, "expected 0 or 1")
		}
		return value, nil
	},
	format: func(value bool) string {
		if value {
			return "1"
		}
		return "0"
	},
}

var sizeMultipliers = map[string]uint64{
	"": 1, "K": 1e3, "M": 1e6, "G": 1e9, "T": 1e12, "Ki": 1 << 10, "Mi": 1 << 20, "Gi": 1 << 30, "Ti": 1 << 40,
}

var uint64Type = valueType[uint64]{
	name: "UInt64",
	parse: func(text string) (uint64, error) {
		digits := strings.TrimRight(text, "KMGTi")
		value, err := strconv.ParseUint(digits, 10, 64)
		multiplier := sizeMultipliers[text[len(digits):]]
		if err != nil || multiplier == 0 || value > math.MaxUint64/multiplier {
			return 0, errcode.New(errcode.BadArguments, "expected an unsigned integer")
		}
		return value * multiplier, nil
	},
	format: func(value uint64) string { return strconv.FormatUint(value, 10) },
}

// newIntType returns the type of an integer from 0 to maximum.
func newIntType(maximum uint64) valueType[int] {
	return valueType[int]{
		name: "UInt64",
		parse: func(text string) (int, error) {
			value, err := uint64Type.parse(text)
			if err == nil && value > maximum {
				return 0, errcode.New(errcode.ArgumentOutOfBound, "the maximum is %d", maximum)
			}
			return int(value), err
		},
		format: strconv.Itoa,
	}
}

// maximumSeconds is about 30 years. Longer durations are clamped, so that they cannot overflow.
const maximumSeconds = 1e9

var secondsType = valueType[time.Duration]{
	name: "Seconds",
	parse: func(text string) (time.Duration, error) {
		seconds, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(seconds) || seconds < 0 {
			return 0, errcode.New(errcode.BadArguments, "expected a number of seconds that is not negative")
		}
		return time.Duration(min(seconds, maximumSeconds) * float64(time.Second)), nil
	},
	format: func(value time.Duration) string { return strconv.FormatFloat(value.Seconds(), 'f', -1, 64) },
}

func newStringType(name string, parse func(string) (string, error)) valueType[string] {
	return valueType[string]{name: name, parse: parse, format: func(value string) string { return value }}
}

var stringType = newStringType("String", func(text string) (string, error) { return text, nil })

var timeZoneType = newStringType("Timezone", func(name string) (string, error) {
	if !strings.EqualFold(name, "UTC") && !timezone.IsEmbedded(name) {
		return "", errcode.New(errcode.BadArguments, "the time zone is unknown")
	}
	return name, nil
})

var autoBoolType = newStringType("BoolAuto", func(text string) (string, error) {
	if strings.EqualFold(text, "auto") {
		return "auto", nil
	}
	value, err := boolType.parse(text)
	return boolType.format(value), err
})

var characterType = newStringType("Char", func(text string) (string, error) {
	if len(text) != 1 {
		return "", errcode.New(errcode.BadArguments, "expected one ASCII character")
	}
	return text, nil
})

// newEnumType returns the type of a string that is one of the lowercase values.
func newEnumType(values ...string) valueType[string] {
	return newStringType("String", func(text string) (string, error) {
		if text = strings.ToLower(text); !slices.Contains(values, text) {
			return "", errcode.New(errcode.BadArguments, "expected one of %s", strings.Join(values, ", "))
		}
		return text, nil
	})
}
