package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestEscapedNullParameterIsText(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, typeName := range []string{"Nullable(String)", "LowCardinality(Nullable(String))", "Nullable(FixedString(2))"} {
		for text, expected := range map[string]string{`\\N`: "5C4E\n", `\N`: "\\N\n", "ab": "6162\n"} {
			request := client.Request{Query: "SELECT hex({p:" + typeName + "})", Parameters: map[string]string{"p": text}}
			if actual := string(node.MustExecuteWithRetries(t, request).Body); actual != expected {
				t.Errorf("%s as %s: %q, expected %q", text, typeName, actual, expected)
			}
		}
	}
}

func TestDateOutsideDateTimeSaturates(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (day Date, time DateTime('Europe/Berlin')) PARTITION BY day ORDER BY day",
		"INSERT INTO t VALUES (0, 100), (2, 100), (65535, 100)")
	for query, expected := range map[string]string{
		"SELECT toDateTime(day, 'Europe/Berlin') AS x FROM t":                   "[82800,169200,1367249504]",
		"SELECT CAST(day AS DateTime('America/Los_Angeles')) AS x FROM t":       "[28800,201600,1367281904]",
		"SELECT greatest(day, time) AS x FROM t":                                "[82800,169200,4294854000]",
		"SELECT if(time > 0, day, time) AS x FROM t":                            "[82800,169200,4294854000]",
		"SELECT coalesce(toNullable(day), time) AS x FROM t":                    "[82800,169200,4294854000]",
		"SELECT arrayConcat([day], [time])[1] AS x FROM t":                      "[82800,169200,4294854000]",
		"SELECT day AS x FROM t UNION DISTINCT SELECT time FROM t":              "[100,82800,169200,4294854000]",
		"SELECT day AS x FROM t WHERE toDateTime(day, 'Europe/Berlin') < 90000": "[0]",
		"SELECT day AS x FROM t WHERE if(1, day, time) > 4000000000":            "[65535]",
	} {
		expectResult(t, node, "SELECT arraySort(groupArray(toUInt32(x))) FROM ("+query+")", expected)
	}
}

func TestLargeUnixTimeOrNullCountsTicks(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for call, expected := range map[string]string{
		"OrNull('1706695200123', 3)":       "2024-01-31 10:00:00.123",
		"OrZero('1706695200123', 3)":       "2024-01-31 10:00:00.123",
		"OrNull('1706695200123', 6)":       "1970-01-20 18:04:55.200123",
		"OrNull('1706695200123456789', 9)": "2024-01-31 10:00:00.123456789",
		"OrNull('1706695200', 3)":          "2024-01-31 10:00:00.000",
		"OrNull('253402300799', 3)":        "9999-12-31 23:59:59.000",
		"OrNull('253402300800', 3)":        "1978-01-11 21:31:40.800",
		"OrNull('9223372036854775808', 9)": `\N`,
	} {
		expectResult(t, node, "SELECT toDateTime64"+call, expected)
	}
}

func TestInIgnoresMembersOutsideTypeOfKey(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const keys = "WITH materialize(toDate('2079-06-07')) AS day, materialize(CAST('a' AS Enum8('a' = 1))) AS member SELECT "
	for condition, expected := range map[string]string{
		"day IN (SELECT toDate32('1900-01-01'))":               "0",
		"(day, 1) IN (SELECT toDate32('1900-01-01'), 1)":       "0",
		"day IN (toDate32('1900-01-01'))":                      "0",
		"day IN (toDateTime64('1900-01-01 00:00:00', 3))":      "0",
		"day IN (SELECT toDate32('2079-06-07'))":               "1",
		"day IN (toDateTime64('2079-06-07 10:00:00', 3))":      "1",
		"member IN (SELECT '1')":                               "0",
		"[member] IN (SELECT ['1'])":                           "0",
		"member IN (SELECT 'a')":                               "1",
		"toNullable(member) IN (SELECT toFixedString('a', 2))": "1",
		"member IN ('1')":                                      "1",
	} {
		expectResult(t, node, keys+condition, expected)
	}
}

func TestOtherFieldDecidesEqualityOfTupleWithNull(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for condition, expected := range map[string]string{
		"(number, 2) = (100, NULL)":                   "0",
		"(number, 2) = (NULL, 3)":                     "0",
		"(number, 2) != (100, NULL)":                  "1",
		"NOT ((number, NULL) = (100, 2))":             "1",
		"(number, 2) = (0, NULL)":                     `\N`,
		"(number, 2) < (100, NULL)":                   `\N`,
		"(1, 2) = (100, NULL)":                        `\N`,
		"toTypeName((number, number) = (NULL, NULL))": "Nullable(UInt8)",
	} {
		expectResult(t, node, "SELECT "+condition+" FROM numbers(1)", expected)
	}
}

func TestIfKeepsPaddingOfFixedString(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for expression, expected := range map[string]string{
		"if(number = 0, padded, 'b')":                       "610000",
		"if(0, 'b', padded)":                                "610000",
		"if(number = 1, padded, toFixedString('b', 2))":     "6200",
		"if(number = 0, toLowCardinality(padded), 'b')":     "610000",
		"if(number = 0, (padded, 1), ('b', 1)).1":           "610000",
		"ifNull(toNullable(padded), 'b')":                   "610000",
		"if(1, (padded, 1), ('b', 1)).1":                    "61",
		"if(number = 0, [padded], ['b'])[1]":                "61",
		"multiIf(number = 0, padded, number = 5, 'c', 'b')": "61",
		"CASE number WHEN 0 THEN padded ELSE 'b' END":       "61",
		"transform(number, [5], ['b'], padded)":             "61",
	} {
		expectResult(t, node, "WITH toFixedString(materialize('a'), 3) AS padded SELECT hex("+expression+") FROM numbers(1)", expected)
	}
}

func TestFillOfDecimalUsesWrittenDigits(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for clause, expected := range map[string]string{
		"WITH FILL STEP 0.29":                   "[0,0.29,0.58,0.87,1]",
		"DESC WITH FILL STEP -0.29":             "[1,0.71,0.42,0.13,0]",
		"WITH FILL FROM 0.57 TO 1.15 STEP 0.57": "[0,0.57,1,1.14]",
		"WITH FILL TO 3":                        "[0,1,2]",
	} {
		expectResult(t, node, "SELECT groupArray(x) FROM (SELECT toDecimal64(number, 2) AS x FROM numbers(2) ORDER BY x "+clause+")", expected)
	}
}
