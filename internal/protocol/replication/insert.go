package replication

import (
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

// getInsertRefusal says why a leader that takes other writes cannot take an insert.
func (g *Group) getInsertRefusal() (Reply, bool) {
	switch {
	case !g.state.Unindexed.isEmpty():
		return g.refuseUnindexed(), true
	case g.manifest.IsUncertain || g.ListUnproven() != nil:
		return g.refuseUncertain(), true
	case !g.IsStarted():
		return refuseTransiently(errcode.TableIsReadOnly, "the catalog has not recorded the creation of the table in this shard yet"), true
	}
	return Reply{}, false
}

// describeShard returns the input of the leader's reservation.Tickets.
func (g *Group) describeShard() reservation.Shard {
	return reservation.Shard{
		State: g.manifest, Table: g.table, ClockSeconds: g.advanceWindowClock(), Elapsed: g.clock.Elapsed, IsChangeInFlight: g.isChangeInFlight(),
		FindBlockWrites: g.findBlockWrites, PartLimit: g.getPartLimit(), FormatVersion: g.config.FormatVersion.Get(),
		GetVoidedBatches: g.config.GetVoidedBatches,
	}
}

func (g *Group) getPartLimit() reservation.PartLimit {
	return reservation.PartLimit{
		MaxPartCount: g.config.Limits.MaxPartsInPartition, CountMergeDebt: g.CountMergeDebt,
		CountWaitingParts: g.countWaitingParts, Queued: g.inventory.GetTotals().Queued,
		CountParts: func(partition string) (int, bool) {
			return g.inventory.CountMergeable(g.manifest, partition), g.areMergesStopped(partition)
		},
	}
}

// countWaitingParts returns 0 if partition has no pending merge, because waiting would not lower its part count. It leaves out the sources
// of large merges: they are planned only near the count at which a backfill slows down, and take seconds on a node that keeps up.
func (g *Group) countWaitingParts(partition string) int {
	merges := g.inventory.GetMerges(partition)
	if len(merges) == 0 {
		return 0
	}
	partCount := g.inventory.CountMergeable(g.manifest, partition)
	for _, merge := range merges {
		if merge.SizeBytes > mergeplan.SmallMergeBytes && !g.failedMerges[merge.Target] {
			partCount -= len(merge.Sources) - 1
		}
	}
	return partCount
}

// CountMergeDebt expresses the unmerged parts of the whole table as the part count of one partition that is as far behind.
// It is 0 while they only wait for wider merges, and Limits.MaxPartsInPartition at the table's limit.
func (g *Group) CountMergeDebt() int {
	limits := g.config.Limits
	unthrottledCount := limits.getUnthrottledPartsInTable()
	return max(g.inventory.GetTotals().UnmergedCount-unthrottledCount, 0) * limits.MaxPartsInPartition / max(limits.getMaxUnmergedParts()-unthrottledCount, 1)
}

func convertRefusal(refusal *reservation.Refusal) Reply {
	reply := Reply{Outcome: Refused, Code: refusal.Code, Message: refusal.Message, IsTransient: refusal.IsTransient, Delay: refusal.RetryDelay}
	if refusal.IsOutdated {
		reply.Outcome = Outdated
	}
	return reply
}

func (g *Group) reserveTicket(request *reservation.Request) Reply {
	shard := g.describeShard()
	grant, refusal := g.leadership.tickets.Reserve(shard, request)
	if refusal != nil {
		return convertRefusal(refusal)
	}
	return Reply{
		Ticket: grant.Ticket, Verdicts: grant.Verdicts, Delay: grant.Delay, IsFenceInWindow: grant.IsFenceInWindow, SalvageLookupTicket: grant.SalvageLookupTicket,
		Version: g.manifest.Version, ClockSeconds: shard.ClockSeconds, ReservedIndex: g.manifest.Index(),
		AcceptsEarlyCommit: shard.FormatVersion >= clusterformat.Version5,
	}
}

func (g *Group) commitTicket(id uint64, request *Commit) {
	l := g.leadership
	insert, existing, refusal := l.tickets.Commit(g.describeShard(), request.Ticket, &request.Insert)
	if refusal != nil {
		g.reply(id, convertRefusal(refusal))
		return
	}
	if l.proposals.insertedAt = g.clock.Elapsed; insert != nil {
		g.pauseWindowClock(0)
	}
	for index := 0; insert != nil && !request.IsDelivery && index < len(insert.Parts); index++ {
		l.throughput.Add(g.clock.Elapsed, insert.Parts[index].RowCount)
	}
	g.propose(&manifest.Entry{Insert: insert}, waiter{id: id, rows: existing})
}
