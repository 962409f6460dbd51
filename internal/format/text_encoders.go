package format

import (
	"bytes"
	"cmp"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func newValuesEncoder(options WriterOptions) encoder {
	return &rowEncoder{
		layout:       rowLayout{opening: "(", separator: ",", closing: ")"},
		rowSeparator: ",",
		newFormatter: options.TextStyle.NewLiteralFormatter,
	}
}

func defineTSVEncoder(dialect dialect, header headerKind) func(WriterOptions) encoder {
	return func(options WriterOptions) encoder {
		newFormatter := func(t *column.Type) textvalue.Formatter {
			if dialect == dialectEscaped && (t.Kind.IsString() || t.Kind.IsEnum()) {
				return textvalue.WrapNullable(t, `\N`, newStringFormatter(t, appendTSVString))
			}
			return options.TextStyle.NewFormatter(t)
		}
		layout := rowLayout{separator: "\t", closing: "\n"}
		return &rowEncoder{layout: layout, newFormatter: newFormatter, header: header, hasTotals: true}
	}
}

// appendTSVString also escapes a leading byte order mark, which a reader removes from the start of its input.
func appendTSVString(buffer, value []byte) []byte {
	if len(value) >= len(byteOrderMark) && string(value[:len(byteOrderMark)]) == byteOrderMark {
		buffer, value = append(buffer, `\xEF\xBB\xBF`...), value[len(byteOrderMark):]
	}
	return textvalue.AppendEscaped(buffer, value)
}

// newStringFormatter returns a formatter that passes the text of a string or an enum to appendValue.
func newStringFormatter(t *column.Type, appendValue func(buffer, value []byte) []byte) textvalue.Formatter {
	getValue := textvalue.NewStringGetter(t)
	return func(buffer []byte, vector column.Vector, row int) []byte {
		return appendValue(buffer, getValue(vector, row))
	}
}

// newEscapingFormatter returns a formatter that passes the output of format to appendValue. It is not safe
// for concurrent use.
func newEscapingFormatter(format textvalue.Formatter, appendValue func(buffer, value []byte) []byte) textvalue.Formatter {
	var scratch []byte
	return func(buffer []byte, vector column.Vector, row int) []byte {
		scratch = format(scratch[:0], vector, row)
		return appendValue(buffer, scratch)
	}
}

func defineCSVEncoder(header headerKind) func(WriterOptions) encoder {
	return func(options WriterOptions) encoder {
		separator := string([]byte{cmp.Or(options.CSVDelimiter, ',')})
		return &rowEncoder{
			layout:       rowLayout{separator: separator, closing: "\n"},
			newFormatter: func(t *column.Type) textvalue.Formatter { return newCSVFormatter(t, separator, options.TextStyle) },
			header:       header, flattensTuples: true, hasTotals: true,
		}
	}
}

func newCSVFormatter(t *column.Type, separator string, style textvalue.Style) textvalue.Formatter {
	format := style.NewFormatter(t.Base())
	switch {
	case t.Kind.IsString() || t.Kind.IsEnum():
		format = newStringFormatter(t, appendCSVString)
	case textvalue.IsQuoted(t):
		format = textvalue.WrapQuotes('"', format)
	case isFlattened(t):
		format = textvalue.NewFieldsFormatter("", separator, "", column.MapSlice(t.Elements, func(element *column.Type) textvalue.Formatter {
			return newCSVFormatter(element, separator, style)
		}))
	case len(t.Elements) > 0:
		format = newEscapingFormatter(format, appendCSVString)
	}
	return textvalue.WrapNullable(t, `\N`, format)
}

func appendCSVString(buffer, value []byte) []byte {
	buffer = append(buffer, '"')
	for {
		index := bytes.IndexByte(value, '"')
		if index < 0 {
			return append(append(buffer, value...), '"')
		}
		buffer, value = append(append(buffer, value[:index+1]...), '"'), value[index+1:]
	}
}
