package format

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func encodeSkippedValues(t *testing.T, formatName, input string) string {
	t.Helper()
	var encoded []byte
	reader, err := NewReader(formatName, strings.NewReader(input), ReaderOptions{
		Fields: []column.Field{{Name: "a", Type: column.UInt8}}, SkipUnknownFields: true,
		RecordSkippedValues: func(row []byte) { encoded = append(encoded, row...) },
	})
	require.NoError(t, err)
	_, err = reader.Read()
	require.NoError(t, err)
	if len(encoded) > len(input) {
		t.Errorf("%s: %d encoded bytes for %d bytes of input", formatName, len(encoded), len(input))
	}
	return string(encoded)
}

func TestLongSkippedNameIsNotEncodedForEachRow(t *testing.T) {
	const rowCount = 20
	name, rows := strings.Repeat("u", 2000), strings.Repeat("\n1,x", rowCount)+"\n"
	expected := encodeSkippedValues(t, "CSVWithNames", "a,"+name+rows)
	if encodeSkippedValues(t, "CSVWithNames", "a,"+name+"v"+rows) == expected {
		t.Error("two names have the same encoding")
	}
	for formatName, input := range map[string]string{
		"JSONEachRow":                 strings.Repeat(`{"a":1,"`+name+`":"x"}`, rowCount),
		"JSONCompactEachRowWithNames": `["a","` + name + `"]` + strings.Repeat(`[1,"x"]`, rowCount),
	} {
		if encodeSkippedValues(t, formatName, input) != expected {
			t.Errorf("%s has another encoding than CSVWithNames", formatName)
		}
	}
}

func TestLongSkippedArrayHasShortDistinctEncoding(t *testing.T) {
	encodeArray := func(first, repeated, last string) string {
		return encodeSkippedValues(t, "JSONEachRow", `{"a":1,"v":1,"u":[`+first+strings.Repeat(repeated, maxArrayBytes)+last+`]}`)
	}
	expected := encodeArray("0", ",0", ",0")
	if encodeArray("0", ", 0", ",0") != expected {
		t.Error("white space has changed the encoding")
	}
	if encodeArray("1", ",0", ",0") == expected || encodeArray("0", ",0", ",1") == expected {
		t.Error("two arrays have the same encoding")
	}
}

func TestCopiesOfLongSkippedValueAreReserved(t *testing.T) {
	value := strings.Repeat("x", 1<<20)
	for index, test := range []struct{ formatName, header, row string }{
		{"CSVWithNames", "a,u\n", "1," + value + "\n"},
		{"TSVWithNames", "a\tu\n", "1\t" + value + "\n"},
		{"JSONEachRow", "", `{"a":1,"v":1,"u":"` + value + `"}`},
		{"JSONEachRow", "", `{"a":1,"u":{` + strings.Repeat(`"k":"`+value[:1<<10]+`",`, 1<<10) + `"j":1}}`},
	} {
		for _, limitBytes := range []int{2 * len(value), 3 * len(value)} {
			reservedBytes := 0
			reader, err := NewReader(test.formatName, strings.NewReader(test.header+test.row+test.row), ReaderOptions{
				Fields: []column.Field{{Name: "a", Type: column.UInt8}}, SkipUnknownFields: true, RecordSkippedValues: func([]byte) {},
				Reserve: func(sizeBytes int) error {
					if reservedBytes+sizeBytes > limitBytes {
						return errcode.New(errcode.TooManySimultaneousQueries, "no memory for %d bytes", sizeBytes)
					}
					reservedBytes += sizeBytes
					return nil
				},
			})
			require.NoError(t, err)
			if _, err = reader.Read(); limitBytes > 2*len(value) {
				require.NoError(t, err)
			} else if !errcode.Is(err, errcode.TooManySimultaneousQueries) {
				t.Errorf("case %d: error %v with a limit of %d bytes, expected a retryable refusal", index, err, limitBytes)
			}
		}
	}
}
