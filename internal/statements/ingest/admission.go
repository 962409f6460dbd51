package ingest

import (
	"context"
	"io"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

const (
	// admissionTimeout bounds the wait for memory. The wait counts against insertTimeout.
	admissionTimeout = 10 * time.Second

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
	Connection *Connection // Optional.
	SizeBytes  int64       // As sent. Not positive if unknown.
	Priority   int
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
	memory        *limiter // Holds reservedBytes. It is lane.memory, or that of the bulk lane for a slow upload.
}

// Admit waits until the node has memory for another insert, or fails with TooManySimultaneousQueries.
// The caller must call Release.
func (s *Service) Admit(ctx context.Context, request AdmissionRequest) (*Admission, error) {
	now := time.Now()
	connection := request.Connection
	if connection == nil {
		connection = &Connection{}
	}
	sizeBytes := request.SizeBytes
	if sizeBytes <= 0 {
		sizeBytes = connection.lastSizeBytes
	}
	if sizeBytes <= 0 {
		sizeBytes = unknownSizeBytes
	}
	a := &Admission{ctx: ctx, service: s, connection: connection, startTime: now, priority: request.Priority, lane: &s.liveLane}
	var volumeBytes int64
	if volumeBytes, a.finishInFlow = s.flows.beginInsert(connection.startInsert(now), sizeBytes); volumeBytes > s.maxLiveVolumeBytes || a.priority > 0 {
		a.lane = &s.bulkLane
	}
	sizeBytes = min(sizeBytes, s.spillBytes/expansionFactor)
	a.deadline = now.Add(min(time.Duration(sizeBytes)*deadlineDelayPerByte, maxSizeDeadlineDelay) + getPriorityDelay(a.priority))
	a.estimateBytes = readerOverheadBytes + sizeBytes*expansionFactor
	a.memory = &a.lane.memory
	// Slow uploads can hold the memory of the bulk lane for minutes, and a busy connection's small insert must not wait for them.
	if sizeBytes <= unknownSizeBytes && a.priority == 0 && !a.memory.hasCapacityFor(a.estimateBytes) && !s.isLiveLaneBusy() {
		a.memory = &s.liveLane.memory
	}

	waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if err := a.memory.acquire(waitContext, a.deadline, a.estimateBytes); err != nil {
		a.finishInFlow()
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, refuseForOverload("other inserts held the %d MiB of insert memory for %v", a.memory.capacity>>20, admissionTimeout)
	}
	a.reservedBytes, a.usedBytes = a.estimateBytes, readerOverheadBytes
	a.waitTime = time.Since(now)
	a.estimateTimer = time.AfterFunc(estimateLifetime, a.handleSlowUpload)
	return a, nil
}

func (s *Service) isLiveLaneBusy() bool {
	return s.liveLane.memory.add(0) > s.liveLane.memory.capacity/busyLaneDivisor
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

// recordOutcome updates the metrics and the connection's history. After a failure the client backs off, and that pause
// must not make a backfill look idle.
func (a *Admission) recordOutcome(result outcome) {
	now, laneName := time.Now(), "live"
	if a.lane.isBulk {
		laneName = "bulk"
	}
	insertDuration.WithLabelValues(laneName, result.String()).Observe(now.Sub(a.startTime).Seconds())
	if result.err == nil {
		a.connection.lastEnd, a.connection.lastSizeBytes = now, a.receivedBytes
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
	a.moveReservationToBulkLane()
}

// moveReservationToBulkLane requires the mutex.
func (a *Admission) moveReservationToBulkLane() {
	if bulkMemory := &a.service.bulkLane.memory; a.memory != bulkMemory {
		a.memory.add(-a.reservedBytes)
		a.memory = bulkMemory
		a.memory.add(a.reservedBytes)
	}
}

// handleSlowUpload frees the live lane's memory of an insert whose data has not ended within estimateLifetime, unless that
// would bring the bulk lane near the size at which its inserts fail.
func (a *Admission) handleSlowUpload() {
	a.dropEstimate()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if bulkMemory := &a.service.bulkLane.memory; bulkMemory.add(0)+a.reservedBytes <= bulkMemory.capacity*3/2 {
		a.moveReservationToBulkLane()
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
	if usedBytes > readerOverheadBytes+maxLiveInsertBytes*expansionFactor {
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
	return a.memory.add(changeBytes)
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
