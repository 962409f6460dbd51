package operations

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestInitSpreadsProcessesOverZones(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "production")
	path := filepath.Join(directory, config.FileName)
	runInit := func(nodes, coordinators string) clustertest.CommandResult {
		return clustertest.RunCommand(t, "init", "--dir", directory, "--nodes", nodes, "--coordinators", coordinators, "--coordinator-count=3")
	}
	const nodes = "db1@a,db2@a,db3@b,db4@b,db5@c,db6@c"
	requireExit(t, runInit("db1@a,db2@a,db3@b", "e1@a,e2@b,e3@c"), 1, "zone a has 2 of 3 nodes")
	requireExit(t, runInit(nodes, "e1@a,e2@a,e3@c"), 1, "the loss of zone a, which has c1 and c3, leaves the coordinators without a quorum")
	requireExit(t, runInit(nodes, "e1@a,e2@b,e3"), 1, "coordinators[2].zone: is required for host e3")
	requireExit(t, runInit(nodes, "e1@a,e2@a,e3@b,e4@c"), 0)
	requireExit(t, clustertest.RunCommand(t, "check-config", "--config", path), 0, "6 nodes, 3 coordinators")

	cluster, err := config.Load(path)
	require.NoError(t, err)
	cluster.Nodes[4].Zone = "c"
	_, err = cluster.Save()
	require.NoError(t, err)
	requireExit(t, clustertest.RunCommand(t, "check-config", "--config", path), 1, "zone c, which has s2r2 and s2r3, leaves shard 2 without a quorum")
}

func TestStatusNamesLostZone(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{HasZones: true, Coordinators: 3})
	for _, process := range f.ListZoneProcesses("c") {
		process.Kill()
	}
	clustertest.WaitUntil(t, "status names the zone", func() error {
		text := strings.Join(strings.Fields(f.runCommand("status").Stdout), " ")
		for _, expected := range []string{"is DEGRADED", "DEGRADED cluster: no process of zone c answers", "a 1 of 1 1 of 1", "c 0 of 1 0 of 1 0"} {
			if !strings.Contains(text, expected) {
				return fmt.Errorf("output %q, expected %q in it", text, expected)
			}
		}
		return nil
	})
}
