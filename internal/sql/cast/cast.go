// Package cast converts vectors between types and finds common supertypes.
//
// A scalar conversion is a chain of vectorized steps. A step never returns an error: it marks the rows that
// it cannot convert. The mode then decides whether such a row is an error, NULL or the default, and marks
// under a NULL are ignored.
package cast

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Mode is a set of flags. The zero Mode is SQL CAST, which wraps integers and truncates fractions.
type Mode uint16

// The flags.
const (
	// Lossless refuses a value that the target type cannot represent. A conversion to a float may round.
	Lossless Mode = 1 << iota
	// DefaultOnFailure gives a row that cannot be converted the default of the target: NULL if it is nullable.
	DefaultOnFailure
	// BasicTimes reads the text of a time in textvalue.BasicSyntax, as toDateTimeOrNull does.
	BasicTimes
	// Version1Text reads times and IPv4 addresses as the casts of format 1 did.
	Version1Text
	// FloatSeconds makes Lossless take a float for a DateTime64 as seconds, where it would parse its text as a time.
	FloatSeconds
	// Version3 adds the other corrections of function version 3.
	Version3
	// Version4 adds the corrections of function version 4.
	Version4
	// SaturatesDates gives a Date after the range of DateTime the last whole day of that range, instead of wrapping.
	SaturatesDates
	// SaturatesTimes gives a Date32 or a DateTime64 outside the range of a Date or a DateTime the nearest value, instead of wrapping.
	SaturatesTimes
	// ExactFloats refuses an integer or a float that the target float would round.
	ExactFloats
	// inserted adds to Lossless the rules of ConvertInserted. SQL functions lack them, because stored expressions call those.
	inserted
	// nullsAreDefaults gives a NULL the default of a target that is not nullable.
	nullsAreDefaults
)

// RowError is the failure to convert one row.
type RowError struct {
	Row      int // From 0.
	Value    string
	From, To *column.Type
}

func (e *RowError) Error() string {
	return fmt.Sprintf("cannot convert the value %s from %s to %s", e.Value, e.From, e.To)
}

// Converter converts a vector. The result can alias source, and is valid until the next call.
type Converter func(source column.Vector) (column.Vector, error)

// Conversion is a prepared conversion between two types.
type Conversion struct {
	// NewConverter returns a converter with its own buffers. It is nil if the vector needs no change.
	NewConverter func() Converter
	// CanFail is set if a converter can return an error.
	CanFail bool
	// IsMonotonic is set if the conversion preserves the order of the values in Domain, or of all values if
	// Domain is nil.
	IsMonotonic bool
	Domain      *Limits
}

// Convert converts vector as SQL CAST does. The result can alias vector.
func Convert(vector column.Vector, from, to *column.Type) (column.Vector, error) {
	return convertOnce(vector, from, to, 0)
}

// Exact converts vector and refuses any loss or overflow with an error that wraps a *RowError.
// The result can alias vector.
func Exact(vector column.Vector, from, to *column.Type) (column.Vector, error) {
	return convertOnce(vector, from, to, Lossless)
}

// ConvertInserted is Exact for the values of an insert. It also refuses an integer that a float would round, and never reads the
// digits of a date as a Unix time, or the reverse.
func ConvertInserted(vector column.Vector, from, to *column.Type) (column.Vector, error) {
	return convertOnce(vector, from, to, Lossless|inserted)
}

// ConvertInsertedWithDefaults is ConvertInserted, but gives a NULL the default of a target that is not nullable, at any depth.
func ConvertInsertedWithDefaults(vector column.Vector, from, to *column.Type) (column.Vector, error) {
	return convertOnce(vector, from, to, Lossless|inserted|nullsAreDefaults)
}

// ConvertTruncatedWithDefaults is ConvertInsertedWithDefaults, but drops the digits of a fraction that the target lacks, as the
// readers of text do. A value outside the range of the target can wrap.
func ConvertTruncatedWithDefaults(vector column.Vector, from, to *column.Type) (column.Vector, error) {
	return convertOnce(vector, from, to, nullsAreDefaults)
}

func convertOnce(vector column.Vector, from, to *column.Type, mode Mode) (column.Vector, error) {
	conversion, err := Prepare(from, to, mode)
	if err != nil {
		return nil, err
	}
	if conversion.NewConverter == nil {
		return vector, nil
	}
	return conversion.NewConverter()(vector)
}

// Prepare returns the conversion from one type to another.
func Prepare(from, to *column.Type, mode Mode) (Conversion, error) {
	if to.Nullable && from.Kind.IsString() && mode&Lossless == 0 {
		mode |= DefaultOnFailure
	}
	p, ok := planNullable(from, to, mode)
	if to.State != nil && from.Kind != column.KindNothing {
		ok = ok && from.Kind == column.KindString && (from.State == nil || from.State.HasEncodingOf(to.State))
	}
	if !ok {
		return Conversion{}, errcode.New(errcode.CannotConvertType, "cannot convert %s to %s", from, to)
	}
	conversion := Conversion{CanFail: p.canFail, IsMonotonic: p.isMonotonic, Domain: p.domain}
	if p.newStep != nil {
		conversion.NewConverter = func() Converter { return newConverter(p, from, to) }
	}
	return conversion, nil
}

func newConverter(p plan, from, to *column.Type) Converter {
	convert := p.newStep()
	var failed []uint8
	return func(source column.Vector) (column.Vector, error) {
		if !p.canFail {
			return convert(source, nil), nil
		}
		failed = resetMarks(failed, source.Len())
		result := convert(source, failed)
		if row := bytes.IndexByte(failed, 1); row >= 0 {
			return nil, newRowError(source, row, from, to)
		}
		return result, nil
	}
}

func newRowError(source column.Vector, row int, from, to *column.Type) error {
	code := errcode.CannotConvertType
	switch nullable, ok := source.(*column.Nullable); {
	case ok && nullable.Nulls[row] != 0:
		code = errcode.CannotInsertNullInOrdinaryColumn
	case from.Kind.IsString():
		code = errcode.CannotParseText
	case from.Kind == column.KindDecimal || to.Kind == column.KindDecimal:
		code = errcode.DecimalOverflow
	}
	return errcode.New(code, "%w", &RowError{Row: row, Value: describeValue(source, row, from), From: from, To: to})
}

func resetMarks(marks []uint8, rowCount int) []uint8 {
	marks = slices.Grow(marks[:0], rowCount)[:rowCount]
	clear(marks)
	return marks
}

// step converts source and sets failed[row] to 1 for each row that it cannot convert. failed can be nil
// unless the plan has canFail.
type step func(source column.Vector, failed []uint8) column.Vector

// plan creates steps. A nil newStep leaves the vector unchanged.
type plan struct {
	newStep     func() step
	canFail     bool
	isMonotonic bool
	domain      *Limits
}

var identity = plan{isMonotonic: true}

// chain returns the plan that runs plans in order. It makes no statement about monotonicity.
func chain(plans ...plan) plan {
	plans = slices.DeleteFunc(plans, func(p plan) bool { return p.newStep == nil })
	if len(plans) == 0 {
		return plan{}
	}
	newStep := func() step {
		steps := make([]step, len(plans))
		for index, p := range plans {
			steps[index] = p.newStep()
		}
		return func(vector column.Vector, failed []uint8) column.Vector {
			for _, convert := range steps {
				vector = convert(vector, failed)
			}
			return vector
		}
	}
	return plan{newStep: newStep, canFail: slices.ContainsFunc(plans, func(p plan) bool { return p.canFail })}
}

// monotonicIn returns p with the statement that it preserves the order in domain, or everywhere for nil.
func (p plan) monotonicIn(domain *Limits) plan {
	p.isMonotonic, p.domain = true, domain
	return p
}

// instantiate returns a step of p, also if p leaves the vector unchanged.
func (p plan) instantiate() step {
	if p.newStep == nil {
		return func(source column.Vector, _ []uint8) column.Vector { return source }
	}
	return p.newStep()
}

// planValues plans the conversion between types that are neither nullable nor LowCardinality.
func planValues(from, to *column.Type, mode Mode) (plan, bool) {
	switch {
	case from.Equal(to):
		return identity, true
	case from.Kind == column.KindNothing:
		return planDefaults(to), true
	case to.Kind.IsString():
		return planToString(from, to, mode)
	case from.Kind.IsString():
		return planParse(from, to, mode)
	case from.Kind >= column.KindArray || to.Kind >= column.KindArray:
		return planNested(from, to, mode&^DefaultOnFailure)
	case from.Kind == column.KindIPv6 || to.Kind == column.KindIPv6:
		return planAddress(from, to)
	case from.Kind == column.KindUUID || to.Kind == column.KindUUID || to.Kind == column.KindNothing:
		return plan{}, false
	case to.Kind.IsEnum():
		return planToEnum(from, to)
	case to.Kind.IsTemporal():
		return planToTemporal(from, to, mode)
	case mode&inserted != 0 && to.Kind.IsFloat() && !from.Kind.IsFloat() && from.Scale == 0, mode&ExactFloats != 0 && to.Kind.IsFloat() && from.Kind.IsInteger():
		return planExactFloat(from, to), true
	case mode&ExactFloats != 0 && to.Kind == column.KindFloat32 && from.Kind == column.KindFloat64:
		return planChecked(func(value float64) (float32, bool) {
			return float32(value), float64(float32(value)) == value || math.IsNaN(value)
		}), true
	case isScaled(from) || isScaled(to):
		return planDecimal(from, to, mode)
	case to.Kind == column.KindIPv4 && !from.Kind.IsUnsigned() && mode&Lossless == 0:
		return plan{}, false
	}
	return planNumber(from, to, mode), true
}

func planDefaults(t *column.Type) plan {
	return plan{newStep: func() step {
		return func(source column.Vector, _ []uint8) column.Vector {
			result := column.NewVector(t)
			column.AppendDefaults(result, t, source.Len())
			return result
		}
	}}
}
