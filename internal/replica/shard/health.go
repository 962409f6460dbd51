package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// Every limit is relative to the typical shard, so that a cluster in which all are busy moves nothing.
const (
	// A call that another shard can replace ends after timeoutFactor typical latencies, and at least minCallTimeout.
	minCallTimeout = 500 * time.Millisecond
	timeoutFactor  = 10
	// A shard is slow above slowFactor typical latencies, and at least minSlowLatency.
	minSlowLatency = 100 * time.Millisecond
	slowFactor     = 4
	// The latency moves toward a higher sample by one in riseDivisor, and toward a lower one by one in fallDivisor.
	riseDivisor, fallDivisor = 3, 8
	// A shard with slow disks recovers as soon as it gets no rows, and new ones would slow its grants again. It therefore
	// gets none for a backoff, which doubles whenever it degrades again within maxBackoff.
	minBackoff, maxBackoff = 5 * time.Second, time.Minute

	probeInterval = 100 * time.Millisecond
	// maxProbedCount shards that are degraded at once indicate an outage of the cluster. The node then marks no further
	// one and moves no insert, because every node would otherwise call every shard while they try to recover.
	maxProbedCount = 6
	// probeLifetime ends the probes of a table that this node no longer uses.
	probeLifetime = 10 * time.Second
	// loadLifetime lets an insert try a shard again that this node has avoided for its load.
	loadLifetime = 10 * time.Second
)

// tableHealth is what this node has seen of the shards of one table. It decides only where an insert is tried first.
type tableHealth struct {
	client    *Client
	tableUUID string

	mutex       sync.Mutex
	shards      map[int]*shardHealth
	probedCount int
	usedAt      time.Time
	typical     time.Duration // The lower median of the latencies, at computedAt.
	computedAt  time.Time
	choice      shardChoice
}

type shardHealth struct {
	latency     time.Duration // Moving average of the time to log an entry.
	hasFailed   bool
	isProbing   bool
	load        replication.Load
	reportedAt  time.Time
	backoff     time.Duration
	recoveredAt time.Time
}

func (c *Client) getHealth(tableUUID string) *tableHealth {
	health, found := c.health.Load(tableUUID)
	if !found {
		health, _ = c.health.LoadOrStore(tableUUID, &tableHealth{client: c, tableUUID: tableUUID, shards: map[int]*shardHealth{}})
	}
	return health.(*tableHealth)
}

// ForgetTable frees what the client knows of the shards of a dropped table.
func (c *Client) ForgetTable(tableUUID string) { c.health.Delete(tableUUID) }

// HasFailed reports whether the last attempt of this node to log an entry in group has failed, and it is still probing.
func (c *Client) HasFailed(group manifest.GroupID) bool {
	h := c.getHealth(group.Table)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getShard(group.Shard).hasFailed
}

func (h *tableHealth) recordLoad(shard int, load replication.Load) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.getShard(shard)
	state.load, state.reportedAt = load, h.usedAt
}

// getShard, getLoad, isHealthy and getTypicalLatency run under the mutex.
func (h *tableHealth) getShard(shard int) *shardHealth {
	h.usedAt = time.Now()
	if h.shards[shard] == nil {
		h.shards[shard] = &shardHealth{}
	}
	return h.shards[shard]
}

func (h *tableHealth) getLoad(shard int) replication.Load {
	if state := h.getShard(shard); h.usedAt.Sub(state.reportedAt) < loadLifetime {
		return state.load
	}
	return replication.Load{}
}

func (h *tableHealth) isHealthy(shard int) bool {
	return !h.startProbing(shard) && !h.getLoad(shard).IsNearlyFull && time.Since(h.shards[shard].recoveredAt) >= h.shards[shard].backoff
}

func (h *tableHealth) getTypicalLatency() time.Duration {
	if time.Since(h.computedAt) < probeInterval {
		return h.typical
	}
	var latencies []time.Duration
	for _, shard := range h.shards {
		if shard.latency > 0 {
			latencies = append(latencies, shard.latency)
		}
	}
	if latencies != nil {
		slices.Sort(latencies)
		h.typical, h.computedAt = latencies[(len(latencies)-1)/2], time.Now()
	}
	return h.typical
}

func (h *tableHealth) isDegraded(shard *shardHealth) bool {
	return shard.hasFailed || shard.latency > max(minSlowLatency, slowFactor*h.getTypicalLatency())
}

// isAvoided reports whether shard has failed or is slow.
func (h *tableHealth) isAvoided(shard int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.startProbing(shard)
}

func (h *tableHealth) getCallTimeout() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(minCallTimeout, timeoutFactor*h.getTypicalLatency())
}

// recordEntry takes the result of a request that logs an entry.
func (h *tableHealth) recordEntry(shard int, isDone bool, latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isDone || h.probedCount < maxProbedCount {
		h.getShard(shard).addSample(isDone, latency)
		h.startProbing(shard)
	}
}

func (s *shardHealth) addSample(isDone bool, latency time.Duration) {
	s.hasFailed = !isDone
	switch {
	case isDone && latency > s.latency:
		s.latency += (latency - s.latency) / riseDivisor
	case isDone:
		s.latency += (latency - s.latency) / fallDivisor
	}
}

// startProbing reports whether shard is degraded. It runs under the mutex.
func (h *tableHealth) startProbing(shard int) bool {
	state := h.getShard(shard)
	isDegraded := h.isDegraded(state)
	if isDegraded && !state.isProbing {
		if h.probedCount >= maxProbedCount {
			return false
		}
		state.isProbing = true
		h.probedCount++
		if time.Since(state.recoveredAt) > state.backoff+maxBackoff {
			state.backoff = 0
		} else if !state.hasFailed { // A failover or a restore costs no backoff.
			state.backoff = min(max(2*state.backoff, minBackoff), maxBackoff)
		}
		go h.runProbes(manifest.GroupID{Table: h.tableUUID, Shard: shard}, state)
	}
	return isDegraded
}

// runProbes logs empty entries in a degraded shard, so that no insert has to find out whether it has recovered.
func (h *tableHealth) runProbes(group manifest.GroupID, state *shardHealth) {
	for interval, isProbing := probeInterval, true; isProbing; interval = min(interval+interval/8, 5*probeInterval) {
		time.Sleep(interval)
		ctx, cancel := context.WithTimeout(context.Background(), writeRetryWindow)
		start := time.Now()
		reply := h.client.submit(ctx, group, replication.Request{Assign: &replication.Assign{}})
		cancel()

		h.mutex.Lock()
		state.addSample(reply.Outcome == replication.Done, time.Since(start))
		if time.Since(h.usedAt) > probeLifetime {
			*state = shardHealth{}
		}
		isProbing = h.isDegraded(state)
		state.isProbing, state.recoveredAt = isProbing, time.Now()
		if !isProbing {
			h.probedCount--
		}
		h.mutex.Unlock()
	}
}
