package view

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// testCatalog applies each planned entry at once.
type testCatalog struct {
	t             *testing.T
	state         *ddl.State
	formatVersion clusterformat.Version
}

func newTestCatalog(t *testing.T, statements ...string) *testCatalog {
	c := &testCatalog{t: t, state: ddl.NewState(), formatVersion: clusterformat.Current}
	c.mustExecute(statements...)
	return c
}

func (c *testCatalog) execute(text string) error {
	statement, err := sql.Parse(text)
	if err != nil {
		return err
	}
	entry, err := ddl.Plan(c.state, ddl.Request{
		Statement: statement, UUID: fmt.Sprint("uuid", c.state.Version), ShardCount: 2, DescribeQuery: Describe, CheckRollup: plan.CheckRollup, CheckProjection: plan.CheckProjection,
		FormatVersion: func() clusterformat.Version { return c.formatVersion },
	})
	if entry.Change == nil {
		return err
	}
	change, err := ddl.DecodeChange(entry.Change.Encode())
	if err == nil {
		c.state = c.state.Apply(change)
	}
	return err
}

func (c *testCatalog) mustExecute(statements ...string) {
	c.t.Helper()
	for _, text := range statements {
		if err := c.execute(text); err != nil {
			c.t.Fatalf("%s: %v", text, err)
		}
	}
}

func (c *testCatalog) checkRefusals(expectedErrors map[string]string) {
	c.t.Helper()
	for text, expected := range expectedErrors {
		if err := c.execute(text); err == nil || !strings.Contains(err.Error(), expected) {
			c.t.Errorf("%s: error %v, expected %q", text, err, expected)
		}
	}
}

func TestInvalidViewsAreRefused(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE source (a UInt8, s String) ORDER BY a", "CREATE TABLE target (a UInt8, m UInt8 MATERIALIZED a) ORDER BY a")
	const create = "CREATE MATERIALIZED VIEW v TO target AS "
	c.checkRefusals(map[string]string{
		create + "SELECT 1 AS a":                                            "must read a table",
		create + "SELECT number AS a FROM numbers(3)":                       "must read a table",
		create + "SELECT a FROM absent":                                     "default.absent does not exist",
		create + "SELECT a FROM target":                                     "would write to its source",
		create + "SELECT a + 1 FROM source":                                 "columns match by name",
		create + "SELECT a, a FROM source":                                  "twice",
		create + "SELECT a AS m FROM source":                                "MATERIALIZED",
		create + "SELECT [s] AS a FROM source":                              `column "a" of the view`,
		create + "SELECT a FROM source JOIN target USING a":                 "only its source",
		create + "SELECT a FROM source WHERE a IN (SELECT a FROM target)":   "only its source",
		"CREATE MATERIALIZED VIEW source TO target AS SELECT a FROM source": "already exists",
		"DROP VIEW source":                                                  "is not a view",
	})
	c.formatVersion = clusterformat.Version3
	c.checkRefusals(map[string]string{create + "SELECT a FROM source": "finalize"})
}

func TestRollupsWaitForFinalization(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE source (a UInt8) ORDER BY a")
	c.formatVersion = clusterformat.Version3
	c.checkRefusals(map[string]string{
		"ALTER TABLE source ADD PROJECTION p (SELECT count())":                                   "finalize",
		"ALTER TABLE source ADD COLUMN s AggregateFunction(count)":                               "finalize",
		"ALTER TABLE source ADD COLUMN s SimpleAggregateFunction(sum, UInt64)":                   "finalize",
		"CREATE TABLE t (a UInt8, PROJECTION p (SELECT count())) ORDER BY a":                     "finalize",
		"CREATE TABLE t (a UInt8) ENGINE = ReplicatedSummingMergeTree ORDER BY a":                "finalize",
		"CREATE TABLE t (s AggregateFunction(count)) ENGINE = Distributed(main, default, later)": "finalize",
		"CREATE TABLE t (a UInt8) ENGINE = AggregatingMergeTree ORDER BY a":                      "finalize",
	})
}
