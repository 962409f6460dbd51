package differential

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// TestSpecialCases compares the values, names and types of special_cases.sql. It allows no documented difference.
func TestSpecialCases(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, _ int, startCluster func() *clustertest.Cluster) {
		engine, node := startReference(t), startCluster().Nodes[0]
		for _, statement := range readStatements(t, "special_cases.sql") {
			expected, err := engine.Execute(statement, resultFormat)
			require.NoError(t, err)
			actual, err := node.Execute(t, client.Request{Query: statement, Format: resultFormat})
			if difference := describeDifference(string(actual.Body), string(expected.Output), 0); err != nil || difference != "" {
				t.Errorf("%s\n\t%s, error %v", statement, difference, err)
			}
		}
		for _, parameter := range []string{"DateTime=1804154400.5", "DateTime=2027-03-04 10:00:00.5", "Date=2027-03-04 10:00:00", "Date32=1804154400"} {
			typeName, value, _ := strings.Cut(parameter, "=")
			query := "SELECT {value:" + typeName + "}"
			_, err := engine.Query("SET param_value = '" + value + "'")
			require.NoError(t, err)
			_, expectedErr := engine.Query(query)
			_, err = node.Execute(t, client.Request{Query: query, Parameters: map[string]string{"value": value}})
			if !errcode.Is(err, errcode.BadQueryParameter) || !errcode.Is(expectedErr, errcode.BadQueryParameter) {
				t.Errorf("parameter %s: error %v, and %v in ClickHouse, expected code 457 in both", parameter, err, expectedErr)
			}
		}
	})
}
