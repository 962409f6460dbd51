package compress

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/simd"
	"lodestone.example/lodestone.git/internal/foundation/simd/simdtest"
)

// generateInflateInput mixes matches of every length and distance with literals whose frequencies give codes of every length.
func generateInflateInput(random *rand.Rand, sizeBytes int) []byte {
	data, skew := []byte{0}, []float64{0.7, 3, 20, 1000}[random.IntN(4)]
	for len(data) < sizeBytes {
		for range random.IntN(40) {
			data = append(data, byte(int(random.ExpFloat64()*skew)))
		}
		distance := 1 + random.IntN(min(len(data), 1<<random.IntN(16)))
		for range random.IntN(1 << random.IntN(10)) {
			data = append(data, data[len(data)-distance])
		}
	}
	return data[:sizeBytes]
}

// deflateInBlocks flushes at random offsets, which also writes empty stored blocks.
func deflateInBlocks(t testing.TB, random *rand.Rand, data []byte, level int) []byte {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, level)
	require.NoError(t, err)
	for len(data) > 0 {
		length, err := writer.Write(data[:min(len(data), 1+random.IntN(1<<random.IntN(20)))])
		require.NoError(t, err)
		if data = data[length:]; len(data) > 0 {
			require.NoError(t, writer.Flush())
		}
	}
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

type inflateResult struct {
	output, rest []byte
	err          error
}

func inflateAll(source io.Reader) (result inflateResult) {
	buffered, f := bufio.NewReader(source), new(inflater)
	f.reset(buffered)
	if result.output, result.err = io.ReadAll(f); result.err == nil {
		result.rest, result.err = io.ReadAll(buffered)
	}
	return result
}

// compareWithStandardLibrary checks each version of the decoder, with the whole input and with one byte in each read.
func compareWithStandardLibrary(t *testing.T, input []byte) {
	t.Helper()
	source := bytes.NewReader(input)
	expected, expectedErr := io.ReadAll(flate.NewReader(source))
	check := func() {
		for _, reader := range []io.Reader{bytes.NewReader(input), iotest.OneByteReader(bytes.NewReader(input))} {
			actual := inflateAll(reader)
			if (actual.err == nil) != (expectedErr == nil) {
				t.Fatalf("error %v, expected %v", actual.err, expectedErr)
			}
			if actual.err == nil && (!bytes.Equal(actual.output, expected) || len(actual.rest) != source.Len()) {
				t.Fatalf("%d bytes of output and %d of unread input, expected %d and %d, or the bytes differ",
					len(actual.output), len(actual.rest), len(expected), source.Len())
			}
		}
	}
	check()
	simdtest.RunPortable(check)
}

var deflateLevels = []int{flate.HuffmanOnly, flate.NoCompression, flate.BestSpeed, flate.DefaultCompression, flate.BestCompression}

func TestInflateMatchesStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sizeBytes := range []int{0, 1, 100, 5000, 3 * inflateWindowBytes} {
		for _, level := range deflateLevels {
			t.Run(fmt.Sprintf("%d bytes at level %d", sizeBytes, level), func(t *testing.T) {
				input := deflateInBlocks(t, random, generateInflateInput(random, sizeBytes), level)
				compareWithStandardLibrary(t, append(input, "trailer"...))
				for trial := 0; trial < 50 && sizeBytes <= 5000; trial++ {
					compareWithStandardLibrary(t, input[:random.IntN(len(input))])
					damaged := bytes.Clone(input)
					damaged[random.IntN(len(input))] ^= 1 << random.IntN(8)
					compareWithStandardLibrary(t, damaged)
				}
			})
		}
	}
}

func TestInflateReturnsFlushedOutputWithoutMoreInput(t *testing.T) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	require.NoError(t, err)
	_, err = writer.Write([]byte("progress"))
	require.NoError(t, err)
	require.NoError(t, writer.Flush())
	f, output := new(inflater), make([]byte, 100)
	f.reset(bufio.NewReader(io.MultiReader(&compressed, iotest.ErrReader(io.ErrNoProgress))))
	if length, err := f.Read(output); err != nil || f.err != nil || string(output[:length]) != "progress" {
		t.Fatalf("read %q with errors %v and %v, expected the flushed bytes without a further read", output[:length], err, f.err)
	}
}

func addInflateSeeds(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, level := range deflateLevels {
		for _, sizeBytes := range []int{30, 300, 3000, 20_000} {
			f.Add(deflateInBlocks(f, random, generateInflateInput(random, sizeBytes), level))
		}
	}
}

func FuzzInflate(f *testing.F) {
	addInflateSeeds(f)
	f.Fuzz(compareWithStandardLibrary)
}

// FuzzInflateKernel runs the assembly on guarded buffers. Its output must start that of the portable loop, for the bits that it consumes.
func FuzzInflateKernel(f *testing.F) {
	addInflateSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		header := new(inflater)
		if header.decodeBlockHeader(input) != nil || header.tables == nil {
			return
		}
		simdtest.CompareVersions(t, func(memory *simdtest.Memory) any {
			decoder := *header
			if simd.HasAVX2 {
				window := simdtest.Guard(memory, make([]byte, outputMarginBytes+len(input)))
				decoder.bitOffset, decoder.written = inflateAVX2(window, simdtest.Guard(memory, input),
					&header.tables.literals, &header.tables.distances, header.bitOffset, 0)
				copy(decoder.window[:], window)
			}
			var err error
			simdtest.RunPortable(func() { err = decoder.decodeSymbols(input) })
			return []any{decoder.window[:decoder.written], decoder.bitOffset, err}
		})
	})
}
