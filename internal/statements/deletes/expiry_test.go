package deletes

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestExpiryFollowsRenamedColumn(t *testing.T) {
	table := &schema.Table{
		Columns:     []schema.Column{{ID: 1, Name: "kept_until", Type: column.DateTime}, {ID: 2, Name: "expiry", Type: column.DateTime}},
		FormerNames: []schema.FormerName{{Name: "expiry", ID: 1, EndVersion: 5}},
	}
	expiry := &schema.Expiry{TTL: "expiry", FunctionVersion: schema.CurrentFunctionVersion}
	condition, err := Compile(table, schema.Delete{Version: 4, ColumnIDs: []schema.ColumnID{1}, UnixTime: 100, Expiry: expiry}, nil)
	require.NoError(t, err)
	if ids := condition.ListColumns(); !slices.Equal(ids, []schema.ColumnID{1}) {
		t.Errorf("the condition reads the columns %v, expected the renamed column 1", ids)
	}
}
