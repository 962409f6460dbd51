package replica

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// countedBatchSize is the number of records that ScanCountedInserts judges each time it takes the mutex.
const countedBatchSize = 500

// ScanCountedInserts calls visit for each batch of the block ID index, with its inserts whose rows the views keep and e lacks. It can add
// some that were removed after e, which has their rows. It reads the present index, so it omits the inserts that have followed e, which no
// view of the backup has, and fails with MetadataMismatch once the table has lost the views for which that index kept the records.
func (e *Export) ScanCountedInserts(ctx context.Context, visit func([]manifest.CountedInsert) error) error {
	var batch []manifest.BlockWrite
	visitBatch := func() error {
		var inserts []manifest.CountedInsert
		hasSameViews := false
		e.g.readState(func() {
			hasSameViews = e.g.machine.Manifest().Views.StartIndex == e.viewStartIndex
			for _, write := range batch {
				if insert := e.g.machine.Manifest().DescribeCountedInsert(write, e.detachedThrough); insert.Partitions != nil {
					inserts = append(inserts, insert)
				}
			}
		})
		if batch = batch[:0]; !hasSameViews {
			return errcode.New(errcode.MetadataMismatch, "the views of the table have changed since table version %d", e.Table.Version)
		}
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
				if (kind == insertidentity.Token || kind == insertidentity.Content) && write.Position.Index <= e.index {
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
