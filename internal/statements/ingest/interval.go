package ingest

import "time"

// minStragglerDelay is the least wait for the next insert of an interval that has ended.
const minStragglerDelay = 10 * time.Millisecond

// Interval is the time in which a shard's dispatcher sends all relayed inserts to one node, so that they form one batch.
type Interval struct {
	ID uint64 // 0 for none.
	// Both are 0 for an insert that is to wait for no other. RemainingTime is as of its assignment.
	Duration, RemainingTime time.Duration
}

type intervalKey struct {
	id        uint64
	tableUUID string
}

// intervalState follows the inserts of one table in one Interval. The mutex of the combiner guards it.
type intervalState struct {
	endTime        time.Time
	stragglerDelay time.Duration
	lastQueueTime  time.Time
	// memberCount inserts are in progress, and pendingCount of them have not entered a queue.
	memberCount, pendingCount int
}

// intervalMember is one insert of an intervalState.
type intervalMember struct {
	*intervalState
	isPending bool
}

// JoinInterval makes the batch of a relayed insert's interval wait for it. The caller calls leave when the insert has ended.
func (i *Insert) JoinInterval() (leave func()) {
	if i.options.Origin.Interval.ID == 0 {
		return func() {}
	}
	i.interval, leave = i.service.combiner.joinInterval(i.table.UUID, i.options.Origin.Interval)
	return leave
}

func (c *combiner) joinInterval(tableUUID string, interval Interval) (member *intervalMember, leave func()) {
	key := intervalKey{interval.ID, tableUUID}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.intervals[key]
	if state == nil {
		state = &intervalState{
			endTime:        time.Now().Add(min(interval.RemainingTime, bulkQueueDelay)),
			stragglerDelay: min(max(interval.Duration/2, minStragglerDelay), bulkQueueDelay),
		}
		c.intervals[key] = state
	}
	state.memberCount++
	state.pendingCount++
	member = &intervalMember{intervalState: state, isPending: true}
	return member, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		member.recordArrival(time.Now())
		if state.memberCount--; state.memberCount == 0 {
			delete(c.intervals, key)
		}
	}
}

// recordArrival ends the wait for the member, which can be nil.
func (m *intervalMember) recordArrival(now time.Time) {
	if m != nil && m.isPending {
		m.isPending, m.lastQueueTime = false, now
		m.pendingCount--
	}
}

// getStartDelay returns the time until the end of the interval, or until its remaining inserts are given up.
func (s *intervalState) getStartDelay() time.Duration {
	delay := time.Until(s.endTime)
	if s.pendingCount > 0 {
		return max(delay, time.Until(s.lastQueueTime)) + s.stragglerDelay
	}
	return delay
}
