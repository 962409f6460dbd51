package manifest_test

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

func TestVersion1ValuesDecode(t *testing.T) {
	expected := manifesttest.CreateEntries()
	_, values := manifesttest.ReadGolden(t, "entries.golden")
	entries, err := manifest.DecodeEntries(values)
	require.NoError(t, err)
	for index, entry := range entries {
		if difference := cmp.Diff(expected[index].Insert, entry.Insert); difference != "" {
			t.Errorf("entry %d (-expected +actual):\n%s", index+1, difference)
		}
	}
	_, chunks := manifesttest.ReadGolden(t, "checkpoint.golden")
	checkpoint, err := manifest.Decode(chunks)
	require.NoError(t, err)
	replayed := manifesttest.ApplyEntries(entries)
	if digest := manifesttest.ApplyEntries(expected).GetDigest(); replayed.GetDigest() != digest || checkpoint.GetDigest() != digest {
		t.Errorf("digests %s of the log and %s of the checkpoint, expected %s", replayed.GetDigest(), checkpoint.GetDigest(), digest)
	}
	if replayed.Head != checkpoint.Head {
		t.Errorf("the log ends at %v, expected %v", replayed.Head, checkpoint.Head)
	}
}

// encodeEntry returns the entry after state that has the given CBOR keys.
func encodeEntry(state *manifest.Manifest, version byte, fields map[int]any) []byte {
	fields[1], fields[2] = manifest.Position{Epoch: state.Head.Position.Epoch, Index: state.Index() + 1}, state.Head.Hash
	value := append([]byte{'L', version}, manifesttest.GetBody(manifest.EncodeValue(fields))...)
	return binary.LittleEndian.AppendUint64(value, xxh3.Hash(value))
}

func TestVersion1EntryStillRepeatsMissedDrop(t *testing.T) {
	_, values := manifesttest.ReadGolden(t, "entries.golden")
	entries, err := manifest.DecodeEntries(values[:7]) // The last is an epoch start with an assumed loss.
	require.NoError(t, err)
	state := manifesttest.ApplyEntries(entries).Clone()
	change := map[int]any{1: 1, 2: 1 << 50, 7: []any{[]any{manifest.DropPartition, "a", 1 << 50}}}
	entries, err = manifest.DecodeEntries([][]byte{encodeEntry(state, 1, map[int]any{10: change})})
	require.NoError(t, err)
	state.Apply(entries[0])
	if partCount, _ := state.CountParts(); partCount != 3 || state.Partitions["a"].Parts != nil {
		t.Fatalf("%d parts remain, expected the three of partition b", partCount)
	}
}

func TestUnknownContentIsNeitherSkippedNorCorrupt(t *testing.T) {
	for name, fields := range map[string]map[int]any{
		"kind of entry":      {99: "delete"},
		"field of an insert": {6: map[int]any{99: 1}},
		"operation":          {10: manifest.Change{Operations: []manifest.PartitionOperation{{Kind: 99}}}},
	} {
		_, err := manifest.DecodeEntries([][]byte{encodeEntry(manifest.New(), manifest.FormatVersion, fields)})
		if !errors.Is(err, manifest.ErrUnknownVersion) || errors.Is(err, manifest.ErrCorrupt) {
			t.Errorf("unknown %s: error %v, expected only ErrUnknownVersion", name, err)
		}
	}
}
