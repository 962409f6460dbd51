package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const readTimeout = time.Second

// readWaiter is a request that logs nothing, and must not be answered by a deposed leader.
type readWaiter struct {
	id             uint64
	readIndexRound uint64
	deadline       time.Duration
	// answer returns the reply, or the refusal that ends the request if it is still not done at the deadline.
	answer func() (reply Reply, isDone bool)
}

// startRead answers with the present committed position.
func (g *Group) startRead(id uint64, read *Read) {
	if !read.IsVersionOnly && g.manifest.IsUncertain {
		g.reply(id, g.refuseUncertain())
		return
	}
	if !read.IsVersionOnly && g.isRebuildPending() {
		g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the shard is salvaging parts after a restore"))
		return
	}
	reply := Reply{Position: g.manifest.Head.Position, Version: g.manifest.Version}
	flushThrough := reply.Position
	if read.FlushThrough.Epoch == reply.Position.Epoch {
		flushThrough = read.FlushThrough
	}
	g.waitForConfirmation(id, func() (Reply, bool) {
		if !read.NeedsFlush {
			return reply, true
		}
		if refusal, isDone := g.checkFlush(flushThrough.Index); !isDone {
			refusal.Code, refusal.Position = errcode.AllReplicasAreStale, flushThrough
			return refusal, false
		}
		return reply, true
	})
}

// waitForConfirmation calls answer once another replica confirms, after this moment, that it has promised no later
// epoch. A later leader needs the promise of one of the two.
func (g *Group) waitForConfirmation(id uint64, answer func() (Reply, bool)) {
	l := g.leadership
	l.readIndexRound++
	l.requestReports()
	l.proposals.reads = append(l.proposals.reads, readWaiter{id: id, readIndexRound: l.readIndexRound, answer: answer, deadline: g.clock.Elapsed + readTimeout})
}

func (g *Group) replyToReads() {
	l := g.leadership
	confirmedReadIndexRound := l.getConfirmedReadIndexRound(g.config.Replica)
	l.proposals.reads = slices.DeleteFunc(l.proposals.reads, func(read readWaiter) bool {
		reply, isDone := Reply{Outcome: Refused, Code: errcode.TooFewLiveReplicas, Message: "no second replica confirmed the leader's position"}, false
		if read.readIndexRound <= confirmedReadIndexRound {
			reply, isDone = read.answer()
		}
		if !isDone && g.clock.Elapsed < read.deadline {
			return false
		}
		g.reply(read.id, reply)
		return true
	})
}
