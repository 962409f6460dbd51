package coordinator

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestMemberOfAnOlderSnapshotIsDivergent(t *testing.T) {
	members := []MemberStatus{{HasQuorum: true}, {HasQuorum: true}, {HasQuorum: true}, {HasQuorum: true}, {}}
	var writeCount atomic.Int64
	markDivergentMembers(members, func(index int) int64 {
		if index == 3 {
			return 0 // Its read fails.
		}
		return []int64{500, 500, 400}[index] + writeCount.Add(1)
	})
	var actual []bool
	for _, member := range members {
		actual = append(actual, member.IsDivergent)
	}
	if expected := []bool{false, false, true, false, false}; !slices.Equal(actual, expected) {
		t.Fatalf("divergent members %v, expected %v", actual, expected)
	}
}

func TestHashesAreReadOnceInEachInterval(t *testing.T) {
	for interval, expectedCount := range map[HashInterval]int{CommandHashes: 100, BackgroundHashes: 2} {
		synctest.Test(t, func(t *testing.T) {
			var comparison hashComparison
			count := 0
			for startTime := time.Now(); time.Since(startTime) < 600*time.Second; time.Sleep(3 * time.Second) {
				comparison.markMembers([]MemberStatus{{HasQuorum: true}}, 1, interval, func(int) (*clientv3.HashKVResponse, error) {
					count++
					time.Sleep(100 * time.Millisecond)
					return &clientv3.HashKVResponse{}, nil
				})
			}
			if count > expectedCount || count < expectedCount*9/10+1 {
				t.Errorf("%d hashes of 100 ms in 10 minutes with interval %d, expected about %d", count, interval, expectedCount)
			}
		})
	}
}
