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
	upgrade(nodes[0])
	nodes[2].Kill()
	for _, flags := range [][]string{{"--assume-lost", nodes[2].Name}, {"--from-parts"}} {
		if output, err := restore(flags...); err == nil || !strings.Contains(output, "restart "+nodes[1].Name+" with this release") {
			t.Errorf("%q: error %v and output %q, expected a refusal that names %s", flags, err, output, nodes[1].Name)
		}
	}
	upgrade(nodes[1])
	if output, err := restore("--assume-lost", nodes[2].Name); err != nil {
		t.Errorf("error %v and output %q after the upgrade of every running replica", err, output)
	}
}
