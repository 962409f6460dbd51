package ingest

import (
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestRetryFindsRecordWithUnsortedMap(t *testing.T) {
	mapType, err := nativeblock.ParseType([]byte("Map(String, UInt8)"))
	require.NoError(t, err)
	table := &schema.Table{
		UUID: "map-test", Version: 1, ShardCount: 1, NextColumnID: 2, Engine: schema.ReplicatedMergeTree,
		Columns: []schema.Column{{ID: 1, Name: "labels", Type: mapType}},
	}
	f := newFixture(t, 0)
	for _, token := range []string{"", "token"} {
		insert, err := f.leader.Begin(t.Context(), table, Options{Token: token, Deduplicate: true})
		require.NoError(t, err)
		t.Cleanup(insert.Abort)
		reader, err := format.NewReader("TSV", strings.NewReader("{'b':1,'a':2}\n"), format.ReaderOptions{Fields: insert.Fields()})
		require.NoError(t, err)
		batch, err := reader.Read()
		require.NoError(t, err)
		var stored contentHasher
		stored.addColumn(1, mapType, batch.Block.Vectors[0], nil)
		stored.finishBatch(1)
		require.NoError(t, insert.Append(batch))
		if !slices.ContainsFunc(slices.Collect(insert.listIdentities()), func(candidate identity) bool {
			if token != "" {
				return candidate.contentHash.HasInputOf(stored.sum())
			}
			return candidate.blockID == schema.MakeContentID(stored.sum()) && candidate.routingID == candidate.blockID
		}) {
			t.Errorf("token %q: no identity matches the hash of the map in the order of the input", token)
		}
	}
}
