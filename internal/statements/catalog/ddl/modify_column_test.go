package ddl

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

func TestRenameRewritesExpressions(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (id UInt8, x Tuple(a Date), y Array(UInt8) DEFAULT arrayMap(x -> x + id, [1]), z Date DEFAULT x.a) ORDER BY id TTL x.a",
		"CREATE TABLE t_all AS t ENGINE = Distributed(main, default, t)", "ALTER TABLE t RENAME COLUMN x TO `new x`, MODIFY COLUMN z Date32 COMMENT 'text'",
		"ALTER TABLE t_all RENAME COLUMN x TO `new x`, MODIFY COLUMN z Date32", "ALTER TABLE t MODIFY SETTING max_parts_in_total = 5, old_parts_lifetime = 1, RESET SETTING max_parts_in_total")
	c.checkDefinition(t, "t", "CREATE TABLE default.t (`id` UInt8, `new x` Tuple(a Date), `y` Array(UInt8) DEFAULT arrayMap((x) -> x + id, [1]), "+
		"`z` Date32 DEFAULT `new x`.a COMMENT 'text') ENGINE = MergeTree ORDER BY id TTL `new x`.a SETTINGS old_parts_lifetime = 1")
}

func TestRefusedColumnChanges(t *testing.T) {
	c := newTestCatalog(t, `CREATE TABLE t (time DateTime, day Date MATERIALIZED toDate(time), other Date MATERIALIZED today(), id UInt32, kind Enum8('a' = 1), label Enum8('a' = 1),
		n Int32, created DateTime DEFAULT now(), expiry DateTime DEFAULT time + INTERVAL 100 YEAR, shifted Array(Int64) DEFAULT arrayMap(v -> v + n, [1]), old UInt8, dropped UInt8)
		ENGINE = ReplicatedMergeTree PARTITION BY toYYYYMM(time) ORDER BY (id, kind, toString(label)) TTL expiry`,
		"CREATE TABLE t_all AS t ENGINE = Distributed(main, default, t)", "CREATE TABLE sums (id UInt8, total UInt32) ENGINE = SummingMergeTree(total) ORDER BY id",
		"ALTER TABLE t RENAME COLUMN old TO new", "ALTER TABLE t ON CLUSTER main DROP COLUMN dropped", "ALTER TABLE t MODIFY COLUMN kind Enum8('a' = 1, 'b' = 2) AFTER id")
	for statement, expected := range map[string]string{
		"t RENAME COLUMN id TO key":                             "ORDER BY uses",
		"t RENAME COLUMN time TO moment":                        "PARTITION BY uses",
		"t RENAME COLUMN n TO id":                               "already exists",
		"t RENAME COLUMN absent TO other":                       "has no column",
		"t RENAME COLUMN n TO v":                                "a lambda",
		"t RENAME COLUMN n TO `a.b`":                            "another prefix",
		"t RENAME COLUMN n TO dropped":                          "when a deduplication window has passed",
		"t ADD COLUMN old UInt8":                                "when a deduplication window has passed",
		"t RENAME COLUMN n TO m, ADD COLUMN n UInt8":            "separate statements",
		"t RENAME COLUMN n TO m, ADD COLUMN k DEFAULT m":        "two statements",
		"t MODIFY COLUMN n Int16":                               "from Int32 to Int16",
		"t MODIFY COLUMN n UInt64":                              "from Int32 to UInt64",
		"t MODIFY COLUMN n Float32":                             "from Int32 to Float32",
		"t MODIFY COLUMN n Decimal(10, 1)":                      "from Int32 to Decimal(10, 1)",
		"t MODIFY COLUMN n String":                              "from Int32 to String",
		"t MODIFY COLUMN created DateTime64(3, 'Asia/Tokyo')":   "is not supported",
		"t MODIFY COLUMN kind Enum8('a' = 2, 'b' = 1)":          "must hold every value",
		"t MODIFY COLUMN id UInt64":                             "ORDER BY uses",
		"t MODIFY COLUMN label Enum8('a' = 1, 'b' = 2)":         "ORDER BY uses",
		"t MODIFY COLUMN time DEFAULT 5":                        "the partition of a row",
		"t MODIFY COLUMN day Date32":                            "the partition of a row",
		"t MODIFY COLUMN other MATERIALIZED toDate(time)":       "the partition of a row",
		"t MODIFY COLUMN expiry DEFAULT time":                   "can overflow",
		"t MODIFY COLUMN created REMOVE DEFAULT":                "now()",
		"t MODIFY COLUMN n DEFAULT rand()":                      "now()",
		"t MODIFY COLUMN n DEFAULT absent":                      "absent",
		"t MODIFY COLUMN n DEFAULT shifted[1]":                  "depends on itself",
		"t MODIFY COLUMN n MATERIALIZED 1":                      "whether column",
		"t MODIFY COLUMN n Int64 FIRST":                         "cannot move",
		"t MODIFY COLUMN n REMOVE DEFAULT":                      "has no DEFAULT",
		"t MODIFY SETTING index_granularity = 1":                "cannot be changed",
		"t MODIFY SETTING max_threads = 1":                      "unknown",
		"t MODIFY SETTING replicated_deduplication_window = -1": "unsigned integer",
		"t MODIFY SETTING replicated_deduplication_window = 0":  "insert_deduplicate = 0",
		"t_all MODIFY COLUMN n Int64":                           "does not change its target",
		"t_all RENAME COLUMN n TO m":                            "does not change its target",
		"sums RENAME COLUMN total TO other":                     "the engine uses",
		"sums MODIFY COLUMN total Float64":                      "combine the saved rows",
	} {
		if err := c.execute(t, "ALTER TABLE "+statement); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", statement, err, expected)
		}
	}
	table, _ := c.state.Resolve(Qualify(sql.TableName{Name: "t"}, ""))
	c.state = c.state.Apply(c.state.PlanPassedFence(table))
	require.NoError(t, c.execute(t, "ALTER TABLE t ADD COLUMN old UInt8, RENAME COLUMN n TO dropped"))

	statement, err := sql.Parse("ALTER TABLE t MODIFY COLUMN new UInt64")
	require.NoError(t, err)
	_, err = Plan(c.state, Request{Statement: statement, FormatVersion: func() clusterformat.Version { return clusterformat.Version3 }})
	require.Contains(t, err.Error(), "MODIFY COLUMN needs cluster format version 4")
}
