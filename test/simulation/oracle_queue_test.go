package simulation

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The oracle of a shard treats a queued copy like any insert, until an entry removes it. This file checks that its home has it by then,
// from when on the oracle of the home answers for it.

// checkDeliverable checks that no statement up to tableVersion has removed queued.
func (o *oracle) checkDeliverable(queued *share, tableVersion uint64) {
	if isDropped, isDetached := o.catalog.committed.getRowState(queued, tableVersion); (isDropped || isDetached) && !o.catalog.isUndetermined(queued) {
		o.fail("the removed %s is delivered at version %d", queued, tableVersion)
	}
}

// observeDelivery checks the answer on which a leader removes queued, which this shard knows as converted.
func (o *oracle) observeDelivery(queued *share, converted *insert, result insertion.Result, a *attempt) {
	shares, key := listConcurrentShares(converted.number, a), converted.getKey(0, int(queued.key.rowSet))
	index := slices.IndexFunc(shares, func(s *loggedShare) bool { return s.key == key && s.index <= a.reply.Position.Index })
	if index < 0 {
		o.fail("the delivery of %s was acknowledged without its rows", queued)
	}
	o.recordCoverage(map[bool]string{false: "delivery", true: "duplicate delivery"}[result.Kind == insertion.Duplicate])
	row := o.getRow(key)
	row.acknowledged, queued.isSettled = append(row.acknowledged, shares[index].share), true
	if row.damagedAt != 0 {
		o.countCopies([]rowKey{key})
	}
}

func (o *oracle) applyDequeue(m *model, entry *manifest.Entry) {
	for _, blocks := range entry.Dequeue.Parts {
		partition, start, end := m.findParts(blocks)
		if blocks.Min <= partition.detachedThrough {
			continue
		}
		for _, s := range partition.replaceParts(start, end) {
			if !s.isSettled {
				o.fail("entry %s removes the undelivered %s", entry.Position, s.share)
			}
			o.getRow(s.key).dequeuedAt = o.now
		}
	}
}

// checkTableRead checks that snapshots, which were opened after expected was acknowledged, have those inserts.
func (w *world) checkTableRead(expected []acknowledgedCopy, snapshots map[*group]*model) {
	if w.catalog.loss.lastVersion > 0 || slices.ContainsFunc(w.groups, func(g *group) bool { return g.mayLackRows(snapshots[g]) }) {
		return
	}
	for _, copied := range expected {
		for rowSet := range copied.partitions {
			if key := copied.origin.getKey(0, rowSet); !w.isAccountedFor(copied, rowSet, snapshots[w.routeInsert(copied.origin)]) {
				w.fail("an unmarked read lacks the queued %s", key)
			}
		}
	}
}

// mayLackRows reports whether an operator has given up rows of the shard.
func (g *group) mayLackRows(m *model) bool {
	return g.oracle.hasForked || slices.ContainsFunc([]*model{m, g.oracle.final.model}, func(m *model) bool { return m.forcedIndex != 0 || m.isRebuilt || m.voided != nil })
}

// isAccountedFor reports whether the home has a row set of copied in snapshot, or a statement or a conflict explains its absence.
func (w *world) isAccountedFor(copied acknowledgedCopy, rowSet int, snapshot *model) bool {
	key := copied.origin.getKey(0, rowSet)
	if slices.ContainsFunc(snapshot.listShares(key.number), func(s *loggedShare) bool { return s.key == key }) {
		return true
	}
	isRemoved := func(s *share) bool {
		return slices.ContainsFunc(w.catalog.committed.statements, func(later statement) bool { return later.affects(s) })
	}
	rejected := copied.shard.copyInsert(copied.origin, "rejected-").getKey(0, rowSet)
	return isRemoved(&share{partition: copied.getPartition(rowSet), version: copied.version}) || copied.shard.oracle.getRow(rejected).acknowledged != nil ||
		slices.ContainsFunc(w.routeInsert(copied.origin).oracle.getRow(key).acknowledged, isRemoved)
}

// checkQueuedInserts checks the converged table.
func (w *world) checkQueuedInserts() {
	snapshots := map[*group]*model{}
	for _, g := range w.groups {
		snapshots[g] = g.nodes[0].applied.model
	}
	w.checkTableRead(w.queued.acknowledged, snapshots)
}
