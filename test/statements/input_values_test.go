package statements

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestUnixTimeWithAmbiguousUnitIsRefused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, test := range []struct{ columnType, text, expected string }{
		{"DateTime64(3)", "253402300799.999", ""},
		{"DateTime64(3)", "157766400000.0", ""},
		{"DateTime64(0)", "157766400000", ""},
		{"DateTime64(3)", "253402300799", ""},
		{"DateTime64(3)", "253402300799999", ""},
		{"DateTime", "253402300799", ""},
		{"DateTime64(3)", "63072000000", ""},
		{"DateTime64(3)", "-31536000000", ""},
		{"DateTime64(6)", "63072000000000", ""},
		{"DateTime64(3)", "0.000", "1970-01-01 00:00:00.000"},
		{"DateTime64(3)", "157766400000", "1975-01-01 00:00:00.000"},
		{"DateTime64(3)", "-157766400000", "1965-01-01 00:00:00.000"},
		{"DateTime64(3)", "946684800000.0", "2000-01-01 00:00:00.000"},
		{"DateTime64(3)", "10413791999", "2299-12-31 23:59:59.000"},
		{"DateTime64(3)", "32503680000.000", "3000-01-01 00:00:00.000"},
		{"DateTime64(3)", "32503680000000", "3000-01-01 00:00:00.000"},
		{"DateTime64(0)", "32503680000", "3000-01-01 00:00:00"},
		{"DateTime64(6)", "20240131100000", "2024-01-31 10:00:00.000000"},
		{"DateTime", "157766400000", "1975-01-01 00:00:00"},
	} {
		name := fmt.Sprint("t", index)
		runStatements(t, node, "CREATE TABLE "+name+" (time "+test.columnType+") ORDER BY time")
		for _, rows := range []string{"FORMAT CSV\n%s", `FORMAT JSONEachRow {"time": "%s"}`, "VALUES ('%s')"} {
			if insert := "INSERT INTO " + name + " " + fmt.Sprintf(rows, test.text); test.expected == "" {
				expectError(t, node, insert, errcode.IncorrectData, "row 1, column time")
			} else {
				runStatements(t, node, insert)
			}
		}
		expectResult(t, node, "SELECT DISTINCT time FROM "+name, test.expected)
	}
	expectError(t, node, "INSERT INTO t0 SELECT '253402300799.999'", errcode.CannotParseText, `row 1, column "time"`)
	expectError(t, node, "SELECT toDateTime64('63072000000', 3)", errcode.CannotParseText, "63072000000")
	expectResult(t, node, "SELECT toDateTime64('157766400000', 3)", "1975-01-01 00:00:00.000")
}
