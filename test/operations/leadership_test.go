package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestNewTablesPreferTheReplicaWithTheFewest(t *testing.T) {
	f := startFixture(t, localcluster.Options{Coordinators: 1})
	for index := range 12 {
		if f.createTable(fmt.Sprint("ads.table", index)); index == 4 {
			f.Nodes[0].Query(t, "DROP TABLE ads.table0")
		}
		var counts [topology.ReplicaCount]int
		for tableUUID := range strings.FieldsSeq(f.Nodes[0].Query(t, "SELECT uuid FROM system.tables WHERE database = 'ads'")) {
			counts[manifest.GroupID{Table: tableUUID, Shard: 1}.GetPreferredLeader()]++
		}
		if slices.Max(counts[:]) > slices.Min(counts[:])+1 {
			t.Fatalf("after table %d the replicas are preferred by %v tables, expected a difference of at most 1", index, counts)
		}
	}
}
