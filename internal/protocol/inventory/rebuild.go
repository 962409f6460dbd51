package inventory

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// estimatedRowBytes sizes the parts that are adopted by name. It affects only merge selection.
const estimatedRowBytes = 50

// Rebuild derives a manifest from the files of all replicas when every journal is lost. It adopts the
// largest cover without overlap. Where the files come from a forked history, the later epoch wins, and
// reconciliation salvages the others.
func Rebuild(files []File, epoch manifest.Epoch) *manifest.Manifest {
	state := manifest.New()
	state.RebuiltIn = epoch
	state.IsUncertain = true // Even if the replicas count as verified, because a forced catalog calls the group new.
	// From the newest position down, keep the files whose indexes descend together with their epochs.
	files = slices.SortedFunc(slices.Values(files), func(a, b File) int { return b.Position().Compare(a.Position()) })
	// The head is a position that no journal has, so every replica installs this manifest, even one that returns later.
	state.Head.Position = manifest.Position{Epoch: epoch - 1, Index: 1}
	if len(files) > 0 {
		state.Head.Position.Index = files[0].Max + 1
	}
	lowest := state.Head.Position
	var adopted []File
	for _, file := range files {
		if file.Epoch < lowest.Epoch {
			if file.Max >= lowest.Index {
				continue
			}
			state.Epochs = append(state.Epochs, manifest.Position{Epoch: lowest.Epoch, Index: file.Max + 1})
		}
		adopted, lowest = append(adopted, file), file.Position()
	}
	state.Epochs = append(state.Epochs, manifest.Position{Epoch: lowest.Epoch, Index: 1})
	slices.Reverse(state.Epochs)

	slices.SortFunc(adopted, func(a, b File) int { return cmp.Or(cmp.Compare(a.Partition, b.Partition), compareFiles(a, b)) })
	for _, file := range adopted {
		partition := state.EnsurePartition(file.Partition)
		if count := len(partition.Parts); count == 0 || file.Min > partition.Parts[count-1].Max {
			partition.Parts = append(partition.Parts, manifest.Part{
				Min: file.Min, Max: file.Max, Level: file.Level,
				RowCount: file.RowCount, AttemptIDSum: file.AttemptIDSum, SizeBytes: file.RowCount * estimatedRowBytes,
			})
			state.InsertClock.Count += file.RowCount // An upper bound of its inserts, which InsertOrder counts backward.
		}
	}
	state.Head.Hash = state.GetDigest()
	return state
}

// Inspection is what the insert records of a rebuilt history's files say.
type Inspection struct {
	Files []File // By partition and block number.
	// Versions holds the highest table version among the inserts of each file.
	Versions []uint64
	// Repeated holds the results of identity.ListRepeatedParts.
	Repeated map[manifest.Range]bool
	// Doubts holds the results of AddRecords, by expected part.
	Doubts map[manifest.Range]manifest.Doubt
	// CanKeyVary, if not nil, reports whether two attempts can put a row in different partitions under a manifest.Table.Definition.
	CanKeyVary func(definition []byte) bool
	// hasUnknownAssignment holds the expected parts with an insert of several partitions that lacks HasKnownAssignment.
	hasUnknownAssignment map[manifest.Range]bool
	// Batches has the insert records of streams. See AddBatch.
	Batches stream.FileBatches
	// ClockSeconds is the manifest.InsertClock.Seconds from which the history continues.
	ClockSeconds uint64
}

// AddBatch takes an insert record of Files[fileIndex].
func (i *Inspection) AddBatch(fileIndex int, block manifest.BlockIdentity, tableVersion uint64) {
	if file := i.Files[fileIndex]; !block.Stream.IsZero() {
		i.Batches.Add(block.Stream.Name, stream.BatchRecord{
			OffsetRange: block.Stream.OffsetRange, Tag: block.Stream.Tag, PartitionCount: block.PartitionCount, PartitionSetHash: block.PartitionSetHash,
			TableVersion: tableVersion, FileIndex: fileIndex, Partition: file.Partition, LastBlock: file.Max,
		})
	}
}

// PlanCorrections compares the files with the operations of table, which a replica can have missed. It returns one
// entry's voids of dropped and repeated parts, which hands their files to salvage, and the ranges that are detached.
func (i *Inspection) PlanCorrections(state *manifest.Manifest, table *manifest.Table) (voids []manifest.Void, detached []manifest.Range) {
	isOverlapping := map[manifest.Range]bool{}
	for _, index := range i.Batches.ListOverlappingFiles() {
		isOverlapping[findExpectedRange(state, i.Files[index].GetRange())] = true
	}
	for index, file := range i.Files {
		part := findExpectedRange(state, file.GetRange())
		visibility := table.GetPartVisibility(file.GetRange(), file.Epoch, i.Versions[index])
		switch last := len(detached) - 1; {
		case len(voids) > 0 && voids[len(voids)-1].Range == part:
		case visibility == manifest.Dropped || i.Repeated[part] || isOverlapping[part]:
			voids = append(voids, manifest.Void{Range: part})
		case visibility == manifest.Visible:
		case last >= 0 && detached[last].Partition == file.Partition:
			detached[last].Max = file.Max
		default:
			detached = append(detached, file.GetRange())
		}
	}
	return voids[:min(len(voids), maxVoidedRanges)], detached
}

// findExpectedRange returns the range of the expected parts that have blocks. A replica can have only their sources.
func findExpectedRange(state *manifest.Manifest, blocks manifest.Range) manifest.Range {
	if partition := state.Partitions[blocks.Partition]; partition != nil {
		if start, end := partition.FindParts(blocks.Min, blocks.Max); start < end {
			blocks.Min, blocks.Max = partition.Parts[start].Min, partition.Parts[start].Max
		}
	}
	return blocks
}
