package etcdstore_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// electedMember belongs to an ensemble whose Raft term, modulo 3, is the index of its leader.
type electedMember struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedMaintenanceServer
	index       uint64
	getRaftTerm func() uint64
}

func (m *electedMember) getHeader() *etcdserverpb.ResponseHeader {
	return &etcdserverpb.ResponseHeader{MemberId: m.index + 1, RaftTerm: m.getRaftTerm()}
}

func (m *electedMember) Range(context.Context, *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return &etcdserverpb.RangeResponse{Header: m.getHeader()}, nil
}

func (m *electedMember) Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	return &etcdserverpb.TxnResponse{Header: m.getHeader(), Succeeded: true}, nil
}

func (m *electedMember) Status(context.Context, *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	header := m.getHeader()
	return &etcdserverpb.StatusResponse{Header: header, RaftTerm: header.RaftTerm, Leader: header.RaftTerm%3 + 1}, nil
}

func TestFrequentAppendsMoveToEachNewLeader(t *testing.T) {
	t.Parallel()
	var raftTerm atomic.Uint64
	var endpoints []string
	for index := range uint64(3) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		member, server := &electedMember{index: index, getRaftTerm: raftTerm.Load}, grpc.NewServer()
		t.Cleanup(server.Stop)
		etcdserverpb.RegisterKVServer(server, member)
		etcdserverpb.RegisterMaintenanceServer(server, member)
		go func() { _ = server.Serve(listener) }()
		endpoints = append(endpoints, listener.Addr().String())
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	store := openStore(t, client)
	for range 4 {
		leader := int(raftTerm.Add(1) % 3)
		for deadline := time.Now().Add(time.Minute); store.GetMember() != leader; {
			if _, err := store.Execute(t.Context(), testGroup, &registry.Transaction{Purpose: registry.PurposeAppend}, 0); time.Now().After(deadline) {
				t.Fatalf("the store uses member %d, expected %d; the last error is %v", store.GetMember(), leader, err)
			}
		}
	}
}
