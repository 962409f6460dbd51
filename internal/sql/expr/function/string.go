package function

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unicode"

	"golang.org/x/text/cases"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// maximumRepeatedBytes limits the result of repeat and of padding, as in ClickHouse.
const maximumRepeatedBytes = 1_000_000

func listStringFunctions() []definition {
	defineCase := func(name string, first, last byte) definition {
		return definition{name, 1, 1, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			return b.apply(arguments[0].Type, markBounded(newCaseFlip(first, last)), arguments...)
		}}
	}
	return []definition{
		{"length OCTET_LENGTH", 1, 1, caseInsensitive, bindLength},
		{"lengthUTF8 char_length character_length", 1, 1, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			return b.apply(column.UInt64, measureStrings(func(value []byte) uint64 { return uint64(countCodePoints(value)) }), arguments...)
		}},
		{"empty", 1, 1, 0, bindEmpty},
		{"notEmpty", 1, 1, 0, negated(bindEmpty)},
		defineCase("lower lcase", 'A', 'Z'),
		defineCase("upper ucase", 'a', 'z'),
		defineUnicodeCase("lowerUTF8", cases.Lower, unicode.LowerCase),
		defineUnicodeCase("upperUTF8", cases.Upper, unicode.UpperCase),
		{"reverse", 1, 1, caseInsensitive, bindReverse},
		{"concat", 1, variadic, caseInsensitive, bindConcat},
		{"concatWithSeparator concat_ws", 2, variadic, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			var parts []*Node
			for _, argument := range arguments[1:] {
				parts = append(parts, arguments[0], argument)
			}
			return b.concatenate(parts[1:])
		}},
		{"substring substr mid", 2, 3, caseInsensitive, bindSubstring(sliceBytes)},
		{"substringUTF8", 2, 3, 0, bindSubstring(sliceCodePoints)},
		{"left", 2, 2, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			return b.call("substring", arguments[0], b.NewLiteral(1), arguments[1])
		}},
		{"right", 2, 2, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			return b.applyWithCount(arguments, buildWithCount(func(buffer, value []byte, count int64) []byte {
				if count < 0 {
					count += int64(len(value))
				}
				return append(buffer, value[int64(len(value))-max(min(count, int64(len(value))), 0):]...)
			}))
		}},
		defineTrim("trimBoth trim", true, true),
		defineTrim("trimLeft ltrim", true, false),
		defineTrim("trimRight rtrim", false, true),
		definePadding("leftPad lpad", true),
		definePadding("rightPad rpad", false),
		{"repeat", 2, 2, caseInsensitive, bindRepeat},
		defineReplace("replaceOne", 1),
		defineReplace("replaceAll replace", -1),
		{"splitByChar", 2, 2, 0, bindSplit},
		{"splitByString", 2, 2, 0, bindSplit},
	}
}

// defineTransform defines a function from one string to another.
func defineTransform(name string, transform func(buffer, value []byte) []byte) definition {
	return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
		b.requireKinds(column.Kind.IsString, arguments...)
		return b.apply(column.String, transformStrings(transform), arguments...)
	}}
}

func bindLength(b *Builder, arguments []*Node) *Node {
	if hasElements(arguments[0].Type.Kind) {
		return b.apply(column.UInt64, newFixedOperation(func(results []uint64, operands []column.Vector) {
			offsets := operands[0].(*column.Array).Offsets
			for row := range results {
				results[row] = uint64(offsets[row+1] - offsets[row])
			}
		}), arguments...)
	}
	b.requireKinds(column.Kind.IsString, arguments...)
	return b.apply(column.UInt64, newFixedOperation(func(results []uint64, operands []column.Vector) {
		values := readStrings(operands[0])
		for row := range results {
			results[row] = uint64(len(values.get(row)))
		}
	}), arguments...)
}

func bindEmpty(b *Builder, arguments []*Node) *Node {
	switch t := arguments[0].Type; t.Kind {
	case column.KindString, column.KindFixedString, column.KindUUID, column.KindIPv4, column.KindIPv6:
		return b.call("equals", arguments[0], newDefault(t))
	}
	return b.call("equals", bindLength(b, arguments), b.NewLiteral(0))
}

// newCaseFlip changes the case of the ASCII letters from first to last, 8 bytes at a time.
func newCaseFlip(first, last byte) graph.Operation {
	flip := func(word uint64) uint64 {
		low := word & (0x7f * everyByte)
		// The high bit of each byte is set by the first sum from first on, and by the second after last.
		isLetter := (low + uint64(0x80-first)*everyByte) &^ (low + uint64(0x7f-last)*everyByte) &^ word
		return word ^ isLetter&(0x80*everyByte)>>2
	}
	return graph.Operation{NewKernel: func() graph.Kernel {
		result := column.NewStrings()
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			result.Truncate(0)
			result.AppendRange(operands[0], 0, rowCount)
			data := result.Data
			for ; len(data) >= 8; data = data[8:] {
				binary.LittleEndian.PutUint64(data, flip(binary.LittleEndian.Uint64(data)))
			}
			for index, character := range data {
				data[index] = byte(flip(uint64(character)))
			}
			return result, nil
		}
	}}
}

func bindReverse(b *Builder, arguments []*Node) *Node {
	if !arguments[0].Type.Kind.IsString() {
		return b.call("arrayReverse", arguments...)
	}
	return b.apply(arguments[0].Type, transformStrings(func(buffer, value []byte) []byte {
		buffer = append(buffer, value...)
		slices.Reverse(buffer[len(buffer)-len(value):])
		return buffer
	}), arguments...)
}

func bindConcat(b *Builder, arguments []*Node) *Node {
	switch kind := arguments[0].Type.Kind; {
	case len(arguments) == 1:
		return b.convert(arguments[0], column.String)
	case kind < column.KindArray || slices.ContainsFunc(arguments, func(node *Node) bool { return node.Type.Kind != kind }):
		return b.concatenate(arguments)
	}
	return b.call("arrayConcat", arguments...)
}

func (b *Builder) concatenate(parts []*Node) *Node {
	for index, part := range parts {
		if !part.Type.Kind.IsString() {
			parts[index] = b.convert(part, column.String)
		}
	}
	return b.apply(column.String, markBounded(buildStrings(func(operands []column.Vector) rowAppender {
		readers := column.MapSlice(operands, readStrings)
		return func(buffer []byte, row int) []byte {
			for index := range readers {
				buffer = append(buffer, readers[index].get(row)...)
			}
			return buffer
		}
	})), parts...)
}

// getSliceBounds resolves a position, from 1 or from the end if negative, and a count, or if negative the
// number of elements to leave at the end.
func getSliceBounds(length int, position, count int64) (start, end int) {
	const limit = 1 << 40
	first, last := max(min(position, limit), -limit)-1, int64(length)
	if position < 0 {
		first += last + 1
	}
	if count < 0 {
		last += max(count, -limit)
	} else {
		last = min(last, first+min(count, limit))
	}
	if position == 0 || max(first, 0) >= last {
		return 0, 0
	}
	return int(max(first, 0)), int(last)
}

// listSliceOperands returns the Int64 position and count of substring or arraySlice.
func (b *Builder) listSliceOperands(arguments []*Node) []*Node {
	b.requireKinds(column.Kind.IsInteger, arguments[1:]...)
	arguments = append(arguments, b.NewLiteral(math.MaxInt64))
	return []*Node{arguments[0], b.convert(arguments[1], column.Int64), b.convert(arguments[2], column.Int64)}
}

func sliceBytes(value []byte, position, count int64) []byte {
	start, end := getSliceBounds(len(value), position, count)
	return value[start:end]
}

func bindSubstring(slice func(value []byte, position, count int64) []byte) binder {
	operation := buildStrings(func(operands []column.Vector) rowAppender {
		values, positions, counts := readStrings(operands[0]), column.GetValues[int64](operands[1]), column.GetValues[int64](operands[2])
		return func(buffer []byte, row int) []byte {
			return append(buffer, slice(values.get(row), positions[row], counts[row])...)
		}
	})
	return func(b *Builder, arguments []*Node) *Node {
		if arguments[0].Type.Kind.IsEnum() {
			arguments[0] = b.convert(arguments[0], column.String)
		}
		b.requireKinds(column.Kind.IsString, arguments[0])
		return b.apply(column.String, markBounded(operation), b.listSliceOperands(arguments)...)
	}
}

// buildWithCount returns an operation on a string and an Int64.
func buildWithCount(transform func(buffer, value []byte, count int64) []byte) graph.Operation {
	return buildStrings(func(operands []column.Vector) rowAppender {
		values, counts := readStrings(operands[0]), column.GetValues[int64](operands[1])
		return func(buffer []byte, row int) []byte { return transform(buffer, values.get(row), counts[row]) }
	})
}

func (b *Builder) applyWithCount(arguments []*Node, operation graph.Operation) *Node {
	b.requireKinds(column.Kind.IsString, arguments[0])
	b.requireKinds(column.Kind.IsInteger, arguments[1])
	return b.apply(column.String, operation, arguments[0], b.convert(arguments[1], column.Int64))
}

// limitCount returns count as Int64, and fails for a row in which count times factor is too large.
func (b *Builder) limitCount(count, factor *Node) *Node {
	name := b.name
	b.requireKinds(column.Kind.IsInteger, count)
	return b.apply(column.Int64, mapPairsOrFail(func(count, factor int64) (int64, error) {
		if count > maximumRepeatedBytes/max(factor, 1) {
			return 0, errcode.New(errcode.ArgumentOutOfBound, "function %s: the result exceeds %d bytes", name, maximumRepeatedBytes)
		}
		return max(count, 0), nil
	}), b.convert(count, column.Int64), b.convert(factor, column.Int64))
}

func bindRepeat(b *Builder, arguments []*Node) *Node {
	arguments[1] = b.limitCount(arguments[1], b.call("length", arguments[0]))
	operation := buildWithCount(func(buffer, value []byte, count int64) []byte {
		return append(buffer, bytes.Repeat(value, int(count))...)
	})
	return b.applyWithCount(arguments, withEstimate(operation, func(operands []column.Vector) (sizeBytes int) {
		values := readStrings(operands[0])
		for row, count := range column.GetValues[int64](operands[1]) {
			sizeBytes += int(count) * len(values.get(row))
		}
		return sizeBytes
	}))
}

func definePadding(name string, padsLeft bool) definition {
	return definition{name, 2, 3, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
		padding := " "
		if len(arguments) == 3 && b.requireString(arguments[2], "the padding") != "" {
			padding, _ = peekString(arguments[2])
		}
		arguments[1] = b.limitCount(arguments[1], b.NewLiteral(1))
		operation := buildWithCount(func(buffer, value []byte, length int64) []byte {
			value = value[:min(len(value), int(length))]
			if !padsLeft {
				buffer = append(buffer, value...)
			}
			for missing := int(length) - len(value); missing > 0; missing -= len(padding) {
				buffer = append(buffer, padding[:min(missing, len(padding))]...)
			}
			if padsLeft {
				buffer = append(buffer, value...)
			}
			return buffer
		})
		return b.applyWithCount(arguments, withEstimate(operation, func(operands []column.Vector) int {
			return int(sumNumbers(column.GetValues[int64](operands[1])))
		}))
	}}
}

func defineTrim(name string, trimsLeft, trimsRight bool) definition {
	return definition{name, 1, 2, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
		b.requireKinds(func(k column.Kind) bool { return k == column.KindString }, arguments...)
		var isTrimmed [256]bool
		for _, character := range []byte(b.requireString(append(arguments, b.NewLiteral(" "))[1], "the set of characters")) {
			isTrimmed[character] = true
		}
		return b.apply(column.String, markBounded(transformStrings(func(buffer, value []byte) []byte {
			for trimsLeft && len(value) > 0 && isTrimmed[value[0]] {
				value = value[1:]
			}
			for trimsRight && len(value) > 0 && isTrimmed[value[len(value)-1]] {
				value = value[:len(value)-1]
			}
			return append(buffer, value...)
		})), arguments[0])
	}}
}

// defineReplace replaces at most limit occurrences, or all for -1.
func defineReplace(name string, limit int) definition {
	operation := buildStrings(func(operands []column.Vector) rowAppender {
		values, needles, replacements := readStrings(operands[0]), readStrings(operands[1]), readStrings(operands[2])
		return func(buffer []byte, row int) []byte {
			value, needle := values.get(row), needles.get(row)
			for count := 0; count != limit && len(needle) > 0; count++ {
				before, after, found := bytes.Cut(value, needle)
				if !found {
					break
				}
				buffer, value = append(append(buffer, before...), replacements.get(row)...), after
			}
			return append(buffer, value...)
		}
	})
	operation.EstimateBytes = func(operands []column.Vector) int {
		values, needles, replacements := readStrings(operands[0]), readStrings(operands[1]), readStrings(operands[2])
		sizeBytes := column.MeasureExpanded(operands[0], operands[2])
		for row := 0; row < operands[0].Len() && limit < 0 && sizeBytes <= graph.MaximumVectorBytes; row++ {
			if growth := len(replacements.get(row)) - len(needles.get(row)); growth > 0 {
				sizeBytes += growth * bytes.Count(values.get(row), needles.get(row))
			}
		}
		return sizeBytes
	}
	return definition{name, 3, 3, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
		b.requireKinds(column.Kind.IsString, arguments...)
		return b.apply(column.String, operation, arguments...)
	}}
}

func bindSplit(b *Builder, arguments []*Node) *Node {
	separator := []byte(b.requireString(arguments[0], "the separator"))
	return b.splitStrings(arguments[1], func(parts *column.Strings, value []byte) {
		if len(separator) == 0 {
			for index := range value {
				parts.Append(value[index : index+1])
			}
			return
		}
		for part := range bytes.SplitSeq(value, separator) {
			parts.Append(part)
		}
	})
}

// splitStrings returns the Array(String) of the parts that split appends for each row.
func (b *Builder) splitStrings(node *Node, split func(parts *column.Strings, value []byte)) *Node {
	b.requireKinds(column.Kind.IsString, node)
	return b.apply(column.ArrayOf(column.String), newSplitOperation(split), node)
}

func newSplitOperation(split func(parts *column.Strings, value []byte)) graph.Operation {
	operation := graph.Operation{NewKernel: func() graph.Kernel {
		result := column.NewVector(column.ArrayOf(column.String)).(*column.Array)
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			result.Truncate(0)
			values, parts := readStrings(operands[0]), result.Elements.(*column.Strings)
			for row := range rowCount {
				split(parts, values.get(row))
				result.FinishValue()
			}
			return result, nil
		}
	}}
	return withGrowth(operation, 5) // Each byte can become a part with an offset.
}
