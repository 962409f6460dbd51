package compatibility

import (
	"os/exec"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestForcedRestoreIsRefusedBesideVersion3(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetReleasedBinary(t)})
	nodes, binary := cluster.Nodes, clustertest.GetBinary(t)
	upgrade := func(node *clustertest.Node) {
		node.Command[0] = binary
		require.NoError(t, node.Restart(t.Context()))
	}
	restore := func(flags ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), binary, append([]string{"restore", "--config", cluster.ConfigPath}, flags...)...).CombinedOutput()
		return string(output), err
	}
	nodes[0].Query(t, "CREATE TABLE t (id UInt8) ORDER BY id")
	upgrade(nodes[1]) // The command has to skip the first node of the configuration.
	nodes[2].Kill()
	if output, err := restore("--assume-lost", nodes[2].Name, "--address", nodes[0].Name); err == nil || !strings.Contains(output, "runs v0.3") {
		t.Errorf("error %v and output %q with the address of a node of v0.3, expected a refusal", err, output)
	}
	for _, flags := range [][]string{{"--assume-lost", nodes[2].Name}, {"--from-parts"}} {
		if output, err := restore(flags...); err == nil || !strings.Contains(output, "restart "+nodes[0].Name+" with this release") {
			t.Errorf("%q: error %v and output %q, expected a refusal that names %s", flags, err, output, nodes[0].Name)
		}
	}
	upgrade(nodes[0])
	if output, err := restore("--assume-lost", nodes[2].Name); err != nil {
		t.Errorf("error %v and output %q after the upgrade of every running replica", err, output)
	}
}
