package mergeplan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// SplitRuns returns the runs of at least two adjacent, attached parts of partition that may be merged with each other.
// No run has a part that overlaps excluded, or spans one of barriers, each of which lies after its block number.
//
// No run spans a void either. A file with the voided rows, which a replica can bring back, then never lies within
// an expected part, and is salvaged.
func SplitRuns(partition *manifest.Partition, barriers []uint64, excluded []manifest.Range) [][]manifest.Part {
	for _, tombstone := range partition.Tombstones {
		if tombstone.Voided {
			barriers = append(slices.Clip(barriers), tombstone.Min)
		}
	}
	var runs [][]manifest.Part
	parts, start := partition.GetAttachedParts(), 0
	for index, part := range parts {
		isExcluded := slices.ContainsFunc(excluded, func(r manifest.Range) bool { return r.Min <= part.Max && part.Min <= r.Max })
		isAfterBarrier := index > start && slices.ContainsFunc(barriers, func(barrier uint64) bool {
			return parts[index-1].Min <= barrier && barrier < part.Max
		})
		if isExcluded || isAfterBarrier {
			runs, start = append(runs, parts[start:index]), index
		}
		if isExcluded {
			start++
		}
	}
	return slices.DeleteFunc(append(runs, parts[start:]), func(run []manifest.Part) bool { return len(run) < 2 })
}
