package operations

import (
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
			node.Query(t, "SELECT 1")
			return status.Health == admin.Degraded && slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
				return problem.Node == node.Name && strings.Contains(problem.Description, c.effect) && strings.Contains(problem.Description, "not a directory")
			})
		})
		require.NoError(t, os.Remove(path))
		f.waitForHealth(admin.Healthy)
	}
	f.verifyContent()
}
