package replica

import (
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func TestBrokenFileOfAnotherPartitionStaysDetached(t *testing.T) {
	store, table := parttest.NewStore(part.CacheOptions{}), parttest.NewEventsTable()
	handle := store.Build(t, parttest.NewIdentity(table, 1, 10), parttest.SortBlock(table, parttest.GenerateEvents(0, 10)))
	summary, err := handle.Summary()
	require.NoError(t, err)
	file := inventory.File{Partition: summary.PartitionID + "0", Min: 1, Max: 1, RowCount: summary.RowCount, AttemptIDSum: summary.AttemptIDSum}
	g := &group{files: partstore.New(partstore.Config{FS: store.FS, Cache: store.Cache})}
	if err := g.recoverBrokenFile(t.Context(), handle.Path(), file, []inventory.RequestedRange{{Range: file.GetRange()}}, nil); !errors.Is(err, part.ErrCorrupt) {
		t.Fatalf("error %v, expected corruption", err)
	}
}
