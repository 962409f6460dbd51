package simulation

import (
	"cmp"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// rowFacts is what has happened to one row set, on any branch.
type rowFacts struct {
	acknowledged []*share // The attempts on which an answer to a client has relied.
	movedTo      []*share // The attempts in other partitions of which a replay was a duplicate.
	isExpired    bool     // The TTL has removed it.
	// remaining holds the copies that were left at damagedAt, when a fault last changed them. That is 0 if none has.
	remaining []*share
	damagedAt time.Duration
	// isSuperseded says that its replay has found its block ID taken by other values, or by an attempt in other partitions.
	isSuperseded bool
	// detachedAs holds the detached attempts of which a replay was a duplicate.
	detachedAs []*share
	// answers holds those to clients and to replays since a fork or a void last took the row.
	answers []answer
}

// answer is a share on which the reply to a commit has relied.
type answer struct {
	*share
	time time.Duration
}

func (w *world) getRow(key rowKey) *rowFacts {
	if w.rows[key] == nil {
		w.rows[key] = &rowFacts{}
	}
	return w.rows[key]
}

func (o *oracle) observeRefusal(parts []builtPart) {
	for _, part := range parts {
		for _, record := range part.records {
			record.isRefused = true
			o.checkRefusal(record.share)
		}
	}
}

// checkRefusal allows what --from-parts announces: rows that were never acknowledged can appear.
func (o *oracle) checkRefusal(s *share) {
	if s.isLogged && s.isRefused && !slices.ContainsFunc(o.groups, func(g *group) bool { return g.oracle.flags.FromParts && g.diskFaultCount > 0 }) {
		o.fail("%s is logged, but its attempt was refused", s)
	}
}

// observeAttempt checks the answer to a commit of a client.
func (o *oracle) observeAttempt(inserts []*insert, a *attempt) {
	reserve := a.hop.decisions.Reserve()
	o.log("insert %d of %d to %s: outcome %d at %s, verdicts %v %s",
		inserts[a.hop.blockIndexes[0]].number, len(a.hop.blockIndexes), names[a.leader.replica], a.reply.Outcome, a.reply.Position, a.reservation.Verdicts, a.reply.Message)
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
	o.checkVersion("a saved insert", a.reservation.Version, a.completedVersion)
	fence := o.catalog.committed.findLast(changesColumns, a.reservation.Version)
	if reserve.TableVersion < fence && !o.catalog.loss.isAmbiguous(a.reservation.Version) {
		o.fail("an insert that was planned at version %d was saved after the columns changed at version %d", reserve.TableVersion, fence)
	}
	for index, result := range a.hop.iterateResults {
		o.checkResult(inserts[index], result, a.getGeneration(index), a)
	}
}

// listConcurrentShares returns the shares with the block ID number that were in the log at some time during a, and
// were not voided since. Those that were removed last come first.
func listConcurrentShares(number uint16, a *attempt) []*loggedShare {
	shares := a.leader.applied.model.listShares(number)
	for h := a.leader.applied; h != a.reservedAt; h = h.parent {
		if h.entry.Change == nil && h.entry.Drop == nil {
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
		return s.generation == generation && a.reservedAt.model.isDetached(s)
	})
	switch {
	case !isAnswer(result):
	case result.Kind == insertion.Pending:
		o.observePending(i, a)
	case result.Kind == insertion.Conflict:
		o.checkConflict(i, shares, a)
	case isDetached != (result.DetachedPartition != ""):
		o.fail("the answer for block %d names the detached partition %q, but its rows are detached: %t", i.number, result.DetachedPartition, isDetached)
	case isDetached:
		o.recordCoverage("detached duplicate")
	default:
		o.checkGeneration(i, manifest.Handoff{}, generation, shares, a)
		o.observeSaved(i, generation, slices.DeleteFunc(shares, func(s *loggedShare) bool { return s.generation != generation }), a)
	}
}

// checkGeneration checks that an equal insert is a duplicate within its window, and a new insert after it.
func (o *oracle) checkGeneration(i *insert, handoff manifest.Handoff, generation uint32, shares []*loggedShare, a *attempt) {
	isConcurrent := func(s *loggedShare) bool {
		return a.reservedAt.getIndex() < s.index && s.index < a.reply.Position.Index
	}
	if i.window == (manifest.Window{}) || slices.ContainsFunc(shares, isConcurrent) {
		return
	}
	var isRepeated, mayRepeat bool
	var certain []uint32
	var expired uint32 // The window of an earlier generation has ended too, even if salvage has logged it later.
	for _, s := range a.reservedAt.model.listShares(i.number) {
		isCertain, isPossible := a.reservedAt.model.isInWindow(s, i.window, handoff)
		if s.generation == generation {
			isRepeated, mayRepeat = true, mayRepeat || isPossible
		}
		if isCertain {
			certain = append(certain, s.generation)
		} else if handoff.AcceptedAt == 0 && s.handoff.AcceptedAt == 0 {
			expired = max(expired, s.generation)
		}
	}
	switch {
	case isRepeated && !mayRepeat:
		o.fail("block %d got generation %d, which is outside the window %v", i.number, generation, i.window)
	case isRepeated:
	case certain != nil && slices.Max(certain) >= expired:
		o.fail("block %d got generation %d, but generation %d is within the window %v", i.number, generation, slices.Max(certain), i.window)
	case generation > 0:
		o.recordCoverage("new generation")
	}
}

// isInWindow reports whether s makes an equal insert a duplicate, which was handed off unless handoff is zero. Reading a
// block ID from a file starts its window again, and loses the time of its entry.
func (m *model) isInWindow(s *loggedShare, window manifest.Window, handoff manifest.Handoff) (isCertain, isPossible bool) {
	isRecent := func(clock manifest.InsertClock) bool {
		return (window.Seconds == 0 || m.clock.Seconds <= clock.Seconds+window.Seconds) && (window.Count == 0 || m.clock.Count < clock.Count+window.Count)
	}
	seconds, isRecentlyIndexed := int64(window.Seconds), s.isIndexed && isRecent(s.indexedAt)
	switch writtenAt := cmp.Or(s.handoff.AcceptedAt, s.unixTime); {
	case handoff.AcceptedAt != 0:
		isClose := max(handoff.AcceptedAt-writtenAt, writtenAt-handoff.AcceptedAt) <= seconds
		if s.handoff.AcceptedAt != 0 {
			return isClose, isClose
		}
		return isClose && !s.isIndexed, isClose || isRecentlyIndexed || writtenAt < handoff.AcceptedAt && isRecent(s.clock)
	case s.handoff.AcceptedAt != 0:
		return max(m.insertedAt, s.unixTime) <= writtenAt+seconds, m.insertedAt <= writtenAt+seconds
	}
	return isRecent(s.clock), isRecent(s.clock) || isRecentlyIndexed
}

func (o *oracle) observeSaved(i *insert, generation uint32, shares []*loggedShare, a *attempt) {
	o.recordCoverage("saved")
	if hasMoved(i, shares) {
		o.recordCoverage("moved partitions")
	}
	var saved []*loggedShare
	for rowSet := range i.partitions {
		key := i.getKey(generation, rowSet)
		index := slices.IndexFunc(shares, func(s *loggedShare) bool { return s.getLoggedKey() == key })
		if index < 0 && hasMoved(i, shares) {
			continue
		}
		if index < 0 {
			o.fail("%s was acknowledged without its rows", key)
		}
		saved = append(saved, shares[index])
	}
	o.observeAcknowledged(saved...)
	o.observeAnswer(saved, a)
}

func (o *oracle) observePending(i *insert, a *attempt) {
	o.recordCoverage("handoff")
	var pending []*loggedShare
	for s := range o.positions[a.reply.Position].model.iterateShares {
		if s.isPending && s.index == a.reply.Position.Index && s.insert == i {
			pending = append(pending, s)
		}
	}
	if len(pending) != len(i.partitions) {
		o.fail("block %d was acknowledged without its rows: %d of %d row sets are pending", i.number, len(pending), len(i.partitions))
	}
	o.observeAcknowledged(pending...)
	o.observeAnswer(pending, a)
}

func (o *oracle) observeAcknowledged(shares ...*loggedShare) {
	for _, s := range shares {
		row := o.getRow(s.key)
		row.acknowledged = append(row.acknowledged, s.share)
	}
}

// observeAnswer checks the holders of the shares on which the answer to a relies, unless they have been removed since.
func (o *oracle) observeAnswer(shares []*loggedShare, a *attempt) {
	var live []*loggedShare
	for s := range o.final.model.iterateShares {
		if slices.ContainsFunc(shares, func(answered *loggedShare) bool { return answered.share == s.share && *answered == *s }) {
			row := o.getRow(s.key)
			live, row.answers = append(live, s), append(row.answers, answer{s.share, o.now})
		}
	}
	o.checkHolders(live, a)
}

// checkReplay checks the answer on which salvage or a resolver removes or sets aside its copy of replayed.
func (o *oracle) checkReplay(replayed *share, result insertion.Result, generation uint32, a *attempt) {
	shares, row := listConcurrentShares(replayed.key.number, a), o.getRow(replayed.key)
	key := replayed.insert.getKey(generation, int(replayed.key.rowSet))
	replayed.isResolved = true
	if replayed.handoff != (manifest.Handoff{}) {
		o.checkGeneration(replayed.insert, replayed.handoff, generation, shares, a)
	}
	switch index := slices.IndexFunc(shares, func(s *loggedShare) bool { return s.getLoggedKey() == key && s.index <= a.reply.Position.Index }); {
	case result.Kind == insertion.Conflict:
		o.checkConflict(replayed.insert, shares, a)
		row.isSuperseded = true
	case index >= 0:
		o.observeReplacement(replayed, shares[index], result)
		o.observeAnswer(shares[index:index+1], a)
	case hasMoved(replayed.insert, shares):
		o.recordCoverage("moved replay")
		row.isSuperseded = true
	default:
		o.fail("the replay of %s was acknowledged without its rows", replayed)
	}
}

// observeReplacement records that stored stands for replayed from now on.
func (o *oracle) observeReplacement(replayed *share, stored *loggedShare, result insertion.Result) {
	switch row := o.getRow(replayed.key); {
	case stored.key != replayed.key:
		o.recordCoverage("pending duplicate within its window")
		row.isSuperseded = true
		o.observeAcknowledged(stored)
	case stored.partition != replayed.partition:
		row.movedTo = append(row.movedTo, stored.share)
	case result.DetachedPartition != "":
		row.detachedAs = append(row.detachedAs, stored.share)
	}
}

// hasMoved reports whether shares stem from an attempt in other partitions than those of i. The rows of the two cannot
// be matched, so i does not restore those that were dropped or voided.
func hasMoved(i *insert, shares []*loggedShare) bool {
	return slices.ContainsFunc(shares, func(s *loggedShare) bool { return s.insert.shift != i.shift })
}

func (o *oracle) checkConflict(i *insert, shares []*loggedShare, a *attempt) {
	o.recordCoverage("conflict")
	shares = slices.Concat(shares, a.reservedAt.model.listShares(i.number))
	if !slices.ContainsFunc(shares, func(s *loggedShare) bool { return s.key.content != i.content }) {
		o.fail("block %d conflicts, but the log has no other values for it", i.number)
	}
}

// checkRows checks that the converged table has every acknowledged row that nothing was allowed to remove. The models and
// checkPlacement have checked that no row is there twice, or after its drop.
func (w *world) checkRows() {
	isPresent := map[rowKey]bool{}
	for _, g := range w.groups {
		for _, n := range g.nodes {
			g.oracle.checkRead(n)
		}
		for s := range g.nodes[0].applied.model.iterateShares {
			isPresent[s.key] = isPresent[s.key] || !s.isPending
		}
	}
	var missing []string
	for key, row := range w.rows {
		for _, s := range row.acknowledged {
			switch {
			case isPresent[key] || row.isExpired || w.isDropped(s) || slices.ContainsFunc(row.movedTo, w.isDropped):
			case row.isSuperseded || w.catalog.isUndetermined(s) || slices.ContainsFunc(row.movedTo, w.catalog.isUndetermined):
			case w.isDestroyed(row) && w.mayDestroyRows():
				w.recordCoverage("row given up")
			default:
				missing = append(missing, s.String())
			}
		}
	}
	if missing != nil {
		w.fail("the table lacks the saved %s", slices.Min(missing))
	}
}
