package ingest

import (
	"math"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

const (
	// maxLiveInsertBytes is the size, as sent, above which a single insert is a backfill.
	maxLiveInsertBytes = 4 << 20
	// A flow is a backfill above a volume of liveVolumeBytesPerCore for each core, and at least maxLiveInsertBytes.
	liveVolumeBytesPerCore = 2 << 20
	// volumeDecayTime is the time constant with which a finished insert leaves the volume of its flow.
	volumeDecayTime = 500 * time.Millisecond
	// insertOverheadBytes stands for the fixed cost of an insert.
	insertOverheadBytes = 4 << 10

	sizeClassesPerDoubling = 4
	sizeClassCount         = 10*sizeClassesPerDoubling + 3 // From insertOverheadBytes to maxLiveInsertBytes, and a neighbor at each end.

	// A connection is busy if it spends busyRatio times as long in inserts as between them.
	busyRatio = 4
)

// lane is a class of inserts with its own memory and combining queues. A flood in the bulk lane therefore never
// queues in front of the live lane, and neither can starve the other.
type lane struct {
	isBulk bool
	memory limiter // Bytes. Above the capacity inserts wait or spill; above twice that they fail.
	// relayMemory holds the input of the inserts that this node relays. They wait for the memory of another node, so they must hold
	// none that its inserts wait for.
	relayMemory limiter
	// maxQueueDelay bounds the wait of an insert for an earlier batch of its queue.
	maxQueueDelay time.Duration
	maxBatchBytes int64
	// bytesPerRunningBatch is the queue size that justifies one more concurrent batch.
	bytesPerRunningBatch int64
}

func (l *lane) getName() string {
	if l.isBulk {
		return "bulk"
	}
	return "live"
}

// getClass returns the class of an insert with the setting priority.
func (l *lane) getClass(priority int) scheduler.Class {
	switch {
	case priority > 0:
		return scheduler.Background
	case l.isBulk:
		return scheduler.Bulk
	}
	return scheduler.Live
}

// Connection records how a client connection has used the node. A server keeps one for each connection.
// The zero value is ready for use. It is not safe for concurrent use.
type Connection struct {
	lastStart, lastEnd time.Time
	lastSizeBytes      int64
	busyTime, idleTime time.Duration // Sums in which each insert weighs twice as much as the one before.
}

// startInsert reports whether the connection sends one insert after another, as a backfill does.
func (c *Connection) startInsert(now time.Time) (isBusy bool) {
	if !c.lastEnd.IsZero() {
		c.busyTime = c.busyTime/2 + c.lastEnd.Sub(c.lastStart)
		c.idleTime = c.idleTime/2 + min(now.Sub(c.lastEnd), time.Second)
	}
	c.lastStart, c.lastEnd = now, time.Time{}
	return c.busyTime > busyRatio*c.idleTime
}

// flowTable tells backfills from live inserts, with no setting. Its zero value is ready, and it is safe for concurrent use.
//
// A producer sends batches of similar size, so the inserts of one size class form a flow, whichever connections they use.
// The volume of a flow is its bytes in progress and its recent ones. A backfill has a high volume both when it is fast and
// when it is held back. The inserts of busy connections do not count for those of the others, which separates a backfill that
// keeps its connections from live inserts of the same size.
type flowTable struct {
	mutex                sync.Mutex
	busyFlows, idleFlows [sizeClassCount]flow
}

type flow struct {
	runningBytes  int64
	finishedBytes float64 // As of finishTime.
	finishTime    time.Time
}

func (f *flow) getFinishedBytes(now time.Time) float64 {
	return f.finishedBytes * math.Exp(-float64(now.Sub(f.finishTime))/float64(volumeDecayTime))
}

func (f *flow) getVolume(now time.Time) int64 { return f.runningBytes + int64(f.getFinishedBytes(now)) }

// beginInsert returns the volume of the flow of an insert of sizeBytes as sent. The caller calls finish once, when the insert has ended.
func (t *flowTable) beginInsert(isBusy bool, sizeBytes int64) (volumeBytes int64, finish func()) {
	if sizeBytes > maxLiveInsertBytes {
		return math.MaxInt64, func() {}
	}
	sizeBytes += insertOverheadBytes
	index := 1 + int(sizeClassesPerDoubling*math.Log2(float64(sizeBytes)/insertOverheadBytes))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own, startTime := &t.idleFlows[index], time.Now()
	if isBusy {
		own = &t.busyFlows[index]
	}
	own.runningBytes += sizeBytes
	for similar := index - 1; similar <= index+1; similar++ {
		if volumeBytes += t.idleFlows[similar].getVolume(startTime); isBusy {
			volumeBytes += t.busyFlows[similar].getVolume(startTime)
		}
	}
	return volumeBytes, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		now := time.Now()
		*own = flow{runningBytes: own.runningBytes - sizeBytes, finishedBytes: own.getFinishedBytes(now) + float64(sizeBytes), finishTime: now}
	}
}
