package etcdstore_test

import (
	"context"
	"errors"
	"math"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestOnlyLastingRefusalsAreAnOutage(t *testing.T) {
	t.Parallel()
	var refusalCount int
	var isSilent bool
	injectFault := func(
		ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if refusalCount > 0 {
			refusalCount--
			return rpctypes.ErrGRPCNoLeader
		}
		if isSilent {
			<-ctx.Done()
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	store := openStore(t, connectWith(t, shardtest.StartEtcd(t), grpc.WithChainUnaryInterceptor(injectFault)))
	for _, step := range []struct {
		name         string
		refusalCount int
		isSilent     bool
		expected     error
	}{
		{"election", 3, false, nil},
		{"timeout", 0, true, context.DeadlineExceeded},
		{"lost quorum", math.MaxInt, false, etcdstore.ErrUnreachable},
		{"one refusal in a known outage", 1, false, etcdstore.ErrUnreachable},
		{"recovery", 0, false, nil},
		{"election after the recovery", 3, false, nil},
	} {
		refusalCount, isSilent = step.refusalCount, step.isSilent
		if err := store.CheckReachability(t.Context()); !errors.Is(err, step.expected) {
			t.Fatalf("%s: error %v, expected %v", step.name, err, step.expected)
		}
	}
}
