package etcdstore_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

const lateAttempt = 100 // It has the longest timeout.

var testGroup = manifest.GroupID{Table: "t", Shard: 1}

func openStore(t *testing.T, client *clientv3.Client) *etcdstore.Store {
	t.Helper()
	store, err := etcdstore.New(client, "main", 10, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// connectWith returns another client of the etcd of client.
func connectWith(t *testing.T, client *clientv3.Client, option grpc.DialOption) *clientv3.Client {
	t.Helper()
	connected, err := clientv3.New(clientv3.Config{Endpoints: client.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{option}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func TestGuardComparesValuesWithinOneGroup(t *testing.T) {
	store := openStore(t, shardtest.StartEtcd(t))
	writeClaim := func(shard int, guard registry.Guard, claim string) registry.Result {
		t.Helper()
		result, err := store.Execute(t.Context(), manifest.GroupID{Table: "t", Shard: shard}, &registry.Transaction{
			Purpose: registry.PurposeAppend, Guard: guard, CountKeys: true, Puts: []registry.KeyValue{{Key: registry.ClaimKey, Value: []byte(claim)}},
		}, lateAttempt)
		require.NoError(t, err)
		return result
	}
	writeClaim(10, registry.Guard{}, "other") // Its number starts with that of shard 1.
	empty, first := registry.Guard{Claim: []byte{}}, registry.Guard{Claim: []byte("first")}
	for index, step := range []struct {
		guard     registry.Guard
		claim     string
		isApplied bool
	}{
		{empty, "first", false}, // An absent key is not an empty one.
		{registry.Guard{}, "", true},
		{registry.Guard{}, "first", false},
		{empty, "first", true},
		{registry.Guard{Claim: first.Claim, Head: []byte("head")}, "second", false},
		{first, "second", true},
		{first, "third", false},
	} {
		if result := writeClaim(1, step.guard, step.claim); result.Succeeded != step.isApplied || result.Succeeded && result.KeyCount != 1 {
			t.Fatalf("step %d: result %+v, expected applied %t with one key", index, result, step.isApplied)
		}
	}
	require.NoError(t, store.DeleteGroup(t.Context(), manifest.GroupID{Table: "t", Shard: 1}))
	if result := writeClaim(10, registry.Guard{}, "again"); string(result.Actual.Claim) != "other" {
		t.Fatalf("claim of shard 10 after the deletion of shard 1: %q, expected %q", result.Actual.Claim, "other")
	}
}

func TestUnusedStoreProbesBeforeItsFirstAttempt(t *testing.T) {
	var isProbe []bool
	record := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if read, isRead := request.(*etcdserverpb.RangeRequest); isRead {
			isProbe = append(isProbe, read.GetSerializable())
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	store := openStore(t, connectWith(t, shardtest.StartEtcd(t), grpc.WithChainUnaryInterceptor(record)))
	_, err := store.ReadImage(t.Context(), testGroup)
	require.NoError(t, err)
	if len(isProbe) < 2 || !isProbe[0] {
		t.Fatalf("serializable flags of the reads: %v, expected a probe and then the full read", isProbe)
	}
}

// cancelingProxy forwards transactions, and answers the first with the status Canceled after etcd has applied it.
type cancelingProxy struct {
	etcdserverpb.UnimplementedKVServer
	etcd  etcdserverpb.KVClient
	first sync.Once
}

func (p *cancelingProxy) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	response, err := p.etcd.Txn(ctx, request)
	p.first.Do(func() { err = status.Error(codes.Canceled, "the proxy canceled the request") })
	return response, err
}

func connectThroughCancelingProxy(t *testing.T) *clientv3.Client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	etcdserverpb.RegisterKVServer(server, &cancelingProxy{etcd: etcdserverpb.NewKVClient(shardtest.StartEtcd(t).ActiveConnection())})
	go func() { _ = server.Serve(listener) }()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// A failed guard on the first attempt makes the leader refuse the insert, so it must prove that nothing was written.
func TestAppliedWriteIsNotReportedAsFailedGuard(t *testing.T) {
	store := openStore(t, connectThroughCancelingProxy(t))
	transaction := &registry.Transaction{Purpose: registry.PurposeAppend, Puts: []registry.KeyValue{{Key: registry.HeadKey, Value: []byte("head")}}}
	if result, err := store.Execute(t.Context(), testGroup, transaction, lateAttempt); err == nil {
		t.Fatalf("result %+v, expected an error, because the outcome is unknown", result)
	}
	if result, err := store.Execute(t.Context(), testGroup, transaction, lateAttempt); err != nil || !result.Actual.Equal(transaction.GetResultingGuard()) {
		t.Fatalf("second attempt: result %+v, error %v; expected the head of the first attempt", result, err)
	}
}

func TestWatchReportsWriteToIdleGroup(t *testing.T) {
	t.Parallel()
	etcd, notifications := shardtest.StartEtcd(t), make(chan struct{}, 10)
	go openStore(t, etcd).Watch(t.Context(), testGroup, func() { notifications <- struct{}{} })
	for _, cause := range []string{"the start of the watch", "a write"} {
		select {
		case <-notifications:
		case <-time.After(shardtest.Timeout):
			t.Fatalf("no notification of %s", cause)
		}
		_, err := etcd.Put(t.Context(), etcdstore.GetGroupPrefix("main", testGroup)+"log/1", "garbage")
		require.NoError(t, err)
	}
}

func TestWatchContinuesAfterReconnectionToCompactedEtcd(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	connections := make(chan net.Conn, 100)
	store := openStore(t, connectWith(t, etcd, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err == nil {
			connections <- connection
		}
		return connection, err
	})))
	notifications := make(chan struct{}, 10000)
	go store.Watch(t.Context(), testGroup, func() { notifications <- struct{}{} })
	key := etcdstore.GetGroupPrefix("main", testGroup) + registry.HeadKey
	// Several notifications are required, because the end of a watch causes one too.
	deleteUntilNotified := func() {
		t.Helper()
		for len(notifications) > 0 {
			<-notifications
		}
		for deadline := time.Now().Add(shardtest.Timeout); len(notifications) < 10; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d notifications, expected 10", len(notifications))
			}
			_, err := etcd.Put(t.Context(), key, "")
			require.NoError(t, err)
			_, err = etcd.Delete(t.Context(), key)
			require.NoError(t, err)
		}
	}
	deleteUntilNotified()
	for range 3 {
		response, err := etcd.Put(t.Context(), key, "")
		require.NoError(t, err)
		_, err = etcd.Compact(t.Context(), response.Header.GetRevision())
		require.NoError(t, err)
	}
	require.NoError(t, (<-connections).Close())
	deleteUntilNotified()
}
