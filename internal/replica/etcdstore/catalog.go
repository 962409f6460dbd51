package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// GetWitnessKey returns the catalog's key. Clusters of one name cannot touch each other's, unless their IDs are equal too.
func GetWitnessKey(cluster, clusterID string) string {
	return GetClusterPrefix(cluster) + "catalog/" + clusterID
}

// ReadWitness reads the catalog's key, from any member that answers.
func (s *Store) ReadWitness(ctx context.Context, clusterID string) (witness registry.StampedValue, err error) {
	for attempt := range s.members {
		witness, err = s.readStampedValue(ctx, GetWitnessKey(s.cluster, clusterID), attempt)
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return witness, err
}

func (s *Store) readStampedValue(ctx context.Context, key string, attempt int) (registry.StampedValue, error) {
	s.reads.Inc()
	if attempt > 0 || s.isMemberUnconfirmed() {
		s.skipUnresponsiveMembers(ctx)
	}
	stored, header, err := s.readKey(ctx, key, attempt)
	if stored == nil || err != nil {
		return registry.StampedValue{}, err
	}
	// The lineage is read last, so a restore between the two reads cannot make an old value match.
	lineage, err := s.ReadLineage(ctx)
	stamp := registry.Stamp{Lineage: lineage, CreateRevision: stored.CreateRevision, Version: stored.Version, RaftTerm: header.GetRaftTerm()}
	return registry.StampedValue{Value: stored.Value, Stamp: stamp, MayBeReverted: s.mayBeReverted(stamp.RaftTerm)}, err
}

// ReplaceWitness makes one attempt to write value, provided that the key is as previous says. After an error it may still be written.
func (s *Store) ReplaceWitness(ctx context.Context, clusterID string, previous registry.StampedValue, value []byte) (isReplaced bool, err error) {
	key := GetWitnessKey(s.cluster, clusterID)
	s.transactions.WithLabelValues(string(registry.PurposeCatalog)).Inc()
	s.writtenBytes.WithLabelValues(string(registry.PurposeCatalog)).Add(float64(len(key) + len(value)))
	isPresent := previous.Stamp.CreateRevision != 0
	conditions := []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", previous.Stamp.CreateRevision)}
	if isPresent {
		conditions = append(conditions, clientv3.Compare(clientv3.Version(key), "=", previous.Stamp.Version))
		conditions = append(conditions, compareWitnessValue(key, previous.Value)...)
	}
	response, err := callMember(ctx, s, s.getReadDelay(), 0, func(ctx context.Context, member int) (*clientv3.TxnResponse, error) {
		return s.members[member].Txn(ctx).If(conditions...).Then(clientv3.OpPut(key, string(value))).Commit()
	})
	if err != nil || !response.Succeeded {
		return false, err
	}
	if !isPresent {
		return true, nil
	}
	lineage, err := s.ReadLineage(ctx)
	if err == nil && lineage != previous.Stamp.Lineage {
		err = errors.New("etcd was restored or wiped during the write of the catalog's key")
	}
	return err == nil, err
}

const (
	// listPageKeyCount bounds a response of ListTables.
	listPageKeyCount = 1000
	// maximumUndividedKeyCount bounds the keys that ListTables reads as one range.
	maximumUndividedKeyCount = 32 * listPageKeyCount
)

// ListTables returns the UUIDs of the tables that have keys.
//
// etcd visits every key of a range, whatever the limit of the request. Each request therefore returns many tables, and
// among many keys it covers only the UUIDs with the same first two digits.
func (s *Store) ListTables(ctx context.Context) (tableUUIDs []string, err error) {
	prefix := GetClusterPrefix(s.cluster) + "tables/"
	prefixEnd, isDivided := clientv3.GetPrefixRangeEnd(prefix), false
	for start := prefix; start != prefixEnd; {
		end := prefixEnd
		for boundary := 0xff; isDivided && boundary > 0 && fmt.Sprintf("%s%02x", prefix, boundary) > start; boundary-- {
			end = fmt.Sprintf("%s%02x", prefix, boundary)
		}
		s.reads.Inc()
		response, err := callMember(ctx, s, s.getReadDelay(), 0, func(ctx context.Context, member int) (*clientv3.GetResponse, error) {
			return s.members[member].Get(ctx, start, clientv3.WithRange(end), clientv3.WithLimit(listPageKeyCount), clientv3.WithKeysOnly())
		})
		if err != nil {
			return tableUUIDs, err
		}
		for _, stored := range response.Kvs {
			tableUUID, _, _ := strings.Cut(string(stored.Key[len(prefix):]), "/")
			if len(tableUUIDs) == 0 || tableUUIDs[len(tableUUIDs)-1] != tableUUID {
				tableUUIDs = append(tableUUIDs, tableUUID)
			}
		}
		start, isDivided = end, isDivided || response.Count > maximumUndividedKeyCount
		if response.More {
			start = clientv3.GetPrefixRangeEnd(GetTablePrefix(s.cluster, tableUUIDs[len(tableUUIDs)-1]))
		}
	}
	return tableUUIDs, nil
}

// DeleteTable removes the keys of all groups of a table that has been dropped.
func (s *Store) DeleteTable(ctx context.Context, tableUUID string) error {
	_, err := s.client.Delete(ctx, GetTablePrefix(s.cluster, tableUUID), clientv3.WithPrefix())
	return err
}

// witnessPrefixBytes covers the unique ballot with which each value of the witness begins.
const witnessPrefixBytes = 1024

// compareWitnessValue compares only a prefix of a long value, because two whole values can exceed etcd's limit on a request.
func compareWitnessValue(key string, value []byte) []clientv3.Cmp {
	if len(value) <= witnessPrefixBytes {
		return []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", string(value))}
	}
	prefix := string(value[:witnessPrefixBytes])
	return []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", prefix), clientv3.Compare(clientv3.Value(key), "<", clientv3.GetPrefixRangeEnd(prefix))}
}
