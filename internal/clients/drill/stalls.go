package drill

import (
	"context"
	"sync"
	"time"
)

// defaultProbeInterval applies in a local drill with a fault.
const defaultProbeInterval = 100 * time.Millisecond

// Stall is a time in which a shard acknowledged no probe. Clients that name no shard cannot show it, because
// the other shards still answer them.
type Stall struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// StallFigures holds the longest stall of any shard, from its resume until it is current. Without probes all are 0.
type StallFigures struct {
	LongestShardStallSeconds float64 `json:"longest_shard_stall_seconds"`
	// FaultStallSeconds covers the stalls that overlap a fault, and ReturnStallSeconds those from its end until the next one.
	FaultStallSeconds  float64 `json:"fault_stall_seconds"`
	ReturnStallSeconds float64 `json:"return_stall_seconds"`
}

func (o Options) getProbeInterval() time.Duration {
	if o.ProbeInterval == 0 && o.Fault != "" {
		return defaultProbeInterval
	}
	return o.ProbeInterval
}

// stallRecorder keeps the gaps between acknowledgements that reach minDuration. It is safe for concurrent use.
type stallRecorder struct {
	minDuration time.Duration

	mutex          sync.Mutex
	acknowledgedAt time.Time
	stalls         []Stall
}

func (r *stallRecorder) recordAcknowledgement(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.acknowledgedAt) >= r.minDuration {
		r.stalls = append(r.stalls, Stall{Start: r.acknowledgedAt, End: now})
	}
	if now.After(r.acknowledgedAt) {
		r.acknowledgedAt = now
	}
}

// runProbes sends small inserts that name the shard, through its replicas in turn, from resumed until stop is closed.
func (s *shardLoad) runProbes(ctx context.Context, resumed, stop <-chan struct{}) error {
	interval := s.load.options.getProbeInterval()
	if interval == 0 {
		return nil
	}
	if err := waitForClose(ctx, resumed); err != nil {
		return err
	}
	recorder := stallRecorder{minDuration: 2 * interval, acknowledgedAt: time.Now()}
	err := runOpenLoop(ctx, time.Now(), interval, maxConcurrentProbes, stop, func(ctx context.Context, index int, scheduledTime time.Time) error {
		err := s.writer.insert(ctx, insertion{rowCount: probeRows, startTime: scheduledTime, nodeIndex: index, isProbe: true})
		if err == nil {
			recorder.recordAcknowledgement(time.Now())
		}
		return err
	})
	s.result.Stalls = recorder.stalls
	return err
}

// computeStallFigures needs the timeline in order.
func computeStallFigures(report *Report) (figures StallFigures) {
	for _, shard := range report.Shards {
		for _, stall := range shard.Stalls {
			seconds := stall.End.Sub(stall.Start).Seconds()
			figures.LongestShardStallSeconds = max(figures.LongestShardStallSeconds, seconds)
			var fault *Event // The last that began before the end of stall.
			for _, event := range report.Timeline {
				if event.Kind == EventFault && event.Time.Before(stall.End) {
					fault = &event
				}
			}
			if fault == nil {
				continue
			}
			if fault.EndTime.IsZero() || stall.Start.Before(fault.EndTime) {
				figures.FaultStallSeconds = max(figures.FaultStallSeconds, seconds)
			}
			if !fault.EndTime.IsZero() && stall.End.After(fault.EndTime) {
				figures.ReturnStallSeconds = max(figures.ReturnStallSeconds, seconds)
			}
		}
	}
	return figures
}
