package ingest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

const (
	// admissionTimeout bounds the wait for memory. The wait counts against insertTimeout.
	admissionTimeout = 10 * time.Second
	// minAdmissionTimeout applies to a second wait of the same insert.
	minAdmissionTimeout = time.Second

	// An insert first reserves an estimate of its decoded size. The estimate expires, so that a client
	// that sends slowly is charged only for what it has sent.
	estimateLifetime    = 2 * time.Second
	expansionFactor     = 3 // Decoded bytes for each byte of LZ4 input.
	unknownSizeBytes    = 512 << 10
	readerOverheadBytes = 128 << 10
	// The live lane lends its memory while at most one in busyLaneDivisor bytes of it is in use.
	busyLaneDivisor = 4

	// Larger and less urgent inserts get a later deadline. The delays are bounded, so nothing starves.
	deadlineDelayPerByte     = 100 * time.Nanosecond
	maxSizeDeadlineDelay     = time.Second
	deadlineDelayPerPriority = 500 * time.Millisecond
	maxPriority              = 8
)

// AdmissionRequest describes an insert whose data has not been read yet.
type AdmissionRequest struct {
	Connection  *Connection // Optional.
	Insert      *Insert     // Nil if the statement is not known yet. It overrides Priority.
	SizeBytes   int64       // As sent. Not positive if unknown.
	Priority    int
	AllowsRelay bool // The caller calls Insert.ShouldRelay.
}

// Admission is the share of the node's memory and CPU that one insert holds. One goroutine uses it at a time.
type Admission struct {
	ctx        context.Context
	service    *Service
	connection *Connection
	lane       *lane
	startTime  time.Time
	waitTime   time.Duration // For admission.
	deadline   time.Time
	priority   int
	sizeBytes  int64 // The expected size of the input, as sent.
	isBusy     bool  // The connection.
	// suitsRelay says that the size and the flow of the insert are worth a relay. isRelayed says that its input is kept for one.
	suitsRelay, isRelayed bool

	finishInFlow func()            // Nil after Release.
	worker       *scheduler.Worker // Nil until acquireCPU needs it for the current lane and priority.

	isAttached       bool // From then on, the goroutine holds a CPU slot except while it reads from the network.
	receivedBytes    int64
	bufferedBytes    int64 // Decoded rows.
	bufferedRowCount int64
	// hasExceededCapacity says that the insert has grown beyond the capacity of its lane, and should spill.
	hasExceededCapacity bool
	// pendingBytes were received, and expandedBytes decompressed, since the last batch was decoded.
	pendingBytes, expandedBytes int64
	decodedBytes                int64 // Of the batch that is being decoded, with dictionaries expanded.
	windowBytes                 int64 // Of the decompressor.

	mutex         sync.Mutex // The expiry of the estimate runs on another goroutine.
	estimateTimer *time.Timer
	estimateBytes int64
	usedBytes     int64
	reservedBytes int64
	memory        *limiter // Holds reservedBytes. It belongs to lane, or is that of the bulk lane for a slow upload.
	shard         int      // The key of reservedBytes in memory.
}

// Admit waits until the node has memory for another insert, or fails with TooManySimultaneousQueries.
// The caller must call Release.
func (s *Service) Admit(ctx context.Context, request AdmissionRequest) (*Admission, error) {
	a := s.classifyInsert(ctx, request)
	shard, memory, estimateBytes := 0, &a.lane.memory, a.estimateDecodedBytes()
	if insert := request.Insert; insert != nil {
		shard, a.isRelayed = insert.getShareKey(insert.getKnownShard()), a.suitsRelay && insert.canRelay()
	}
	switch {
	case a.isRelayed:
		memory, estimateBytes = &a.lane.relayMemory, readerOverheadBytes+a.sizeBytes
	// Slow uploads can hold the memory of the bulk lane for minutes, and a busy connection's small insert must not wait for them.
	case a.sizeBytes <= unknownSizeBytes && a.priority == 0 && !memory.hasCapacityFor(shard, estimateBytes) && !s.isLiveLaneBusy():
		memory = &s.liveLane.memory
	}
	if err := a.waitForMemory(memory, shard, estimateBytes); err != nil {
		a.finishInFlow()
		return nil, err
	}
	return a, nil
}

// classifyInsert returns an admission with a lane and a deadline, and without memory.
func (s *Service) classifyInsert(ctx context.Context, request AdmissionRequest) *Admission {
	now, connection, flows := time.Now(), cmp.Or(request.Connection, &Connection{}), &s.flows
	a := &Admission{
		ctx: ctx, service: s, connection: connection, startTime: now, priority: request.Priority, lane: &s.liveLane, memory: &s.liveLane.memory,
		sizeBytes: cmp.Or(max(request.SizeBytes, 0), connection.lastSizeBytes, unknownSizeBytes), isBusy: connection.startInsert(now),
	}
	if insert := request.Insert; insert != nil {
		if a.priority = insert.options.Priority; insert.options.Origin != nil {
			flows, a.isBusy, a.waitTime = &s.relayedFlows, insert.options.Origin.IsBusy, insert.options.Origin.WaitTime
		}
	}
	var volumeBytes int64
	if volumeBytes, a.finishInFlow = flows.beginInsert(a.isBusy, a.sizeBytes); volumeBytes > s.maxLiveVolumeBytes || a.priority > 0 {
		a.lane = &s.bulkLane
	}
	a.suitsRelay = request.AllowsRelay && volumeBytes > minRelayedVolumeBytes && MinRelayedBytes <= a.sizeBytes && a.sizeBytes < MaxRelayedBytes
	a.sizeBytes = min(a.sizeBytes, s.spillBytes/expansionFactor)
	a.deadline = now.Add(min(time.Duration(a.sizeBytes)*deadlineDelayPerByte, maxSizeDeadlineDelay) + getPriorityDelay(a.priority))
	return a
}

func (a *Admission) estimateDecodedBytes() int64 {
	return readerOverheadBytes + a.sizeBytes*expansionFactor
}

// waitForMemory replaces the reservation with estimateBytes of memory. It must not hold any of that while it waits.
func (a *Admission) waitForMemory(memory *limiter, shard int, estimateBytes int64) error {
	if shard != 0 { // It must fit beside the share of a shard that has stopped.
		estimateBytes = min(estimateBytes, memory.capacity/4)
	}
	startTime := time.Now()
	waitContext, cancel := context.WithTimeout(a.ctx, max(admissionTimeout-a.waitTime, minAdmissionTimeout))
	defer cancel()
	if err := memory.acquire(waitContext, shard, a.deadline, estimateBytes); err != nil {
		if a.ctx.Err() != nil {
			return a.ctx.Err()
		}
		return refuseForOverload("other inserts%s held the %d MiB of insert memory for %v", describeShare(shard), memory.capacity>>20, admissionTimeout)
	}
	a.waitTime += time.Since(startTime)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.memory.add(a.shard, -a.reservedBytes)
	a.memory, a.shard = memory, shard
	a.reservedBytes, a.estimateBytes, a.usedBytes = estimateBytes, estimateBytes, readerOverheadBytes
	if a.estimateTimer == nil {
		a.estimateTimer = time.AfterFunc(estimateLifetime, a.handleSlowUpload)
	} else {
		a.estimateTimer.Reset(estimateLifetime)
	}
	return nil
}

func describeShare(shard int) string {
	if shard == 0 {
		return ""
	}
	return fmt.Sprintf(" into shard %d, or into all,", shard)
}

// leaveRelay waits for the memory to decode an input that no replica has taken.
func (a *Admission) leaveRelay() error {
	a.estimateTimer.Stop()
	a.isRelayed, a.suitsRelay = false, false
	a.DiscardPending()
	a.mutex.Lock()
	if a.memory == &a.lane.memory { // A slow upload.
		a.estimateBytes, a.usedBytes = 0, 0
		a.adjustReservation()
	}
	a.mutex.Unlock()
	return a.waitForMemory(&a.lane.memory, a.shard, a.estimateDecodedBytes())
}

// assignShard charges the memory to a shard that was unknown at admission. The insert cannot wait without holding that
// memory, so it is refused if the shard has stopped and holds its share already.
func (a *Admission) assignShard(shard int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.shard == shard {
		return nil
	}
	if a.memory.isStalledAboveShare(shard) {
		return refuseForOverload("shard %d has saved no insert for %v, and earlier ones hold its share of the insert memory", shard, stallTime)
	}
	a.moveReservation(a.memory, shard)
	return nil
}

func (s *Service) isLiveLaneBusy() bool {
	return s.liveLane.memory.getUsed() > s.liveLane.memory.capacity/busyLaneDivisor
}

func getPriorityDelay(priority int) time.Duration {
	return time.Duration(min(priority, maxPriority)) * deadlineDelayPerPriority
}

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
	count, readErr := r.reader.Read(buffer)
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

// Release returns the memory and the CPU slots. A second call does nothing.
func (a *Admission) Release() {
	a.releaseCPU()
	a.estimateTimer.Stop()
	if a.finishInFlow != nil {
		a.finishInFlow()
		a.finishInFlow = nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isAttached, a.estimateBytes, a.usedBytes = false, 0, 0
	a.adjustReservation()
}

// recordOutcome updates the history of the connection and the shard. After a failure the client backs off, and that pause
// must not make a backfill look idle.
func (a *Admission) recordOutcome(result outcome) {
	if result.err == nil {
		a.connection.lastEnd, a.connection.lastSizeBytes = time.Now(), a.receivedBytes
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.memory.recordProgress(a.shard)
	}
}

// setPriority applies a priority that was unknown at admission, because it is in the statement.
func (a *Admission) setPriority(priority int) {
	if priority != a.priority {
		a.deadline = a.deadline.Add(getPriorityDelay(priority) - getPriorityDelay(a.priority))
		a.releaseCPU()
		a.priority, a.worker = priority, nil
	}
	if priority > 0 {
		a.moveToBulkLane()
	}
}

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
	if usedBytes > readerOverheadBytes+maxLiveInsertBytes*expansionFactor || a.isRelayed && usedBytes > a.lane.relayMemory.capacity {
		a.moveToBulkLane()
	}
	usedBytes += a.windowBytes
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isGrowing := usedBytes > a.reservedBytes
	a.usedBytes = usedBytes
	totalBytes := a.adjustReservation()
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

// acquireCPU takes a CPU slot. If the insert has one, it lets more urgent work run first.
func (a *Admission) acquireCPU() error {
	if a.worker == nil {
		a.worker = a.service.scheduler.NewTask(a.lane.getClass(a.priority), a.deadline).NewWorker()
	}
	return a.worker.Acquire(a.ctx)
}

func (a *Admission) releaseCPU() { a.worker.Release() }

func refuseForOverload(format string, arguments ...any) error {
	overloadRefusals.Inc()
	return errcode.New(errcode.TooManySimultaneousQueries, "insert refused: "+format, arguments...)
}
