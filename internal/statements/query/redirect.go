package query

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/replica/peer"
)

// A coordinator does not know the loads of other shards. So the first replica that it asks can name a faster one instead.
// While queries wait for their start, the replicas of a shard also compare their queues. Otherwise the slowest node, or the one to which
// it redirects, would limit the queries of the cluster, beside idle replicas.

const (
	// queueDelayMargin is the difference between two queues that is worth a redirect.
	queueDelayMargin = 200 * time.Millisecond
	// A fragment in the queue looks for a shorter one at lateRedirectInterval.
	lateRedirectInterval = 500 * time.Millisecond
	// A replica with a queue asks the others at most once in queueExchangeInterval. An answer is valid for queueDelayLifetime.
	queueExchangeInterval, queueDelayLifetime = 100 * time.Millisecond, time.Second
)

// queueDelayMethod tells a replica the caller's delay, and returns its own.
var queueDelayMethod = peer.NewMethod[queueDelay, queueDelay]("query.queue_delay")

type queueDelay struct {
	NodeName    string
	Delay       time.Duration
	receiveTime time.Time
}

// replicaQueues is safe for concurrent use.
type replicaQueues struct {
	delays       sync.Map // The last queueDelay of each other replica, by its name.
	exchangeTime atomic.Pointer[time.Time]
	// boundArrivalTime is when a fragment last joined this node's queue, although another was shorter.
	boundArrivalTime atomic.Pointer[time.Time]
}

func (q *replicaQueues) record(received queueDelay) {
	received.receiveTime = time.Now()
	q.delays.Store(received.NodeName, received)
}

func (q *replicaQueues) findDelay(nodeName string) (delay time.Duration, isKnown bool) {
	if value, ok := q.delays.Load(nodeName); ok && time.Since(value.(queueDelay).receiveTime) < queueDelayLifetime {
		return value.(queueDelay).Delay, true
	}
	return 0, false
}

func (e *Executor) serveQueueDelay(_ context.Context, received *queueDelay) (*queueDelay, error) {
	e.replicaQueues.record(*received)
	return &queueDelay{NodeName: e.node.Name, Delay: e.scheduler.GetQueueDelay()}, nil
}

// exchangeQueueDelays does not wait for the answers.
func (e *Executor) exchangeQueueDelays(ownDelay time.Duration, nodeNames []string) {
	last := e.replicaQueues.exchangeTime.Load()
	if last != nil && time.Since(*last) < queueExchangeInterval || !e.replicaQueues.exchangeTime.CompareAndSwap(last, new(time.Now())) {
		return
	}
	for _, nodeName := range nodeNames {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), e.timing.heartbeatTimeout)
			defer cancel()
			if answer, err := queueDelayMethod.Call(ctx, e.config.PeerClient, nodeName, &queueDelay{NodeName: e.node.Name, Delay: ownDelay}); err == nil {
				e.replicaQueues.record(*answer)
			}
		}()
	}
}

// redirectError ends an attempt whose replica has named another.
type redirectError struct{ nodeName string }

func (e redirectError) Error() string { return "redirected to " + e.nodeName }

// allowRedirect lets the first attempt of t be redirected, unless it is bound to a state or has to send data first.
func (t *target) allowRedirect() {
	if len(t.candidates) > 0 && t.fragment.Source.Table != nil && t.pin.state == nil && len(t.data) == 0 {
		t.candidates[0].mayRedirect = true
	}
}

// findShorterQueue returns the replica of this node's shard with the shortest queue, if that is shorter than this node's divided
// by factor, and by queueDelayMargin more. Otherwise it returns "".
func (e *Executor) findShorterQueue(factor time.Duration) (selected string) {
	ownDelay := e.scheduler.GetQueueDelay()
	if ownDelay < queueDelayMargin/2 || e.config.ListSyncedReplicas == nil {
		return ""
	}
	nodeNames, leastDelay := e.config.ListSyncedReplicas(), ownDelay/factor-queueDelayMargin
	e.exchangeQueueDelays(ownDelay, nodeNames)
	for _, nodeName := range nodeNames {
		if delay, isKnown := e.replicaQueues.findDelay(nodeName); isKnown && delay < leastDelay {
			selected, leastDelay = nodeName, delay
		}
	}
	return selected
}

// findRedirect returns the replica that should run f in place of this node, or "".
func (e *Executor) findRedirect(f *fragment) string {
	selected := e.findShorterQueue(1)
	if !f.MayRedirect {
		if selected != "" && f.Source.Table != nil && !f.Session.IsForWrite {
			e.replicaQueues.boundArrivalTime.Store(new(time.Now()))
		}
		return ""
	}
	if selected == "" && e.config.FindFasterReplica != nil {
		fasterName := e.config.FindFasterReplica()
		if delay, _ := e.replicaQueues.findDelay(fasterName); delay <= e.scheduler.GetQueueDelay() {
			return fasterName
		}
	}
	return selected
}

// findLateRedirect is findRedirect for a fragment that has waited in the queue.
func (e *Executor) findLateRedirect(f *fragment) string {
	if !f.MayRedirect {
		return ""
	}
	selected := e.findShorterQueue(1)
	if value, ok := e.replicaQueues.delays.Load(selected); ok { // Otherwise the whole queue would move at once.
		raised := value.(queueDelay)
		raised.Delay += queueDelayMargin
		e.replicaQueues.delays.Store(selected, raised)
	}
	return selected
}

// getShardThreshold returns the threshold that coordinators must apply for this node. It is 0 while its fragments go to another replica.
func (e *Executor) getShardThreshold() float64 {
	threshold := e.scheduler.GetThreshold()
	if threshold == 0 || e.findShorterQueue(2) == "" { // Similar queues must not all defer to each other.
		return threshold
	}
	if arrivalTime := e.replicaQueues.boundArrivalTime.Load(); arrivalTime != nil && time.Since(*arrivalTime) < thresholdLifetime {
		return threshold
	}
	return 0
}

// followRedirect tries fasterName next, unless that is suspected or has been tried, and slowerName after it.
func (t *target) followRedirect(slowerName, fasterName string) {
	t.candidates = slices.Insert(t.candidates, 0, candidate{nodeName: slowerName})
	if index := slices.Index(t.candidates, candidate{nodeName: fasterName}); index > 0 && !t.isSuspected(fasterName) {
		t.candidates = slices.Insert(slices.Delete(t.candidates, index, index+1), 0, candidate{nodeName: fasterName})
	}
}
