package replay

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Destination is what becomes of a queued insert: see package insertqueue. The files of its Batch have the IDs of the target partitions.
type Destination uint8

// The destinations.
const (
	// Home takes the insert as if its client had sent it now.
	Home Destination = iota
	// Rejected keeps an insert that its home has refused, in the shard that has queued it.
	Rejected
)

// ConvertBlock returns a queued block as the destination receives it.
func (d Destination) ConvertBlock(block manifest.Block) manifest.Block {
	if d == Rejected { // Two rejected inserts have the same ID only if they cannot conflict.
		block.ID = xxh3.Hash128(fmt.Appendf(nil, "rejected:%x%x%x%x:%d:%d:%t", block.ID, block.ContentHash, block.Keys.ValueDigest, block.Keys.InputDigest,
			block.PartitionCount, block.PartitionSetHash, block.HasAssignmentHash)).Bytes()
		return block
	}
	// The record does not say how the input was read, so only equal values complete an insert that has lost a partition.
	block.ID, block.IsPositional = insertqueue.MaskID(block.ID), true
	return block
}

// ConvertPartition returns the ID that the destination gives the rows of a queued or target partition.
func (d Destination) ConvertPartition(id string) string {
	if id = manifest.GetTargetPartition(id); d == Rejected {
		return manifest.MakeRejectedPartition(id)
	}
	return id
}

// SelectQueuedRows returns selection for Batch.PlanParts, without the rows that have expired in the home. It returns false if the
// insert is rejected: the absent rows are unknown, or the home has dropped them and its views have counted them.
func SelectQueuedRows(selection insertion.Selection) (insertion.Selection, bool) {
	isDropped := func(id string) bool { return !slices.Contains(selection.ExpiredPartitions, id) }
	isRejected := selection.HasMovedExpiredRows || selection.MayBeCounted || slices.ContainsFunc(selection.CountedPartitions, isDropped)
	selection.SavedPartitions = slices.Concat(selection.SavedPartitions, selection.ExpiredPartitions)
	for index, id := range selection.SavedPartitions {
		selection.SavedPartitions[index] = manifest.GetTargetPartition(id)
	}
	return selection, !isRejected
}
