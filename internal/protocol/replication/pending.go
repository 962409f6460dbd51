package replication

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// pendingPartitions holds every pending partition that has parts, so that a query examines no other partition.
type pendingPartitions map[string]struct{}

func (p pendingPartitions) update(state *manifest.Manifest, changedPartitions []string) {
	for _, id := range changedPartitions {
		if manifest.IsPendingPartition(id) && len(state.Partitions[id].Parts) > 0 {
			p[id] = struct{}{}
		} else {
			delete(p, id)
		}
	}
}

// countParts counts the pending parts up to index that are not detached.
func (p pendingPartitions) countParts(state *manifest.Manifest, index uint64) (partCount int) {
	for id := range p {
		partition := state.Partitions[id]
		start, end := partition.FindParts(partition.DetachedThrough+1, index)
		partCount += end - start
	}
	return partCount
}

// PendingWork is the pending inserts that a leader has to offer to their owners, at exactly Version.
type PendingWork struct {
	Epoch   manifest.Epoch
	Version uint64
	// Files holds every part of each of the inserts that is not detached, by partition and block number.
	Files []inventory.File
}

// HasPendingWork reports whether GetPendingWork can return files, at a cost that does not grow with their number.
func (g *Group) HasPendingWork() bool {
	_, epoch := g.GetPlacementTask()
	return epoch != 0 && g.leadership.pending.countParts(g.manifest, g.getCompletePendingIndex()) > 0
}

// getCompletePendingIndex returns the index before the first pending part that the leader lacks. Other missing parts
// must not delay a resolution, because every query waits for it.
func (g *Group) getCompletePendingIndex() uint64 {
	index := g.manifest.Index()
	for id := range g.leadership.pending {
		index = min(index, g.inventory.GetPartitionCompleteIndex(id))
	}
	return index
}

// GetPendingWork is valid after TakeActions.
func (g *Group) GetPendingWork() (work PendingWork) {
	if !g.HasPendingWork() {
		return work
	}
	work.Epoch, work.Version = g.leadership.epoch, g.manifest.Version
	completeIndex := g.getCompletePendingIndex()
	for _, id := range slices.Sorted(maps.Keys(g.leadership.pending)) {
		for _, part := range g.manifest.Partitions[id].GetAttachedParts() {
			if part.Max <= completeIndex {
				work.Files = append(work.Files, inventory.GetFile(g.manifest, id, part))
			}
		}
	}
	return work
}

// PlanRemoval returns the request that removes the files whose inserts their owners have acknowledged, or nil.
func (w *PendingWork) PlanRemoval(isResolved func(inventory.File) bool) *Request {
	drop, isPreviousResolved := &Drop{Version: w.Version, Epoch: w.Epoch}, false
	for _, file := range w.Files {
		last := len(drop.Parts) - 1
		isAdjacent := isPreviousResolved && drop.Parts[last].Partition == file.Partition
		switch isPreviousResolved = isResolved(file); {
		case isPreviousResolved && isAdjacent:
			drop.Parts[last].Max = file.Max
		case isPreviousResolved:
			drop.Parts = append(drop.Parts, file.GetRange())
		}
	}
	if drop.Parts == nil {
		return nil
	}
	return &Request{Drop: drop}
}

// checkFlush refuses a flush while a pending insert up to index remains, or the shard can have rows of another.
func (g *Group) checkFlush(index uint64) (refusal Reply, isDone bool) {
	if g.findPlacementTask() != NoPlacementTask {
		return refuseUnplaced(), false
	}
	if partCount := g.leadership.pending.countParts(g.manifest, index); partCount > 0 {
		return refuseTransiently(errcode.AllReplicasAreStale, "%d parts of pending inserts wait for another shard", partCount), false
	}
	return Reply{}, true
}
