package format

import (
	"errors"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The last element is invalid, so the refusal is the error only if it precedes the end of the row.
func TestElementsAreReservedBeforeTheirRowEnds(t *testing.T) {
	const limitBytes = 256 << 10
	elements, entries := strings.Repeat("1,", 30_000), strings.Repeat(`"":1,`, 24_000)
	for _, c := range []struct{ format, fields, input string }{
		{"CSV", "a Array(Decimal128(2))", `"[` + elements + `x]"`},
		{"TSV", "a Array(Array(Decimal128(2)))", "[" + strings.Repeat("[1],", 30_000) + "x]"},
		{"JSONEachRow", "a Array(Decimal128(2))", `{"a":[` + elements + `"x"]}`},
		{"JSONEachRow", "a Map(String, Decimal128(2))", `{"a":{` + entries + `"":"x"}}`},
	} {
		options, reservedBytes, refusal := makeCaseOptions(t, c.fields), 0, errors.New("the memory limit is reached")
		options.Reserve = func(sizeBytes int) error {
			if reservedBytes += sizeBytes; reservedBytes > limitBytes {
				return refusal
			}
			return nil
		}
		reader, err := NewReader(c.format, strings.NewReader(c.input), options)
		require.NoError(t, err)
		if _, err := reader.Read(); !errors.Is(err, refusal) {
			t.Errorf("%s into %s: error %v, expected the refusal", c.format, c.fields, err)
		}
	}
}
