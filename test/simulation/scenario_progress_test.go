package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// progressScenarios make a step of recovery outlast the timeout or the log that surrounds it.
var progressScenarios = []scenario{
	{name: "slow-snapshot-after-two-lost-disks", adjustLimits: useFrequentCheckpoints, run: runSlowSnapshotAfterTwoLostDisks},
	{name: "snapshot-outlasts-retained-log", adjustLimits: useSmallRetainedLog, run: runSnapshotOutlastsRetainedLog},
	{name: "snapshot-always-fails", adjustLimits: useFrequentCheckpoints, run: runSnapshotAlwaysFails},
	{name: "report-of-snapshot-is-lost", adjustLimits: useFrequentCheckpoints, run: runReportOfSnapshotIsLost},
	{name: "holders-return-before-fork-commits", run: runHoldersReturnBeforeForkCommits},
	{name: "slow-syncs", run: runSlowSyncs},
	{name: "slow-links", run: runSlowLinks},
	{name: "slow-file-lists", holdsInserts: true, run: runSlowFileLists},
	{name: "stalled-disk-of-candidate", run: runStalledDiskOfCandidate},
	{name: "continuous-requests", adjustLimits: useMergesByAge, run: runContinuousRequests},
}

func useSmallRetainedLog(limits *replication.Limits) {
	limits.MinCheckpointBytes, limits.RetainedLogBytes = 200, 1000
}

// The only holder leads two empty replicas, and the transfer of its block IDs outlasts the wait for a quorum.
func runSlowSnapshotAfterTwoLostDisks(s *script, r1, r2, r3 *node) {
	for range 30 {
		s.saveNew("3")
	}
	s.waitForSync(r1, r2, r3)
	isTransfer := func(next step) bool { return next.kind == snapshotStep }
	transfers := s.holdMatching(isTransfer)
	s.wipeRegistry("")
	s.restartWithDisk(r2, newDisk())
	s.restartWithDisk(r3, newDisk())
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r1)
	for range 3 {
		s.runFor(20 * time.Second)
		transfers.release()
		s.runFor(0) // The released transfers pass before the next hold begins.
		transfers = s.holdMatching(isTransfer)
	}
	if state := r2.machine.GetStatus().State; state != replication.Verified {
		s.fail("r2 is %s after three transfers of 20 s", state)
	}
	transfers.release()
}

// During each transfer to r3, the leader logs more than it retains for an absent replica.
func runSnapshotOutlastsRetainedLog(s *script, r1, r2, r3 *node) {
	saveAndMerge := func() {
		for range 60 {
			s.saveNew("3")
			s.call(&replication.Request{Optimize: new("")})
		}
	}
	saveAndMerge()
	s.waitForSync(r1, r2, r3)
	transfers := s.holdSteps(snapshotEndStep, r3)
	s.restartWithDisk(r3, newDisk())
	for range 4 {
		if s.runFor(2 * time.Second); r3.machine.GetStatus().IsCaughtUp {
			transfers.release()
			return
		}
		saveAndMerge()
		transfers.release()
		s.runFor(0)
		transfers = s.holdSteps(snapshotEndStep, r3)
	}
	s.fail("r3 has not caught up after three transfers")
}

// The leader cannot send its manifest to r2, and cannot reach r3, which could.
func runSnapshotAlwaysFails(s *script, r1, r2, r3 *node) {
	s.isolate(r2)
	for range 30 {
		s.saveNew("3")
	}
	s.waitForSync(r1, r3)
	r1.failsSnapshots = true
	s.connectAll()
	s.runFor(time.Second)
	s.setLink(r1, r3, true)
	epoch := r1.machine.Manifest().Head.Position.Epoch
	s.waitFor("the leader without a quorum ends its epoch", func() bool { return r1.machine.GetSnapshot(epoch) == nil })
	r1.failsSnapshots = false
}

// r3 is gone, and the report with which the empty r2 ends its transfer is lost. Only a new epoch can admit r2.
func runReportOfSnapshotIsLost(s *script, r1, r2, r3 *node) {
	for range 30 {
		s.saveNew("3")
	}
	s.waitForSync(r1, r2, r3)
	transfers := s.holdSteps(snapshotStep, r2)
	s.restartWithDisk(r2, newDisk())
	s.isolate(r3)
	s.waitForStep(transfers)
	reports := s.holdMessages(r2, r1, func(message replication.Message) bool {
		return message.Report != nil && message.Report.IsRejected && message.Report.Last.Index > 0
	})
	transfers.release()
	s.waitForStep(reports)
	reports.stop()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r1, r2)
	s.waitFor("r2 is verified", func() bool { return r2.machine.GetStatus().State == replication.Verified })
	s.setCommand(nil, r1, r2)
}

// r3 has published a fork, but has committed nothing, when both other replicas return with later applied entries.
func runHoldersReturnBeforeForkCommits(s *script, r1, r2, r3 *node) {
	r3.crash()
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r1, r2)
	backup := r2.disk.copyAsOld()
	r1.crash()
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	r3.start()
	appends := s.holdMessages(r3, r2, func(message replication.Message) bool { return message.Append != nil })
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica)}, r3)
	s.waitForStep(appends)
	s.setCommand(nil, r3)
	s.restartWithDisk(r2, backup)
	appends.stop()
}

// A campaign needs two syncs in sequence, which together exceed its first timeout.
func runSlowSyncs(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	for _, n := range s.nodes {
		n.syncDelay = 2500 * time.Millisecond
	}
	r1.crash()
	s.waitForAnyLeader(r2, r3)
	for _, n := range s.nodes {
		n.syncDelay = 0
	}
}

// Every vote arrives after the first timeout of a campaign, and the restore needs those of all three replicas.
func runSlowLinks(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	for _, n := range s.nodes {
		n.messageDelay = 400 * time.Millisecond
		n.crash()
	}
	s.wipeRegistry("")
	for _, n := range s.nodes {
		n.start()
	}
	s.waitForAnyLeader(r1, r2, r3)
	for _, n := range s.nodes {
		n.messageDelay = 0
	}
}

// The file lists of a restore from parts outlast the interval at which the candidate asks for them.
func runSlowFileLists(s *script, r1, r2, r3 *node) {
	s.execute("SYSTEM STOP MERGES t")
	for range 200 {
		s.saveNew("1", "2", "3")
	}
	s.waitForSync(r1, r2, r3)
	s.eraseJournals()
	s.wipeRegistry("")
	promises := s.holdMessages(r2, r1, func(message replication.Message) bool { return message.Promise != nil })
	s.holdCampaigns(r2)
	s.holdCampaigns(r3)
	s.setCommand(&replication.RestoreCommand{FromParts: true}, r1)
	s.waitForStep(promises)
	epoch := r1.machine.GetVoteReport().Promised
	if s.runFor(2500 * time.Millisecond); len(promises.queued) > 5 {
		s.fail("r2 has sent %d lists of 600 files in 2.5 s", len(promises.queued))
	}
	promises.release()
	if s.waitForLeader(r1); r1.machine.GetSnapshot(epoch) == nil {
		s.fail("r1 has abandoned the campaign before the lists arrived")
	}
	s.setCommand(nil, r1)
}

// The preferred replica answers every message, but its journal never syncs.
func runStalledDiskOfCandidate(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	syncs := s.holdSteps(journalSyncStep, r1)
	secondCampaigns, thirdCampaigns := s.holdCampaigns(r2), s.holdCampaigns(r3)
	s.forceCampaign(r1)
	s.waitForStep(syncs)
	startedAt := s.now
	s.runFor(3 * time.Second) // The campaign of r1 has timed out, and r2 is slower to start its own.
	secondCampaigns.release()
	// The next candidate wins at once. A second campaign of r1 would add over 3 s.
	s.waitFor("a replica with a working disk leads", func() bool {
		if s.now-startedAt > 5*time.Second {
			s.fail("the stalled replica has delayed the election by more than 5 s")
		}
		return r2.acceptsWrites() || r3.acceptsWrites()
	})
	thirdCampaigns.release()
	syncs.release()
}

// useMergesByAge makes two small parts eligible for a merge after about 5 s.
func useMergesByAge(limits *replication.Limits) { limits.MergePolicy.AgeScale = 4 * time.Second }

// Requests that log nothing arrive so often that one of them, and not a tick, starts each heartbeat and check.
func runContinuousRequests(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	for deadline := s.now + 13*time.Second; s.now < deadline; s.runFor(time.Microsecond) {
		// Each timer event directly follows a request, and waits for a registry check that the request has started.
		timers := s.holdSteps(tickStep, r1)
		s.waitForStep(timers)
		for checkDeadline := s.now + deliveryTime; len(timers.queued) > 0; s.runFor(200 * time.Microsecond) {
			r1.submit(&replication.Request{}, func(replication.Reply) {
				if r1.machine.GetIdleDeadline() != 0 || s.now > checkDeadline {
					timers.release()
				}
			})
		}
	}
	if partCount := len(r1.machine.Manifest().Partitions["3"].Parts); partCount != 1 {
		s.fail("%d parts are unmerged after two scans were due", partCount)
	}
}

func (s *script) waitForAnyLeader(nodes ...*node) {
	s.waitFor("a replica with a working disk leads", func() bool { return slices.ContainsFunc(nodes, (*node).acceptsWrites) })
}
