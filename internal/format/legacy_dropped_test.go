package format

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// The expectations are the behavior of 9e569eb, whose block IDs cover only the fields that it could parse.
func TestLegacyDroppedTimeIsParsedAsInFormat2(t *testing.T) {
	for _, c := range []struct{ field, value, expected string }{
		{"old Date", "19753.0", "1970-01-01"},
		{"old Date", "19753", "2024-01-31"},
		{"old DateTime64(3)", "20240131120000", "2611-05-21 18:38:40.000"},
		{"old DateTime64(3)", `"202401311200"`, ""},
	} {
		options := makeCaseOptions(t, "id UInt8")
		options.DroppedFields, options.IsLegacyDroppedField = parseFields(t, c.field), func(string) bool { return true }
		reader, err := NewReader("JSONEachRow", strings.NewReader(`{"id":1,"old":`+c.value+"}"), options)
		require.NoError(t, err)
		batch, err := reader.Read()
		require.NoError(t, err)
		var actual string
		if len(batch.Fields) == 2 && (batch.Missing == nil || batch.Missing[1] == nil) {
			actual = string(textvalue.NewFormatter(batch.Fields[1].Type)(nil, batch.Block.Vectors[1], 0))
		}
		if actual != c.expected {
			t.Errorf("%s for %s: %q, expected %q", c.value, c.field, actual, c.expected)
		}
	}
}
