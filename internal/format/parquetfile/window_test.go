package parquetfile

import (
	"bytes"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWindowOfBrotliPagesIsReservedOnce(t *testing.T) {
	const windowBits, text = 24, "value"
	var page bytes.Buffer
	writer := brotli.NewWriterOptions(&page, brotli.WriterOptions{Quality: 5, LGWin: windowBits})
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	reservedBytes := 0
	reader := &groupReader{budget: budget{remainingBytes: MaxRowGroupBytes, onReserve: func(sizeBytes int) error {
		reservedBytes += sizeBytes
		return nil
	}}}
	for range 3 {
		output, err := reader.decompressPage(page.Bytes(), len(text), format.Brotli)
		require.NoError(t, err)
		require.Contains(t, string(output), text)
	}
	if reservedBytes>>windowBits != 1 {
		t.Errorf("%d bytes are reserved, expected one window of %d", reservedBytes, 1<<windowBits)
	}
}
