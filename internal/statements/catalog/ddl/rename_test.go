package ddl

import (
	"testing"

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
