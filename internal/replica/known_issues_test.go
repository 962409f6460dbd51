package replica_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A fetch cannot repair a disk whose reads all fail, so it is correct to stop fetching.
func TestExpectedFailureUnreadableReplicaDetachesPartsRepeatedly(t *testing.T) {
	t.Parallel()
	const faultyIndex, detachCount = 2, 3
	var isFaulty atomic.Bool
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(index int, config *replica.Config) {
		config.PartCache = part.NewCache(errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == faultyIndex && operation.Kind == errorfs.OpFileReadAt && isFaulty.Load() {
				return syscall.EIO
			}
			return nil
		})), part.CacheOptions{})
	}
	s.Create()
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
	faulty := s.Replicas[faultyIndex]
	detachedDirectory := path.Join(findFirstPart(faulty).Path, "../../detached")
	isFaulty.Store(true)
	s.WaitUntil("the parts are detached repeatedly", func(ctx context.Context) error {
		_, checkErr := faulty.Host.Check(ctx, shardtest.Table.UUID, "")
		names, err := faulty.Disk.List(detachedDirectory)
		if err == nil && len(names) < detachCount*len(shardtest.Partitions) {
			return errors.Join(fmt.Errorf("detached files %q", names), checkErr)
		}
		return err
	})
}

// The reachable leader reaches its followers, so it is correct to save the insert.
func TestExpectedFailureNodeThatReachesOneReplicaRefusesInsert(t *testing.T) {
	t.Parallel()
	var nodes topology.Topology
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) { nodes = *config.Topology }
	s.Create()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	connectedClient := s.Client
	s.WaitUntil("the insert lacks a second copy", func(ctx context.Context) error { // An election gives another error.
		reachable, leader := nodes, s.FindLeader()
		reachable.Shards = slices.Clone(nodes.Shards)
		for _, offset := range []int{1, 2} {
			reachable.Shards[0][(leader+offset)%topology.ReplicaCount].PeerAddress = listener.Addr().String()
		}
		peers := peer.NewClient(peer.ClientConfig{Topology: &reachable})
		defer peers.Close()
		s.Client = shard.NewClient(&reachable, peers)
		err := s.TryInsert(ctx, 0).Err
		if s.Client = connectedClient; err == nil {
			t.Fatal("the insert was saved, expected the refusal of the known issue")
		}
		if errcode.Is(err, errcode.TooFewLiveReplicas) {
			return nil
		}
		return err
	})
	s.Insert(1)
	s.Verify(shardtest.ListShares(1))
}
