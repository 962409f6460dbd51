package relay

import (
	"math"
	"sync"
	"time"
)

const (
	// demandDecayTime is the time constant of the mean demand for CPU slots.
	demandDecayTime = 300 * time.Millisecond
	// speedDecayTime is the time constant of the decoding speed. The time for a byte also decays with it while a node gets no
	// insert, so that a node that was slow is tried again.
	speedDecayTime = 4 * time.Second
	// speedSampleWeight is the least weight of one insert in that speed.
	speedSampleWeight = 0.1
)

// decayedSum is a sum whose terms decay exponentially. Each of its users passes the same decayTime every time.
type decayedSum struct {
	value      float64
	updateTime time.Time
}

func getDecayFactor(age, decayTime time.Duration) float64 {
	return math.Exp(-float64(age) / float64(decayTime))
}

func (s decayedSum) getValue(now time.Time, decayTime time.Duration) float64 {
	return s.value * getDecayFactor(now.Sub(s.updateTime), decayTime)
}

func (s decayedSum) add(now time.Time, decayTime time.Duration, term float64) decayedSum {
	return decayedSum{s.getValue(now, decayTime) + term, now}
}

// costMeter estimates how long this node would take to build a part. It is safe for concurrent use.
type costMeter struct {
	getDemand func() float64 // See scheduler.Scheduler.GetDemand.

	mutex  sync.Mutex
	demand decayedSum
	// byteTime is the slot time that decoding takes for a byte of input, in nanoseconds. It includes the time that the machine has given to others.
	byteTime decayedSum
}

func (m *costMeter) recordDecoding(sizeBytes int64, slotTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	weight := max(1-getDecayFactor(now.Sub(m.byteTime.updateTime), speedDecayTime), speedSampleWeight)
	m.byteTime = decayedSum{m.byteTime.value + weight*(float64(slotTime)/float64(sizeBytes)-m.byteTime.value), now}
}

// estimateCost returns a time for each byte, with the wait for a CPU slot, or 0 before the first relayed insert.
func (m *costMeter) estimateCost() float64 {
	demand := m.getDemand()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.demand = m.demand.add(now, demandDecayTime, demand*(1-getDecayFactor(now.Sub(m.demand.updateTime), demandDecayTime)))
	return m.byteTime.getValue(now, speedDecayTime) * (1 + m.demand.value)
}
