package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// findLogLine returns a line of any node's log that has all of texts, or "".
func (f *fixture) findLogLine(texts ...string) string {
	for _, node := range f.Nodes {
		for line := range strings.Lines(node.ReadLogTail(10_000)) {
			if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) }) {
				return line
			}
		}
	}
	return ""
}

func (f *fixture) waitForWarning(texts ...string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "a warning is logged", func() error {
		if f.findLogLine(append(texts, `"level":"WARN"`)...) == "" {
			return fmt.Errorf("no warning has %q", texts)
		}
		return nil
	})
}

func TestLossesAndRemovalsAreLoggedWithTableNames(t *testing.T) {
	t.Parallel()
	const tableAttribute = `"table":"` + table + `"`
	f := startFixture(t, localcluster.Options{})
	if line := f.findLogLine("registry_problem"); line != "" {
		t.Fatalf("a new table was logged as a loss: %s", line)
	}
	f.wipeRegistry()
	f.verifyContent()
	f.waitForWarning("restored the registry", "the registry is missing", tableAttribute)

	f.KillCoordinators()
	f.waitForWarning("refuses writes", "coordination service", tableAttribute)
	_, err := f.Nodes[0].Execute(t, client.Request{Query: "INSERT INTO " + table + " VALUES ('2027-03-01', 1)"})
	require.Contains(t, fmt.Sprint(err), "shard 1 of table "+table)
	require.NoError(t, f.StartCoordinators(t.Context()))
	f.waitForHealth(admin.Healthy)

	for _, step := range [][]string{
		{"ALTER TABLE " + table + " DROP PARTITION " + evenPartition, "DROP PARTITION", evenPartition, tableAttribute},
		{"ALTER TABLE " + table + " DETACH PARTITION ID '" + oddPartition + "'", "DETACH PARTITION", oddPartition, tableAttribute},
		{"TRUNCATE " + table, "TRUNCATE", tableAttribute},
		{"DROP TABLE " + table, "DROP TABLE", tableAttribute},
		{"DROP DATABASE ads", "DROP DATABASE", `"database":"ads"`},
	} {
		f.Nodes[0].Query(t, step[0])
		f.waitForWarning(append(step[1:], `"user":"default"`)...)
	}
}
