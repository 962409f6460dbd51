package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// A follower that writes an insert can send its Commit as soon as it has staged the parts itself. The leader holds that request until
// its own copy is the second. That saves the round trip from the leader's copy to the writer and back (journal/commit-latency.md).

// earlyCommitTimeout ends the wait for the leader's copy. The writer then waits for any second one, which can be that of the third replica.
const earlyCommitTimeout = 50 * time.Millisecond

// earlyCommit is a request that has had no effect yet.
type earlyCommit struct {
	id       uint64
	commit   *Commit
	deadline time.Duration
}

// hasSecondCopy reports whether commit may be logged: no entry names rows that fewer than two replicas have staged.
func (g *Group) hasSecondCopy(commit *Commit) bool {
	return commit.Holders == 0 || commit.Holders.With(g.config.Replica).Len() >= quorumSize && g.inventory.HasStagedParts(commit.Ticket, commit.Insert.Parts)
}

func (g *Group) holdEarlyCommit(id uint64, commit *Commit) {
	p := &g.leadership.proposals
	p.earlyCommits = append(p.earlyCommits, earlyCommit{id: id, commit: commit, deadline: g.clock.Elapsed + earlyCommitTimeout})
}

// resumeEarlyCommits submits those again that have their second copy, as if they had arrived now.
func (g *Group) resumeEarlyCommits() {
	p := &g.leadership.proposals
	held := p.earlyCommits
	p.earlyCommits = nil
	for _, early := range held {
		switch {
		case g.hasSecondCopy(early.commit):
			g.Submit(early.id, &Request{Commit: early.commit})
		case g.clock.Elapsed >= early.deadline:
			refusal := refuse(errcode.TooFewLiveReplicas, "the leader has not staged the parts within %v", earlyCommitTimeout)
			refusal.LacksSecondCopy = true
			g.reply(early.id, refusal)
		default:
			p.earlyCommits = append(p.earlyCommits, early)
		}
	}
}
