// Package placement checks docs/placement.md on real processes, with whole shards down, frozen or forked.
package placement

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) {
	// The tests mostly wait for timeouts, so the default does not depend on the core count.
	if err := flag.Set("test.parallel", "4"); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

// homeCount lets the catalog work without any one shard.
const homeCount = 3

type fixture struct {
	*clustertest.Cluster
	t *testing.T
}

func startFixture(t *testing.T, restoreMode string) *fixture {
	t.Helper()
	return &fixture{t: t, Cluster: clustertest.Start(t, localcluster.Options{
		Shards: homeCount, Restore: restoreMode, NodeCores: 2, Configure: func(cluster *config.Config) { cluster.Limits.MemoryMiB = 512 },
	})}
}

func (f *fixture) countShards() int { return len(f.Nodes) / 3 }

func (f *fixture) getShard(shard int) []*clustertest.Node { return f.Nodes[3*(shard-1) : 3*shard] }

// getNode returns the first running replica of shard.
func (f *fixture) getNode(shard int) *clustertest.Node {
	f.t.Helper()
	for _, node := range f.getShard(shard) {
		if node.IsRunning() {
			return node
		}
	}
	f.t.Fatalf("no replica of shard %d is running", shard)
	return nil
}

func killNodes(nodes ...*clustertest.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func (f *fixture) startNodes(nodes ...*clustertest.Node) {
	f.t.Helper()
	for _, node := range nodes {
		require.NoError(f.t, node.Launch())
	}
	for _, node := range nodes {
		require.NoError(f.t, node.Start(f.t.Context()))
	}
}

func (f *fixture) signalShard(shard int, signal func(*localcluster.Process) error) {
	f.t.Helper()
	for _, node := range f.getShard(shard) {
		require.NoError(f.t, signal(node.Process))
	}
}

// wipeRegistry deletes the keys under prefix, or all if it is empty.
func (f *fixture) wipeRegistry(prefix string) {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), prefix)
	require.NoError(f.t, err)
}

// runRestore runs `lodestone restore` through a node of shard.
func (f *fixture) runRestore(shard int, flags ...string) {
	f.t.Helper()
	arguments := append([]string{"restore", "--config", f.ConfigPath, "--address", f.getNode(shard).Name}, flags...)
	if result := clustertest.RunCommand(f.t, arguments...); result.ExitCode != 0 {
		f.t.Fatalf("restore %q: exit code %d, expected 0:\n%s%s", flags, result.ExitCode, result.Stdout, result.Stderr)
	}
}

// forkShard runs atRisk while the first replica of shard is down, and then restores the shard from that replica alone.
// It returns the stopped node that holds the abandoned branch.
func (f *fixture) forkShard(shard int, atRisk func()) (holder *clustertest.Node) {
	f.t.Helper()
	replicas := f.getShard(shard)
	replicas[0].Kill()
	atRisk()
	killNodes(replicas...)
	require.NoError(f.t, replicas[1].Erase())
	f.wipeRegistry("")
	f.startNodes(replicas[:2]...)
	f.runRestore(shard, "--assume-lost", replicas[2].Name)
	return replicas[2]
}

// restoreFromParts deletes the journals of shard and the registry, and restores both.
func (f *fixture) restoreFromParts(shard int) {
	f.t.Helper()
	killNodes(f.getShard(shard)...)
	for _, node := range f.getShard(shard) {
		require.NoError(f.t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.wipeRegistry("")
	f.startNodes(f.getShard(shard)...)
	f.runRestore(shard, "--from-parts")
}

// outageCase is a scenario on a table of its own, so that many can share one outage. Any step can be nil.
type outageCase struct {
	definition            string // The default is defaultDefinition.
	before, during, after func(*table)
}

// runOutageCases runs each step of all cases concurrently, and finally verifies every table.
func (f *fixture) runOutageCases(cases map[string]outageCase, beginOutage, endOutage func()) {
	tables := map[string]*table{}
	for name, c := range cases {
		tables[name] = f.createTable("case_"+strings.ReplaceAll(name, " ", "_"), c.definition)
	}
	runStep := func(stepName string, selectStep func(outageCase) func(*table)) {
		var steps sync.WaitGroup
		for name, c := range cases {
			if step := selectStep(c); step != nil {
				steps.Go(func() {
					f.t.Run(name+"/"+stepName, func(t *testing.T) {
						tables[name].fixture = &fixture{Cluster: f.Cluster, t: t}
						step(tables[name])
					})
				})
			}
		}
		steps.Wait()
	}
	runStep("before", func(c outageCase) func(*table) { return c.before })
	beginOutage()
	runStep("during", func(c outageCase) func(*table) { return c.during })
	endOutage()
	runStep("after", func(c outageCase) func(*table) { return c.after })
	runStep("verify", func(outageCase) func(*table) { return (*table).verifyReplicas })
}
