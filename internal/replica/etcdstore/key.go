package etcdstore

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// This file accesses single keys that belong to no group.

// readKey is a linearizable read. It returns nil if key is absent, and the header of the response.
func (s *Store) readKey(ctx context.Context, key string, attempt int) (stored *mvccpb.KeyValue, header *etcdserverpb.ResponseHeader, err error) {
	response, err := callMember(ctx, s, s.getReadDelay(), attempt, func(ctx context.Context, member int) (*clientv3.GetResponse, error) {
		return s.members[member].Get(ctx, key)
	})
	if err != nil {
		return nil, nil, err
	}
	if len(response.Kvs) > 0 {
		stored = response.Kvs[0]
	}
	return stored, response.Header, nil
}

// swapKey writes value if key still has the value of expected, or is absent if that is nil.
func (s *Store) swapKey(ctx context.Context, key string, expected *mvccpb.KeyValue, value []byte, attempt int) error {
	var expectedValue []byte
	if expected != nil {
		expectedValue = append([]byte{}, expected.Value...) // An empty value arrives as nil.
	}
	_, err := callMember(ctx, s, s.getReadDelay(), attempt, func(ctx context.Context, member int) (*clientv3.TxnResponse, error) {
		return s.members[member].Txn(ctx).If(compareValue(key, expectedValue)).Then(clientv3.OpPut(key, string(value))).Commit()
	})
	return err
}
