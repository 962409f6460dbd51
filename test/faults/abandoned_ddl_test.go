package faults

import (
	"fmt"
	"os"
	"os/exec"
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
	f, holder := startWithLostGeneration(t)
	f.requireCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0, "TTL is suspended")
	f.insertBatches(f.Nodes[2], 1)
}

// The shard has no leader during the whole command. It is correct that it accepts inserts once it has one.
func TestExpectedFailureShardThatWasDownNeedsSecondAbandonDDL(t *testing.T) {
	t.Parallel()
	f, holder := startWithLostGeneration(t)
	f.requireCommand("restore --abandon-ddl", 3)
	clustertest.RunCommand(t, "restore", "--assume-lost", holder.Name, "--config", f.ConfigPath)
	f.requireRefusal(f.listByRole()[0], "have changed since version") // A node that knows no leader yet refuses with another error.
	f.requireCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0, "TTL is suspended")
	f.insertBatches(f.Nodes[2], 1)
}

func startWithLostGeneration(t *testing.T) (*fixture, *clustertest.Node) {
	t.Helper()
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
	f.replaceCatalogs(oldCopy)
	f.startNodes(f.Nodes...)
	return f, holder
}

// replaceCatalogs gives every stopped node the catalog of a copied data directory.
func (f *fixture) replaceCatalogs(directory string) {
	f.t.Helper()
	for _, name := range []string{"catalog.log", "catalog.vote", "catalog.confirmed"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(f.t, err)
		for _, node := range f.Nodes {
			require.NoError(f.t, os.WriteFile(filepath.Join(node.DataDirectory, name), content, 0o600))
		}
	}
}

// These are the steps of "Recovering abandoned values" in docs/catalog.md.
func TestAbandonedValuesAreReadableInTemporaryCluster(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t,
		"ALTER TABLE "+table+" ADD COLUMN cost UInt32", "INSERT INTO "+table+" VALUES (1000000, 99, 0, 77)",
		"CREATE TABLE later"+oneColumn, "INSERT INTO later VALUES (5)")
	f.requireCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0)
	f.adoptOnHolder(holder)
	holder.WaitForResult(t, fmt.Sprintf("SELECT uniqExact(batch) FROM %s WHERE batch >= %d", table, exclusive[0]), fmt.Sprint(len(exclusive)+1))
	holder.Kill()

	temporary := &fixture{Cluster: clustertest.Start(t, localcluster.Options{NodeCores: 2}), t: t}
	temporary.KillAll()
	for _, member := range temporary.Coordinators {
		require.NoError(t, member.Erase())
	}
	for _, node := range temporary.Nodes {
		require.NoError(t, node.Erase())
	}
	command := exec.CommandContext(t.Context(), "bash", "-eu", "-c", readRecoveryCommands(t))
	command.Env = append(os.Environ(), "SOURCE="+holder.DataDirectory, "TARGET="+temporary.Nodes[0].DataDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("copy the files: %v\n%s", err, output)
	}
	require.NoError(t, temporary.StartAll(t.Context()))
	temporary.requireCommand("restore --abandon-ddl --from-parts --void-missing", 0)
	temporary.Nodes[0].WaitForResult(t, "SELECT sum(cost) FROM "+table, "77")
	temporary.Nodes[0].WaitForResult(t, "SELECT x FROM later", "5")
}

func readRecoveryCommands(t *testing.T) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(clustertest.GetModuleDirectory(t), "docs", "catalog.md"))
	require.NoError(t, err)
	_, commands, _ := strings.Cut(string(text), "```sh\n")
	commands, _, _ = strings.Cut(commands, "```")
	return commands
}
