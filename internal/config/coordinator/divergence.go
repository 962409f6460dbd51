package coordinator

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// markDivergentMembers finds members that share a Raft log but not their data, as after a restore from different
// snapshots. Between linearizable reads of one ensemble the revision never decreases, whichever members answer.
func markDivergentMembers(members []MemberStatus, readRevision func(index int) int64) {
	readRevisions := func() []int64 {
		revisions := make([]int64, len(members))
		var group sync.WaitGroup
		for index, member := range members {
			if member.HasQuorum {
				group.Go(func() { revisions[index] = readRevision(index) })
			}
		}
		group.Wait()
		return revisions
	}
	earlierRevision := slices.Max(readRevisions())
	for index, revision := range readRevisions() {
		members[index].IsDivergent = revision != 0 && revision < earlierRevision
	}
}

// readRevision returns the revision of a linearizable read from endpoint, or 0 if the read fails.
func readRevision(ctx context.Context, client *clientv3.Client, endpoint, key string) int64 {
	connection, err := client.Dial(endpoint)
	if err != nil {
		return 0
	}
	defer connection.Close()
	response, _ := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key)})
	return response.GetHeader().GetRevision()
}
