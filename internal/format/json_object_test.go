package format

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/simd/simdtest"
)

// FuzzScanMembers decodes a row twice after a plain one, so that its keys are predicted. Its vectors start with capacity bytes.
func FuzzScanMembers(f *testing.F) {
	const rowFormat = `{"a":%s,"s":%s,"b":%s,"a_name_of_32_bytes_in_prefix":%s,"n":%s}`
	for index, value := range []string{
		"0", "007", "255", "256", "-1", "1.5", "1e3", "12x", "12 ", `"12"`, `"12`, `"12"3`, `""`, "null", "true", "1234567890123456", "12345678901234567",
		"9223372036854775807", "9223372036854775808", "18446744073709551615", "18446744073709551616", "99999999999999999999", "000000000000000000001",
		`"a\/b\\c\"d\n"`, `"\u00e9"`, `"\x"`, `"` + strings.Repeat("x", 31) + `\"` + strings.Repeat("y", 70) + `"`, `1,"a":1`, `"x","s":"y"`, `1}{"a":2`,
	} {
		for position := range 5 {
			values := []any{"1", `"text"`, "2", "3", `"4"`}
			values[position] = value
			f.Add(fmt.Sprintf(rowFormat, values...), uint8(40*index), uint8(0))
			f.Add(fmt.Sprintf(rowFormat, values...), uint8(255), uint8(13*index+position))
		}
	}
	fields := parseFields(f, "a UInt64, s String, b UInt8, a_name_of_32_bytes_in_prefix Int64, n Nullable(String)")
	f.Fuzz(func(t *testing.T, row string, capacity, cutBytes uint8) {
		input := fmt.Sprintf(rowFormat, "0", `""`, "0", "0", `""`) + strings.Repeat(row+"\n", 3)
		simdtest.CompareVersions(t, func(memory *simdtest.Memory) any {
			reader := defineJSONReader(jsonObjectRows, noHeader, false)(nil, ReaderOptions{Fields: fields}).(*rowReader)
			text, builder := simdtest.Guard(memory, []byte(input[:max(len(input)-int(cutBytes), 1)])), &reader.builder
			_, err := reader.decoder.decodeHeader(text, true)
			require.NoError(t, err)
			builder.growRowCapacity()
			values := builder.columns[1].strings
			values.Data, values.Offsets = simdtest.Guard(memory, make([]byte, capacity))[:0], simdtest.Guard(memory, make([]uint32, 1+capacity%4))[:1]
			for length := 0; err == nil && length < len(text) && builder.rowCount < builder.rowCapacity; {
				text = text[length:]
				length, err = reader.decoder.decodeRow(text)
			}
			builder.rollBackRow()
			batch := builder.finishBatch()
			output, encodeErr := Encode("RowBinary", fields, batch.Block)
			return fmt.Sprint(string(output), batch.Missing, len(text), err, encodeErr)
		})
	})
}
