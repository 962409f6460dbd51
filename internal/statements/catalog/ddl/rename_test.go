package ddl

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

func findDefinition(c *testCatalog, name string) *Table {
	return c.state.FindTable(sql.TableName{Database: DefaultDatabase, Name: name})
}

func TestExchangeAndRenameRaiseFences(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE a (x UInt8) ORDER BY x", "CREATE TABLE b (x UInt8) ORDER BY x", "CREATE TABLE c (x UInt8) ORDER BY x",
		"EXCHANGE TABLES a AND b", "RENAME TABLE a TO d, c TO a")
	for name, expectedUUID := range map[string]string{"b": "uuid1", "d": "uuid2", "a": "uuid3"} {
		if table := findDefinition(c, name).Definition; table.UUID != expectedUUID || table.Name != name || table.FenceVersion != table.Version {
			t.Errorf("table %s: %+v, expected UUID %s and a fence at its version", name, table, expectedUUID)
		}
	}
	if count := len(c.state.ListTables()); count != 3 {
		t.Errorf("%d tables, expected 3", count)
	}
}

func TestChangeOfViewFencesOnlyReads(t *testing.T) {
	for _, text := range []string{"DROP VIEW outer_view", "RENAME TABLE outer_view TO other", "CREATE OR REPLACE VIEW outer_view (x UInt8) AS SELECT 1 AS x"} {
		c := newTestCatalog(t, "CREATE TABLE t (x UInt8) ORDER BY x")
		for name, source := range map[string]string{"inner_view": "t", "outer_view": "inner_view"} {
			entry, err := Plan(c.state, Request{UUID: name, Statement: &sql.CreateNamedQuery{
				Name: sql.TableName{Name: name}, Select: &sql.Select{Columns: []sql.Expression{&sql.Asterisk{}}},
				ReadNames: []sql.TableName{{Database: DefaultDatabase, Name: source}},
			}})
			if err != nil {
				t.Fatal(err)
			}
			c.state = c.state.Apply(entry.Change)
		}
		if err := c.execute(t, text); err != nil {
			t.Fatal(err)
		}
		if table := findDefinition(c, "t").Definition; table.Version != 2 || table.ReadFenceVersion != 2 || table.FenceVersion != 0 {
			t.Errorf("%s: %+v, expected only a read fence, at version 2", text, table)
		}
	}
}

func TestPredecessorsAreBounded(t *testing.T) {
	const renameTime = 1_800_000_000
	c := newTestCatalog(t, "CREATE TABLE t (x UInt8) ORDER BY x")
	exchange := func(name string, formatVersion clusterformat.Version) {
		require.NoError(t, c.execute(t, "CREATE TABLE "+name+" (x UInt8) ORDER BY x"))
		statement := &sql.Rename{IsExchange: true, Pairs: []sql.RenamePair{{From: sql.TableName{Name: "t"}, To: sql.TableName{Name: name}}}}
		entry, err := Plan(c.state, Request{Statement: statement, UnixTime: renameTime, FormatVersion: func() clusterformat.Version { return formatVersion }})
		require.NoError(t, err)
		c.state = c.state.Apply(entry.Change)
	}
	requireNames := func(unixTime int64, expected ...string) {
		t.Helper()
		predecessors := c.state.ListPredecessors(findDefinition(c, "t").Definition, func() []string { return []string{"all"} }, unixTime)
		if actual := column.MapSlice(predecessors, func(table *schema.Table) string { return table.Name }); !slices.Equal(actual, expected) {
			t.Fatalf("predecessors after %d s: %v, expected %v", unixTime-renameTime, actual, expected)
		}
	}
	exchange("a", clusterformat.Version4) // A node of v0.4 cannot decode the time.
	requireNames(renameTime)
	for _, name := range []string{"b", "c", "d", "e", "f"} {
		exchange(name, clusterformat.Version5)
	}
	requireNames(renameTime+predecessorSeconds-1, "f", "e", "d", "c")
	requireNames(renameTime + predecessorSeconds)
	requireNames(renameTime - predecessorSeconds) // The clock of the renaming node was ahead.

	findDefinition(c, "t").Definition.Restored = &schema.Restored{LineageUUID: findDefinition(c, "f").Definition.UUID}
	requireNames(renameTime, "e", "d", "c", "b")
}
