package compress_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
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
	for _, encoding := range []string{"br", "zstd", "lz4"} {
		stream := encodeStream(t, encoding, 16, []byte("1,first\n2,second\n"))
		for length := 1; length < len(stream); length++ {
			if _, err := decodeStreams(encoding, slices.Concat(stream, stream[:length]), 8<<20); err == nil {
				t.Errorf("%s: no error for %d of %d bytes", encoding, length, len(stream))
			}
		}
	}
}

func TestBuffersOfLaterLZ4FrameAreReserved(t *testing.T) {
	data := make([]byte, 150<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:70<<10]) // The first block of 64 KiB is stored without compression.
	encodeFrame := func(options ...lz4.Option) []byte {
		var output bytes.Buffer
		writer := lz4.NewWriter(&output)
		require.NoError(t, writer.Apply(options...))
		_, err := writer.Write(data)
		require.NoError(t, errors.Join(err, writer.Close()))
		return output.Bytes()
	}
	const skippableFrame = "\x50\x2a\x4d\x18\x01\x00\x00\x00x"
	for index, test := range []struct {
		frame         []byte
		expectedBytes int64
	}{
		{encodeFrame(lz4.BlockSizeOption(lz4.Block64Kb)), 128 << 10},
		{encodeFrame(lz4.BlockSizeOption(lz4.Block4Mb)), 8 << 20},
		{encodeFrame(lz4.LegacyOption(true)), 16 << 20},
		{append([]byte(skippableFrame), encodeFrame()...), 16 << 20},
	} {
		for _, option := range []lz4.Option{lz4.ChecksumOption(true), lz4.ChecksumOption(false), lz4.BlockChecksumOption(true), lz4.SizeOption(uint64(len(data)))} {
			body := append(encodeFrame(lz4.BlockSizeOption(lz4.Block64Kb), option), test.frame...)
			if actual, err := decodeStreams("lz4", body, test.expectedBytes); err != nil || !bytes.Equal(actual, slices.Concat(data, data)) {
				t.Errorf("case %d, %v: %d bytes and error %v, expected both frames", index, option, len(actual), err)
			}
			if _, err := decodeStreams("lz4", body, test.expectedBytes-1); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
				t.Errorf("case %d, %v: error %v, expected a retryable refusal", index, option, err)
			}
		}
	}
}
