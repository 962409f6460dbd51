package view

import (
	"fmt"
	"strings"
	"testing"
)

const createEvents = "CREATE TABLE events (k UInt32, at DateTime, micros UInt32, delta Int32, optional Nullable(Int32), price Decimal(18, 2), " +
	"kind Enum8('view' = 1, 'click' = 2), tags Array(UInt16)) ORDER BY k"

func TestOnlyProvenFormsOfAggregatesAreAccepted(t *testing.T) {
	const plain, summing, aggregating = "MergeTree ORDER BY k", "SummingMergeTree ORDER BY k", "AggregatingMergeTree ORDER BY k"
	for _, example := range []struct{ columns, engine, selected, expectedError string }{
		{"v Int64", summing, "countIf(kind = 'click') - sum(delta) * 2 AS v", ""},
		{"v Decimal(38, 2)", summing, "sum(price * 2) AS v", ""},
		{"v SimpleAggregateFunction(max, DateTime)", aggregating, "maxIf(at, kind = 'click') AS v", ""},
		{"v SimpleAggregateFunction(min, Nullable(DateTime))", aggregating, "minOrNullIf(at, kind = 'click') AS v", ""},
		{"v SimpleAggregateFunction(sumWithOverflow, UInt32)", aggregating, "sumWithOverflow(micros) AS v", ""},
		{"v SimpleAggregateFunction(sumMap, Map(String, UInt64))", aggregating, "sumMap(map('all', micros)) AS v", ""},
		{"v SimpleAggregateFunction(groupUniqArrayArray, Array(UInt32))", aggregating, "groupUniqArrayArray(tags) AS v", ""},
		{"v DateTime", "MergeTree PARTITION BY toDate(v) ORDER BY (k, v)", "min(at) AS v", ""},
		{"n Nested(a UInt32, b Int32, c String)", plain, "groupArray(micros) AS `n.a`, groupArray(delta) AS `n.b`", ""},
		{"v UInt64, w UInt64, x Float64, y Float64 DEFAULT 0.0", summing, "count() AS v, 0 AS w, toFloat64(0) AS x", ""},
		{"v UInt64, w Float64", summing, "CAST(count() AS UInt64) AS v, sum(micros)::Float64 AS w", ""},
		{"v Int64, w Int64", summing, "ifNull(sum(optional), 0) AS v, coalesce(sum(optional), 0) - count() AS w", ""},

		{"v UInt64, w UInt64", summing, "count() AS v, 1 AS w", "needs an aggregate"},
		{"v UInt64", summing, "CAST(count() AS UInt32) AS v", "store the aggregates"},
		{"v Int64", summing, "CAST(sum(price) AS Int64) AS v", "store the aggregates"},
		{"v Int64", summing, "ifNull(sum(optional), 1) AS v", "store the aggregates"},
		{"v UInt64", summing, "sumWithOverflow(micros) AS v", "needs sumWithOverflow"},
		{"v UInt32", plain, "sumWithOverflow(micros) AS v", "use sum"},
		{"v UInt64", summing, "sum(delta) AS v", "declare it as Int64"},
		{"v Map(String, UInt32)", plain, "sumMap(map('all', micros)) AS v", "declare it as Map(String, UInt64)"},
		{"v Map(String, Float64)", plain, "sumMapIf(map('all', toInt64(delta)), k > 0) AS v", "could wrap"},
		{"v Map(String, Float64)", plain, "sumMap(map('all', 1)) AS v", ""},
		{"v Map(String, UInt8)", plain, "maxMap(map('all', micros)) AS v", "could change the order"},
		{"v String", plain, "max(kind) AS v", "could change the order"},
		{"v Array(UInt8)", plain, "min(tags) AS v", "could change the order"},
		{"v Float64", plain, "groupBitOr(micros) AS v", "could change the order or the result"},
		{"v Date", "SummingMergeTree ORDER BY (k, v)", "any(toDate(at)) AS v", "make its value a key"},
		{"v Date", "SummingMergeTree PARTITION BY toYear(v) ORDER BY k", "any(toDate(at)) AS v", "make its value a key"},
		{"v UInt64, billed UInt64 DEFAULT v + 100", plain, "sum(micros) AS v", "reads the aggregate v"},
		{"v DateTime", plain, "minIf(at, kind = 'click') AS v", "use minIfState, or minOrNullIf"},
		{"v Int32", plain, "maxIf(delta, kind = 'click') AS v", "use maxIfState"},
		{"v UInt16", plain, "minArray(tags) AS v", "use minArrayState"},
		{"v UInt32", plain, "anyIf(micros, kind = 'click') AS v", "use anyIfState"},
		{"v UInt32", plain, "anyLast(micros) AS v", "use argMaxState"},
		{"v Nullable(Int64)", plain, "sum(optional) - sum(delta) AS v", "store the aggregates"},
		{"v Decimal(38, 2)", summing, "sum(price / 3 * 2) AS v", "store the aggregates"},
		{"v SimpleAggregateFunction(groupBitXor, UInt32)", aggregating, "k AS v", "needs an aggregate"},
		{"v String", aggregating, "uniqState(micros) AS v", "needs the merge of states"},
		{"n Nested(a UInt32, b Int32)", plain, "groupUniqArray(micros) AS `n.a`, groupUniqArray(delta) AS `n.b`", "one array of tuples"},
		{"`n.a` Array(UInt32), `n.b` Array(UInt8) DEFAULT [1]", plain, "[k] AS `n.a`", "select it in the query"},
	} {
		c := newTestCatalog(t, createEvents, fmt.Sprintf("CREATE TABLE totals (k UInt32, %s) ENGINE = %s", example.columns, example.engine))
		err := c.execute("CREATE MATERIALIZED VIEW v TO totals AS SELECT k, " + example.selected + " FROM events GROUP BY k")
		if (err == nil) != (example.expectedError == "") || !strings.Contains(fmt.Sprint(err), example.expectedError) {
			t.Errorf("%s into %s: error %v, expected %q", example.selected, example.columns, err, example.expectedError)
		}
	}
}

func TestStatementsThatNeedCombinedRowsAreRefused(t *testing.T) {
	const columns = "(k UInt32, version UInt32, cost Int64)"
	c := newTestCatalog(t, createEvents, "CREATE TABLE versions "+columns+" ENGINE = ReplacingMergeTree(version) ORDER BY k",
		"CREATE TABLE sums "+columns+" ENGINE = SummingMergeTree ORDER BY k", "CREATE TABLE log (k UInt8, v SimpleAggregateFunction(anyLast, UInt8)) ORDER BY k")
	const create = "CREATE MATERIALIZED VIEW v ENGINE = MergeTree ORDER BY k "
	c.checkRefusals(map[string]string{
		create + "POPULATE AS SELECT k, cost FROM versions":                                                  "before they are combined",
		create + "POPULATE AS SELECT k, cost FROM sums":                                                      "before they are combined",
		create + "AS SELECT k FROM events ORDER BY k WITH FILL":                                              "cannot have WITH FILL",
		"CREATE TABLE t AS log ENGINE = AggregatingMergeTree ORDER BY k":                                     "cannot keep the last value",
		"CREATE TABLE t (k UInt8, v AggregateFunction(anyLast, UInt8)) ENGINE = SummingMergeTree ORDER BY k": "cannot keep the last value",
		"ALTER TABLE sums ADD COLUMN status SimpleAggregateFunction(anyLast, String)":                        "cannot keep the last value",
	})
}

func TestDefaultsOfTargetHaveOneTimeZone(t *testing.T) {
	const columns, expected = "(at DateTime, local DateTime('America/New_York'))", "give both the same zone"
	c := newTestCatalog(t, "CREATE TABLE stored "+columns+" ORDER BY at", "CREATE TABLE input "+columns+" ENGINE = Null",
		"CREATE TABLE days (at DateTime, day Date DEFAULT toDate(at)) ORDER BY at",
		"CREATE TABLE tokyo_days (at DateTime('Asia/Tokyo'), day Date MATERIALIZED toDate(at)) ORDER BY at",
		"CREATE TABLE tokyo_times (at DateTime('Asia/Tokyo')) ORDER BY toDate(at)",
		"CREATE MATERIALIZED VIEW without_default TO tokyo_times AS SELECT at FROM stored",
		"CREATE MATERIALIZED VIEW in_utc TO days AS SELECT toTimeZone(local, 'UTC') AS at FROM input",
		"CREATE MATERIALIZED VIEW with_day TO days AS SELECT local AS at, toDate(local) AS day FROM input")
	c.checkRefusals(map[string]string{
		"CREATE MATERIALIZED VIEW v TO tokyo_days AS SELECT at FROM stored":   expected,
		"CREATE MATERIALIZED VIEW v TO days AS SELECT local AS at FROM input": expected,
		"ALTER TABLE in_utc MODIFY QUERY SELECT local AS at FROM input":       expected,
		"ALTER TABLE tokyo_times ADD COLUMN day Date DEFAULT toDate(at)":      expected,
	})
}
