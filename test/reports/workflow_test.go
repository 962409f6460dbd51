package reports

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

type workflowStep struct {
	statement     string
	expectedLines []string
}

func readWorkflow(t *testing.T) (steps []workflowStep) {
	script, err := os.ReadFile("testdata/workflow.sql")
	require.NoError(t, err)
	pending := ""
	for line := range strings.Lines(string(script)) {
		switch expected, isExpected := strings.CutPrefix(line, "--   "); {
		case isExpected:
			last := &steps[len(steps)-1]
			last.expectedLines = append(last.expectedLines, strings.TrimSuffix(expected, "\n"))
		case strings.HasSuffix(line, ";\n"):
			steps, pending = append(steps, workflowStep{statement: strings.TrimSpace(pending + line)}), ""
		case !strings.HasPrefix(line, "--"):
			pending += line
		}
	}
	return steps
}

// runNativeQuery is runQuery over the native protocol, without retries.
func runNativeQuery(t *testing.T, node *clustertest.Node, query string) string {
	t.Helper()
	connection, err := clickhouse.Open(&clickhouse.Options{Addr: []string{node.NativeAddress}})
	require.NoError(t, err)
	defer connection.Close()
	if !strings.HasPrefix(query, "SELECT") && !strings.HasPrefix(query, "DESCRIBE") {
		require.NoError(t, connection.Exec(t.Context(), query))
		return ""
	}
	rows, err := connection.Query(t.Context(), query)
	require.NoError(t, err)
	var lines []string
	for rows.Next() {
		var targets []any
		for _, columnType := range rows.ColumnTypes() {
			targets = append(targets, reflect.New(columnType.ScanType()).Interface())
		}
		require.NoError(t, rows.Scan(targets...))
		cells := make([]string, len(targets))
		for index, target := range targets {
			cells[index] = fmt.Sprint(reflect.ValueOf(target).Elem())
			if date, isDate := target.(*time.Time); isDate {
				cells[index] = date.Format(time.DateOnly)
			}
		}
		lines = append(lines, strings.Join(cells, "\t"))
	}
	require.NoError(t, rows.Err())
	return strings.Join(lines, "\n")
}

// checkRestoredDatabase replaces a database by its backup, and requires equal definitions and rows.
func checkRestoredDatabase(t *testing.T, node *clustertest.Node, database string) {
	describe := func() (lines []string) {
		for name := range strings.Lines(runQuery(t, node, "SELECT name FROM system.tables WHERE database = '"+database+"' AND name NOT LIKE '.inner%' AND engine != 'Null' ORDER BY name")) {
			table := database + "." + strings.TrimSpace(name)
			lines = append(lines, runQuery(t, node, "SHOW CREATE TABLE "+table))
			lines = append(lines, slices.Sorted(strings.SplitSeq(runQuery(t, node, "SELECT * FROM "+table), "\n"))...)
		}
		return lines
	}
	expected := describe()
	for _, template := range []string{"BACKUP DATABASE %s TO File('%[1]s')", "DROP DATABASE %s", "RESTORE DATABASE %s FROM File('%[1]s')"} {
		runQuery(t, node, fmt.Sprintf(template, database))
	}
	if actual := describe(); !slices.Equal(actual, expected) {
		t.Errorf("the restored database %s has %q, expected %q", database, actual, expected)
	}
}

// TestWorkflow sends each statement to another node of three shards.
func TestWorkflow(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 3, Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: t.TempDir()}}
	}})
	for protocol, run := range map[string]func(*testing.T, *clustertest.Node, string) string{"HTTP": runQuery, "native": runNativeQuery} {
		for index, step := range readWorkflow(t) {
			if database, isDrop := strings.CutPrefix(step.statement, "DROP DATABASE "); isDrop && protocol == "HTTP" && !strings.HasPrefix(database, "IF") {
				checkRestoredDatabase(t, cluster.Nodes[0], strings.TrimSuffix(database, ";"))
			}
			if actual, expected := run(t, cluster.Nodes[index%len(cluster.Nodes)], step.statement), strings.Join(step.expectedLines, "\n"); actual != expected {
				t.Errorf("%s: %s\n  returned %q\n  expected %q", protocol, step.statement, actual, expected)
			}
		}
	}
}
