package inventory

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Loss is an expected part that the replicas together cannot complete.
type Loss struct {
	MissingPart
	LostRowCount uint64
	Survivors    []manifest.Part // The sources of its merge that exist.
}

// ListPendingStagedFiles returns the staged files that an entry after state, the replica's own manifest, can name.
// Reconcile has activated all others that can supply a part.
func (v *Inventory) ListPendingStagedFiles(state *manifest.Manifest) []StagedFile {
	return slices.DeleteFunc(v.ListStagedFiles(), func(staged StagedFile) bool { return state.IsExpired(staged.Ticket) })
}

// FindLosses returns the expected parts of state whose rows files and staged do not all hold. They are the files of
// every reachable replica, listed after state was taken.
func FindLosses(state *manifest.Manifest, files []File, staged []StagedFile) []Loss {
	union := New(files, staged)
	union.ActivateExpected(state, func(_ *manifest.Manifest, source StagedFile, file File) bool {
		return source.Ticket.Epoch == file.Epoch
	})
	var losses []Loss
	for _, partition := range state.ListPartitions() {
		for _, part := range partition.Parts {
			loss := Loss{MissingPart: MissingPart{Partition: partition.ID, Part: part}, LostRowCount: part.RowCount}
			var rowCount, attemptIDSum uint64
			for _, file := range union.findFiles(state, loss.GetRange()) {
				if _, isDropped := partition.FindTombstone(file.Min, file.Max); isDropped {
					continue // Its replica has not applied the drop yet.
				}
				rowCount, attemptIDSum = rowCount+file.RowCount, attemptIDSum+file.AttemptIDSum
				if file.Epoch < state.RebuiltIn || overlapsTombstone(partition, file) || mayLackInsert(state, file) {
					continue // Nothing shows that the history expects all its rows. The void hands it to salvage.
				}
				loss.LostRowCount -= min(file.RowCount, loss.LostRowCount)
				loss.Survivors = append(loss.Survivors, manifest.Part{
					Min: file.Min, Max: file.Max, Level: file.Level, RowCount: file.RowCount, AttemptIDSum: file.AttemptIDSum,
					SizeBytes: estimateSize(part, file.RowCount), UnixTime: part.UnixTime,
				})
			}
			if (rowCount != part.RowCount || attemptIDSum != part.AttemptIDSum) && !union.hasMerged(state, loss.GetRange()) {
				losses = append(losses, loss)
			}
		}
	}
	return losses
}

// overlapsTombstone reports whether the TTL has removed some of the block numbers of file. A merge that was abandoned
// or voided can have included those rows, and the name of its file does not tell.
func overlapsTombstone(partition *manifest.Partition, file File) bool {
	return slices.ContainsFunc(partition.Tombstones, func(t manifest.Tombstone) bool { return t.Min <= file.Max && file.Min <= t.Max })
}

// mayLackInsert reports whether a branch that a forced restore has abandoned can have merged file, after it had removed an insert
// within its range. A survivor must have every insert of the history in its range, because their records stay live.
func mayLackInsert(state *manifest.Manifest, file File) bool {
	return file.Min < file.Max && file.Epoch < state.ForcedIn
}

// maxVoidedRanges bounds the parts and survivors of one void entry.
const maxVoidedRanges = 5000

// PlanVoid returns the voids of as many of losses, from the first, as one entry takes.
func PlanVoid(losses []Loss) (voids []manifest.Void) {
	rangeCount := 0
	for _, loss := range losses {
		rangeCount += 1 + len(loss.Survivors)
		if voids != nil && rangeCount > maxVoidedRanges {
			break
		}
		voids = append(voids, manifest.Void{Range: loss.GetRange(), Survivors: loss.Survivors})
	}
	return voids
}

// PlanVoidWithOmitted is PlanVoid for losses and the parts that an operator omits because of them. Those come first, because
// only the losses identify them. lossCount is the number of losses in voids.
func PlanVoidWithOmitted(losses, omitted []Loss) (voids []manifest.Void, lossCount int) {
	isOmitted, isLost := map[manifest.Range]bool{}, map[manifest.Range]bool{}
	for _, part := range omitted {
		isOmitted[part.GetRange()] = true
	}
	losses = slices.Clone(losses)
	for index, loss := range losses {
		if isLost[loss.GetRange()] = true; isOmitted[loss.GetRange()] {
			losses[index].Survivors = nil
		}
	}
	omitted = slices.DeleteFunc(slices.Clone(omitted), func(part Loss) bool { return isLost[part.GetRange()] })
	voids = PlanVoid(append(omitted, losses...))
	return voids, max(len(voids)-len(omitted), 0)
}

// estimateSize returns the share of the size of part that rowCount of its rows take.
func estimateSize(part manifest.Part, rowCount uint64) uint64 {
	return uint64(float64(part.SizeBytes) * float64(rowCount) / float64(max(part.RowCount, 1)))
}

// hasMerged reports whether a file of the history of state, or of a later one, has merged blocks with other parts.
func (v *Inventory) hasMerged(state *manifest.Manifest, blocks manifest.Range) bool {
	return slices.ContainsFunc(v.ensurePartition(blocks.Partition).files, func(file File) bool {
		return file.Min <= blocks.Min && blocks.Max <= file.Max && !state.Excludes(file.Position())
	})
}
