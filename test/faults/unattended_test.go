package faults

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// These tests draw the line between the faults from which a cluster resumes by itself, and those that need an operator.

// requireResumption requires that node accepts inserts and DDL.
func (f *fixture) requireResumption(node *clustertest.Node) {
	f.t.Helper()
	f.insertBatches(node, 1)
	node.MustExecuteWithRetries(f.t, client.Request{Query: fmt.Sprint("CREATE DATABASE IF NOT EXISTS resumed_", len(f.expected))})
}

func (f *fixture) findEtcdLeader() (leader *localcluster.Coordinator) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "etcd has a leader", func() error {
		for _, member := range f.Coordinators {
			if status, err := f.registry.Status(f.t.Context(), "http://"+member.Endpoint); err == nil && status.Leader == status.Header.GetMemberId() {
				leader = member
				return nil
			}
		}
		return fmt.Errorf("none of %d members leads", len(f.Coordinators))
	})
	return leader
}

// waitForRenewedStamps waits until the catalog's key was written, and every head names a Raft term, after previous.
func (f *fixture) waitForRenewedStamps(previous *clientv3.GetResponse) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the stamps name the new term", func() error {
		response, err := f.registry.Get(f.t.Context(), "/lodestone/", clientv3.WithPrefix())
		if err != nil || response.Header.GetRaftTerm() == previous.Header.GetRaftTerm() {
			return fmt.Errorf("etcd has had no election: %w", err)
		}
		for _, stored := range response.Kvs {
			var head registry.Head
			key := string(stored.Key)
			isOldHead := strings.HasSuffix(key, "/head") && (manifest.DecodeValue(stored.Value, &head) != nil || head.Stamp.RaftTerm != response.Header.GetRaftTerm())
			if isOldHead || strings.Contains(key, "/catalog/") && stored.ModRevision <= previous.Header.GetRevision() {
				return fmt.Errorf("key %s has an old stamp", key)
			}
		}
		return nil
	})
}

func TestLossOfZoneNeedsNoOperator(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 5})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	requireCommand(t, 0, "HEALTHY", "status", "--config", f.ConfigPath, "--wait", "1m")
	nodes, leader := f.listByRole(), f.findEtcdLeader()
	previous, err := f.registry.Get(t.Context(), "/absent")
	require.NoError(t, err)
	nodes[0].Kill()
	leader.Kill()
	f.Coordinators[(slices.Index(f.Coordinators, leader)+1)%len(f.Coordinators)].Kill()
	f.waitForRenewedStamps(previous)

	killNodes(nodes[1:]...) // The renewed stamps even cover a restart of both survivors.
	f.startNodes(nodes[1:]...)
	f.requireResumption(nodes[1])
	f.startNodes(nodes[0])
	f.verifyReplicas()
}

func TestRollingRestartOfAllProcessesNeedsNoOperator(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 3})
	for _, node := range f.Nodes {
		require.NoError(t, node.Terminate())
		require.NoError(t, f.findEtcdLeader().Restart(t.Context()))
		f.startNodes(node)
		f.requireResumption(node)
		f.verifyReplicas()
	}
}

func TestRollbackOfEtcdDirectoriesWithAllDisksNeedsNoOperator(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 1})
	member := f.Coordinators[0]
	f.insertBatches(f.Nodes[0], 1)
	member.Kill()
	oldDirectory := copyDirectory(t, member.DataDirectory)
	require.NoError(t, member.Start(t.Context()))
	f.requireResumption(f.Nodes[0])
	f.verifyReplicas()
	f.KillAll()
	require.NoError(t, member.Erase())
	require.NoError(t, os.Rename(oldDirectory, member.DataDirectory))
	require.NoError(t, f.StartAll(t.Context()))
	f.requireResumption(f.Nodes[1])
	f.verifyReplicas()

	f.KillAll()
	require.NoError(t, member.Erase())
	require.NoError(t, f.StartAll(t.Context()))
	f.requireResumption(f.Nodes[2])
	f.verifyReplicas()
}

func TestPowerLossWithDeadNodeNeedsOneCommand(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	f.verifyReplicas()
	f.KillAll()
	require.NoError(t, f.StartCoordinators(t.Context()))
	f.startNodes(f.Nodes[:2]...)
	f.waitForStatusText("`lodestone restore --assume-lost s1r3` gives up")
	f.waitForStatusText("`lodestone restore --assume-lost s1r3`. It gives up DDL")
	f.requireRefusal(f.Nodes[0], "")
	f.runRestore(0, "--assume-lost", "s1r3")
	f.requireResumption(f.Nodes[0])
	f.startNodes(f.Nodes[2])
	f.verifyReplicas()
}
