package coordinator

import (
	"slices"
	"sync/atomic"
	"testing"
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
