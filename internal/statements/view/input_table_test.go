package view

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

func (c *testCatalog) getTable(name string) *ddl.Table {
	return c.state.FindTable(ddl.Qualify(sql.TableName{Name: name}, ""))
}

func TestInexactViewsOfInputTablesAreRefused(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE input (a UInt8, list Array(UInt8)) ENGINE = Null", "CREATE TABLE target (a UInt64) ORDER BY a")
	const create = "CREATE MATERIALIZED VIEW v TO target AS "
	c.checkRefusals(map[string]string{
		create + "SELECT sum(a) AS a FROM input":                                 "would depend on the batches",
		create + "SELECT DISTINCT a FROM input":                                  "would depend on the batches",
		create + "SELECT a FROM (SELECT a FROM input LIMIT 1)":                   "would depend on the batches",
		create + "SELECT row_number() OVER () AS a FROM input":                   "would depend on the batches",
		create + "SELECT a FROM input UNION ALL SELECT 1":                        "only its source",
		create + "SELECT a FROM input CROSS JOIN numbers(2) AS n":                "only its source",
		create + "SELECT rand() AS a FROM input":                                 "deterministic",
		create + "SELECT toUInt32(now()) AS a FROM input":                        "deterministic",
		create + "SELECT a FROM input WHERE today() > '2020-01-01'":              "deterministic",
		create + "SELECT length(hostName()) AS a FROM input":                     "deterministic",
		"CREATE MATERIALIZED VIEW v TO input AS SELECT a FROM target":            "whose engine is Null",
		"CREATE MATERIALIZED VIEW v ORDER BY a POPULATE AS SELECT a FROM input":  "POPULATE",
		"CREATE MATERIALIZED VIEW v ENGINE = Null AS SELECT a FROM input":        "engine Null",
		"CREATE TABLE other (a DateTime DEFAULT now()) ENGINE = Null":            "same value in a retry",
		"CREATE TABLE other (a UInt8) ENGINE = Null ORDER BY a":                  "cannot have",
		"CREATE TABLE other AS input ENGINE = Distributed(main, default, input)": "must be a stored table",
		"ALTER TABLE input DROP PARTITION ALL":                                   "stores no rows",
	})
	c.formatVersion = clusterformat.Version3
	c.checkRefusals(map[string]string{"CREATE TABLE other (a UInt8) ENGINE = Null": "finalize"})
}

func TestViewProtectsItsTables(t *testing.T) {
	c := newTestCatalog(t, "CREATE DATABASE other", "CREATE TABLE other.input (a UInt8, b UInt8) ENGINE = Null",
		"CREATE TABLE target AS other.input ENGINE = MergeTree ORDER BY tuple()", "CREATE MATERIALIZED VIEW v TO target AS SELECT * FROM other.input WHERE b > 0")
	c.checkRefusals(map[string]string{
		"DROP TABLE other.input":                                         "drop the view first",
		"DROP DATABASE other":                                            "drop the view first",
		"DROP TABLE target":                                              "drop the view first",
		"ALTER TABLE other.input DROP COLUMN b":                          "would break",
		"ALTER TABLE other.input ADD COLUMN c UInt8":                     "which its target default.target lacks",
		"ALTER TABLE target DROP COLUMN a":                               "would break",
		"ALTER TABLE v ADD COLUMN c UInt8":                               "ALTER of a materialized view",
		"ALTER TABLE v MODIFY QUERY SELECT max(a) AS a FROM other.input": "would depend on the batches",
		"TRUNCATE v": "TRUNCATE of a materialized view",
	})
	c.mustExecute("ALTER TABLE target ADD COLUMN c UInt8", "ALTER TABLE other.input ADD COLUMN c UInt8", "DROP TABLE target, other.input, v")
}

func TestChangeOfInputFencesTargets(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE input (a UInt8) ENGINE = Null", "CREATE TABLE target (a UInt8, b UInt8) ORDER BY a")
	for _, text := range []string{
		"CREATE MATERIALIZED VIEW first TO target AS SELECT a FROM input", "CREATE MATERIALIZED VIEW second ORDER BY a AS SELECT a FROM input",
		"ALTER TABLE input ADD COLUMN b UInt8", "ALTER TABLE second MODIFY QUERY SELECT b AS a FROM input", "DROP VIEW first",
	} {
		previousVersion := c.getTable("target").Definition.Version
		if c.mustExecute(text); c.getTable("target").Definition.FenceVersion <= previousVersion {
			t.Errorf("%s: the target still accepts inserts of version %d", text, previousVersion)
		}
	}
}

func TestPrintedViewCanBeCreatedAgain(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE input (a UInt8, list Array(UInt8)) ENGINE = Null", "CREATE TABLE target (a UInt64) ORDER BY a")
	for text, expected := range map[string]string{
		"CREATE MATERIALIZED VIEW IF NOT EXISTS v ON CLUSTER main TO target AS WITH r AS (SELECT a FROM input) SELECT a FROM r COMMENT 'c'": "CREATE MATERIALIZED VIEW " +
			"default.v TO default.target (`a` UInt8) AS WITH r AS (SELECT a FROM default.input) SELECT a FROM r COMMENT 'c'",
		"CREATE MATERIALIZED VIEW v ENGINE = MergeTree PARTITION BY e ORDER BY e AS SELECT e FROM input ARRAY JOIN list AS e": "CREATE MATERIALIZED VIEW " +
			"default.v (`e` UInt8) ENGINE = MergeTree PARTITION BY e ORDER BY e AS SELECT e FROM default.input ARRAY JOIN list AS e",
	} {
		for _, statement := range []string{text, expected} {
			if c.mustExecute(statement); ddl.FormatCreateTable(c.getTable("v").Definition, true) != expected {
				t.Errorf("%s prints as\n%s", statement, ddl.FormatCreateTable(c.getTable("v").Definition, true))
			}
			if c.mustExecute("DROP VIEW v"); len(c.state.ListTables()) != 2 {
				t.Errorf("%d tables remain, expected 2", len(c.state.ListTables()))
			}
		}
	}
}

// No record of version 4 says which of two Null tables has sent a stream, so their views cannot be given separate ones later.
// It is correct that the second is refused, and does not take the stream of the first, also if it sends first after the finalization.
func TestExpectedFailureNullTablesOfVersion4ShareStreams(t *testing.T) {
	c := newTestCatalog(t)
	c.formatVersion = clusterformat.Version4
	c.mustExecute("CREATE TABLE target (a UInt8) ORDER BY a")
	getStoredName := func(source string) string {
		return c.state.ListStreamNamespaces(c.getTable(source))[0].GetStoredName("stream")
	}
	for _, source := range []string{"first", "second", "later"} {
		if source == "later" {
			c.formatVersion = clusterformat.Version5
		}
		c.mustExecute("CREATE TABLE "+source+" (a UInt8) ENGINE = Null", "CREATE MATERIALIZED VIEW "+source+"_view TO target AS SELECT a FROM "+source)
	}
	if first := getStoredName("first"); getStoredName("second") != first || getStoredName("later") == first {
		t.Errorf("the stored names are %q, %q and %q, expected only the last to differ", first, getStoredName("second"), getStoredName("later"))
	}
	if change, err := c.state.PlanStreamClaim(c.getTable("second_view").Definition.UUID, "stream"); change == nil || err != nil {
		t.Errorf("change %v and error %v, expected the claim of the known issue", change, err)
	}
}
