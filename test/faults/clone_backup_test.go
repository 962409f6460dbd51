package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
)

func TestCloneKeepsItsDeletesApart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, localcluster.Options{Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: directory}}
	}})
	runStatements := func(node *clustertest.Node, statements ...string) {
		t.Helper()
		for _, statement := range statements {
			node.MustExecuteWithRetries(t, client.Request{Query: statement})
		}
	}
	runStatements(f.Nodes[0], "CREATE TABLE people (id UInt8) ORDER BY id", "INSERT INTO people VALUES (1), (2), (3), (4)", "BACKUP TABLE people TO File('b')")
	runStatements(f.Nodes[0], "CREATE TABLE equal (id UInt8) ORDER BY id", "INSERT INTO equal VALUES (1), (2), (3)",
		"CREATE TABLE merged (id UInt8) ORDER BY id", "INSERT INTO merged VALUES (1)", "INSERT INTO merged VALUES (2)")
	directories, changePorts := f.copyNodes(), f.reserveNodePorts()
	f.startNodes(f.Nodes...)
	clone, stopClone := f.startCopies(f.writeConfig(func(changed *config.Config) { changePorts(changed); changed.CloneID = "staging" }), directories, "--clone")
	defer stopClone()

	// Both deletes have the same table UUID and version.
	runStatements(clone, "DELETE FROM people WHERE id > 2")
	runStatements(f.Nodes[0], "DELETE FROM people WHERE id = 1")
	for node, expected := range map[*clustertest.Node]string{f.Nodes[0]: "[2,3,4]", clone: "[2]"} {
		runStatements(node, "RESTORE TABLE people AS restored FROM File('b')")
		if actual := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT arraySort(groupArray(id)) FROM restored"}).Text(); actual != expected {
			t.Errorf("the restored table has %s, expected %s", actual, expected)
		}
	}

	// LOSS-925: equally many rows of one part are deleted at one version.
	runStatements(clone, "DELETE FROM equal WHERE id = 2 SETTINGS mutations_sync = 2")
	runStatements(f.Nodes[0], "DELETE FROM equal WHERE id = 1 SETTINGS mutations_sync = 2", "BACKUP TABLE equal TO File('base')")
	runStatements(clone, "BACKUP TABLE equal TO File('increment') SETTINGS base_backup = File('base')", "RESTORE TABLE equal AS copy FROM File('increment')")
	if actual := clone.MustExecuteWithRetries(t, client.Request{Query: "SELECT arraySort(groupArray(id)) FROM copy"}).Text(); actual != "[1,3]" {
		t.Errorf("the incremental backup of the clone has %s, expected [1,3]", actual)
	}

	// Each cluster adds another column with one ID, and merges the same parts.
	for node, value := range map[*clustertest.Node]string{f.Nodes[0]: "1", clone: "2"} {
		runStatements(node, "ALTER TABLE merged ADD COLUMN added UInt8 DEFAULT "+value, "OPTIMIZE TABLE merged FINAL")
	}
	runStatements(f.Nodes[0], "BACKUP TABLE merged TO File('merged-base')")
	runStatements(clone, "BACKUP TABLE merged TO File('merged') SETTINGS base_backup = File('merged-base')", "RESTORE TABLE merged AS merged_copy FROM File('merged')")
	if actual := clone.MustExecuteWithRetries(t, client.Request{Query: "SELECT groupArray(added) FROM merged_copy"}).Text(); actual != "[2,2]" {
		t.Errorf("the added column of the clone is restored as %s, expected [2,2]", actual)
	}
}
