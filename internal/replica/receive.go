package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	copyBufferBytes = 1 << 20
	// writebackBytes makes a large file reach the disk in steps, so that its fsync does not stall the others.
	writebackBytes = 4 << 20
	// maxParallelSyncs lets the file system commit many files together. Each sync occupies a thread, so it bounds
	// all inserts of the node.
	maxParallelSyncs = 32
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// receiver writes the part files of one transfer, and verifies and syncs them.
type receiver struct {
	files     *fileSet
	syncSlots chan struct{}
	paths     []string
	syncs     errgroup.Group
	// lastFile is not synced yet. finish does that itself, so that a transfer of one file needs no goroutine.
	lastFile vfs.File
	// throttle, if not nil, is called after each chunk that was read.
	throttle func(bytes int) error
}

// receive copies one part from source to a new file at path.
func (r *receiver) receive(source io.Reader, path string, expected manifest.NewPart, reservation *spaceReservation) error {
	r.paths = append(r.paths, path)
	file, err := r.files.createFile(path, expected.SizeBytes, reservation)
	if err != nil {
		return err
	}
	if _, err := r.copyVerified(file, source, expected, 0); err != nil {
		return errors.Join(err, file.Close())
	}
	r.scheduleSync(file)
	return nil
}

// scheduleSync takes over a complete file.
func (r *receiver) scheduleSync(file vfs.File) {
	if previous := r.lastFile; previous != nil {
		r.syncSlots <- struct{}{}
		r.syncs.Go(func() error {
			defer func() { <-r.syncSlots }()
			return syncAndClose(previous)
		})
	}
	r.lastFile = file
}

func syncAndClose(file vfs.File) error { return errors.Join(file.Sync(), file.Close()) }

// copyVerified appends the bytes of a part from offset to file, and returns the offset that it has reached.
func (r *receiver) copyVerified(file vfs.File, source io.Reader, expected manifest.NewPart, offset uint64) (uint64, error) {
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	var written io.ReaderAt = file
	for offset < expected.SizeBytes {
		chunk := buffer[:min(expected.SizeBytes-offset, copyBufferBytes)]
		_, err := io.ReadFull(source, chunk)
		if err == nil && r.throttle != nil {
			err = r.throttle(len(chunk))
		}
		if err != nil {
			return offset, interruptedError{err}
		}
		if _, err := file.Write(chunk); err != nil {
			return offset, err
		}
		if uint64(len(chunk)) == expected.SizeBytes {
			written = bytes.NewReader(chunk)
		}
		offset += uint64(len(chunk))
	}
	return offset, verifyPart(written, int64(expected.SizeBytes), expected.RowCount, expected.AttemptIDSum)
}

// interruptedError is a failure of the source of a transfer, after which the written bytes are still valid.
type interruptedError struct{ error }

func (e interruptedError) Unwrap() error { return e.error }

// finish waits until the files are durable. If that or the transfer has failed, it removes them.
func (r *receiver) finish(transferError error) error {
	err := transferError
	if r.lastFile != nil {
		err, r.lastFile = errors.Join(err, syncAndClose(r.lastFile)), nil
	}
	err = errors.Join(err, r.syncs.Wait())
	if err != nil {
		for _, path := range r.paths {
			r.files.logFailure("remove an incomplete part", r.files.fs.Remove(path))
		}
	}
	return err
}

// verifyPart checks every checksum of a part, and that it holds the expected rows. The encoders then learn of
// its symbol tables.
func verifyPart(file io.ReaderAt, sizeBytes int64, rowCount, attemptIDSum uint64) error {
	summary, err := part.Verify(file, sizeBytes)
	if err == nil {
		err = checkSummary(summary, rowCount, attemptIDSum)
	}
	if err == nil {
		part.OfferSymbolTables(file, sizeBytes)
	}
	return err
}

func checkSummary(summary part.Summary, rowCount, attemptIDSum uint64) error {
	if summary.RowCount != rowCount || summary.AttemptIDSum != attemptIDSum {
		return part.NewCorruptionError("", "the part has %d rows with digest %x, expected %d rows with digest %x",
			summary.RowCount, summary.AttemptIDSum, rowCount, attemptIDSum)
	}
	return nil
}

// handleStage makes the parts of an insert durable. They are written under their staged names at once: a
// start verifies the staged files, which saves a rename here.
func (g *group) handleStage(ctx context.Context, request *shard.StageRequest, stream *peer.Stream) error {
	var sizeBytes uint64
	for _, newPart := range request.Parts {
		sizeBytes += newPart.SizeBytes
	}
	files, err := listStagedFiles(request)
	if err != nil {
		return err
	}
	releaseSlot, err := g.host.budget.acquireStageSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseSlot()
	reservation, err := g.host.budget.reserve(sizeBytes, true)
	if err != nil {
		g.recordStageResult(sizeBytes, err)
		return err
	}
	defer reservation.release()
	finishInsert := g.host.budget.beginInsert(sizeBytes)
	defer finishInsert()
	defer g.files.lockTicket(request.Ticket)()
	r := &receiver{files: g.files, syncSlots: g.host.stageSyncSlots}
	err = g.files.runWithStagingMarker(stagingMarker{request.Ticket, len(files)}, func() (err error) {
		for index := 0; index < len(files) && err == nil; index++ {
			err = r.receive(stream, g.files.getPartPath(files[index].FileName()), request.Parts[index], reservation)
		}
		return r.finish(err)
	})
	g.recordStageResult(sizeBytes, err)
	if err != nil {
		g.files.logFailure("remove the files of a failed transfer", g.files.removeStagedFiles(request, files))
		return fmt.Errorf("stage %d bytes: %w", sizeBytes, err)
	}
	g.host.metrics.stagedBytes.Add(float64(sizeBytes))
	g.enqueueEvent(func() {
		for _, staged := range files {
			g.machine.AddStagedFile(staged)
		}
	})
	return nil
}
