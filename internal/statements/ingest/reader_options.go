package ingest

import (
	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// dateOrders maps the values of date_time_input_format that select an order.
var dateOrders = map[string]textvalue.DateOrder{
	"best_effort_us":        textvalue.DateOrderMonthFirst,
	"best_effort_day_first": textvalue.DateOrderDayFirst,
}

var headerDetections = map[string]format.HeaderDetection{
	"auto": format.DetectEvidentHeader, "0": format.DetectNoHeader, "1": format.DetectExactHeader,
}

// MakeReaderOptions returns those options of a reader that settings determine.
func MakeReaderOptions(s *settings.Settings) format.ReaderOptions {
	return format.ReaderOptions{
		SkipUnknownFields:  s.InputFormatSkipUnknownFields,
		SkipFirstCSVLines:  s.InputFormatCSVSkipFirstLines,
		SkipFirstTSVLines:  s.InputFormatTSVSkipFirstLines,
		DateOrder:          dateOrders[s.DateTimeInputFormat],
		CSVHeaderDetection: headerDetections[s.InputFormatCSVDetectHeader],
		TSVHeaderDetection: headerDetections[s.InputFormatTSVDetectHeader],
		SkipNestedObjects:  !s.InputFormatImportNestedJSON,
		RejectNulls:        !s.InputFormatNullAsDefault,
		CSVDelimiter:       s.FormatCSVDelimiter[0],
	}
}
