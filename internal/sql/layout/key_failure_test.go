package layout

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Each insert into the source of a view computes a key of its target that can fail, so a usual key must not count as one.
func TestCanKeyFail(t *testing.T) {
	for key, expected := range map[string]bool{
		"toYYYYMM(at)": false, "toDate(at)": false, "toStartOfHour(at)": false, "toMonday(at)": false, "toStartOfInterval(at, toIntervalMinute(5))": false,
		"intDiv(id, 1000)": false, "id % 16": false, "cityHash64(text)": false, "lower(text)": false, "intHash32(id)": false,
		"intDiv(1, id)": true, "toUInt32(text)": true,
	} {
		compiled, err := Compile(&schema.Table{PartitionBy: []string{key}, Columns: []schema.Column{
			{ID: 1, Name: "at", Type: column.DateTime}, {ID: 2, Name: "id", Type: column.UInt64}, {ID: 3, Name: "text", Type: column.String},
		}})
		require.NoError(t, err)
		if compiled.CanKeyFail() != expected {
			t.Errorf("%s can fail: %t, expected %t", key, !expected, expected)
		}
	}
}
