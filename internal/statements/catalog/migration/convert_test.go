package migration

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// The record is that of a table with or without a removed TTL.
func TestExpectedFailureRowsThatExpiredUnderFormat1AreNotDoubted(t *testing.T) {
	converted, err := Records{"table/u": []byte(`{"definition": {"uuid": "u", "database": "default", "name": "t", "shard_count": 1, "version": 120}}`)}.Convert()
	require.NoError(t, err)
	table := ddl.NewState().Apply(converted.Change).FindTableByUUID("u").BuildGroupTable(1)
	if doubt := table.FindPartDoubt(manifest.Range{Partition: "all"}, 0, 119); doubt != manifest.NoDoubt {
		t.Errorf("doubt %v for rows from before the last version, expected none, as in the known issue", doubt)
	}
}

func TestOperationsAreRecentOrPending(t *testing.T) {
	const definition = `"definition": {"uuid": "u", "database": "default", "name": "t", "shard_count": 2, "version": %d}`
	pending := func(kind string, previousVersion, version int) []byte {
		return fmt.Appendf(nil, `{"kind": %q, "previous_version": %d, `+definition+`}`, kind, previousVersion, version)
	}
	converted, err := Records{
		"version": []byte("77"), "entry/13": []byte(`"e"`), "tombstone/dropped": []byte("5"),
		"table/u": fmt.Appendf(nil, `{`+definition+`, "unstarted_shards": [2], "recent_after": 90,
			"recent_operations": [{"kind": "detach_partition", "version": 100}]}`, 120),
		"operation/u/90": pending("drop_partition", 80, 90), "operation/u/100": pending("detach_partition", 90, 100),
		"operation/u/110": pending("stop_merges", 100, 110), "operation/u/120": pending("set_definition", 110, 120),
	}.Convert()
	require.NoError(t, err)
	state := ddl.NewState().Apply(converted.Change)
	actual := state.FindTableByUUID("u").BuildGroupTable(2)
	expected := &manifest.Table{
		Version: 120, FenceVersion: 120, Definition: actual.Definition, OperationsAfter: 80, Shard: 2, Streams: schema.StreamCatalog{HomeShardCount: 2},
		Operations: []manifest.PartitionOperation{
			{Version: 90, Kind: manifest.DropPartition}, {Version: 100, Kind: manifest.DetachPartition}, {Version: 110, Kind: manifest.StopMerges},
		},
	}
	if difference := cmp.Diff(expected, actual); difference != "" || converted.Version != 77 || !state.IsDropped("dropped") {
		t.Errorf("catalog version %d, table (-expected +actual):\n%s", converted.Version, difference)
	}
	// A group can have logged a version that only a lost copy had.
	statement, err := sql.Parse("TRUNCATE t")
	require.NoError(t, err)
	entry, err := ddl.Plan(state, ddl.Request{Statement: statement, ShardCount: 2})
	require.NoError(t, err)
	if next := state.Apply(entry.Change).FindTableByUUID("u").Definition.Version; next <= versionLimit {
		t.Errorf("the next version is %d, expected one above %d", next, uint64(versionLimit))
	}
}
