package function

import (
	"bytes"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
	"lodestone.example/lodestone.git/internal/sql/expr/jsontext"
)

// A JSON function is a chain of nodes: one validates the document, one follows each element of the path, and the last
// converts the value. The strings between them are of type jsontext.Value. Calls on one document share their first nodes.

// jsonGrowth bounds the bytes of a normalized value for each byte of its source: 1e20 has 21 digits.
const jsonGrowth = 6

var jsonKindType = &column.Type{Kind: column.KindEnum8, EnumValues: []column.EnumValue{
	{Name: "Null", Value: int16(jsontext.Null)}, {Name: "String", Value: int16(jsontext.String)},
	{Name: "Array", Value: int16(jsontext.Array)}, {Name: "Bool", Value: int16(jsontext.Bool)},
	{Name: "Double", Value: int16(jsontext.Double)}, {Name: "Int64", Value: int16(jsontext.Int64)},
	{Name: "UInt64", Value: int16(jsontext.UInt64)}, {Name: "Object", Value: int16(jsontext.Object)},
}}

func listJSONFunctions() []definition {
	isPresent := measureStrings(func(value []byte) uint8 { return column.ToByte(len(value) > 0) })
	isValid := defineJSON("isValidJSON", column.UInt8, isPresent)
	isValid.maximum = 1
	texts, pairs := column.ArrayOf(column.String), column.ArrayOf(column.TupleOf(column.String, column.String))
	return []definition{
		isValid,
		defineJSON("JSONHas", column.UInt8, isPresent),
		defineJSON("JSONLength", column.UInt64, measureStrings(func(value []byte) uint64 { return jsontext.Value(value).CountMembers() })),
		defineJSON("JSONType", jsonKindType, measureStrings(func(value []byte) int8 { return int8(jsontext.Value(value).GetKind()) })),
		defineJSON("JSONExtractBool", column.UInt8, measureStrings(extractJSONFlag)),
		defineJSON("JSONExtractInt", column.Int64, newJSONNumberExtraction(column.Int64)),
		defineJSON("JSONExtractUInt", column.UInt64, newJSONNumberExtraction(column.UInt64)),
		defineJSON("JSONExtractFloat", column.Float64, newJSONNumberExtraction(column.Float64)),
		defineJSON("JSONExtractString", column.String, mapJSONValues(column.String, column.String, appendJSONOrDefault(column.String))),
		defineJSON("JSONExtractRaw", column.String, mapJSONValues(column.String, column.String, appendRawJSON)),
		defineJSON("JSONExtractArrayRaw", texts, mapJSONMembers(texts, column.String, jsontext.Array, func(m jsonMember) {
			appendRawJSON(nil, m.elements, m.value)
		})),
		defineJSON("JSONExtractKeys", texts, mapJSONMembers(texts, column.String, jsontext.Object, func(m jsonMember) {
			m.extractor.Append(m.elements, m.key)
		})),
		defineJSON("JSONExtractKeysAndValuesRaw", pairs, mapJSONMembers(pairs, column.String, jsontext.Object, func(m jsonMember) {
			fields := m.elements.(*column.Tuple).Fields
			m.extractor.Append(fields[0], m.key)
			appendRawJSON(nil, fields[1], m.value)
		})),
		{"JSONKey", 1, variadic, dropsLowCardinality, func(b *Builder, arguments []*Node) *Node {
			if len(arguments) == 1 { // The document has no key, and no member has position 0.
				arguments = append(arguments, b.NewLiteral(0))
			}
			last := len(arguments) - 1
			return b.findJSONMember(b.followJSONPath(arguments[:last]), arguments[last], true)
		}},
		{"JSONExtract", 2, variadic, dropsLowCardinality, func(b *Builder, arguments []*Node) *Node {
			value, t := b.followTypedJSONPath(arguments)
			localized, readsTicks := b.localize(t), b.readsWholeFloatsAsTicks(t)
			appendRow := appendJSONOrDefault(localized)
			return b.apply(t, mapJSONValues(localized, localized, func(extractor *jsontext.Extractor, result column.Vector, value jsontext.Value) {
				extractor.ReadsWholeFloatsAsTicks = readsTicks
				appendRow(extractor, result, value)
			}), value)
		}},
		{"JSONExtractKeysAndValues", 2, variadic, dropsLowCardinality, bindJSONKeysAndValues},
	}
}

func defineJSON(name string, t *column.Type, operation graph.Operation) definition {
	return definition{name, 1, variadic, dropsLowCardinality, func(b *Builder, arguments []*Node) *Node {
		return b.apply(t, operation, b.followJSONPath(arguments))
	}}
}

// followJSONPath returns the value that a document and the keys and positions after it select.
func (b *Builder) followJSONPath(arguments []*Node) *Node {
	if arguments[0].Type.Kind != column.KindString {
		return b.refuseTypes(arguments...)
	}
	value := b.memoize("parse JSON", arguments[:1], func() *Node {
		parse := func(buffer, document []byte) []byte { return append(buffer, jsontext.Parse(document)...) }
		return b.apply(column.String, transformStrings(parse), arguments[0])
	})
	for _, selector := range arguments[1:] {
		value = b.memoize("JSON member", []*Node{value, selector}, func() *Node { return b.findJSONMember(value, selector, false) })
	}
	return value
}

func (b *Builder) findJSONMember(container, selector *Node, returnsKey bool) *Node {
	if kind := selector.Type.Kind; kind != column.KindString && !kind.IsInteger() {
		return b.fail(errcode.IllegalTypeOfArgument, "an element of the path has type %s, expected a String or an integer", selector.Type)
	}
	return b.apply(column.String, buildStrings(func(operands []column.Vector) rowAppender {
		containers := readStrings(operands[0])
		names, isByKey := operands[1].(column.StringVector)
		return func(buffer []byte, row int) []byte {
			var key, value jsontext.Value
			if isByKey {
				key, value = jsontext.Value(containers.get(row)).FindByKey(names.Get(row))
			} else {
				key, value = jsontext.Value(containers.get(row)).FindByPosition(int64(cast.GetInteger(operands[1], row).Low))
			}
			if returnsKey && key != nil {
				return append(buffer, key.Unquote()...)
			} else if returnsKey {
				return buffer
			}
			return append(buffer, value...)
		}
	}), container, selector)
}

// followTypedJSONPath is followJSONPath for arguments that end with the name of a type.
func (b *Builder) followTypedJSONPath(arguments []*Node) (*Node, *column.Type) {
	last := len(arguments) - 1
	t, err := column.ParseType(b.requireString(arguments[last], "the last argument"))
	if err != nil {
		return b.Fail(err), column.String
	}
	isSupported := visitTypes(t, func(part *column.Type) bool {
		return part.Kind != column.KindNothing && (part.Kind != column.KindMap || part.Elements[0].Kind == column.KindString)
	})
	if !isSupported {
		return b.fail(errcode.IllegalTypeOfArgument, "type %s has Nothing, or a Map whose keys are not of type String", t), column.String
	}
	return b.followJSONPath(arguments[:last]), t
}

// mapJSONValues returns an operation with a result of type t. appendRow gets an extractor for extractedType.
func mapJSONValues(t, extractedType *column.Type, appendRow func(*jsontext.Extractor, column.Vector, jsontext.Value)) graph.Operation {
	operation, growth := graph.Operation{}, jsonGrowth
	visitTypes(t, func(part *column.Type) bool {
		if part.Kind == column.KindArray || part.Kind == column.KindMap {
			elementBytes, _ := column.MeasureDefault(part.ElementType())
			growth += elementBytes / 2 // An element has at least 2 bytes of text.
		}
		operation.CanFail = operation.CanFail || part.Kind == column.KindDecimal
		return true
	})
	operation.NewKernel = func() graph.Kernel {
		extractor, result := jsontext.NewExtractor(extractedType), column.NewVector(t)
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			result.Truncate(0)
			extractor.Err = nil
			values := readStrings(operands[0])
			for row := range rowCount {
				appendRow(extractor, result, values.get(row))
			}
			return result, extractor.Err
		}
	}
	if _, isFixedSize := column.MeasureDefault(t); isFixedSize {
		return operation
	}
	return withGrowth(operation, growth)
}

// readsWholeFloatsAsTicks returns jsontext.Extractor.ReadsWholeFloatsAsTicks for an extraction of t.
func (b *Builder) readsWholeFloatsAsTicks(t *column.Type) bool {
	lacksTicks := visitTypes(t, func(part *column.Type) bool { return part.Kind != column.KindDateTime64 || part.Scale == 0 })
	return !lacksTicks && b.omitsCorrection(schema.FunctionVersion5)
}

func appendJSONOrDefault(t *column.Type) func(*jsontext.Extractor, column.Vector, jsontext.Value) {
	return func(extractor *jsontext.Extractor, result column.Vector, value jsontext.Value) {
		if !extractor.Append(result, value) {
			column.AppendDefaults(result, t, 1)
		}
	}
}

// newJSONNumberExtraction differs from appendJSONOrDefault in that true is 0.
func newJSONNumberExtraction(t *column.Type) graph.Operation {
	return mapJSONValues(t, t, func(extractor *jsontext.Extractor, result column.Vector, value jsontext.Value) {
		if value.GetKind() == jsontext.Bool || !extractor.Append(result, value) {
			result.AppendZeros(1)
		}
	})
}

func appendRawJSON(_ *jsontext.Extractor, result column.Vector, value jsontext.Value) {
	texts := result.(*column.Strings)
	texts.Data = value.AppendNormalized(texts.Data)
	texts.FinishValue()
}

// extractJSONFlag returns 1 for true and for an integer other than 0.
func extractJSONFlag(value []byte) uint8 {
	kind := jsontext.Value(value).GetKind()
	return column.ToByte(string(value) == "true" || (kind == jsontext.Int64 || kind == jsontext.UInt64) && len(bytes.Trim(value, "-0")) > 0)
}

// jsonMember is a member of an array or an object, and the elements of the result to which it can be appended.
type jsonMember struct {
	key, value jsontext.Value
	extractor  *jsontext.Extractor
	elements   column.Vector
}

// mapJSONMembers is mapJSONValues for an array result, which is empty unless the value has the given kind.
func mapJSONMembers(t, extractedType *column.Type, kind jsontext.Kind, appendMember func(jsonMember)) graph.Operation {
	return mapJSONValues(t, extractedType, func(extractor *jsontext.Extractor, result column.Vector, container jsontext.Value) {
		array := result.(*column.Array)
		if container.GetKind() == kind {
			for key, value := range container.Members {
				appendMember(jsonMember{key: key, value: value, extractor: extractor, elements: array.Elements})
			}
		}
		array.FinishValue()
	})
}

func bindJSONKeysAndValues(b *Builder, arguments []*Node) *Node {
	object, valueType := b.followTypedJSONPath(arguments)
	t := column.ArrayOf(column.TupleOf(column.String, valueType))
	readsTicks := b.readsWholeFloatsAsTicks(valueType)
	return b.apply(t, mapJSONMembers(t, b.localize(valueType), jsontext.Object, func(m jsonMember) {
		m.extractor.ReadsWholeFloatsAsTicks = readsTicks
		if fields := m.elements.(*column.Tuple).Fields; m.extractor.Append(fields[1], m.value) {
			fields[0].(*column.Strings).Append(m.key.Unquote())
		}
	}), object)
}
