package format

import (
	"io"
	"strings"
)

// headerKind says which rows precede the data.
type headerKind uint8

const (
	noHeader headerKind = iota
	withNames
	withNamesAndTypes
)

var headerSuffixes = [...]string{"", "WithNames", "WithNamesAndTypes"}

type definition struct {
	name        string
	contentType string
	newReader   func(source io.Reader, options ReaderOptions) Reader // Nil for an output format.
	newEncoder  func(options WriterOptions) encoder                  // Nil for an input format.
}

const (
	contentTypeBinary    = "application/octet-stream"
	contentTypeText      = "text/plain; charset=UTF-8"
	contentTypeTSV       = "text/tab-separated-values; charset=UTF-8"
	contentTypeJSON      = "application/json; charset=UTF-8"
	contentTypeJSONLines = "application/x-ndjson; charset=UTF-8"
)

var (
	definitions       = listDefinitions()
	definitionsByName = indexDefinitions(definitions)
)

func indexDefinitions(definitions []definition) map[string]definition {
	result := make(map[string]definition, len(definitions))
	for _, definition := range definitions {
		result[strings.ToLower(definition.name)] = definition
	}
	return result
}

func listDefinitions() []definition {
	result := []definition{
		{"Native", contentTypeBinary, newNativeReader, newNativeEncoder},
		{"RowBinaryWithDefaults", contentTypeBinary, defineRowBinaryReader(noHeader, true), nil},
		{"JSON", contentTypeJSON, defineJSONReader(jsonObjectRows, noHeader, true), defineJSONDocumentEncoder(false)},
		{"JSONCompact", contentTypeJSON, defineJSONReader(jsonArrayRows, noHeader, true), defineJSONDocumentEncoder(true)},
		{"Values", contentTypeText, newValuesReader, newValuesEncoder},
		{"Parquet", contentTypeBinary, newParquetReader, newParquetEncoder},
		{"Vertical", contentTypeText, nil, newVerticalEncoder},
		{"Null", contentTypeText, nil, newNullEncoder},
	}
	for _, suffix := range []string{"", "NoEscapes", "MonoBlock", "NoEscapesMonoBlock"} {
		result = append(result,
			definition{"Pretty" + suffix, contentTypeText, nil, definePrettyEncoder(false)},
			definition{"PrettyCompact" + suffix, contentTypeText, nil, definePrettyEncoder(true)},
		)
	}
	for _, name := range []string{"JSONEachRow", "JSONLines", "NDJSON", "JSONL"} {
		result = append(result, definition{name, contentTypeJSONLines, defineJSONReader(jsonObjectRows, noHeader, false), newJSONEachRowEncoder})
	}
	for index, suffix := range headerSuffixes {
		header := headerKind(index)
		contentTypeCSV := "text/csv; charset=UTF-8; header=present"
		if header == noHeader {
			contentTypeCSV = "text/csv; charset=UTF-8; header=absent"
		}
		result = append(result,
			definition{"RowBinary" + suffix, contentTypeBinary, defineRowBinaryReader(header, false), defineRowBinaryEncoder(header)},
			definition{"CSV" + suffix, contentTypeCSV, defineCSVReader(header), defineCSVEncoder(header)},
			definition{"JSONCompactEachRow" + suffix, contentTypeText, defineJSONReader(jsonArrayRows, header, false), defineJSONCompactEncoder(header)},
		)
		for _, name := range []string{"TabSeparated", "TSV"} {
			result = append(result,
				definition{name + suffix, contentTypeTSV, defineDelimitedReader(dialectEscaped, header), defineTSVEncoder(dialectEscaped, header)},
				definition{name + "Raw" + suffix, contentTypeTSV, defineDelimitedReader(dialectRaw, header), defineTSVEncoder(dialectRaw, header)},
			)
		}
	}
	return result
}
