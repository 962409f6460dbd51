package scheduler

import (
	"math"
	"sync"
	"time"
)

const (
	// MaxLiveBytes is the volume, in bytes as sent, above which a flow or a single insert is a backfill.
	MaxLiveBytes = 4 << 20
	// volumeDecayTime is the time constant with which a finished insert leaves the volume of its flow. A flow of
	// MaxLiveBytes per volumeDecayTime is therefore a backfill, however quickly its inserts finish.
	volumeDecayTime = 500 * time.Millisecond
	// insertOverheadBytes stands for the fixed cost of an insert.
	insertOverheadBytes = 4 << 10

	sizeClassesPerDoubling = 4
	sizeClassCount         = 10*sizeClassesPerDoubling + 3 // From insertOverheadBytes to MaxLiveBytes, and a neighbor at each end.

	// A connection is busy if it spends busyRatio times as long in inserts as between them.
	busyRatio = 4
)

// Classifier tells backfills from live inserts, with no setting. Its zero value is ready, and it is safe for concurrent use.
//
// A producer sends batches of similar size, so the inserts of one size class form a flow, whichever connections they use.
// The volume of a flow is its bytes in progress and its recent ones. A backfill has a high volume both when it is fast and
// when it is held back. Busy connections form flows of their own, which separates a backfill that keeps its connections from
// live inserts of the same size.
type Classifier struct {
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

// Connection is the history of one client connection. Its zero value is ready. It serves one insert at a time.
type Connection struct {
	finishTime         time.Time
	busyTime, idleTime time.Duration // Sums in which each insert weighs twice as much as the one before.
}

// BeginInsert returns Live or Bulk for an insert of sizeBytes as sent. The caller calls finish once, when the insert has ended.
func (c *Classifier) BeginInsert(connection *Connection, sizeBytes int64) (class Class, finish func()) {
	if sizeBytes > MaxLiveBytes {
		return Bulk, func() {}
	}
	sizeBytes += insertOverheadBytes
	index := 1 + int(sizeClassesPerDoubling*math.Log2(float64(sizeBytes)/insertOverheadBytes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime, flows := time.Now(), &c.idleFlows
	connection.idleTime = connection.idleTime/2 + min(startTime.Sub(connection.finishTime), time.Second)
	if connection.busyTime > busyRatio*connection.idleTime {
		flows = &c.busyFlows
	}
	own, volumeBytes := &flows[index], 0.0
	own.runningBytes += sizeBytes
	for _, similar := range flows[index-1 : index+2] {
		volumeBytes += float64(similar.runningBytes) + similar.getFinishedBytes(startTime)
	}
	if volumeBytes > MaxLiveBytes {
		class = Bulk
	}
	return class, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		now := time.Now()
		*own = flow{runningBytes: own.runningBytes - sizeBytes, finishedBytes: own.getFinishedBytes(now) + float64(sizeBytes), finishTime: now}
		connection.busyTime, connection.finishTime = connection.busyTime/2+now.Sub(startTime), now
	}
}
