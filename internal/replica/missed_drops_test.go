package replica_test

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestStaleSnapshotShowsMissedDropAndReplacement(t *testing.T) {
	t.Parallel()
	s, table := shardtest.New(t, shardtest.StartEtcd(t), "main"), new(*shardtest.Table)
	s.Create()
	replacedVersion := s.Catalog.Load().Version + 1
	table.Replacements.Pending = []schema.PendingReplacement{{ID: "first", Version: replacedVersion, PartitionID: "1"}}
	table = s.ApplyDefinition(*table)
	copyID := manifest.MakeCopyPartition(replacedVersion, "1")
	for index, partition := range []string{"1", "2", "3", copyID} {
		s.WaitUntil("the insert is saved", func(ctx context.Context) error {
			return s.TryInsertInto(ctx, table, schema.BlockID{byte(index + 1)}, []string{partition}, index).Err
		})
	}
	s.Sync()
	s.Stop(1, 2)

	committed, definition := *s.Catalog.Load(), *table
	committed.Operations = []manifest.PartitionOperation{
		{Version: table.Version + 1, Kind: manifest.DropPartition, Partition: "2"},
		{Version: table.Version + 2, Kind: manifest.DropPartition, Partition: "1", SparedPartition: copyID},
	}
	committed.Version, committed.FenceVersion = table.Version+2, table.Version+2
	definition.Version, definition.FenceVersion, definition.LastDropVersion = committed.Version, committed.Version, committed.Version
	definition.Replacements = schema.Replacements{Shown: []schema.ReplacementRange{{First: replacedVersion, Last: replacedVersion}}}
	publishTable := func(published manifest.Table) {
		var err error
		published.Definition, err = json.Marshal(&definition)
		require.NoError(t, err)
		s.Catalog.Store(&published)
		require.NoError(t, s.Replicas[0].Host.StartGroup(table.UUID, replica.StartOptions{Table: &published}))
	}
	waitForSnapshot := func(plannedDropVersion uint64, allowsMissingCopy bool, expected string) {
		s.WaitUntil(fmt.Sprintf("the snapshot for version %d is %s", plannedDropVersion, expected), func(ctx context.Context) error {
			options := part.ReadOptions{AllowStale: true, MinimumVersion: committed.Version, LastDropVersion: plannedDropVersion, AllowsMissingCopy: allowsMissingCopy}
			snapshot, err := s.Replicas[0].Host.OpenSnapshot(ctx, table.UUID, options)
			if err != nil {
				return err
			}
			defer snapshot.Release()
			var ids []string
			for _, partition := range snapshot.Partitions {
				ids = append(ids, partition.ID)
			}
			if actual := fmt.Sprintf("%v after %d", ids, snapshot.Table.LastDropVersion); actual != expected || !snapshot.Stale {
				return fmt.Errorf("it is %s, with Stale = %t", actual, snapshot.Stale)
			}
			return nil
		})
	}
	const unchanged = "[1 2 3] after 0" // A query of several shards refuses it.
	publishTable(committed)
	waitForSnapshot(committed.Version, false, fmt.Sprintf("[3 %s] after %d", copyID, committed.Version))
	waitForSnapshot(committed.Version+1, false, unchanged)
	waitForSnapshot(0, false, unchanged)

	// The replica has no rows of a second replacement.
	committed.Version += 2
	committed.Operations = append(committed.Operations[:2:2], manifest.PartitionOperation{
		Version: committed.Version, Kind: manifest.DropPartition, Partition: "3", SparedPartition: manifest.MakeCopyPartition(committed.Version-1, "3"),
	})
	definition.Version, definition.LastDropVersion = committed.Version, committed.Version
	publishTable(committed)
	waitForSnapshot(committed.Version, true, fmt.Sprintf("[%s] after %d", copyID, committed.Version))
	waitForSnapshot(committed.Version, false, unchanged)
}
