package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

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

// readRevision returns the revision of a linearizable read on connection, or 0 if the read fails.
func readRevision(ctx context.Context, connection *grpc.ClientConn, key string) int64 {
	response, _ := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key)})
	return response.GetHeader().GetRevision()
}

// HashInterval is the least time between two comparisons of the members' keys by one Monitor, in multiples of their duration.
// A hash reads the whole database and stops the member's writes, so every insert of the cluster waits for it.
type HashInterval int

// The intervals.
const (
	NoHashes         HashInterval = 0
	CommandHashes    HashInterval = 50
	BackgroundHashes HashInterval = 3000 // The three nodes that use it stop the writes for 0.1% of the time.
)

// maxHashInterval bounds the age of a result after one slow comparison.
const maxHashInterval = 10 * time.Minute

// hashComparison finds members whose keys differ at one revision. It is safe for concurrent use.
type hashComparison struct {
	mutex     sync.Mutex
	startTime time.Time // Of the last comparison.
	duration  time.Duration
	hashes    []*clientv3.HashKVResponse // By member, and nil where the request has failed.
}

func (c *hashComparison) markMembers(members []MemberStatus, revision int64, interval HashInterval, readHash func(index int) (*clientv3.HashKVResponse, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime := time.Now(); revision > 0 && startTime.Sub(c.startTime) > min(time.Duration(interval)*c.duration, maxHashInterval) {
		c.hashes = make([]*clientv3.HashKVResponse, len(members))
		wait.RunAll(len(members), len(members), func(index int) (err error) {
			if members[index].HasQuorum {
				c.hashes[index], err = readHash(index)
			}
			return err
		})
		c.startTime, c.duration = startTime, time.Since(startTime)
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
