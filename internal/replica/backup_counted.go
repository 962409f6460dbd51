package replica

import (
	"context"

	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// countedBatchSize is the number of records that ScanCountedInserts judges each time it takes the mutex.
const countedBatchSize = 500

// ScanCountedInserts calls visit for each batch of the block ID index, with its inserts whose rows the views keep and e lacks. It can add
// some that were removed after e, which has their rows.
func (e *Export) ScanCountedInserts(ctx context.Context, visit func([]manifest.CountedInsert) error) error {
	var batch []manifest.BlockWrite
	visitBatch := func() error {
		var inserts []manifest.CountedInsert
		e.g.readState(func() {
			for _, write := range batch {
				if insert := e.g.machine.Manifest().DescribeCountedInsert(write, e.detachedThrough); insert.Partitions != nil {
					inserts = append(inserts, insert)
				}
			}
		})
		batch = batch[:0]
		return visit(inserts)
	}
	return e.g.tasks.run(ctx, func(ctx context.Context) error {
		if err := e.g.disk.Flush(ctx); err != nil {
			return err
		}
		if err := e.g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
			for _, write := range writes {
				// No client can repeat a random ID, and the offsets of a stream stay consumed.
				kind := insertidentity.GetKind(manifest.Block{BlockIdentity: write.BlockIdentity, ID: write.ID, Window: write.GetWindow()})
				if kind == insertidentity.Token || kind == insertidentity.Content {
					batch = append(batch, write)
				}
			}
			if len(batch) < countedBatchSize || ctx.Err() != nil {
				return ctx.Err()
			}
			return visitBatch()
		}); err != nil {
			return err
		}
		return visitBatch()
	})
}
