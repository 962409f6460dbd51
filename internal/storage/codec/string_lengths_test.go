package codec_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

func TestPlaceholdersHaveStoredLengths(t *testing.T) {
	// Shared values and literals, which are empty, long, or have bytes that need an escape.
	values := column.ToStrings(generateStrings(20_000, func(row int) string {
		number := []int{row, row % 100}[row%2]
		return strings.Repeat(fmt.Sprintf("/page/%d", number), number%70) + map[int]string{1: "\xff", 3: "\xff\xff\x01", 4: "\x02z"}[number%997]
	}))
	for compression := range codec.Compression(3) {
		var decoder codec.Decoder
		encoded, output := encodeStrings(values, newNodeKey(), compression), &column.Dictionary{Values: column.NewStrings()}
		dictionary, err := decoder.ParseDictionary(encoded.dictionary, column.String)
		require.NoError(t, err)
		for detail, limit := range map[codec.StringDetail]int{codec.StringEmptiness: 1, codec.StringLength: math.MaxInt} {
			for index, rows := range [][]uint32{nil, {69, 0, 8191, 70}, {}} {
				require.NoError(t, decoder.DecodePlaceholders(output, dictionary, encoded.blocks[index], rows, detail))
				expectedRows := encoded.rows[index]
				if rows != nil {
					expectedRows = column.GatherValues(nil, expectedRows, rows)
				}
				actual := column.MapSlice(output.Codes, func(code uint32) int { return len(output.Values.Get(int(code))) })
				expected := column.MapSlice(expectedRows, func(row uint32) int { return min(len(values.Get(int(row))), limit) })
				if !slices.Equal(actual, expected) {
					t.Fatalf("compression %d, detail %d, block %d: lengths %v, expected %v", compression, detail, index, actual, expected)
				}
			}
		}
	}
}
