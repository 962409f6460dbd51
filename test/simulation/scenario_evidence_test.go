package simulation

import (
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// evidenceScenarios show when a group must wait, and when it must not.
var evidenceScenarios = []scenario{
	{name: "old-disk-and-snapshot-restore", run: withOldDiskAfter(func(s *script, backup etcdBackup) { s.restoreEtcdAtSameTerm(backup, false) })},
	{name: "old-disk-and-silent-rollback", run: withOldDiskAfter(func(s *script, backup etcdBackup) { s.restoreEtcd(backup, true) })},
	{name: "old-disk-and-memory-image", run: withOldDiskAfter(func(s *script, backup etcdBackup) { s.revertEtcdMemory(backup) })},
	{name: "restart-after-pause-of-etcd", run: runRestartAfterPauseOfEtcd},
	{name: "old-disk-and-copied-keys", run: withOldDiskAfter(func(s *script, backup etcdBackup) { s.copyKeysBack(backup, 1) })},
	{name: "old-disk-and-recreated-keys", run: withOldDiskAfter(recreateKeys)},
	{name: "deposed-leader-and-snapshot-restore", run: withDeposedLeaderAfter(func(s *script, backup etcdBackup) { s.restoreEtcdAtSameTerm(backup, false) })},
	{name: "deposed-leader-and-silent-rollback", run: withDeposedLeaderAfter(func(s *script, backup etcdBackup) { s.restoreEtcd(backup, true) })},
	{name: "zone-loss", run: runZoneLoss},
	{name: "rolling-restart-with-etcd-elections", run: runRollingRestartWithEtcdElections},
	{name: "power-loss-with-one-replica-down", run: runPowerLossWithOneReplicaDown},
	{name: "silent-rollback", run: runSilentRollback},
	{name: "failover-after-wipe", run: runFailoverAfterWipe},
	{name: "restart-with-one-replica-down", run: runRestartWithOneReplicaDown},
	{name: "restart-with-empty-disk-and-wipe", run: runRestartWithEmptyDiskAndWipe},
	{name: "restart-and-wipe", run: runRestartAndWipe},
	{name: "old-disk-empty-disk-and-wipe", run: runOldDiskEmptyDiskAndWipe},
	{name: "old-journals-and-wipe", run: runOldJournalsAndWipe},
	{name: "old-disk-after-detected-rollback", run: runOldDiskAfterDetectedRollback},
	{name: "two-empty-disks", adjustLimits: useFrequentCheckpoints, run: runTwoEmptyDisks},
	{name: "two-empty-disks-and-wipe", destroysRows: true, run: runTwoEmptyDisksAndWipe},
	{name: "replaced-disk-returns", destroysRows: true, run: func(s *script, r1, r2, r3 *node) { runReplacedDiskReturns(s, r1, r2, r3, 1) }},
	{name: "replaced-disks-alternate", destroysRows: true, run: func(s *script, r1, r2, r3 *node) { runReplacedDiskReturns(s, r1, r2, r3, 2) }},
	{name: "manual-restore", run: runManualRestore},
	{name: "restore-request-without-link-to-leader", run: runRestoreRequestWithoutLinkToLeader},
	{name: "journals-lost", run: runJournalsLost},
	{name: "only-journal-is-new", run: runOnlyJournalIsNew},
	{name: "volumes-not-mounted", run: runVolumesNotMounted},
	{name: "registry-of-later-release", run: runRegistryOfLaterRelease},
	{name: "entry-of-later-release", run: runEntryOfLaterRelease},
}

// withOldDiskAfter returns a scenario in which rollBack makes the registry agree with an old disk and a replica that is behind.
func withOldDiskAfter(rollBack func(*script, etcdBackup)) func(s *script, r1, r2, r3 *node) {
	return func(s *script, r1, r2, r3 *node) {
		diskBackup, etcdBackup := r2.disk.copyAsOld(), s.backUpEtcd()
		saveWithoutThird(s, r1, r3)
		s.restartWithDisk(r2, diskBackup)
		rollBack(s, etcdBackup)
		s.runFor(electionTime)
	}
}

// recreateKeys deletes the keys, and writes them as often as the head had been written. Only its creation revision differs.
func recreateKeys(s *script, backup etcdBackup) {
	s.wipeRegistry("")
	for range backup.prefixes[0].getKey(registry.HeadKey).version {
		s.copyKeysBack(backup, 1)
	}
}

func withDeposedLeaderAfter(rollBack func(*script, etcdBackup)) func(s *script, r1, r2, r3 *node) {
	return func(s *script, r1, r2, r3 *node) { runDeposedLeader(s, r1, r2, r3, rollBack) }
}

// rollBack makes the guard of a deposed leader hold again, and an old disk does not know of its successor.
func runDeposedLeader(s *script, r1, r2, r3 *node, rollBack func(*script, etcdBackup)) {
	timers := s.holdSteps(tickStep, r1)
	s.runFor(deliveryTime)
	diskBackup, etcdBackup := r2.disk.copyAsOld(), s.backUpEtcd()
	s.isolate(r1)
	s.elect(r2, r3)
	s.saveNew("3")
	r3.crash()
	s.restartWithDisk(r2, diskBackup)
	rollBack(s, etcdBackup)
	s.connectAll()
	timers.release()
	for range 20 {
		s.runFor(deliveryTime)
		s.clients.leader = r1.replica
		s.startAttempt(s.createInsertInto("3"))()
	}
}

// stampRenewalTime covers an idle leader's next read of all keys.
const stampRenewalTime = 6 * time.Second

// The zone has a follower and etcd's leader. The idle group renews its stamp, so a further restart needs no third replica.
func runZoneLoss(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	r3.crash()
	s.etcd.raftTerm++
	s.runFor(stampRenewalTime)
	r1.crash()
	r1.start()
	s.waitForAnyLeader(r1, r2)
}

func runRollingRestartWithEtcdElections(s *script, _, _, _ *node) {
	for _, n := range s.nodes {
		n.crash()
		s.etcd.raftTerm++
		n.start()
		s.saveNew("3")
		s.waitForSync(s.nodes[:]...)
	}
}

// The two disks and etcd's directories could be copies from before an insert that only the third replica has.
func runPowerLossWithOneReplicaDown(s *script, r1, r2, r3 *node) {
	s.stopAfterInsert()
	s.etcd.raftTerm++
	r1.start()
	r2.start()
	s.checkNoLeader()
	r3.start()
	s.waitForAnyLeader(r1, r2, r3)
}

// A pause of etcd looks like a revert. With one replica down, one of the others can still restart, and a wipe is still repaired.
func runRestartAfterPauseOfEtcd(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.etcd.firstProvenTerm = s.etcd.raftTerm + 1
	r3.crash()
	r1.crash()
	r1.start()
	s.waitForAnyLeader(r1, r2)
	s.waitForSync(r1, r2)
	s.wipeRegistry("")
	s.saveNew("3")
}

func runSilentRollback(s *script, _, _, _ *node) {
	backup := s.backUpEtcd()
	s.saveNew("3")
	s.restoreEtcd(backup, true)
	s.saveNew("3")
}

func runFailoverAfterWipe(s *script, r1, r2, r3 *node) {
	r1.crash()
	s.wipeRegistry("")
	s.waitForAnyLeader(r2, r3)
}

func runRestartWithOneReplicaDown(s *script, r1, r2, r3 *node) {
	saveWithoutThird(s, r1, r3)
	r2.crash()
	r2.start()
	s.waitForAnyLeader(r2, r3)
}

func runRestartWithEmptyDiskAndWipe(s *script, r1, r2, r3 *node) {
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	r1.start()
	s.checkNoLeader()
}

func runRestartAndWipe(s *script, r1, r2, r3 *node) {
	saveWithoutThird(s, r1, r3)
	r2.crash()
	s.wipeRegistry("")
	s.startNodes()
	s.waitForAnyLeader(r1, r2, r3)
}

// The volume of r2, which has the only copy of an insert, is not mounted at first.
func runOldDiskEmptyDiskAndWipe(s *script, r1, r2, r3 *node) {
	backup := r1.disk.copyAsOld()
	saveWithoutThird(s, r1, r3)
	volume := r2.disk.copyDurable()
	s.restartWithDisk(r1, backup)
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	s.checkNoLeader()
	s.restartWithDisk(r2, volume)
	s.waitForAnyLeader(r1, r2, r3)
}

// Only a part file shows that the journals of both holders are old copies.
func runOldJournalsAndWipe(s *script, r1, r2, r3 *node) {
	backups := []*disk{r1.disk.copyAsOld(), r2.disk.copyAsOld()}
	r3.crash()
	s.saveNew("3")
	s.waitForMerges(r1, r2)
	for replica, backup := range backups {
		file := s.nodes[replica].listPartFiles()[0]
		backup.createFile(file.name, file.records)
		s.restartWithDisk(s.nodes[replica], backup)
	}
	s.wipeRegistry("")
	r3.start()
	s.checkNoLeader()
}

// r1 sees a silent rollback, but cannot repair the registry without r2. That must not vouch for an old disk afterwards.
func runOldDiskAfterDetectedRollback(s *script, r1, r2, r3 *node) {
	diskBackup, etcdBackup := r2.disk.copyAsOld(), s.backUpEtcd()
	saveWithoutThird(s, r1, r3)
	s.stopWithDisk(r2, diskBackup)
	s.restoreEtcdAtSameTerm(etcdBackup, true)
	r1.start()
	s.checkNoLeader()
	r1.crash()
	r2.start()
	s.checkNoLeader()
}

// The registry proves that r3 is behind its checkpoint. A retry must wait for the files that have its block ID.
func runTwoEmptyDisks(s *script, r1, r2, r3 *node) {
	r3.crash()
	saved := s.saveNew("3")
	s.advanceCheckpoint()
	backup := r1.disk.copyAsOld()
	s.restartWithDisk(r1, newDisk())
	s.restartWithDisk(r2, newDisk())
	r3.start()
	s.waitFor("a replica with a working disk leads", func() bool { return r3.machine.GetStatus().IsLeader })
	s.runFor(electionTime)
	s.clients.leader = r3.replica
	s.startAttempt(saved)()
	s.restartWithDisk(r1, backup)
}

func runTwoEmptyDisksAndWipe(s *script, r1, r2, r3 *node) {
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r1, newDisk())
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	s.runFor(electionTime)
	s.assumeLost(r3, r2, r1)
}

// r2 changes between two disks swapCount times. The one that is not in use then returns beside an old disk and a wipe.
func runReplacedDiskReturns(s *script, r1, r2, r3 *node, swapCount int) {
	spare := newDisk()
	for range swapCount {
		replaced := r2.disk.copyAsOld()
		s.restartWithDisk(r2, spare)
		s.waitForSync(r1, r2, r3)
		spare = replaced
	}
	backup := r1.disk.copyAsOld()
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r1, backup)
	s.restartWithDisk(r2, spare)
	s.wipeRegistry("")
	s.checkNoLeader()
}

func runManualRestore(s *script, r1, _, _ *node) {
	s.isManual = true
	for _, n := range s.nodes {
		n.crash()
	}
	s.wipeRegistry("")
	s.startNodes()
	s.checkNoLeader()
	r1.commandRestore(replication.RestoreCommand{})
	s.waitForAnyLeader(s.nodes[:]...)
}

// r3 learns only from the votes of r2 that its request is fulfilled. It must not authorize the repair of a later wipe.
func runRestoreRequestWithoutLinkToLeader(s *script, r1, r2, r3 *node) {
	runManualRestore(s, r1, r2, r3)
	s.waitForLeader(r1)
	s.waitForSync(r1, r2, r3)
	s.setLink(r1, r3, true)
	s.runFor(electionTime)
	r3.commandRestore(replication.RestoreCommand{})
	s.runFor(commandLifetime + electionTime)
	s.wipeRegistry("")
	s.forceCampaign(r1)
	s.checkNoLeader()
}

// The operator's flag is needed although the registry is intact, and then adopts it.
func runJournalsLost(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	s.eraseJournals()
	s.checkNoLeader()
	s.setCommand(&replication.RestoreCommand{FromParts: true}, r1)
	s.waitForAnyLeader(r1, r2, r3)
	s.waitForSync(r1, r2, r3)
	s.eraseJournals()
	s.wipeRegistry("")
	s.checkNoLeader()
}

// The only journal is that of a replica which was down since the creation of the table. It does not prove the table empty.
func runOnlyJournalIsNew(s *script, r1, r2, r3 *node) {
	r3.crash()
	s.saveNew("3")
	s.waitForMerges(r1, r2)
	s.eraseJournals()
	created := newDisk()
	created.durableJournal.exists = true
	s.restartWithDisk(r3, created.copyAsOld())
	s.wipeRegistry("")
	command := replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica)}
	r3.commandRestore(command)
	s.checkNoLeader()
}

func runVolumesNotMounted(s *script, r1, _, _ *node) {
	s.saveNew("3")
	var volumes [replicaCount]*disk
	for replica, n := range s.nodes {
		volumes[replica] = n.disk.copyDurable()
		s.restartWithDisk(n, newDisk())
	}
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.checkNoLeader()
	for replica, n := range s.nodes {
		s.restartWithDisk(n, volumes[replica])
	}
}

// unknownValue is intact, and has a field that no stored type has.
var unknownValue = manifest.EncodeValue(map[int]int{99: 1})

// A registry with one value of a later release is not replaced, even though it is also damaged.
func runRegistryOfLaterRelease(s *script, r1, _, _ *node) {
	s.writeKeys(&s.registry, []registry.KeyValue{{Key: "replicas/r4", Value: unknownValue}}, nil)
	s.forceCampaign(r1)
	s.checkNoLeader()
	s.wipeRegistry("")
}

// r3 stops before an entry that it cannot read, and continues after its upgrade.
func runEntryOfLaterRelease(s *script, r1, _, r3 *node) {
	var later replication.Message
	appends := s.holdMessages(r1, r3, func(message replication.Message) bool {
		if message.Append != nil && len(message.Append.Entries) > 0 {
			later = message
		}
		return true
	})
	lastIndex := r3.machine.GetStatus().LastIndex
	s.saveNew("3")
	s.runFor(deliveryTime)
	appends.stop()
	later.Append = new(*later.Append)
	later.Append.Entries = [][]byte{unknownValue}
	r3.deliver(r3.process, func() { r3.machine.Receive(later) })
	s.runFor(electionTime)
	if status := r3.machine.GetStatus(); status.LastIndex != lastIndex || !strings.Contains(status.Reason, "upgraded") {
		s.fail("r3 has not stopped at an unknown entry: %+v", status)
	}
	r3.crash()
}
