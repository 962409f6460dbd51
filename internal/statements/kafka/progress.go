package kafka

import (
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// The values of Status.State.
const (
	StateCurrent    = "current"
	StateCatchingUp = "catching up"
	StateStopped    = "stopped" // By SYSTEM STOP KAFKA CONSUMERS.
	StateFailing    = "failing" // It retries by itself.
	StatePaused     = "paused"  // It needs an operator.
)

const (
	// The estimate of the time to current uses the change of the lag over the last rateWindow.
	rateWindow     = 15 * time.Second
	sampleInterval = time.Second
	// LastingFailureDuration is the time after which a failure is logged, and is a problem in the status. A failover is shorter.
	LastingFailureDuration = 10 * time.Second
)

// Status describes one partition for one view. A Partition of -1 stands for an error of a whole topic, or of all topics.
type Status struct {
	Database, Table string // The Kafka table.
	View            string // The qualified name.
	Topic           string
	Partition       int32
	// PartitionCount is that of all topics of the view, in all shards.
	PartitionCount int
	Stream         string
	State          string
	// Offset is the first one that is not stored. EndOffset is that of the log when it was last seen.
	Offset, EndOffset uint64
	// SecondsToCurrent is negative unless the lag is shrinking or gone.
	SecondsToCurrent float64
	// The counts begin when this node starts to consume the partition.
	MessageCount, EmptyCount, BadCount, RowCount, CommitCount uint64
	LastPollTime, LastCommitTime                              time.Time
	// FailureDuration is the time since the first of the errors of which Error is the last.
	FailureDuration time.Duration
	Error, Action   string
}

// GetLag returns the number of offsets that remain.
func (s *Status) GetLag() uint64 { return s.EndOffset - min(s.Offset, s.EndOffset) }

type lagSample struct {
	time time.Time
	lag  uint64
}

type partitionProgress struct {
	Status
	isCurrent, isStopped, isPaused, isLogged bool
	failureStart                             time.Time
	samples                                  []lagSample // Since it has last been current, oldest first.
}

// viewProgress holds the statuses of one view. It is safe for concurrent use.
type viewProgress struct {
	mutex      sync.Mutex
	common     Status
	logger     *slog.Logger
	partitions map[partitionKey]*partitionProgress
}

func newViewProgress(table, view *schema.Table, logger *slog.Logger) *viewProgress {
	name := ddl.GetName(view).String()
	return &viewProgress{
		common: Status{Database: table.Database, Table: table.Name, View: name}, logger: logger.With("view", name), partitions: map[partitionKey]*partitionProgress{},
	}
}

func (v *viewProgress) update(key partitionKey, change func(*partitionProgress)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.partitions[key] == nil {
		v.partitions[key] = &partitionProgress{Status: v.common}
		v.partitions[key].Topic, v.partitions[key].Partition = key.topic, key.partition
	}
	change(v.partitions[key])
}

func (v *viewProgress) setPartitionCount(count int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.common.PartitionCount = count
}

func (v *viewProgress) removePartition(key partitionKey) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.partitions, key)
}

func (v *viewProgress) removePartitions(topic string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.partitions, func(key partitionKey, _ *partitionProgress) bool {
		return key.topic == topic && key.partition != noPartition
	})
}

// beginPartition reports whether the partition has been paused at the start of gap.
func (v *viewProgress) beginPartition(key partitionKey, gap schema.StreamRange, isStopped bool) (wasPaused bool) {
	v.update(key, func(p *partitionProgress) {
		wasPaused = p.isPaused && p.Offset == gap.From
		p.Stream, p.Offset, p.isStopped = gap.Name, gap.From, isStopped
	})
	return wasPaused
}

func (v *viewProgress) recordEndOffset(key partitionKey, endOffset uint64) {
	v.update(key, func(p *partitionProgress) { p.EndOffset, p.LastPollTime = endOffset, time.Now() })
}

// recordBatch takes a batch that is saved, or empty.
func (v *viewProgress) recordBatch(key partitionKey, fetched *fetchedRange, counts batchCounts) {
	v.update(key, func(p *partitionProgress) {
		now := time.Now()
		if fetched.IsEmpty() {
			p.EndOffset, p.LastPollTime = fetched.endOffset, now
		} else {
			p.CommitCount, p.LastCommitTime = p.CommitCount+counts.commitCount, now
		}
		p.MessageCount, p.EmptyCount = p.MessageCount+counts.messageCount, p.EmptyCount+counts.emptyCount
		p.BadCount, p.RowCount = p.BadCount+counts.badCount, p.RowCount+counts.rowCount
		if p.Offset, p.isCurrent = fetched.To, fetched.To >= fetched.endOffset; p.isCurrent {
			p.samples = nil
		} else if len(p.samples) == 0 || now.Sub(p.samples[len(p.samples)-1].time) >= sampleInterval {
			p.samples = append(p.samples, lagSample{now, p.GetLag()})
		}
		for len(p.samples) > 2 && now.Sub(p.samples[0].time) > rateWindow {
			p.samples = p.samples[1:]
		}
		v.clearError(p)
	})
}

// recordThrottling takes a fetch that has exceeded a quota. The end of the log is then unknown.
func (v *viewProgress) recordThrottling(key partitionKey) {
	v.update(key, func(p *partitionProgress) { p.isCurrent = false })
}

func (v *viewProgress) clearError(p *partitionProgress) {
	if p.isLogged {
		v.logger.Info("a Kafka consumer continues", "topic", p.Topic, "partition", p.Partition, "offset", p.Offset)
	}
	p.Error, p.Action, p.isPaused, p.isLogged, p.failureStart = "", "", false, false, time.Time{}
}

// recordOutcome takes the error of an attempt, or nil. It returns for how long the attempts have failed.
func (v *viewProgress) recordOutcome(key partitionKey, err error) (failureDuration time.Duration) {
	v.update(key, func(p *partitionProgress) {
		if err == nil {
			v.clearError(p)
			return
		}
		if p.failureStart.IsZero() {
			p.failureStart = time.Now()
		}
		failureDuration = time.Since(p.failureStart)
		pause, isPaused := errors.AsType[*pauseError](err)
		isNewPause := isPaused && p.Error != err.Error()
		p.Error, p.Action, p.isPaused, p.isCurrent = err.Error(), "It retries by itself. Check the brokers, the topic and the target table.", isPaused, false
		if isPaused {
			p.Action = pause.action
		}
		if isNewPause || !p.isLogged && failureDuration >= LastingFailureDuration {
			p.isLogged = true
			v.logger.Warn("a Kafka consumer is "+p.getState(), "topic", p.Topic, "partition", p.Partition, "error", p.Error, "action", p.Action)
		}
	})
	return failureDuration
}

func (p *partitionProgress) getState() string {
	switch {
	case p.isPaused:
		return StatePaused
	case p.Error != "":
		return StateFailing
	case p.isStopped:
		return StateStopped
	case p.isCurrent:
		return StateCurrent
	}
	return StateCatchingUp
}

// estimateSecondsToCurrent divides the lag by the rate at which it has shrunk, which includes that of the producers.
func (p *partitionProgress) estimateSecondsToCurrent(now time.Time) float64 {
	switch state, lag := p.getState(), p.GetLag(); {
	case state == StateCurrent:
		return 0
	case state == StateCatchingUp && len(p.samples) > 0 && p.samples[0].lag > lag:
		return float64(lag) * now.Sub(p.samples[0].time).Seconds() / float64(p.samples[0].lag-lag)
	}
	return -1
}

func (v *viewProgress) listStatuses() (statuses []Status) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Now()
	for key, p := range v.partitions {
		if key.partition == noPartition && p.Error == "" {
			continue
		}
		status := p.Status
		status.State, status.SecondsToCurrent, status.PartitionCount = p.getState(), p.estimateSecondsToCurrent(now), v.common.PartitionCount
		if p.Error != "" {
			status.FailureDuration = now.Sub(p.failureStart)
		}
		statuses = append(statuses, status)
	}
	return statuses
}
