package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// The halves of rows 0 and 8 are words of XXH3's secret and two values, of which that hash covers only the sum.
func TestExpectedFailureCollisionMatchesRecordWithoutDigests(t *testing.T) {
	f := newFixture(t, 0)
	makeBlock := func(first, second uint64) shard.Block {
		var rows strings.Builder
		for _, id := range [32]uint64{0: first<<32 | 0x396CFEB8, 8: second<<32 | 0x2C81017C} {
			fmt.Fprintf(&rows, "%d,1,a\n", id)
		}
		return prepareRequest(t.Context(), f, Options{Deduplicate: true}, rows.String()).getBlock()
	}
	stored, colliding := makeBlock(100, 900), makeBlock(400, 600)
	if stored.HasContentOf(colliding.BlockIdentity) {
		t.Error("the insert matches a record with other digests")
	}
	stored.Keys = schema.InsertKeys{} // As in a record from before part format 4.
	if stored.ID != colliding.ID || !stored.HasContentOf(colliding.BlockIdentity) {
		t.Error("the insert does not match the record without digests, expected the match of the known issue")
	}
}

func TestExpectedFailureRoundedValueMatchesTokenWithoutDigests(t *testing.T) {
	f, table := newFixture(t, 0), *testTable
	table.Columns, table.PartitionBy = []schema.Column{{ID: 2, Name: "x", Type: column.UInt64}}, nil
	table.Deduplication.DroppedColumns = []schema.Column{{ID: 1, Name: "x", Type: column.Float64}}
	makeBlock := func(value uint64) shard.Block {
		insert, err := f.leader.Begin(t.Context(), &table, Options{Token: "token"})
		require.NoError(t, err)
		defer insert.Abort()
		require.NoError(t, insert.AppendCopy(insert.Fields(), &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed(value)}}))
		return insert.makeCommitRequest(t.Context(), slices.Collect(insert.listIdentities())[0]).getBlock()
	}
	stored, other := makeBlock(1<<53), makeBlock(1<<53+1)
	if stored.HasContentOf(other.BlockIdentity) {
		t.Error("the insert matches a record with other digests")
	}
	if stored.Keys = (schema.InsertKeys{}); !stored.HasContentOf(other.BlockIdentity) {
		t.Error("the insert does not match the record without digests, expected the match of the known issue")
	}
}
