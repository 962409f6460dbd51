package ingest

import "context"

// ReserveRetained sets the charge for input that stays in memory while several batches are decoded from it. It does not wait.
func (a *Admission) ReserveRetained(totalBytes int64) error {
	a.windowBytes = totalBytes
	return a.updateMemory()
}

// ReserveWindow sets the charge for the buffers of the insert's decompressor to totalBytes. The first call precedes
// all decoding, and waits for memory as Admit does.
func (a *Admission) ReserveWindow(totalBytes int64) error {
	if a.windowBytes != 0 || totalBytes <= readerOverheadBytes {
		return a.ReserveRetained(totalBytes)
	}
	a.windowBytes = totalBytes
	if totalBytes > maxLiveInsertBytes*expansionFactor {
		a.moveToBulkLane()
	}
	// The insert holds nothing while it waits, so waiting inserts cannot deadlock.
	a.releaseCPU()
	a.mutex.Lock()
	memory, estimateBytes := a.memory, a.reservedBytes+totalBytes
	a.estimateBytes, a.usedBytes = 0, 0
	a.adjustReservation()
	a.mutex.Unlock()

	waitContext, cancel := context.WithTimeout(a.ctx, admissionTimeout)
	defer cancel()
	acquiredBytes := min(estimateBytes, memory.capacity/2) // A large window does not wait for an idle lane.
	if err := memory.acquire(waitContext, a.shard, a.deadline, acquiredBytes); err != nil {
		if a.ctx.Err() != nil {
			return a.ctx.Err()
		}
		return refuseForOverload("other inserts left no memory for a decompression window of %d bytes for %v", totalBytes, admissionTimeout)
	}
	a.mutex.Lock()
	a.memory, a.reservedBytes, a.estimateBytes = memory, acquiredBytes, acquiredBytes
	a.mutex.Unlock()
	a.estimateTimer.Reset(estimateLifetime)
	if err := a.updateMemory(); err != nil || !a.isAttached {
		return err
	}
	return a.acquireCPU()
}
