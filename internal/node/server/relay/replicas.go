package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	// A replica with a relayed insert in progress is probed after each watchInterval, and given up after probeTimeout.
	watchInterval = 300 * time.Millisecond
	probeTimeout  = 700 * time.Millisecond
	// probeGrace is how long the selection of a replica waits for the second answer.
	probeGrace = 20 * time.Millisecond
	// slowReplicaBytes exceeds any real load.
	slowReplicaBytes = 1 << 50
)

// loadMethod returns Relay.loadBytes. A replica that is much slower than another adds slowReplicaBytes.
var loadMethod = peer.NewMethod[struct{}, int64]("relay.load")

func (r *Relay) handleLoad(context.Context, *struct{}) (*int64, error) {
	if r.config.FindFasterReplica() != "" {
		return new(r.loadBytes.Load() + slowReplicaBytes), nil
	}
	return new(r.loadBytes.Load()), nil
}

// replicaMonitor probes the replicas of other shards.
type replicaMonitor struct {
	peers       *peer.Client
	probes      singleflight.Group
	answerTimes sync.Map // Node name to the time of its last answer.
}

type replicaLoad struct {
	nodeName  string
	sizeBytes int64
}

// startProbe delivers a replicaLoad. A probe outlives its caller, so that a timeout makes the node suspected.
func (m *replicaMonitor) startProbe(nodeName string) <-chan singleflight.Result {
	return m.probes.DoChan(nodeName, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		sizeBytes, err := loadMethod.Call(ctx, m.peers, nodeName, &struct{}{})
		if err != nil {
			return nil, err
		}
		m.answerTimes.Store(nodeName, time.Now())
		return replicaLoad{nodeName, *sizeBytes}, nil
	})
}

// selectReplica returns the less loaded of two random replicas, or "" if neither answers. A slow machine therefore builds fewer parts.
func (m *replicaMonitor) selectReplica(nodes [topology.ReplicaCount]topology.Node) string {
	replicas := slices.DeleteFunc(nodes[:], func(node topology.Node) bool { return m.peers.IsSuspected(node.Name) })
	var probes [2]<-chan singleflight.Result
	for index, replica := range rand.Perm(len(replicas))[:min(len(replicas), len(probes))] {
		probes[index] = m.startProbe(replicas[replica].Name)
	}
	var best replicaLoad
	var grace <-chan time.Time
	for probes[0] != nil || probes[1] != nil {
		var result singleflight.Result
		select {
		case result = <-probes[0]:
			probes[0] = nil
		case result = <-probes[1]:
			probes[1] = nil
		case <-grace:
			return best.nodeName
		}
		if load, hasAnswered := result.Val.(replicaLoad); hasAnswered && (best.nodeName == "" || load.sizeBytes < best.sizeBytes) {
			best, grace = load, time.After(probeGrace)
		}
	}
	return best.nodeName
}

// cancelIfSilent calls cancel if the node stops answering before ctx ends. All inserts that wait for a node share its probes.
func (m *replicaMonitor) cancelIfSilent(ctx context.Context, cancel context.CancelFunc, nodeName string) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, watchInterval) {
		answerTime, hasAnswered := m.answerTimes.Load(nodeName)
		if (!hasAnswered || time.Since(answerTime.(time.Time)) >= watchInterval) && (<-m.startProbe(nodeName)).Err != nil {
			cancel()
		}
	}
}
