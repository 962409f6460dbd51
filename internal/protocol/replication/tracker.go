package replication

import (
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// tracker turns the replicas' reports into what a leader needs to know: the commit index, and who holds which rows.
type tracker struct {
	start     manifest.Position              // Of the epoch start.
	followers [replicaCount]followerProgress // Includes the leader itself.
}

// followerProgress is what a leader knows of one replica.
type followerProgress struct {
	report      Report // The latest. Zero if there is none.
	hasReport   bool
	reportedAt  time.Duration
	isConfirmed bool              // The registry has confirmed this leader since report.Process was first seen.
	fasterSince time.Duration     // Since when the replica is faster than the leader, or 0.
	known       manifest.Progress // Outlives the replica's process.
	// hasHeldCopies says that a peer has had held files too since report.HasHeldFiles was set. The reports of that peer then stand for them.
	hasHeldCopies bool

	next              uint64 // The index of the next entry to send.
	needsSnapshot     bool
	unansweredAppends int
	appendSentAt      time.Duration
	sentCommitIndex   uint64
	isAppendDue       bool
}

func (p *followerProgress) recordReport(report *Report, now time.Duration) {
	p.report, p.hasReport, p.reportedAt, p.unansweredAppends = *report, true, now, 0
	if report.Match > 0 {
		p.known = manifest.Progress{Held: report.Match, Journaled: report.Match}
		for _, gap := range report.Gaps {
			p.known.Held = min(p.known.Held, gap.Min-1)
		}
	}
}

// getMatch returns the index up to which replica counts toward commitment. A replica counts only once it
// has journaled the epoch start: an older entry that two replicas hold can still lose to a later epoch.
// A new process also needs its confirmation, because it can run on an old disk that has forgotten such an epoch.
func (t *tracker) getMatch(replica int) uint64 {
	report := &t.followers[replica].report
	if !t.followers[replica].isConfirmed || report.State == Recovering || report.Epoch != t.start.Epoch || report.Match < t.start.Index {
		return 0
	}
	return report.Match
}

// getQuorumMatch returns the highest index that a quorum has journaled.
func (t *tracker) getQuorumMatch() uint64 {
	var matches [replicaCount]uint64
	for replica := range matches {
		matches[replica] = t.getMatch(replica)
	}
	slices.Sort(matches[:])
	return matches[replicaCount-quorumSize]
}

// isHeldByQuorum reports whether the same quorum has journaled index and has the rows of ranges.
func (t *tracker) isHeldByQuorum(index uint64, ranges []manifest.Range) bool {
	holderCount := 0
	for replica := range t.followers {
		if t.getMatch(replica) >= index && !overlapsAny(t.followers[replica].report.Gaps, ranges) {
			holderCount++
		}
	}
	return holderCount >= quorumSize
}

// getConfirmedReadIndexRound returns the last round that both followers have answered while verified, or one of them
// and the registry, which has confirmed checkedRound. One follower alone is not enough: a second process of its node or
// of the leader's can have started a later epoch with the third replica.
func (t *tracker) getConfirmedReadIndexRound(leader int, checkedRound uint64) uint64 {
	var rounds [replicaCount]uint64
	for replica := range t.followers {
		if report := &t.followers[replica].report; report.State == Verified && report.Epoch == t.start.Epoch {
			rounds[replica] = report.ReadIndexRound
		}
	}
	first, second := rounds[(leader+1)%replicaCount], rounds[(leader+2)%replicaCount]
	return max(min(first, second), min(max(first, second), checkedRound))
}

func (t *tracker) getProgress() (progress [replicaCount]manifest.Progress) {
	for replica := range progress {
		progress[replica] = t.followers[replica].known
	}
	return progress
}

// listUnconfirmed returns the process of each replica that waits for a confirmation of the leader, or 0.
func (t *tracker) listUnconfirmed() (processes [replicaCount]manifest.ProcessID) {
	for replica := range t.followers {
		if progress := &t.followers[replica]; !progress.isConfirmed {
			processes[replica] = progress.report.Process
		}
	}
	return processes
}

// confirmProcesses records that the registry has confirmed the leader after processes had started.
func (t *tracker) confirmProcesses(processes [replicaCount]manifest.ProcessID) {
	for replica, process := range processes {
		if progress := &t.followers[replica]; process != 0 && progress.report.Process == process {
			progress.isConfirmed, progress.isAppendDue = true, true
		}
	}
}

// requestReports makes an Append due for every replica.
func (t *tracker) requestReports() {
	for replica := range t.followers {
		t.followers[replica].isAppendDue = true
	}
}

// overlapsAny compares one of ranges with others only if it lies within their span, which is one index for an insert.
func overlapsAny(ranges, others []manifest.Range) bool {
	if len(ranges) == 0 {
		return false
	}
	span := manifest.Range{Min: math.MaxUint64}
	for _, other := range others {
		span.Min, span.Max = min(span.Min, other.Min), max(span.Max, other.Max)
	}
	return slices.ContainsFunc(ranges, func(r manifest.Range) bool {
		return span.Overlaps("", r.Min, r.Max) &&
			slices.ContainsFunc(others, func(other manifest.Range) bool { return r.Overlaps(other.Partition, other.Min, other.Max) })
	})
}
