package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	// A replica with a relayed insert in progress is probed after each watchInterval, and given up after probeTimeout.
	watchInterval = 300 * time.Millisecond
	probeTimeout  = 700 * time.Millisecond
	// assignmentHedgeDelay is the silence of a dispatcher after which an origin also asks the next replica.
	assignmentHedgeDelay = 60 * time.Millisecond
	// maxLatencyAge is how long an origin reports the latency of a relay.
	maxLatencyAge = 5 * time.Second
)

var (
	assignMethod = peer.NewMethod[assignmentRequest, assignment]("relay.assign")
	statusMethod = peer.NewMethod[struct{}, nodeStatus]("relay.status")
	// loadMethod returns Relay.loadBytes, by which the origins of v0.4 choose a replica. Every release answers it, so it serves as a probe.
	loadMethod = peer.NewMethod[struct{}, int64]("relay.load")
)

// replicaMonitor calls the nodes to which this one relays.
type replicaMonitor struct {
	peers       *peer.Client
	probes      singleflight.Group
	answerTimes sync.Map // Node name to the time of its last answer.
	lastRelays  sync.Map // Shard number to its last relayTimes.
}

type relayTimes struct{ startTime, endTime time.Time }

// getLatency returns the duration of the last relay to a shard, or 0 if there was none lately.
func (m *replicaMonitor) getLatency(shardNumber int) time.Duration {
	if last, hasRelayed := m.lastRelays.Load(shardNumber); hasRelayed && time.Since(last.(relayTimes).endTime) <= maxLatencyAge {
		return last.(relayTimes).endTime.Sub(last.(relayTimes).startTime)
	}
	return 0
}

// callWithTimeout outlives the inserts that wait for it, so that a timeout makes the node suspected.
func callWithTimeout[Request, Response any](method peer.Method[Request, Response], peers *peer.Client, nodeName string, request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	return method.Call(ctx, peers, nodeName, request)
}

func (m *replicaMonitor) probe(nodeName string) error {
	_, err, _ := m.probes.Do(nodeName, func() (any, error) { return callWithTimeout(loadMethod, m.peers, nodeName, &struct{}{}) })
	if err == nil {
		m.answerTimes.Store(nodeName, time.Now())
	}
	return err
}

// selectReplica asks the first replica that is not suspected for an assignment, and the next after a failure, an empty answer or assignmentHedgeDelay.
// NodeName is empty if none answers.
func (m *replicaMonitor) selectReplica(nodes [topology.ReplicaCount]topology.Node, request *assignmentRequest) assignment {
	replicas := slices.DeleteFunc(nodes[:], func(node topology.Node) bool { return m.peers.IsSuspected(node.Name) })
	results := make(chan assignment, len(replicas))
	for pendingCount := 0; len(replicas) > 0 || pendingCount > 0; {
		var hedge <-chan time.Time
		if len(replicas) > 0 {
			nodeName := replicas[0].Name
			cores.Go(func() { results <- m.requestAssignment(nodeName, request) })
			replicas, pendingCount, hedge = replicas[1:], pendingCount+1, time.After(assignmentHedgeDelay)
		}
		select {
		case result := <-results:
			if pendingCount--; result.NodeName != "" {
				return result
			}
		case <-hedge:
		}
	}
	return assignment{}
}

// requestAssignment returns the dispatcher itself if that has an earlier release, or names a replica that this node suspects.
func (m *replicaMonitor) requestAssignment(nodeName string, request *assignmentRequest) assignment {
	result, err := callWithTimeout(assignMethod, m.peers, nodeName, request)
	switch {
	case errors.Is(err, peer.ErrUnknownMethod) || err == nil && result.NodeName != "" && m.peers.IsSuspected(result.NodeName):
		return assignment{NodeName: nodeName}
	case err != nil:
		return assignment{}
	}
	return *result
}

// cancelIfSilent calls cancel if the node stops answering before ctx ends. All inserts that wait for a node share its probes.
func (m *replicaMonitor) cancelIfSilent(ctx context.Context, cancel context.CancelFunc, nodeName string) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, watchInterval) {
		answerTime, hasAnswered := m.answerTimes.Load(nodeName)
		if (!hasAnswered || time.Since(answerTime.(time.Time)) >= watchInterval) && m.probe(nodeName) != nil {
			cancel()
		}
	}
}
