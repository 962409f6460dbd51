package view

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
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
	return c.executeStatement(statement)
}

func (c *testCatalog) executeStatement(statement sql.Statement) error {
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

// WRONG-680: without a seal, an insert can be queued between the delivery and the statement.
func TestChangeOfSiblingViewsNeedsSealedQueue(t *testing.T) {
	c := newTestCatalog(t)
	c.state.DigestKey = "key"
	c.mustExecute("CREATE TABLE input (a UInt8) ENGINE = Null", "CREATE TABLE target (a UInt8) ORDER BY a",
		"CREATE MATERIALIZED VIEW low TO target AS SELECT a FROM input WHERE a < 5", "CREATE MATERIALIZED VIEW high TO target AS SELECT a FROM input WHERE a >= 5",
		"CREATE MATERIALIZED VIEW single ORDER BY a SETTINGS insert_queue = 1 AS SELECT a FROM input", "CREATE TABLE other (a UInt8) ENGINE = Null")
	target := c.state.FindTable(sql.TableName{Database: "default", Name: "target"}).Definition
	target.QueueState = schema.QueuePresent // With the setting, the second view would have needed a seal.
	for statement, expectsSeal := range map[string]bool{
		"DROP VIEW high": true, "ALTER TABLE low MODIFY QUERY SELECT a FROM input": true, "ALTER TABLE input ADD COLUMN b UInt8": true,
		"CREATE MATERIALIZED VIEW third TO target AS SELECT a FROM input": true, "ALTER TABLE single MODIFY QUERY SELECT a FROM input WHERE a > 0": false,
	} {
		err := c.execute(statement)
		if needed, isNeeded := errors.AsType[*ddl.QueueDrainNeededError](err); !isNeeded || (needed.SealedPartitionIDs != nil) != expectsSeal {
			t.Errorf("%s: error %#v, expected a delivery, under a seal: %t", statement, err, expectsSeal)
		}
	}
	c.mustExecute("DROP VIEW single", "CREATE MATERIALIZED VIEW unrelated TO target AS SELECT a FROM other")
}

// LOSS-946: a query that was planned before the statement must not derive rows from the inserts after it.
func TestChangeOfTargetRefusesEarlierPlans(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE source (a UInt8) ORDER BY a", "CREATE TABLE target (a UInt8, b UInt8 DEFAULT 1) ORDER BY a",
		"CREATE MATERIALIZED VIEW v TO target AS SELECT a FROM source")
	getTable := func(name string) *schema.Table {
		return c.state.FindTable(sql.TableName{Database: "default", Name: name}).Definition
	}
	source := getTable("source")
	require.NoError(t, c.executeStatement(&ddl.ArchiveStep{SourceUUID: source.UUID, Action: ddl.BeginArchive, SealedPartitionIDs: []string{""}}))
	require.NoError(t, c.executeStatement(&ddl.ArchiveStep{SourceUUID: source.UUID, Action: ddl.FinishArchive, Version: getTable("source").GetPendingVersion()}))
	planned := []*schema.Table{getTable("source"), getTable("target")}
	statement, err := sql.Parse("ALTER TABLE target MODIFY COLUMN b DEFAULT 2")
	require.NoError(t, err)
	require.NoError(t, c.executeStatement(&ddl.AfterArchives{Statement: statement, Versions: map[string]uint64{source.UUID: source.Version}}))
	for _, earlier := range planned {
		if actual := getTable(earlier.Name).RollupVersion; actual <= earlier.Version {
			t.Errorf("table %s has the RollupVersion %d, expected more than %d", earlier.Name, actual, earlier.Version)
		}
	}
}
