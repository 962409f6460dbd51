// Package dataformat configures the readers and writers of package format from the settings of a statement,
// for both servers.
package dataformat

import (
	"fmt"
	"io"
	"strings"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// Load decodes all of data, which is in the named format, and appends it to insert, which has an admission.
// With needsStrictHeader, data must have a header that satisfies format.ReaderOptions.StrictHeader.
func Load(insert *ingest.Insert, formatName string, data io.Reader, needsStrictHeader bool, session *engine.Session, s *settings.Settings) error {
	if err := checkTimeZone(insert, formatName, s); err != nil {
		return err
	}
	options := makeReaderOptions(insert, s)
	lacksHeader := needsStrictHeader
	options.StrictHeader, options.RecordColumnNames = needsStrictHeader, func() {
		lacksHeader = false
		insert.Input().RecordColumnNames()
	}
	options.EvaluateExpression = newValueEvaluator(insert, session)
	if s.GetTimeZone() != "" {
		options.EvaluateExpression = func(string, *column.Type) (column.Vector, error) {
			return nil, newTimeZoneError("an expression in VALUES")
		}
	}
	data = insert.Input().HashStream(formatName, data, &options)
	reader, err := format.NewReader(formatName, data, options)
	if err != nil {
		return err
	}
	if strings.EqualFold(formatName, "Parquet") {
		insert.RetainInput()
	}
	if err = insert.AppendAll(reader); err == nil && lacksHeader {
		return errcode.New(errcode.IncorrectData, "%s: the input has no header", formatName)
	}
	if err = insert.ExplainInputError(err); lacksHeader {
		return err
	}
	return insert.DeferInputError(err, data)
}

// checkTimeZone refuses text that session_timezone would give other values. Equal input must have one identity in every session.
func checkTimeZone(insert *ingest.Insert, formatName string, s *settings.Settings) error {
	if s.GetTimeZone() == "" || !format.IsText(strings.ToLower(formatName)) {
		return nil
	}
	for _, field := range insert.Fields() {
		if field.Type.UsesDefaultZone() {
			return newTimeZoneError(fmt.Sprintf("text for column %q, whose type names no zone,", field.Name))
		}
	}
	return nil
}

func newTimeZoneError(subject string) error {
	return errcode.New(errcode.NotImplemented, "%s is not supported with session_timezone; set it to '' for the insert, and write an offset such as +09:00 after each time", subject)
}

// AppendBlock checks a block that nativeblock decoded, and appends it to insert.
func AppendBlock(insert *ingest.Insert, fields []column.Field, block *column.Block, precedingRowCount int, s *settings.Settings) error {
	batch, err := format.NewNativeBatch(fields, block, precedingRowCount, makeReaderOptions(insert, s))
	insert.Input().HashBlock(fields, block)
	if err == nil {
		err = insert.Append(batch)
	}
	return insert.ExplainInputError(err)
}

func makeReaderOptions(insert *ingest.Insert, s *settings.Settings) format.ReaderOptions {
	options := ingest.MakeReaderOptions(s)
	options.Fields, options.Reserve, options.IsMaterialized = insert.Fields(), insert.ReserveDecoded, insert.IsMaterialized
	options.DefersRangeCheck, options.DefersTextRangeCheck = insert.DefersRangeCheck, insert.DefersTextRangeCheck
	insert.ConfigureReader(&options)
	return options
}

// newValueEvaluator returns evaluateValue for one insert. Admission counts the text of an insert, so the results of its
// expressions are limited in proportion to that.
func newValueEvaluator(insert *ingest.Insert, session *engine.Session) func(string, *column.Type) (column.Vector, error) {
	const initialLimitBytes, maximumExpansion = 128 << 20, 64
	limitBytes, resultBytes := initialLimitBytes, 0
	return func(text string, t *column.Type) (column.Vector, error) {
		value, err := evaluateValue(insert, text, t, session)
		if err != nil {
			return nil, err
		}
		limitBytes, resultBytes = limitBytes+maximumExpansion*len(text), resultBytes+column.MeasureExpanded(value)
		if resultBytes > limitBytes {
			return nil, errcode.New(errcode.TooManyRowsOrBytes, "the expressions of the insert produce more than %d bytes", limitBytes)
		}
		return value, nil
	}
}

// evaluateValue computes an expression in VALUES, which can refer to query parameters.
func evaluateValue(insert *ingest.Insert, text string, t *column.Type, session *engine.Session) (column.Vector, error) {
	expression, err := sql.ParseExpression(text)
	if err != nil {
		return nil, err
	}
	options := expr.Options{Database: session.Database, User: session.User.Name, HostName: insert.GetHostName(), Constants: map[string]expr.Constant{}}
	options.OnNondeterministic = func() { insert.Input().RecordVolatileValue(session.Parameters) }
	var bindParameters func(e sql.Expression) (sql.Expression, error)
	bindParameters = func(e sql.Expression) (sql.Expression, error) {
		parameter, ok := e.(*sql.Parameter)
		if !ok {
			return sql.MapChildren(e, bindParameters)
		}
		name := sql.FormatExpression(parameter)
		constant, err := plan.EvaluateParameter(parameter, session.Parameters, "")
		options.Constants[name] = constant
		return sql.NewIdentifier(name), err
	}
	if strings.Contains(text, "{") {
		if expression, err = bindParameters(expression); err != nil {
			return nil, err
		}
	}
	return insert.EvaluateValue(expression, t, options)
}

// NewWriter returns a writer of the named format. nativeRevision is the client's protocol revision, or 0.
func NewWriter(formatName string, w io.Writer, s *settings.Settings, nativeRevision int, reserve func(sizeBytes int) error) (format.Writer, error) {
	return format.NewWriter(formatName, w, format.WriterOptions{
		Reserve:            reserve,
		NativeRevision:     nativeRevision,
		CSVDelimiter:       s.FormatCSVDelimiter[0],
		TextStyle:          textvalue.Style(s.DateTimeOutputFormat),
		QuoteDenormals:     s.OutputFormatJSONQuoteDenormals,
		QuoteDecimals:      s.OutputFormatJSONQuoteDecimals,
		Quote64BitIntegers: s.OutputFormatJSONQuote64BitIntegers,
	})
}

// GetCompressionMethod returns the method of the checksummed frames that a server sends.
func GetCompressionMethod(s *settings.Settings) compress.Method {
	switch strings.ToLower(s.NetworkCompressionMethod) {
	case "zstd":
		return compress.ZSTD
	case "none":
		return compress.None
	}
	return compress.LZ4
}
