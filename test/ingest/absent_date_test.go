package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestAbsentDate32IsMinimumDate(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const columns = "(id UInt8, d Date32, p Tuple(Int32, Date32), n Nullable(Date32)) ORDER BY id"
	const absent, omitted = "1900-01-01\t(0,'1900-01-01')\t\\N", "1970-01-01\t(0,'1970-01-01')\t\\N"
	runStatements(t, node, "CREATE TABLE t "+columns, "CREATE TABLE target "+columns, "CREATE TABLE input (id UInt8) ENGINE = Null",
		"CREATE MATERIALIZED VIEW from_input TO t AS SELECT id FROM input", "CREATE TABLE source (id UInt8) ORDER BY id",
		"CREATE MATERIALIZED VIEW from_source TO target AS SELECT id FROM source",
		"INSERT INTO t (id) VALUES (1)", "INSERT INTO t (id) SELECT 2", "INSERT INTO input VALUES (3)", "INSERT INTO source VALUES (1)",
		`INSERT INTO t FORMAT JSONEachRow {"id":4}`, `INSERT INTO t (id, d, p) FORMAT JSONEachRow {"id":5} {"id":6,"d":"1970-01-01"}`,
		"ALTER TABLE source ADD COLUMN d Date32", "ALTER TABLE source ADD COLUMN e Date", "ALTER TABLE source MODIFY COLUMN d DEFAULT '2000-01-01'",
		"ALTER TABLE source MODIFY COLUMN e Date32", "INSERT INTO source (id) VALUES (2)")
	for query, expected := range map[string]string{
		"SELECT DISTINCT d, p, n FROM t WHERE id <= 3": absent,
		"SELECT DISTINCT d, p, n FROM t WHERE id > 3":  omitted,
		"SELECT DISTINCT d, p, n FROM target":          absent,
		"SELECT d, e FROM source ORDER BY id":          "1900-01-01\t1970-01-01\n2000-01-01\t1900-01-01",
		"SELECT id FROM source WHERE d < '1950-01-01'": "1",
	} {
		if actual := node.Query(t, query); actual != expected {
			t.Errorf("%s: %q, expected %q", query, actual, expected)
		}
	}
}

func TestAbsentDate32OfNestedIsMinimumDate(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (id UInt8, n Nested(a UInt8, d Date32, p Tuple(i Int32, d Date32), u Nullable(Date32))) ORDER BY id",
		"INSERT INTO t (id, `n.a`) VALUES (1, [1])", "ALTER TABLE t ADD COLUMN `n.e` Array(Date32)", "ALTER TABLE t ADD COLUMN `n.q` Array(Tuple(i Int32, d Date32))",
		"INSERT INTO t (id, `n.a`) VALUES (2, [1])")
	const expected = "['1900-01-01']\t[(0,'1900-01-01')]\t[NULL]\t['1900-01-01']\t[(0,'1900-01-01')]"
	if actual := node.Query(t, "SELECT DISTINCT n.d, n.p, n.u, n.e, n.q FROM t"); actual != expected {
		t.Errorf("%q, expected %q", actual, expected)
	}
}

func TestDate32OfPreviousReleaseKeepsItsValues(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetVersion4Binary(t)})
	node := cluster.Nodes[0]
	runStatements(t, node, "CREATE TABLE t (id UInt8) ORDER BY id", "INSERT INTO t VALUES (1)", "ALTER TABLE t ADD COLUMN a Date32")
	for _, upgraded := range cluster.Nodes {
		upgraded.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, upgraded.Restart(t.Context()))
	}
	runStatements(t, node, "ALTER TABLE t ADD COLUMN b Date32")
	cluster.FinalizeUpgrade(t)
	runStatements(t, node, "ALTER TABLE t ADD COLUMN c Date32", "INSERT INTO t (id) VALUES (2)")
	for range 2 {
		if actual, expected := node.Query(t, "SELECT DISTINCT a, b, c FROM t"), "1970-01-01\t1970-01-01\t1900-01-01"; actual != expected {
			t.Errorf("%q, expected %q", actual, expected)
		}
		runStatements(t, node, "OPTIMIZE TABLE t FINAL")
	}
}
