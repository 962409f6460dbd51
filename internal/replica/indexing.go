package replica

import (
	"context"
	"errors"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// startIndexing performs Actions.IndexFiles. It runs under the mutex.
func (g *group) startIndexing(request *replication.IndexRequest) {
	handles := g.files.pin(request.Files)
	g.tasks.start(func(ctx context.Context) {
		inspection, err := g.indexFiles(ctx, request, handles)
		if err != nil && ctx.Err() == nil {
			g.logger.Warn("reading the block IDs from the part files failed, and will be tried again", "error", err)
		}
		g.enqueueEvent(func() {
			g.files.unpin(request.Files)
			g.machine.HandleFilesIndexed(request, inspection, err)
		})
	})
}

func (g *group) indexFiles(ctx context.Context, request *replication.IndexRequest, handles []*part.File) (*inventory.Inspection, error) {
	inspection := &inventory.Inspection{Files: request.Files, Repeated: map[manifest.Range]bool{}}
	for index, handle := range handles {
		file, err := readInserts(handle)
		if errors.Is(err, part.ErrCorrupt) {
			g.reportCorrupt(handle, err)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		var writes []manifest.BlockWrite
		for _, insert := range file.Inserts {
			writes = manifest.AppendBlockWrite(writes, request.GetBlockWrite(request.Files[index], insert.Block))
		}
		if err := g.addBlockWrites(writes); err != nil {
			return nil, err
		}
		inspection.Versions = append(inspection.Versions, file.GetVersion())
	}
	if !request.NeedsRepeated {
		return inspection, nil
	}
	return inspection, g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
		g.runLocked(func() {
			for _, blocks := range g.machine.Manifest().ListRepeatedParts(writes) {
				inspection.Repeated[blocks] = true
			}
		})
		return ctx.Err()
	})
}

// addBlockWrites takes the mutex, which excludes the sweep of obsolete block IDs.
func (g *group) addBlockWrites(writes []manifest.BlockWrite) (err error) {
	g.runLocked(func() { err = g.journal.AddBlockWrites(writes) })
	return err
}
