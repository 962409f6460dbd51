package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fetchMethod answers with a fileHeader and the bytes of each file that the peer can contribute.
var fetchMethod = peer.NewStreamMethod[fetchRequest]("replica.fetch")

type fetchRequest struct {
	Table           string
	RequestedRanges []inventory.RequestedRange
}

type fileHeader struct {
	File      inventory.File
	SizeBytes uint64
}

// A fetch publishes its files in batches, so that a replica with a slow disk advances before the transfer ends.
const (
	maxFetchBatchFiles    = 128
	maxFetchBatchDuration = time.Second
	// maxParallelFetchSyncs bounds the syncs of all fetches of the node, which would otherwise queue behind hundreds of
	// inserts. On a saturated disk a sync takes hundreds of milliseconds, so two whole batches must fit.
	maxParallelFetchSyncs = 2 * maxFetchBatchFiles
)

var (
	errNothingFetched = errors.New("the replica has none of the missing rows")
	errFetchEnded     = errors.New("the peer has sent all of its files")
)

func (g *group) startFetch(fetch *inventory.Fetch) {
	g.activities.fetches[fetch] = &activity{startedAt: time.Now()}
	g.tasks.start(func(ctx context.Context) {
		err := g.runWhileReachable(ctx, fetch.From, func(ctx context.Context) error { return g.runFetch(ctx, fetch) })
		if errors.Is(err, errNothingFetched) {
			err = errors.Join(err, g.extractMissing(ctx, fetch.RequestedRanges))
		}
		if err != nil {
			err = fmt.Errorf("fetch from %s: %w", g.host.names[fetch.From], err)
		}
		g.enqueueEvent(func() {
			if err != nil && g.activities.lastFetchError.count == 0 {
				g.logger.Warn("a fetch failed, and will be tried again", "error", err)
			}
			delete(g.activities.fetches, fetch)
			g.activities.lastFetchError = g.activities.lastFetchError.record(err)
			g.machine.FinishFetch(fetch)
		})
	})
}

// runWhileReachable runs a transfer of unknown length, and cancels it if replica stays silent.
func (g *group) runWhileReachable(ctx context.Context, replica int, transfer func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for unresponsiveCount := 0; unresponsiveCount < 2 && wait.Sleep(ctx, reconnectAfter/2); {
			if unresponsiveCount++; replica == g.host.node.Replica || g.host.links.getProcesses()[replica] != 0 {
				unresponsiveCount = 0
			}
		}
		cancel()
	}()
	return transfer(ctx)
}

func (g *group) runFetch(ctx context.Context, fetch *inventory.Fetch) error {
	h := g.host
	stream, err := fetchMethod.Open(ctx, h.config.PeerClient, h.names[fetch.From], &fetchRequest{Table: g.id.Table, RequestedRanges: fetch.RequestedRanges})
	if err != nil {
		return err
	}
	defer stream.Close()
	fetchedCount := 0
	for err == nil {
		var count int
		count, err = g.receiveFetchedBatch(ctx, stream)
		fetchedCount += count
	}
	switch {
	case err != errFetchEnded: //nolint:errorlint // Never wrapped.
		return err
	case fetchedCount == 0:
		return errNothingFetched
	}
	return nil
}

// receiveFetchedBatch publishes the next files of stream, and returns their number. After the last file its
// error is errFetchEnded.
func (g *group) receiveFetchedBatch(ctx context.Context, stream *peer.Stream) (fileCount int, err error) {
	h := g.host
	r := &receiver{files: g.files, syncSlots: h.fetchSyncSlots, throttle: func(count int) error {
		g.fetchedBytes.Add(uint64(count))
		h.metrics.fetchedBytes.Add(float64(count))
		return waitForBytes(ctx, h.budget.fetchLimiter, count)
	}}
	var files []inventory.File
	for start := time.Now(); err == nil && len(files) < maxFetchBatchFiles && time.Since(start) < maxFetchBatchDuration; {
		var header fileHeader
		if err = stream.Receive(&header); errors.Is(err, io.EOF) {
			err = errFetchEnded
		} else if err == nil {
			if err = g.receiveFetchedFile(r, stream, header); err == nil {
				files = append(files, header.File)
			}
		}
	}
	// The files that arrived whole are kept, so that a broken transfer is not repeated from its start.
	for _, path := range r.paths[len(files):] {
		g.files.logFailure("remove an incomplete part", g.files.fs.Remove(path))
	}
	if syncError := r.finish(nil); syncError != nil || len(files) == 0 {
		return 0, cmp.Or(syncError, err)
	}
	return len(files), cmp.Or(g.publishFiles(g.tasks.ctx, r.paths, files), err)
}

func (g *group) receiveFetchedFile(r *receiver, stream *peer.Stream, header fileHeader) error {
	if parsed, isValid := inventory.ParseFileName(header.File.FileName()); !isValid || parsed != header.File {
		return fmt.Errorf("file name %q is not valid", header.File.FileName())
	}
	reservation, err := g.host.budget.reserve(header.SizeBytes, false)
	if err != nil {
		return err
	}
	defer reservation.release()
	expected := manifest.NewPart{RowCount: header.File.RowCount, AttemptIDSum: header.File.AttemptIDSum, SizeBytes: header.SizeBytes}
	return r.receive(stream, g.files.createTemporaryPath(), expected, reservation)
}

func (g *group) handleFetch(ctx context.Context, request *fetchRequest, stream *peer.Stream) error {
	var files []inventory.File
	var handles []*part.File
	g.runLocked(func() {
		for _, requested := range request.RequestedRanges {
			files = append(files, g.machine.Inventory().SelectFiles(g.machine.Manifest(), requested)...)
		}
		handles = g.files.pin(files)
	})
	defer g.files.unpin(files)
	for index, handle := range handles {
		// A corrupt part is found here, where it can be repaired, and its bytes are not sent.
		if err := g.verifyFile(ctx, handle, nil); errors.Is(err, part.ErrCorrupt) {
			continue
		} else if err != nil {
			return err
		}
		if err := g.sendFile(stream, files[index], handle.Path()); err != nil {
			return err
		}
	}
	return nil
}

func (g *group) sendFile(stream *peer.Stream, file inventory.File, path string) error {
	source, err := g.files.fs.Open(path)
	if err != nil {
		return err
	}
	info, err := source.Stat()
	if err == nil {
		err = stream.Send(fileHeader{File: file, SizeBytes: uint64(info.Size())})
	}
	if err == nil {
		buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
		defer copyBuffers.Put(buffer)
		_, err = io.CopyBuffer(stream, io.NewSectionReader(source, 0, info.Size()), buffer[:])
	}
	return errors.Join(err, source.Close())
}
