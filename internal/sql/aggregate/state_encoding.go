package aggregate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// An encoded state is stateMagic, stateVersion and column.AppendSerialized of the state. The empty string, which is the default
// of a column, stands for no rows. Tables store this format: see docs/aggregate-states.md.
const (
	stateMagic   = 0xa5
	stateVersion = 1
)

func encodeStates(states column.Vector) column.Vector {
	encoded := column.NewStrings()
	encoded.Data = make([]byte, 0, states.SizeBytes()+2*states.Len())
	for row := range states.Len() {
		encoded.Data = column.AppendSerialized(append(encoded.Data, stateMagic, stateVersion), states, row)
		encoded.FinishValue()
	}
	return encoded
}

// stateDecoder decodes untrusted states. It reuses its results.
type stateDecoder struct {
	stateType *column.Type
	states    column.Vector
	rows      []uint32
	remaining []byte
}

var errTruncatedState = errors.New("the state ends within a value")

// decodeStates returns the states of those rows of encoded that are not empty, and their indexes.
func (d *stateDecoder) decodeStates(encoded column.StringVector) (states column.Vector, rows []uint32, err error) {
	if d.states == nil {
		d.states = column.NewVector(d.stateType)
	}
	d.states.Truncate(0)
	d.rows = d.rows[:0]
	for row := range encoded.Len() {
		switch value := encoded.Get(row); {
		case len(value) == 0:
			continue
		case len(value) < 2 || value[0] != stateMagic:
			err = errors.New("it lacks the header; the states of ClickHouse have another format")
		case value[1] != stateVersion:
			err = fmt.Errorf("state format version %d, expected %d", value[1], stateVersion)
		default:
			d.remaining = value[2:]
			if err = d.decodeValues(d.states, d.stateType, 1); err == nil && len(d.remaining) > 0 {
				err = fmt.Errorf("%d bytes follow the state", len(d.remaining))
			}
		}
		if err != nil {
			d.states = nil
			return nil, nil, err
		}
		d.rows = append(d.rows, uint32(row))
	}
	return d.states, d.rows, nil
}

// readCount returns a count of items of at least one byte each.
func (d *stateDecoder) readCount() (int, error) {
	count, length := binary.Uvarint(d.remaining)
	if length <= 0 || count > uint64(len(d.remaining)-length) {
		return 0, errTruncatedState
	}
	d.remaining = d.remaining[length:]
	return int(count), nil
}

// decodeValues appends count values of type t to vector.
func (d *stateDecoder) decodeValues(vector column.Vector, t *column.Type, count int) error {
	if fixed, isFixed := vector.(column.FixedWidth); isFixed {
		if count*fixed.Width() > len(d.remaining) {
			return errTruncatedState
		}
		d.remaining = d.remaining[copy(fixed.Extend(count), d.remaining):]
		return checkMembers(vector, t, count)
	}
	for range count {
		if err := d.decodeValue(vector, t); err != nil {
			return err
		}
	}
	return nil
}

func (d *stateDecoder) decodeValue(vector column.Vector, t *column.Type) error {
	switch v := vector.(type) {
	case *column.Strings:
		length, err := d.readCount()
		if expected := map[column.Kind]int{column.KindFixedString: t.Length, column.KindIPv6: 16}[t.Kind]; err == nil && expected != 0 && length != expected && length != 0 {
			return fmt.Errorf("a value of type %s has %d bytes", t, length)
		} else if length == 0 {
			column.AppendDefaults(v, t.Base(), 1)
			return err
		}
		v.Data, d.remaining = append(v.Data, d.remaining[:length]...), d.remaining[length:]
		v.FinishValue()
	case *column.Nullable:
		if len(d.remaining) == 0 || d.remaining[0] > 1 {
			return errors.New("the state lacks a flag for NULL")
		}
		isNull := d.remaining[0] == 1
		if d.remaining = d.remaining[1:]; isNull {
			column.AppendDefaults(v, t, 1)
			return nil
		}
		v.Nulls = append(v.Nulls, 0)
		return d.decodeValues(v.Values, t, 1)
	case *column.Array:
		count, err := d.readCount()
		if err == nil {
			err = d.decodeValues(v.Elements, t.ElementType(), count)
		}
		v.FinishValue()
		return err
	case *column.Tuple:
		for index, field := range v.Fields {
			if err := d.decodeValues(field, t.Elements[index], 1); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkMembers checks the last count values of an enum. The state of an empty group has 0, which need not be a member.
func checkMembers(vector column.Vector, t *column.Type, count int) error {
	for row := vector.Len() - count; row < vector.Len() && t.Kind.IsEnum(); row++ {
		var value int16
		if t.Kind == column.KindEnum8 {
			value = int16(column.GetValues[int8](vector)[row])
		} else {
			value = column.GetValues[int16](vector)[row]
		}
		if value != 0 && !slices.ContainsFunc(t.EnumValues, func(member column.EnumValue) bool { return member.Value == value }) {
			return fmt.Errorf("%d is not a member of %s", value, t)
		}
	}
	return nil
}
