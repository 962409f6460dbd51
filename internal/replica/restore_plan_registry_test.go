package replica_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// createInterceptedShard returns a shard with batch 0. Each request of its replicas to etcd passes through intercept, and has no timeout.
func createInterceptedShard(t *testing.T, limits replication.Limits, intercept func(request any) error) *shardtest.Shard {
	etcd := shardtest.StartEtcd(t)
	interceptor := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := intercept(request); err != nil {
			return err
		}
		return invoke(context.WithoutCancel(ctx), method, request, reply, connection, options...)
	}
	intercepted, err := clientv3.New(clientv3.Config{
		Endpoints: etcd.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptor)},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = intercepted.Close() })
	s := shardtest.New(t, etcd, "main")
	s.Configure = func(_ int, config *replica.Config) { config.Etcd, config.Limits = intercepted, limits }
	s.Create()
	s.Insert(0)
	s.Sync()
	return s
}

func TestDryRunIsNotMisledByConcurrentRestore(t *testing.T) {
	t.Parallel()
	var isArmed atomic.Bool
	isReading, isRestored := make(chan struct{}), make(chan struct{})
	s := createInterceptedShard(t, replication.DefaultLimits, func(request any) error {
		if read, _ := request.(*etcdserverpb.RangeRequest); read != nil && read.RangeEnd != nil && isArmed.CompareAndSwap(true, false) {
			close(isReading)
			select {
			case <-isRestored:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	isArmed.Store(true)
	var report *shard.RestoreReport
	result := make(chan error, 1)
	go func() {
		var err error
		report, err = s.Client.Restore(t.Context(), shardtest.Group, shard.RestoreOptions{DryRun: true})
		result <- err
	}()
	select {
	case <-isReading:
	case err := <-result:
		t.Fatalf("the dry run has not read the registry: error %v", err)
	}
	s.WipeRegistry()
	s.Insert(1)
	close(isRestored)
	require.NoError(t, <-result)
	if report.RegistryProblem != "" {
		t.Errorf("RegistryProblem %q, expected none", report.RegistryProblem)
	}
}

func TestDryRunReportsPartialCheckpoint(t *testing.T) {
	t.Parallel()
	limits := replication.DefaultLimits
	limits.MaxEagerCheckpointBytes, limits.MaxBatchBytes = 1, 200
	var refusesWholeCheckpoint atomic.Bool
	s := createInterceptedShard(t, limits, func(request any) error {
		if transaction, _ := request.(*etcdserverpb.TxnRequest); refusesWholeCheckpoint.Load() && putsWholeHead(transaction) {
			return context.DeadlineExceeded
		}
		return nil
	})
	refusesWholeCheckpoint.Store(true)
	s.WipeRegistry()
	s.WaitUntil("the dry run reports the partial checkpoint", func(ctx context.Context) error {
		report, err := s.Client.Restore(ctx, shardtest.Group, shard.RestoreOptions{DryRun: true})
		if err == nil && report.RegistryProblem != registry.ErrPartial.Error() {
			return fmt.Errorf("RegistryProblem %q", report.RegistryProblem)
		}
		return err
	})
	refusesWholeCheckpoint.Store(false)
	s.Restore(shard.RestoreOptions{})
	if report := s.Restore(shard.RestoreOptions{DryRun: true}); report.RegistryProblem != "" {
		t.Errorf("RegistryProblem %q after the restore, expected none", report.RegistryProblem)
	}
}

// putsWholeHead reports whether transaction, which can be nil, writes a head whose checkpoint is not partial.
func putsWholeHead(transaction *etcdserverpb.TxnRequest) bool {
	return slices.ContainsFunc(transaction.GetSuccess(), func(operation *etcdserverpb.RequestOp) bool {
		var head registry.Head
		put := operation.GetRequestPut()
		isHead := strings.HasSuffix(string(put.GetKey()), "/"+registry.HeadKey) && manifest.DecodeValue(put.GetValue(), &head) == nil
		return isHead && head.Last.Position.Index > 0 && !head.IsPartial || putsWholeHead(operation.GetRequestTxn())
	})
}
