package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fetchMethod answers with a fileHeader and the bytes of each file that the peer can contribute.
var fetchMethod = peer.NewStreamMethod[fetchRequest]("replica.fetch").WithClass(peer.TransferClass)

type fetchRequest struct {
	Table           string
	TableVersion    uint64 // The one that the requester has applied.
	RequestedRanges []inventory.RequestedRange
	Suspended       []fileHeader // The downloads that a peer with the same bytes resumes.
	AcceptsTail     bool         `cbor:",omitzero"` // The requester knows fileHeader.TailBytes.
}

// fileHeader precedes the bytes of a file. The zero value only reports progress in the verification of the next one.
type fileHeader struct {
	File      inventory.File
	SizeBytes uint64
	Checksum  uint64 // Of the whole file. The replicas' copies of a merged part can differ.
	Offset    uint64 // Of the first byte that follows.
	// TailBytes from the end of the file precede it. They have its footer, with which the receiver verifies each segment as it arrives.
	TailBytes uint64 `cbor:",omitzero"`
}

const (
	// progressInterval is how often the sender of a transfer reports reads from its disk that yield no output.
	progressInterval = time.Second
	// A fetch fails when the peer sends nothing for minIdleTimeout. Each consecutive failure adds as much, up to
	// maxIdleTimeout, because the only source of a part can be slow.
	minIdleTimeout = 5 * time.Second
	maxIdleTimeout = 30 * time.Second
)

// A fetch publishes its files in batches, so that a replica with a slow disk advances before the transfer ends.
const (
	maxFetchBatchFiles    = 128
	maxFetchBatchDuration = time.Second
	// maxParallelFetchSyncs bounds the syncs of all fetches of the node, which would otherwise queue behind hundreds of
	// inserts. On a saturated disk a sync takes hundreds of milliseconds, so two whole batches must fit.
	maxParallelFetchSyncs = 2 * maxFetchBatchFiles
)

// A node that returns lacks parts of every table. All of their fetches at once would take the cores and disks of its peers from the
// inserts, so a fetch needs one of fetchSlotCount slots, which is the number that one table can use. A long or stalled
// transfer gives up its slot after maxFetchSlotDuration.
const (
	fetchSlotCount       = 4
	maxFetchSlotDuration = time.Second
)

var (
	errNothingFetched = errors.New("the replica has none of the missing rows")
	errFetchEnded     = errors.New("the peer has sent all of its files")
)

var fetchWork = Work{Effect: "the replica cannot fetch its missing parts", Action: RetryAction, isCatchUp: true}

func (g *group) startFetch(fetch *inventory.Fetch) {
	if delay := g.repairBackoff.getDelay(fetch.RequestedRanges, time.Now()); delay > 0 {
		g.machine.DeferFetch(fetch, delay)
		return
	}
	g.activities.fetches[fetch] = &activity{startedAt: time.Now()}
	idleTimeout := min(time.Duration(1+g.activities.lastFetchError.count)*minIdleTimeout, maxIdleTimeout)
	g.tasks.start(func(ctx context.Context) {
		err := g.runFetch(ctx, fetch, idleTimeout)
		if errors.Is(err, errNothingFetched) {
			err = errors.Join(err, g.extractMissing(ctx, fetch.RequestedRanges, nil))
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
			g.workFailures.record(fetchWork, err)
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

func (g *group) runFetch(ctx context.Context, fetch *inventory.Fetch, idleTimeout time.Duration) error {
	h := g.host
	if err := h.fetchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { h.fetchSlots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(maxFetchSlotDuration, releaseSlot).Stop()
	request := &fetchRequest{Table: g.id.Table, RequestedRanges: fetch.RequestedRanges, Suspended: g.downloads.listHeaders(), AcceptsTail: true}
	g.runLocked(func() { request.TableVersion = g.machine.Manifest().Version })
	stream, err := fetchMethod.Open(ctx, h.config.PeerClient, h.names[fetch.From], request)
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.SetIdleTimeout(idleTimeout)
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
	r := &partstore.Receiver{Store: g.files, SyncSlots: h.fetchSyncSlots, Throttle: func(count int) error {
		g.fetchedBytes.Add(uint64(count))
		h.metrics.fetchedBytes.Add(float64(count))
		return diskbudget.WaitForBytes(ctx, h.budget.FetchLimiter, count)
	}}
	var files []inventory.File
	for start := time.Now(); err == nil && len(files) < maxFetchBatchFiles && time.Since(start) < maxFetchBatchDuration; {
		var header fileHeader
		if err = stream.Receive(&header); errors.Is(err, io.EOF) {
			err = errFetchEnded
		} else if err == nil && header != (fileHeader{}) {
			if err = g.receiveFetchedFile(r, stream, header); err == nil {
				files = append(files, header.File)
			}
		}
	}
	// The files that arrived whole are kept, so that a broken transfer is not repeated from its start.
	if syncError := r.Finish(nil); syncError != nil || len(files) == 0 {
		return 0, cmp.Or(syncError, err)
	}
	return len(files), cmp.Or(g.publishFiles(g.tasks.ctx, r.Paths, files), err)
}

func (g *group) receiveFetchedFile(r *partstore.Receiver, stream *peer.Stream, header fileHeader) error {
	if parsed, isValid := inventory.ParseFileName(header.File.FileName()); !isValid || parsed != header.File {
		return fmt.Errorf("file name %q is not valid", header.File.FileName())
	}
	target, err := g.openDownload(header)
	if err != nil {
		return err
	}
	expected := manifest.NewPart{RowCount: header.File.RowCount, AttemptIDSum: header.File.AttemptIDSum, SizeBytes: header.SizeBytes}
	target.header.TailBytes = 0
	target.header.Offset, err = r.CopyVerified(target.file, stream, expected, header.Offset, header.TailBytes)
	switch _, isInterrupted := errors.AsType[partstore.InterruptedError](err); {
	case isInterrupted && target.header.Offset > 0:
		g.suspendDownload(target)
	case err != nil:
		discardDownload(g.files, target)
	default:
		target.reservation.Release()
		r.Paths = append(r.Paths, target.path)
		r.ScheduleSync(target.file)
	}
	return err
}

func (g *group) handleFetch(ctx context.Context, request *fetchRequest, stream *peer.Stream) error {
	var files []inventory.File
	var handles []*part.File
	var fenceVersion uint64
	var options merge.Options
	g.runLocked(func() {
		for _, requested := range request.RequestedRanges {
			files = append(files, g.machine.Inventory().SelectFiles(g.machine.Manifest(), requested)...)
		}
		handles, fenceVersion = g.files.Pin(files), g.machine.Manifest().FenceVersion
		if options = g.createMergeOptions(); options.Deletes != nil {
			fenceVersion = max(fenceVersion, options.Deletes.Version)
		}
	})
	defer g.files.Unpin(files)
	if request.TableVersion < fenceVersion { // A merge here can have omitted a column or a row that the requester still reads.
		return errcode.New(errcode.Unfinished, "the columns or rows changed at table version %d, and the requester is at version %d", fenceVersion, request.TableVersion)
	}
	reportProgress := newProgressReporter(stream, fileHeader{})
	for index, handle := range handles {
		if g.checkFetchedFile(ctx, files[index], handle, options.Table, options.Deletes) != nil {
			continue
		}
		sender := partSender{stream: stream, filesystem: g.files.FS, path: handle.Path(), header: fileHeader{File: files[index]}}
		err := errors.Join(sender.sendPart(ctx, handle, request, reportProgress), sender.close())
		if errors.Is(err, part.ErrCorrupt) {
			if g.reportCorrupt(handle, err); sender.source == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newProgressReporter returns a function that sends and flushes message, at most once in each progressInterval.
func newProgressReporter(stream *peer.Stream, message any) func() error {
	reportedAt := time.Now()
	return func() error {
		if time.Since(reportedAt) < progressInterval {
			return nil
		}
		reportedAt = time.Now()
		return cmp.Or(stream.Send(message), stream.Flush())
	}
}
