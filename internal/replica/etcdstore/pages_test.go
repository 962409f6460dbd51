package etcdstore_test

import (
	"context"
	"fmt"
	"reflect"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// readThroughLink stores small values and then large ones, and reads them. deliverPage decides the outcome of each page.
func readThroughLink(t *testing.T, deliverPage func(*clientv3.Client, *etcdserverpb.RangeResponse) error) error {
	etcd := shardtest.StartEtcd(t)
	var expected []registry.KeyValue
	for index := range 100 {
		key := registry.KeyValue{Key: fmt.Sprintf("key/%03d", index), Value: make([]byte, 1+index/90*1000)}
		_, err := etcd.Put(t.Context(), etcdstore.GetGroupPrefix("main", testGroup)+key.Key, string(key.Value))
		require.NoError(t, err)
		expected = append(expected, key)
	}
	intercept := func(ctx context.Context, method string, request, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, c, options...)
		if page, isRange := reply.(*etcdserverpb.RangeResponse); isRange && len(page.Kvs) > 0 {
			return deliverPage(etcd, page)
		}
		return err
	}
	store := openStore(t, connectWith(t, etcd, grpc.WithChainUnaryInterceptor(intercept)))
	result, err := store.Execute(t.Context(), testGroup, &registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true}, lateAttempt)
	if err == nil && !reflect.DeepEqual(result.Keys, expected) {
		t.Errorf("the read returned %d keys, which differ from the %d stored ones", len(result.Keys), len(expected))
	}
	return err
}

func TestSlowReadReturnsOneRevision(t *testing.T) {
	const bytesPerTimeout = 2500
	require.NoError(t, readThroughLink(t, func(etcd *clientv3.Client, page *etcdserverpb.RangeResponse) error {
		sizeBytes := 0
		for _, stored := range page.Kvs {
			sizeBytes += len(stored.Value)
		}
		if sizeBytes > bytesPerTimeout {
			return context.DeadlineExceeded
		}
		_, err := etcd.Delete(t.Context(), "/", clientv3.WithPrefix())
		return err
	}))
}

func TestReadOfUnresponsiveMemberEndsAfterTwoTimeouts(t *testing.T) {
	for deliveredCount, expectedCount := range map[int]int{0: 1, 2: 4} {
		pageCount := 0
		err := readThroughLink(t, func(*clientv3.Client, *etcdserverpb.RangeResponse) error {
			pageCount++
			if pageCount > deliveredCount {
				return context.DeadlineExceeded
			}
			return nil
		})
		if err == nil || pageCount != expectedCount {
			t.Errorf("error %v after %d pages, expected a timeout after %d", err, pageCount, expectedCount)
		}
	}
}
