package ddl

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestForcedGenerationProvesNoDropAndNoEmptyGroup(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (id UInt8, dropped UInt8) ORDER BY id")
	if !c.state.FindTableByUUID("uuid1").IsGroupNew(1) {
		t.Fatal("the group of a new table is not new")
	}
	c.state = c.state.Apply(&Change{ForcedGenerationCount: 1})
	require.NoError(t, c.execute(t, "ALTER TABLE t DROP COLUMN dropped, ADD COLUMN later UInt8"))
	table := c.state.FindTableByUUID("uuid1")
	if table.IsGroupNew(1) {
		t.Error("the group is new, although the record of its start can have been given up")
	}
	for id, expected := range map[schema.ColumnID]bool{2: true, 3: false, table.Definition.FindColumn("later").ID: true} {
		if actual := table.Definition.HasAssignedColumnID(id); actual != expected {
			t.Errorf("column ID %d is assigned: %t, expected %t", id, actual, expected)
		}
	}
}
