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
	condition, _, err := Compile(table, schema.Delete{Version: 4, ColumnIDs: []schema.ColumnID{1}, UnixTime: 100, Expiry: expiry}, nil)
	require.NoError(t, err)
	if ids := condition.ListColumns(); !slices.Equal(ids, []schema.ColumnID{1}) {
		t.Errorf("the condition reads the columns %v, expected the renamed column 1", ids)
	}
}

// Format 4 recorded only the columns that the TTL reads, so a later statement can have renamed or dropped the others.
func TestExpiryWithColumnThatTTLNeverReads(t *testing.T) {
	eventTime := schema.Column{ID: 1, Name: "event_time", Type: column.DateTime}
	for name, test := range map[string]struct {
		table    schema.Table
		expected []uint32
	}{
		"present": {schema.Table{Columns: []schema.Column{eventTime, {ID: 2, Name: "received_time", Type: column.DateTime}}}, []uint32{0}},
		"renamed": {schema.Table{
			Columns: []schema.Column{eventTime, {ID: 2, Name: "renamed", Type: column.DateTime}}, FormerNames: []schema.FormerName{{Name: "received_time", ID: 2, EndVersion: 5}},
		}, []uint32{0}},
		"dropped": {schema.Table{Columns: []schema.Column{eventTime}}, nil},
	} {
		expiry := &schema.Expiry{TTL: "coalesce(event_time, received_time)", FunctionVersion: schema.CurrentFunctionVersion}
		condition, _, err := Compile(&test.table, schema.Delete{Version: 4, ColumnIDs: []schema.ColumnID{1}, UnixTime: 100, Expiry: expiry}, nil)
		require.NoError(t, err)
		rows, err := condition.SelectRows(t.Context(), &column.Block{RowCount: 2, Vectors: []column.Vector{column.NewFixed[uint32](99, 101)}})
		if err != nil || !slices.Equal(rows, test.expected) {
			t.Errorf("%s: rows %v, error %v, expected %v", name, rows, err, test.expected)
		}
	}
}
