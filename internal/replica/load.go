package replica

import (
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Each replica receives and merges every row, but any of the three can run a scan. A slow machine passes
// its scans on, because queries over all shards wait for the slowest machine of the cluster.
// The replicas run the same merges, so the time of those compares their speeds. journal/slow-replicas.md has the measurements.
const (
	// A replica whose workers need at least minBusyDemand of its slots passes work to one that would be slowdownFactor times as fast.
	minBusyDemand, slowdownFactor = 0.15, 1.5
	// A new sample has these weights in the moving averages: one for each heartbeat, and one for each merge.
	demandWeight, mergeWeight = 0.2, 0.3
	// A replica reports its speed after minMergeCount merges, because the time of one is noisy.
	minMergeCount = 4
)

// load is what a replica reports with each heartbeat. Its zero value takes part in no comparison.
type load struct {
	_ struct{} `cbor:",toarray"`
	// MergeTime is the slot time for each merged byte, in nanoseconds.
	MergeTime float32
	// Demand is the count of workers that hold a slot or wait for one, for each slot.
	Demand   float32
	IsInSync bool // In every group.
}

func (l load) estimateDuration() float64 { return float64(l.MergeTime) * float64(1+l.Demand) }

// loadMeter has the loads of the replicas of this node's shard.
type loadMeter struct {
	mutex sync.Mutex
	loads [topology.ReplicaCount]load
	// Of this node's merges.
	mergeCount int
	mergeTime  float32
}

func (m *loadMeter) update(replica int, change func(*load)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(&m.loads[replica])
}

func (m *loadMeter) getLoads() [topology.ReplicaCount]load {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.loads
}

func (h *Host) recordMergeTime(sizeBytes uint64, slotTime time.Duration) {
	sample := float32(slotTime) / float32(sizeBytes)
	m := &h.loads
	m.update(h.node.Replica, func(own *load) {
		m.mergeCount++
		if m.mergeTime += (sample - m.mergeTime) * max(mergeWeight, 1/float32(m.mergeCount)); m.mergeCount >= minMergeCount {
			own.MergeTime = m.mergeTime
		}
	})
}

func (h *Host) sampleLoad() {
	demand, isInSync := float32(scheduler.Default.GetDemand()), true
	for _, g := range *h.groups.Load() {
		isInSync = isInSync && g.isInSync.Load()
	}
	h.loads.update(h.node.Replica, func(own *load) {
		own.Demand, own.IsInSync = own.Demand+(demand-own.Demand)*demandWeight, isInSync
	})
}

// FindFasterReplica returns another replica of this node's shard that should take a scan in its place, or "".
func (h *Host) FindFasterReplica() string {
	loads := h.loads.getLoads()
	for replica, process := range h.links.getProcesses() {
		if process == 0 && replica != h.node.Replica {
			loads[replica] = load{}
		}
	}
	if replica := selectFasterReplica(loads, h.node.Replica); replica != h.node.Replica {
		return h.names[replica]
	}
	return ""
}

// ListSyncedReplicas returns the other replicas of this node's shard that are reachable, and in sync in every group.
func (h *Host) ListSyncedReplicas() (nodeNames []string) {
	loads := h.loads.getLoads()
	for replica, process := range h.links.getProcesses() {
		if process != 0 && replica != h.node.Replica && loads[replica].IsInSync {
			nodeNames = append(nodeNames, h.names[replica])
		}
	}
	return nodeNames
}

// selectFasterReplica returns own if that is idle, or no other is much faster.
func selectFasterReplica(loads [topology.ReplicaCount]load, own int) int {
	selected, duration := own, loads[own].estimateDuration()/slowdownFactor
	for replica, other := range loads {
		if loads[own].Demand >= minBusyDemand && other.IsInSync && other.MergeTime > 0 && other.estimateDuration() < duration {
			selected, duration = replica, other.estimateDuration()
		}
	}
	return selected
}
