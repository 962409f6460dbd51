package ingest

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	// A shard is probed after each watchInterval for which an insert waits unusually long for it. Its replicas have probeTimeout to answer.
	watchInterval = 250 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
	// A node examines one shard in each examinationIntervalPerShard times the shard count, after a burst of maxExaminationBurst. The rate of a
	// cluster is so the same at any size. After a cold start every insert is late, and each examination opens up to 12 connections.
	examinationIntervalPerShard = 15 * time.Millisecond
	maxExaminationBurst         = 2
	// bypassIdleTimeout ends a bypass that no insert uses.
	bypassIdleTimeout = time.Minute
	headCheckTimeout  = 3 * time.Second
)

// QueueShards is the part of *shard.Client that decides about a bypass.
type QueueShards interface {
	AskReplicas(group manifest.GroupID) <-chan insertqueue.Answer
	HasTokenConflict(ctx context.Context, nodeNames []string, request *shard.TokenConflictRequest) bool
}

// shardMonitor decides which shards of one table the inserts of this node bypass. Package insertqueue has its rules.
type shardMonitor struct {
	config       *Config
	tableUUID    string
	probes       singleflight.Group
	headChecks   singleflight.Group
	examinations *rate.Limiter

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
	wasSuspect   bool // At probedAt.
	probedAt     time.Time
	// answeringNodes has the replicas that the last probe has reached.
	answeringNodes []string
	// The last bypass was for at least bypassTime, and ended at resumedAt.
	queuedAt, resumedAt time.Time
	bypassTime          time.Duration
}

func (s *monitoredShard) recordAnswers(answers []insertqueue.Answer) {
	s.answeringNodes = nil
	for _, answer := range answers {
		if answer.Node != "" {
			s.answeringNodes = append(s.answeringNodes, answer.Node)
		}
	}
}

func newShardMonitor(config *Config, tableUUID string, shardCount int) *shardMonitor {
	return &shardMonitor{
		config: config, tableUUID: tableUUID, latencies: map[*lane]*insertqueue.Latencies{}, shards: map[int]*monitoredShard{},
		examinations: rate.NewLimiter(rate.Every(examinationIntervalPerShard*time.Duration(shardCount)), maxExaminationBurst),
	}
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

// checkSuspect returns the argument for examineShard: 0, unless isSuspect holds for the latencies of l.
func (m *shardMonitor) checkSuspect(l *lane, shardNumber int, isSuspect func(*insertqueue.Latencies) bool) (minThroughput float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latencies[l] == nil {
		m.latencies[l] = &insertqueue.Latencies{}
	}
	if !isSuspect(m.latencies[l]) {
		return 0
	}
	return m.latencies[l].GetMinThroughput(time.Now(), shardNumber)
}

// getProbeDelay returns how long an insert of l waits for a shard before the first probe.
func (m *shardMonitor) getProbeDelay(l *lane, shardNumber int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latencies[l] == nil {
		return watchInterval
	}
	return max(watchInterval, m.latencies[l].GetUnusualWait(time.Now(), shardNumber))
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

// examineShard begins the bypass of a shard that is down, or slow. minThroughput is 0 unless it is suspect. Concurrent callers share a probe.
func (m *shardMonitor) examineShard(shardNumber, shardCount int, minThroughput float64) {
	m.mutex.Lock()
	s := m.getShard(shardNumber)
	isSuspect := minThroughput > 0 && insertqueue.MayBypassSlowShard(m.bypassedCount, shardCount)
	isDue := s.direct.Err() == nil && (isSuspect && !s.wasSuspect || time.Since(s.probedAt) >= watchInterval/2)
	m.mutex.Unlock()
	if !isDue {
		return
	}
	_, _, _ = m.probes.Do(m.getGroup(shardNumber).String(), func() (any, error) {
		if !m.examinations.Allow() {
			return nil, nil
		}
		var otherChannel <-chan insertqueue.Answer
		if others := m.listOtherShards(shardNumber, shardCount); isSuspect && len(others) > 0 {
			otherChannel = m.config.QueueShards.AskReplicas(m.getGroup(others[rand.IntN(len(others))]))
		}
		answers := m.probeShard(shardNumber, shardCount)
		isSlow := otherChannel != nil && insertqueue.IsSlow(answers, collectAnswers(nil, otherChannel, watchInterval/2), minThroughput) && m.checkHead(shardNumber, time.Now()) == nil
		m.mutex.Lock()
		defer m.mutex.Unlock()
		s.probedAt, s.wasSuspect = time.Now(), isSuspect
		s.recordAnswers(answers)
		if s.direct.Err() == nil && (insertqueue.Assess(answers) == insertqueue.Unavailable || isSlow && insertqueue.MayBypassSlowShard(m.bypassedCount, shardCount)) {
			m.beginBypass(shardNumber, shardCount, !isSlow)
		}
		return nil, nil
	})
}

func (m *shardMonitor) listOtherShards(shardNumber, shardCount int) []int {
	return slices.DeleteFunc(insertqueue.ListQueueShards([16]byte{}, shardNumber, shardCount), m.isBypassed)
}

// probeShard finds a shard Unavailable only if another one has answered since its timeout. Otherwise this node can be the cause,
// and the result is that of a healthy shard.
func (m *shardMonitor) probeShard(shardNumber, shardCount int) []insertqueue.Answer {
	channel := m.config.QueueShards.AskReplicas(m.getGroup(shardNumber))
	answers := collectAnswers(nil, channel, probeTimeout)
	if insertqueue.Assess(answers) != insertqueue.Unavailable {
		return answers
	}
	others := m.listOtherShards(shardNumber, shardCount)
	others = others[:min(len(others), maxQueueAttempts)]
	results := make(chan insertqueue.Availability, len(others))
	for _, other := range others {
		go func() {
			results <- insertqueue.Assess(collectAnswers(nil, m.config.QueueShards.AskReplicas(m.getGroup(other)), probeTimeout))
		}()
	}
	for range others {
		if <-results == insertqueue.Available {
			return collectAnswers(answers, channel, time.Millisecond)
		}
	}
	return []insertqueue.Answer{{Rates: insertqueue.Rates{RowsPerSecond: math.MaxUint64}}}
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

// hasTokenConflict asks those replicas of a bypassed shard that answer probes. A frozen one therefore delays no insert.
func (m *shardMonitor) hasTokenConflict(ctx context.Context, shardNumber int, block shard.Block) bool {
	m.mutex.Lock()
	nodeNames := m.getShard(shardNumber).answeringNodes
	m.mutex.Unlock()
	return m.config.FormatVersion.Get() >= clusterformat.Version5 &&
		m.config.QueueShards.HasTokenConflict(ctx, nodeNames, &shard.TokenConflictRequest{Table: m.tableUUID, Block: block})
}

func (m *shardMonitor) recordQueued(home int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getShard(home).queuedAt = time.Now()
}

// beginBypass runs under the mutex.
func (m *shardMonitor) beginBypass(shardNumber, shardCount int, isDown bool) {
	s, counter := m.getShard(shardNumber), downShardBypasses
	s.cancelDirect()
	s.isDown, s.queuedAt, m.bypassedCount = isDown, time.Now(), m.bypassedCount+1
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

// needsBypass does not wait for the deliveries. The weakest shard of a saturated cluster would never catch up with them.
func (m *shardMonitor) needsBypass(shardNumber, shardCount int, minimumEndTime time.Time) bool {
	answers := m.probeShard(shardNumber, shardCount)
	availability := insertqueue.Assess(answers)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.getShard(shardNumber)
	s.recordAnswers(answers)
	s.isDown = availability == insertqueue.Unavailable
	return time.Since(s.queuedAt) <= bypassIdleTimeout && availability != insertqueue.Refusing && (s.isDown || time.Now().Before(minimumEndTime))
}
