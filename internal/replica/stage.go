package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/bufferstack"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// maxPrefixCount bounds the calls of shard.PrefixedStageMethod that a node serves at once.
const maxPrefixCount = 4

var prefixBuffers = bufferstack.Stack[bytes.Buffer]{IdleTimeout: 5 * time.Second}

// listStagedFiles validates request, and returns its files.
func listStagedFiles(request *shard.StageRequest) ([]inventory.StagedFile, error) {
	if insert := (manifest.Insert{Parts: request.Parts}); !insert.IsValid() || len(request.BlockIDs) != len(request.Parts) {
		return nil, errcode.New(errcode.BadArguments, "the %d parts to stage need distinct, valid partition IDs and one block ID each", len(request.Parts))
	}
	files := make([]inventory.StagedFile, len(request.Parts))
	for index, newPart := range request.Parts {
		files[index] = inventory.StagedFile{
			Ticket: request.Ticket, Partition: newPart.Partition, RowCount: newPart.RowCount, AttemptIDSum: newPart.AttemptIDSum, BlockID: request.BlockIDs[index],
		}
	}
	return files, nil
}

// handleStage makes the parts of an insert durable. They are written under their staged names at once: a
// start verifies the staged files, which saves a rename here.
func (g *group) handleStage(ctx context.Context, request *shard.StageRequest, stream *peer.Stream) error {
	return g.stageParts(ctx, request, stream)
}

// handlePrefixedStage is handleStage for a part that is still being built. It refuses instead of waiting for memory, which
// a frozen writer could hold. The writer then sends the whole part.
func (g *group) handlePrefixedStage(ctx context.Context, _ *string, stream *peer.Stream) error {
	defer g.host.prefixCount.Add(-1)
	if g.host.prefixCount.Add(1) > maxPrefixCount {
		return errcode.New(errcode.TooManySimultaneousQueries, "node %s holds %d prefixes of parts", g.host.node.Name, maxPrefixCount)
	}
	if err := errors.Join(stream.Send(struct{}{}), stream.Flush()); err != nil {
		return err
	}
	prefix := prefixBuffers.Get()
	defer prefixBuffers.Put(prefix)
	prefix.Reset()
	if _, err := prefix.ReadFrom(io.LimitReader(stream, shard.MaxPrefixBytes)); err != nil {
		return err
	}
	var request shard.StageRequest
	if err := stream.Receive(&request); err != nil {
		return err
	}
	return g.stageParts(ctx, &request, io.MultiReader(prefix, stream))
}

func (g *group) stageParts(ctx context.Context, request *shard.StageRequest, source io.Reader) error {
	var sizeBytes uint64
	for _, newPart := range request.Parts {
		sizeBytes += newPart.SizeBytes
	}
	files, err := listStagedFiles(request)
	if err != nil {
		return err
	}
	releaseSlot, err := g.host.budget.AcquireStageSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseSlot()
	fileCount := g.files.CountCreatedFiles(request.Parts)
	reservation, err := g.host.budget.ReserveFiles(sizeBytes, fileCount, true)
	if err != nil && request.IsDelivery {
		reservation, err = g.host.budget.ReserveForDelivery(sizeBytes, fileCount)
	}
	if err != nil {
		g.recordStageResult(sizeBytes, fileCount, err)
		return err
	}
	defer reservation.Release()
	g.host.budget.RecordInsert(sizeBytes)
	r := &partstore.Receiver{Store: g.files, SyncSlots: g.host.stageSyncSlots}
	if g.host.budget.IsBulkIngestActive() { // A direct write adds a wait for the disk, and pays only if the page cache would grow fast.
		r.Usage = writecache.ReadSoon
	}
	err = g.files.Stage(request.Ticket, files, func() error { return r.ReceiveStaged(source, files, request.Parts, reservation) })
	g.recordStageResult(sizeBytes, fileCount, err)
	if err != nil {
		return fmt.Errorf("stage %d bytes: %w", sizeBytes, err)
	}
	g.host.metrics.stagedBytes.Add(float64(sizeBytes))
	scheduler.Default.ReportReceivedPart(int64(sizeBytes))
	g.enqueueEvent(func() {
		for _, staged := range files {
			g.machine.AddStagedFile(staged)
		}
	})
	return nil
}

// handleUnstage durably deletes the files of request, which no entry names.
func (g *group) handleUnstage(ctx context.Context, request *shard.StageRequest, _ *peer.Stream) error {
	files, err := listStagedFiles(request)
	if err != nil {
		return err
	}
	releaseSlot, err := g.host.budget.AcquireStageSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseSlot()
	if err := g.postAndWait(ctx, func() { g.machine.RemoveStagedFiles(files) }); err != nil {
		return err
	}
	return g.files.Unstage(request.Ticket, files)
}
