package replication

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// maxVoidedParts bounds one void entry.
const maxVoidedParts = 10000

// restoreState follows the reconciliation that completes an epoch change or an operator's restore.
type restoreState struct {
	requests []uint64 // Verify requests that wait for a read of the registry.
	// checkRound is the latest request to the replicas to compare their inventories with their disks.
	checkRound uint64
	index      uint64 // The committed index at that request.
	// recordingRound is the last round whose results have been sent to the registry, and recordedRound
	// the last whose results are there.
	recordingRound, recordedRound uint64
}

// RestoreProgress says how far the replicas have reconciled since the last Verify request or epoch change.
type RestoreProgress struct {
	// IsRecorded says that every reachable replica has checked its files, and that its record matches them.
	IsRecorded bool
	// Missing lists the expected parts that no reachable replica holds, and UnderReplicated those that one does.
	Missing, UnderReplicated []inventory.MissingPart
	Unreachable              manifest.ReplicaSet
	SalvageCount             int
}

func (g *Group) startVerification(id uint64) {
	l := g.leadership
	l.restore.requests, l.writer.isVerifyDue = append(l.restore.requests, id), true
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
	for replica := range l.followers {
		l.followers[replica].isAppendDue = true
	}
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

// GetRestoreProgress returns the progress, or false if this replica does not lead.
func (g *Group) GetRestoreProgress() (RestoreProgress, bool) {
	l := g.leadership
	if l == nil || !l.isServing() {
		return RestoreProgress{}, false
	}
	active := g.getActive()
	progress := RestoreProgress{
		IsRecorded:  l.restore.recordedRound == l.restore.checkRound && active.Len() >= 2 && !g.needsRejoin(),
		Unreachable: manifest.AllReplicas &^ g.getReachable(),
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

func (g *Group) findExpectedParts(ranges []manifest.Range) []inventory.MissingPart {
	var parts []inventory.MissingPart
	for _, r := range ranges {
		if partition := g.manifest.Partitions[r.Partition]; partition != nil {
			start, end := partition.FindParts(r.Min, r.Max)
			for _, part := range partition.Parts[start:end] {
				parts = append(parts, inventory.MissingPart{Partition: r.Partition, Part: part})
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

// proposeVoid voids the missing parts. A replica that still has some of their rows salvages them.
func (g *Group) proposeVoid(id uint64) {
	progress, _ := g.GetRestoreProgress()
	if !progress.IsRecorded {
		g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the replicas have not checked their files yet"))
		return
	}
	entry := &manifest.Entry{}
	for _, part := range progress.Missing[:min(len(progress.Missing), maxVoidedParts)] {
		entry.Void = append(entry.Void, manifest.Range{Partition: part.Partition, Min: part.Min, Max: part.Max})
	}
	if entry.Void == nil {
		g.reply(id, Reply{})
		return
	}
	g.propose(entry, waiter{id: id, hasEffect: true})
}

// settleVoid reports whether the responsive replicas have salvaged what they had of the voided parts. The target of
// a pending merge is voided whole, so until then the history can lack saved rows that are intact.
func (g *Group) settleVoid() bool {
	if g.settledVoidIndex == g.voidIndex {
		return true
	}
	g.updateOwnProgress()
	for replica, progress := range g.leadership.followers {
		if g.getActive().Has(replica) && (progress.report.Applied.Index < g.voidIndex || progress.report.SalvageCount > 0) {
			return false
		}
	}
	g.settledVoidIndex = g.voidIndex
	return true
}

// HasVoidAfter reports whether the replica has applied a void that the confirmation of a read at index did not cover.
func (g *Group) HasVoidAfter(index uint64) bool { return g.voidIndex > index }
