package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// openDefaultSnapshot accepts a stale snapshot under the conditions of a query with default settings.
func openDefaultSnapshot(t *testing.T, r *shardtest.Replica) (*part.Snapshot, error) {
	snapshot, err := r.Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStaleWithoutRegistry: true})
	if err == nil {
		snapshot.Release()
	}
	return snapshot, err
}

func TestSlowRegistryAllowsNoStaleRead(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	// A slow call outlasts the silence that counts as an outage, while bytes keep arriving.
	delayCall := func(
		ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, reply, connection, options...)
		if status.Code(err) == codes.InvalidArgument && isSlow.Load() { // A slow link also delays a rejection.
			wait.Sleep(t.Context(), 6*time.Second)
		}
		for count := 0; count < 60 && err == nil && isSlow.Load() && strings.HasSuffix(method, "/Range"); count++ {
			wait.Sleep(ctx, 100*time.Millisecond)
			err = invoke(ctx, method, request, reply, connection, options...)
		}
		return err
	}
	s := shardtest.New(t, connectWithInterceptor(t, shardtest.StartEtcd(t), delayCall), "main")
	s.Create()
	s.Stop(0, 1)
	isSlow.Store(true)
	if _, err := openDefaultSnapshot(t, s.Replicas[2]); !errcode.Is(err, errcode.AllReplicasAreStale) {
		t.Fatalf("error %v, expected code %s", err, errcode.AllReplicasAreStale)
	}
}

func TestReplicaBehindRestoredRegistryAnswersStale(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	s := shardtest.New(t, etcd, "main")
	s.Create()
	s.Stop(2)
	s.Insert(0)
	s.Stop(0, 1)
	// A snapshot restore also keeps the group's keys and replaces the lineage.
	_, err := etcd.Delete(t.Context(), etcdstore.GetClusterPrefix("main")+"lineage")
	require.NoError(t, err)
	s.Start(2)
	waitForStaleRead(t, s)
}

func TestStaleReadHasPendingColumn(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(0, 1)
	added := schema.Column{ID: 9, Name: "added", Type: column.UInt64}
	s.CommitColumns(append(slices.Clip(shardtest.Table.Columns), added))
	hasColumn := func(plannedVersion uint64) bool {
		snapshot, err := s.Replicas[2].Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true, MinimumVersion: plannedVersion})
		require.NoError(t, err)
		defer snapshot.Release()
		return snapshot.Table.FindColumnByID(added.ID) != nil
	}
	s.WaitUntil("the replica has the committed table", func(context.Context) error {
		if !hasColumn(2) {
			return fmt.Errorf("the snapshot lacks column %s", added.Name)
		}
		return nil
	})
	if hasColumn(1) {
		t.Fatal("a query that was planned at version 1 gets the columns of version 2")
	}
}

// readDurableAppliedIndex returns the applied index that disk would have after a power loss.
func readDurableAppliedIndex(t *testing.T, disk *shardtest.Disk) uint64 {
	store, err := journal.Open(journal.Config{
		FS: disk.CrashClone(vfs.CrashCloneCfg{}), Directory: shardtest.DataDirectory + "/journal", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	group, err := store.GetGroup(shardtest.Table.UUID)
	require.NoError(t, err)
	loaded, err := group.Load()
	require.NoError(t, err)
	return loaded.State.Applied
}

func TestAppliedSchemaBecomesDurableWithoutRead(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.CommitColumns(shardtest.Table.Columns[:2])
	for _, r := range s.Replicas {
		s.WaitUntil(r.Name+" keeps the schema after a power loss", func(context.Context) error {
			status := r.GetStatus()
			if durableIndex := readDurableAppliedIndex(t, r.Disk); status.Version != 2 || durableIndex < status.AppliedIndex {
				return fmt.Errorf("version %d is applied at index %d, and index %d is durable", status.Version, status.AppliedIndex, durableIndex)
			}
			return nil
		})
	}
}

func waitForStaleRead(t *testing.T, s *shardtest.Shard) {
	t.Helper()
	s.WaitUntil("the replica answers", func(context.Context) error {
		snapshot, err := openDefaultSnapshot(t, s.Replicas[2])
		if err == nil && !snapshot.Stale {
			t.Fatal("the snapshot is not marked stale")
		}
		return err
	})
}

func TestMissingKeysAllowStaleReadOnlyWithoutMissedDDL(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(0, 1)
	store := s.Replicas[2].Host.GetRegistry()
	store.SetMissedDDLCheck(func(context.Context) bool { return true })
	require.NoError(t, store.DeleteGroup(t.Context(), shardtest.Group))
	if _, err := openDefaultSnapshot(t, s.Replicas[2]); !errcode.Is(err, errcode.AllReplicasAreStale) {
		t.Fatalf("error %v, expected code %s", err, errcode.AllReplicasAreStale)
	}
	store.SetMissedDDLCheck(func(context.Context) bool { return false })
	waitForStaleRead(t, s)
}

func TestStaleReadOfRejectedInsertsHasNoRowOfTable(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0)
	s.Sync()
	s.Stop(1, 2)
	for _, selectsRejected := range []bool{false, true} {
		snapshot, err := s.Replicas[0].Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true, SelectsRejected: selectsRejected})
		require.NoError(t, err)
		if snapshot.Release(); !snapshot.Stale || (len(snapshot.Partitions) == 0) != selectsRejected {
			t.Errorf("SelectsRejected %t: %d partitions, and Stale is %t", selectsRejected, len(snapshot.Partitions), snapshot.Stale)
		}
	}
}
