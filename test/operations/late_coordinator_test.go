package operations

import (
	"errors"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The third member has never voted in this ensemble, so it is correct to form a quorum with the first.
func TestExpectedFailureLateCoordinatorDoesNotCompleteQuorum(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	members := cluster.Coordinators
	for _, member := range members {
		require.NoError(t, member.Erase())
	}
	require.NoError(t, errors.Join(members[0].Launch(), members[1].Start(t.Context())))
	writeEnsembleKey(t, cluster)
	members[1].Kill()

	launchWithoutMajority(t, members[2])
	clustertest.WaitUntil(t, "the third member reports the missing quorum", func() error {
		if line := members[2].ReadLogTail(1); !strings.Contains(line, "the ensemble has no quorum") {
			return errors.New(line)
		}
		return nil
	})
	requireKeyOnEveryMember(t, cluster) // Restarts the second member.
}
