package scheduler

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

// A backfill that is limited by the network or the disks leaves cores idle. Queries that exhaust their budget may use those, down to reservedIdleShare.

const (
	// reservedIdleShare is about what a backfill that is limited by the cores leaves idle, because its threads also wait for other nodes.
	reservedIdleShare = 0.25
	// The extra share changes by idleGain times the idle share above the reserve, at each idleSampleInterval.
	idleGain, idleSampleInterval = 0.5, 250 * time.Millisecond
	// unusedShareStep is the least decrease while queries are within their budget.
	unusedShareStep = 0.02
)

// idleMeter measures the time between its calls.
type idleMeter struct {
	sampleTime                time.Time
	processTime               time.Duration
	idleSeconds, totalSeconds float64
}

// readIdleMeter sums the times of the CPUs on which this process can run.
func readIdleMeter() (idleMeter, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return idleMeter{}, err
	}
	process, err := fileSystem.Self()
	if err != nil {
		return idleMeter{}, err
	}
	status, statusError := process.NewStatus()
	statistics, err := fileSystem.Stat()
	m := idleMeter{sampleTime: time.Now(), processTime: cores.GetProcessCPUTime()}
	for _, number := range status.CpusAllowedList {
		c := statistics.CPU[int64(number)]
		m.idleSeconds += c.Idle
		m.totalSeconds += c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
	}
	return m, errors.Join(statusError, err)
}

// measureIdleShare returns the idle share of those CPUs, or of the cores of this process if that is less, as under a quota.
// It is not known after a pause between the calls, or outside Linux.
func (m *idleMeter) measureIdleShare() (share float64, isKnown bool) {
	current, err := readIdleMeter()
	if err != nil {
		return 0, false
	}
	last := *m
	*m = current
	elapsed := m.sampleTime.Sub(last.sampleTime)
	if elapsed <= 0 || elapsed > 4*idleSampleInterval || m.totalSeconds <= last.totalSeconds {
		return 0, false
	}
	processShare := (m.processTime - last.processTime).Seconds() / elapsed.Seconds() / float64(cores.Count())
	return min((m.idleSeconds-last.idleSeconds)/(m.totalSeconds-last.totalSeconds), 1-processShare), true
}

// startIdleSample begins a measurement if one is due. It does not read /proc under the mutex.
func (s *Scheduler) startIdleSample(now time.Time) {
	b := &s.budget
	isNeeded := b.share < idleQueryShare && (b.debt > burstTimePerSlot*time.Duration(b.slotCount)/2 || b.areLongQueriesLimited())
	if s.measureIdleShare == nil || s.isSamplingIdle || now.Sub(b.idleSampleTime) < idleSampleInterval || !isNeeded && b.extraShare == 0 {
		return
	}
	if now.Sub(b.idleSampleTime) > samplingPeriod { // It belongs to an earlier load.
		b.extraShare = 0
	}
	s.isSamplingIdle, b.idleSampleTime = true, now
	go func() {
		idleShare, isKnown := s.measureIdleShare()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isSamplingIdle = false; isKnown {
			step := idleGain * (idleShare - reservedIdleShare)
			if !isNeeded {
				step = min(step, -unusedShareStep)
			}
			b.extraShare = min(max(b.extraShare+step, 0), 1-backfillQueryShare)
		}
	}()
}
