package operations

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const ensembleTestKey = "/test/key"

// startEnsemble returns a cluster in which only the coordinators run, and hold ensembleTestKey.
func startEnsemble(t *testing.T, options localcluster.Options) *clustertest.Cluster {
	t.Helper()
	cluster := clustertest.Start(t, options)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	writeEnsembleKey(t, cluster)
	return cluster
}

func writeEnsembleKey(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	registry, err := cluster.ConnectRegistry()
	require.NoError(t, err)
	defer registry.Close()
	clustertest.WaitUntil(t, "the key is written", func() error {
		_, err := registry.Put(t.Context(), ensembleTestKey, "value")
		return err
	})
}

func requireKeyOnEveryMember(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	require.NoError(t, cluster.StartCoordinators(t.Context()))
	requireKeyOnMembers(t, cluster.Coordinators)
}

func requireKeyOnMembers(t *testing.T, members []*localcluster.Coordinator) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	for _, member := range members {
		registry, err := clientv3.New(clientv3.Config{Endpoints: []string{member.Endpoint}, Logger: zap.NewNop()})
		require.NoError(t, err)
		clustertest.WaitUntil(t, member.Name+" answers", func() error {
			response, err := registry.Get(ctx, ensembleTestKey)
			if err == nil && response.Count != 1 {
				t.Errorf("%s lacks the key %s", member.Name, ensembleTestKey)
			}
			return err
		})
		require.NoError(t, registry.Close())
	}
}

func launchWithoutMajority(t *testing.T, member *localcluster.Coordinator) {
	t.Helper()
	require.NoError(t, errors.Join(member.Erase(), member.Launch()))
	clustertest.WaitUntil(t, member.Name+" waits for a majority", func() error {
		if _, err := os.Stat(filepath.Join(member.DataDirectory, "member", "wal")); err == nil {
			t.Fatalf("%s has created a log without a majority", member.Name)
		}
		if line := member.ReadLogTail(1); !strings.Contains(line, "waiting for a majority") {
			return errors.New(line)
		}
		return nil
	})
}

func TestEmptyCoordinatorStartsBeforeItsPeers(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	cluster.KillCoordinators()
	launchWithoutMajority(t, cluster.Coordinators[0])
	requireKeyOnEveryMember(t, cluster)
}

func TestWaitingCoordinatorStopsAndFoundsWithMajority(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3, Secure: true})
	first, second, third := cluster.Coordinators[0], cluster.Coordinators[1], cluster.Coordinators[2]
	require.NoError(t, errors.Join(first.Erase(), second.Erase()))
	launchWithoutMajority(t, third)
	require.NoError(t, errors.Join(third.Terminate(), third.Launch(), second.Start(t.Context()), first.Start(t.Context())))
}

func TestEtcdLeaderAndFollowerAreReplacedTogether(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 5})
	registry, err := cluster.ConnectRegistry()
	require.NoError(t, err)
	defer registry.Close()
	clustertest.WaitUntil(t, "the etcd leader is erased", func() error {
		for index, member := range cluster.Coordinators {
			if status, err := registry.Status(t.Context(), member.Endpoint); err == nil && status.Leader == status.Header.MemberId {
				return errors.Join(cluster.Coordinators[(index+1)%len(cluster.Coordinators)].Erase(), member.Erase())
			}
		}
		return errors.New("no member is the leader")
	})
	requireKeyOnEveryMember(t, cluster)
}

func TestEmptyCoordinatorJoinsRestoredEnsemble(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	path := filepath.Join(t.TempDir(), "snapshot")
	clustertest.WaitUntil(t, "the snapshot is saved", func() error { return cluster.SaveSnapshot(t.Context(), path) })
	cluster.KillCoordinators()
	for _, member := range cluster.Coordinators[:2] {
		require.NoError(t, errors.Join(member.Erase(), coordinator.RestoreSnapshot(cluster.Config, member.Name, path, member.DataDirectory, 0), member.Launch()))
	}
	require.NoError(t, cluster.Coordinators[2].Erase())
	requireKeyOnEveryMember(t, cluster)
}
