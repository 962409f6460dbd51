package format

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/mattn/go-runewidth"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

const (
	// A table ends at either size, because its column widths are known only after its last row.
	maxTableRows  = 10_000
	maxTableBytes = 16 << 20
	// maxPaddedWidth keeps one long value from widening every row.
	maxPaddedWidth = 250
)

// terminalWidth does not depend on the locale of the server.
var terminalWidth = &runewidth.Condition{StrictEmojiNeutral: true}

// escapeControls keeps text from breaking a table or sending commands to a terminal.
func escapeControls(text []byte) string {
	if !bytes.ContainsFunc(text, unicode.IsControl) {
		return string(text)
	}
	var result strings.Builder
	for _, character := range string(text) {
		if unicode.IsControl(character) {
			result.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			result.WriteRune(character)
		}
	}
	return result.String()
}

// cellFormatter formats the values of a result for people to read.
type cellFormatter struct {
	style      textvalue.Style
	fields     []column.Field
	names      []string
	formatters []textvalue.Formatter
	rowCount   int // Of formatted rows.
}

func (f *cellFormatter) encodeHeader(_ *writer, fields []column.Field) {
	f.fields = fields
	for _, field := range fields {
		f.names = append(f.names, escapeControls([]byte(field.Name)))
		f.formatters = append(f.formatters, textvalue.WrapNullable(field.Type, "ᴺᵁᴸᴸ", f.style.NewFormatter(field.Type.Base())))
	}
}

func (f *cellFormatter) formatRow(block *column.Block, row int) []string {
	f.rowCount++
	cells := make([]string, len(f.formatters))
	for index, format := range f.formatters {
		cells[index] = escapeControls(format(nil, block.Vectors[index], row))
	}
	return cells
}

// tableRule holds the left corner, the line, the crossing and the right corner of a horizontal rule.
type tableRule [4]string

// prettyEncoder draws tables. The compact style has no rules between the rows.
type prettyEncoder struct {
	cellFormatter
	isCompact bool
	rows      [][]string
	sizeBytes int
	widths    []int
	reserve   func(sizeBytes int) error // Optional.
}

func definePrettyEncoder(isCompact bool) func(WriterOptions) encoder {
	return func(options WriterOptions) encoder {
		return &prettyEncoder{cellFormatter: cellFormatter{style: options.TextStyle}, isCompact: isCompact, reserve: options.Reserve}
	}
}

func (e *prettyEncoder) encodeBlock(output *writer, block *column.Block) {
	for row := range block.RowCount {
		cells := e.formatRow(block, row)
		for _, cell := range cells {
			e.sizeBytes += len(cell) + 16
		}
		if e.reserve != nil {
			if output.err = cmp.Or(output.err, e.reserve(e.sizeBytes)); output.err != nil {
				return
			}
		}
		if e.rows = append(e.rows, cells); len(e.rows) == maxTableRows || e.sizeBytes >= maxTableBytes {
			e.drawTable(output)
		}
	}
}

func (e *prettyEncoder) encodeTotals(output *writer, block *column.Block) {
	e.drawTable(output)
	output.appendText("\nTotals:\n")
	e.rowCount = 0
	e.encodeBlock(output, block)
}

func (e *prettyEncoder) encodeFooter(output *writer, _ Statistics) { e.drawTable(output) }

func (e *prettyEncoder) drawTable(output *writer) {
	if len(e.rows) == 0 {
		return
	}
	e.widths = column.MapSlice(e.names, terminalWidth.StringWidth)
	for _, cells := range e.rows {
		for index, cell := range cells {
			e.widths[index] = max(e.widths[index], min(terminalWidth.StringWidth(cell), maxPaddedWidth))
		}
	}
	numberWidth, blanks := len(strconv.Itoa(e.rowCount)), make([]string, len(e.names))
	margin := strings.Repeat(" ", numberWidth+2)
	if e.isCompact {
		e.drawLine(output, margin, tableRule{"┌", "─", "┬", "┐"}, e.names)
	} else {
		e.drawLine(output, margin, tableRule{"┏", "━", "┳", "┓"}, blanks)
		e.drawLine(output, margin, tableRule{"┃", " ", "┃", "┃"}, e.names)
		e.drawLine(output, margin, tableRule{"┡", "━", "╇", "┩"}, blanks)
	}
	for index, cells := range e.rows {
		if index > 0 && !e.isCompact {
			e.drawLine(output, margin, tableRule{"├", "─", "┼", "┤"}, blanks)
		}
		e.drawLine(output, fmt.Sprintf("%*d. ", numberWidth, e.rowCount-len(e.rows)+index+1), tableRule{"│", " ", "│", "│"}, cells)
	}
	e.drawLine(output, margin, tableRule{"└", "─", "┴", "┘"}, blanks)
	e.rows, e.sizeBytes = e.rows[:0], 0
}

func (e *prettyEncoder) drawLine(output *writer, margin string, rule tableRule, cells []string) {
	output.appendText(margin + rule[0])
	for index, cell := range cells {
		if index > 0 {
			output.appendText(rule[2])
		}
		padding := strings.Repeat(rule[1], max(e.widths[index]-terminalWidth.StringWidth(cell), 0))
		if kind := e.fields[index].Type.Kind; kind > column.KindBool && kind <= column.KindDateTime64 {
			cell, padding = padding, cell
		}
		output.appendText(rule[1] + cell + padding + rule[1])
	}
	output.appendText(rule[3] + "\n")
	output.flushIfFull()
}

// verticalEncoder writes each value on its own line.
type verticalEncoder struct {
	cellFormatter
}

func newVerticalEncoder(options WriterOptions) encoder {
	return &verticalEncoder{cellFormatter{style: options.TextStyle}}
}

func (e *verticalEncoder) encodeBlock(output *writer, block *column.Block) {
	for row := range block.RowCount {
		if e.rowCount > 0 {
			output.appendText("\n")
		}
		cells := e.formatRow(block, row)
		e.drawRow(output, fmt.Sprintf("Row %d:", e.rowCount), cells)
	}
}

func (e *verticalEncoder) encodeTotals(output *writer, block *column.Block) {
	output.appendText("\n\n")
	e.drawRow(output, "Totals:", e.formatRow(block, 0))
}

func (e *verticalEncoder) encodeFooter(*writer, Statistics) {}

func (e *verticalEncoder) drawRow(output *writer, title string, cells []string) {
	widths := column.MapSlice(e.names, terminalWidth.StringWidth)
	maxWidth := slices.Max(append(widths, 0))
	output.appendText(title + "\n" + strings.Repeat("─", len(title)) + "\n")
	for index, cell := range cells {
		output.appendText(e.names[index] + ": " + strings.Repeat(" ", maxWidth-widths[index]) + cell + "\n")
	}
	output.flushIfFull()
}
