package node

import (
	"context"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// maximumStateFileBytes keeps the offsets of a vector of states far below their limit.
const maximumStateFileBytes = 64 << 20

// startProjections returns a store that is kept current until the node stops.
func (n *node) startProjections(tables *catalog.Catalog, partCache *part.Cache, budget memoryBudget) *projection.Store {
	store := projection.NewStore(projection.Config{
		FS: vfs.Default, Directory: filepath.Join(n.DataDirectory, "projections"), PartCache: partCache, Logger: n.Logger,
		OpenSnapshot: n.host.OpenSnapshot, ApplyDiskReserve: n.host.ApplyDiskReserve, FileBytes: int(min(budget.mergeBytes/16, maximumStateFileBytes)),
		ListTables: func() []*schema.Table {
			return slices.DeleteFunc(tables.ListTables(), func(table *schema.Table) bool { return table.ShardCount < n.own.Shard })
		},
	})
	n.runUntilCleanup(func(ctx context.Context) {
		store.Run(ctx, n.createWorkReporter("queries read rows, because a projection or view cannot store its states"))
	})
	return store
}

// runUntilCleanup calls run in a goroutine. The cleanup cancels its context, and waits for it.
func (n *node) runUntilCleanup(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { run(ctx) })
	n.addCleanup(func() { cancel(); runner.Wait() })
}
