package ingest

import (
	"time"
)

// lane is a class of inserts with its own memory, CPU slots and combining queues. A flood in the bulk
// lane therefore never queues in front of the live lane, and neither can starve the other.
type lane struct {
	isBulk bool
	memory limiter // Bytes. Above the capacity inserts wait or spill; above twice that they fail.
	cpu    limiter // Goroutines that decode or build.
	// maxQueueDelay bounds the wait of an insert for an earlier batch of its queue.
	maxQueueDelay time.Duration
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
	return float64(c.busyTime) > busyConnectionRatio*float64(c.busyTime+c.idleTime)
}

// selectLane puts an insert in the bulk lane if it is large or has a priority, or if its connection is busy
// and it is not clearly smaller than the recent inserts of busy connections.
func (s *Service) selectLane(isBusy bool, sizeBytes int64, priority int) *lane {
	if sizeBytes > maxLiveInsertBytes || priority > 0 {
		return &s.bulkLane
	}
	if !isBusy {
		return &s.liveLane
	}
	typicalBytes := s.typicalBusyBytes.Load()
	s.typicalBusyBytes.Store(typicalBytes + (sizeBytes-typicalBytes)/8) // A lost update is harmless.
	if float64(sizeBytes) < smallerThanBulkRatio*float64(typicalBytes) {
		return &s.liveLane
	}
	return &s.bulkLane
}
