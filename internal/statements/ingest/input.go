package ingest

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// rowFraming says how strictly a format without names fixes the number of values in a row.
type rowFraming uint8

const (
	exactFraming     rowFraming = iota
	separatorFraming            // An empty last value can pass as a trailing separator.
	noFraming                   // Rows have no delimiter.
)

// inputState describes the input of an insert as the client sent it.
type inputState struct {
	hasher *streamHasher // Of the bytes. Nil if they are not hashed.
	// description has everything else that decides the values, besides the table.
	description string
	framing     rowFraming
	hasNames    bool
	isText      bool
	// hasExpression says that equal bytes can have other values, through a parameter or a call such as now().
	hasExpression bool
	// hasVolatileValue says that an expression can have another value in each attempt, even with equal parameters.
	hasVolatileValue bool
	parameters       map[string]string // Set with hasVolatileValue.
	// canBeBlockID says that the bytes replace the values in the block ID if a field is skipped without skippedValues.
	canBeBlockID   bool
	skippedValues  hash.Hash           // Of the results of format.ReaderOptions.RecordSkippedValues. Nil while there is none.
	skippedColumns skippedColumnHasher // Replaces skippedValues for binary input.
	deferredError  error               // See DeferInputError.
}

// HashInput returns the reader from which to decode data with options, which it modifies. The hash of the bytes identifies
// a retry whose values a change of the columns has changed.
func (i *Insert) HashInput(formatName string, data io.Reader, options *format.ReaderOptions) io.Reader {
	input, name := &i.input, strings.ToLower(formatName)
	input.isText = format.IsText(name)
	switch {
	case strings.HasPrefix(name, "rowbinary"):
		input.framing = noFraming
	case name != "values" && !strings.HasPrefix(name, "json"):
		input.framing = separatorFraming
	}
	if i.identityKind == randomIdentity {
		return data
	}
	if i.identityKind == contentIdentity {
		options.RecordSkippedValues = input.addSkippedValues
	}
	evaluateExpression := options.EvaluateExpression
	options.EvaluateExpression = func(text string, t *column.Type) (column.Vector, error) {
		input.hasExpression = true
		return evaluateExpression(text, t)
	}
	input.hasher, input.canBeBlockID = newStreamHasher(), i.options.Columns == nil
	input.description = fmt.Sprintf("%s %q %d %d %d %d %d", name, i.options.Columns,
		options.CSVDelimiter, options.SkipFirstCSVLines, options.SkipFirstTSVLines, options.CSVHeaderDetection, options.TSVHeaderDetection)
	// These options can change the values of an added column alone.
	_, _ = fmt.Fprintf(input.hasher, "%d %t%s\n", options.DateOrder, options.SkipNestedObjects, i.describeSuppliedKinds()) // A hasher never fails.
	return io.TeeReader(data, input.hasher)
}

func (s *inputState) addSkippedValues(encoded []byte) {
	if s.skippedValues == nil {
		s.skippedValues = sha256.New()
	}
	s.skippedValues.Write(encoded)
}

// HashBlock is HashInput for a block of the native protocol.
func (i *Insert) HashBlock(fields []column.Field, block *column.Block) {
	if i.identityKind == randomIdentity || i.options.Columns != nil {
		return
	}
	if i.input.hasher == nil {
		i.input.hasher, i.input.description = newStreamHasher(), i.describeSuppliedKinds()
	}
	_, _ = i.input.hasher.Write(nativeblock.Append(nil, fields, block, nativeblock.Options{})) // A hasher never fails.
}

// describeSuppliedKinds returns the part of the hashed text that says whether the field of a MATERIALIZED column is stored.
func (i *Insert) describeSuppliedKinds() string {
	if i.options.AllowsMaterialized {
		return " materialized"
	}
	return ""
}

// RecordColumnNames records that the input names its columns.
func (i *Insert) RecordColumnNames() { i.input.hasNames = true }

// RecordVolatileValue records that the input calls a function such as now(). parameters are those of the statement.
func (i *Insert) RecordVolatileValue(parameters map[string]string) {
	i.input.hasVolatileValue, i.input.parameters = true, parameters
}

// isPositional reports whether only the order of the table's columns assigns the values to them.
func (i *Insert) isPositional() bool { return i.options.Columns == nil && !i.input.hasNames }

// canMisalignRetry reports whether an earlier definition can have assigned a value of the input to another column. With
// delimited rows it cannot if columns were only appended, or only dropped from the end.
func (i *Insert) canMisalignRetry() bool {
	deduplication := &i.table.Deduplication
	if !i.isPositional() || i.input.framing == noFraming || deduplication.FirstAddedColumnID != 0 && len(deduplication.DroppedColumns) > 0 {
		return i.isPositional()
	}
	var lastID schema.ColumnID
	for _, c := range i.table.Columns {
		if !i.canSupply(c) {
			continue
		}
		if c.ID < lastID {
			return true
		}
		lastID = c.ID
	}
	return slices.ContainsFunc(deduplication.DroppedColumns, func(c schema.Column) bool { return c.ID < lastID })
}

// computeHash returns zero unless equal hashes mean equal values under one definition. The result is stored.
func (s *inputState) computeHash() schema.ContentHash {
	if s.hasher == nil || s.hasExpression {
		return schema.ContentHash{}
	}
	return combineHashes(xxh3.HashString128("input:"+s.description).Bytes(), s.hasher.fast.Sum128().Bytes())
}

// computeTextHash identifies input with hasVolatileValue by its text and parameters. The result is stored.
func (s *inputState) computeTextHash() schema.ContentHash {
	return combineHashes(xxh3.HashString128(fmt.Sprintf("text:%s %q", s.description, s.parameters)).Bytes(), s.hasher.fast.Sum128().Bytes())
}

// RecognizesRepeats reports whether a token or the values identify the insert.
func (i *Insert) RecognizesRepeats() bool { return i.identityKind != randomIdentity }
