package replica_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestSnapshotHasSelectedAndAddedPartitions(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	insertInto := func(batch int, partitionIDs ...string) {
		s.WaitUntil("the insert is saved", func(ctx context.Context) error {
			return s.TryInsertInto(ctx, shardtest.Table, schema.BlockID{byte(batch)}, partitionIDs, batch).Err
		})
		s.Sync()
	}
	var ids []string
	for number := 1000; number < 1600; number += 2 {
		ids = append(ids, fmt.Sprint(number))
	}
	insertInto(1, ids...)
	// listSelected calls change between the selection of selectedIDs and the snapshot.
	listSelected := func(change func(), selectedIDs ...string) []string {
		options := part.ReadOptions{AllowStale: true, SelectPartitions: func(keys *part.Snapshot) (indexes []int, _ error) {
			for index, partition := range keys.Partitions {
				if slices.Contains(selectedIDs, partition.ID) {
					indexes = append(indexes, index)
				}
			}
			change()
			return indexes, nil
		}}
		snapshot, err := s.Replicas[0].Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, options)
		require.NoError(t, err)
		defer snapshot.Release()
		return column.MapSlice(snapshot.Partitions, func(p *part.Partition) string { return fmt.Sprint(p.ID, ":", len(p.Files)) })
	}
	checkPartitions := func(actual []string, expected ...string) {
		t.Helper()
		if !slices.Equal(actual, expected) {
			t.Errorf("partitions and file counts %q, expected %q", actual, expected)
		}
	}
	checkPartitions(listSelected(func() {}, "1000", "1300"), "1000:1", "1300:1")
	checkPartitions(listSelected(func() { insertInto(2, "0", "1301", "1304", "2000") }, "1300", "1302"), "0:1", "1300:1", "1301:1", "1302:1", "2000:1")
	for range ids { // The list is replaced.
		listSelected(func() {})
	}
	checkPartitions(listSelected(func() {}, "1301"), "1301:1")
	// The drop also changes the definition, for which the selection does not hold.
	if actual := listSelected(func() { s.ApplyOperation(manifest.DropPartition, "1300"); s.Sync() }, "1300"); len(actual) != len(ids)+2 {
		t.Errorf("%d partitions after a drop, expected %d", len(actual), len(ids)+2)
	}
}
