package manifest_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

var compareFields = cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(manifest.Head{}, manifest.Position{}, manifest.Progress{}, manifest.Tombstone{})}

func formatValues(values [][]byte) string {
	var text strings.Builder
	for _, value := range values {
		fmt.Fprintf(&text, "%x\n", value)
	}
	return text.String()
}

func TestStoredBytesMatchGoldenFiles(t *testing.T) {
	entries := manifesttest.CreateEntries()
	manifesttest.CheckGolden(t, "entries.version2.golden", formatValues(manifest.EncodeEntries(entries)))
	manifesttest.CheckGolden(t, "checkpoint.version2.golden", formatValues(manifesttest.ApplyEntries(entries).Encode()))
}

func TestCheckpointAndLaterEntriesEqualWholeLog(t *testing.T) {
	entries := manifesttest.CreateEntries()
	for count := range entries {
		state, checkpointError := manifest.Decode(manifesttest.ApplyEntries(entries[:count]).Encode())
		later, entriesError := manifest.DecodeEntries(manifest.EncodeEntries(entries[count:]))
		if err := errors.Join(checkpointError, entriesError); err != nil {
			t.Fatal(err)
		}
		for _, entry := range later {
			state.Apply(entry)
		}
		if difference := cmp.Diff(manifesttest.ApplyEntries(entries), state, compareFields); difference != "" {
			t.Fatalf("checkpoint at index %d (-expected +actual):\n%s", count, difference)
		}
	}
}

func TestLargeCheckpointHasSmallChunksAndKeepsUnchangedOnes(t *testing.T) {
	state := manifest.New()
	for index := range uint64(60000) {
		partition := state.EnsurePartition(fmt.Sprint(min(index/500, 80))) // The last partition has 20,000 parts.
		partition.Parts = append(partition.Parts, manifest.Part{Min: index + 1, Max: index + 1, RowCount: 1e6, AttemptIDSum: index * 0x9e3779b97f4a7c15, SizeBytes: 5e7})
	}
	before := state.Encode()
	if decoded, err := manifest.Decode(before); err != nil || decoded.GetDigest() != state.GetDigest() {
		t.Fatalf("the checkpoint does not decode to its manifest: %v", err)
	}
	state.Partitions["40"].Parts[0].AttemptIDSum++
	changedCount := 0
	for _, chunk := range state.Encode() {
		if len(chunk) > 256<<10 {
			t.Errorf("a chunk has %d bytes, expected at most 256 KiB", len(chunk))
		}
		if !slices.ContainsFunc(before, func(other []byte) bool { return bytes.Equal(chunk, other) }) {
			changedCount++
		}
	}
	if changedCount != 1 {
		t.Fatalf("%d of %d chunks changed, expected one", changedCount, len(before))
	}
}

func TestDamagedOrNewerValueIsRefused(t *testing.T) {
	values := manifest.EncodeEntries(manifesttest.CreateEntries())
	for bit := range 8 * len(values[2]) {
		damaged := bytes.Clone(values[2])
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := manifest.DecodeEntries([][]byte{damaged}); !errors.Is(err, manifest.ErrCorrupt) {
			t.Fatalf("bit %d flipped: error %v, expected ErrCorrupt", bit, err)
		}
	}
	if _, err := manifest.DecodeEntries([][]byte{values[0], values[2]}); !errors.Is(err, manifest.ErrCorrupt) {
		t.Fatalf("a gap in the log: error %v, expected ErrCorrupt", err)
	}
	newer := append([]byte{'L', manifest.FormatVersion + 1}, manifesttest.GetBody(values[0])...)
	if _, err := manifest.DecodeEntries([][]byte{binary.LittleEndian.AppendUint64(newer, xxh3.Hash(newer))}); !errors.Is(err, manifest.ErrUnknownVersion) {
		t.Fatalf("a later format: error %v, expected ErrUnknownVersion", err)
	}
}

func FuzzDecode(f *testing.F) {
	chunks := manifesttest.ApplyEntries(manifesttest.CreateEntries()).Encode()
	for _, chunk := range chunks[1:] {
		f.Add(manifesttest.GetBody(chunks[0]), manifesttest.GetBody(chunk))
	}
	f.Add(manifesttest.GetBody(chunks[0]), []byte("\xa1\x04\x9a\x00\xff\xff\xff")) // It declares 16 million sections.
	f.Fuzz(func(t *testing.T, first, second []byte) {
		manifesttest.LimitAllocation(t, len(first)+len(second), func() {
			state, err := manifest.Decode([][]byte{manifesttest.WrapBody(first), manifesttest.WrapBody(second)})
			if err != nil {
				return
			}
			state.CountParts()
			if again, err := manifest.Decode(state.Encode()); err != nil || again.GetDigest() != state.GetDigest() {
				t.Fatalf("the decoded manifest does not survive a round trip: %v", err)
			}
		})
	})
}

func FuzzDecodeEntries(f *testing.F) {
	entries := manifesttest.CreateEntries()
	for _, entry := range entries {
		f.Add(manifesttest.GetBody(entry.Bytes()))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		manifesttest.LimitAllocation(t, len(body), func() {
			decoded, err := manifest.DecodeEntries([][]byte{manifesttest.WrapBody(body)})
			if err != nil {
				return
			}
			// Any entry that decodes can be applied, and leaves the parts sorted and disjoint.
			entry, state := decoded[0], manifesttest.ApplyEntries(entries[:5])
			entry.AssignPosition(state.Head, state.Head.Position.Epoch)
			entry.GetBlockWrites(manifest.InsertClock{})
			state.Apply(entry)
			for _, partition := range state.Partitions {
				var previous manifest.Part
				for _, part := range partition.Parts {
					if part.Min <= previous.Max || part.Max < part.Min {
						t.Fatalf("part %+v follows %+v", part, previous)
					}
					previous = part
				}
			}
		})
	})
}
