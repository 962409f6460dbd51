package simulation

import (
	"cmp"
	"slices"
)

// catalogLoss is what forced generations of the catalog have given up.
type catalogLoss struct {
	statements []statement // They were committed, and a group may or may not have logged them.
	// The table versions in (firstVersion, lastVersion] exist on an abandoned branch. Both are 0 until a generation is forced.
	firstVersion, lastVersion uint64
	// hasReplacedGeneration says that the catalog has forked into two branches that each have a forced generation.
	hasReplacedGeneration bool
}

func (l *catalogLoss) isAmbiguous(version uint64) bool {
	return l.firstVersion < version && version <= l.lastVersion
}

func (v *catalogVersion) contains(other *catalogVersion) bool {
	return v.history.Contains(other.history.GetHead())
}

// observeCommitted checks that the catalog forks only at an entry that an operator has forced.
func (w *world) observeCommitted(v *catalogVersion) {
	c := &w.catalog
	if v.isCommitted {
		return
	}
	v.isCommitted = true
	w.log("catalog entry %s, table version %d: %s", v.history.GetHead(), v.version, v.changes[len(v.changes)-1].Summary)
	if v.changes[len(v.changes)-1].ForcedGenerationCount > 0 {
		w.recordCoverage("forced generation")
		c.loss.add(v.parent, v.parent)
	}
	if !v.contains(c.committed) {
		shared := v.findSharedPrefix(c.committed).history.GetHead()
		if max(v.history.GetHead().Generation, c.committed.history.GetHead().Generation) == shared.Generation {
			w.fail("the catalog has forked after entry %s without a forced generation", shared)
		}
		w.recordCoverage("catalog fork")
		if min(v.history.GetHead().Generation, c.committed.history.GetHead().Generation) > shared.Generation {
			c.loss.hasReplacedGeneration = true
		}
		if v.history.GetHead().Generation == c.committed.history.GetHead().Generation { // Either branch can prevail.
			c.loss.add(v.findSharedPrefix(c.committed), c.committed)
		}
	}
	if compareHeads(v.history.GetHead(), c.committed.history.GetHead()) > 0 {
		c.setCommitted(v)
	} else {
		c.loss.add(v.findSharedPrefix(c.committed), v)
	}
}

func (c *catalog) setCommitted(v *catalogVersion) {
	if !v.contains(c.committed) {
		c.loss.add(v.findSharedPrefix(c.committed), c.committed)
	}
	c.committed = v
}

func (v *catalogVersion) findSharedPrefix(other *catalogVersion) *catalogVersion {
	for !other.contains(v) {
		v = v.parent
	}
	return v
}

// add records that the entries of abandoned after shared are given up.
func (l *catalogLoss) add(shared, abandoned *catalogVersion) {
	l.statements = append(l.statements, abandoned.statements[len(shared.statements):]...)
	l.firstVersion, l.lastVersion = min(cmp.Or(l.firstVersion, shared.version), shared.version), max(l.lastVersion, abandoned.version)
}

// isUndetermined reports whether the state of s depends on DDL that an operator has given up, or whose version an
// abandoned branch has used too.
func (c *catalog) isUndetermined(s *share) bool {
	return slices.ContainsFunc(c.loss.statements, func(lost statement) bool { return lost.affects(s) }) ||
		c.loss.lastVersion > 0 && slices.ContainsFunc(c.committed.statements, func(kept statement) bool {
			return kept.affects(s) && c.loss.isAmbiguous(kept.version)
		})
}
