package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func TestFailingWorkOfNodeLowersHealthUntilItSucceeds(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	for _, c := range []struct{ directory, statement, effect string }{
		{"query_log", "SELECT 1", "system.query_log cannot store its records"},
		{"projections", "ALTER TABLE " + table + " ADD PROJECTION totals (SELECT day, count() GROUP BY day)", "cannot store its states"},
	} {
		path := filepath.Join(node.DataDirectory, c.directory)
		node.Kill()
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, node.Start(t.Context()))
		f.waitForStatus("the node is healthy, apart from its work", func(status admin.ClusterStatus) bool { return len(status.Problems) <= 1 })
		node.Query(t, c.statement)
		f.waitForStatus("the status names the work and its cause", func(status admin.ClusterStatus) bool {
			return status.Health == admin.Degraded && slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
				return problem.Node == node.Name && strings.Contains(problem.Description, c.effect) && strings.Contains(problem.Description, "not a directory")
			})
		})
		require.NoError(t, os.Remove(path))
		f.waitForHealth(admin.Healthy)
	}
	f.verifyContent()
}

func TestFailingProjectionIsNamedWithoutValuesOfItsRow(t *testing.T) {
	const value = "erased-person"
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	node.Query(t, "CREATE TABLE notes (text String) ORDER BY text")
	node.Query(t, "INSERT INTO notes SELECT if(number = 0, '"+value+"', '2027-01-01') FROM numbers(100000)")
	node.Query(t, "ALTER TABLE notes ADD PROJECTION days (SELECT toDate(text), count() GROUP BY toDate(text))")
	status := f.waitForHealth(admin.Degraded)
	require.Contains(t, status.Problems[0].Description, "days of table default.notes")
	if text := fmt.Sprint(status.Problems) + node.ReadLogTail(1000); strings.Contains(text, value) {
		t.Errorf("the status or the log has a value of the row: %s", text)
	}
	node.Query(t, "DELETE FROM notes WHERE length(text) > 10")
	f.waitForHealth(admin.Healthy)
}
