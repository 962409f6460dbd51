package admin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

func requirePlainRestoreAdvice(t *testing.T, observed observation) {
	t.Helper()
	text := fmt.Sprint(evaluateCluster(observed).Problems)
	if !strings.Contains(text, "Run `lodestone restore`.") || strings.Contains(text, "--assume-lost") || strings.Contains(text, "--abandon-ddl") {
		t.Errorf("problems %s, expected the advice of a restore without force flags", text)
	}
}

func TestShardAdviceComesFromReplicaWithBothLinks(t *testing.T) {
	observed := observeHealthyCluster()
	changeSecondShard(&observed, func(s *shard.GroupStatus) { s.IsLeader, s.IsReadOnly = false, true })
	for name, unlinked := range map[string][]string{"s2r1": {"s2r2"}, "s2r2": {"s2r1"}} {
		observed.reports[name].UnlinkedNodes, observed.reports[name].Groups[0].WaitingFor = unlinked, unlinked
	}
	requirePlainRestoreAdvice(t, observed)
	observed.reports["s2r3"].Groups[0].WaitingFor = []string{"s2r1"}
	action := evaluateCluster(observed).Problems[0].Action
	require.Contains(t, action, "--assume-lost")
	require.Contains(t, action, "repair the link between s2r1 and s2r2")
}

func TestRelayedVoterNeedsNoForceFlag(t *testing.T) {
	observed := observeHealthyCluster()
	observed.catalog = catalog.Health{ReadError: consensus.ErrNoEvidence, WriteError: consensus.ErrNoEvidence, AbsentVoters: []string{"s1r2"}}
	observed.reports["s1r2"].RelayNode = "s1r3"
	requirePlainRestoreAdvice(t, observed)
}

func TestRegistryReadOfOtherNodeProvesQuorum(t *testing.T) {
	observed := observeHealthyCluster()
	observed.coordinators = []coordinator.MemberStatus{{Name: "c1", Error: "timeout"}}
	observed.catalog.WriteError = errors.New("timeout")
	observed.reports["s2r1"].HasReadRegistry = true
	status := evaluateCluster(observed)
	if status.Health != Degraded || len(status.Problems) != 1 || !strings.Contains(status.Problems[0].Action, "--address s2r1") {
		t.Errorf("%s with problems %+v, expected %s with one that refers to s2r1", status.Health, status.Problems, Degraded)
	}
}

func TestFailedLinkBetweenFollowersIsDegraded(t *testing.T) {
	observed := observeHealthyCluster()
	observed.reports["s2r2"].UnlinkedNodes, observed.reports["s2r3"].UnlinkedNodes = []string{"s2r3"}, []string{"s2r2"}
	observed.reports["s2r2"].FailedLinkNodes = []string{"s2r3"} // s2r3 has just restarted.
	if status := evaluateCluster(observed); status.Health != Healthy {
		t.Fatalf("problems %+v, expected none", status.Problems)
	}
	observed.reports["s2r3"].FailedLinkNodes = []string{"s2r2"}
	status := evaluateCluster(observed)
	if status.Health != Degraded || len(status.Problems) != 1 {
		t.Fatalf("health is %s with problems %+v, expected %s with 1 problem", status.Health, status.Problems, Degraded)
	}
	require.Contains(t, status.Problems[0].Description, "the link between s2r2 and s2r3 fails")
}

func TestFailedLinkToUnknownReplicaIsIgnored(t *testing.T) {
	observed := observeHealthyCluster()
	observed.reports["s2r1"].FailedLinkNodes = []string{"s2r4"} // Only the cluster file of shard 2 has this name.
	if status := evaluateCluster(observed); len(status.Problems) != 0 {
		t.Fatalf("problems %+v, expected none", status.Problems)
	}
}
