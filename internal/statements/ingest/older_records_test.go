package ingest

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// The halves of rows 0 and 8 are words of XXH3's secret and two values, of which that hash covers only the sum.
func TestCollisionMatchesNoRecordAfterFinalization(t *testing.T) {
	f := newFixture(t, 0)
	makeBlock := func(first, second uint64) shard.Block {
		var rows strings.Builder
		for _, id := range [32]uint64{0: first<<32 | 0x396CFEB8, 8: second<<32 | 0x2C81017C} {
			fmt.Fprintf(&rows, "%d,1,a\n", id)
		}
		return prepareRequest(t.Context(), f, Options{Deduplicate: true}, rows.String()).GetBlock()
	}
	stored, colliding := makeBlock(100, 900), makeBlock(400, 600)
	if stored.HasContentOf(colliding.BlockIdentity) {
		t.Error("the insert matches a record with other digests")
	}
	stored.Keys = schema.InsertKeys{} // As in a record from before part format 4.
	records := []manifest.BlockWrite{{ID: stored.ID, BlockIdentity: stored.BlockIdentity}}
	if stored.ID != colliding.ID || !records[0].HasContentOf(colliding.BlockIdentity) {
		t.Fatal("the inserts do not collide")
	}
	if window.SeparateOlderRecords(colliding, records); records[0].HasContentOf(colliding.BlockIdentity) {
		t.Error("the insert matches the record without digests")
	}
}

// The records of a fakeShard have no digests.
func TestRoundedValueIsRefusedUnderTokenWithoutDigests(t *testing.T) {
	for _, c := range []struct {
		dropFunctionVersion     int
		storedValue, otherValue uint64
	}{{0, 1 << 53, 1<<53 + 1}, {0, 1<<53 + 1, 1 << 53}, {schema.CurrentFunctionVersion, 1 << 53, 1<<53 + 1}} {
		f, table := newFixture(t, 0), *testTable
		table.UUID, table.Columns, table.PartitionBy, table.SortKey = "rounding-test", []schema.Column{{ID: 2, Name: "x", Type: column.UInt64}}, nil, nil
		table.Deduplication.DroppedColumns = []schema.Column{{ID: 1, Name: "x", Type: column.Float64, FunctionVersion: c.dropFunctionVersion}}
		insertValue := func(value uint64) error {
			insert, err := f.leader.Begin(t.Context(), &table, Options{Token: "token"})
			require.NoError(t, err)
			require.NoError(t, insert.AppendCopy(insert.Fields(), &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed(value)}}))
			_, err = insert.Commit(t.Context())
			return err
		}
		require.NoError(t, insertValue(c.storedValue))
		if err := insertValue(c.otherValue); !errcode.Is(err, errcode.IncorrectData) || len(f.parts) != 1 {
			t.Errorf("%+v: error %v and %d parts, expected code %d and 1 part", c, err, len(f.parts), errcode.IncorrectData)
		}
	}
}
