package jsontext

import "lodestone.example/lodestone.git/internal/foundation/column"

// Extractor converts values to one SQL type. It is not safe for concurrent use.
type Extractor struct {
	// Append appends value to destination. If the type cannot represent value, it appends nothing and returns false.
	Append appender
	// Err is set by Append for a number that overflows a Decimal.
	Err error
	// ReadsWholeFloatsAsTicks gives 90.0 as a DateTime64 the value of function version 4, which is that of the integer 90.
	ReadsWholeFloatsAsTicks bool
}

type appender = func(destination column.Vector, value Value) bool

// NewExtractor returns the extractor for t, in which every Map has keys of type String.
func NewExtractor(t *column.Type) *Extractor {
	e := &Extractor{}
	e.Append = e.newAppender(t)
	return e
}

func (e *Extractor) newAppender(t *column.Type) appender {
	appendValue := e.newValueAppender(t.Base())
	if !t.Nullable {
		return func(destination column.Vector, value Value) bool {
			return value.GetKind() != Null && appendValue(destination, value)
		}
	}
	return func(destination column.Vector, value Value) bool {
		switch nullable := destination.(*column.Nullable); {
		case value.GetKind() == Null:
			column.AppendDefaults(destination, t, 1)
		case appendValue(nullable.Values, value):
			nullable.Nulls = append(nullable.Nulls, 0)
		default:
			return false
		}
		return true
	}
}

// newDefaultingAppender returns an appender that appends the default of t whenever it returns false.
func (e *Extractor) newDefaultingAppender(t *column.Type) appender {
	appendValue := e.newAppender(t)
	return func(destination column.Vector, value Value) bool {
		isValid := appendValue(destination, value)
		if !isValid {
			column.AppendDefaults(destination, t, 1)
		}
		return isValid
	}
}

// newValueAppender returns the appender of values other than null, for a type that is not Nullable.
func (e *Extractor) newValueAppender(t *column.Type) appender {
	switch kind := t.Kind; {
	case kind == column.KindArray:
		return e.newArrayAppender(t)
	case kind == column.KindMap:
		return e.newMapAppender(t)
	case kind == column.KindTuple:
		return e.newTupleAppender(t)
	case kind == column.KindDecimal:
		return e.newDecimalAppender(t)
	case kind == column.KindFloat32:
		return appendFloat[float32]
	case kind == column.KindFloat64:
		return appendFloat[float64]
	case kind.IsInteger():
		return newIntegerAppender(t)
	case kind.IsString():
		return newStringAppender(t)
	}
	return e.newParsingAppender(t)
}

// newArrayAppender returns an appender that refuses an array with elements of which none is valid.
func (e *Extractor) newArrayAppender(t *column.Type) appender {
	appendElement := e.newDefaultingAppender(t.Elements[0])
	return func(destination column.Vector, value Value) bool {
		if value.GetKind() != Array {
			return false
		}
		array, hasValidElement := destination.(*column.Array), false
		start := array.Elements.Len()
		for _, element := range value.Members {
			hasValidElement = appendElement(array.Elements, element) || hasValidElement
		}
		if !hasValidElement && array.Elements.Len() > start {
			array.Elements.Truncate(start)
			return false
		}
		array.FinishValue()
		return true
	}
}

func (e *Extractor) newMapAppender(t *column.Type) appender {
	appendKey, appendValue := e.newAppender(t.Elements[0]), e.newDefaultingAppender(t.Elements[1])
	return func(destination column.Vector, value Value) bool {
		if value.GetKind() != Object {
			return false
		}
		entries := destination.(*column.Array)
		fields := entries.Elements.(*column.Tuple).Fields
		for key, member := range value.Members {
			appendKey(fields[0], key)
			appendValue(fields[1], member)
		}
		entries.FinishValue()
		return true
	}
}

// newTupleAppender matches named fields with the keys of an object, and otherwise fields with members by position.
func (e *Extractor) newTupleAppender(t *column.Type) appender {
	appenders, fieldIndexes := column.MapSlice(t.Elements, e.newAppender), map[string]int{}
	for index, name := range t.FieldNames {
		fieldIndexes[name] = index
	}
	return func(destination column.Vector, value Value) bool {
		fields, row, memberCount, hasValidField := destination.(*column.Tuple).Fields, destination.Len(), 0, false
		for key, member := range value.Members {
			index, isField := memberCount, memberCount < len(fields)
			if key != nil && t.FieldNames != nil {
				index, isField = fieldIndexes[string(key.Unquote())]
			}
			if isField && fields[index].Len() == row && appenders[index](fields[index], member) {
				hasValidField = true
			}
			memberCount++
		}
		for index := 0; index < len(fields) && hasValidField; index++ {
			column.AppendDefaults(fields[index], t.Elements[index], row+1-fields[index].Len())
		}
		return hasValidField
	}
}
