package partstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// recordingFile keeps its content, and the greatest distance of a read from the end of that.
type recordingFile struct {
	vfs.File
	content          []byte
	maxDistanceBytes int
}

func (f *recordingFile) Write(data []byte) (int, error) {
	f.content = append(f.content, data...)
	return len(data), nil
}

func (f *recordingFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) > 64<<10 { // The blocks of values.
		f.maxDistanceBytes = max(f.maxDistanceBytes, len(f.content)-int(offset))
	}
	return bytes.NewReader(f.content).ReadAt(destination, offset)
}

func TestCopyVerifiedWithTail(t *testing.T) {
	const segmentCount, rowCount, tailBytes = 4, 4 << 20, 40_000
	values := column.NewFixed(make([]uint16, rowCount)...)
	for row := range values.Values {
		values.Values[row] = uint16(rand.Uint32())
	}
	identity := parttest.NewIdentity(parttest.NewTable([]*column.Type{column.UInt16}), 7, rowCount)
	data, err := part.Build(nil, identity, &column.Block{RowCount: rowCount, Vectors: []column.Vector{values}})
	require.NoError(t, err)
	expected := manifest.NewPart{RowCount: rowCount, AttemptIDSum: 7, SizeBytes: uint64(len(data))}
	transfer := slices.Concat(data[len(data)-tailBytes:], data)
	copyPart := func(transfer []byte, tailBytes uint64) (*recordingFile, uint64, error) {
		file := new(recordingFile)
		offset, err := new(Receiver).CopyVerified(file, bytes.NewReader(transfer), expected, 0, tailBytes)
		return file, offset, err
	}

	file, _, err := copyPart(transfer, tailBytes)
	require.NoError(t, err)
	if limit := len(data)/segmentCount + 2*copyBufferBytes; !bytes.Equal(file.content, data) || file.maxDistanceBytes > limit {
		t.Errorf("the file differs, or was read %d bytes before its end, expected at most %d", file.maxDistanceBytes, limit)
	}
	if file, _, err := copyPart(transfer[tailBytes-10:], 10); err != nil || !bytes.Equal(file.content, data) {
		t.Errorf("with a tail shorter than the footer, the file differs or the error is %v", err)
	}
	for _, offset := range []int{0, tailBytes - 20, tailBytes, len(transfer) / 2, len(transfer) - tailBytes, len(transfer) - 1} {
		damaged := bytes.Clone(transfer)
		damaged[offset]++
		if _, _, err := copyPart(damaged, tailBytes); !errors.Is(err, part.ErrCorrupt) {
			t.Errorf("a changed byte at offset %d of %d: error %v, expected corruption", offset, len(transfer), err)
		}
	}
	for _, length := range []int{10, len(transfer) / 2, len(transfer) - 1} {
		file, offset, err := copyPart(transfer[:length], tailBytes)
		if _, isInterrupted := errors.AsType[InterruptedError](err); !isInterrupted || !bytes.Equal(file.content, data[:offset]) {
			t.Errorf("a transfer of %d bytes: error %v and offset %d, expected an interruption at %d", length, err, offset, len(file.content))
		}
	}
}
