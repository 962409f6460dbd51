package etcdstore_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/traffic"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// fakeMember answers reads at once, and no transaction.
type fakeMember struct {
	etcdserverpb.UnimplementedKVServer
	server       *grpc.Server
	raftTerm     atomic.Uint64
	revision     atomic.Int64
	isFrozen     atomic.Bool      // It then answers no read either.
	transactions chan *fakeMember // Receives the member for each one.
}

func (m *fakeMember) Range(ctx context.Context, _ *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	if m.isFrozen.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{RaftTerm: m.raftTerm.Load(), Revision: m.revision.Load()}}, nil
}

func (m *fakeMember) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	m.transactions <- m
	<-ctx.Done()
	return nil, ctx.Err()
}

// startLostTransaction returns a store of two members, the one in use, and the result of a transaction that it has received.
func startLostTransaction(t *testing.T) (store *etcdstore.Store, member *fakeMember, result <-chan error) {
	t.Helper()
	transactions := make(chan *fakeMember, 1)
	var endpoints []string
	for range 2 {
		member := &fakeMember{transactions: transactions}
		member.raftTerm.Store(1)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		member.server = server
		t.Cleanup(server.Stop)
		etcdserverpb.RegisterKVServer(server, member)
		go func() { _ = server.Serve(listener) }()
		endpoints = append(endpoints, listener.Addr().String())
	}
	// The meter sees no traffic, so every member is silent.
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), Context: traffic.NewContext(t.Context(), &traffic.Meter{})})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	store = openStore(t, client)
	results := make(chan error, 1)
	go func() { results <- store.SendWithoutTimeout(t.Context()) }()
	return store, <-transactions, results
}

func TestNewRaftTermEndsTransactionInFlight(t *testing.T) {
	store, member, result := startLostTransaction(t)
	member.raftTerm.Store(2)
	store.ProbeMembers()
	require.Contains(t, fmt.Sprint(<-result), "changed its leader")
}

func TestAnswerOfOtherMemberEndsCallsToSilentOne(t *testing.T) {
	store, member, result := startLostTransaction(t)
	member.isFrozen.Store(true)
	_, err := store.Execute(t.Context(), testGroup, &registry.Transaction{Purpose: registry.PurposeRead}, 0)
	require.Contains(t, fmt.Sprint(err), "deadline exceeded")
	store.ProbeMembers()
	require.Contains(t, fmt.Sprint(<-result), "is silent")
}

func TestProbePassesOverMemberThatIsBehind(t *testing.T) {
	store, member, _ := startLostTransaction(t)
	first := store.GetMember()
	member.revision.Store(5)
	require.NoError(t, store.ReadGroup(t.Context()))
	if store.ProbeMembers(); store.GetMember() != first {
		t.Fatalf("the store has left member %d at revision 5 for one at revision 0", first)
	}
	store.SetMember(1 - first)
	if store.ProbeMembers(); store.GetMember() != first {
		t.Fatalf("the store uses the member at revision 0, expected member %d at revision 5", first)
	}
}

func TestCallDoesNotWaitForKilledMember(t *testing.T) {
	t.Parallel()
	store, member, result := startLostTransaction(t)
	member.server.Stop()
	require.NoError(t, <-result) // The closed connection ends the call, so the store has not canceled it.
	store.WaitForDisconnection(t.Context())
	require.NoError(t, store.ReadGroup(t.Context()))
}
