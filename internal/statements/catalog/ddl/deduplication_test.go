package ddl

import (
	"encoding/json"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

func TestMergeTreeOfFirstVersionAndItsCopyStayReplicated(t *testing.T) {
	var stored schema.Table
	require.NoError(t, json.Unmarshal([]byte(`{"database":"d","name":"t","shard_count":1,"engine":"MergeTree",
		"columns":[{"id":1,"name":"n","type":"UInt8"}],"settings":{"non_replicated_deduplication_window":"0"}}`), &stored))
	copied, err := defineTable(&sql.CreateTable{}, &stored)
	require.NoError(t, err)
	for _, table := range []*schema.Table{&stored, copied} {
		require.Contains(t, FormatCreateTable(table, true), "ENGINE = ReplicatedMergeTree")
		if seconds, insertCount := table.GetDeduplicationWindow(); seconds != 3600 || insertCount != 0 {
			t.Errorf("window of %d seconds and %d inserts, expected 3600 and 0", seconds, insertCount)
		}
	}
}
