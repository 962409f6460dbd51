package compress_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func encodeStream(t *testing.T, encoding string, windowBits int, data []byte) []byte {
	t.Helper()
	var output bytes.Buffer
	var writer interface {
		io.WriteCloser
		Flush() error
	} = lz4.NewWriter(&output)
	switch encoding {
	case "br":
		writer = brotli.NewWriterOptions(&output, brotli.WriterOptions{Quality: 4, LGWin: windowBits})
	case "zstd":
		writer, _ = zstd.NewWriter(&output, zstd.WithWindowSize(1<<windowBits))
	}
	if _, err := writer.Write(data); err != nil || writer.Flush() != nil || writer.Close() != nil {
		t.Fatalf("cannot encode %s", encoding)
	}
	return output.Bytes()
}

func decodeStreams(encoding string, body []byte, limitBytes int64) ([]byte, error) {
	reader, err := compress.NewReservingContentReader(encoding, bytes.NewReader(body), 0, func(totalBytes int64) error {
		if totalBytes > limitBytes {
			return errcode.New(errcode.TooManySimultaneousQueries, "no memory for %d bytes", totalBytes)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestWindowOfEachStreamIsReserved(t *testing.T) {
	data := make([]byte, 300<<10)
	for index := range 20000 {
		data = fmt.Appendln(data, index*index)
	}
	for _, encoding := range []string{"br", "zstd", "lz4"} {
		body := slices.Concat(encodeStream(t, encoding, 16, data), encodeStream(t, encoding, 23, data))
		if actual, err := decodeStreams(encoding, body, 8<<20); err != nil || !bytes.Equal(actual, slices.Concat(data, data)) {
			t.Errorf("%s: %d bytes and error %v, expected both streams", encoding, len(actual), err)
		}
		if _, err := decodeStreams(encoding, body, 8<<20-1); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("%s: error %v, expected a retryable refusal", encoding, err)
		}
	}
}

func TestTruncatedSecondStreamIsRefused(t *testing.T) {
	for _, encoding := range []string{"br", "zstd"} {
		stream := encodeStream(t, encoding, 16, []byte("1,first\n2,second\n"))
		for length := 1; length < len(stream); length++ {
			if _, err := decodeStreams(encoding, slices.Concat(stream, stream[:length]), 8<<20); err == nil {
				t.Errorf("%s: no error for %d of %d bytes", encoding, length, len(stream))
			}
		}
	}
}
