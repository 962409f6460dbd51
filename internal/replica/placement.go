package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/placement"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const placementRetryDelay = 100 * time.Millisecond

// placementRun is the state of a leader's audit or repair across its attempts.
type placementRun struct {
	leader      *placement.Leader
	isRunning   bool
	lastError   error
	isReleasing bool
}

// createPlacementLeader runs under the mutex.
func (g *group) createPlacementLeader(epoch manifest.Epoch) *placement.Leader {
	return &placement.Leader{
		Shard: g.id.Shard, Shards: g.machine.Manifest().Placement.Shards, Epoch: epoch,
		Submit: func(calls []replication.Call) []replication.Reply {
			return g.host.config.Shards.CallAll(g.tasks.ctx, g.id.Table, calls)
		},
	}
}

// startPlacementTask begins one attempt at the audit or repair that the group needs. It runs under the mutex.
func (g *group) startPlacementTask() {
	run := &g.placement
	task, epoch := g.machine.GetPlacementTask()
	if task == replication.NoPlacementTask {
		run.lastError = nil
	}
	if task == replication.NoPlacementTask || run.isRunning {
		return
	}
	if run.leader == nil || run.leader.Epoch != epoch || run.leader.Shards != g.machine.Manifest().Placement.Shards {
		run.leader = g.createPlacementLeader(epoch)
	}
	attempt := run.leader.Audit
	if task == replication.RepairTask {
		attempt = run.leader.Repair
	}
	run.isRunning = true
	g.tasks.start(func(ctx context.Context) {
		err := attempt()
		if err != nil {
			wait.Sleep(ctx, placementRetryDelay)
		}
		g.enqueueEvent(func() { run.isRunning, run.lastError = false, err })
	})
}

// startRelease frees, on the leader, the unused routing IDs that begin with firstByte. It waits for other shards, so it
// must not delay the TTL. After a failure the IDs stay until the next pass.
func (g *group) startRelease(firstByte byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	task, epoch := g.machine.GetPlacementTask()
	leader := g.createPlacementLeader(epoch)
	if task != replication.NoPlacementTask || epoch == 0 || leader.Shards.Count <= 1 || g.placement.isReleasing {
		return
	}
	g.placement.isReleasing = true
	g.tasks.start(func(context.Context) {
		if err := leader.Release(firstByte); err != nil {
			g.logger.Debug("unused block IDs were not released", "error", err)
		}
		g.runLocked(func() { g.placement.isReleasing = false })
	})
}
