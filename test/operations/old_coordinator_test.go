package operations

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const oldEnsembleKey = "/test/old"

// retryOnMember repeats request on a client of member until it succeeds.
func retryOnMember(t *testing.T, member *localcluster.Coordinator, request func(context.Context, *clientv3.Client) error) {
	t.Helper()
	registry, err := clientv3.New(clientv3.Config{Endpoints: []string{member.Endpoint}, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer registry.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	clustertest.WaitUntil(t, member.Name+" answers", func() error { return request(ctx, registry) })
}

func hasOldEnsembleKey(t *testing.T, member *localcluster.Coordinator) (hasKey bool) {
	t.Helper()
	retryOnMember(t, member, func(ctx context.Context, registry *clientv3.Client) error {
		response, err := registry.Get(ctx, oldEnsembleKey)
		hasKey = err == nil && response.Count == 1
		return err
	})
	return hasKey
}

// replaceEnsembleWithoutMember returns an ensemble of c1 and c2 without oldEnsembleKey. c3 is stopped, and has that key.
func replaceEnsembleWithoutMember(t *testing.T, usesSnapshot bool) *clustertest.Cluster {
	t.Helper()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	founders, old := cluster.Coordinators[:2], cluster.Coordinators[2]
	path := filepath.Join(t.TempDir(), "snapshot")
	clustertest.WaitUntil(t, "the snapshot is saved", func() error { return cluster.SaveSnapshot(t.Context(), path) })
	writeKeyOnMember(t, old, oldEnsembleKey)
	require.NoError(t, errors.Join(old.Terminate(), founders[0].Erase(), founders[1].Erase()))
	for _, member := range founders {
		if usesSnapshot {
			require.NoError(t, coordinator.RestoreSnapshot(cluster.Config, member.Name, path, member.DataDirectory, 0))
		}
		require.NoError(t, member.Launch())
	}
	writeKeyOnMember(t, founders[0], ensembleTestKey)
	requireKeyOnMembers(t, founders)
	return cluster
}

func writeKeyOnMember(t *testing.T, member *localcluster.Coordinator, key string) {
	t.Helper()
	retryOnMember(t, member, func(ctx context.Context, registry *clientv3.Client) error {
		_, err := registry.Put(ctx, key, "value")
		return err
	})
}

func TestOldCoordinatorJoinsNewEnsembleWithoutItsLog(t *testing.T) {
	t.Parallel()
	for name, usesSnapshot := range map[string]bool{"empty founders": false, "restored founders": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := replaceEnsembleWithoutMember(t, usesSnapshot)
			requireKeyOnEveryMember(t, cluster)
			for _, member := range cluster.Coordinators {
				if hasOldEnsembleKey(t, member) {
					t.Fatalf("%s has the key %s of the old ensemble", member.Name, oldEnsembleKey)
				}
			}
			paths, err := filepath.Glob(filepath.Join(cluster.Coordinators[2].DataDirectory, "member.orphaned-*", "wal"))
			if err != nil || len(paths) != 1 {
				t.Fatalf("retained logs %v, error %v, expected 1 log", paths, err)
			}
		})
	}
}

// Only the cluster ID can exclude a member of the old ensemble that was paused or partitioned, and never restarts.
// What its Raft messages then cause depends on the timing of the elections.
func TestExpectedFailureNewEnsembleReusesClusterID(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	readClusterID := func() (clusterID uint64) {
		retryOnMember(t, cluster.Coordinators[0], func(ctx context.Context, registry *clientv3.Client) error {
			response, err := registry.MemberList(ctx)
			if err == nil {
				clusterID = response.Header.ClusterId
			}
			return err
		})
		return clusterID
	}
	oldID := readClusterID()
	require.NoError(t, cluster.EraseCoordinators(t.Context()))
	if newID := readClusterID(); newID != oldID {
		t.Fatalf("the cluster ID has changed from %x to %x: HANG-45 is fixed, so update this test and README.md", oldID, newID)
	}
}
