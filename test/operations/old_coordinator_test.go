package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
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
			requireOnlyNewEnsemble(t, cluster)
			paths, err := filepath.Glob(filepath.Join(cluster.Coordinators[2].DataDirectory, "member.orphaned-*", "wal"))
			if err != nil || len(paths) != 1 {
				t.Fatalf("retained logs %v, error %v, expected 1 log", paths, err)
			}
		})
	}
}

// requireOnlyNewEnsemble waits until every member has left the ensemble that had oldEnsembleKey.
func requireOnlyNewEnsemble(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	requireKeyOnMembers(t, cluster.Coordinators)
	for _, member := range cluster.Coordinators {
		if hasOldEnsembleKey(t, member) {
			t.Fatalf("%s has the key %s of the old ensemble", member.Name, oldEnsembleKey)
		}
	}
}

func TestPausedCoordinatorJoinsNewEnsemble(t *testing.T) {
	t.Parallel()
	for name, isSecure := range map[string]bool{"plaintext": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startEnsemble(t, localcluster.Options{Coordinators: 3, Secure: isSecure})
			founders, old := cluster.Coordinators[:2], cluster.Coordinators[2]
			readClusterID := func(member *localcluster.Coordinator) (clusterID uint64) {
				registry, err := cluster.ConnectRegistry()
				require.NoError(t, err)
				defer registry.Close()
				registry.SetEndpoints(slices.DeleteFunc(registry.Endpoints(), func(endpoint string) bool { return !strings.HasSuffix(endpoint, member.Endpoint) })...)
				clustertest.WaitUntil(t, member.Name+" has a quorum", func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					defer cancel()
					response, err := registry.Put(ctx, ensembleTestKey, "value")
					if err == nil {
						clusterID = response.Header.ClusterId
					}
					return err
				})
				return clusterID
			}
			oldID := readClusterID(old)
			require.NoError(t, errors.Join(old.Pause(), founders[0].Erase(), founders[1].Erase(), founders[0].Launch(), founders[1].Launch()))
			newID := readClusterID(founders[0])
			require.NoError(t, old.Resume())
			if actualID := readClusterID(old); actualID != newID || newID == oldID {
				t.Fatalf("the paused member has the cluster ID %x, the founders %x, and the old ensemble had %x", actualID, newID, oldID)
			}
		})
	}
}

// The member has started in the new ensemble, as with its volume unmounted, and then gets its old log back.
func TestRemountedCoordinatorJoinsNewEnsemble(t *testing.T) {
	t.Parallel()
	cluster := replaceEnsembleWithoutMember(t, false)
	old, volume := cluster.Coordinators[2], filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.Rename(old.DataDirectory, volume))
	requireKeyOnEveryMember(t, cluster)
	require.NoError(t, errors.Join(old.Erase(), os.RemoveAll(old.DataDirectory), os.Rename(volume, old.DataDirectory), old.Launch()))
	requireOnlyNewEnsemble(t, cluster)
}

// The cluster file of the retired coordinator has another address for c3 than the ensemble.
func TestRetiredCoordinatorDoesNotDisplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	retired, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, cluster.ReservePorts(&retired.Coordinators[2].ClientPort, &retired.Coordinators[2].PeerPort))
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	ctx, cancel := context.WithCancel(t.Context())
	directory, result := t.TempDir(), make(chan error, 1)
	go func() {
		result <- coordinator.Run(ctx, retired, "c3", directory, slog.New(slog.NewTextHandler(log, nil)))
	}()
	clustertest.WaitUntil(t, "the retired coordinator names its successor", func() error {
		if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), "the cluster file lacks it") {
			return errors.New(string(text))
		}
		return nil
	})
	cancel()
	require.NoError(t, <-result)
	requireKeyOnMembers(t, cluster.Coordinators)
}

// Both ensembles have the token of the file. It is correct that their IDs differ, so that the paused member leaves its log.
func TestExpectedFailureSecondRestoreOfSnapshotRepeatsClusterID(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	founders, old := cluster.Coordinators[:2], cluster.Coordinators[2]
	path := filepath.Join(t.TempDir(), "snapshot")
	clustertest.WaitUntil(t, "the snapshot is saved", func() error { return cluster.SaveSnapshot(t.Context(), path) })
	restoreMembers := func(members []*localcluster.Coordinator) {
		for _, member := range members {
			require.NoError(t, member.Erase())
		}
		for _, member := range members {
			require.NoError(t, coordinator.RestoreSnapshot(cluster.Config, member.Name, path, member.DataDirectory, 0))
			require.NoError(t, member.Launch())
		}
	}
	readClusterID := func(member *localcluster.Coordinator) (clusterID uint64) {
		retryOnMember(t, member, func(ctx context.Context, registry *clientv3.Client) error {
			response, err := registry.Get(ctx, ensembleTestKey)
			if err == nil {
				clusterID = response.Header.ClusterId
			}
			return err
		})
		return clusterID
	}
	restoreMembers(cluster.Coordinators)
	oldID := readClusterID(old)
	require.NoError(t, old.Pause())
	restoreMembers(founders)
	// Raft accepts the unrelated log of a member with the same ID. Its effects depend on the terms and indexes of both logs.
	if newID := readClusterID(founders[0]); newID != oldID {
		t.Fatalf("the cluster IDs are %x and %x, expected the equal ones of the known issue", oldID, newID)
	}
}

// It is correct that the retired coordinator waits, as it does while its successor runs.
func TestExpectedFailureRetiredCoordinatorDisplacesSuccessorThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	requireKeyOnMembers(t, cluster.Coordinators)
	cluster.Coordinators[2].Kill()
	retired, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, cluster.ReservePorts(&retired.Coordinators[2].ClientPort, &retired.Coordinators[2].PeerPort))
	ctx, cancel := context.WithCancel(t.Context())
	directory, result := t.TempDir(), make(chan error, 1)
	go func() { result <- coordinator.Run(ctx, retired, "c3", directory, slog.New(slog.DiscardHandler)) }()
	defer func() { cancel(); t.Log("result of the retired coordinator:", <-result) }()
	retryOnMember(t, cluster.Coordinators[0], func(ctx context.Context, registry *clientv3.Client) error {
		response, err := registry.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, member := range response.Members {
			if member.Name == "c3" && strings.HasSuffix(member.PeerURLs[0], fmt.Sprint(":", retired.Coordinators[2].PeerPort)) && len(response.Members) == 3 {
				return nil
			}
		}
		return fmt.Errorf("members %v, expected the retired coordinator instead of its successor", response.Members)
	})
}
