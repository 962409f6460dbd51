package replica

import (
	"context"
	"encoding/json"
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/part"
)

var indexingWork = Work{Effect: "the replica cannot read the block IDs from its part files", Action: RetryAction, isCatchUp: true}

// startIndexing performs Actions.IndexFiles. It runs under the mutex.
func (g *group) startIndexing(request *replication.IndexRequest) {
	handles := g.files.Pin(request.Files)
	g.startAfterDiskCalls(func(ctx context.Context) {
		inspection, err := g.indexFiles(ctx, request, handles)
		if g.workFailures.record(indexingWork, err); err != nil && ctx.Err() == nil {
			g.logger.Warn("reading the block IDs from the part files failed, and will be tried again", "error", err)
		}
		g.enqueueEvent(func() {
			g.files.Unpin(request.Files)
			g.machine.HandleFilesIndexed(request, inspection, err)
		})
	})
}

func getTiming(insert part.Insert) inventory.InsertTiming {
	return inventory.InsertTiming{ReservedIndex: insert.ReservedIndex, ClockSeconds: insert.ClockSeconds, PartitionCount: insert.PartitionCount}
}

func (g *group) readInserts(ctx context.Context, handle *part.File) (inserts []part.Insert, err error) {
	err = handle.ScanInserts(func(insert part.Insert) error {
		inserts = append(inserts, insert)
		return nil
	})
	if errors.Is(err, part.ErrCorrupt) {
		g.reportCorrupt(handle, err)
	}
	return inserts, errors.Join(err, ctx.Err())
}

// canKeyVary implements inventory.Inspection.CanKeyVary. It is true for an unusable definition.
func (h *Host) canKeyVary(definition []byte) bool {
	table := &schema.Table{}
	if json.Unmarshal(definition, table) != nil {
		return true
	}
	layout, err := h.config.CompileTable(table)
	return err != nil || recovery.CanKeyVary(table, layout)
}

func (g *group) inspectFiles(ctx context.Context, request *replication.IndexRequest, handles []*part.File) (*inventory.Inspection, *inventory.InsertOrder, error) {
	inspection := &inventory.Inspection{
		Files: request.Files, Versions: make([]uint64, len(handles)), Repeated: map[manifest.Range]bool{}, ClockSeconds: request.Clock.Seconds,
		CanKeyVary: g.host.canKeyVary,
	}
	order := &inventory.InsertOrder{}
	var clockPosition manifest.Position // A history from part files continues the clock of the newest that has one.
	for index, file := range request.Files {
		inserts, err := g.readInserts(ctx, handles[index])
		if err != nil {
			return nil, nil, err
		}
		var clockSeconds uint64
		for _, insert := range inserts {
			inspection.Versions[index], clockSeconds = max(inspection.Versions[index], insert.TableVersion), max(clockSeconds, insert.ClockSeconds)
			if order.Add(file, getTiming(insert)); request.NeedsRepeated {
				inspection.AddBatch(index, recovery.GetBlock(insert).BlockIdentity, insert.TableVersion)
			}
		}
		if request.NeedsRepeated && clockSeconds != 0 && file.Position().Compare(clockPosition) > 0 {
			inspection.ClockSeconds, clockPosition = max(request.Clock.Seconds, clockSeconds), file.Position()
		}
	}
	order.AccumulateCounts()
	return inspection, order, nil
}

func (g *group) indexFiles(ctx context.Context, request *replication.IndexRequest, handles []*part.File) (*inventory.Inspection, error) {
	inspection, order, err := g.inspectFiles(ctx, request, handles)
	if err != nil {
		return nil, err
	}
	now := manifest.InsertClock{Seconds: inspection.ClockSeconds, Count: request.Clock.Count}
	loader := g.journal.NewBlockLoader()
	for index, file := range request.Files {
		inserts, err := g.readInserts(ctx, handles[index])
		if err != nil {
			return nil, errors.Join(err, loader.Flush())
		}
		clocks := order.ComputeClocks(file, column.MapSlice(inserts, getTiming), now)
		var writes []manifest.BlockWrite
		for offset, insert := range inserts {
			write := request.GetBlockWrite(file, recovery.GetBlock(insert))
			write.Clock = clocks[offset]
			writes = manifest.AppendBlockWrite(writes, write)
		}
		if err := loader.Add(writes); err != nil {
			return nil, err
		}
	}
	if err := loader.Flush(); err != nil || !request.NeedsRepeated {
		return inspection, err
	}
	return inspection, g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
		g.readState(func() {
			inspection.AddRecords(g.machine.Manifest(), writes)
			for _, blocks := range insertidentity.ListRepeatedParts(g.machine.Manifest(), writes) {
				inspection.Repeated[blocks] = true
			}
		})
		return ctx.Err()
	})
}
