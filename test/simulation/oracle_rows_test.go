package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// rowFacts is what has happened to one row set, on any branch.
type rowFacts struct {
	acknowledged []*share      // The attempts on which an answer to a client has relied.
	movedTo      []*share      // The attempts in other partitions of which a replay was a duplicate.
	isExpired    bool          // The TTL has removed it.
	dequeuedAt   time.Duration // When an entry has last removed it from the queue.
	// remaining holds the copies that were left at damagedAt, when a fault last changed them. That is 0 if none has.
	remaining []*share
	damagedAt time.Duration
	// isUndecidable says that its replay has found its block ID taken by other values, or by an incomplete attempt in
	// other partitions. isSetAside says that salvage has then kept a file with it, for the operator.
	isUndecidable, isSetAside bool
	// isHeldForOffsets says that an operator has been shown it as a batch that overlaps, or is misplaced.
	isHeldForOffsets bool
	supersededAt     time.Duration // When salvage has last set a file with it aside as superseded.
}

func (o *oracle) getRow(key rowKey) *rowFacts {
	if o.rows[key] == nil {
		o.rows[key] = &rowFacts{}
	}
	return o.rows[key]
}

func (o *oracle) observeRefusal(parts []builtPart) {
	for _, part := range parts {
		for _, record := range part.records {
			record.isRefused = true
			o.checkRefusal(record.share)
		}
	}
}

// checkRefusal allows a refused attempt only as a copy of rows that another attempt has logged: on an operator's command,
// or to complete an insert after --from-parts.
func (o *oracle) checkRefusal(s *share) {
	if !s.isLogged || !s.isRefused {
		return
	}
	for _, records := range o.contents {
		if (s.isApproved || s.ticketEpoch < o.rebuiltEpoch) && slices.ContainsFunc(records, func(r insertRecord) bool { return r.key == s.key && r.isLogged && !r.isRefused }) {
			return
		}
	}
	o.fail("%s is logged, but its attempt was refused", s)
}

// observeAttempt checks the answer to a commit of a client.
func (o *oracle) observeAttempt(inserts []*insert, decisions *insertion.Insertion, a *attempt) {
	reserve := decisions.Reserve()
	o.log("insert %d of %d to %s: outcome %d at %s, verdicts %v %s",
		inserts[0].number, len(inserts), names[a.leader.replica], a.reply.Outcome, a.reply.Position, a.reservation.Verdicts, a.reply.Message)
	switch a.reply.Outcome {
	case replication.Unknown:
		o.recordCoverage("unknown")
		return
	case replication.Refused, replication.Outdated:
		o.observeRefusal(a.parts)
		return
	}
	if committed := o.positions[a.reply.Position]; committed.isLaterThan(o.acknowledged) {
		o.acknowledged = committed
	}
	o.checkVersion("a saved insert", a.reservedAt, a.reservation.Version, a.completedVersion)
	fence := o.catalog.committed.findLast(changesColumns, a.reservation.Version)
	if reserve.TableVersion < fence && !o.catalog.loss.isAmbiguous(a.reservation.Version) {
		o.fail("an insert that was planned at version %d was saved after the columns changed at version %d", reserve.TableVersion, fence)
	}
	for index, i := range inserts {
		if !i.stream.IsZero() {
			o.checkBatchResult(i, decisions.GetResult(index), a)
			continue
		}
		id := i.getBlock().ID
		verdict := a.reservation.Verdicts[slices.IndexFunc(reserve.Blocks, func(block manifest.Block) bool { return block.ID == id })]
		o.checkResult(i, decisions.GetResult(index), verdict.Generation, a)
	}
}

// listConcurrentShares returns the shares with the block ID number that were in the log at some time during a, and
// were not voided since. Those that were removed last come first.
func listConcurrentShares(number uint16, a *attempt) []*loggedShare {
	shares := a.leader.applied.model.listShares(number)
	for h := a.leader.applied; h != a.reservedAt; h = h.parent {
		if h.entry.Change == nil && h.entry.Drop == nil && h.entry.Dequeue == nil {
			continue
		}
		remaining := h.model.listShares(number)
		isRemaining := func(s *loggedShare) bool { return slices.Contains(remaining, s) }
		shares = append(shares, slices.DeleteFunc(h.parent.model.listShares(number), isRemaining)...)
	}
	return shares
}

func (o *oracle) checkResult(i *insert, result insertion.Result, generation uint32, a *attempt) {
	shares, reservedShares := listConcurrentShares(i.number, a), a.reservedAt.model.listShares(i.number)
	shares = slices.DeleteFunc(shares, func(s *loggedShare) bool { return s.index > a.reply.Position.Index })
	isDetached := slices.ContainsFunc(reservedShares, func(s *loggedShare) bool {
		return s.key.generation == generation && a.reservedAt.model.isDetached(s)
	})
	switch {
	case result.Kind == insertion.Undecided:
	case result.Kind == insertion.Conflict:
		o.checkConflict(i, shares, a)
	case result.Kind == insertion.Ambiguous:
		o.checkAmbiguous(i, shares, a)
	case result.Kind == insertion.Moved:
		o.checkMoved(i, generation, reservedShares, shares)
	case isDetached != (result.DetachedPartition != ""):
		o.fail("the answer for block %d names the detached partition %q, but its rows are detached: %t", i.number, result.DetachedPartition, isDetached)
	case isDetached:
		o.recordCoverage("detached duplicate")
	default:
		o.checkGeneration(i, generation, reservedShares, shares, a)
		if i.window != (manifest.Window{}) && o.hasDeletedRow(slices.DeleteFunc(slices.Clone(reservedShares), func(s *loggedShare) bool { return s.key.generation != generation }), a) {
			o.fail("block %d has no token, and is a duplicate of deleted rows", i.number)
		}
		o.observeSaved(i, generation, slices.DeleteFunc(shares, func(s *loggedShare) bool { return s.key.generation != generation }), a)
	}
}

func (o *oracle) observeSaved(i *insert, generation uint32, shares []*loggedShare, a *attempt) {
	o.recordCoverage("saved")
	if hasMoved(i, shares) {
		o.recordCoverage("moved partitions")
	}
	var live []*share
	for rowSet := range i.partitions {
		key := i.getKey(generation, rowSet)
		if !i.stream.IsZero() && !slices.ContainsFunc(a.parts, func(part builtPart) bool {
			return slices.ContainsFunc(part.records, func(record insertRecord) bool { return record.key == key })
		}) {
			continue // It completes a partial batch. checkBatchResult checks the records of the other partitions.
		}
		index := slices.IndexFunc(shares, func(s *loggedShare) bool { return s.key == key })
		if index < 0 {
			o.fail("%s was acknowledged without its rows", key)
		}
		row := o.getRow(key)
		row.acknowledged = append(row.acknowledged, shares[index].share)
		if slices.ContainsFunc(o.final.model.listShares(i.number), func(s *loggedShare) bool { return *s == *shares[index] }) {
			live = append(live, shares[index].share)
		}
	}
	o.checkHolders(live, a)
}

// checkReplay checks the answer on which salvage removes or sets aside its copy of replayed.
func (o *oracle) checkReplay(replayed *share, result insertion.Result, a *attempt) {
	shares := listConcurrentShares(replayed.key.number, a)
	switch index := slices.IndexFunc(shares, func(s *loggedShare) bool { return s.key == replayed.key }); {
	case result.Kind == insertion.Conflict:
		o.checkConflict(replayed.insert, shares, a)
		o.getRow(replayed.key).isUndecidable = true
	case result.Kind == insertion.RefusedRange, result.Kind == insertion.Undecided:
	case index >= 0:
		if row := o.getRow(replayed.key); shares[index].partition != replayed.partition {
			row.movedTo = append(row.movedTo, shares[index].share)
		}
	case result.Kind == insertion.Moved && hasMoved(replayed.insert, shares):
		o.recordCoverage("moved replay")
		o.getRow(replayed.key).isUndecidable = true
	default:
		o.fail("the replay of %s was acknowledged without its rows", replayed)
	}
}

// hasMoved reports whether shares stem from an attempt in other partitions than those of i. The rows of the two cannot
// be matched, so i does not restore those that were dropped or voided.
func hasMoved(i *insert, shares []*loggedShare) bool {
	return slices.ContainsFunc(shares, func(s *loggedShare) bool { return s.insert.shift != i.shift })
}

// checkMoved checks the refusal of an insert whose absent rows cannot be told. The earlier attempt can have been in
// flight at the reservation.
func (o *oracle) checkMoved(i *insert, generation uint32, reservedShares, shares []*loggedShare) {
	o.recordCoverage("moved partitions")
	isMovedAndIncomplete := func(shares []*loggedShare) bool {
		shares = slices.DeleteFunc(slices.Clone(shares), func(s *loggedShare) bool { return s.key.generation != generation })
		return hasMoved(i, shares) && len(shares) < len(i.partitions)
	}
	if !isMovedAndIncomplete(reservedShares) && !isMovedAndIncomplete(shares) {
		o.fail("block %d is refused as moved and incomplete, but the log has %d of its %d partitions", i.number, len(shares), len(i.partitions))
	}
}

func (o *oracle) checkConflict(i *insert, shares []*loggedShare, a *attempt) {
	o.recordCoverage("conflict")
	shares = slices.Concat(shares, a.reservedAt.model.listShares(i.number))
	if !slices.ContainsFunc(shares, func(s *loggedShare) bool { return s.key.content != i.content }) {
		o.fail("block %d conflicts, but the log has no other values for it", i.number)
	}
}

// checkRows checks that the converged group has every acknowledged row that nothing was allowed to remove. The model has
// checked that no row is there twice, or after its drop.
func (o *oracle) checkRows() {
	for _, n := range o.nodes {
		o.checkRead(n)
	}
	final, isPresent := o.nodes[0].applied.model, map[rowKey]bool{}
	for s := range final.iterateShares {
		isPresent[s.key] = true
	}
	var missing []string
	for key, row := range o.rows {
		for _, s := range row.acknowledged {
			switch {
			case isPresent[key] || row.isExpired || o.isDropped(s) || slices.ContainsFunc(row.movedTo, o.isDropped):
			case s.builtAt < row.dequeuedAt:
			case row.isSetAside || o.catalog.isUndetermined(s) || o.isResent(s):
			case o.isDestroyed(s) && o.mayDestroyRows():
				o.recordCoverage("row given up")
			default:
				missing = append(missing, s.String())
			}
		}
	}
	if missing != nil {
		o.fail("the group lacks the saved %s", slices.Min(missing))
	}
}
