package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
	inspection := &inventory.Inspection{
		Files: request.Files, Versions: make([]uint64, len(handles)), Repeated: map[manifest.Range]bool{}, ClockSeconds: request.Clock.Seconds,
	}
	indexes := make([]int, len(handles))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return request.Files[b].Position().Compare(request.Files[a].Position()) })
	for _, index := range indexes {
		var inserts []part.Insert
		err := handles[index].ScanInserts(func(insert part.Insert) error {
			inserts, inspection.Versions[index] = append(inserts, insert), max(inspection.Versions[index], insert.TableVersion)
			if request.NeedsRepeated && index == indexes[0] { // A history from part files continues the clock of the newest.
				inspection.ClockSeconds = max(inspection.ClockSeconds, insert.ClockSeconds)
			}
			return nil
		})
		if errors.Is(err, part.ErrCorrupt) {
			g.reportCorrupt(handles[index], err)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		var writes []manifest.BlockWrite
		for _, insert := range inserts {
			write := request.GetBlockWrite(request.Files[index], getBlock(insert))
			write.Clock.Seconds = min(cmp.Or(insert.ClockSeconds, inspection.ClockSeconds), inspection.ClockSeconds)
			writes = manifest.AppendBlockWrite(writes, write)
		}
		if err := g.addBlockWrites(writes); err != nil {
			return nil, err
		}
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
