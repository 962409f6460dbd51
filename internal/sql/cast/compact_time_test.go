package cast

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestInsertedDigitsOfDateAreNoUnixTime(t *testing.T) {
	milliseconds := &column.Type{Kind: column.KindDateTime64, Scale: 3}
	for _, types := range [][2]*column.Type{
		{column.Int64, column.DateTime}, {column.Float64, column.DateTime}, {column.UInt32, milliseconds}, {column.Float64, milliseconds},
		{column.DecimalOf(18, 0), milliseconds}, {column.DecimalOf(38, 2), milliseconds},
	} {
		for number, expectsError := range map[int64]bool{20270304: true, 99991231: true, 20271304: false, 1800000000: false} {
			source, err := ConvertInserted(column.NewFixed(number), column.Int64, types[0])
			require.NoError(t, err)
			if _, err := ConvertInserted(source, types[0], types[1]); (err != nil) != expectsError {
				t.Errorf("%d from %s to %s: error %v, but expectsError is %t", number, types[0], types[1], err, expectsError)
			}
		}
	}
}
