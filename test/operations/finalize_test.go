package operations

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestFailedFinalizationNamesNextStep(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetReleasedBinary(t)})
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		result := clustertest.RunCommand(t, append(arguments, "--config", cluster.ConfigPath)...)
		if output := result.Stdout + result.Stderr; !strings.Contains(output, expected) {
			t.Fatalf("output of %q is %q, expected %q", arguments, output, expected)
		}
	}
	requireOutput("upgrade every node first", "upgrade", "finalize")

	for _, node := range cluster.Nodes {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	for _, coordinator := range cluster.Coordinators {
		require.NoError(t, coordinator.Pause())
	}
	requireOutput("the finalization has begun", "upgrade", "finalize")
	requireOutput("No node can be rolled back after that has begun", "status")
	for _, coordinator := range cluster.Coordinators {
		require.NoError(t, coordinator.Resume())
	}
	cluster.FinalizeUpgrade(t)
}
