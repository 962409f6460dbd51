package operations

import (
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func TestStatusNamesViewInsteadOfItsInnerTable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	for _, statement := range []string{
		"CREATE TABLE input (id UInt32) ENGINE = Null", "CREATE MATERIALIZED VIEW copies ENGINE = MergeTree ORDER BY id AS SELECT id FROM input", "INSERT INTO input VALUES (1)",
	} {
		f.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: statement})
	}
	f.wipeRegistry()
	f.waitForStatus("a problem names the view", func(status admin.ClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool { return problem.Table == "default.copies" })
	})
	if output := f.runCommand("status").Stdout; strings.Contains(output, ".inner_id.") {
		t.Errorf("the status names an inner table:\n%s", output)
	}
	requireExit(t, f.runCommand("restore", "--table", "default.copies"), 0)
	f.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO input VALUES (2)"})
}

func TestOnlyAdminSeesConditionOfDelete(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Secure: true})
	node := f.Nodes[0]
	for _, statement := range []string{
		"CREATE TABLE people (email String) ORDER BY tuple()", "INSERT INTO people VALUES ('erased'), ('kept')",
		"SYSTEM STOP MERGES people", "DELETE FROM people WHERE email = 'erased'",
	} {
		node.MustExecuteWithRetries(t, client.Request{Query: statement})
	}
	const query = "SELECT command FROM system.mutations"
	node.WaitForResult(t, query, `DELETE WHERE email = \'erased\'`)
	reader := clustertest.Node{Node: node.Node, Client: f.connectAs(config.ReaderUserName, f.readPassword(config.ReaderUserName))}
	reader.WaitForResult(t, query, "DELETE")
}
