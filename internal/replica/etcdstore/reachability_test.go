package etcdstore_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestOnlyLastingRefusalOrSilenceIsAnOutage(t *testing.T) {
	t.Parallel()
	var refusalCount atomic.Int64
	var isSilent atomic.Bool
	injectFault := func(
		ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if refusalCount.Add(-1) >= 0 {
			return rpctypes.ErrGRPCNoLeader
		}
		if isSilent.Load() {
			<-ctx.Done()
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	store := openStore(t, connectWith(t, shardtest.StartEtcd(t), grpc.WithChainUnaryInterceptor(injectFault)))
	for _, step := range []struct {
		name         string
		refusalCount int64
		isSilent     bool
		expected     error
	}{
		{"election", 3, false, nil},
		{"silence", 0, true, etcdstore.ErrUnreachable},
		{"end of the silence", 0, false, nil},
		{"lost quorum", math.MaxInt, false, etcdstore.ErrUnreachable},
		{"one refusal in a known outage", 1, false, etcdstore.ErrUnreachable},
		{"recovery", 0, false, nil},
		{"election after the recovery", 3, false, nil},
	} {
		refusalCount.Store(step.refusalCount)
		isSilent.Store(step.isSilent)
		if err := store.CheckReachability(t.Context()); !errors.Is(err, step.expected) {
			t.Fatalf("%s: error %v, expected %v", step.name, err, step.expected)
		}
	}
}

func TestStalledMemberGetsFewProbes(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int64
	stallReads := func(ctx context.Context, _ string, request, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		if read, ok := request.(*etcdserverpb.RangeRequest); ok && len(read.GetKey()) == 0 {
			probeCount.Add(1)
			return rpctypes.ErrGRPCEmptyKey
		}
		<-ctx.Done()
		return ctx.Err()
	}
	store := openStore(t, connectWith(t, shardtest.StartEtcd(t), grpc.WithChainUnaryInterceptor(stallReads)))
	// These probes move no byte, so the limit of silence can precede the fourth, which is due one tick earlier.
	if err := store.CheckReachability(t.Context()); !errors.Is(err, etcdstore.ErrUnreachable) || probeCount.Load() < 3 || probeCount.Load() > 4 {
		t.Errorf("error %v after %d probes, expected %v after 3 or 4", err, probeCount.Load(), etcdstore.ErrUnreachable)
	}
}
