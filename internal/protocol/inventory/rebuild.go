package inventory

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Rebuild derives a manifest from the files of all replicas when every journal is lost. It adopts the
// largest cover without overlap. Where the files come from a forked history, the later epoch wins, and
// reconciliation salvages the others. estimateSize gives a file's size for merge selection.
func Rebuild(files []File, epoch manifest.Epoch, estimateSize func(File) uint64) *manifest.Manifest {
	state := manifest.New()
	state.RebuiltIn = epoch
	if len(files) == 0 {
		// A position above zero makes every replica install this manifest, and so salvage its staged files.
		state.Head.Position = manifest.Position{Epoch: epoch - 1, Index: 1}
		state.Epochs = []manifest.Position{state.Head.Position}
		return state
	}
	// From the newest position down, keep the files whose indexes descend together with their epochs.
	files = slices.SortedFunc(slices.Values(files), func(a, b File) int { return b.Position().Compare(a.Position()) })
	state.Head.Position = files[0].Position()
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
				RowCount: file.RowCount, AttemptIDSum: file.AttemptIDSum, SizeBytes: estimateSize(file),
			})
		}
	}
	state.Head.Hash = state.GetDigest()
	return state
}
