package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskqueue"
)

const fileCallRetryDelay = 500 * time.Millisecond

var (
	fileCallWork = Work{Effect: "parts cannot be renamed or made durable", Action: RetryAction}
	cleanupWork  = Work{Effect: "files that are out of use cannot be moved or deleted", Action: RetryAction}
)

var errDiskStalled = fmt.Errorf("a call to the disk has taken over %v", diskqueue.StallTimeout)

// enqueueDiskCall runs call outside the mutex, after the disk calls that were decided before. An error means that the disk
// no longer matches the state machine, and stops the node. call can enqueue events, and must not take the mutex.
func (g *group) enqueueDiskCall(call func() error) {
	g.disk.Enqueue(func() error {
		if g.host.hasFailed.Load() { // A sync after a failed one could succeed without the data that was lost.
			return errStopped
		}
		return call()
	})
}

// enqueueFileCall is enqueueDiskCall for a call that can be repeated. It waits for a free file descriptor, like a stalled disk.
func (g *group) enqueueFileCall(call func() error) {
	g.enqueueDiskCall(func() error { return g.retryFileCall(call, durable.IsDescriptorShortage) })
}

// retryFileCall repeats call while isTransient holds for its error and the group runs. It lowers the health meanwhile.
func (g *group) retryFileCall(call func() error, isTransient func(error) bool) error {
	err := call()
	if err == nil || !isTransient(err) {
		return err
	}
	g.logger.Warn("a file operation failed, and will be tried again", "error", err)
	defer g.workFailures.record(fileCallWork, nil) // Another call that still fails records that again.
	for ; err != nil && isTransient(err) && wait.Sleep(g.tasks.ctx, fileCallRetryDelay); err = call() {
		g.workFailures.record(fileCallWork, err)
	}
	return err
}

// syncParts fails only if the parts directory is gone, or the group has stopped. An I/O error stops the node.
func (g *group) syncParts() error {
	return g.retryFileCall(g.files.SyncParts, func(err error) bool { return !errors.Is(err, fs.ErrNotExist) })
}

// waitForDisk returns once the disk calls so far have run, or one has failed and the node is stopping.
func (g *group) waitForDisk() { _ = g.disk.Flush(context.Background()) }

// startAfterDiskCalls starts task once the disk calls so far have succeeded.
func (g *group) startAfterDiskCalls(task func(context.Context)) {
	g.tasks.start(func(ctx context.Context) {
		if g.disk.Flush(ctx) == nil {
			task(ctx)
		}
	})
}

// waitForReadableFiles is waitForDisk for a query, which another replica answers if this disk is stalled.
func (g *group) waitForReadableFiles(ctx context.Context) error {
	timeoutContext, cancel := context.WithTimeout(ctx, diskqueue.StallTimeout)
	defer cancel()
	if g.disk.IsStalled() || g.disk.Flush(timeoutContext) != nil {
		return cmp.Or(ctx.Err(), errcode.New(errcode.AllReplicasAreStale, "replica %s: %w", g.host.node.Name, errDiskStalled))
	}
	return nil
}

// enqueueJournalWrite runs under the mutex.
func (g *group) enqueueJournalWrite(write *replication.JournalWrite) {
	if write.Snapshot != nil && !write.AreRenamesDurable {
		g.enqueueDiskCall(g.syncParts)
	}
	commit := g.journal.PrepareWrite(write)
	g.queueBlockWrites(write.Blocks)
	g.enqueueDiskCall(func() error {
		if err := commit(); err != nil {
			return fmt.Errorf("write the journal: %w", err)
		}
		if write.NeedsSync {
			g.host.journal.RequestSync(func() { g.enqueueEvent(func() { g.machine.HandleJournalSynced(write.Sequence) }) })
		}
		return nil
	})
}

// syncFiles performs Actions.SyncFiles. The sync is not in the queue, because no later call depends on it.
func (g *group) syncFiles(ctx context.Context) {
	if err := g.syncParts(); err == nil {
		g.enqueueEvent(g.machine.HandleFilesSynced)
	} else if ctx.Err() == nil {
		g.failHost(err)
	}
}

// enqueueAppliedSync is startAppliedSync for the machine's present state. It runs under the mutex.
func (g *group) enqueueAppliedSync() (wait func(context.Context) error) {
	var waitForSync func(context.Context) error
	g.enqueueDiskCall(func() error { waitForSync = g.startAppliedSync(); return nil })
	return func(ctx context.Context) error {
		if err := g.disk.Flush(ctx); err != nil {
			return err
		}
		return waitForSync(ctx)
	}
}

// startAppliedSync makes the applied index durable, so that a stale read after a crash includes what is visible now.
// It covers the writes that have left the disk queue.
func (g *group) startAppliedSync() (wait func(context.Context) error) {
	synced := g.journal.SyncApplied()
	return func(ctx context.Context) error {
		select {
		case <-synced:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-g.tasks.ctx.Done():
			return errStopped
		}
	}
}
