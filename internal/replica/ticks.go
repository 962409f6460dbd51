package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// runTicks is the only frequent timer of an idle node, because a wakeup costs far more than the work that it
// does (journal/idle-cost.md). It sends the heartbeats, detects missed ones and ticks the groups that are not idle.
func (h *Host) runTicks(ctx context.Context) {
	resumedAt := time.Now()
	tickAt := h.getNextTickTime(resumedAt)
	for wakeAt := tickAt; wait.Sleep(ctx, time.Until(wakeAt)); {
		now := time.Now()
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
			for replica := range h.links.peers {
				wait.Wake(h.links.peers[replica].wakeup)
			}
		}
		if wakeAt = tickAt; nextExpiry.Before(wakeAt) {
			wakeAt = nextExpiry
		}
	}
}

// getNextTickTime takes the phase from the wall clock and the shard. The replicas of a shard then send and receive
// their heartbeats in one wakeup, and the shards reach etcd at different times. The result is monotonic.
func (h *Host) getNextTickTime(now time.Time) time.Time {
	phase := heartbeatInterval * time.Duration(h.node.Shard) / time.Duration(len(h.config.Topology.Shards))
	return now.Add(heartbeatInterval - (time.Duration(now.UnixNano())+phase)%heartbeatInterval)
}

func (h *Host) tickGroups() {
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
