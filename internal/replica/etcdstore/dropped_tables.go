package etcdstore

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// getDropMarkerKey returns the key by which a replica that has missed the drop of a table tells that drop from a wipe.
func (s *Store) getDropMarkerKey(tableUUID string) string {
	return GetClusterPrefix(s.cluster) + "dropped/" + tableUUID
}

// deleteDroppedKeys deletes the keys under prefix and writes the drop marker of tableUUID, in one transaction.
func (s *Store) deleteDroppedKeys(ctx context.Context, tableUUID, prefix string) error {
	deletion := clientv3.OpDelete(prefix, clientv3.WithPrefix())
	_, err := s.client.Txn(ctx).Then(clientv3.OpPut(s.getDropMarkerKey(tableUUID), ""), deletion).Commit()
	if errors.Is(err, rpctypes.ErrNoSpace) { // The deletion must still free space. The error makes the caller retry.
		_, deleteError := s.client.Do(ctx, deletion)
		return errors.Join(err, deleteError)
	}
	return err
}
