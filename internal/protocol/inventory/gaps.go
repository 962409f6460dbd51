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

// gapSummary describes the missing parts of all partitions. Reports and reads need it far more often than it changes.
type gapSummary struct {
	gaps []manifest.Range
	// completeIndex is the index before the first missing part that is not detached.
	completeIndex     uint64
	firstMissingIndex uint64 // Of all missing parts.
}

func (v *Inventory) getGapSummary() *gapSummary {
	if v.gapSummary != nil {
		return v.gapSummary
	}
	summary, all := &gapSummary{completeIndex: math.MaxUint64}, manifest.Range{Min: math.MaxUint64}
	var joined []manifest.Range
	for _, id := range v.incomplete.list() {
		local := v.partitions[id]
		gap := manifest.Range{Partition: id, Min: local.gaps[0].Min, Max: local.gaps[len(local.gaps)-1].Max}
		all.Min, all.Max = min(all.Min, gap.Min), max(all.Max, gap.Max)
		if len(joined) <= maxGapPartitions {
			summary.gaps, joined = append(summary.gaps, local.gaps...), append(joined, gap)
		}
		if index := slices.IndexFunc(local.missing, func(part manifest.Part) bool { return part.Max > local.detachedThrough }); index >= 0 {
			summary.completeIndex = min(summary.completeIndex, local.missing[index].Min-1)
		}
	}
	if len(joined) > maxGapPartitions {
		summary.gaps = []manifest.Range{all}
	} else if len(summary.gaps) > maxExactGaps {
		summary.gaps = joined
	}
	summary.firstMissingIndex, v.gapSummary = all.Min, summary
	return summary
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
