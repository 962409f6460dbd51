package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// markDivergentMembers finds members that share a Raft log but not their data, as after a restore from different
// snapshots. Between linearizable reads of one ensemble the revision never decreases, whichever members answer.
// It returns a revision that every other member has.
func markDivergentMembers(members []MemberStatus, readRevision func(index int) int64) int64 {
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
	return earlierRevision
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

// hashIntervalFactor is the interval between comparisons, in multiples of their duration. A hash reads the whole
// database, and delays the member's writes.
const hashIntervalFactor = 50

// hashComparison finds members whose keys differ at one revision. It is safe for concurrent use.
type hashComparison struct {
	mutex    sync.Mutex
	nextTime time.Time
	hashes   []*clientv3.HashKVResponse // By member, and nil where the request has failed.
}

func (c *hashComparison) markMembers(ctx context.Context, client *clientv3.Client, members []MemberStatus, revision int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime := time.Now(); revision > 0 && startTime.After(c.nextTime) {
		c.hashes = make([]*clientv3.HashKVResponse, len(members))
		wait.RunAll(len(members), len(members), func(index int) (err error) {
			if members[index].HasQuorum {
				c.hashes[index], err = client.HashKV(ctx, client.Endpoints()[index], revision)
			}
			return err
		})
		c.nextTime = startTime.Add(hashIntervalFactor * time.Since(startTime))
	}
	for index, own := range c.hashes {
		equalCount, differentCount := 0, 0
		for _, other := range c.hashes {
			switch {
			case own == nil || other == nil || own.CompactRevision != other.CompactRevision: // The hashes cover other revisions.
			case own.Hash == other.Hash:
				equalCount++
			default:
				differentCount++
			}
		}
		if differentCount > 0 && differentCount >= equalCount {
			members[index].IsDivergent = true
		}
	}
}
