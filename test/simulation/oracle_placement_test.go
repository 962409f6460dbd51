package simulation

import (
	"reflect"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// This file checks the invariants I1 to I4 of docs/placement.md. converge checks I5.

// placementFacts is what the oracle of one shard knows for the checks across shards.
type placementFacts struct {
	// isSettled says that the final history has no audit or repair to finish.
	isSettled bool
	// checked is the last history that checkPlacement got, and checkedState its state.
	checked      *history
	checkedState *placementState
	// isLostWithoutCut holds the rows that a fork outside the fault model has abandoned.
	isLostWithoutCut map[rowKey]bool
}

type placementState struct {
	manifest.ReadState
	isSettled bool
}

// sighting says that a replica has had a visible share in a state, in which a query can have opened its snapshot.
type sighting struct {
	*share
	state *placementState
}

// observeLoss records that a fork or a void has taken s, which awaits salvage from now on.
func (o *oracle) observeLoss(s *loggedShare) {
	if !s.isPending || !s.isResolved {
		o.getRow(s.key).answers = nil
	}
}

func (o *oracle) observeFork(adopted, abandoned *history) {
	isHidden := o.hasRevivedLeader || adopted.hiddenForkIndex > 0 && !abandoned.contains(adopted.getAncestor(adopted.hiddenForkIndex))
	isKept := map[insertRecord]bool{}
	for s := range adopted.model.iterateShares {
		isKept[insertRecord{share: s.share, isPending: s.isPending}] = true
	}
	for s := range abandoned.model.iterateShares {
		if !isKept[insertRecord{share: s.share, isPending: s.isPending}] {
			o.observeLoss(s)
			o.isLostWithoutCut[s.key] = o.isLostWithoutCut[s.key] || isHidden && !s.isPending
		}
	}
}

// isExcluded reports whether I1 and I2 leave out the shard's copy of s.
func (o *oracle) isExcluded(s *share) bool {
	return o.getRow(s.key).isExpired || o.isLostWithoutCut[s.key]
}

// checkPlacement takes each history when a replica first has it as its manifest.
func (o *oracle) checkPlacement(h *history, applied *manifest.Manifest) {
	p := &applied.Placement
	state := &placementState{applied.GetReadState(o.shard), p.Shards.Count <= 1 && len(o.groups) == 1 || !p.NeedsAudit && !p.NeedsRepair(o.shard)}
	if h == o.final {
		o.isSettled = state.isSettled
	}
	if len(o.allGroups) == 1 {
		return
	}
	var checkedIndex uint64
	if reflect.DeepEqual(state, o.checkedState) && h.contains(o.checked) {
		checkedIndex = o.checked.getIndex()
	}
	o.checked, o.checkedState = h, state
	added := map[uint16]*share{}
	for s := range h.model.iterateShares {
		if s.index <= checkedIndex || s.isPending || o.isExcluded(s.share) {
			continue
		}
		added[s.insert.routingNumber] = s.share
		if !h.model.isDetached(s) && h.model.version != 0 {
			o.checkSighting(sighting{s.share, state})
		}
	}
	if h == o.final && o.isSettled && len(added) > 0 {
		o.checkOwnership(added)
	}
}

// checkOwnership checks I1 for shares of the shard, by their routing IDs.
func (o *oracle) checkOwnership(stored map[uint16]*share) {
	for _, other := range o.groups {
		if other == o.group || !other.oracle.isSettled {
			continue
		}
		for s := range other.oracle.final.model.iterateShares {
			if own := stored[s.insert.routingNumber]; own != nil && !s.isPending && !other.oracle.isExcluded(s.share) {
				o.fail("two shards store one routing ID: this one has %s, and shard %d has %s", own, other.shard, s.share)
			}
		}
	}
}

// checkSighting checks I2 for every result that is possible: a stale snapshot can be of any age, and of any branch.
func (o *oracle) checkSighting(added sighting) {
	key := added.key
	key.content = 0
	for _, earlier := range o.sightings[key] {
		other := o.groups[earlier.state.Shard-1].oracle
		if other == o || other.isExcluded(earlier.share) {
			continue
		}
		o.recordCoverage("row in a second shard")
		if passesFloorCheck(earlier.state.ReadState, added.state.ReadState) {
			o.fail("a result can count an insert twice: %s in %+v, and %s in %+v", added.share, *added.state, earlier.share, *earlier.state)
		}
	}
	o.sightings[key] = append(o.sightings[key], added)
}

// checkResult checks I3 and I4 for a result that is not marked stale.
func (q *query) checkResult() {
	q.recordCoverage("fresh query")
	isPresent := map[rowKey]bool{}
	for _, record := range q.records {
		isPresent[record.key] = true
		if isDropped, _ := q.catalog.committed.getRowState(record.share, q.completedVersion); isDropped && !q.catalog.isUndetermined(record.share) {
			q.fail("a fresh result has %s, whose drop was complete before it", record.share)
		}
	}
	var missing []string
	for key, row := range q.rows {
		if isPresent[key] || row.isExpired || row.isSuperseded ||
			slices.ContainsFunc(row.movedTo, q.mayOmit) || slices.ContainsFunc(row.detachedAs, q.mayOmit) {
			continue
		}
		for _, s := range row.answers {
			if s.time < q.startedAt && !q.mayOmit(s.share) {
				missing = append(missing, s.String())
			}
		}
	}
	if missing != nil {
		q.fail("a fresh result lacks %s, which was acknowledged before its start at %s", slices.Min(missing), q.startedAt)
	}
}

// mayOmit reports whether s is dropped or detached at a table version that a shard had during the query.
func (q *query) mayOmit(s *share) bool {
	v := q.catalog.committed
	isHiddenAt := func(version uint64) bool {
		isDropped, isDetached := v.getRowState(s, version)
		return isDropped || isDetached
	}
	first, last := slices.Min(q.versions), slices.Max(q.versions)
	return isHiddenAt(first) || q.catalog.isUndetermined(s) || slices.ContainsFunc(v.statements, func(later statement) bool {
		return first < later.version && later.version <= last && isHiddenAt(later.version)
	})
}
