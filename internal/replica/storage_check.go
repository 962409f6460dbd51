package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	probeFileBytes = 4 << 10
	// probeWaitTimeout bounds the delay of a status, which then has the result of the previous probe.
	probeWaitTimeout = 300 * time.Millisecond
	// storageProbeInterval bounds how long the stall of an idle disk is unknown.
	storageProbeInterval = 10 * time.Second
	// replicaProbeInterval is the delay before each probe by which a leader follows the disks after a refused insert.
	replicaProbeInterval = 500 * time.Millisecond
	// maxProbedInsertBytes and maxProbedFileCount keep the refusal of one very large insert from marking a disk as full.
	maxProbedInsertBytes = 64 << 20
	maxProbedFileCount   = 100
)

// stageFailure is an insert of sizeBytes in fileCount files that this node's disk has refused.
type stageFailure struct {
	sizeBytes uint64
	fileCount int
	cause     error
}

// storageProbe tests whether the disk takes new files. At most one test runs, because a stalled disk blocks its thread.
type storageProbe struct {
	runs      singleflight.Group
	mutex     sync.Mutex                // Held during a write.
	startedAt atomic.Pointer[time.Time] // Of the write in progress, or nil.
	lastError atomic.Pointer[error]
	// spillError is the last failed write to a temporary file of an insert, until an insert or a probe succeeds.
	spillError atomic.Pointer[error]
}

// spillFile is a temporary file of an insert. It records a failed write in probe.
type spillFile struct {
	vfs.File
	probe *storageProbe
}

// ApplyDiskReserve returns file with writes that fail once they would use the space that inserts may not.
func (h *Host) ApplyDiskReserve(file vfs.File) vfs.File {
	return spillFile{File: h.budget.WrapInsertFile(file), probe: &h.storageProbe}
}

// ApplyJournalReserve returns file with writes that fail once they would use the space that merges may not.
func (h *Host) ApplyJournalReserve(file vfs.File) vfs.File { return h.budget.WrapDeliveryFile(file) }

func (f spillFile) Write(data []byte) (int, error) {
	writtenBytes, err := f.File.Write(data)
	if err != nil {
		f.probe.spillError.Store(&err)
	}
	return writtenBytes, err
}

// recordStageResult keeps a failure of the disk until an insert or a probe succeeds. It ignores those of the sender.
func (g *group) recordStageResult(sizeBytes uint64, fileCount int, err error) {
	if _, isInterrupted := errors.AsType[partstore.InterruptedError](err); err == nil {
		g.stageFailure.Store(nil)
		g.host.storageProbe.spillError.Store(nil)
	} else if !isInterrupted && !part.IsDamagedContent(err) {
		g.stageFailure.Store(&stageFailure{sizeBytes: sizeBytes, fileCount: fileCount, cause: err})
	}
}

// StartStorageProbes tests the disk periodically, because a status cannot wait for diskbudget.StageWaitTimeout to recognize a stall.
func (h *Host) StartStorageProbes() {
	h.tasks.start(func(ctx context.Context) {
		for wait.Sleep(ctx, storageProbeInterval) {
			h.CheckStorage(nil)
		}
	})
}

// CheckStorage sets StorageError in the statuses of the replicas that cannot store an insert.
func (h *Host) CheckStorage(statuses []shard.GroupStatus) {
	select {
	case <-h.storageProbe.runs.DoChan("", func() (any, error) { return nil, h.probeStorage() }):
	case <-time.After(probeWaitTimeout):
	}
	var nodeError error
	if startedAt := h.storageProbe.startedAt.Load(); h.IsDiskStalled() || startedAt != nil && time.Since(*startedAt) > diskbudget.StageWaitTimeout {
		nodeError = fmt.Errorf("a write to the disk has taken over %v", diskbudget.StageWaitTimeout)
	} else if lastError := h.storageProbe.lastError.Load(); lastError != nil {
		nodeError = *lastError
	}
	if spillError := h.storageProbe.spillError.Load(); spillError != nil {
		nodeError = cmp.Or(nodeError, *spillError)
	}
	for index := range statuses {
		err := nodeError
		if g := h.findGroup(statuses[index].Group.Table); g != nil {
			if failure := g.stageFailure.Load(); failure != nil {
				err = cmp.Or(err, failure.cause)
			}
			if g.disk.IsStalled() {
				err = cmp.Or(err, errDiskStalled)
			}
		}
		if err != nil {
			statuses[index].StorageError = err.Error()
		}
	}
}

// probeStorage tests the data directory, and the part directory of each group whose last insert has failed.
func (h *Host) probeStorage() error {
	err := h.probeDirectory(h.config.DataDirectory, probeFileBytes, 1, h.syncProbeFile)
	h.storageProbe.lastError.Store(&err)
	// An insert ends at its first failed write, so its size is unknown and counts as the maximum.
	spillError := h.storageProbe.spillError.Load()
	if spillError != nil && h.probeDirectory(h.config.DataDirectory, maxProbedInsertBytes, 1, vfs.File.Close) == nil {
		h.storageProbe.spillError.CompareAndSwap(spillError, nil)
	}
	for _, table := range h.ListGroups() {
		g := h.findGroup(table)
		if g == nil {
			continue
		}
		failure, directory := g.stageFailure.Load(), h.getPath(tablesDirectory, table, partstore.PartsDirectory)
		if failure != nil && h.probeDirectory(directory, min(failure.sizeBytes, maxProbedInsertBytes), min(failure.fileCount, maxProbedFileCount), partstore.SyncAndClose) == nil {
			g.stageFailure.CompareAndSwap(failure, nil)
		}
	}
	return err
}

// syncProbeFile closes file. It stops the node after an I/O error, as the next sync of the journal would on a node that is not idle.
func (h *Host) syncProbeFile(file vfs.File) error {
	err := partstore.SyncAndClose(file)
	if errors.Is(err, syscall.EIO) {
		h.fail(fmt.Errorf("fsync %s: %w", h.getPath(partstore.ProbeFile), err))
	}
	return err
}

// startReplicaProbe tells the machine, after replicaProbeInterval, whether two replicas store a file. It runs under the mutex.
func (g *group) startReplicaProbe() {
	g.isProbingReplicas = true
	g.tasks.start(func(ctx context.Context) {
		hasPassed := wait.Sleep(ctx, replicaProbeInterval) && g.host.config.Shards.CanStoreRows(ctx, g.id)
		g.enqueueEvent(func() {
			g.isProbingReplicas = false
			g.machine.HandleStorageProbe(hasPassed)
		})
	})
}

// handleProbe tests the part directory of the group.
func (g *group) handleProbe(ctx context.Context, table *string, _ *peer.Stream) error {
	select {
	case result := <-g.host.storageProbe.runs.DoChan(*table, func() (any, error) {
		return nil, g.host.probeDirectory(g.files.GetPath(partstore.PartsDirectory), probeFileBytes, 1, partstore.SyncAndClose)
	}):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// probeDirectory reserves sizeBytes and fileCount as an insert does, and writes and removes a small file.
func (h *Host) probeDirectory(directory string, sizeBytes uint64, fileCount int, closeFile func(vfs.File) error) error {
	h.storageProbe.mutex.Lock()
	defer h.storageProbe.mutex.Unlock()
	h.storageProbe.startedAt.Store(new(time.Now()))
	defer h.storageProbe.startedAt.Store(nil)
	reservation, err := h.budget.ReserveFiles(sizeBytes, fileCount, true)
	if err != nil {
		return err
	}
	reservation.Release()
	path := h.config.FS.PathJoin(directory, partstore.ProbeFile)
	file, err := h.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeFileBytes))
	return cmp.Or(err, closeFile(file), h.config.FS.Remove(path))
}
