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
		store, err := journal.Open(journal.Config{FS: vfs.NewMem(), Directory: "/journal", Logger: slog.New(slog.DiscardHandler), OnFatalError: func(error) {}})
		require.NoError(t, err)
		state := manifest.New()
		insert := &manifest.Entry{Insert: &manifest.Insert{
			Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{ID: c.id, Parts: []int{0}}},
		}}
		drop := &manifest.Change{Version: 1, Operations: []manifest.PartitionOperation{{Version: 1, Kind: manifest.DropPartition}}}
		for _, entry := range []*manifest.Entry{insert, {Change: drop, ClockSeconds: c.ageSeconds}} {
			entry.AssignPosition(state.Head, 1)
			state.Apply(entry)
		}
		disk := replication.Disk{Journal: &replication.Journal{State: replication.DurableState{Applied: state.Index()}, Snapshot: state}}
		g := &group{table: &schema.Table{Engine: schema.ReplicatedMergeTree}, machine: replication.New(replication.Config{}, disk, replication.Clock{})}
		g.journal, err = store.GetGroup("8d2f1c1e-52b7-4c0a-9d35-6f1f0c7e4a10")
		require.NoError(t, err)
		require.NoError(t, g.journal.Write(&replication.JournalWrite{Blocks: insert.GetBlockWrites(manifest.InsertClock{})}))
		require.NoError(t, g.sweepBlockIndex(t.Context(), c.id[0]))
		if writes, err := g.journal.FindBlockWrites(c.id); err != nil || len(writes) != c.expectedCount {
			t.Errorf("%s: %d records and error %v, expected %d records", name, len(writes), err, c.expectedCount)
		}
		require.NoError(t, store.Close())
	}
}
