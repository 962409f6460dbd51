package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// isolationTime exceeds the time after which a replica counts as isolated.
const isolationTime = replication.IsolationTimeout + time.Second

// isolationScenarios have verified replicas that have heard neither a peer nor the registry for some time.
var isolationScenarios = []scenario{
	{name: "isolated-replica-and-memory-image", run: func(s *script, r1, r2, r3 *node) {
		s.isolate(r3)
		runRevertBesideLaggingReplica(s, r1, r2, r3)
	}},
	{name: "link-to-follower-and-memory-image", run: func(s *script, r1, r2, r3 *node) {
		s.setLink(r1, r3, true)
		runRevertBesideLaggingReplica(s, r1, r2, r3)
	}},
	{name: "frozen-follower-and-wipe", run: withReplacedFollower(func(*node, time.Duration) {})},
	{name: "stopped-clocks-and-wipe", run: withReplacedFollower(func(frozen *node, duration time.Duration) {
		frozen.stoppedClockDuration, frozen.clockOffset = duration, -duration
	})},
	{name: "stepped-clock-and-wipe", run: withReplacedFollower(func(frozen *node, duration time.Duration) { frozen.stoppedClockDuration = duration })},
	{name: "frozen-leader-and-snapshot-restore", run: runFrozenLeaderAndSnapshotRestore},
	{name: "outage-of-network-with-one-replica-down", run: runOutageOfNetworkWithOneReplicaDown},
	{name: "outage-of-network-and-wipe", run: func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		s.disconnectFor(isolationTime, r1, r2, r3)
		s.wipeEtcd()
		s.waitForAnyLeader(r1, r2, r3)
	}},
	{name: "outage-of-etcd-and-wipe-with-one-replica-down", run: runOutageOfEtcdAndWipeWithOneReplicaDown},
	{name: "one-isolated-replica-and-wipe", run: func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		r1.crash()
		s.disconnectFor(isolationTime, r3)
		s.wipeEtcd()
		s.waitForAnyLeader(r2, r3)
	}},
	{name: "pause-during-outage-of-etcd-and-wipe", run: runPauseDuringOutageOfEtcdAndWipe},
	{name: "pair-frozen-in-outage-of-etcd-and-wipe", run: runPairFrozenInOutageOfEtcdAndWipe},
	{name: "successive-pauses-after-wipe", run: runSuccessivePausesAfterWipe},
	{name: "separate-isolations-and-wipe", run: runSeparateIsolationsAndWipe},
}

// disconnectFor cuts the links of nodes to their peers and to the registry, and returns when it has restored them.
func (s *script) disconnectFor(duration time.Duration, nodes ...*node) {
	for _, n := range nodes {
		s.registry.downUntil[n.replica] = s.now + duration
		for _, other := range s.nodes {
			s.setLink(n, other, other != n)
		}
	}
	s.runFor(duration)
	s.connectAll()
}

// r3 keeps running, but reaches neither the leader nor etcd from before the image until after the revert. Only r1 has the insert.
func runRevertBesideLaggingReplica(s *script, r1, r2, r3 *node) {
	diskBackup, etcdBackup := r2.disk.copyAsOld(), s.backUpEtcd()
	s.registry.downUntil[r3.replica] = s.now + time.Hour
	s.saveNew("3")
	s.runFor(2 * isolationTime)
	r1.crash()
	s.restartWithDisk(r2, diskBackup)
	s.revertEtcdMemory(etcdBackup)
	s.connectAll()
	s.registry.downUntil[r3.replica] = 0
	s.checkNoLeader()
}

// runReplacement freezes the process of frozen while a second one, on a copy of its disk, saves an insert with holder. Both of
// those then stop. The third replica is disconnected throughout. The result resumes the frozen process, without its timers.
func runReplacement(s *script, frozen, holder, disconnected *node) (resume func()) {
	s.isolate(disconnected)
	s.registry.downUntil[disconnected.replica] = s.now + time.Hour
	frozenProcess, frozenDisk := frozen.process, frozen.disk
	frozen.process, frozen.disk = nil, frozenDisk.copyDurable()
	s.runFor(time.Second)
	frozen.start()
	s.saveAtAnyLeader(scriptTimeout)
	s.runFor(isolationTime)
	frozen.crash()
	holder.crash()
	return func() {
		frozenDisk.state = oldDisk
		frozen.setDisk(frozenDisk)
		frozen.process, s.registry.downUntil[disconnected.replica] = frozenProcess, 0
		s.connectAll()
	}
}

// setClocks is called when the frozen process resumes.
func withReplacedFollower(setClocks func(frozen *node, duration time.Duration)) func(s *script, r1, r2, r3 *node) {
	return func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		s.waitForSync(r1, r2, r3)
		var buffered replication.Message
		appends := s.holdMessages(r1, r2, func(message replication.Message) bool { buffered = message; return true })
		s.waitForStep(appends)
		appends.stop()
		frozenAt := s.now
		resume := runReplacement(s, r2, r1, r3)
		s.wipeEtcd()
		resume()
		setClocks(r2, s.now-frozenAt)
		r2.deliver(r2.process, func() { r2.machine.Receive(buffered) })
		r2.scheduleTick(r2.process)
		s.checkNoLeader()
		r2.crash() // It exits when r1 reports its successor.
		r2.stoppedClockDuration, r2.clockOffset = 0, 0
	}
}

// The guard of the frozen leader holds again, and it finds an insert and a follower before its first tick.
func runFrozenLeaderAndSnapshotRestore(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.runFor(isolationTime)
	backup := s.backUpEtcd()
	resume := runReplacement(s, r1, r2, r3)
	s.restoreEtcd(backup, false)
	resume()
	r1.deliver(r1.process, func() {})
	if r1.machine.GetStatus().IsLeader {
		s.fail("r1 leads, but the group must wait")
	}
	r1.scheduleTick(r1.process)
	s.checkNoLeader()
	r1.crash()
}

// etcd elects another leader, and each replica is isolated.
func runOutageOfNetworkWithOneReplicaDown(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	r1.crash()
	s.disconnectFor(isolationTime, r2, r3)
	s.etcd.raftTerm++
	s.etcd.firstProvenTerm = s.etcd.raftTerm + 1
	s.waitForAnyLeader(r2, r3)
}

func runOutageOfEtcdAndWipeWithOneReplicaDown(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.registry.downUntil = [replicaCount]time.Duration{s.now + time.Hour, s.now + time.Hour, s.now + time.Hour}
	s.runFor(isolationTime)
	r1.crash()
	s.runFor(time.Minute)
	s.wipeEtcd()
	s.registry.downUntil = [replicaCount]time.Duration{}
	s.waitForAnyLeader(r2, r3)
}

// The pause of r2 also leaves r3 without any contact.
func runPauseDuringOutageOfEtcdAndWipe(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	r1.crash()
	s.waitForAnyLeader(r2, r3)
	s.registry.downUntil = [replicaCount]time.Duration{s.now + time.Hour, s.now + time.Hour, s.now + time.Hour}
	s.runFor(3 * time.Second)
	r2.pausedUntil = s.now + isolationTime
	s.runFor(2 * isolationTime)
	s.wipeEtcd()
	s.registry.downUntil = [replicaCount]time.Duration{}
	s.waitForAnyLeader(r2, r3)
}

// The outage ends while r2 and r3 are frozen, so a second process of r2 commits.
func runPairFrozenInOutageOfEtcdAndWipe(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	outageEnd := s.now + 4*time.Second
	s.registry.downUntil = [replicaCount]time.Duration{outageEnd, outageEnd, outageEnd}
	s.runFor(3 * time.Second)
	r3.pausedUntil = s.now + isolationTime
	resume := runReplacement(s, r2, r1, r3)
	s.wipeEtcd()
	resume()
	r2.scheduleTick(r2.process)
	s.checkNoLeader()
	r1.start()
}

// No leader ends the first isolation, because the restore is manual.
func runSuccessivePausesAfterWipe(s *script, r1, r2, r3 *node) {
	runManualRestore(s, r1, r2, r3)
	s.waitForSync(r1, r2, r3)
	r1.crash()
	s.wipeRegistry("")
	for _, n := range []*node{r2, r3} {
		s.runFor(electionTime)
		n.pausedUntil = s.now + isolationTime
		s.runFor(isolationTime)
	}
	r2.commandRestore(replication.RestoreCommand{})
	s.waitForAnyLeader(r2, r3)
}

// Both isolations occur in one epoch.
func runSeparateIsolationsAndWipe(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	for _, n := range []*node{r2, r3} {
		s.disconnectFor(isolationTime, n)
		s.runFor(3 * time.Second)
	}
	r1.crash()
	s.wipeEtcd()
	s.waitForAnyLeader(r2, r3)
}
