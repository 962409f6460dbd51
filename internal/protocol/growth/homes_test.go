package growth

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// makeGrownTable returns a table that has had each of shardCounts. Its growths have the versions 10, 20 and so on.
func makeGrownTable(shardCounts ...int) *schema.Table {
	table := &schema.Table{ShardCount: shardCounts[len(shardCounts)-1]}
	for index, count := range shardCounts[:len(shardCounts)-1] {
		table.Growths = append(table.Growths, schema.Growth{Version: uint64(10 * (index + 1)), PreviousShardCount: count})
	}
	return table
}

func TestHomesAreEvenAndOnlyMoveToAddedShards(t *testing.T) {
	const tokenCount = 60000
	for _, shardCounts := range [][]int{{4}, {1, 2}, {4, 6}, {4, 6, 7, 12}, {40, 48}} {
		table, countsByShard := makeGrownTable(shardCounts...), map[int]int{}
		for index := range tokenCount {
			blockID := identity.MakeTokenID(fmt.Sprint(index))
			var expected []int
			for end := range shardCounts {
				home := FindHomes(makeGrownTable(shardCounts[:end+1]...), blockID).Present
				if end == 0 && home != identity.SelectShard(blockID, shardCounts[0]) || end > 0 && home != expected[end-1] && home <= shardCounts[end-1] {
					t.Fatalf("shard counts %v: token %d has the home %d after %v", shardCounts[:end+1], index, home, expected)
				}
				expected = append(expected, home)
			}
			homes := FindHomes(table, blockID)
			if expected = slices.Compact(expected); !slices.Equal(homes.ListShards(), expected) {
				t.Fatalf("shard counts %v: token %d has the homes %v, expected %v", shardCounts, index, homes, expected)
			}
			countsByShard[homes.Present]++
		}
		for shard, mean := 1, tokenCount/table.ShardCount; shard <= table.ShardCount; shard++ {
			if count := countsByShard[shard]; count < mean*88/100 || count > mean*112/100 {
				t.Errorf("shard counts %v: shard %d is the home of %d tokens, expected about %d", shardCounts, shard, count, mean)
			}
		}
	}
}

func TestHomesAfterAbandonedGrowthIncludeItsHomes(t *testing.T) {
	const originalCount, shardCount = 4, 12
	table := makeGrownTable(originalCount)
	AddShards(table, shardCount, true)
	for index := range 2000 {
		blockID := identity.MakeTokenID(fmt.Sprint(index))
		homes := FindHomes(table, blockID)
		if expected := FindHomes(makeGrownTable(originalCount, shardCount), blockID).Present; homes.Present != expected {
			t.Fatalf("token %d has the present home %d, expected %d", index, homes.Present, expected)
		}
		for abandonedCount := originalCount + 1; abandonedCount <= 2*shardCount; abandonedCount++ {
			if home := FindHomes(makeGrownTable(originalCount, abandonedCount), blockID).Present; home <= shardCount && !slices.Contains(homes.ListShards(), home) {
				t.Fatalf("token %d has the homes %v, without its home %d among %d shards", index, homes, home, abandonedCount)
			}
		}
	}
}

func TestHomesNeverChange(t *testing.T) {
	var actual [][]int
	for _, token := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		actual = append(actual, FindHomes(makeGrownTable(4, 6, 100), identity.MakeTokenID(token)).ListShards())
	}
	if expected := [][]int{{1, 6, 66}, {3, 65}, {1, 5, 37}, {1, 6, 32}, {2, 5, 16}, {3, 66}, {2, 6, 68}, {3, 74}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("homes %v, expected %v", actual, expected)
	}
}
