package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// runTicks is the only frequent timer of an idle node, because a wakeup costs far more than the work that it
// does (journal/idle-cost.md). It sends the heartbeats, detects missed ones and ticks the groups that are not idle.
func (h *Host) runTicks(ctx context.Context) {
	resumedAt := time.Now()
	meter := schedulingMeter{cpuTime: cores.GetProcessCPUTime()}
	tickAt := h.getNextTickTime(resumedAt)
	for wakeAt := tickAt; wait.Sleep(ctx, time.Until(wakeAt)); {
		now := time.Now()
		h.schedulingDelay.Store(int64(meter.recordWakeup(now.Sub(wakeAt), cores.GetProcessCPUTime())))
		h.registryLatency.Store(int64(h.registry.GetRecentLatency()))
		if now.Sub(wakeAt) > heartbeatInterval {
			resumedAt = now // This process was paused or starved, so missed heartbeats do not indicate a peer failure.
		}
		hasChanged, nextExpiry := h.links.expire(now, resumedAt)
		if hasChanged {
			h.tickGroups()
		}
		if !now.Before(tickAt) {
			tickAt = h.getNextTickTime(now)
			h.tickActiveGroups(now)
			h.sampleLoad()
			for replica := range h.links.peers {
				wait.Wake(h.links.peers[replica].wakeup)
			}
		}
		if wakeAt = tickAt; nextExpiry.Before(wakeAt) {
			wakeAt = nextExpiry
		}
	}
}

// isShortOfCPU reports whether the process waits for CPU time, as when all nodes of a machine start at once. The scheduler
// ranks only the work of one process, so background work that can wait checks this.
func (h *Host) isShortOfCPU() bool {
	const maxSchedulingDelay = 10 * time.Millisecond
	return time.Duration(h.schedulingDelay.Load()) > maxSchedulingDelay
}

// schedulingMeter measures how long the operating system keeps this process from running.
type schedulingMeter struct {
	cpuTime time.Duration // At the last wakeup.
	average time.Duration
}

// recordWakeup returns the moving average. The process's own CPU time is no part of a delay, because that load would follow
// its leaderships to another node. One long pause, which the peers notice by themselves, counts as heartbeatTimeout.
func (m *schedulingMeter) recordWakeup(lateness, cpuTime time.Duration) time.Duration {
	delay := min(max(lateness-(cpuTime-m.cpuTime), 0), heartbeatTimeout)
	m.cpuTime, m.average = cpuTime, m.average+(delay-m.average)/4
	return m.average
}

// getNextTickTime takes the phase from the wall clock and the shard. The replicas of a shard then send and receive
// their heartbeats in one wakeup, and the shards reach etcd at different times. The result is monotonic.
func (h *Host) getNextTickTime(now time.Time) time.Time {
	phase := heartbeatInterval * time.Duration(h.node.Shard) / time.Duration(h.config.Topology.GetShardCount())
	return now.Add(heartbeatInterval - (time.Duration(now.UnixNano())+phase)%heartbeatInterval)
}

// tickGroups follows a change of the reachable replicas.
func (h *Host) tickGroups() {
	h.registry.SuspectMembers()
	for _, g := range *h.groups.Load() {
		g.enqueueEvent(g.tick)
	}
}

func (h *Host) tickActiveGroups(now time.Time) {
	for _, g := range *h.groups.Load() {
		if now.Sub(h.startedAt) >= time.Duration(g.idleDeadline.Load()) {
			g.enqueueEvent(g.tick)
		}
	}
}
