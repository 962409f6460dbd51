package format

import (
	"errors"
	"io"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWritersReserveRetainedRows(t *testing.T) {
	const limitBytes, rowBytes = 4 << 20, 256 << 10
	errLimit := errors.New("the limit is reached")
	block := &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewStrings(strings.Repeat("x", rowBytes))}}
	for _, name := range []string{"Parquet", "Pretty", "PrettyCompact"} {
		writer, err := NewWriter(name, io.Discard, WriterOptions{Reserve: func(sizeBytes int) error {
			if sizeBytes > limitBytes {
				return errLimit
			}
			return nil
		}})
		require.NoError(t, err)
		err = writer.WriteHeader(parseFields(t, "s String"))
		for writtenBytes := 0; writtenBytes <= limitBytes && err == nil; writtenBytes += rowBytes {
			err = writer.WriteBlock(block)
		}
		if !errors.Is(err, errLimit) {
			t.Errorf("%s: error %v, expected the refusal of Reserve", name, err)
		}
	}
}
