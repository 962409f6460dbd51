package compress

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func decodeBrotli(t *testing.T, encoded []byte, readBytes int) ([]byte, error) {
	t.Helper()
	reader, err := NewContentReader("br", bytes.NewReader(encoded), 0)
	require.NoError(t, err)
	defer reader.Close()
	var decoded bytes.Buffer
	_, err = io.CopyBuffer(struct{ io.Writer }{&decoded}, reader, make([]byte, readBytes))
	return decoded.Bytes(), err
}

func TestBrotliStreamsOfAnyLengthAreJoined(t *testing.T) {
	var encoded bytes.Buffer
	var expected []byte
	for rowCount := range 600 {
		data := fmt.Append(nil, rand.New(rand.NewPCG(1, uint64(rowCount))).Perm(rowCount), strings.Repeat("row,", rowCount%50))
		writer := brotli.NewWriterOptions(&encoded, brotli.WriterOptions{Quality: rowCount % 7, LGWin: 10 + rowCount%5})
		_, err := writer.Write(data)
		require.NoError(t, errors.Join(err, writer.Close()))
		expected = append(expected, data...)
	}
	for _, readBytes := range []int{3, 1 << 20} {
		if actual, err := decodeBrotli(t, encoded.Bytes(), readBytes); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("reads of %d: %d bytes, error %v, expected %d bytes", readBytes, len(actual), err, len(expected))
		}
	}
}

func TestBrotliBodyEndsAtAnyReadSize(t *testing.T) {
	for _, level := range []int{0, 1, 3, 6, 11} {
		for _, data := range [][]byte{nil, []byte("a"), generateData(100), generateData(3000), bytes.Repeat([]byte("row,"), 70000), generateData(70000)} {
			var encoded bytes.Buffer
			writer := brotli.NewWriterLevel(&encoded, level)
			_, err := writer.Write(data)
			require.NoError(t, err)
			require.NoError(t, writer.Close())
			for _, readBytes := range []int{1, 7, 100, 4096, 1 << 20} {
				for streamCount := 1; streamCount <= 2; streamCount++ {
					actual, err := decodeBrotli(t, bytes.Repeat(encoded.Bytes(), streamCount), readBytes)
					if err != nil || !bytes.Equal(actual, bytes.Repeat(data, streamCount)) {
						t.Errorf("level %d, %d streams of %d bytes, reads of %d: %d bytes, error %v", level, streamCount, len(data), readBytes, len(actual), err)
					}
				}
			}
			for length := max(encoded.Len()-8, 1); length < encoded.Len(); length++ {
				if _, err := decodeBrotli(t, encoded.Bytes()[:length], 4096); err == nil {
					t.Errorf("level %d, %d bytes: no error for %d of %d encoded bytes", level, len(data), length, encoded.Len())
				}
			}
		}
	}
}
