package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

const (
	// The check finds a replaced value by its revision, which a rollback can hide. A read of every key backs
	// it up, paced by verifyBytesPerSecond within the check interval and maxVerifyInterval.
	verifyBytesPerSecond = 4 << 10
	maxVerifyInterval    = 10 * time.Minute
	// maxPeriodicReadDelay is how long that read may delay an append.
	maxPeriodicReadDelay = 50 * time.Millisecond
	// recordInterval paces the updates of the replica records.
	recordInterval = 2 * time.Second
	// When a zone returns, every group has a process to confirm. The groups spread those reads of the registry, and with
	// them the catch-up of the replicas, over confirmationDelayPerGroup times their number, up to maxConfirmationDelay.
	confirmationDelayPerGroup = 15 * time.Millisecond
	maxConfirmationDelay      = 10 * time.Second
)

// checkSchedule says when a leader checks the registry, and when it updates the replica records.
type checkSchedule struct {
	checkedAt, verifyAt, recordedAt time.Duration
	verifiedAt                      time.Duration // When the last read of all keys ended.
	confirmAt                       time.Duration // 0 unless a process waits for its confirmation.
	checkpointStepAt                time.Duration // 0 unless a step of a partial checkpoint has reserved its bytes.
	isCheckDue, isVerifyDue         bool
	// newRaftTerm, unless it is 0, is a term of etcd that the stamp lacks. It was read before newRaftTermRound began.
	newRaftTerm, newRaftTermRound uint64
}

func (s *checkSchedule) recordVerification(now, checkInterval time.Duration, registryBytes int) {
	s.isVerifyDue, s.checkedAt = false, now
	s.verifyAt = now + max(min(time.Duration(registryBytes/verifyBytesPerSecond)*time.Second, maxVerifyInterval), checkInterval)
}

// HandleRegistryChange reports that a watch saw a change of the group's keys.
func (g *Group) HandleRegistryChange() {
	if g.leadership != nil {
		g.leadership.checks.isCheckDue = true
	}
}

// writeRegistry starts the leader's next transaction, if there is anything to write or check.
func (g *Group) writeRegistry() {
	l, now, limits := g.leadership, g.clock.Elapsed, &g.config.Limits
	if g.operation != nil && !g.mayAbandonOperation() {
		return
	}
	g.operation = nil
	l.checks.isVerifyDue = l.checks.isVerifyDue || g.isConfirmationDue()
	if (now >= l.checks.verifyAt || now-l.checks.checkedAt >= g.getCheckInterval()) && g.mayOmitCheck() {
		l.checks.checkedAt, l.checks.verifyAt = now, max(l.checks.verifyAt, now+g.getCheckInterval())
	}
	// The steps of a partial checkpoint check the guard, and a read of all keys would restart its upload.
	wasPartial := l.writer.IsPartial()
	if l.checks.isVerifyDue || now >= l.checks.verifyAt && !wasPartial {
		g.verifyRegistry()
		return
	}
	transaction := l.writer.Begin()
	var batch []*manifest.Entry
	if len(transaction.Deletes) == 0 {
		batch = l.proposals.takeQueued(limits.MaxBatchBytes)
		l.writer.AddBatch(transaction, batch)
		if transaction.SizeBytes() < limits.MaxBatchBytes/2 && l.isServing() {
			l.writer.StartCheckpoint(g.manifest, limits.MinCheckpointBytes)
			if g.isCheckpointStepDue(limits.MaxBatchBytes / 4) {
				l.writer.AddCheckpointStep(transaction, limits.MaxBatchBytes/4)
			}
		}
		g.addReplicaRecords(transaction)
	}
	if wasPartial && !l.writer.IsPartial() {
		l.checks.recordVerification(now, g.getCheckInterval(), l.writer.SizeBytes())
	}
	g.renewStamp()
	keyCount, isCountKnown := l.writer.CountKeys()
	if isCountKnown && (l.checks.isCheckDue || now-l.checks.checkedAt >= g.getCheckInterval()) {
		l.checks.checkedAt, l.checks.isCheckDue = now, false
		transaction.CountKeys, transaction.CheckedRevision = true, g.registry.checkedRevision
	}
	l.writer.Finish(transaction)
	if transaction.Purpose == registry.PurposeRead && !transaction.CountKeys && !g.isReadCheckDue() {
		return
	}
	readIndexRound := l.readIndexRound
	g.execute(transaction, func(result registry.Result, isAmbiguous bool) {
		if !result.Succeeded {
			if !isAmbiguous {
				l.proposals.sentIndex = g.log.getLastIndex()
			}
			g.stepDown(registry.ErrGuardChanged.Error(), g.config.Replica)
			return
		}
		l.proposals.checkedRound = readIndexRound
		l.observeRaftTerm(result.RaftTerm)
		g.appendEntries(batch)
		g.recordMatch(g.log.getLastIndex())
		l.restore.recordedRound = l.restore.recordingRound
		if l.restore.isCheckpointPartial && !l.writer.IsPartial() {
			l.restore.isCheckpointPartial = false
			l.requestReports()
		}
		if transaction.CountKeys && result.KeyCount >= 0 && result.KeyCount != keyCount {
			l.checks.isVerifyDue = true
		}
	})
}

// mayAbandonOperation reports whether entries wait behind a slow periodic read. That takes several calls to etcd, so
// a group would otherwise spend most of each interval in it.
func (g *Group) mayAbandonOperation() bool {
	l, o, now := g.leadership, g.operation, g.clock.Elapsed
	return o.isPeriodicRead && len(l.proposals.queue) > 0 && g.registry.lastError == "" &&
		now-o.startedAt >= maxPeriodicReadDelay && now-l.checks.verifiedAt < maxVerifyInterval
}

// isConfirmationDue reports whether the leader must now read the registry for a process that it has not confirmed.
// That can wait while another follower completes the quorum.
func (g *Group) isConfirmationDue() bool {
	l, now := g.leadership, g.clock.Elapsed
	if l.listUnconfirmed() == [replicaCount]manifest.ProcessID{} {
		l.checks.confirmAt = 0
		return false
	}
	if l.checks.confirmAt == 0 {
		l.checks.confirmAt = now
		if spread := min(time.Duration(g.clusterGroupCount-1)*confirmationDelayPerGroup, maxConfirmationDelay); spread > 0 {
			l.checks.confirmAt += time.Duration(g.config.Random() % uint64(spread))
		}
	}
	return !g.hasWorkingFollower() || now >= l.checks.confirmAt && l.checks.newRaftTerm == 0
}

// hasWorkingFollower reports whether a verified follower without an impairment acknowledges entries.
func (g *Group) hasWorkingFollower() bool {
	for replica, progress := range g.leadership.followers {
		if replica != g.config.Replica && g.isResponsive(replica) && progress.report.State == Verified && g.leadership.getMatch(replica) > 0 &&
			progress.report.Impairment == unimpaired {
			return true
		}
	}
	return false
}

// verifyRegistry reads and checks every key. It writes nothing. It also confirms the leader to the processes that
// started before it. A guard alone cannot, because a rollback makes the guard of a deposed leader hold again.
func (g *Group) verifyRegistry() {
	l := g.leadership
	requestCount, processes := len(l.restore.requests), l.listUnconfirmed()
	transaction := &registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true}
	isPeriodic, startedAt := !l.checks.isVerifyDue, g.clock.Elapsed
	l.checks.recordVerification(g.clock.Elapsed, g.getCheckInterval(), l.writer.SizeBytes())
	g.execute(transaction, func(result registry.Result, _ bool) {
		l.checks.verifiedAt = g.clock.Elapsed
		image := registry.ReadImage(result)
		if err := l.writer.Verify(image, g.config.Names[:]); err != nil {
			g.stepDown(err.Error(), g.config.Replica)
			return
		}
		g.election.registryIntactAt = startedAt
		l.observeRaftTerm(result.HeadStamp.RaftTerm)
		if image.MayBeRolledBack && processes != [replicaCount]manifest.ProcessID{} {
			if l.checks.newRaftTerm == 0 || !g.hasWorkingFollower() { // Only Decide can judge their disks.
				g.stepDown("a replica has restarted, and etcd has restarted or changed its leader", g.config.Replica)
				return
			}
			processes = [replicaCount]manifest.ProcessID{} // They wait for renewStamp, as if they had started after it.
		}
		l.confirmProcesses(processes)
		g.answerVerifications(requestCount)
	})
	g.operation.isPeriodicRead = isPeriodic
}

// observeRaftTerm follows each request that has found the leader's own head in the registry.
func (l *leadership) observeRaftTerm(raftTerm uint64) {
	if raftTerm > max(l.writer.GetRaftTerm(), l.checks.newRaftTerm) {
		l.readIndexRound++
		l.checks.newRaftTerm, l.checks.newRaftTermRound = raftTerm, l.readIndexRound
		l.requestReports()
	}
}

// renewStamp makes the head name etcd's new Raft term, so that two voters suffice again. A verified follower must first
// have answered this leader: the new term can stem from a rollback that has erased a later epoch.
func (g *Group) renewStamp() {
	l := g.leadership
	if c := &l.checks; c.newRaftTerm != 0 && l.getConfirmedReadIndexRound(g.config.Replica, c.newRaftTermRound) >= c.newRaftTermRound {
		l.writer.SetRaftTerm(c.newRaftTerm)
		c.newRaftTerm = 0
	}
}

// addReplicaRecords updates the records lazily.
func (g *Group) addReplicaRecords(transaction *registry.Transaction) {
	l, now := g.leadership, g.clock.Elapsed
	isRestoreWaiting := l.restore.recordingRound < l.restore.checkRound && g.haveReplicasChecked()
	if !isRestoreWaiting && now-l.checks.recordedAt < recordInterval {
		return
	}
	for replica, name := range g.config.Names {
		report := &l.followers[replica].report
		if !g.isResponsive(replica) || report.Match < l.start.Index {
			continue
		}
		record := createReplicaRecord(report, max(g.fetches.FetchableIndex(), l.restore.index))
		// Applied must not be ahead of what is durable, or a crash would look like an old disk.
		if record.Applied.Index > report.Match {
			record.Applied = manifest.Position{Epoch: l.epoch, Index: report.Match}
		}
		if l.writer.AddRecord(transaction, name, record) {
			l.checks.recordedAt = now
		}
	}
	if isRestoreWaiting {
		l.restore.recordingRound = l.restore.checkRound
		if len(transaction.Puts) == 0 {
			l.restore.recordedRound = l.restore.checkRound
		}
	}
}
