package ingest

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/insertstage"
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

	source *Admission // See derive.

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
		estimateBytes = max(estimateBytes, min(estimateBytes*int64(len(insert.derived)), s.spillBytes)) // Each view can keep all rows.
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

// derive returns the admission of an insert whose rows derive from those of a. It must not wait, because a holds memory. It grows into the
// estimate of a instead.
func (a *Admission) derive() *Admission {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	derived := &Admission{
		ctx: a.ctx, service: a.service, connection: &Connection{}, lane: a.lane, memory: a.memory, source: a,
		startTime: a.startTime, waitTime: a.waitTime, deadline: a.deadline, priority: a.priority, isBusy: a.isBusy,
	}
	derived.estimateTimer = time.AfterFunc(estimateLifetime, derived.handleSlowUpload)
	return derived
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
	a.RecordStage(insertstage.Memory, startTime)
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

// leaveBackgroundClass gives an insert with a priority the share of a backfill, for work that must end within its timeout. It keeps its later deadline.
func (a *Admission) leaveBackgroundClass() {
	if a.priority > 0 {
		a.releaseCPU()
		a.worker = a.service.scheduler.NewTask(scheduler.Bulk, a.deadline).NewWorker()
	}
}

// acquireCPU takes a CPU slot. If the insert has one, it lets more urgent work run first.
func (a *Admission) acquireCPU() error {
	if a.worker == nil {
		a.worker = a.service.scheduler.NewTask(a.lane.getClass(a.priority), a.deadline).NewWorker()
	}
	defer a.RecordStage(insertstage.DecodeSlot, time.Now())
	return a.worker.Acquire(a.ctx)
}

// GetSlotTime returns the time for which the insert has held a CPU slot in its present lane.
func (a *Admission) GetSlotTime() time.Duration {
	a.releaseCPU()
	return a.worker.GetUsedTime()
}

// RecordStage adds the time since startTime to stage.
func (a *Admission) RecordStage(stage insertstage.Stage, startTime time.Time) {
	stage.Record(startTime, 1, a.lane.isBulk)
}

func (a *Admission) releaseCPU() { a.worker.Release() }

func refuseForOverload(format string, arguments ...any) error {
	overloadRefusals.Inc()
	return errcode.New(errcode.TooManySimultaneousQueries, "insert refused: "+format, arguments...)
}
