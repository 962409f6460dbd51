package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestEmptyDiskAndWipeGetNoAdviceToAbandonDDL(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	f.requireCommand("status --wait 30s", 0)
	killNodes(f.Nodes...)
	erased := f.Nodes[1]
	require.NoError(t, erased.Erase())
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	for _, command := range []string{"restore", "status"} {
		result := clustertest.RunCommand(t, command, "--config", f.ConfigPath)
		output := strings.Join(strings.Fields(result.Stdout+result.Stderr), " ")
		require.Contains(t, output, "gone for good, run `lodestone restore --assume-lost "+erased.Name+"`")
		if strings.Contains(output, "--abandon-ddl") {
			t.Errorf("%s advises --abandon-ddl: %s", command, output)
		}
	}
	f.requireCommand("restore --assume-lost "+erased.Name, 0)
	f.requireOwnCatalog()
}

// The shard has logged a generation of which no copy of the catalog remains, and has no leader when the command begins.
func TestOneRestorePassesGenerationOfLeaderlessShard(t *testing.T) {
	t.Parallel()
	f, holder, _ := startWithAbsentHolder(t)
	oldCopy := copyDirectory(t, holder.DataDirectory)
	f.requireCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0)
	f.query(f.Nodes[2], "ALTER TABLE "+table+" MODIFY COMMENT 'logged'")
	killNodes(f.Nodes[1:]...)
	require.NoError(t, holder.Erase())
	f.wipeRegistry()
	require.NoError(t, holder.Launch()) // It creates its identity.
	holder.WaitForResult(t, "SELECT 1", "1")
	holder.Kill()
	for _, name := range []string{"catalog.log", "catalog.vote", "catalog.confirmed"} {
		content, err := os.ReadFile(filepath.Join(oldCopy, name))
		require.NoError(t, err)
		for _, node := range f.Nodes {
			require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, name), content, 0o600))
		}
	}
	f.startNodes(f.Nodes...)
	f.requireCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0, "TTL is suspended")
	f.insertBatches(f.Nodes[2], 1)
}
