package replication

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// restoreState follows the reconciliation that completes an epoch change or an operator's restore.
type restoreState struct {
	requests []uint64 // Verify requests that wait for a read of the registry.
	// checkRound is the latest request to the replicas to compare their inventories with their disks.
	checkRound uint64
	index      uint64 // The committed index at that request.
	// recordingRound is the last round whose results have been sent to the registry, and recordedRound
	// the last whose results are there.
	recordingRound, recordedRound uint64
	// isCheckpointPartial describes the registry after the last answered transaction.
	isCheckpointPartial bool
}

// getRequestedRound holds the rounds back while the checkpoint is partial. Each lists every file, so they would take
// CPU time from the first inserts. The restore cannot end sooner anyway, and one round then answers all requests.
func (r *restoreState) getRequestedRound() uint64 {
	if r.isCheckpointPartial {
		return 0
	}
	return r.checkRound
}

// RestoreProgress says how far the replicas have reconciled since the last Verify request or epoch change.
type RestoreProgress struct {
	// IsRecorded says that every reachable replica has checked its files, and that its record matches them.
	IsRecorded bool
	// PendingCheckpointBytes is not 0 until the registry has its whole checkpoint.
	PendingCheckpointBytes int
	// Missing lists the expected parts that no reachable replica holds, and UnderReplicated those that one does.
	// Both can overstate. inventory.FindLosses is exact.
	Missing, UnderReplicated []inventory.MissingPart
	Unreachable              manifest.ReplicaSet
	SalvageCount             int
	IsRebuildPending         bool // See Group.isRebuildPending.
	// InsertRefusal says why the group takes no inserts yet, and IsCatalogUnavailable that this needs an operator.
	InsertRefusal        string
	IsCatalogUnavailable bool
	Unproven             []inventory.UnprovenPart // See Group.ListUnproven.
}

func (g *Group) startVerification(id uint64) {
	l := g.leadership
	l.restore.requests, l.checks.isVerifyDue = append(l.restore.requests, id), true
}

// answerVerifications answers the first count requests, which began before the registry was read.
func (g *Group) answerVerifications(count int) {
	l := g.leadership
	r := &l.restore
	if count = min(count, len(r.requests)); count == 0 {
		return
	}
	for _, id := range r.requests[:count] {
		g.reply(id, Reply{Position: g.manifest.Head.Position})
	}
	r.requests, r.checkRound, r.index = r.requests[count:], r.checkRound+1, l.commitIndex
	l.requestReports()
}

func (g *Group) failVerifications(refusal Reply) {
	r := &g.leadership.restore
	for _, id := range r.requests {
		g.reply(id, refusal)
	}
	r.requests = nil
}

// haveReplicasChecked reports whether every reachable replica has journaled the log and checked its files.
func (g *Group) haveReplicasChecked() bool {
	l := g.leadership
	for replica, progress := range l.followers {
		report := &progress.report
		isDone := report.Process == g.peers[replica] && report.CheckRound >= l.restore.checkRound && report.Match >= l.restore.index
		if g.peers[replica] != 0 && !isDone {
			return false
		}
	}
	return true
}

// isRebuildPending reports whether the history was derived from part files, and a replica can still have to
// salvage files that were left out of it. Those hold saved rows, and are from earlier epochs.
func (g *Group) isRebuildPending() bool {
	l := g.leadership
	if g.manifest.RebuiltIn == 0 {
		return false
	}
	for replica, follower := range l.followers {
		hasOlderFiles := follower.report.SalvageCount > 0 && follower.report.MinSalvageEpoch < g.manifest.RebuiltIn
		if g.isResponsive(replica) && (hasOlderFiles || follower.report.Applied.Index < g.manifest.VoidedAt) {
			return true
		}
	}
	return false
}

// GetRestoreProgress returns the progress, or false if this replica does not lead.
func (g *Group) GetRestoreProgress() (RestoreProgress, bool) {
	l := g.leadership
	if l == nil || !l.isServing() {
		return RestoreProgress{}, false
	}
	active := g.getActive()
	progress := RestoreProgress{
		IsRecorded:  l.restore.recordedRound == l.restore.checkRound && active.Len() >= quorumSize && !g.needsRejoin(),
		Unreachable: manifest.AllReplicas &^ g.getReachable(), IsRebuildPending: g.isRebuildPending(), Unproven: l.table.unproven,
	}
	if l.restore.isCheckpointPartial {
		_, pendingBytes := l.writer.CountPendingBytes(0)
		progress.PendingCheckpointBytes = max(pendingBytes, 1)
	}
	if refusal, isRefused := g.getInsertRefusal(); isRefused {
		progress.InsertRefusal, progress.IsCatalogUnavailable = refusal.Message, l.table.confirmation.lastError != nil
	}
	seen := map[inventory.MissingPart]bool{}
	for replica, follower := range l.followers {
		if !g.isResponsive(replica) {
			continue
		}
		progress.SalvageCount += follower.report.SalvageCount
		for _, part := range g.findExpectedParts(clipGaps(follower.report.Gaps, l.restore.index)) {
			if seen[part] {
				continue
			}
			seen[part] = true
			switch g.countHolders(part) {
			case 0:
				progress.Missing = append(progress.Missing, part)
			case 1:
				progress.UnderReplicated = append(progress.UnderReplicated, part)
			}
		}
	}
	return progress, true
}

func (g *Group) findExpectedParts(ranges []manifest.Range) (parts []inventory.MissingPart) {
	for _, r := range ranges {
		var partitions []*manifest.Partition
		if r.Partition == "" {
			partitions = g.manifest.ListPartitions()
		} else if partition := g.manifest.Partitions[r.Partition]; partition != nil {
			partitions = append(partitions, partition)
		}
		for _, partition := range partitions {
			start, end := partition.FindParts(r.Min, r.Max)
			for _, part := range partition.Parts[start:end] {
				parts = append(parts, inventory.MissingPart{Partition: partition.ID, Part: part})
			}
		}
	}
	return parts
}

// countHolders returns how many responsive replicas have the rows of part. A recovering one can supply them too.
func (g *Group) countHolders(part inventory.MissingPart) (count int) {
	for replica, follower := range g.leadership.followers {
		lacksRows := slices.ContainsFunc(follower.report.Gaps, func(gap manifest.Range) bool { return gap.Overlaps(part.Partition, part.Min, part.Max) })
		if g.isResponsive(replica) && follower.report.Match >= part.Max && !lacksRows {
			count++
		}
	}
	return count
}

// proposeVoid logs voids, unless a replica that holds one of their parts has become reachable since they were planned.
// No other entry may change those parts first, or the void would not remove what the operator was told.
func (g *Group) proposeVoid(id uint64, voids []manifest.Void) {
	isSettled := g.haveReplicasChecked() && !g.isChangeInFlight() && !g.isReplacementInFlight()
	for _, void := range voids {
		parts := g.findExpectedParts([]manifest.Range{void.Range})
		isOmitted := slices.Contains(g.getChoice().OmittedPartitions, void.Range.Partition) && void.Survivors == nil
		if len(parts) != 1 || parts[0].GetRange() != void.Range || g.countHolders(parts[0]) > 0 && !isOmitted || !isSettled || g.mayDequeue(void.Range.Partition) {
			g.reply(id, Reply{Outcome: Outdated, Code: errcode.TableIsReadOnly, Message: "the missing parts have changed"})
			return
		}
	}
	g.proposeReplacement(&manifest.Entry{Void: voids}, waiter{id: id, hasEffect: true})
}
