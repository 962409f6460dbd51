package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var scenarioSeedCount = flag.Uint64("scenario-seeds", 3, "number of seeds with which each scenario runs")

const (
	// scriptTimeout bounds the wait for a state that the next step of a script needs.
	scriptTimeout = 30 * time.Second
	// deliveryTime exceeds a few round trips and syncs, and is below every timeout.
	deliveryTime = 60 * time.Millisecond
	// electionTime suffices for an election, if one is possible.
	electionTime = 6 * time.Second
)

// scenario is a directed schedule. It starts with r1 as the leader of an empty table and all replicas in sync, and
// ends like a random schedule: the faults stop, and the group must converge. The seed chooses only latencies and IDs.
type scenario struct {
	name string
	// adjustLimits, if not nil, changes limits under which the group neither checkpoints nor merges by itself.
	adjustLimits func(*replication.Limits)
	// isUnstarted keeps the catalog from recording the start of the group.
	isUnstarted bool
	// hasVoters makes the nodes the voters of the catalog, and lets the operator use --abandon-ddl.
	hasVoters  bool
	hasDeletes bool // The script deletes single rows.
	// destroysRows says that no copy of some saved row is left. Otherwise the group must end with them all.
	destroysRows bool
	// holdsInserts says that salvage can hold an insert, which the operator then replays or discards.
	holdsInserts bool
	// shardCount, if not 0, adds shards whose replicas the script does not name.
	shardCount int
	run        func(s *script, r1, r2, r3 *node)
}

var scenarios = slices.Concat(electionScenarios, evidenceScenarios, insertScenarios, cleanupScenarios, dropScenarios, trimScenarios,
	ddlScenarios, salvageScenarios, voidScenarios, rebuildScenarios, progressScenarios, handoverScenarios, slowScenarios, mergeScenarios, throttleScenarios,
	forcedScenarios, unprovenScenarios, foreignRegistryScenarios, partialCheckpointScenarios, queueScenarios, streamScenarios, growthScenarios, partialBatchScenarios, backupScenarios,
	replacementScenarios, isolationScenarios, deleteScenarios, earlyCommitScenarios, allowanceScenarios)

// script holds the operations of a scenario.
type script struct{ *group }

func TestScenarios(t *testing.T) {
	for _, current := range scenarios {
		t.Run(current.name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
				w := newWorld(seed, current.getProfile())
				if failure := catchViolation(func() { current.runIn(w) }); failure != "" {
					t.Errorf("violation with -first-seed %d: %s", seed, failure)
				}
			}
		})
	}
}

func (c scenario) getProfile() profile {
	faults := profile{isScripted: true, loseRows: c.destroysRows, hasVoters: c.hasVoters, manyDisks: c.hasVoters, hasDeletes: c.hasDeletes}
	if c.shardCount != 0 {
		faults.shardCounts = []int{c.shardCount}
	}
	return faults
}

func (c scenario) runIn(w *world) {
	w.hasFaults, w.isManual, w.lossRate, w.slowRate, w.mergeDelay = false, false, 0, 0, time.Millisecond
	w.limits, w.allowsSalvageCommand = replication.DefaultLimits, c.holdsInserts
	w.limits.MergePolicy = mergeplan.Policy{AgeScale: 1000 * time.Hour}
	if c.adjustLimits != nil {
		c.adjustLimits(&w.limits)
	}
	s := &script{w.groups[0]}
	for _, g := range w.groups {
		g.startNodes()
	}
	if c.isUnstarted {
		s.holdMatching(func(next step) bool { return next.kind == requestStep && next.request.Read != nil })
	} else {
		s.waitForLeader(s.nodes[0])
	}
	s.waitForSync(s.nodes[:]...)
	c.run(s, s.nodes[0], s.nodes[1], s.nodes[2])
	for len(w.holds) > 0 {
		w.holds[0].release()
	}
	w.stopFaults()
	w.converge()
}

// waitFor runs the world until isReached returns true.
func (s *script) waitFor(description string, isReached func() bool) {
	for deadline := s.now + scriptTimeout; !isReached(); s.runFor(time.Millisecond) {
		if s.now > deadline {
			s.fail("the script timed out while waiting until %s", description)
		}
	}
	s.log("script: %s", description)
}

// waitForLeader waits until n accepts writes, and directs the clients to it.
func (s *script) waitForLeader(n *node) {
	s.waitFor(names[n.replica]+" accepts writes", n.acceptsWrites)
	s.clients.leader = n.replica
}

func (n *node) acceptsWrites() bool {
	if n.process == nil {
		return false
	}
	status := n.machine.GetStatus()
	return status.IsLeader && status.Reason == ""
}

// waitForSync waits until the nodes have logged every statement, and hold the same rows.
func (s *script) waitForSync(nodes ...*node) {
	s.waitFor("the replicas are in sync", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			state, status := n.machine.Manifest(), n.machine.GetStatus()
			return !status.IsInSync || state.Index() != nodes[0].machine.GetStatus().LastIndex ||
				len(n.machine.Inventory().ListGaps()) > 0 || state.Version != s.catalog.committed.version
		})
	})
	s.runFor(deliveryTime)
}

func (s *script) waitForStep(h *hold) {
	s.waitFor("a step is held", func() bool { return len(h.queued) > 0 })
}

func (s *script) holdMatching(matches func(step) bool) *hold {
	h := &hold{world: s.world, matches: matches}
	s.holds = append(s.holds, h)
	return h
}

func (s *script) holdSteps(kind stepKind, n *node) *hold {
	return s.holdMatching(func(next step) bool { return next.kind == kind && next.replica == n.replica })
}

// holdMessages holds the messages from source to target that matches selects, or all of them if it is nil.
func (s *script) holdMessages(source, target *node, matches func(replication.Message) bool) *hold {
	return s.holdMatching(func(next step) bool {
		return next.kind == messageStep && next.replica == target.replica && next.message.From == source.replica &&
			(matches == nil || matches(next.message))
	})
}

// holdPublication holds the transaction with which candidate would start its epoch.
func (s *script) holdPublication(candidate *node) *hold {
	return s.holdMatching(func(next step) bool {
		return next.kind == transactionStep && next.replica == candidate.replica && isPublication(next.transaction)
	})
}

func (s *script) holdCommits() *hold {
	return s.holdMatching(func(next step) bool { return next.kind == requestStep && next.request.Commit != nil })
}

// holdCampaigns makes follower forget its leader and stops its timers, so that it votes but does not campaign.
func (s *script) holdCampaigns(follower *node) *hold {
	timers := s.holdSteps(tickStep, follower)
	s.runFor(10 * time.Millisecond) // A message in flight would name the leader again.
	for replica := range replicaCount {
		// A Resign has the effect of the leader timeout. It changes only the hint.
		follower.deliver(follower.process, func() {
			follower.machine.Receive(replication.Message{From: replica, Resign: &replication.Resign{Successor: -1}})
		})
	}
	return timers
}

// elect waits until candidate leads with the vote of voter.
func (s *script) elect(candidate, voter *node) {
	campaigns := s.holdCampaigns(voter)
	s.waitForLeader(candidate)
	campaigns.release()
}

// forceCampaign makes leader find its claim missing, so that it campaigns again.
func (s *script) forceCampaign(leader *node) {
	s.wipeRegistry(registry.ClaimKey)
	leader.submit(&replication.Request{Verify: true}, ignoreReply)
}

func (s *script) setLink(first, second *node, isCut bool) {
	s.isCut[first.replica][second.replica], s.isCut[second.replica][first.replica] = isCut, isCut
}

func (s *script) connect(first, second *node) { s.setLink(first, second, false) }

// isolate cuts all links of n, and restores the link between the others.
func (s *script) isolate(n *node) {
	s.connectAll()
	for _, other := range s.nodes {
		s.setLink(n, other, other != n)
	}
}

func (s *script) connectAll() { s.isCut = [replicaCount][replicaCount]bool{} }

// stopWithDisk stops n and gives it another disk, whatever is lost by that.
func (s *script) stopWithDisk(n *node, replacement *disk) {
	n.crash()
	n.setDisk(replacement)
}

func (s *script) restartWithDisk(n *node, replacement *disk) {
	s.stopWithDisk(n, replacement)
	n.start()
}

// losePower stops n. Its unsynced renames and removals persist, and its unsynced journal writes do not.
func (s *script) losePower(n *node) {
	n.disk.syncDirectory()
	n.disk.unsyncedWrites = nil
	n.crash()
}

// loseFiles destroys the part files and staged files of n, and restarts it.
func (s *script) loseFiles(n *node) {
	damaged := n.disk.copyDurable()
	clear(damaged.files)
	clear(damaged.durableFiles)
	s.restartWithDisk(n, damaged)
}

// assumeLost restores the group at candidate without lost.
func (s *script) assumeLost(candidate, voter, lost *node) {
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(lost.replica)}, candidate)
	s.elect(candidate, voter)
	s.setCommand(nil, candidate)
}

// setCommand makes command pending at nodes, until it is replaced.
func (s *script) setCommand(command *replication.RestoreCommand, nodes ...*node) {
	if command != nil {
		s.oracle.observeCommand(command)
	}
	for _, n := range nodes {
		n.deliver(n.process, func() { n.machine.SetRestoreCommand(command) })
	}
}

// call returns the leader's reply to request.
func (s *script) call(request *replication.Request) replication.Reply {
	var received *replication.Reply
	s.nodes[s.clients.leader].submit(request, func(reply replication.Reply) { received = &reply })
	s.waitFor("the leader replies", func() bool { return received != nil })
	return *received
}

// voidMissing gives up the parts that no reachable replica holds.
func (s *script) voidMissing() {
	voidCount := s.coverage["void"]
	s.waitFor("the missing parts are voided", func() bool {
		s.nodes[s.clients.leader].commandRestore(replication.RestoreCommand{VoidMissing: true, Choice: keepUnproven})
		s.runFor(commandLifetime + 2*restorePollInterval)
		return s.coverage["void"] > voidCount
	})
	s.runFor(deliveryTime)
}

func (s *script) mergeParts() {
	s.waitFor("a merge is logged", func() bool { return s.call(&replication.Request{Optimize: new("")}).HasEffect })
}

// waitForMerges waits until nodes have executed the logged merges.
func (s *script) waitForMerges(nodes ...*node) {
	s.waitForSync(nodes...)
	s.waitFor("the merges are done", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.machine.Inventory().HasMerges() })
	})
	s.runFor(deliveryTime)
	for _, n := range nodes {
		n.disk.syncDirectory()
	}
}

// checkNoLeader fails if a replica leads after the time that an election takes.
func (s *script) checkNoLeader() {
	s.runFor(electionTime)
	for _, n := range s.nodes {
		if n.process != nil && n.machine.GetStatus().IsLeader {
			s.fail("%s leads, but the group must wait", names[n.replica])
		}
	}
}

// execute adds a statement to the catalog, and waits until it is complete.
func (s *script) execute(text string) {
	leader := s.nodes[s.clients.leader]
	leader.executeStatement(text)
	s.waitFor(text, func() bool { return s.oracle.completedVersion == s.catalog.committed.version })
}

// startAttempt starts one attempt of i, and returns a function that waits for its end.
func (s *script) startAttempt(i *insert) (wait func() (isSaved bool)) {
	return s.startAttemptAt(s.catalog.committed.version, i)
}

func (s *script) startAttemptAt(tableVersion uint64, i *insert) (wait func() (isSaved bool)) {
	var result *bool
	s.startInserts([]*insert{i}, tableVersion, 0, func(reply replication.Reply) { result = new(reply.Outcome == replication.Done) })
	return func() bool {
		s.waitFor("the attempt ends", func() bool { return result != nil })
		return *result
	}
}

// save retries i until it is saved.
func (s *script) save(i *insert) *insert {
	s.waitFor("an insert is saved", func() bool { return s.startAttempt(i)() })
	return i
}

func (s *script) saveNew(partitionIDs ...string) *insert {
	return s.save(s.createInsertInto(partitionIDs...))
}

// saveExpired saves rows whose TTL has passed.
func (s *script) saveExpired(partition string) *insert {
	expired := s.createInsertInto(partition)
	expired.expiresAt = 0
	return s.save(expired)
}

// journalAtLeaderOnly starts an insert whose entry reaches the registry and the leader's journal. It isolates the
// leader, and returns the held messages to the others, by replica.
func (s *script) journalAtLeaderOnly(i *insert) (appends [replicaCount]*hold) {
	leader := s.nodes[s.clients.leader]
	for _, n := range s.nodes {
		appends[n.replica] = s.holdMessages(leader, n, nil)
	}
	lastIndex := leader.machine.GetStatus().LastIndex
	s.startAttempt(i)
	s.waitFor("the leader journals the insert", func() bool { return leader.machine.GetStatus().LastIndex > lastIndex })
	s.runFor(deliveryTime)
	s.isolate(leader)
	for _, h := range appends {
		h.stop()
	}
	return appends
}

// checkCopies fails unless the leader has expectedCount copies of the rows of i in partition. It is for rows that the
// oracle allows to be present or absent.
func (s *script) checkCopies(i *insert, partition string, expectedCount int) {
	leader, count := s.nodes[s.clients.leader], 0
	contents, _ := leader.readFiles(leader.listAttachedFiles(leader.machine.Manifest().Index()))
	for _, served := range slices.Concat(contents...) {
		if served.key.number == i.number && served.partition == partition {
			count++
		}
	}
	if count != expectedCount {
		s.fail("the leader has %d copies of block %d in partition %s, expected %d", count, i.number, partition, expectedCount)
	}
}
