package replica_test

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/traffic"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// connectWithFault returns another client of etcd. Each of its requests first calls injectFault, and fails with its error.
func connectWithFault(t *testing.T, etcd *clientv3.Client, injectFault func(ctx context.Context, request any) error) *clientv3.Client {
	interceptCall := func(
		ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if err := injectFault(ctx, request); err != nil {
			return err
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	return connectWithInterceptor(t, etcd, interceptCall)
}

func connectWithInterceptor(t *testing.T, etcd *clientv3.Client, interceptor grpc.UnaryClientInterceptor) *clientv3.Client {
	meter := &traffic.Meter{}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: etcd.Endpoints(), Logger: zap.NewNop(), Context: traffic.NewContext(context.Background(), meter),
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(meter.Dial), grpc.WithChainUnaryInterceptor(interceptor)},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// checkRead opens a snapshot like the last attempt of a query with default settings, and compares its mark with expectsStale.
func checkRead(ctx context.Context, r *shardtest.Replica, expectsStale bool) error {
	snapshot, err := r.Host.OpenSnapshot(ctx, shardtest.Table.UUID, part.ReadOptions{WaitForLeader: true, AllowStaleWithoutRegistry: true})
	if err != nil {
		return err
	}
	defer snapshot.Release()
	if snapshot.Stale != expectsStale {
		return fmt.Errorf("stale is %t, expected %t", snapshot.Stale, expectsStale)
	}
	return nil
}

func waitForRead(s *shardtest.Shard, index int, expectsStale bool) {
	s.WaitUntil(s.Replicas[index].Name+" answers", func(ctx context.Context) error { return checkRead(ctx, s.Replicas[index], expectsStale) })
}

// isWrite reports whether request is a transaction that etcd has to log.
func isWrite(request any) bool {
	transaction, _ := request.(*etcdserverpb.TxnRequest)
	return len(transaction.GetSuccess()) > 0 && transaction.GetSuccess()[0].GetRequestRange() == nil
}

func TestReadIsConfirmedWhileRegistryRefusesWrites(t *testing.T) {
	t.Parallel()
	var isFull, hasRefused atomic.Bool
	etcd := shardtest.StartEtcd(t)
	s := shardtest.New(t, connectWithFault(t, etcd, func(_ context.Context, request any) error {
		if isFull.Load() && isWrite(request) {
			hasRefused.Store(true)
			return rpctypes.ErrGRPCNoSpace
		}
		return nil
	}), "main")
	s.Create()
	s.Stop(2)
	// An attempt starts with a writable registry, because load can end the epoch, and an election needs writes.
	s.WaitUntil("a read is confirmed while the leader repeats a write", func(ctx context.Context) error {
		isFull.Store(false)
		s.Insert(0)
		hasRefused.Store(false)
		isFull.Store(true)
		if outcome := s.TryInsert(ctx, 1); !hasRefused.Load() {
			return fmt.Errorf("the insert ended with %v before its write", outcome)
		}
		return checkRead(ctx, s.Replicas[0], false)
	})

	// The leader cannot notice this claim, as if another process of its node had made it.
	laterEpoch := manifest.NextEpoch(0, time.Now().Add(time.Hour), 2, 0)
	_, err := etcd.Put(t.Context(), s.Prefix+registry.ClaimKey, string(manifest.EncodeValue(laterEpoch)))
	require.NoError(t, err)
	if checkRead(t.Context(), s.Replicas[0], false) == nil {
		t.Fatal("the read is confirmed after a later epoch has claimed the registry")
	}
}

func TestSlowRegistryConfirmsReadOfTwoReplicas(t *testing.T) {
	t.Parallel()
	const latency = 1200 * time.Millisecond // Above the leader's timeout for a read.
	var isSlow atomic.Bool
	s := shardtest.New(t, connectWithFault(t, shardtest.StartEtcd(t), func(ctx context.Context, request any) error {
		if _, isTransaction := request.(*etcdserverpb.TxnRequest); isSlow.Load() && isTransaction && !isWrite(request) {
			wait.Sleep(ctx, latency)
		}
		return nil
	}), "main")
	s.Create()
	s.Stop(2)
	isSlow.Store(true)
	waitForRead(s, 0, false)
}

func TestFullRegistryAllowsStaleReadWithoutLeader(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	s := shardtest.New(t, etcd, "main")
	s.Create()
	s.Stop(0, 1, 2)
	_, err := etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(t.Context(),
		&etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
	require.NoError(t, err)
	s.Start(0, 1)
	waitForRead(s, 0, true)
}

func TestStalledRegistryAllowsStaleRead(t *testing.T) {
	t.Parallel()
	var isStalled atomic.Bool
	// A member with a stalled disk still rejects an invalid request, and reports its status.
	etcd := connectWithFault(t, shardtest.StartEtcd(t), func(ctx context.Context, request any) error {
		read, _ := request.(*etcdserverpb.RangeRequest)
		if _, isTransaction := request.(*etcdserverpb.TxnRequest); isStalled.Load() && (isTransaction || len(read.GetKey()) > 0) {
			<-ctx.Done()
		}
		return nil
	})
	s := shardtest.New(t, etcd, "main")
	s.Create()
	s.Stop(2)
	isStalled.Store(true)
	go func() {
		for wait.Sleep(t.Context(), 100*time.Millisecond) {
			_, _ = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Status(t.Context(), &etcdserverpb.StatusRequest{})
		}
	}()
	waitForRead(s, 0, true)
}

func TestRegistryTooSlowForElectionAllowsStaleRead(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	var probeCount atomic.Int64
	s := shardtest.New(t, connectWithFault(t, shardtest.StartEtcd(t), func(ctx context.Context, request any) error {
		switch read, isRead := request.(*etcdserverpb.RangeRequest); {
		case !isSlow.Load():
		case isWrite(request):
			<-ctx.Done()
		case isRead && len(read.Key) == 0:
			probeCount.Add(1)
		case isRead && !read.Serializable && string(read.Key) == etcdstore.GetClusterPrefix("main"):
			for expectedCount := probeCount.Load() + 5; probeCount.Load() < expectedCount && ctx.Err() == nil; {
				wait.Sleep(ctx, 10*time.Millisecond)
			}
		}
		return nil
	}), "main")
	s.Create()
	s.Stop(0, 1, 2)
	isSlow.Store(true)
	s.Start(0, 1)
	waitForRead(s, 0, true)
}

func TestCandidateConfirmsReadWhileItsClaimFails(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	claims := make(chan string) // The value of each attempt at a claim, if the test is waiting for one.
	s := shardtest.New(t, connectWithFault(t, shardtest.StartEtcd(t), func(_ context.Context, request any) error {
		transaction, isTransaction := request.(*etcdserverpb.TxnRequest)
		if !isFull.Load() || !isTransaction {
			return nil
		}
		for _, operation := range transaction.Success {
			if put := operation.GetRequestPut(); path.Base(string(put.GetKey())) == registry.ClaimKey {
				select {
				case claims <- string(put.Value):
				default:
				}
			}
		}
		return rpctypes.ErrGRPCNoSpace
	}), "main")
	receiveClaim := func() string {
		select {
		case claim := <-claims:
			return claim
		case <-time.After(shardtest.Timeout / 4):
			return ""
		}
	}
	s.Create()
	s.WaitUntil("a read is confirmed between two attempts at one claim", func(ctx context.Context) error {
		isFull.Store(false)
		s.Sync()
		isFull.Store(true)
		s.TryInsert(ctx, 0) // The followers campaign only once a write of the leader fails.
		claim := receiveClaim()
		_, err := s.Client.ReadPosition(ctx, shardtest.Group)
		if err == nil && (claim == "" || receiveClaim() != claim) {
			return errors.New("no candidacy has outlasted the read")
		}
		return err
	})
}
