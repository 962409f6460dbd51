package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// A leader deduplicates with its own index, logs the DDL of its own catalog, and plans merges and the TTL from its own
// files. A fault of its disk can therefore stop the group while its heartbeats continue. Each replica reports its worst
// such fault, and a leader hands over to a replica with a lesser one. Equal faults cause no handover.

const (
	// progressTimeout is how long a journal sync, or the oldest missing part, can be awaited before that is an impairment.
	progressTimeout = 5 * time.Second
	// impairmentLifetime is how long a replica reports an impairment that has ended, so that disks which are slow
	// in turn do not pass the leadership around. It also separates the handovers of one replica.
	impairmentLifetime = 30 * time.Second
	// impairedHandoverDelay is how long a less impaired successor must exist before the handover.
	impairedHandoverDelay = 5 * time.Second
	// indexProbeInterval paces the repetition of a failed read of the block ID index.
	indexProbeInterval = 5 * time.Second
	// registryProbeLifetime is how long a follower reports a successful probe of the registry. It probes again after half of it.
	registryProbeLifetime = 5 * time.Second
)

// Impairment is a fault that keeps a running replica from part of a leader's work. A higher value stops more of it.
type Impairment uint8

const (
	unimpaired Impairment = iota
	failedMerge
	unreadableParts
	missingParts
	outdatedTable // Only a leader can tell, by comparing the reports.
	unreadableIndex
	stalledJournal
)

func (i Impairment) String() string {
	return [...]string{
		"it is not impaired", "one of its merges fails", "it cannot read its parts", "it has not stored the parts that it lacks",
		"its copy of the catalog is behind", "it cannot read its block IDs", "its journal does not sync",
	}[min(i, stalledJournal)]
}

// TableProgress says how far a node's copy of the catalog has followed a table. It is zero if the copy lacks the table.
type TableProgress struct {
	_                     struct{} `cbor:",toarray"`
	GenerationID, Version uint64
	IsStarted             bool
}

func (p TableProgress) isBehind(other TableProgress) bool {
	return p.GenerationID == other.GenerationID && (p.Version < other.Version || p.Version == other.Version && !p.IsStarted && other.IsStarted)
}

func (g *Group) getTableProgress() TableProgress {
	if g.table == nil {
		return TableProgress{}
	}
	return TableProgress{GenerationID: g.table.GetGenerationID(), Version: g.table.Version, IsStarted: g.table.IsStarted}
}

// progressTimer measures how long the same item has been awaited.
type progressTimer struct {
	awaitedItem uint64 // 0 if there is none.
	startedAt   time.Duration
}

func (t *progressTimer) setAwaitedItem(item uint64, now time.Duration) {
	if item != t.awaitedItem {
		t.awaitedItem, t.startedAt = item, now
	}
}

func (t *progressTimer) hasExpired(now time.Duration) bool {
	return t.awaitedItem != 0 && now-t.startedAt > progressTimeout
}

// impairmentState is what a replica has observed of its own disk.
type impairmentState struct {
	current              Impairment
	reportedUntil        [stalledJournal + 1]time.Duration
	syncTimer, partTimer progressTimer
	handoverNotBefore    time.Duration
	registryAccessUntil  time.Duration
	hasUnreadableParts   bool

	indexError    error // Of the last read of unreadableID.
	unreadableID  schema.BlockID
	indexProbedAt time.Duration
}

func (s *impairmentState) recordIndexRead(id schema.BlockID, err error, now time.Duration) {
	if err != nil || id == s.unreadableID {
		s.unreadableID, s.indexError, s.indexProbedAt = id, err, now
	}
}

// SetPartsUnreadable states whether the node's reads of parts fail or hang.
func (g *Group) SetPartsUnreadable(areUnreadable bool) {
	g.impairment.hasUnreadableParts = areUnreadable
}

func (g *Group) updateImpairment() {
	s, now := &g.impairment, g.clock.Elapsed
	var awaitedSequence, awaitedIndex uint64
	if len(g.journal.waiters) > 0 {
		awaitedSequence = g.journal.waiters[0].sequence
	}
	if completeIndex := g.inventory.GetCompleteIndex(g.manifest); completeIndex < g.manifest.Index() {
		awaitedIndex = completeIndex + 1
	}
	s.syncTimer.setAwaitedItem(awaitedSequence, now)
	s.partTimer.setAwaitedItem(awaitedIndex, now)
	if s.indexError != nil && now-s.indexProbedAt >= indexProbeInterval {
		_, _ = g.findBlockWrites(s.unreadableID) // It records its error.
	}
	g.pruneFailedMerges()
	switch {
	case s.syncTimer.hasExpired(now):
		s.current = stalledJournal
	case g.getIndexError() != nil:
		s.current = unreadableIndex
	case s.partTimer.hasExpired(now):
		s.current = missingParts
	case s.hasUnreadableParts:
		s.current = unreadableParts
	case len(g.failedMerges) > 0:
		s.current = failedMerge
	default:
		s.current = unimpaired
	}
	s.reportedUntil[s.current] = now + impairmentLifetime
}

func (g *Group) getIndexError() error {
	if g.impairment.indexError == nil && !g.state.Unindexed.isEmpty() {
		return g.indexing.lastError
	}
	return g.impairment.indexError
}

// getRecentImpairment returns the worst impairment of the last impairmentLifetime.
func (g *Group) getRecentImpairment() Impairment {
	worst := stalledJournal
	for worst > unimpaired && g.clock.Elapsed >= g.impairment.reportedUntil[worst] {
		worst--
	}
	return worst
}

// describeDiskFault returns Status.DiskError.
func (g *Group) describeDiskFault() string {
	switch current := g.impairment.current; current {
	case stalledJournal:
		return fmt.Sprintf("%s within %s", current, progressTimeout)
	case unreadableIndex:
		return fmt.Sprintf("%s: %v", current, g.getIndexError())
	default:
		return ""
	}
}

// getImpairment returns the leader's present impairment, or the recent one of a follower.
func (g *Group) getImpairment(replica int) Impairment {
	followers := &g.leadership.followers
	impairment := followers[replica].report.Impairment
	if replica == g.config.Replica {
		impairment = g.impairment.current
	}
	for other := range followers {
		if g.isResponsive(other) && followers[replica].report.Table.isBehind(followers[other].report.Table) {
			return max(impairment, outdatedTable)
		}
	}
	return impairment
}

// probeRegistry reads the guard, to tell the leader of f whether this replica could claim an epoch.
func (g *Group) probeRegistry(f *following) {
	if g.operation != nil || g.candidacy != nil || g.clock.Elapsed < g.impairment.registryAccessUntil-registryProbeLifetime/2 {
		return
	}
	g.execute(&registry.Transaction{Purpose: registry.PurposeRead}, func(registry.Result, bool) {
		g.impairment.registryAccessUntil, f.isReportDue = g.clock.Elapsed+registryProbeLifetime, true
	})
}

// selectElectableFollowers returns those of candidates that can win without the leader's promise. That needs both
// followers, a link between them, and the winner's access to the registry.
func (l *leadership) selectElectableFollowers(candidates []int) []int {
	isPartitioned := slices.ContainsFunc(candidates, func(replica int) bool { return l.followers[replica].report.Unreachable != 0 })
	if len(candidates) < quorumSize || isPartitioned {
		return nil
	}
	return slices.DeleteFunc(candidates, func(replica int) bool { return !l.followers[replica].report.HasRegistryAccess })
}

// isBlockingFollowers reports whether only one follower answers the stalled leader, and that one reaches the other.
// The leader then commits nothing, and its follower refuses the pre-votes of the other. The follower's access to
// the registry is no condition, because that of the other replica is unknown and would suffice.
func (g *Group) isBlockingFollowers() bool {
	connected, other := (g.config.Replica+1)%replicaCount, (g.config.Replica+2)%replicaCount
	if !g.isResponsive(connected) {
		connected, other = other, connected
	}
	return g.isResponsive(connected) && !g.isResponsive(other) && g.leadership.followers[connected].report.Unreachable == 0
}

// findLessImpairedReplica returns the best follower that is less impaired than the leader and can be elected, or -1.
func (g *Group) findLessImpairedReplica() int {
	l, own := g.leadership, g.getImpairment(g.config.Replica)
	var candidates []int
	for replica := range replicaCount {
		if g.getImpairment(replica) < own && g.isResponsive(replica) && l.followers[replica].report.State == Verified && l.getMatch(replica) > 0 {
			candidates = append(candidates, replica)
		}
	}
	// A stalled journal cannot store a promise. This epoch still confirms reads, and saves inserts on two followers.
	if own == stalledJournal && !g.isBlockingFollowers() {
		candidates = l.selectElectableFollowers(candidates)
	}
	if len(candidates) == 0 {
		return -1
	}
	return slices.MinFunc(candidates, func(a, b int) int {
		return cmp.Or(cmp.Compare(g.getImpairment(a), g.getImpairment(b)), cmp.Compare(l.followers[b].known.Held, l.followers[a].known.Held))
	})
}
