package format

import (
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// jsonStyle selects how values are written as JSON.
type jsonStyle struct {
	WriterOptions
	replacesInvalidUTF8 bool
	// indent is that of the line on which the value starts. If it is empty, objects stay on one line.
	indent string
}

// jsonEscapes holds the letter that follows the backslash, or 1 for a byte that starts a multibyte character.
var jsonEscapes = func() (escapes [256]byte) {
	for character := range ' ' {
		escapes[character] = 'u'
	}
	for character := utf8.RuneSelf; character < len(escapes); character++ {
		escapes[character] = 1
	}
	escapes['\b'], escapes['\f'], escapes['\n'], escapes['\r'], escapes['\t'] = 'b', 'f', 'n', 'r', 't'
	escapes['"'], escapes['\\'], escapes['/'] = '"', '\\', '/'
	return escapes
}()

func (s jsonStyle) appendString(buffer, value []byte) []byte {
	buffer = append(buffer, '"')
	start, invalidEnd := 0, -1
	for index := 0; index < len(value); {
		letter := jsonEscapes[value[index]]
		if letter == 0 {
			index++
			continue
		}
		character, size := utf8.DecodeRune(value[index:])
		switch {
		case letter == 'u' || character == '\u2028' || character == '\u2029':
			buffer = fmt.Appendf(append(buffer, value[start:index]...), `\u%04X`, character)
		case letter != 1:
			buffer = append(append(buffer, value[start:index]...), '\\', letter)
		case size == 1 && s.replacesInvalidUTF8:
			if invalidEnd != index { // A run of invalid bytes gets one replacement character.
				buffer = utf8.AppendRune(append(buffer, value[start:index]...), utf8.RuneError)
			}
			invalidEnd = index + 1
		default:
			index += size
			continue
		}
		index += size
		start = index
	}
	return append(append(buffer, value[start:]...), '"')
}

func (s jsonStyle) quote(text string) string { return string(s.appendString(nil, []byte(text))) }

func (s jsonStyle) newFormatter(t *column.Type) textvalue.Formatter {
	format := s.TextStyle.NewFormatter(t.Base())
	switch kind := t.Kind; {
	case kind.IsString() || kind.IsEnum():
		format = newStringFormatter(t, s.appendString)
	case textvalue.IsQuoted(t), kind == column.KindDecimal && s.QuoteDecimals,
		(kind == column.KindInt64 || kind == column.KindUInt64) && s.Quote64BitIntegers:
		format = textvalue.WrapQuotes('"', format)
	case kind == column.KindFloat32:
		format = newJSONFloatFormatter[float32](format, s.QuoteDenormals)
	case kind == column.KindFloat64:
		format = newJSONFloatFormatter[float64](format, s.QuoteDenormals)
	case kind == column.KindArray:
		format = s.newArrayFormatter(t)
	case kind == column.KindMap:
		format = s.newMapFormatter(t)
	case kind == column.KindTuple:
		format = s.newTupleFormatter(t)
	}
	return textvalue.WrapNullable(t, "null", format)
}

func newJSONFloatFormatter[T float32 | float64](format textvalue.Formatter, quotesDenormals bool) textvalue.Formatter {
	formatQuoted := textvalue.WrapQuotes('"', format)
	return func(buffer []byte, vector column.Vector, row int) []byte {
		switch value := float64(vector.(*column.Fixed[T]).Values[row]); {
		case !math.IsNaN(value) && !math.IsInf(value, 0):
			return format(buffer, vector, row)
		case quotesDenormals:
			return formatQuoted(buffer, vector, row)
		}
		return append(buffer, "null"...)
	}
}

// getInnerStyle returns the style of the members of an object, and the white space before each member,
// before the closing brace and after a colon.
func (s jsonStyle) getInnerStyle() (inner jsonStyle, beforeMember, beforeClosing, afterColon string) {
	if inner = s; s.indent == "" {
		return inner, "", "", ""
	}
	inner.indent += "\t"
	return inner, "\n" + inner.indent, "\n" + s.indent, " "
}

func (s jsonStyle) newArrayFormatter(t *column.Type) textvalue.Formatter {
	if len(t.Elements[0].Elements) == 0 {
		s.indent = "" // Scalars stay on one line.
	}
	inner, beforeMember, beforeClosing, _ := s.getInnerStyle()
	formatElement := inner.newFormatter(t.Elements[0])
	return newIndentedListFormatter('[', ']', beforeClosing, func(buffer []byte, vector column.Vector, row int) []byte {
		return formatElement(append(buffer, beforeMember...), vector, row)
	})
}

func (s jsonStyle) newMapFormatter(t *column.Type) textvalue.Formatter {
	inner, beforeMember, beforeClosing, afterColon := s.getInnerStyle()
	formatEntry := textvalue.NewFieldsFormatter(beforeMember, ":"+afterColon, "", []textvalue.Formatter{
		newEscapingFormatter(s.TextStyle.NewFormatter(t.Elements[0]), s.appendString), inner.newFormatter(t.Elements[1]),
	})
	return newIndentedListFormatter('{', '}', beforeClosing, formatEntry)
}

// newIndentedListFormatter writes beforeClosing after the last element of a list that is not empty.
func newIndentedListFormatter(opening, closing byte, beforeClosing string, formatElement textvalue.Formatter) textvalue.Formatter {
	formatList := textvalue.NewListFormatter(opening, closing, formatElement)
	return func(buffer []byte, vector column.Vector, row int) []byte {
		if buffer = formatList(buffer, vector, row); buffer[len(buffer)-2] == opening {
			return buffer
		}
		return append(append(buffer[:len(buffer)-1], beforeClosing...), closing)
	}
}

func (s jsonStyle) newTupleFormatter(t *column.Type) textvalue.Formatter {
	inner, beforeMember, beforeClosing, afterColon := s.getInnerStyle()
	if t.FieldNames == nil {
		return textvalue.NewFieldsFormatter("["+beforeMember, ","+beforeMember, beforeClosing+"]", column.MapSlice(t.Elements, inner.newFormatter))
	}
	layout := rowLayout{"{" + beforeMember, "," + beforeMember, beforeClosing + "}", func(name string) string {
		return s.quote(name) + ":" + afterColon
	}}
	formatter := layout.bind(listTupleFields("", t), inner.newFormatter)
	return func(buffer []byte, vector column.Vector, row int) []byte {
		return formatter.appendRow(buffer, &column.Block{Vectors: vector.(*column.Tuple).Fields}, row)
	}
}

func newJSONEachRowEncoder(options WriterOptions) encoder {
	style := jsonStyle{WriterOptions: options}
	layout := rowLayout{"{", ",", "}\n", func(name string) string { return style.quote(name) + ":" }}
	return &rowEncoder{layout: layout, newFormatter: style.newFormatter}
}

func defineJSONCompactEncoder(header headerKind) func(WriterOptions) encoder {
	return func(options WriterOptions) encoder {
		layout := rowLayout{opening: "[", separator: ", ", closing: "]\n"}
		return &rowEncoder{layout: layout, newFormatter: jsonStyle{WriterOptions: options}.newFormatter, header: header}
	}
}

// jsonDocumentEncoder writes JSON and JSONCompact.
type jsonDocumentEncoder struct {
	rowEncoder
	style        jsonStyle
	totalsLayout rowLayout
	fields       []column.Field
	totals       []byte
}

func defineJSONDocumentEncoder(isCompact bool) func(WriterOptions) encoder {
	return func(options WriterOptions) encoder {
		style := jsonStyle{WriterOptions: options, replacesInvalidUTF8: true}
		e := &jsonDocumentEncoder{style: style, rowEncoder: rowEncoder{rowSeparator: ",\n"}}
		if isCompact {
			e.layout = rowLayout{opening: "\t\t[", separator: ", ", closing: "]"}
			e.totalsLayout = rowLayout{opening: " [", separator: ", ", closing: "]"}
		} else {
			getLabel := func(name string) string { return e.style.quote(name) + ": " }
			e.layout = rowLayout{"\t\t{\n\t\t\t", ",\n\t\t\t", "\n\t\t}", getLabel}
			e.totalsLayout = rowLayout{"\n\t{\n\t\t", ",\n\t\t", "\n\t}", getLabel}
			style.indent = "\t\t\t"
		}
		e.newFormatter = style.newFormatter
		return e
	}
}

func (e *jsonDocumentEncoder) encodeHeader(output *writer, fields []column.Field) {
	e.fields = fields
	e.rowEncoder.encodeHeader(output, fields)
	descriptions := column.MapSlice(fields, func(field column.Field) string {
		return fmt.Sprintf("\t\t{\n\t\t\t\"name\": %s,\n\t\t\t\"type\": %s\n\t\t}", e.style.quote(field.Name), e.style.quote(field.Type.String()))
	})
	output.appendText("{\n\t\"meta\":\n\t[\n" + strings.Join(descriptions, ",\n") + "\n\t],\n\n\t\"data\":\n\t[\n")
}

func (e *jsonDocumentEncoder) encodeTotals(_ *writer, block *column.Block) {
	formatter := e.totalsLayout.bind(e.fields, e.style.newFormatter)
	e.totals = formatter.appendRow([]byte(",\n\n\t\"totals\":"), block, 0)
}

func (e *jsonDocumentEncoder) encodeFooter(output *writer, statistics Statistics) {
	output.buffer = fmt.Appendf(output.buffer, "\n\t]%s,\n\n\t\"rows\": %d", e.totals, e.rowCount)
	if statistics.RowsBeforeLimit != nil {
		output.buffer = fmt.Appendf(output.buffer, ",\n\n\t\"rows_before_limit_at_least\": %d", *statistics.RowsBeforeLimit)
	}
	output.buffer = fmt.Appendf(output.buffer,
		",\n\n\t\"statistics\":\n\t{\n\t\t\"elapsed\": %s,\n\t\t\"rows_read\": %d,\n\t\t\"bytes_read\": %d\n\t}\n}\n",
		textvalue.AppendFloat(nil, statistics.Elapsed.Seconds(), 64), statistics.ReadRows, statistics.ReadBytes)
}
