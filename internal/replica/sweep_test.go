package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/journal"
)

func TestSweepKeepsRecordWithoutWindowForWindowOfTable(t *testing.T) {
	contentID, tokenID := schema.MakeContentID(schema.ContentHash{}), schema.BlockID{1}
	for name, c := range map[string]struct {
		id            schema.BlockID
		ageSeconds    uint64
		expectedCount int
	}{"within the window": {contentID, 3600, 1}, "after the window": {contentID, 3601, 0}, "token": {tokenID, 0, 0}} {
		table := makeTableWithOperations(manifest.DropPartition)
		if recordCount := countRecordsAfterSweep(t, c.id, c.ageSeconds, table, table); recordCount != c.expectedCount {
			t.Errorf("%s: %d records, expected %d", name, recordCount, c.expectedCount)
		}
	}
}

func makeTableWithOperations(kinds ...manifest.Operation) *manifest.Table {
	table := &manifest.Table{}
	for _, kind := range kinds {
		table.Version++
		table.Operations = append(table.Operations, manifest.PartitionOperation{Version: table.Version, Kind: kind})
	}
	return table
}

// countRecordsAfterSweep inserts id ageSeconds before the last operation of logged. installed is the table of the node's catalog.
func countRecordsAfterSweep(t *testing.T, id schema.BlockID, ageSeconds uint64, logged, installed *manifest.Table) int {
	store, err := journal.Open(journal.Config{FS: vfs.NewMem(), Directory: "/journal", Logger: slog.New(slog.DiscardHandler), OnFatalError: func(error) {}})
	require.NoError(t, err)
	state := manifest.New()
	insert := &manifest.Entry{Insert: &manifest.Insert{
		Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{ID: id, Parts: []int{0}}},
	}}
	drop := &manifest.Change{Version: logged.Version, Operations: logged.ListOperationsAfter(logged.Version - 1)}
	for _, entry := range []*manifest.Entry{insert, {Change: drop, ClockSeconds: ageSeconds}} {
		entry.AssignPosition(state.Head, 1)
		state.Apply(entry)
	}
	disk := replication.Disk{Journal: &replication.Journal{State: replication.DurableState{Applied: state.Index()}, Snapshot: state}}
	g := &group{host: &Host{}, table: &schema.Table{Engine: schema.ReplicatedMergeTree}, machine: replication.New(replication.Config{}, disk, replication.Clock{})}
	g.machine.SetTable(installed)
	g.journal, err = store.GetGroup("8d2f1c1e-52b7-4c0a-9d35-6f1f0c7e4a10")
	require.NoError(t, err)
	require.NoError(t, g.journal.Write(&replication.JournalWrite{Blocks: insert.GetBlockWrites(manifest.InsertClock{})}))
	require.NoError(t, g.sweepBlockIndex(t.Context(), id[0]))
	writes, err := g.journal.FindBlockWrites(id)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return len(writes)
}
