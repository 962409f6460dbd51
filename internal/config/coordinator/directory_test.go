package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// runMember starts an ensemble of one in directory, calls use and stops it.
func runMember(t *testing.T, directory string, use func(context.Context, *etcdserver.EtcdServer)) {
	t.Helper()
	cluster := config.New("")
	member := cluster.AppendCoordinator(config.LoopbackHost)
	member.ClientPort, member.PeerPort = 0, 0 // The kernel chooses them.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	p, err := newProcess(cluster, *member, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer p.peerServer.server.Close()
	server, err := p.startServer(ctx, newRequestGate())
	require.NoError(t, err)
	defer server.Close()
	select {
	case <-server.Server.ReadyNotify():
		use(ctx, server.Server)
	case <-ctx.Done():
		server.Server.HardStop() // Close would wait for it to be ready.
		t.Fatal("the member is not ready")
	}
}

func writeKey(t *testing.T, directory string) (index, term uint64) {
	t.Helper()
	runMember(t, directory, func(ctx context.Context, server *etcdserver.EtcdServer) {
		_, err := server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("key")})
		require.NoError(t, err)
	})
	database := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(directory))
	defer database.Close()
	return schema.ReadConsistentIndex(database.ReadTx())
}

func requireKeyCount(t *testing.T, directory string, expected int64) {
	t.Helper()
	runMember(t, directory, func(ctx context.Context, server *etcdserver.EtcdServer) {
		response, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("key")})
		if err != nil || response.Count != expected {
			t.Fatalf("key count %d, error %v, expected %d", response.GetCount(), err, expected)
		}
	})
}

func TestRevertedSnapshotRenameIsRepeated(t *testing.T) {
	directory := t.TempDir()
	index, term := writeKey(t, directory)
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), &walpb.Snapshot{})
	require.NoError(t, err)
	_, state, _, err := log.ReadAll()
	require.NoError(t, err)
	record := &walpb.Snapshot{Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: []uint64{state.GetVote()}}}
	require.NoError(t, errors.Join(log.SaveSnapshot(record), log.Close()))
	data, err := os.ReadFile(datadir.ToBackendFileName(directory))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(datadir.ToSnapDir(directory), fmt.Sprintf("%016x.snap.db", index)), data, 0o600))
	// The replaced database has the index of the snapshot, and lacks its keys.
	replaced := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(directory))
	replaced.BatchTx().LockOutsideApply()
	replaced.BatchTx().UnsafeDeleteBucket(schema.Key)
	replaced.BatchTx().Unlock()
	require.NoError(t, replaced.Close())
	requireKeyCount(t, directory, 1)
}

func TestInterruptedFirstStartIsRepeated(t *testing.T) {
	directory := t.TempDir()
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(1)), ClusterID: new(uint64(1))})
	require.NoError(t, err)
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), metadata)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	requireKeyCount(t, directory, 0)
}

func TestDatabaseWithoutLogIsNotServed(t *testing.T) {
	directory := t.TempDir()
	writeKey(t, directory)
	require.NoError(t, os.RemoveAll(datadir.ToWALDir(directory)))
	requireKeyCount(t, directory, 0)
}
