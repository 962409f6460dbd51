package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var ddlScenarios = []scenario{
	{name: "fork-without-catalog", run: runForkWithoutCatalog},
	{name: "insert-during-drop", run: runInsertDuringDrop},
	{name: "ttl-drop-during-alter", run: runTTLDropDuringAlter},
	{name: "insert-planned-before-alter", run: runInsertPlannedBeforeAlter},
	{name: "empty-disk-before-start", isUnstarted: true, run: runEmptyDiskBeforeStart},
	{name: "disk-replaced-before-start", isUnstarted: true, run: runDiskReplacedBeforeStart},
}

// A fork loses two statements that are complete, and its replicas cannot reach the catalog. Clients that know as little
// try an insert, a read and the TTL, before and after a failover.
func runForkWithoutCatalog(s *script, r1, r2, r3 *node) {
	s.saveExpired("2")
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	drop, oldVersion := s.planTTLDrop(r1), s.catalog.committed.version
	r3.crash()
	s.execute(removeTTL)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.catalog.downUntil = s.now + time.Hour
	r1.crash()
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	r3.start()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica)}, r3)
	for range 2 {
		s.runFor(electionTime)
		if !r3.machine.GetStatus().IsLeader {
			s.fail("r3 does not lead")
		}
		s.clients.leader = r3.replica
		s.startAttemptAt(oldVersion, s.createInsertInto("1"))()
		s.sendRead()
		s.call(drop)
		s.runFor(deliveryTime)
		s.forceCampaign(r3)
	}
	s.setCommand(nil, r3)
}

// proposeStatement returns once leader has journaled text. No follower acknowledges that until the hold ends.
func (s *script) proposeStatement(leader *node, text string) *hold {
	appends := s.holdMatching(func(next step) bool { return next.kind == messageStep && next.message.From == leader.replica })
	lastIndex := leader.machine.GetStatus().LastIndex
	leader.executeStatement(text)
	s.waitFor("the leader journals "+text, func() bool { return leader.machine.GetStatus().LastIndex > lastIndex })
	return appends
}

// An insert is reserved while a drop is proposed, but not applied.
func runInsertDuringDrop(s *script, r1, _, _ *node) {
	appends := s.proposeStatement(r1, "ALTER TABLE t DROP PARTITION 1")
	wait := s.startAttemptAt(r1.machine.Manifest().Version, s.createInsertInto("1"))
	s.runFor(deliveryTime)
	appends.release()
	wait()
}

func runTTLDropDuringAlter(s *script, r1, _, _ *node) {
	s.saveExpired("1")
	drop := s.planTTLDrop(r1)
	s.proposeStatement(r1, removeTTL)
	r1.submit(drop, ignoreReply)
	s.runFor(deliveryTime)
}

func runInsertPlannedBeforeAlter(s *script, _, _, _ *node) {
	for _, command := range []string{"ADD COLUMN c UInt8", "MODIFY COLUMN c UInt16", "MODIFY COLUMN c DEFAULT 1", "RENAME COLUMN c TO e", "MODIFY SETTING non_replicated_deduplication_window = 9"} {
		oldVersion := s.catalog.committed.version
		s.execute("ALTER TABLE t " + command)
		s.startAttemptAt(oldVersion, s.createInsertInto("3"))()
	}
}

// An empty disk counts as verified while the group is new, so it must not have acknowledged an insert.
func runEmptyDiskBeforeStart(s *script, r1, r2, r3 *node) {
	s.isolate(r3)
	s.startAttempt(s.createInsertInto("3"))()
	r1.crash()
	s.runFor(deliveryTime)
	s.connectAll()
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	s.runFor(electionTime)
}

// The second disk of r3 is verified as that of a new group. The history must still record it, or it is no voter after a restart.
func runDiskReplacedBeforeStart(s *script, r1, r2, r3 *node) {
	confirmations, reports := s.holdSteps(confirmationStep, r3), s.holdMessages(r3, r1, nil)
	s.restartWithDisk(r3, newDisk())
	s.waitForStep(reports)
	confirmations.release()
	reports.release()
	s.waitForSync(r1, r2, r3)
	s.holds = nil
	s.waitForLeader(r1)
	runRestartAndWipe(s, r1, r2, r3)
}
