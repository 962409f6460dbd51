package relay

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// journal/time-to-current.md has the measurements behind these constants.
const (
	// An interval is one in latencyDivisor of the time that an insert spends in the shard. Larger batches cost less to log and to
	// merge, but one node takes each through all of its stages, so the cores of the others become idle.
	latencyDivisor      = 10
	maxIntervalDuration = 200 * time.Millisecond
	// maxIntervalBytes, as sent, decodes to about the largest batch.
	maxIntervalBytes = 16 << 20
	// minExpectedInsertCount is the number of further inserts into its table that an insert must expect in an interval to wait for its end.
	minExpectedInsertCount = 1.5
	// rateDecayTime is the time constant of the arrival rates.
	rateDecayTime = 500 * time.Millisecond
	// A node gets no interval while its status is older than maxStatusAge, or a poll of it has waited for maxPollDelay.
	maxStatusAge, maxPollDelay = time.Second, 150 * time.Millisecond
	minPollInterval            = 100 * time.Millisecond
	// maxImmediateBytes is the load of a node up to which an origin sends its input without waiting for admission.
	maxImmediateBytes = 32 << 20
	// remoteCostFactor applies to a node of another shard, which sends three copies of a part in place of two.
	remoteCostFactor = 2.2
	// minCost lets the load of a replica count when it has decoded nothing for long.
	minCost = 1
)

// nodeStatus is what a node reports to a dispatcher.
type nodeStatus struct {
	Cost      float64 // See costMeter.estimateCost.
	LoadBytes int64   // See Relay.loadBytes.
	// IsCutOff says that the node suspects two replicas of the dispatcher's shard. It must not build, because origins can still reach it.
	IsCutOff bool
}

type assignmentRequest struct {
	TableUUID string
	SizeBytes int64
	// OriginName offers to build parts for the shard.
	OriginName   string
	OriginStatus nodeStatus
	// Latency is that of the origin's last relay to the shard, or 0.
	Latency time.Duration
}

// assignment names the node that takes an insert. NodeName is empty if the dispatcher knows none.
type assignment struct {
	NodeName    string
	Interval    ingest.Interval
	IsImmediate bool
}

// candidate is a node that can take an interval.
type candidate struct {
	nodeName      string
	status        nodeStatus
	statusTime    time.Time // Zero after a failed poll.
	assignedBytes decayedSum
	pollTime      time.Time
	isPolling     bool
}

func (c *candidate) isAvailable(now time.Time) bool {
	return !c.status.IsCutOff && now.Sub(c.statusTime) <= maxStatusAge && (!c.isPolling || now.Sub(c.pollTime) <= maxPollDelay)
}

// dispatcher assigns the inserts that are relayed to its shard. One node takes all of an interval, so that they form one batch.
// Nothing depends on an assignment for its correctness, so several replicas can dispatch at once. It is safe for concurrent use.
type dispatcher struct {
	getOwnStatus func() nodeStatus // It does not block.
	pollStatus   func(nodeName string) (*nodeStatus, error)

	mutex        sync.Mutex
	replicas     []*candidate // The first is this node.
	bestOrigin   *candidate   // The cheapest of the present interval, or nil.
	arrivedBytes decayedSum
	insertCounts map[string]decayedSum // By table UUID.
	// latencySum over latencyCount is the mean time of a relay to the shard, in nanoseconds.
	latencySum, latencyCount decayedSum
	// The present interval.
	builder       *candidate
	intervalID    uint64
	duration      time.Duration
	endTime       time.Time
	intervalBytes int64
}

// newDispatcher takes the names of the shard's replicas, of which the first is this node's.
func newDispatcher(replicaNames []string, getOwnStatus func() nodeStatus, pollStatus func(string) (*nodeStatus, error)) *dispatcher {
	d := &dispatcher{getOwnStatus: getOwnStatus, pollStatus: pollStatus, insertCounts: map[string]decayedSum{}}
	for _, name := range replicaNames {
		d.replicas = append(d.replicas, &candidate{nodeName: name})
	}
	return d
}

// assign selects the node of one insert.
func (d *dispatcher) assign(request *assignmentRequest) assignment {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	d.recordOrigin(request, now)
	if !now.Before(d.endTime) || d.intervalBytes+request.SizeBytes > maxIntervalBytes {
		d.startInterval(now)
	}
	if d.builder == nil {
		return assignment{}
	}
	result := assignment{NodeName: d.builder.nodeName, Interval: ingest.Interval{ID: d.intervalID}}
	result.IsImmediate = d.builder.status.LoadBytes+d.intervalBytes+request.SizeBytes <= maxImmediateBytes
	insertCount := d.insertCounts[request.TableUUID]
	if insertCount.getValue(now, rateDecayTime)*float64(d.duration)/float64(rateDecayTime) >= minExpectedInsertCount {
		result.Interval.Duration, result.Interval.RemainingTime = d.duration, d.endTime.Sub(now)
	} else if d.intervalBytes == 0 {
		d.endTime = now
	}
	d.insertCounts[request.TableUUID] = insertCount.add(now, rateDecayTime, 1)
	d.arrivedBytes = d.arrivedBytes.add(now, rateDecayTime, float64(request.SizeBytes))
	d.builder.assignedBytes = d.builder.assignedBytes.add(now, rateDecayTime, float64(request.SizeBytes))
	d.intervalBytes += request.SizeBytes
	return result
}

func (d *dispatcher) recordOrigin(request *assignmentRequest, now time.Time) {
	if request.Latency > 0 {
		d.latencySum, d.latencyCount = d.latencySum.add(now, rateDecayTime, float64(request.Latency)), d.latencyCount.add(now, rateDecayTime, 1)
	}
	if offer := request.OriginStatus; offer.Cost > 0 && !offer.IsCutOff && (d.bestOrigin == nil || !d.bestOrigin.isAvailable(now) || offer.Cost < d.bestOrigin.status.Cost) {
		d.bestOrigin = &candidate{nodeName: request.OriginName, status: request.OriginStatus, statusTime: now}
	}
}

// startInterval makes the interval a fraction of the time that an insert spends in the shard. So a shard that falls behind makes
// larger batches, and one with few clients makes none wait.
func (d *dispatcher) startInterval(now time.Time) {
	d.builder, d.bestOrigin, d.duration = d.selectBuilder(now), nil, 0
	if d.latencyCount.value > 0 {
		d.duration = min(time.Duration(d.latencySum.value/d.latencyCount.value/latencyDivisor), maxIntervalDuration)
	}
	d.intervalID, d.endTime, d.intervalBytes = max(rand.Uint64(), 1), now.Add(d.duration), 0
	maps.DeleteFunc(d.insertCounts, func(_ string, count decayedSum) bool { return now.Sub(count.updateTime) > 10*rateDecayTime })
	for _, other := range d.replicas[1:] {
		if !other.isPolling && now.Sub(other.pollTime) >= minPollInterval {
			other.isPolling, other.pollTime = true, now
			go d.updateStatus(other)
		}
	}
}

// selectBuilder returns the cheapest candidate, or nil without an available replica. Loaders that keep their order wait for the slowest
// shard of the cluster, so that one passes its builds to other shards. A replica's share of the recent inserts counts against it,
// because its cost lags. Its load counts only against the other replicas, because they all have one while the shard waits.
func (d *dispatcher) selectBuilder(now time.Time) (builder *candidate) {
	d.replicas[0].status, d.replicas[0].statusTime = d.getOwnStatus(), now
	var builderCost, leastRank float64
	for _, replica := range d.replicas {
		cost := replica.status.Cost * (1 + replica.assignedBytes.getValue(now, rateDecayTime)/max(d.arrivedBytes.getValue(now, rateDecayTime), 1))
		rank := (cost + minCost) * (1 + float64(replica.status.LoadBytes)/maxImmediateBytes)
		if replica.isAvailable(now) && (builder == nil || rank < leastRank) {
			builder, builderCost, leastRank = replica, cost, rank
		}
	}
	if origin := d.bestOrigin; origin != nil && origin.isAvailable(now) && origin.status.Cost*remoteCostFactor < builderCost {
		return origin
	}
	return builder
}

func (d *dispatcher) updateStatus(replica *candidate) {
	status, err := d.pollStatus(replica.nodeName)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	replica.isPolling, replica.statusTime = false, time.Time{}
	if err == nil {
		replica.status, replica.statusTime = *status, time.Now()
	}
}
