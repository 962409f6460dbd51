package replica_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// deliveryFixture has one insert in the queue of shard 1. Its home, shard 2, is stopped.
type deliveryFixture struct {
	queue, home *shardtest.Shard
	expected    map[shardtest.Share]bool
}

// startDeliveryFixture starts the replicas cutReplicas of shard 1 without a route to shard 2.
func startDeliveryFixture(t *testing.T, partitionCount int, cutReplicas ...int) deliveryFixture {
	shards := shardtest.NewCluster(t, shardtest.StartEtcd(t), "main", 2)
	f, table := deliveryFixture{queue: shards[0], home: shards[1], expected: map[shardtest.Share]bool{}}, new(*shardtest.Table)
	f.queue.Configure = func(index int, config *replica.Config) {
		if !slices.Contains(cutReplicas, index) {
			return
		}
		nodes := &topology.Topology{ClusterName: config.Topology.ClusterName, InitialShards: slices.Clone(config.Topology.InitialShards)}
		for replicaIndex := range topology.ReplicaCount {
			nodes.InitialShards[1][replicaIndex].PeerAddress = config.Topology.GetReplicas(1)[index].PeerAddress // Its handshake refuses another name.
		}
		peers := peer.NewClient(peer.ClientConfig{Topology: nodes, LocalServer: config.PeerServer})
		t.Cleanup(peers.Close)
		config.Shards = shard.NewClient(nodes, peers)
	}
	table.ShardCount, table.QueueState = len(shards), schema.QueuePresent
	for _, s := range shards {
		s.Create()
		table = s.ApplyDefinition(*table)
	}
	var blockID schema.BlockID
	for number := 0; number == 0 || identity.SelectShard(blockID, len(shards)) != 2; number++ {
		blockID = identity.MakeTokenID(fmt.Sprint(number))
	}
	var partitions []string
	for index := range partitionCount {
		partitions = append(partitions, manifest.MakeQueuedPartition(2, fmt.Sprint(index)))
		f.expected[shardtest.Share{Partition: fmt.Sprint(index)}] = true
	}
	f.home.Stop(0, 1, 2)
	f.queue.WaitUntil("the insert is queued", func(ctx context.Context) error {
		return f.queue.TryInsertInto(ctx, table, insertqueue.MaskID(blockID), partitions, 0).Err
	})
	f.queue.Sync()
	return f
}

// requireDelivery starts the home, and waits until it has each row once, and no replica reports a queue or a failure.
func (f deliveryFixture) requireDelivery() {
	f.home.Start(0, 1, 2)
	f.queue.WaitUntil("the queue is empty", func(context.Context) error {
		for _, r := range f.queue.Replicas {
			if status := r.GetStatus(); len(status.Queues) > 0 || len(status.WorkFailures) > 0 {
				return fmt.Errorf("%s has the queues %+v and the failures %+v", r.Name, status.Queues, status.WorkFailures)
			}
		}
		return nil
	})
	f.home.Verify(f.expected)
}

func isTemporaryPath(filePath string) bool { return path.Base(path.Dir(filePath)) == "tmp" }

func TestDeliveryWorksOnFullDisks(t *testing.T) {
	t.Parallel()
	insertLimitBytes := diskbudget.GetReservedBytes(shardtest.CapacityBytes)
	for name, freeBytes := range map[string]struct{ queue, home uint64 }{
		"the queue refuses inserts": {insertLimitBytes, shardtest.CapacityBytes},
		"the queue refuses merges":  {1, shardtest.CapacityBytes},
		"both refuse inserts":       {insertLimitBytes, insertLimitBytes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startDeliveryFixture(t, 3)
			for index := range topology.ReplicaCount {
				f.queue.Replicas[index].Disk.SetFreeBytes(freeBytes.queue)
				f.home.Replicas[index].Disk.SetFreeBytes(freeBytes.home)
			}
			f.requireDelivery()
		})
	}
}

func TestDeliveryContinuesInMemoryAfterFileError(t *testing.T) {
	t.Parallel()
	for operationName, allowedCount := range map[string]int32{"create": 0, "write": 1} {
		t.Run(operationName, func(t *testing.T) {
			t.Parallel()
			f := startDeliveryFixture(t, 3)
			var hasFailed atomic.Bool
			for _, r := range f.queue.Replicas {
				var callCount atomic.Int32
				r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
					if operation.Name == operationName && isTemporaryPath(operation.Path) && callCount.Add(1) > allowedCount {
						hasFailed.Store(true)
						return syscall.ENOSPC
					}
					return perform()
				})
			}
			if f.requireDelivery(); !hasFailed.Load() {
				t.Error("no file operation has failed")
			}
		})
	}
}

func TestDeliveryOpensOneFileForAllPartitions(t *testing.T) {
	t.Parallel()
	const partitionCount = 40
	f := startDeliveryFixture(t, partitionCount)
	var createdCount atomic.Int32
	for _, r := range f.queue.Replicas {
		r.Disk.SetObserver(func(operation shardtest.Operation) {
			if operation.Name == "create" && isTemporaryPath(operation.Path) {
				createdCount.Add(1)
			}
		})
	}
	if f.requireDelivery(); createdCount.Load() == 0 || createdCount.Load() >= partitionCount {
		t.Errorf("%d temporary files for %d partitions, expected one for each attempt", createdCount.Load(), partitionCount)
	}
}

func TestFollowerDeliversWhileLeaderIsCutOffFromHome(t *testing.T) {
	t.Parallel()
	leader := shardtest.Group.GetPreferredLeader()
	f := startDeliveryFixture(t, 3, leader, (leader+1)%topology.ReplicaCount)
	f.queue.WaitUntil("the leader reports the failure", func(context.Context) error {
		failures := f.queue.Replicas[leader].GetStatus().WorkFailures
		if len(failures) != 1 || !strings.Contains(failures[0].Description, "cannot be delivered to shard 2") {
			return fmt.Errorf("it has the failures %+v", failures)
		}
		return nil
	})
	f.requireDelivery()
}
