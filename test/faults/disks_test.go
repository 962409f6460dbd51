package faults

import (
	"os"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// replaceDisk kills node and moves source into the place of its data directory.
func replaceDisk(t *testing.T, node *clustertest.Node, source string) {
	t.Helper()
	require.NoError(t, node.Erase())
	require.NoError(t, os.Rename(source, node.DataDirectory))
}

func TestTwoDisksAndRegistryLost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"survivor keeps running", "survivor restarts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			nodes := f.listByRole()
			survivor := nodes[1]
			nodes[2].Kill() // The survivor acknowledges every insert.
			f.insertBatches(survivor, 2)
			f.dropPartition(survivor, 1)
			batches := f.insertBatches(survivor, 3)
			f.mergeParts(survivor)
			batches = append(batches, f.insertBatches(survivor, 2)...)
			require.NoError(t, nodes[0].Erase())
			require.NoError(t, nodes[2].Erase())
			if name == "survivor restarts" {
				survivor.Kill()
			}
			require.NoError(t, f.EraseCoordinators(t.Context()))
			f.startNodes(f.Nodes...)
			f.waitForRefusal(survivor, "may lack saved inserts")
			f.runRestore(0, "--assume-lost", nodes[0].Name, "--abandon-ddl")
			f.verifyReplicas()
			f.retryBatches(nodes[0], true, batches...)
		})
	}
}

// The replica that acknowledged the newest rows returns without them, while their other holder is down.
func TestEmptyOrOldDiskDoesNotOutvoteHolder(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"empty", "old"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			holder, replaced, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			f.stopMerges()
			f.insertBatches(holder, 2)
			f.verifyReplicas()
			killNodes(replaced, lagging)
			replacement := t.TempDir()
			if name == "old" {
				replacement = copyDirectory(t, replaced.DataDirectory)
			}
			f.startNodes(replaced)
			batches := f.insertBatches(holder, 3)
			holder.Kill()
			replaceDisk(t, replaced, replacement)
			f.wipeRegistry()
			f.startNodes(replaced, lagging)

			lagging.WaitForResult(t, "SELECT count() FROM system.replicas"+whereTable+" AND toString(waiting_for) LIKE '%"+holder.Name+"%'", "1")
			for _, node := range []*clustertest.Node{replaced, lagging} {
				f.requireRefusal(node, "")
				if result, err := node.Execute(t, client.Request{Query: contentQuery}); err == nil && !result.Stale {
					t.Fatalf("%s answered without the stale mark:\n%s", node.Name, result.Text())
				}
			}
			f.startNodes(holder)
			if name == "empty" {
				f.acceptEmptyDisk(replaced)
			}
			f.verifyReplicas()
			f.retryBatches(replaced, true, batches...)
		})
	}
}

func TestOldDiskFetchesOnlyNewerRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.stopMerges()
	f.insertBatches(f.Nodes[0], 3)
	f.verifyReplicas()
	rewound := f.listByRole()[0]
	const sizeQuery = "SELECT sum(bytes_on_disk) FROM system.parts" + whereTable + " AND active AND partition_id = '0'"
	oldBytes := f.queryNumber(rewound, sizeQuery)
	rewound.Kill()
	oldDisk := copyDirectory(t, rewound.DataDirectory)
	f.startNodes(rewound)
	batches := f.insertBatches(rewound, 3)
	f.dropPartition(rewound, 1) // The old disk has rows of it.
	f.verifyReplicas()
	lackedBytes := f.queryNumber(rewound, sizeQuery) - oldBytes

	replaceDisk(t, rewound, oldDisk)
	f.startNodes(rewound)
	f.requireContent(rewound, f.query(rewound, contentQuery+" SETTINGS select_sequential_consistency = 1"))
	f.verifyReplicas()
	f.requireFetchedBytes(rewound, lackedBytes)
	f.retryBatches(rewound, false, batches[0])
	f.verifyReplicas()
}

// requireStartRefused runs a server for node on directory, and requires that it exits with expectedTexts.
func requireStartRefused(t *testing.T, configPath, name, directory string, expectedTexts ...string) {
	t.Helper()
	result := clustertest.RunCommand(t, "server", "--config", configPath, "--name", name, "--data-dir", directory)
	if result.ExitCode == 0 {
		t.Fatalf("%s on %s: exit code 0", name, directory)
	}
	require.Contains(t, result.Stderr, expectedTexts...)
}

func TestForeignDataDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	other := clustertest.Start(t, localcluster.Options{})
	other.KillAll()
	f.insertBatches(f.Nodes[0], 6)
	killNodes(f.Nodes...)
	own, sibling, otherShard := f.FindNode("s1r1"), f.FindNode("s1r2"), f.FindNode("s2r1")
	const ownIdentity = "node s1r1 of shard 1 in cluster main"

	requireStartRefused(t, f.ConfigPath, own.Name, sibling.DataDirectory, ownIdentity, "node s1r2 of shard 1 in cluster main")
	requireStartRefused(t, f.ConfigPath, sibling.Name, own.DataDirectory, ownIdentity, "node s1r2 of shard 1 in cluster main")
	requireStartRefused(t, f.ConfigPath, own.Name, otherShard.DataDirectory, ownIdentity, "node s2r1 of shard 2 in cluster main")
	movedPath := f.writeConfig(func(changed *config.Config) { changed.Nodes[0].Name, changed.Nodes[3].Name = otherShard.Name, own.Name })
	requireStartRefused(t, movedPath, own.Name, own.DataDirectory, ownIdentity, "node s1r1 of shard 2 in cluster main")
	renamedPath := f.writeConfig(func(changed *config.Config) { changed.ClusterName = "staging" })
	requireStartRefused(t, renamedPath, own.Name, own.DataDirectory, ownIdentity, "node s1r1 of shard 1 in cluster staging")
	// Both clusters have the default name.
	requireStartRefused(t, f.ConfigPath, own.Name, other.Nodes[0].DataDirectory, f.Config.ClusterID, other.Config.ClusterID)

	f.startNodes(f.Nodes...)
	f.requireContent(own, f.query(own, contentQuery+" SETTINGS select_sequential_consistency = 1"))
}
