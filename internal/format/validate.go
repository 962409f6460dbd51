package format

import (
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// ValidateVector checks that the values of vector are within the range of t, which the result of an expression need not be.
// It returns the index of the first invalid row.
func ValidateVector(vector column.Vector, t *column.Type) (row int, err error) {
	return ValidateValues(vector, t, false)
}

// ValidateValues is ValidateVector. With skipsRanges it accepts every Decimal, Date32 and Bool, which keep their meaning outside
// the range of the type, unlike an enum.
func ValidateValues(vector column.Vector, t *column.Type, skipsRanges bool) (row int, err error) {
	if row, err = findInvalidValue(vector, t, nil, skipsRanges); err != nil {
		err = errcode.New(errcode.IncorrectData, "invalid value for %s: %w; to keep the value, cast it to a wider type, and give the column that type", t, err)
	}
	return row, err
}

// validateBatch checks the binary values that fit their vector but not their type.
func validateBatch(formatName string, batch *Batch, precedingRowCount int, defersRangeCheck func(column.Field) bool) error {
	for index, field := range batch.Fields {
		if row, err := ValidateValues(batch.Block.Vectors[index], field.Type, defersRangeCheck != nil && defersRangeCheck(field)); err != nil {
			return errcode.New(errcode.IncorrectData, "%s: row %d, column %s: %w", formatName, precedingRowCount+row+1, field.Name, err)
		}
	}
	return nil
}

// findInvalidValue ignores the rows that nulls marks. nulls can be nil.
func findInvalidValue(vector column.Vector, t *column.Type, nulls []uint8, skipsRanges bool) (row int, err error) {
	if skipsRanges && (t.Kind == column.KindDecimal || t.Kind == column.KindDate32 || t.Kind == column.KindBool) {
		return 0, nil
	}
	switch v := vector.(type) {
	case *column.Nullable:
		return findInvalidValue(v.Values, t, v.Nulls, skipsRanges)
	case *column.Array:
		if row, err = findInvalidValue(v.Elements, t.ElementType(), nil, skipsRanges); err != nil {
			row, _ = slices.BinarySearch(v.Offsets[1:], uint32(row+1))
		}
	case *column.Tuple:
		for index := 0; index < len(v.Fields) && err == nil; index++ {
			row, err = findInvalidValue(v.Fields[index], t.Elements[index], nulls, skipsRanges)
		}
	case *column.Fixed[uint8]:
		if t.Kind == column.KindBool {
			return findOutOfRange(v.Values, nulls, 0, 1)
		}
	case *column.Fixed[int8]:
		return findUnknownMember(v.Values, nulls, t)
	case *column.Fixed[int16]:
		return findUnknownMember(v.Values, nulls, t)
	case *column.Fixed[int32]:
		if t.Kind == column.KindDate32 {
			return findOutOfRange(v.Values, nulls, textvalue.MinDate32, textvalue.MaxDate32)
		}
		return findOversizedDecimal(v.Values, nulls, t)
	case *column.Fixed[int64]:
		return findOversizedDecimal(v.Values, nulls, t)
	case *column.Fixed[column.Int128]:
		if t.Kind == column.KindDecimal {
			limit := column.PowerOfTen128(t.Precision)
			return findFirstError(v.Values, nulls, func(value column.Int128) error {
				if value.Compare(limit) >= 0 || value.Compare(limit.Negate()) <= 0 {
					return errTooManyDigits
				}
				return nil
			})
		}
	}
	return row, err
}

var errTooManyDigits = errors.New("the value has more digits than the precision")

func findFirstError[T column.Scalar](values []T, nulls []uint8, check func(value T) error) (int, error) {
	for row, value := range values {
		if nulls != nil && nulls[row] != 0 {
			continue
		}
		if err := check(value); err != nil {
			return row, err
		}
	}
	return 0, nil
}

func findOutOfRange[T column.Integer](values []T, nulls []uint8, minimum, maximum T) (int, error) {
	for row, value := range values {
		if (value < minimum || value > maximum) && (nulls == nil || nulls[row] == 0) {
			return row, fmt.Errorf("%d is outside the range from %d to %d", value, minimum, maximum)
		}
	}
	return 0, nil
}

func findOversizedDecimal[T int32 | int64](values []T, nulls []uint8, t *column.Type) (int, error) {
	if t.Kind != column.KindDecimal {
		return 0, nil
	}
	maximum := T(column.PowerOfTen128(t.Precision).Low - 1)
	return findOutOfRange(values, nulls, -maximum, maximum)
}

func findUnknownMember[T int8 | int16](values []T, nulls []uint8, t *column.Type) (int, error) {
	if !t.Kind.IsEnum() {
		return 0, nil
	}
	first, last := t.EnumValues[0].Value, t.EnumValues[len(t.EnumValues)-1].Value
	if int(last)-int(first) == len(t.EnumValues)-1 {
		return findOutOfRange(values, nulls, T(first), T(last))
	}
	return findFirstError(values, nulls, func(value T) error {
		if _, ok := textvalue.FindEnumName(t, int16(value)); !ok {
			return fmt.Errorf("unknown enum member %d", value)
		}
		return nil
	})
}
