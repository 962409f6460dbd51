package inventory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPartitionSetListsMembersInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set partitionSet
	for range 500 {
		earlier, earlierCount := slices.Clone(set.list()), set.changeCount
		for range random.IntN(6) {
			set.setMember(fmt.Sprint(random.IntN(1000)), random.IntN(4) > 0)
		}
		actual, expected := set.list(), slices.Sorted(maps.Keys(set.members))
		if !slices.Equal(actual, expected) || set.changeCount == earlierCount && !slices.Equal(actual, earlier) {
			t.Fatalf("list %q at changeCount %d, expected %q; it was %q at %d", actual, set.changeCount, expected, earlier, earlierCount)
		}
	}
}
