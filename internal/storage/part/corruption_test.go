package part_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func buildSmallPart(t testing.TB) (*schema.Table, *column.Block, []byte) {
	identity, block := newGoldenPart()
	identity, block = parttest.NewIdentity(identity.Table, 1, 10, 20), block.Slice(0, 30)
	identity.Table.UUID = "small"
	data, err := part.Build(nil, identity, block)
	require.NoError(t, err)
	return identity.Table, parttest.SortBlock(identity.Table, block), data
}

// checkDamaged requires Verify to fail, and each column to be either reported as corrupt or read correctly.
func checkDamaged(t *testing.T, description string, table *schema.Table, expected *column.Block, data []byte) {
	t.Helper()
	file := parttest.NewStore(part.CacheOptions{}).Write(t, data, uint64(expected.RowCount))
	checkError := func(err error) {
		corruption, ok := errors.AsType[*part.CorruptionError](err)
		if !ok || corruption.Path != file.Path() || !errors.Is(err, part.ErrCorrupt) || !errcode.Is(err, errcode.CorruptedData) {
			t.Fatalf("%s: error %v, expected a corruption of %s", description, err, file.Path())
		}
	}
	checkError(file.Verify(t.Context(), nil))
	reader := part.NewReader(table, nil)
	for index, definition := range table.Columns {
		if actual, err := parttest.ReadColumn(reader, file, definition); err != nil {
			checkError(err)
		} else {
			vectortest.CheckEqual(t, description, actual, expected.Vectors[index])
		}
	}
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	table, expected, data := buildSmallPart(t)
	checkEveryDamagedByte(t, table, expected, data)
}

func checkEveryDamagedByte(t *testing.T, table *schema.Table, expected *column.Block, data []byte) {
	for offset := range data {
		for _, mask := range []byte{1 << (offset % 8), 0xff} {
			damaged := slices.Clone(data)
			damaged[offset] ^= mask
			checkDamaged(t, fmt.Sprintf("offset %d XOR %#x", offset, mask), table, expected, damaged)
		}
		checkDamaged(t, fmt.Sprintf("first %d bytes", offset), table, expected, data[:offset])
		checkDamaged(t, fmt.Sprintf("without byte %d", offset), table, expected, slices.Delete(slices.Clone(data), offset, offset+1))
	}
}

func TestBlocksOfAnotherPartAreDetected(t *testing.T) {
	table := parttest.NewTable([]*column.Type{column.UInt64})
	var blocks [2]*column.Block
	var parts [2][]byte
	for index := range parts {
		var err error
		blocks[index] = &column.Block{RowCount: 3, Vectors: []column.Vector{column.NewFixed(1, uint64(2+index), 1<<63)}}
		parts[index], err = part.Build(nil, parttest.NewIdentity(table, uint64(1+index), 3), blocks[index])
		require.NoError(t, err)
	}
	const columnBlockEnd = 8 + 48 + 8 + 25 + 8 // The magic, the insert block and the raw column block.
	copy(parts[0], parts[1][:columnBlockEnd])
	checkDamaged(t, "spliced part", table, blocks[0], parts[0])
}

func TestMissingFileAndWrongRowCountAreCorruption(t *testing.T) {
	_, _, data := buildSmallPart(t)
	store := parttest.NewStore(part.CacheOptions{})
	for _, file := range []*part.File{store.Cache.NewFile("missing", 1), store.Write(t, data, 31)} {
		if _, err := file.Summary(); !errors.Is(err, part.ErrCorrupt) || !errors.Is(file.Verify(t.Context(), nil), part.ErrCorrupt) {
			t.Errorf("%s: error %v, expected corruption from Summary and Verify", file.Path(), err)
		}
	}
}

// writeChecksum sets the checksum of the block data[start:end], as docs/storage-format.md defines it.
func writeChecksum(data []byte, start, end int, salt uint64) {
	binary.LittleEndian.PutUint64(data[end-8:], xxh3.Hash(data[start:end-8])^uint64(start)*0x9e3779b97f4a7c15^salt)
}

// findBlockStart returns the start of the intact block that ends at end, or -1.
func findBlockStart(data []byte, end int, salt uint64) int {
	for start, trial := end-8, slices.Clone(data); start >= 0; start-- {
		if writeChecksum(trial, start, end, salt); bytes.Equal(trial, data) {
			return start
		}
	}
	return -1
}

// appendFooter appends a footer block with the given payload, and the trailer.
func appendFooter(blocks, payload []byte) []byte {
	data := slices.Concat(blocks, payload, make([]byte, 8))
	writeChecksum(data, len(blocks), len(data), 0)
	return append(binary.LittleEndian.AppendUint32(data, uint32(len(payload)+8)), "LODEPART"...)
}

func TestUnknownFormatIsNotCorruption(t *testing.T) {
	_, _, data := buildSmallPart(t)
	footerStart := findBlockStart(data, len(data)-12, 0)
	footer := data[footerStart : len(data)-20]
	for name, payload := range map[string][]byte{
		"version":     slices.Concat([]byte{inlineVersion + 1}, footer[1:]),
		"field":       slices.Concat(footer, []byte{1}),
		"column type": bytes.Replace(footer, []byte("String"), []byte("Tensor"), 1),
	} {
		_, err := part.ReadSummary(appendFooter(data[:footerStart], payload))
		if !errors.Is(err, part.ErrUnsupportedVersion) || errors.Is(err, part.ErrCorrupt) {
			t.Errorf("unknown %s: error %v, expected only ErrUnsupportedVersion", name, err)
		}
	}
}

// FuzzMetadata replaces the segment index and the footer, and gives them valid checksums, so that the parsers see
// the damage. The encodings of the other blocks have their own fuzz test.
func FuzzMetadata(f *testing.F) {
	const digest = 3
	table, _, original := buildSmallPart(f)
	footerStart := findBlockStart(original, len(original)-12, 0)
	indexStart := findBlockStart(original, footerStart, digest)
	f.Add(original[indexStart:footerStart-8], original[footerStart:len(original)-20])
	f.Fuzz(func(t *testing.T, index, footer []byte) {
		data := slices.Clone(original[:footerStart])
		copy(data[indexStart:], index)
		writeChecksum(data, indexStart, footerStart, digest)
		checkErrorsAreClassified(t, table, appendFooter(data, footer))
	})
}

func checkErrorsAreClassified(t *testing.T, table *schema.Table, data []byte) {
	file, reader := parttest.NewStore(part.CacheOptions{}).Write(t, data, 0), part.NewReader(table, nil)
	_, err := file.ListInserts()
	failures := []error{err, part.Describe(io.Discard, bytes.NewReader(data), int64(len(data)))}
	for _, definition := range table.Columns {
		_, rangeErr := file.GetRanges(definition.ID, definition.Type)
		_, readErr := parttest.ReadColumn(reader, file, definition)
		failures = append(failures, rangeErr, readErr, parttest.VisitGranules(file, func(segment *part.Segment, _ int) error {
			_, rangeErr := segment.GetRanges(definition.ID, definition.Type)
			_, keyErr := segment.GetKeys()
			return errors.Join(rangeErr, keyErr)
		}))
	}
	for _, err := range failures {
		if err != nil && !errors.Is(err, part.ErrCorrupt) && !errors.Is(err, part.ErrUnsupportedVersion) && !errcode.Is(err, errcode.TypeMismatch) {
			t.Fatalf("unclassified error: %v", err)
		}
	}
}
