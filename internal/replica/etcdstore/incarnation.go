package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/membership"
)

// Incarnation is one process of a node.
type Incarnation struct {
	Process manifest.ProcessID `cbor:"1,keyasint"`
	// Supersedes lists earlier processes of the node, oldest first.
	Supersedes []manifest.ProcessID `cbor:"2,keyasint,omitempty"`
	// Predecessors lists those of them that a peer had counted as the replica before this one.
	Predecessors []manifest.ProcessID `cbor:"3,keyasint,omitempty"`
	// RegisteredAt is the Unix time of the process's first registration. It and Refused are of cluster format version 5.
	RegisteredAt int64 `cbor:"4,keyasint,omitempty"`
	// Refused lists newer processes of the node that must exit, because they belong to a clone of the cluster.
	Refused []manifest.ProcessID `cbor:"5,keyasint,omitempty"`
}

// Registration is an Incarnation as it was read. The zero value stands for an absent key.
type Registration struct {
	Incarnation // Zero if the value is damaged.
	stored      *mvccpb.KeyValue
}

// IncarnationKeys has one key for each node of a shard.
type IncarnationKeys struct {
	store  *Store
	prefix string
}

// GetIncarnationKeys includes clusterID in the keys, so that a node of another cluster on the same etcd supersedes nothing.
func (s *Store) GetIncarnationKeys(clusterID string, shard int) IncarnationKeys {
	return IncarnationKeys{store: s, prefix: fmt.Sprintf("%sincarnations/%d-%s/", GetClusterPrefix(s.cluster), shard, url.PathEscape(clusterID))}
}

// ReadRegistrations returns the registrations by node name.
func (k IncarnationKeys) ReadRegistrations(ctx context.Context, attempt int) (map[string]Registration, error) {
	member, timeout := k.store.chooseMember(ctx, k.store.getReadDelay(), attempt)
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), timeout)
	defer cancel()
	response, err := k.store.members[member].Get(ctx, k.prefix, clientv3.WithPrefix())
	if err != nil { // A success is not recorded, because this periodic read must not suppress the probe before a campaign.
		return nil, k.store.recordAttempt(ctx, member, 0, err)
	}
	registrations := map[string]Registration{}
	for _, stored := range response.Kvs {
		registration := Registration{stored: stored}
		if err := manifest.DecodeValue(stored.Value, &registration.Incarnation); errors.Is(err, manifest.ErrUnknownVersion) {
			return nil, fmt.Errorf("etcd key %s: %w", stored.Key, err)
		}
		registrations[string(stored.Key[len(k.prefix):])] = registration
	}
	return registrations, nil
}

// ReadSuccessorAddresses returns, by the name of each node that was replaced, the peer address of the successor that registered last.
func (k IncarnationKeys) ReadSuccessorAddresses(ctx context.Context, attempt int) (map[string]string, error) {
	registrations, err := k.ReadRegistrations(ctx, attempt)
	addresses, revisions := map[string]string{}, map[string]int64{}
	for key, registration := range registrations {
		if name, address := membership.ParseRegistrationName(key); address != "" && registration.stored.ModRevision > revisions[name] {
			addresses[name], revisions[name] = address, registration.stored.ModRevision
		}
	}
	return addresses, err
}

// ReplaceRegistration writes incarnation, unless the key of the node has changed since previous was read.
func (k IncarnationKeys) ReplaceRegistration(ctx context.Context, nodeName string, previous Registration, incarnation Incarnation) error {
	return k.store.swapKey(ctx, k.prefix+nodeName, previous.stored, manifest.EncodeValue(incarnation), 0)
}
