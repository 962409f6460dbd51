package replication

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
)

const (
	// idleMergeInterval is how often unchanged partitions are examined, because age makes merges eligible.
	idleMergeInterval = 5 * time.Second
	// maxExaminedParts bounds the parts that one tick examines in the queued partitions.
	maxExaminedParts = 16_000
	// A partition with more than urgentPartCount parts is examined at the tick after each change, without the queue.
	urgentPartCount = 100
	// The queued partitions wait while the leader's own disk is behind in maxMergingPartitions. Planning later lets each merge be wider.
	maxMergingPartitions = 512
	// optimizeTimeout bounds the wait of OPTIMIZE for a replica that is reachable but behind.
	optimizeTimeout = 3 * time.Second
)

type mergeState struct {
	lastIndex uint64 // Of the last entry proposed that replaces parts: a merge, a TTL drop or a void.
	// urgent and queued hold the partitions that wait to be examined.
	urgent, queued partitionQueue
	scannedAt      time.Duration
	requests       []optimizeRequest
}

type optimizeRequest struct {
	id        uint64
	partition string
	index     uint64
	deadline  time.Duration
}

// partitionQueue is a first-in, first-out queue of distinct partition IDs.
type partitionQueue struct {
	ids      []string
	isQueued map[string]bool
}

func (q *partitionQueue) push(id string) {
	if q.isQueued == nil {
		q.isQueued = map[string]bool{}
	}
	if !q.isQueued[id] {
		q.ids, q.isQueued[id] = append(q.ids, id), true
	}
}

func (q *partitionQueue) pop() (id string) {
	id, q.ids = q.ids[0], q.ids[1:]
	delete(q.isQueued, id)
	return id
}

func (m *mergeState) markChanged(partition *manifest.Partition) {
	switch {
	case partition == nil || len(partition.Parts) < 2:
	case len(partition.Parts) > urgentPartCount:
		m.urgent.push(partition.ID)
	default:
		m.queued.push(partition.ID)
	}
}

func (m *mergeState) markApplied(state *manifest.Manifest, entry *manifest.Entry) {
	if entry.Merge != nil {
		m.markChanged(state.Partitions[entry.Merge.Partition])
	}
	if entry.Insert != nil {
		for _, part := range entry.Insert.Parts {
			m.markChanged(state.Partitions[part.Partition])
		}
	}
}

func (g *Group) areMergesStopped(partition string) bool {
	state := g.manifest.Partitions[manifest.TrimCopyPrefix(partition)]
	return g.manifest.MergesStopped || state != nil && state.MergesStopped || manifest.IsQueuePartition(partition)
}

func (g *Group) proposeReplacement(entry *manifest.Entry, w waiter) {
	g.propose(entry, w)
	g.leadership.merges.lastIndex = g.leadership.proposals.tip.Position.Index
}

func (g *Group) isReplacementInFlight() bool {
	return g.leadership.merges.lastIndex > g.manifest.Index()
}

func (g *Group) planMerges() {
	m, now := &g.leadership.merges, g.clock.Elapsed
	if g.isReplacementInFlight() {
		return
	}
	g.reconcile()
	if len(m.requests) > 0 {
		if g.continueOptimize(); g.isReplacementInFlight() {
			return
		}
	}
	if now-m.scannedAt >= idleMergeInterval {
		m.scannedAt = now
		for _, id := range g.inventory.ListFragmented() {
			m.queued.push(id)
		}
	}
	g.planQueuedPartitions(&m.urgent)
	if g.inventory.CountMergingPartitions()-len(g.failedMerges) < maxMergingPartitions {
		g.planQueuedPartitions(&m.queued)
	}
}

// planQueuedPartitions examines the first partitions of queue. One that has too many pending merges returns to its end.
func (g *Group) planQueuedPartitions(queue *partitionQueue) {
	for remainingCount, examinedCount := len(queue.ids), 0; remainingCount > 0 && examinedCount < maxExaminedParts; remainingCount-- {
		partition := g.manifest.Partitions[queue.pop()]
		if partition == nil || g.areMergesStopped(partition.ID) {
			continue
		}
		examinedCount += len(partition.Parts)
		policy, mayMerge := g.getMergePolicy(partition)
		if mayMerge || policy.HasIdleWorker() {
			g.planPartition(partition, policy, 0)
		}
		if !mayMerge {
			queue.push(partition.ID)
		}
	}
}

// HandleMergeFailed reports that an attempt at the merge into target has failed.
func (g *Group) HandleMergeFailed(target inventory.File) { g.failedMerges[target] = true }

func (g *Group) pruneFailedMerges() {
	maps.DeleteFunc(g.failedMerges, func(target inventory.File, _ bool) bool {
		return !slices.ContainsFunc(g.inventory.GetMerges(target.Partition), func(merge inventory.Merge) bool { return merge.Target == target })
	})
}

// getMergePolicy returns the limits of the next background merge of partition, or false if it must wait. The merges that
// have failed do not count as pending, because they may never end.
func (g *Group) getMergePolicy(partition *manifest.Partition) (mergeplan.Policy, bool) {
	var pendingBytes []uint64
	for _, merge := range g.inventory.GetMerges(partition.ID) {
		if !g.failedMerges[merge.Target] {
			pendingBytes = append(pendingBytes, merge.SizeBytes)
		}
	}
	policy := g.config.Limits.MergePolicy
	policy.TablePressure = float64(g.inventory.GetTotals().UnmergedCount) / float64(g.config.Limits.getUnthrottledPartsInTable())
	return policy.Restrict(g.inventory.GetPartitionTotals(partition.ID).SizeBytes, pendingBytes)
}

// planPartition proposes the best merge of each run of the partition, and reports whether there was any.
// forcedThrough, if not 0, forces merges of the rows up to that index, and allows no others.
func (g *Group) planPartition(partition *manifest.Partition, policy mergeplan.Policy, forcedThrough uint64) (hasProposed bool) {
	id, isForced := partition.ID, forcedThrough != 0
	// Before the inspection, a merge could join visible rows with dropped, detached or repeated ones.
	// In an uncertain history, it could join them with expired ones, which Change.Expired removes only as whole parts.
	if len(partition.Parts) < 2 || g.areMergesStopped(id) || g.manifest.NeedsInspection() || g.manifest.IsUncertain {
		return false
	}
	var candidates []mergeplan.Candidate
	for _, run := range g.splitRuns(partition, isForced) {
		candidates = candidates[:0]
		for _, part := range run {
			if isForced && part.Min > forcedThrough {
				break
			}
			age := time.Duration(max(g.clock.Wall.Unix()-part.UnixTime, 0)) * time.Second
			candidates = append(candidates, mergeplan.Candidate{SizeBytes: part.SizeBytes, RowCount: part.RowCount, Age: age})
		}
		proposeMerge := func(start, end int) {
			g.proposeReplacement(&manifest.Entry{Merge: &manifest.Range{Partition: id, Min: run[start].Min, Max: run[end-1].Max}}, waiter{})
			hasProposed = true
		}
		if !isForced {
			for start, end := range mergeplan.SelectAll(candidates, policy) {
				proposeMerge(start, end)
			}
		} else if start, end, found := mergeplan.SelectForced(candidates, policy); found {
			proposeMerge(start, end)
		}
	}
	return hasProposed
}

// splitRuns returns the runs of adjacent parts that may be merged with each other.
//
// No merge spans the last known position of a replica, so that one that was away does not download rows
// again that it has, inside a newer part. Parts that a reachable replica is still fetching stay as they
// are, unless that would let the partition or the table grow toward its part limit.
func (g *Group) splitRuns(partition *manifest.Partition, isForced bool) [][]manifest.Part {
	l := g.leadership
	parts := partition.GetAttachedParts()
	isNearPartLimit := len(parts) > g.config.Limits.MaxPartsInPartition/4 || g.CountMergeDebt() > 0
	var barriers []uint64
	var excluded []manifest.Range
	for replica, progress := range l.followers {
		if isForced && g.isAssumedLost(replica) {
			continue
		}
		barriers = append(barriers, progress.known.Held, progress.known.Journaled)
		if replica != g.config.Replica && (isNearPartLimit || !g.isResponsive(replica)) {
			continue
		}
		excluded = append(excluded, manifest.Range{Partition: partition.ID, Min: progress.report.Match + 1, Max: g.manifest.Index()})
		for _, gap := range progress.report.Gaps {
			if gap.Overlaps(partition.ID, gap.Min, gap.Max) {
				excluded = append(excluded, gap)
			}
		}
	}
	if !isForced {
		for _, merge := range g.inventory.GetMerges(partition.ID) {
			excluded = append(excluded, merge.Target.GetRange())
		}
	}
	return mergeplan.SplitRuns(partition, barriers, excluded)
}

func (g *Group) startOptimize(id uint64, partition string, index uint64) {
	m := &g.leadership.merges
	index = min(cmp.Or(index, math.MaxUint64), g.manifest.Index())
	m.requests = append(m.requests, optimizeRequest{id: id, partition: partition, index: index, deadline: g.clock.Elapsed + optimizeTimeout})
	g.planMerges()
}

// continueOptimize plans one round of forced merges, once the reachable replicas hold what was inserted before.
func (g *Group) continueOptimize() {
	l := g.leadership
	request := l.merges.requests[0]
	for replica, progress := range l.followers {
		if g.isResponsive(replica) && progress.known.Held < request.index && g.clock.Elapsed < request.deadline {
			return
		}
	}
	l.merges.requests = l.merges.requests[1:]
	hasProposed := false
	var reply Reply
	for _, partition := range g.manifest.ListPartitions() {
		switch {
		case !manifest.SelectsPartition(request.partition, partition.ID) || len(getPartsThrough(partition, request.index)) < 2:
		case manifest.IsQueuePartition(partition.ID):
		case g.planPartition(partition, g.config.Limits.MergePolicy, request.index):
			hasProposed = true
		case !reply.IsPending:
			reply = g.explainUnmerged(partition, request.index)
		}
	}
	if !hasProposed {
		reply.Position = g.manifest.Head.Position
		g.reply(request.id, reply)
		return
	}
	l.proposals.waiters = append(l.proposals.waiters, waiter{id: request.id, index: l.merges.lastIndex, hasEffect: true, deadline: g.clock.Elapsed + waiterTimeout})
}

// joinMergeSources returns the ranges of files, with that of a pending merge in place of its sources if files has them
// all. A drop applies only to whole expected parts, and the merge may never end.
func (g *Group) joinMergeSources(files []manifest.Range) []manifest.Range {
	isListed := map[manifest.Range]bool{}
	for _, file := range files {
		isListed[file] = true
	}
	var joined []manifest.Range
	for _, merge := range g.inventory.ListMerges() {
		// The target is only one step of a very wide merge, so the sources are found from the expected part.
		partition := g.manifest.Partitions[merge.Target.Partition]
		index, _ := partition.FindParts(merge.Target.Min, merge.Target.Max)
		expected := manifest.Range{Partition: partition.ID, Min: partition.Parts[index].Min, Max: partition.Parts[index].Max}
		served, _ := g.inventory.GetServed(partition.ID)
		if !slices.ContainsFunc(served, func(file inventory.File) bool {
			return expected.Overlaps(file.Partition, file.Min, file.Max) && !isListed[file.GetRange()]
		}) {
			joined = append(joined, expected)
		}
	}
	return append(slices.DeleteFunc(slices.Clone(files), func(file manifest.Range) bool { return overlapsAny(joined, []manifest.Range{file}) }), joined...)
}
