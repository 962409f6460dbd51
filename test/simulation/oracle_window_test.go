package simulation

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// isInWindow reports whether rows that were logged at clock are within the window of i when a is answered.
func (o *oracle) isInWindow(i *insert, clock manifest.InsertClock, a *attempt) bool {
	nowSeconds := o.positions[a.reply.Position].model.clock.Seconds
	return (i.window.Seconds == 0 || nowSeconds <= clock.Seconds+i.window.Seconds) &&
		(i.window.Count == 0 || a.reservedAt.model.clock.Count < clock.Count+i.window.Count)
}

// listClientShares returns the entries of clients that have written the rows of shares, also those that a replay has returned since.
func listClientShares(m *model, shares []*loggedShare) (written []loggedShare) {
	for _, s := range shares {
		if !s.isReplayed {
			written = append(written, *s)
			continue
		}
		for _, voided := range m.voided {
			if !voided.isReplayed && voided.key.number == s.key.number && voided.key.generation == s.key.generation {
				written = append(written, voided)
			}
		}
	}
	return written
}

// checkGeneration checks that an equal insert is a duplicate only within its window, and a new insert only after it.
func (o *oracle) checkGeneration(i *insert, generation uint32, reservedShares, shares []*loggedShare, a *attempt) {
	isConcurrent := func(s *loggedShare) bool {
		return a.reservedAt.getIndex() < s.index && s.index < a.reply.Position.Index
	}
	if i.window == (manifest.Window{}) || reservedShares == nil || slices.ContainsFunc(shares, isConcurrent) {
		return
	}
	m := a.reservedAt.model
	newest := slices.MaxFunc(reservedShares, func(a, b *loggedShare) int { return cmp.Compare(a.key.generation, b.key.generation) }).key.generation
	mayBeInside, isCertainlyInside := false, false
	for _, s := range listClientShares(m, reservedShares) {
		isInside := o.isInWindow(i, s.clock, a)
		mayBeInside = mayBeInside || isInside && s.key.generation == newest
		isCertainlyInside = isCertainlyInside || isInside && s.key.generation == generation && s.index > m.forcedIndex
	}
	switch {
	case isCertainlyInside:
	case generation > newest && !mayBeInside:
		o.recordCoverage("new generation")
	default:
		o.fail("block %d got generation %d, but generation %d is within the window %v: %t", i.number, generation, newest, i.window, mayBeInside)
	}
}

// checkAmbiguous checks that an equal insert is refused only if a replay, a part file or a later epoch leaves its age open.
func (o *oracle) checkAmbiguous(i *insert, shares []*loggedShare, a *attempt) {
	if i.window != (manifest.Window{}) && a.leader.machine.Manifest().DeletedAt != 0 {
		o.recordCoverage("equal insert after a delete")
		return
	}
	o.recordCoverage("ambiguous age")
	hasOpenAge := func(s *loggedShare) bool {
		isOfEarlierEpoch := a.leader.applied.getAncestor(s.index).head.Position.Epoch < a.reply.Position.Epoch
		// An election alone can hide seconds, but no insert.
		hasLostRecords := s.clock.Count <= a.leader.machine.Manifest().RecordLossCount
		return s.isReplayed || s.indexedAt != manifest.InsertClock{} || isOfEarlierEpoch && (i.window.Seconds != 0 || hasLostRecords)
	}
	if i.window == (manifest.Window{}) || !slices.ContainsFunc(slices.Concat(shares, a.reservedAt.model.listShares(i.number)), hasOpenAge) {
		o.fail("block %d is refused as ambiguous, but the log has the age of its rows", i.number)
	}
}
