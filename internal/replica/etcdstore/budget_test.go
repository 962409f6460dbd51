package etcdstore_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// openLargeClusterStore returns a store of a cluster with 333 shards and five members, which all are etcd.
// beforeRequest runs before each request, and can fail it.
func openLargeClusterStore(t *testing.T, etcd *clientv3.Client, beforeRequest func(ctx context.Context, request any) error) *etcdstore.Store {
	t.Helper()
	intercept := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := beforeRequest(ctx, request); err != nil {
			return err
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: slices.Repeat(etcd.Endpoints(), 5), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	store, err := etcdstore.New(client, "main", 333, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestQueuedRestoreIsNeitherRepeatedNorMultiplied(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	store := openLargeClusterStore(t, shardtest.StartEtcd(t), func(ctx context.Context, _ any) error {
		requestCount.Add(1)
		wait.Sleep(ctx, 700*time.Millisecond)
		return ctx.Err()
	})
	claim := &registry.Transaction{Purpose: registry.PurposeRestore, Puts: []registry.KeyValue{{Key: registry.ClaimKey, Value: []byte("claim")}}}
	startTime := time.Now()
	_, err := store.Execute(t.Context(), testGroup, claim, 0)
	require.NoError(t, errors.Join(err, store.CheckReachability(t.Context())))
	// The claim, the read and the initial budget. A slow test machine lets the budget grow, and can make a probe due.
	if actual, expected := requestCount.Load(), 3+int64(time.Since(startTime)/(2*time.Second))*2; actual > expected {
		t.Errorf("%d requests, expected at most %d", actual, expected)
	}
}

func TestLargeClusterNoticesSilentEnsembleWithoutBudget(t *testing.T) {
	t.Parallel()
	store := openLargeClusterStore(t, shardtest.StartEtcd(t), func(ctx context.Context, _ any) error {
		<-ctx.Done()
		return ctx.Err()
	})
	if err := store.CheckReachability(t.Context()); !errors.Is(err, etcdstore.ErrUnreachable) {
		t.Errorf("error %v, expected %v", err, etcdstore.ErrUnreachable)
	}
}

func TestPaddingOfLargeClusterStartsWithOneWrite(t *testing.T) {
	t.Parallel()
	var roundSizes []int64
	var putCount atomic.Int64
	store := openLargeClusterStore(t, shardtest.StartEtcd(t), func(_ context.Context, request any) error {
		switch request.(type) {
		case *etcdserverpb.PutRequest:
			putCount.Add(1)
		case *etcdserverpb.StatusRequest:
			if count := putCount.Swap(0); count > 0 {
				roundSizes = append(roundSizes, count)
			}
		}
		return nil
	})
	_, err := store.ReadLineage(t.Context())
	require.NoError(t, err)
	if expected := []int64{1, 2, 4, 8, 16, 16}; !slices.Equal(roundSizes[:len(expected)], expected) {
		t.Errorf("writes in each round: %v, expected %v at the start", roundSizes, expected)
	}
}

func TestSilentReplicaCausesProbeWithoutBudget(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int64
	store := openLargeClusterStore(t, shardtest.StartEtcd(t), func(_ context.Context, request any) error {
		if read, isRead := request.(*etcdserverpb.RangeRequest); isRead && read.GetSerializable() {
			probeCount.Add(1)
		}
		return nil
	})
	require.NoError(t, store.ReadGroup(t.Context())) // Its probe takes the budget.
	previousCount := probeCount.Load()
	store.SuspectMembers()
	require.NoError(t, store.ReadGroup(t.Context()))
	if probeCount.Load() == previousCount {
		t.Error("the read after SuspectMembers was not preceded by a probe")
	}
}

func TestLateAnswerIsPreferredToUnprobedMember(t *testing.T) {
	t.Parallel()
	store := openLargeClusterStore(t, shardtest.StartEtcd(t), func(context.Context, any) error { return nil })
	store.LimitProbes(1)
	expected := store.GetMember()
	if store.ProbeMembersTooBriefly(); store.GetMember() != expected {
		t.Errorf("the store uses member %d, expected member %d, which has answered", store.GetMember(), expected)
	}
}

func TestSilentMemberIsSkippedWithoutBudget(t *testing.T) {
	t.Parallel()
	store := openLargeClusterStore(t, shardtest.StartEtcd(t), func(context.Context, any) error { return nil })
	store.LimitProbes(0)
	store.SetMember(4)
	store.RecordTimeout(4)
	store.RecordTimeout(0)
	if store.ProbeMembers(); store.GetMember() != 1 {
		t.Errorf("the store uses member %d, expected member 1, the next without a timeout", store.GetMember())
	}
}
