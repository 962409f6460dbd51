package registry

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

// createKeys returns a complete registry whose first batch starts before its checkpoint. The first key is the head.
func createKeys() []KeyValue {
	entries := manifesttest.CreateEntries()
	last := entries[len(entries)-1]
	chunks, rootHash := PutCheckpoint(manifesttest.ApplyEntries(entries[:5]).Encode())
	return append([]KeyValue{
		PutHead(Head{Last: last.Head(), Checkpoint: rootHash, LogStart: 4, Sequence: 3}),
		PutClaim(last.Position.Epoch), PutBatch(entries[3:6]), PutBatch(entries[6:]),
	}, chunks...)
}

var sampleRecord = PutReplicaRecord("s1r2", ReplicaRecord{
	DiskID: 99, Applied: manifest.Position{Epoch: 1 << 20, Index: 5}, Gaps: []manifest.Range{{Partition: "a", Min: 3, Max: 4}},
})

func readKeys(keys []KeyValue) *Image { return ReadImage(Result{Keys: keys}) }

func TestVersion1RegistryIsCompleteButNotUntouched(t *testing.T) {
	result := Result{HeadStamp: Stamp{Lineage: 1, CreateRevision: 2, Version: 3}}
	keys, values := manifesttest.ReadGolden(t, "keys.golden")
	for index, key := range keys {
		result.Keys = append(result.Keys, KeyValue{key, values[index]})
	}
	image := ReadImage(result)
	state, err := image.GetManifest()
	if err != nil || state.GetDigest() != manifesttest.ApplyEntries(manifesttest.CreateEntries()).GetDigest() || image.IsUntouched {
		t.Fatalf("error %v and IsUntouched %t, expected the sample manifest and false", err, image.IsUntouched)
	}
}

func TestKeysMatchGoldenFile(t *testing.T) {
	var text strings.Builder
	for _, stored := range append(createKeys(), sampleRecord) {
		fmt.Fprintf(&text, "%s %x\n", stored.Key, stored.Value)
	}
	manifesttest.CheckGolden(t, "keys.version2.golden", text.String())
}

func TestCompleteImageYieldsManifestAndGarbage(t *testing.T) {
	unused := PutBatch(manifesttest.CreateEntries()[:3])
	image := readKeys(append(createKeys(), sampleRecord, unused))
	state, err := image.GetManifest()
	if err != nil || state.GetDigest() != manifesttest.ApplyEntries(manifesttest.CreateEntries()).GetDigest() {
		t.Fatalf("the image does not yield the manifest of its log: %v", err)
	}
	if garbage := image.ListGarbage(&image.Layout, []string{"s1r2"}); !slices.Equal(garbage, []string{unused.Key}) {
		t.Fatalf("garbage %q, expected %s", garbage, unused.Key)
	}
}

func TestDamageToAnyKeyIsDetected(t *testing.T) {
	if problem := readKeys(nil).Problem; !errors.Is(problem, ErrMissing) {
		t.Errorf("no keys: problem %v, expected ErrMissing", problem)
	}
	keys := createKeys()
	for index, stored := range keys {
		if readKeys(slices.Delete(slices.Clone(keys), index, index+1)).Problem == nil {
			t.Errorf("the absence of %s is not detected", stored.Key)
		}
		for _, value := range [][]byte{nil, stored.Value[1:], keys[(index+1)%len(keys)].Value, PutClaim(1).Value} {
			damaged := slices.Clone(keys)
			if damaged[index].Value = value; readKeys(damaged).Problem == nil {
				t.Errorf("value %x in %s is not detected", value, stored.Key)
			}
		}
	}
}

func TestUnknownFormatIsNotDamage(t *testing.T) {
	unknownField := manifest.EncodeValue(map[int]int{99: 1})
	for key, value := range map[string][]byte{
		HeadKey: unknownField, ClaimKey: unknownField, sampleRecord.Key: unknownField, "leases/1": manifest.EncodeValue(1),
		getLogKey(4): manifest.EncodeValue([][]byte{unknownField}), getChunkKey(manifest.HashBytes(unknownField)): unknownField,
	} {
		for _, missingKey := range []string{"", HeadKey} {
			keys := slices.DeleteFunc(createKeys(), func(stored KeyValue) bool { return stored.Key == key || stored.Key == missingKey })
			problem := readKeys(append(keys, KeyValue{key, value})).Problem
			if !errors.Is(problem, manifest.ErrUnknownVersion) || !strings.Contains(problem.Error(), key) {
				t.Errorf("key %s, missing key %q: problem %v, expected ErrUnknownVersion with the key", key, missingKey, problem)
			}
		}
	}
}

// FuzzReadImage replaces one value. A replaced checkpoint key keeps a matching hash in the head.
func FuzzReadImage(f *testing.F) {
	keys := append(createKeys(), sampleRecord)
	for index, stored := range keys {
		f.Add(uint8(index), manifesttest.GetBody(stored.Value))
	}
	f.Fuzz(func(t *testing.T, index uint8, body []byte) {
		damaged := slices.Clone(keys)
		stored := &damaged[int(index)%len(keys)]
		if stored.Value = manifesttest.WrapBody(body); strings.HasPrefix(stored.Key, checkpointPrefix) {
			head := readKeys(keys).Head
			chunks, rootHash := PutCheckpoint([][]byte{stored.Value})
			if head.Checkpoint = rootHash; int(index)%len(keys) == len(keys)-2 {
				head.Checkpoint = manifest.HashBytes(stored.Value) // It replaces the list of chunks.
			}
			damaged = append(append(damaged[1:], chunks...), PutHead(head))
		}
		manifesttest.LimitAllocation(t, len(body), func() {
			image := readKeys(damaged)
			if state, err := image.GetManifest(); err == nil && state.Head != image.Head.Last {
				t.Fatalf("the manifest is at %s, and the head at %s", state.Head.Position, image.Head.Last.Position)
			}
		})
	})
}
