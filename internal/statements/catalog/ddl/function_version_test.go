package ddl

import (
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

func TestExpressionsKeepFunctionVersionOfTheirStatement(t *testing.T) {
	const time = "toDateTime64OrZero(s, 3)"
	const create = "CREATE TABLE t (s String, d Date, n UInt32 DEFAULT toUnixTimestamp(d, 'Europe/Berlin')) PARTITION BY toYYYYMM(" + time + ") ORDER BY " + time + " TTL " + time
	checkOutdatedClauses := func(state *State, expected ...string) {
		t.Helper()
		tableLayout, err := layout.Compile(state.ListStoredTables()[0])
		require.NoError(t, err)
		if actual := tableLayout.ListOutdatedClauses(); !slices.Equal(actual, expected) {
			t.Errorf("outdated clauses %q, expected %q", actual, expected)
		}
	}
	checkOutdatedClauses(applyStatements(t, NewState(), clusterformat.Version4, 1, create))
	checkOutdatedClauses(applyStatements(t, NewState(), clusterformat.Version3, 1,
		"CREATE TABLE t (at DateTime, d Date MATERIALIZED toDate(at), n UInt8 DEFAULT 0) PARTITION BY toYYYYMMDD(at) ORDER BY toStartOfHour(at) TTL d + INTERVAL 90 DAY"))

	state := applyStatements(t, NewState(), clusterformat.Version3, 1, create, "ALTER TABLE t MODIFY TTL "+time, "ALTER TABLE t ADD COLUMN a UInt8 DEFAULT 1")
	if encoded := string(encodeJSON(state.ListStoredTables()[0])); strings.Contains(encoded, "_function_version") || strings.Contains(encoded, `"function_version":4`) {
		t.Errorf("76083bc cannot read the definition %s", encoded)
	}
	keys := []string{"PARTITION BY (toDateTime64OrZero)", "the expression of column n (toUnixTimestamp)", "ORDER BY (toDateTime64OrZero)"}
	checkOutdatedClauses(state, append(keys, "TTL (toDateTime64OrZero)")...)
	checkOutdatedClauses(applyStatements(t, state, clusterformat.Version4, 1,
		"ALTER TABLE t MODIFY TTL "+time, "ALTER TABLE t ADD COLUMN b UInt32 DEFAULT toUnixTimestamp(d, 'Europe/Berlin')"), keys...)
}

func TestFunctionVersion5WaitsForFinalization(t *testing.T) {
	const time = "JSONExtract(s, 'DateTime64(3)')"
	for formatVersion, expectedCount := range map[clusterformat.Version]int{clusterformat.Version4: 0, clusterformat.Version5: 4} {
		state := applyStatements(t, NewState(), formatVersion, 1, "CREATE TABLE t (s String, a DateTime64(3) DEFAULT "+time+", b DateTime64(3)) "+
			"PARTITION BY toYear("+time+") ORDER BY s TTL "+time, "ALTER TABLE t MODIFY COLUMN b DEFAULT "+time)
		if encoded := string(encodeJSON(state.ListStoredTables()[0])); strings.Count(encoded, `function_version":5`) != expectedCount {
			t.Errorf("format version %d: expected function version 5 in %d expressions of %s", formatVersion, expectedCount, encoded)
		}
	}
}
