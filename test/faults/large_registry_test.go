package faults

import (
	"context"
	"errors"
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
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// readCounter counts the reads of all keys, and the checks, that pass through an etcd client.
type readCounter struct{ fullReadCount, checkCount atomic.Int64 }

func (c *readCounter) intercept(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, response, connection, options...)
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest:
		c.fullReadCount.Add(1)
	case *etcdserverpb.TxnRequest:
		if slices.ContainsFunc(request.Success, func(operation *etcdserverpb.RequestOp) bool { return operation.GetRequestRange() != nil }) {
			c.checkCount.Add(1)
		}
	}
	return err
}

// The registry is so large that its paced full read comes long after the test's timeout.
func TestReplacedValueInLargeRegistryIsFoundByCheck(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"log/", "checkpoint/"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			etcd, counter := shardtest.StartEtcd(t), &readCounter{}
			counted, err := clientv3.New(clientv3.Config{
				Endpoints: etcd.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(counter.intercept)},
			})
			require.NoError(t, err)
			t.Cleanup(func() { _ = counted.Close() })
			s := shardtest.New(t, counted, "main")
			s.Create()
			s.SetComment(strings.Repeat("x", 1<<20))
			batches := []int{0, 1}
			s.Insert(batches...)
			s.Restore(shard.RestoreOptions{}) // It reads all keys, and schedules the next such read by their size.

			fullReadCount, checkCount := counter.fullReadCount.Load(), counter.checkCount.Load()
			insertBatch := func() { batches = append(batches, len(batches)); s.Insert(len(batches) - 1) }
			insertBatch()
			s.WaitUntil("the leader has checked the registry", func(context.Context) error {
				if counter.checkCount.Load() == checkCount {
					return errors.New("no check yet")
				}
				return nil
			})
			insertBatch()
			if count := counter.fullReadCount.Load() - fullReadCount; count != 0 {
				t.Fatalf("the leader's own writes caused %d reads of all keys, expected 0", count)
			}

			stored, err := etcd.Get(t.Context(), s.Prefix+prefix, clientv3.WithPrefix())
			require.NoError(t, err)
			key := string(stored.Kvs[len(stored.Kvs)-1].Key)
			_, err = etcd.Put(t.Context(), key, "garbage")
			require.NoError(t, err)
			insertBatch() // A later write of the head must not hide the damage.
			s.WaitUntil("the key is repaired", func(ctx context.Context) error {
				stored, err := etcd.Get(ctx, key)
				if err == nil && len(stored.Kvs) > 0 && string(stored.Kvs[0].Value) == "garbage" {
					return fmt.Errorf("%s still has the replaced value", key)
				}
				return err
			})
			s.Verify(shardtest.ListShares(batches...))
		})
	}
}
