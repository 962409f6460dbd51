package replication

import (
	"fmt"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
)

// getPartsThrough returns the attached parts of partition that have rows of the log up to index.
func getPartsThrough(partition *manifest.Partition, index uint64) []manifest.Part {
	parts := partition.GetAttachedParts()
	return parts[:sort.Search(len(parts), func(offset int) bool { return parts[offset].Min > index })]
}

// explainUnmerged answers an Optimize that can plan no merge, although the rows of partition up to index are in several parts.
func (g *Group) explainUnmerged(partition *manifest.Partition, index uint64) Reply {
	parts := getPartsThrough(partition, index)
	lastBlock := parts[len(parts)-1].Max
	result := fmt.Sprintf("OPTIMIZE leaves %d parts in partition ID %s", len(parts), partition.ID)
	if g.areMergesStopped(partition.ID) {
		return refuse(errcode.Unfinished, "%s, because its merges are stopped; run SYSTEM START MERGES", result)
	}
	if g.manifest.NeedsInspection() {
		return refuseTransiently(errcode.Unfinished, "%s, because a restore from parts has not finished", result)
	}
	if g.manifest.IsUncertain {
		return g.refuseUncertain()
	}
	for replica, progress := range g.leadership.followers {
		isResponsive := g.isResponsive(replica)
		switch {
		case g.isAssumedLost(replica):
		case progress.known.Held >= lastBlock && (!isResponsive || progress.report.Match >= lastBlock):
		case isResponsive && progress.report.Impairment < missingParts:
			return Reply{IsPending: true}
		case isResponsive || progress.known.Journaled >= parts[0].Min:
			return refuseTransiently(errcode.Unfinished, "%s %s", result, FormatLaggingReplica(g.config.Names[replica]))
		}
	}
	if runs := mergeplan.SplitRuns(partition, nil, nil); len(runs) == 0 || runs[0][0].Min > parts[0].Min || len(runs[0]) < len(parts) {
		return refuse(errcode.Unfinished, "%s, because no merge spans rows that --void-missing has given up", result)
	}
	return refuse(errcode.Unfinished, "%s, because a merge of them would exceed the size limit of a part", result)
}

// isAssumedLost reports whether replica has been absent since a forced restore. It may never return, so OPTIMIZE ignores its position.
func (g *Group) isAssumedLost(replica int) bool {
	return !g.isResponsive(replica) && g.leadership.followers[replica].known.Journaled < g.manifest.GetForcedIndex()
}

// FormatLaggingReplica returns the end of the refusal of an Optimize that has merged all that a replica's position allows.
func FormatLaggingReplica(name string) string { return "until " + name + " has caught up" }
