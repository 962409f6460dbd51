// Package manifesttest supplies a sample history, and the checks that the tests of the stored formats share.
package manifesttest

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

var isUpdating = flag.Bool("update", false, "rewrite the golden files; a changed format needs a new manifest.FormatVersion")

// CreateEntries returns a log with every kind of entry, in two epochs. The index of an entry is its offset plus 1.
func CreateEntries() []*manifest.Entry {
	createInsert := func(id byte) *manifest.Entry {
		return &manifest.Entry{Insert: &manifest.Insert{
			Parts:          []manifest.NewPart{{Partition: "a", RowCount: 10, AttemptIDSum: uint64(id) << 56, SizeBytes: 700}, {Partition: "b", RowCount: 5, AttemptIDSum: uint64(id), SizeBytes: 400}},
			Blocks:         []manifest.InsertedBlock{{ID: schema.BlockID{id}, BlockIdentity: manifest.BlockIdentity{ContentHash: schema.ContentHash{id, id}, PartitionCount: 2}, Parts: []int{0, 1}}},
			TicketSequence: uint64(id),
		}}
	}
	entries := []*manifest.Entry{
		{EpochStart: &manifest.EpochStart{Processes: [...]manifest.ProcessID{11, 13, 15}}},
		{Change: &manifest.Change{Version: 1, Definition: []byte("{}")}},
		createInsert(3), createInsert(4), createInsert(5),
		{Merge: &manifest.Range{Partition: "a", Min: 3, Max: 4}},
		{EpochStart: &manifest.EpochStart{Processes: [...]manifest.ProcessID{11, 17, 0}, AssumedLost: 4}},
		{Drop: []manifest.Range{{Partition: "b", Min: 3, Max: 3}}},
		{Void: []manifest.Void{{Range: manifest.Range{Partition: "b", Min: 5, Max: 5}}}},
		{Change: &manifest.Change{PreviousVersion: 1, Version: 2, Operations: []manifest.PartitionOperation{{Version: 2, Kind: manifest.StopMerges, Partition: "a"}}}},
		{Expire: 4},
	}
	var head manifest.Head
	var epoch manifest.Epoch
	for offset, entry := range entries {
		entry.UnixTime, entry.Progress[1] = 1_800_000_000+int64(offset), manifest.Progress{Held: uint64(offset / 2), Journaled: uint64(offset)}
		if entry.EpochStart != nil {
			epoch = manifest.NextEpoch(epoch, time.Unix(entry.UnixTime, 0), 1, 7)
		}
		entry.AssignPosition(head, epoch)
		head = entry.Head()
	}
	return entries
}

// ApplyEntries returns the manifest of a log that starts at index 1.
func ApplyEntries(entries []*manifest.Entry) *manifest.Manifest {
	state := manifest.New()
	for _, entry := range entries {
		state.Apply(entry)
	}
	return state
}

// GetBody returns a stored value without its header and checksum.
func GetBody(value []byte) []byte { return value[2 : len(value)-8] }

// WrapBody is the inverse of GetBody. It lets a fuzzer reach the structure behind the checksum.
func WrapBody(body []byte) []byte {
	value := append([]byte{'L', manifest.FormatVersion}, body...)
	return binary.LittleEndian.AppendUint64(value, xxh3.Hash(value))
}

// LimitAllocation fails the test if run allocates more than a constant and a multiple of inputBytes.
func LimitAllocation(t *testing.T, inputBytes int, run func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	if allocatedBytes, maxBytes := after.TotalAlloc-before.TotalAlloc, uint64(4<<20+1024*inputBytes); allocatedBytes > maxBytes {
		t.Fatalf("%d bytes of input allocated %d bytes, expected at most %d", inputBytes, allocatedBytes, maxBytes)
	}
}

// CheckGolden compares actual with the file of the given name in testdata.
func CheckGolden(t *testing.T, name, actual string) {
	t.Helper()
	path := filepath.Join("testdata", name)
	if *isUpdating {
		if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(string(expected), actual); difference != "" {
		t.Fatalf("%s (-expected +actual):\n%s", path, difference)
	}
}

// ReadGolden returns the first field and the decoded last field of each line of a golden file.
func ReadGolden(t *testing.T, name string) (keys []string, values [][]byte) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		value, err := hex.DecodeString(fields[len(fields)-1])
		require.NoError(t, err)
		keys, values = append(keys, fields[0]), append(values, value)
	}
	return keys, values
}
