package etcdstore

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// ReadHeads makes one attempt to read the head of each of groups. Up to registry.MaxOperations share a request.
func (s *Store) ReadHeads(ctx context.Context, groups []manifest.GroupID) ([]registry.StampedValue, error) {
	if len(groups) == 0 {
		return nil, nil
	}
	heads := make([]registry.StampedValue, 0, len(groups))
	for batch := range slices.Chunk(groups, registry.MaxOperations) {
		var reads []clientv3.Op
		for _, group := range batch {
			reads = append(reads, clientv3.OpGet(GetGroupPrefix(s.cluster, group)+registry.HeadKey))
		}
		s.reads.Inc()
		response, err := callMember(ctx, s, s.getReadDelay(), 0, func(ctx context.Context, member int) (*clientv3.TxnResponse, error) {
			return s.members[member].Txn(ctx).Then(reads...).Commit()
		})
		if err != nil {
			return nil, err
		}
		for _, result := range response.Responses {
			var head registry.StampedValue
			for _, stored := range result.GetResponseRange().GetKvs() {
				head.Value, head.Stamp = stored.Value, registry.Stamp{CreateRevision: stored.CreateRevision, Version: stored.Version}
				head.Stamp.RaftTerm = response.Header.GetRaftTerm()
			}
			heads = append(heads, head)
		}
	}
	// The lineage is read last, so a restore between the reads cannot make an old value match.
	lineage, err := s.ReadLineage(ctx)
	if err != nil {
		return nil, err
	}
	for index := range heads {
		if stamp := &heads[index].Stamp; stamp.CreateRevision != 0 {
			stamp.Lineage = lineage
		}
	}
	return heads, nil
}
