package inventory

import (
	"math"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// maxExactGaps bounds the summary of gaps. Beyond it, each partition's gaps are joined into one.
	maxExactGaps = 512
	// maxGapPartitions is the number of incomplete partitions beyond which one gap stands for all.
	maxGapPartitions = 4096
)

// gapBounds describes the missing parts of one partition, or of several.
type gapBounds struct {
	firstMissingIndex, lastMissingIndex uint64
	// completeIndex is the index before the first missing part that is not detached.
	completeIndex                uint64
	hasSmallParts, hasLargeParts bool // See largePartBytes.
}

// partitionBounds is an element of Inventory.incompleteBounds. local.boundsNumber is its index plus 1.
type partitionBounds struct {
	gapBounds
	local *partition
}

// gapSummary describes the missing parts of all partitions. Reports and reads need it far more often than it changes.
type gapSummary struct {
	gapBounds
	gaps []manifest.Range
}

// recordGaps follows each reconciliation of a partition. Each fetch invalidates the summary, so its computation must not look
// up every incomplete partition: a rebuild would take quadratic time under the mutex of the group.
func (v *Inventory) recordGaps(id string, local *partition) {
	v.incomplete.setMember(id, len(local.missing) > 0)
	if local.boundsNumber > 0 {
		lastIndex := len(v.incompleteBounds) - 1
		last := v.incompleteBounds[lastIndex]
		v.incompleteBounds[local.boundsNumber-1], last.local.boundsNumber = last, local.boundsNumber
		v.incompleteBounds, local.boundsNumber, v.gapSummary = slices.Delete(v.incompleteBounds, lastIndex, lastIndex+1), 0, nil
	}
	if len(local.missing) == 0 {
		return
	}
	bounds := gapBounds{firstMissingIndex: local.gaps[0].Min, lastMissingIndex: local.gaps[len(local.gaps)-1].Max, completeIndex: math.MaxUint64}
	for _, part := range local.missing {
		if part.Max > local.detachedThrough {
			bounds.completeIndex = min(bounds.completeIndex, part.Min-1)
		}
		bounds.hasSmallParts, bounds.hasLargeParts = bounds.hasSmallParts || !isLargePart(part), bounds.hasLargeParts || isLargePart(part)
	}
	v.incompleteBounds = append(v.incompleteBounds, partitionBounds{bounds, local})
	local.boundsNumber, v.gapSummary = len(v.incompleteBounds), nil
}

func (v *Inventory) getGapSummary() *gapSummary {
	if v.gapSummary != nil {
		return v.gapSummary
	}
	all := gapBounds{firstMissingIndex: math.MaxUint64, completeIndex: math.MaxUint64}
	for _, bounds := range v.incompleteBounds {
		all.firstMissingIndex, all.lastMissingIndex = min(all.firstMissingIndex, bounds.firstMissingIndex), max(all.lastMissingIndex, bounds.lastMissingIndex)
		all.completeIndex = min(all.completeIndex, bounds.completeIndex)
		all.hasSmallParts, all.hasLargeParts = all.hasSmallParts || bounds.hasSmallParts, all.hasLargeParts || bounds.hasLargeParts
	}
	v.gapSummary = &gapSummary{gapBounds: all}
	if len(v.incompleteBounds) > maxGapPartitions {
		v.gapSummary.gaps = []manifest.Range{{Min: all.firstMissingIndex, Max: all.lastMissingIndex}}
		return v.gapSummary
	}
	var exact, joined []manifest.Range
	for _, id := range v.incomplete.list() {
		gaps := v.partitions[id].gaps
		exact, joined = append(exact, gaps...), append(joined, manifest.Range{Partition: id, Min: gaps[0].Min, Max: gaps[len(gaps)-1].Max})
	}
	if v.gapSummary.gaps = exact; len(exact) > maxExactGaps {
		v.gapSummary.gaps = joined
	}
	return v.gapSummary
}

// ListGaps returns a bounded, read-only list of ranges that cover the missing parts. It can overstate them.
func (v *Inventory) ListGaps() []manifest.Range { return slices.Clip(v.getGapSummary().gaps) }

// GetCompleteIndex returns an upper bound of GetReadableIndex, at a constant cost.
func (v *Inventory) GetCompleteIndex(state *manifest.Manifest) uint64 {
	return min(state.Index(), v.getGapSummary().completeIndex)
}

// GetReadableIndex returns the highest index at which the served files form a snapshot of whole inserts:
// no row up to it is missing, and no file has rows on both sides of it. Detached parts do not count.
func (v *Inventory) GetReadableIndex(state *manifest.Manifest) uint64 {
	index := v.GetCompleteIndex(state)
	for isLowered := index < state.Index(); isLowered; {
		isLowered = false
		for _, local := range v.partitions {
			served := local.served
			next := sort.Search(len(served), func(i int) bool { return served[i].Max > index })
			if next < len(served) && served[next].Min <= index {
				index, isLowered = served[next].Min-1, true
			}
		}
	}
	return index
}
