package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// A shard is probed after each watchInterval for which an insert waits for it. Its replicas have probeTimeout to answer.
	watchInterval = 250 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
	// A bypass ends once the deliveries take less than maxDeliveryLag, or deliveryLagFactor times a usual insert.
	maxDeliveryLag    = time.Second
	deliveryLagFactor = 2
	// bypassIdleTimeout ends a bypass that no insert uses.
	bypassIdleTimeout = time.Minute
	headCheckTimeout  = 3 * time.Second
)

// QueueShards is the part of *shard.Client that decides about a bypass.
type QueueShards interface {
	AskReplicas(group manifest.GroupID) <-chan insertqueue.Answer
	ReadBacklogs(ctx context.Context, group manifest.GroupID) (manifest.Position, []insertqueue.Backlog, error)
}

// shardMonitor decides which shards of one table the inserts of this node bypass. Package insertqueue has its rules.
type shardMonitor struct {
	config     *Config
	tableUUID  string
	probes     singleflight.Group
	headChecks singleflight.Group

	mutex         sync.Mutex
	latencies     map[*lane]*insertqueue.Latencies
	shards        map[int]*monitoredShard
	bypassedCount int
}

type monitoredShard struct {
	// direct is the lifetime of the attempts at the shard. It has ended while the shard is bypassed.
	direct       context.Context
	cancelDirect context.CancelFunc
	isDown       bool // The cause of the bypass is not only slowness.
	probedAt     time.Time
	// queueShard has queued an insert for the shard at queuedAt. The last bypass was for at least bypassTime, and ended at resumedAt.
	queueShard          int
	queuedAt, resumedAt time.Time
	bypassTime          time.Duration
}

// getShard runs under the mutex.
func (m *shardMonitor) getShard(shardNumber int) *monitoredShard {
	if m.shards[shardNumber] == nil {
		s := &monitoredShard{}
		s.direct, s.cancelDirect = context.WithCancel(context.Background())
		m.shards[shardNumber] = s
	}
	return m.shards[shardNumber]
}

// getLatencies runs under the mutex.
func (m *shardMonitor) getLatencies(l *lane) *insertqueue.Latencies {
	if m.latencies[l] == nil {
		m.latencies[l] = &insertqueue.Latencies{}
	}
	return m.latencies[l]
}

func (m *shardMonitor) getGroup(shardNumber int) manifest.GroupID {
	return manifest.GroupID{Table: m.tableUUID, Shard: shardNumber}
}

// getDirectContext returns a context that ends when the shard is bypassed.
func (m *shardMonitor) getDirectContext(shardNumber int) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getShard(shardNumber).direct
}

func (m *shardMonitor) isBypassed(shardNumber int) bool {
	return m.getDirectContext(shardNumber).Err() != nil
}

// examineShard begins the bypass of a shard that is down, or that isSlow. Concurrent callers share a probe.
func (m *shardMonitor) examineShard(shardNumber, shardCount int, isSlow bool) {
	m.mutex.Lock()
	s := m.getShard(shardNumber)
	isSlow = isSlow && insertqueue.MayBypassSlowShard(m.bypassedCount, shardCount)
	isDue := s.direct.Err() == nil && (isSlow || time.Since(s.probedAt) >= watchInterval/2)
	m.mutex.Unlock()
	if !isDue {
		return
	}
	_, _, _ = m.probes.Do(m.getGroup(shardNumber).String(), func() (any, error) {
		availability := m.probeShard(shardNumber, shardCount)
		isSlow = isSlow && availability == insertqueue.Available && m.checkHead(shardNumber, time.Now()) == nil
		m.mutex.Lock()
		defer m.mutex.Unlock()
		s.probedAt = time.Now()
		if s.direct.Err() == nil && (availability == insertqueue.Unavailable || isSlow && insertqueue.MayBypassSlowShard(m.bypassedCount, shardCount)) {
			m.beginBypass(shardNumber, shardCount, !isSlow)
		}
		return nil, nil
	})
}

// probeShard finds a shard Unavailable only if another one has answered since its timeout. Otherwise this node can be the cause.
func (m *shardMonitor) probeShard(shardNumber, shardCount int) insertqueue.Availability {
	channel := m.config.QueueShards.AskReplicas(m.getGroup(shardNumber))
	answers := collectAnswers(nil, channel, probeTimeout)
	if availability := insertqueue.Assess(answers); availability != insertqueue.Unavailable {
		return availability
	}
	others := slices.DeleteFunc(insertqueue.ListQueueShards([16]byte{}, shardNumber, shardCount), m.isBypassed)
	others = others[:min(len(others), maxQueueAttempts)]
	results := make(chan insertqueue.Availability, len(others))
	for _, other := range others {
		go func() {
			results <- insertqueue.Assess(collectAnswers(nil, m.config.QueueShards.AskReplicas(m.getGroup(other)), probeTimeout))
		}()
	}
	for range others {
		if <-results == insertqueue.Available {
			return insertqueue.Assess(collectAnswers(answers, channel, time.Millisecond))
		}
	}
	return insertqueue.Available
}

// collectAnswers appends to answers until a leader has answered, no replica is left, or timeout has passed.
func collectAnswers(answers []insertqueue.Answer, channel <-chan insertqueue.Answer, timeout time.Duration) []insertqueue.Answer {
	for expiry := time.After(timeout); ; {
		select {
		case answer, isOpen := <-channel:
			if !isOpen {
				return answers
			}
			if answers = append(answers, answer); answer.Code == 0 {
				return answers
			}
		case <-expiry:
			return answers
		}
	}
}

// checkHead fails unless a read that began after notBefore has found the registry of the shard intact.
func (m *shardMonitor) checkHead(shardNumber int, notBefore time.Time) error {
	for group := m.getGroup(shardNumber); ; {
		startedAt, err, _ := m.headChecks.Do(group.String(), func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), headCheckTimeout)
			defer cancel()
			startedAt := time.Now()
			return startedAt, m.config.CheckHead(ctx, group)
		})
		if err != nil || !startedAt.(time.Time).Before(notBefore) {
			return err
		}
	}
}

// admitToQueue reports whether an insert that began at startTime may be queued for the bypassed shard home. If not, and without an
// error, it goes to home.
func (m *shardMonitor) admitToQueue(home int, startTime time.Time) (bool, error) {
	err := m.checkHead(home, startTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil && m.getShard(home).isDown {
		return false, errcode.New(errcode.TableIsReadOnly, "shard %d has no quorum, and its inserts are not queued without a valid registry: %w", home, err)
	}
	return err == nil, nil
}

func (m *shardMonitor) recordQueued(home, queueShard int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.getShard(home)
	s.queueShard, s.queuedAt = queueShard, time.Now()
}

// beginBypass runs under the mutex.
func (m *shardMonitor) beginBypass(shardNumber, shardCount int, isDown bool) {
	s, counter := m.getShard(shardNumber), downShardBypasses
	s.cancelDirect()
	s.isDown, s.queueShard, s.queuedAt, m.bypassedCount = isDown, 0, time.Now(), m.bypassedCount+1
	var minimumTime time.Duration
	if !isDown {
		s.bypassTime = insertqueue.GetBypassTime(s.bypassTime, time.Since(s.resumedAt))
		minimumTime, counter = s.bypassTime, slowShardBypasses
	}
	counter.Inc()
	go func() {
		for endTime := time.Now().Add(minimumTime); m.needsBypass(shardNumber, shardCount, endTime); {
			time.Sleep(watchInterval)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		s.direct, s.cancelDirect = context.WithCancel(context.Background())
		s.resumedAt, m.bypassedCount = time.Now(), m.bypassedCount-1
		for _, latencies := range m.latencies {
			latencies.Forget(shardNumber)
		}
	}()
}

// needsBypass reports whether a shard is still down, or behind the inserts that are queued for it. A direct insert would slow those down.
func (m *shardMonitor) needsBypass(shardNumber, shardCount int, minimumEndTime time.Time) bool {
	availability := m.probeShard(shardNumber, shardCount)
	m.mutex.Lock()
	s, allowedLag := m.getShard(shardNumber), maxDeliveryLag
	s.isDown = availability == insertqueue.Unavailable
	queueShard, isIdle := s.queueShard, time.Since(s.queuedAt) > bypassIdleTimeout
	for _, latencies := range m.latencies {
		allowedLag = max(allowedLag, deliveryLagFactor*latencies.GetMedian(time.Now(), shardNumber))
	}
	m.mutex.Unlock()
	switch {
	case isIdle || availability == insertqueue.Refusing:
		return false
	case availability == insertqueue.Unavailable || time.Now().Before(minimumEndTime):
		return true
	}
	return queueShard != 0 && m.isBehind(shardNumber, queueShard, allowedLag)
}

// isBehind reports whether queueShard takes longer than allowedLag to deliver what it has queued for home.
func (m *shardMonitor) isBehind(home, queueShard int, allowedLag time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), allowedLag+probeTimeout)
	defer cancel()
	var barrier manifest.Position
	for startTime := time.Now(); ; {
		position, backlogs, err := m.config.QueueShards.ReadBacklogs(ctx, m.getGroup(queueShard))
		if barrier == (manifest.Position{}) {
			barrier = position
		}
		if err != nil || insertqueue.IsDelivered(barrier, position, insertqueue.SelectBacklogs(backlogs, home)) {
			return false
		}
		if time.Since(startTime) >= allowedLag || !wait.Sleep(ctx, watchInterval) {
			return true
		}
	}
}
