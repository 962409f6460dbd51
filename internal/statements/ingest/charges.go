package ingest

import (
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/insertstage"
)

// NewReader returns a reader of the insert's data from the network. It charges the bytes to the admission,
// and releases the CPU slot while it waits for them.
func (a *Admission) NewReader(r io.Reader) io.Reader { return &admittedReader{admission: a, reader: r} }

type admittedReader struct {
	admission *Admission
	reader    io.Reader
}

func (r *admittedReader) Read(buffer []byte) (int, error) {
	a := r.admission
	a.releaseCPU()
	startTime := time.Now()
	count, readErr := r.reader.Read(buffer)
	a.RecordStage(insertstage.Read, startTime)
	a.receivedBytes += int64(count)
	a.pendingBytes += int64(count)
	if err := a.updateMemory(); err != nil {
		return 0, err
	}
	if a.isAttached {
		if err := a.acquireCPU(); err != nil {
			return 0, err
		}
	}
	return count, readErr
}

// ReserveDecompressed charges sizeBytes of decompressed data, which can be far more than was received.
func (a *Admission) ReserveDecompressed(sizeBytes int) error {
	a.expandedBytes += int64(sizeBytes)
	return a.updateMemory()
}

// ReserveDecoded charges sizeBytes of the batch that is being decoded. Most small calls only count.
func (a *Admission) ReserveDecoded(sizeBytes int) error {
	previousMiB := a.decodedBytes >> 20
	if a.decodedBytes += int64(sizeBytes); a.decodedBytes>>20 == previousMiB {
		return nil
	}
	err := a.updateMemory()
	if err != nil { // The batch is abandoned, and must not make the other inserts fail too.
		a.decodedBytes = 0
		_ = a.updateMemory() // A smaller charge cannot fail.
	}
	return err
}

// DiscardPending stops charging for the data that has been read, because it was decoded or skipped.
func (a *Admission) DiscardPending() { a.pendingBytes, a.expandedBytes, a.decodedBytes = 0, 0, 0 }

func (a *Admission) moveToBulkLane() {
	if !a.lane.isBulk {
		a.releaseCPU()
		a.lane, a.worker = &a.service.bulkLane, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.moveReservation(&a.service.bulkLane.memory, a.shard)
}

// moveReservation requires the mutex.
func (a *Admission) moveReservation(memory *limiter, shard int) {
	if a.memory != memory || a.shard != shard {
		memory.add(shard, a.reservedBytes)
		a.memory.add(a.shard, -a.reservedBytes)
		a.memory, a.shard = memory, shard
	}
}

// handleSlowUpload frees the live lane's memory of an insert whose data has not ended within estimateLifetime, unless that
// would bring the bulk lane near the size at which its inserts fail.
func (a *Admission) handleSlowUpload() {
	a.dropEstimate()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if bulkMemory := &a.service.bulkLane.memory; bulkMemory.getUsed()+a.reservedBytes <= bulkMemory.capacity*3/2 {
		a.moveReservation(bulkMemory, a.shard)
	}
}

// getBufferCharge returns the memory that the buffered rows count as.
func (a *Admission) getBufferCharge() int64 {
	return max(a.bufferedBytes, a.bufferedRowCount*sortBytesPerRow)
}

// updateMemory charges the current usage. It never waits, because inserts that hold memory and wait for
// more would deadlock.
func (a *Admission) updateMemory() error {
	inputBytes := max(a.pendingBytes, a.expandedBytes)
	usedBytes := readerOverheadBytes + a.getBufferCharge() + inputBytes + max(inputBytes, a.decodedBytes)
	if a.isRelayed {
		usedBytes = readerOverheadBytes + a.receivedBytes + a.expandedBytes + a.decodedBytes
	}
	// Only the limit of the bulk lane is final, so an insert moves there before it exceeds that of the live lane by itself.
	if usedBytes > readerOverheadBytes+maxLiveInsertBytes*expansionFactor || a.isRelayed && usedBytes > a.lane.relayMemory.capacity ||
		usedBytes+a.windowBytes > 2*a.lane.memory.capacity {
		a.moveToBulkLane()
	}
	usedBytes += a.windowBytes
	a.mutex.Lock()
	defer a.mutex.Unlock()
	growthBytes := usedBytes - a.reservedBytes
	isGrowing := growthBytes > 0
	a.usedBytes = usedBytes
	totalBytes := a.adjustReservation()
	if a.source != nil {
		a.source.transferEstimate(growthBytes)
		totalBytes = a.memory.getUsed()
	}
	a.hasExceededCapacity = a.hasExceededCapacity || isGrowing && totalBytes > a.memory.capacity
	if isGrowing && totalBytes > 2*a.memory.capacity {
		if usedBytes-a.bufferedBytes > 2*a.memory.capacity {
			return errcode.New(errcode.IncorrectData,
				"one row, block or Parquet file has more than %d MiB, or needs more than %d MiB to decode; split it, or raise limits.memory_mib",
				a.memory.capacity>>20, 2*a.memory.capacity>>20)
		}
		return refuseForOverload("inserts in progress hold more than %d MiB", 2*a.memory.capacity>>20)
	}
	return nil
}

// reserveForMerge charges the memory of the merge of spilled runs.
func (a *Admission) reserveForMerge(sizeBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.estimateBytes, a.usedBytes = 0, sizeBytes
	a.adjustReservation()
}

// transferEstimate lowers the estimate by what a derived admission has added to its own reservation.
func (a *Admission) transferEstimate(sizeBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.estimateBytes = max(a.estimateBytes-max(sizeBytes, 0), 0)
	a.adjustReservation()
}

func (a *Admission) dropEstimate() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.estimateBytes = 0
	a.adjustReservation()
}

// adjustReservation returns the bytes that the whole lane has reserved. The caller holds the mutex.
func (a *Admission) adjustReservation() int64 {
	changeBytes := max(a.estimateBytes, a.usedBytes) - a.reservedBytes
	a.reservedBytes += changeBytes
	return a.memory.add(a.shard, changeBytes)
}
