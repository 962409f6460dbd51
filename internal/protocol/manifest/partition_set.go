package manifest

import "slices"

// maxSubsetSteps bounds hasPartitionSet. The hash has 32 bits, so the probability of a false match is below one in a million.
const maxSubsetSteps = 4096

// HasAllPartitions reports whether each partition of the insert with block is one of found, or was dropped after insertVersion.
// A nil table has no drops.
func (t *Table) HasAllPartitions(block BlockIdentity, found []string, insertVersion uint64) bool {
	found = slices.Compact(slices.Sorted(slices.Values(found)))
	absentCount := int(block.PartitionCount) - len(found)
	if absentCount <= 0 || t == nil {
		return absentCount <= 0
	}
	var dropped []string
	for _, operation := range t.ListOperationsAfter(insertVersion) {
		if operation.Kind == DropPartition && GetCopyVersion(operation.Partition) == 0 && t.GetVisibility(operation.Partition, insertVersion) == Dropped {
			dropped = append(dropped, operation.Partition)
		}
	}
	dropped = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(dropped))), func(id string) bool { return slices.Contains(found, id) })
	remainingSteps := maxSubsetSteps
	return hasPartitionSet(found, dropped, absentCount, block.PartitionSetHash, &remainingSteps)
}

// hasPartitionSet reports whether ids and addedCount of options form a set with expectedHash. A record names its partitions
// only by that hash, and a replica has deleted the files of those that were dropped.
func hasPartitionSet(ids, options []string, addedCount int, expectedHash uint32, remainingSteps *int) bool {
	if addedCount == 0 {
		return HashPartitionSet(ids) == expectedHash
	}
	for index := 0; index+addedCount <= len(options) && *remainingSteps > 0; index++ {
		*remainingSteps--
		if hasPartitionSet(append(ids, options[index]), options[index+1:], addedCount-1, expectedHash, remainingSteps) {
			return true
		}
	}
	return false
}
