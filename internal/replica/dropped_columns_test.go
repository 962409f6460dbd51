package replica_test

import (
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// A replaced part is retired after a sync of the journal, renamed to the temporary directory, and then unlinked.
func TestRemovalOfDroppedColumnsWaitsForUnlink(t *testing.T) {
	t.Parallel()
	for name, directory := range map[string]string{"sync": "/journal/", "remove": "/tmp/"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shardtest.New(t, shardtest.StartEtcd(t), "main")
			s.Create()
			s.Insert(0)
			s.Sync()
			table := *shardtest.Table
			table.Columns = table.Columns[:2]
			version, r := s.ApplyDefinition(table).Version, s.Replicas[0]
			s.Sync()
			partsPath := r.Disk.PathDir(r.Host.ListParts(table.UUID)[0].Path)
			r.Disk.SetObserver(func(operation shardtest.Operation) {
				if operation.Name == name && strings.Contains(operation.Path, directory) {
					time.Sleep(300 * time.Millisecond)
				}
			})
			require.NoError(t, r.Host.RemoveDroppedColumns(t.Context(), table.UUID, version, shardtest.Partitions[0]))
			partNames, err := r.Disk.List(partsPath)
			require.NoError(t, err)
			temporaryNames, err := r.Disk.List(r.Disk.PathJoin(r.Disk.PathDir(partsPath), "tmp"))
			require.NoError(t, err)
			if len(partNames) != len(shardtest.Partitions) || len(temporaryNames) != 0 {
				t.Errorf("the replica has the parts %v and the temporary files %v, expected only one part of each partition", partNames, temporaryNames)
			}
		})
	}
}
