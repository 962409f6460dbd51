package operations

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// startTwoFounders returns three members in the order of their peer addresses. The first two have founded the ensemble and
// hold ensembleTestKey. The third has never started.
func startTwoFounders(t *testing.T) (*clustertest.Cluster, []*localcluster.Coordinator) {
	t.Helper()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	addresses := map[string]string{}
	for _, member := range cluster.Config.Coordinators {
		addresses[member.Name] = config.JoinAddress(member.Host, member.PeerPort)
	}
	members := slices.SortedFunc(slices.Values(cluster.Coordinators), func(a, b *localcluster.Coordinator) int {
		return strings.Compare(addresses[a.Name], addresses[b.Name])
	})
	for _, member := range members {
		require.NoError(t, member.Erase())
	}
	require.NoError(t, errors.Join(members[0].Launch(), members[1].Start(t.Context())))
	writeEnsembleKey(t, cluster)
	requireKeyOnMembers(t, members[:2])
	return cluster, members
}

func TestLateCoordinatorCompletesQuorum(t *testing.T) {
	t.Parallel()
	cluster, members := startTwoFounders(t)
	members[1].Kill()
	require.NoError(t, members[2].Launch())
	requireKeyOnMembers(t, members[2:])
	requireKeyOnEveryMember(t, cluster) // Restarts the second member.
}

// The witness of the third member is down, so the second founds a new ensemble with it. The keys survive, and the first joins later.
func TestLateCoordinatorCompletesQuorumWithoutWitness(t *testing.T) {
	t.Parallel()
	cluster, members := startTwoFounders(t)
	members[0].Kill()
	require.NoError(t, members[2].Launch())
	requireKeyOnMembers(t, members[2:])
	requireKeyOnEveryMember(t, cluster) // Restarts the first member.
}
