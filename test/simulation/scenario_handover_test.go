package simulation

import (
	"errors"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// handoverScenarios give faults to replicas that keep sending heartbeats.
var handoverScenarios = []scenario{
	{name: "leader-cannot-store-parts", run: runLeaderCannotStoreParts},
	{name: "leader-cannot-read-index", run: runLeaderCannotReadIndex},
	{name: "leader-cannot-sync", run: runLeaderCannotSync},
	{name: "leader-cannot-install-catalog", run: runLeaderCannotInstallCatalog},
	{name: "leader-cannot-merge", run: runLeaderCannotMerge},
	{name: "all-disks-slow", run: runAllDisksSlow},
	{name: "disks-stall-in-turn", run: runDisksStallInTurn},
	{name: "all-disks-full", run: runAllDisksFull},
	{name: "all-indexes-unreadable", run: runAllIndexesUnreadable},
	{name: "two-journals-stalled", run: runTwoJournalsStalled},
	{name: "stalled-leader-and-partitioned-followers", run: runStalledLeaderAndPartitionedFollowers},
	{name: "stalled-leader-and-partitioned-preferred-replica", run: runStalledLeaderAndPartitionedPreferredReplica},
	{name: "stalled-leader-and-followers-without-etcd", run: runStalledLeaderAndFollowersWithoutEtcd},
	{name: "stalled-leader-with-one-link", run: runStalledLeaderWithOneLink},
	{name: "stalled-leader-and-isolated-follower", run: runStalledLeaderAndIsolatedFollower},
	{name: "successor-never-campaigns", run: runSuccessorNeverCampaigns},
	{name: "stalled-leader-and-successor-without-etcd", run: repeatElection(runStalledLeaderAndSuccessorWithoutEtcd)},
	{name: "stalled-candidate-and-candidate-without-etcd", run: repeatElection(runStalledCandidateAndCandidateWithoutEtcd)},
	{name: "two-candidates-without-etcd", run: repeatElection(runTwoCandidatesWithoutEtcd)},
	{name: "preferred-replica-without-etcd", run: runPreferredReplicaWithoutEtcd},
	{name: "candidate-receives-no-votes", run: runCandidateReceivesNoVotes},
	{name: "recovery-over-slow-link", run: runRecoveryOverSlowLink},
	{name: "recovery-on-slow-disk", run: runRecoveryOnSlowDisk},
	{name: "recovery-without-votes", run: runRecoveryWithoutVotes},
}

var errIndexUnreadable = errors.New("input/output error")

// FindBlockWrites implements replication.BlockIndex.
func (n *node) FindBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error) {
	if n.failsIndexReads {
		return nil, errIndexUnreadable
	}
	return n.disk.FindBlockWrites(id)
}

// countEpochs counts the epochs that have started, from any source.
func (s *script) countEpochs() (epochCount int) {
	for occurrence, count := range s.coverage {
		if strings.HasPrefix(occurrence, "source ") {
			epochCount += count
		}
	}
	return epochCount
}

func (s *script) checkEpochCount(maxEpochCount int, run func()) {
	initialCount := s.countEpochs()
	run()
	if epochCount := s.countEpochs() - initialCount; epochCount > maxEpochCount {
		s.fail("%d epochs have started, expected at most %d", epochCount, maxEpochCount)
	}
}

// runInsertsFor starts an insert at the present leader twice a second.
func (s *script) runInsertsFor(duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline; s.runFor(500 * time.Millisecond) {
		for _, n := range s.nodes {
			if n.acceptsWrites() {
				s.clients.leader = n.replica
				s.startAttempt(s.createInsertInto("3"))
			}
		}
	}
}

// runInsertsUntilLeader waits for the transfer to preferred. If another replica wins, it is repeated after 30 s.
func (s *script) runInsertsUntilLeader(preferred *node) {
	for deadline := s.now + 3*time.Minute; s.now < deadline && !preferred.acceptsWrites(); {
		s.runInsertsFor(time.Second)
	}
	s.waitForLeader(preferred)
}

// holdPartWrites keeps n from staging, fetching and merging, as a full disk does.
func (s *script) holdPartWrites(n *node) {
	for _, kind := range []stepKind{stagingStep, fetchStep, mergeStep} {
		s.holdSteps(kind, n)
	}
}

// failPendingMerges reports a failed attempt at each merge that n has to do.
func (n *node) failPendingMerges() {
	for _, merge := range n.machine.Inventory().ListMerges() {
		n.deliver(n.process, func() { n.machine.HandleMergeFailed(merge.Target) })
	}
}

func (s *script) checkDiskError(n *node, expectedText string) {
	if actual := n.machine.GetStatus().DiskError; !strings.Contains(actual, expectedText) {
		s.fail("%s has DiskError %q, expected %q", names[n.replica], actual, expectedText)
	}
}

func runLeaderCannotStoreParts(s *script, r1, r2, r3 *node) {
	s.holdPartWrites(r1)
	s.saveNew("3")
	s.waitForAnyLeader(r2, r3)
	s.checkEpochCount(0, func() { s.runInsertsFor(time.Minute) })
}

// r1 is the preferred leader, and stays in sync.
func runLeaderCannotReadIndex(s *script, r1, r2, r3 *node) {
	r1.failsIndexReads = true
	s.runInsertsFor(time.Second)
	s.waitForAnyLeader(r2, r3)
	s.checkEpochCount(0, func() { s.runInsertsFor(80 * time.Second) })
	s.checkDiskError(r1, errIndexUnreadable.Error())
	r1.failsIndexReads = false
	s.waitFor("the index error ends", func() bool { return r1.machine.GetStatus().DiskError == "" })
	s.runInsertsFor(70 * time.Second)
	s.waitForLeader(r1)
}

func runLeaderCannotSync(s *script, r1, r2, r3 *node) {
	s.holdSteps(journalSyncStep, r1)
	s.saveNew("3")
	s.waitForAnyLeader(r2, r3)
	s.checkDiskError(r1, "does not sync")
}

func runLeaderCannotInstallCatalog(s *script, r1, r2, r3 *node) {
	s.holdSteps(catalogStep, r1)
	r2.executeStatement("ALTER TABLE t DROP PARTITION 1")
	s.waitForAnyLeader(r2, r3)
	s.waitForSync(r2, r3)
}

func runLeaderCannotMerge(s *script, r1, r2, r3 *node) {
	s.holdSteps(mergeStep, r1)
	s.saveNew("3")
	s.saveNew("3")
	s.mergeParts()
	r1.failPendingMerges()
	s.waitForAnyLeader(r2, r3)
}

func runAllDisksSlow(s *script, _, _, _ *node) {
	s.checkEpochCount(0, func() {
		for _, delay := range []time.Duration{3 * time.Second, 6 * time.Second, 15 * time.Second} {
			for _, n := range s.nodes {
				n.syncDelay = delay - time.Duration(n.replica)*time.Second // The leader is the slowest.
			}
			s.runInsertsFor(20 * time.Second)
			s.runFor(time.Minute)
		}
	})
	for _, n := range s.nodes {
		n.syncDelay = 0
	}
}

// Each stall is long enough for a handover. Those end once every disk has stalled.
func runDisksStallInTurn(s *script, _, _, _ *node) {
	s.checkEpochCount(2, func() {
		for round := range 12 {
			syncs := s.holdSteps(journalSyncStep, s.nodes[round%replicaCount])
			s.runInsertsFor(13 * time.Second)
			syncs.release()
		}
	})
}

// Each replica lacks one insert that it cannot fetch.
func runAllDisksFull(s *script, _, _, _ *node) {
	for _, n := range s.nodes {
		s.holdSteps(fetchStep, n)
		staging := s.holdSteps(stagingStep, n)
		s.saveNew("3")
		s.waitForStep(staging)
		staging.stop()
	}
	s.checkEpochCount(0, func() { s.runFor(3 * time.Minute) })
}

// A replica can need to lead before it finds its index unreadable. The preferred one then leads again.
func runAllIndexesUnreadable(s *script, _, _, _ *node) {
	for _, n := range s.nodes {
		n.failsIndexReads = true
	}
	s.checkEpochCount(replicaCount, func() { s.runInsertsFor(3 * time.Minute) })
	for _, n := range s.nodes {
		n.failsIndexReads = false
	}
}

func runTwoJournalsStalled(s *script, r1, r2, _ *node) {
	s.holdSteps(journalSyncStep, r2)
	s.checkStalledLeaderKeepsEpoch(r1)
}

// checkStalledLeaderKeepsEpoch stalls the journal of leader. No election or commit can succeed, but it can confirm reads.
func (s *script) checkStalledLeaderKeepsEpoch(leader *node) {
	s.holdSteps(journalSyncStep, leader)
	s.runInsertsFor(time.Second)
	if s.runFor(time.Minute); !leader.machine.GetStatus().IsLeader {
		s.fail("%s has ended its epoch, although no other can start", names[leader.replica])
	}
}

// checkStalledLeaderStays stalls the journal of leader, which must keep its epoch and save inserts on the followers.
func (s *script) checkStalledLeaderStays(leader *node) {
	s.holdSteps(journalSyncStep, leader)
	if s.runInsertsFor(45 * time.Second); !leader.acceptsWrites() {
		s.fail("%s has ended its epoch, although no other can start", names[leader.replica])
	}
	s.saveNew("3")
}

// The link is cut in one direction. The handover follows its repair.
func runStalledLeaderAndPartitionedFollowers(s *script, r1, r2, r3 *node) {
	s.isCut[r2.replica][r3.replica] = true
	s.checkStalledLeaderStays(r1)
	s.connectAll()
	s.waitForAnyLeader(r2, r3)
}

// The preferred replica r1 is in sync, but cannot get the promise of r3.
func runStalledLeaderAndPartitionedPreferredReplica(s *script, r1, r2, r3 *node) {
	s.isolate(r1)
	s.elect(r2, r3)
	s.connect(r1, r2)
	s.waitForSync(r1, r2, r3)
	s.checkStalledLeaderStays(r2)
}

func runStalledLeaderAndFollowersWithoutEtcd(s *script, r1, r2, r3 *node) {
	s.registry.downUntil[r2.replica], s.registry.downUntil[r3.replica] = s.now+time.Hour, s.now+time.Hour
	s.checkStalledLeaderStays(r1)
	s.registry.downUntil[r3.replica] = 0
	s.waitForLeader(r3)
	s.registry.downUntil[r2.replica] = 0
}

// r1 can commit nothing, and has no report of r3.
func runStalledLeaderWithOneLink(s *script, r1, r2, r3 *node) {
	s.holdSteps(journalSyncStep, r1)
	s.setLink(r1, r3, true)
	s.runInsertsFor(time.Second)
	s.waitForAnyLeader(r2, r3)
	s.checkEpochCount(0, func() { s.runInsertsFor(time.Minute) })
	s.saveNew("3")
}

func runStalledLeaderAndIsolatedFollower(s *script, r1, _, r3 *node) {
	s.isolate(r3)
	s.checkStalledLeaderKeepsEpoch(r1)
}

func runSuccessorNeverCampaigns(s *script, r1, r2, r3 *node) {
	s.holdPartWrites(r1)
	s.saveNew("3")
	campaigns := s.holdMatching(func(next step) bool {
		return next.kind == messageStep && next.message.PreVote != nil && (next.message.From == r2.replica || next.message.From == r3.replica)
	})
	s.checkEpochCount(2, func() { s.runFor(time.Minute) })
	campaigns.stop()
}

// checkElectionWithoutEtcd waits until former ends its epoch, and then disconnects the nodes in disconnected from etcd.
// healthy must lead after about one failed campaign of each other replica.
func (s *script) checkElectionWithoutEtcd(former, healthy *node, disconnected ...*node) {
	s.waitFor("the epoch ends", func() bool { return !former.machine.GetStatus().IsLeader })
	const timeout = 9 * time.Second
	for _, n := range disconnected {
		s.registry.downUntil[n.replica] = s.now + timeout
	}
	if s.runFor(timeout); !healthy.acceptsWrites() {
		s.fail("%s is starved: it accepts no writes after %s", names[healthy.replica], timeout)
	}
}

// repeatElection repeats run, each time with r1 as the leader, because a starved replica can win one election by chance.
func repeatElection(run func(s *script, r1, r2, r3 *node)) func(s *script, r1, r2, r3 *node) {
	return func(s *script, r1, r2, r3 *node) {
		for range 8 {
			run(s, r1, r2, r3)
			for len(s.holds) > 0 {
				s.holds[0].release()
			}
			s.runFor(70 * time.Second) // The impairment of r1 expires, and then the delay of the transfer to it.
			s.runInsertsUntilLeader(r1)
			s.waitForSync(r1, r2, r3)
		}
	}
}

// r3 has the worst rank, and only it can win.
func runStalledLeaderAndSuccessorWithoutEtcd(s *script, r1, r2, r3 *node) {
	s.holdSteps(journalSyncStep, r1)
	s.saveNew("3")
	s.checkElectionWithoutEtcd(r1, r3, r2)
}

func runStalledCandidateAndCandidateWithoutEtcd(s *script, r1, r2, r3 *node) {
	s.holdSteps(journalSyncStep, r1)
	s.forceCampaign(r1)
	s.checkElectionWithoutEtcd(r1, r3, r2)
}

func runTwoCandidatesWithoutEtcd(s *script, r1, r2, r3 *node) {
	s.forceCampaign(r1)
	s.checkElectionWithoutEtcd(r1, r3, r1, r2)
}

// Only r2 can win. r1 campaigns because it receives from r3, but can send only to r2, whose votes are lost.
func runCandidateReceivesNoVotes(s *script, r1, r2, r3 *node) {
	faults := stallCombination{leader: r3.replica, stalled: r1.replica, withoutEtcd: manifest.ReplicaSet(0).With(r3.replica)}
	faults.isCut[r1.replica][r3.replica], faults.isCut[r2.replica][r1.replica] = true, true
	faults.runFaults(s, r1, r2, r3)
	preVotes := s.holdMessages(r1, r2, func(message replication.Message) bool { return message.PreVote != nil })
	if s.runFor(electionTime); len(preVotes.queued) > 0 {
		s.fail("r1 has sent %d pre-votes to r2, expected 0", len(preVotes.queued))
	}
}

func runPreferredReplicaWithoutEtcd(s *script, r1, r2, r3 *node) {
	s.registry.downUntil[r1.replica] = s.now + time.Hour
	s.waitForAnyLeader(r2, r3)
	s.checkEpochCount(0, func() { s.runInsertsFor(time.Minute) })
	s.registry.downUntil[r1.replica] = 0
	s.runInsertsUntilLeader(r1)
}

func (s *script) checkRejoin(recovering *node) {
	s.saveNew("3")
	s.checkEpochCount(2, func() {
		s.restartWithDisk(recovering, newDisk())
		s.runFor(time.Minute)
	})
	if state := recovering.machine.GetStatus().State; state != replication.Verified {
		s.fail("%s is %s after a minute", names[recovering.replica], state)
	}
}

func runRecoveryOverSlowLink(s *script, _, _, r3 *node) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond, 0} {
		r3.messageDelay = delay
		s.checkRejoin(r3)
	}
}

func runRecoveryOnSlowDisk(s *script, _, _, r3 *node) {
	r3.syncDelay = 10 * time.Second
	s.checkRejoin(r3)
	r3.syncDelay = 0
}

// r3 answers appends, but its votes are lost, so no epoch can admit it.
func runRecoveryWithoutVotes(s *script, _, _, r3 *node) {
	votes := s.holdMatching(func(next step) bool {
		return next.kind == messageStep && next.message.From == r3.replica && next.message.Report == nil
	})
	s.saveNew("3")
	s.restartWithDisk(r3, newDisk())
	s.checkEpochCount(8, func() { s.runFor(2 * time.Minute) })
	votes.stop()
	s.runFor(time.Minute)
}
