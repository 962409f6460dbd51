package format

import (
	"bytes"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// separatorUsage holds the first number of each notation in one column, over all batches of an input.
//
// A number such as 12.500 is read with a decimal point. That is wrong in input with decimal commas, which a later row can
// reveal, so the end of the input decides whether it stands.
type separatorUsage [textvalue.NotationCount]*numberExample

type numberExample struct {
	columnName, quotedText string
	row                    int // From 1.
}

func (c *columnBuilder) recordNotation(notation textvalue.Notation, text []byte) {
	if c.separators[notation] == nil && !c.isDropped {
		c.batch.hasDecimalComma = c.batch.hasDecimalComma || notation == textvalue.NotationDecimalComma
		c.separators[notation] = &numberExample{c.field.Name, textvalue.QuoteExcerpt(text), c.batch.precedingRowCount + c.batch.rowCount + 1}
	}
}

// hasUnrecordedNotation reports whether the number text, which a scanner has read, must go to the general parser to be recorded.
func (c *columnBuilder) hasUnrecordedNotation(text []byte) bool {
	if textvalue.HasAmbiguousPoint(text) {
		return c.separators[textvalue.NotationAmbiguous] == nil
	}
	return c.separators[textvalue.NotationDecimalPoint] == nil && bytes.IndexByte(text, '.') >= 0
}

// checkSeparators refuses an ambiguous number if its column has a decimal comma. Other columns count unless it has a decimal point.
func (r *rowReader) checkSeparators() error {
	columns := r.builder.columns
	commaIndex := slices.IndexFunc(columns, func(c columnBuilder) bool { return c.separators[textvalue.NotationDecimalComma] != nil })
	for index := 0; index < len(columns) && commaIndex >= 0; index++ {
		usage := &columns[index].separators
		ambiguous, comma := usage[textvalue.NotationAmbiguous], usage[textvalue.NotationDecimalComma]
		if comma == nil && usage[textvalue.NotationDecimalPoint] == nil {
			comma = columns[commaIndex].separators[textvalue.NotationDecimalComma]
		}
		if ambiguous != nil && comma != nil {
			return errcode.New(errcode.IncorrectData, "%s: row %d, column %s: %w", r.formatName, ambiguous.row, ambiguous.columnName,
				fmt.Errorf("the separator of %s is ambiguous, because %s in row %d, column %s is in the notation with a decimal comma; "+
					"write the numbers without thousands separators, and with one decimal separator", ambiguous.quotedText, comma.quotedText, comma.row, comma.columnName))
		}
	}
	return nil
}
