package simulation

import (
	"iter"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/placement"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const placementRetryDelay = 200 * time.Millisecond

// placementTasks is the state of the audits, repairs, releases and resolutions of a process.
type placementTasks struct {
	placementLeader                     *placement.Leader
	isPlacing, isReleasing, isResolving bool
}

func (n *node) createPlacementLeader(epoch manifest.Epoch) *placement.Leader {
	return &placement.Leader{Shard: n.shard, Shards: n.machine.Manifest().Placement.Shards, Epoch: epoch}
}

// startProcedure runs a procedure of leader as a coroutine, which is suspended during its calls. It ends with the process.
func (n *node) startProcedure(name string, leader *placement.Leader, procedure func() error, finish func(error)) {
	var replies []replication.Reply
	var err error
	next, stop := iter.Pull(func(yield func([]replication.Call) bool) {
		leader.Submit = func(calls []replication.Call) []replication.Reply {
			if yield(calls) {
				return replies
			}
			return slices.Repeat([]replication.Reply{{Outcome: replication.Refused}}, len(calls))
		}
		err = procedure()
	})
	n.stopProcedures = append(n.stopProcedures, stop)
	p := n.process
	var resume func()
	resume = func() {
		calls, isRunning := next()
		if isRunning {
			n.callShards(calls, func(received []replication.Reply) {
				replies = received
				n.deliver(p, resume)
			})
			return
		}
		n.log("%s ends its %s in epoch %s: error %v", names[n.replica], name, leader.Epoch, err)
		if err == nil {
			n.recordCoverage(name)
		}
		finish(err)
	}
	resume()
}

func (n *node) startPlacementTask(p *process) {
	task, epoch := p.machine.GetPlacementTask()
	if task == replication.NoPlacementTask || p.isPlacing {
		return
	}
	if l := p.placementLeader; l == nil || l.Epoch != epoch || l.Shards != p.machine.Manifest().Placement.Shards {
		p.placementLeader = n.createPlacementLeader(epoch)
	}
	name, procedure := "audit", p.placementLeader.Audit
	if task == replication.RepairTask {
		name, procedure = "repair", p.placementLeader.Repair
	}
	p.isPlacing = true
	n.startProcedure(name, p.placementLeader, procedure, func(err error) {
		n.enqueueEvent(p, getRetryDelay(err == nil), func() { p.isPlacing = false })
	})
}

func getRetryDelay(isDone bool) time.Duration {
	if isDone {
		return 0
	}
	return placementRetryDelay
}

// releaseAssignments starts a release at the leader, and sweeps the index of any replica.
func (g *group) releaseAssignments() {
	leader, swept := g.nodes[g.clients.leader], pick(g.random, g.nodes[:]...)
	leader.deliver(leader.process, func() { leader.startRelease(byte(g.random.IntN(firstByteCount))) })
	swept.deliver(swept.process, swept.sweepBlockIndex)
}

func (n *node) startRelease(firstByte byte) {
	p := n.process
	task, epoch := p.machine.GetPlacementTask()
	leader := n.createPlacementLeader(epoch)
	if task != replication.NoPlacementTask || epoch == 0 || leader.Shards.Count <= 1 || p.isReleasing {
		return
	}
	p.isReleasing = true
	n.startProcedure("release", leader, func() error { return leader.Release(firstByte) }, func(error) { p.isReleasing = false })
}

// resolver offers the pending inserts of a leader to their owners, and removes those that an owner has answered for.
type resolver struct {
	*node
	epoch      manifest.Epoch
	contents   map[string][]insertRecord
	unresolved map[inventory.File]*replay.File
}

func (n *node) startResolver(p *process) {
	if p.isResolving || !p.machine.HasPendingWork() {
		return
	}
	p.isResolving = true
	r := &resolver{node: n, contents: map[string][]insertRecord{}}
	_, r.epoch = p.machine.GetPlacementTask()
	n.postStep(resolutionStep, p, n.getLatency(), r.startRound)
}

func (r *resolver) startRound() {
	work, round := r.machine.GetPendingWork(), r.createReplayer(r.contents)
	contents, isWhole := r.readFiles(work.Files)
	if work.Epoch != r.epoch || !isWhole || len(work.Files) == 0 {
		r.enqueueEvent(r.process, getRetryDelay(isWhole), func() { r.isResolving = false })
		return
	}
	known := r.unresolved
	r.unresolved = map[inventory.File]*replay.File{}
	for index, name := range work.Files {
		file := known[name]
		if file == nil {
			file = round.readInserts(namedFile{name.FileName(), contents[index]})
			r.contents[file.Name] = contents[index]
		}
		r.unresolved[name], round.files = file, append(round.files, file)
	}
	skippedHome := 0
	if r.hasFaults && r.chance(0.3) {
		skippedHome = pick(r.random, r.groups...).shard
	}
	isSelected := func(block manifest.Block) bool { return round.shards.GetHome(block.RoutingID) != skippedHome }
	r.offerBatches(&round, work, replay.PlanSelectedBatches(round.files, isSelected))
}

func (r *resolver) offerBatches(round *replayer, work replication.PendingWork, batches []replay.Batch) {
	if len(batches) == 0 {
		r.removeResolved(round, work)
		return
	}
	proposedOwner := r.group
	if r.hasFaults && r.chance(0.3) {
		proposedOwner = pick(r.random, r.groups[:round.shards.Count]...)
	}
	round.replayBatch(batches[0], proposedOwner, func(bool) { r.offerBatches(round, work, batches[1:]) })
}

func (r *resolver) removeResolved(round *replayer, work replication.PendingWork) {
	isDone := true
	for _, file := range round.files {
		file.Inserts = slices.DeleteFunc(file.Inserts, func(insert replay.Insert) bool { return round.isAnswered[insert.Block] })
		isDone = isDone && len(file.Inserts) == 0
	}
	startNextRound := func(reply replication.Reply) {
		r.postStep(resolutionStep, round.owner, getRetryDelay(isDone && reply.Outcome == replication.Done), r.startRound)
	}
	if request := work.PlanRemoval(func(file inventory.File) bool { return len(r.unresolved[file].Inserts) == 0 }); request != nil {
		r.recordCoverage("resolution")
		r.submit(request, startNextRound)
	} else {
		startNextRound(replication.Reply{})
	}
}

// findPlacementWork describes what the shard has yet to do before a query can flush it.
func (g *group) findPlacementWork() string {
	if !g.oracle.isSettled {
		return "an audit or a repair does not end"
	}
	if slices.ContainsFunc(g.nodes[:], func(n *node) bool { return n.process != nil && (n.isReleasing || n.isResolving || n.isPlacing) }) {
		return "a release or a resolution does not end"
	}
	for s := range g.oracle.final.model.iterateShares {
		if s.isPending && !g.oracle.final.model.isDetached(s) {
			return s.String() + " stays pending"
		}
	}
	return ""
}
