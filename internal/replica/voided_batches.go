package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

const voidScanRetryDelay = time.Second

var voidScanWork = Work{Effect: "batches with consumed offsets wait until the block ID index has been searched for voided rows", Action: RetryAction}

// voidScan is the search of the block ID index after one void.
type voidScan struct {
	void      manifest.Position
	rebuiltIn manifest.Epoch
	result    *stream.VoidedBatches // Nil while the scan runs.
}

// getVoidedBatches implements replication.Config.GetVoidedBatches. It runs under the mutex, and starts the scan at the first call after a void.
func (g *group) getVoidedBatches(state *manifest.Manifest) *stream.VoidedBatches {
	void := manifest.Position{Epoch: state.GetEpoch(state.VoidedAt), Index: state.VoidedAt}
	if scan := g.voidScan; scan != nil && (scan.result == nil || scan.void == void && scan.rebuiltIn == state.RebuiltIn) {
		return scan.result // An outdated scan ends before the next one starts.
	}
	scan, batches := &voidScan{void: void, rebuiltIn: state.RebuiltIn}, stream.NewVoidedBatches(state)
	if g.voidScan = scan; !batches.NeedsScan() {
		scan.result = batches
		return batches
	}
	g.tasks.start(func(ctx context.Context) {
		for {
			err := g.scanVoidedBatches(ctx, batches)
			if g.workFailures.record(voidScanWork, err); err == nil {
				g.readState(func() { scan.result = batches })
				return
			}
			if !wait.Sleep(ctx, voidScanRetryDelay) {
				return
			}
		}
	})
	return nil
}

func (g *group) scanVoidedBatches(ctx context.Context, batches *stream.VoidedBatches) error {
	g.readState(batches.Reset) // Once the mutex is free, every applied record is in the disk queue.
	if err := g.disk.Flush(ctx); err != nil {
		return err
	}
	return g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
		batches.AddRecords(writes)
		return ctx.Err()
	})
}
