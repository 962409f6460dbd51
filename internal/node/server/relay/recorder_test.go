package relay

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

func TestRecorderReturnsWholeInputAgain(t *testing.T) {
	input := make([]byte, 3*ingest.MaxRelayedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(input) // It cannot fail.
	for _, sizeBytes := range []int{0, minBufferBytes, ingest.MaxRelayedBytes - 1, ingest.MaxRelayedBytes, len(input)} {
		for _, prefixBytes := range []int{0, sizeBytes / 2, sizeBytes} {
			recorder := NewRecorder(input[:prefixBytes], iotest.DataErrReader(bytes.NewReader(input[prefixBytes:sizeBytes])), int64(prefixBytes))
			require.NoError(t, recorder.ReadAll())
			if isFull := recorder.IsFull(); isFull != (sizeBytes >= ingest.MaxRelayedBytes) || !isFull && !bytes.Equal(recorder.GetBytes(), input[:sizeBytes]) {
				t.Errorf("%d bytes with a prefix of %d: recorded %d, and IsFull is %v", sizeBytes, prefixBytes, len(recorder.GetBytes()), isFull)
			}
			if actual, err := io.ReadAll(recorder.Rewind()); err != nil || !bytes.Equal(actual, input[:sizeBytes]) {
				t.Errorf("%d bytes with a prefix of %d: read %d other bytes again, with error %v", sizeBytes, prefixBytes, len(actual), err)
			}
			recorder.Release()
		}
	}
}

func TestRecorderReportsCutInput(t *testing.T) {
	if err := NewRecorder(nil, iotest.ErrReader(io.ErrUnexpectedEOF), 0).ReadAll(); err == nil {
		t.Error("a cut input counts as complete")
	}
}
