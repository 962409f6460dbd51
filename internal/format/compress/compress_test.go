package compress

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/go-faster/city"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	clientcompress "github.com/ClickHouse/ch-go/compress"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var methods = map[Method]clientcompress.Method{None: clientcompress.None, LZ4: clientcompress.LZ4, ZSTD: clientcompress.ZSTD}

// generateData returns bytes that are half incompressible.
func generateData(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:sizeBytes/2]) // It never fails.
	return data
}

func TestFramesMatchClientLibrary(t *testing.T) {
	for method, clientMethod := range methods {
		for _, sizeBytes := range []int{1, 1000, writtenFrameBytes, 3*writtenFrameBytes + 7} {
			data := generateData(sizeBytes)
			var frames bytes.Buffer
			writer := NewWriter(&frames, method)
			if _, err := writer.Write(data); err != nil || writer.Close() != nil {
				t.Fatal(err)
			}
			actual := make([]byte, sizeBytes)
			if _, err := io.ReadFull(clientcompress.NewReader(&frames), actual); err != nil || !bytes.Equal(actual, data) || frames.Len() > 0 {
				t.Errorf("method %#x, %d bytes: the client reads other data, error %v", method, sizeBytes, err)
			}
			clientWriter := clientcompress.NewWriter(0, clientMethod)
			if err := clientWriter.Compress(data); err != nil {
				t.Fatal(err)
			}
			if actual, err := io.ReadAll(NewReader(bytes.NewReader(clientWriter.Data), 0)); err != nil || !bytes.Equal(actual, data) {
				t.Errorf("method %#x, %d bytes: read other data from the client, error %v", method, sizeBytes, err)
			}
		}
	}
}

func TestReaderStopsAtEndOfFrame(t *testing.T) {
	source := bytes.NewBuffer(append(AppendFrames(nil, []byte("abc"), LZ4), "next packet"...))
	if _, err := io.ReadFull(NewReader(source, 0), make([]byte, 3)); err != nil || source.String() != "next packet" {
		t.Errorf("error %v, remaining input %q", err, source)
	}
}

// makeFrame returns a frame with a valid checksum that declares sizeBytes.
func makeFrame(method Method, payload []byte, sizeBytes uint32) []byte {
	body := binary.LittleEndian.AppendUint32([]byte{byte(method)}, uint32(len(payload)+headerBytes-checksumBytes))
	body = append(binary.LittleEndian.AppendUint32(body, sizeBytes), payload...)
	checksum := city.CH128(body)
	return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, checksum.Low), checksum.High), body...)
}

func TestBadFramesAreRefused(t *testing.T) {
	zeros := make([]byte, 1<<20)
	frame := AppendFrames(nil, zeros, LZ4)
	for _, c := range []struct {
		input    []byte
		maxBytes int64
		expected string
	}{
		{frame[:10], 0, "truncated"},
		{frame[:headerBytes], 0, "truncated"},
		{frame[:len(frame)-1], 0, "truncated"},
		{append([]byte{frame[0] + 1}, frame[1:]...), 0, "checksum"},
		{bytes.Repeat(frame, 2), 1<<21 - 1, "exceeds the limit"},
		{makeFrame(7, nil, 0), 0, "unknown compression method"},
		{makeFrame(ZSTD, nil, MaxFrameBytes+1), 0, "above the limit"},
		{makeFrame(LZ4, []byte{0}, 1<<20), 0, "cannot hold"},
		{makeFrame(LZ4, []byte("000000000000000000"), 0), 0, "lz4"},
		{makeFrame(None, []byte("abc"), 2), 0, "declared size"},
		{makeFrame(ZSTD, AppendBlock(nil, zeros, ZSTD), 100), 0, "size exceeds"},
	} {
		_, err := io.ReadAll(NewReader(bytes.NewReader(c.input), c.maxBytes))
		if err == nil || errcode.Get(err).HTTPStatus() != 400 || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("error %v, expected status 400 and %q", err, c.expected)
		}
	}
}

func readContent(encoding string, body []byte, maxBytes int64) ([]byte, error) {
	reader, err := NewContentReader(encoding, bytes.NewReader(body), maxBytes)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestContentEncodings(t *testing.T) {
	data := generateData(100_000)
	for encoding, newWriter := range map[string]func(io.Writer) io.WriteCloser{
		"GZIP":    func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
		"deflate": func(w io.Writer) io.WriteCloser { return zlib.NewWriter(w) },
		"lz4":     func(w io.Writer) io.WriteCloser { return lz4.NewWriter(w) },
		"br":      func(w io.Writer) io.WriteCloser { return brotli.NewWriter(w) },
		"zstd":    func(w io.Writer) io.WriteCloser { writer, _ := zstd.NewWriter(w); return writer },
	} {
		var buffer bytes.Buffer
		writer := newWriter(&buffer)
		if _, err := writer.Write(data); errors.Join(err, writer.Close()) != nil {
			t.Fatal(encoding, err)
		}
		body := buffer.Bytes()
		if actual, err := readContent(encoding, body, int64(len(data))); err != nil || !bytes.Equal(actual, data) {
			t.Errorf("%s: read %d bytes, error %v", encoding, len(actual), err)
		}
		if _, err := readContent(encoding, body, int64(len(data)-1)); !errcode.Is(err, errcode.IncorrectData) {
			t.Errorf("%s above the limit: error %v", encoding, err)
		}
		for _, length := range []int{1, 4, 7, 11, len(body) / 2, len(body) - 8, len(body) - 4, len(body) - 1} {
			if _, err := readContent(encoding, body[:length], 0); !errcode.Is(err, errcode.IncorrectData) {
				t.Errorf("%s truncated to %d of %d bytes: error %v", encoding, length, len(body), err)
			}
		}
		if actual, err := readContent(encoding, nil, 0); err != nil || len(actual) > 0 {
			t.Errorf("empty %s: read %d bytes, error %v", encoding, len(actual), err)
		}
		if _, err := readContent(encoding, append(bytes.Clone(body), "1,another row\n"...), 0); !errcode.Is(err, errcode.IncorrectData) {
			t.Errorf("%s with trailing bytes: error %v", encoding, err)
		}
		// Python clients compress each chunk of a body by itself.
		if encoding != "br" {
			if actual, err := readContent(encoding, bytes.Repeat(body, 2), 0); err != nil || !bytes.Equal(actual, bytes.Repeat(data, 2)) {
				t.Errorf("concatenated %s: read %d bytes, error %v", encoding, len(actual), err)
			}
		}
	}
	if _, err := readContent("xz", data, 0); !errcode.Is(err, errcode.BadArguments) {
		t.Errorf("xz: error %v", err)
	}
}

func FuzzFrame(f *testing.F) {
	for method := range methods {
		f.Add(byte(method), AppendBlock(nil, generateData(100), method), uint16(100))
	}
	f.Fuzz(func(t *testing.T, method byte, payload []byte, sizeBytes uint16) {
		actual, err := io.ReadAll(NewReader(bytes.NewReader(makeFrame(Method(method), payload, uint32(sizeBytes))), 0))
		if err == nil && len(actual) != int(sizeBytes) || err != nil && !errcode.Is(err, errcode.IncorrectData) {
			t.Fatalf("read %d bytes of %d, error %v", len(actual), sizeBytes, err)
		}
	})
}
