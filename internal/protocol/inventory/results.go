package inventory

import (
	"maps"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MissingPart is an expected part whose rows the replica does not all hold.
type MissingPart struct {
	Partition string
	manifest.Part
}

// RequestedRange asks a peer for the rows of Range that the files in Held do not cover.
type RequestedRange struct {
	Range manifest.Range
	Held  []File
}

// GetServed returns the files that hold the expected rows of a partition, in order, and a number that
// changes whenever they do. The slice is valid until the next Reconcile.
func (v *Inventory) GetServed(partition string) (files []File, version uint64) {
	if local := v.partitions[partition]; local != nil {
		return local.served, local.version
	}
	return nil, 0
}

// CountAttached returns the number of served files of a partition that are not detached.
func (v *Inventory) CountAttached(state *manifest.Manifest, partition string) int {
	served, _ := v.GetServed(partition)
	return len(served) - sort.Search(len(served), func(index int) bool { return served[index].Max > state.Partitions[partition].DetachedThrough })
}

// ListGaps returns the block ranges of the missing parts, by partition.
func (v *Inventory) ListGaps() []manifest.Range {
	var gaps []manifest.Range
	for _, id := range sortMembers(v.incomplete) {
		gaps = append(gaps, v.partitions[id].gaps...)
	}
	return gaps
}

// IterateMissing yields the missing parts, by partition.
func (v *Inventory) IterateMissing(yield func(MissingPart) bool) {
	for _, id := range sortMembers(v.incomplete) {
		for _, part := range v.partitions[id].missing {
			if !yield(MissingPart{Partition: id, Part: part}) {
				return
			}
		}
	}
}

// ListMerges returns the merges that turn the served files into the expected parts.
func (v *Inventory) ListMerges() []Merge {
	var merges []Merge
	for _, id := range sortMembers(v.unmerged) {
		merges = append(merges, v.partitions[id].merges...)
	}
	return merges
}

// HasMerges reports whether any merge is pending.
func (v *Inventory) HasMerges() bool { return len(v.unmerged) > 0 }

// GetMerges returns the pending merges of one partition.
func (v *Inventory) GetMerges(partition string) []Merge {
	if local := v.partitions[partition]; local != nil {
		return local.merges
	}
	return nil
}

// ListOrphans returns the files of a partition that match no expected part, but overlap a missing one.
func (v *Inventory) ListOrphans(partition string) []File {
	if local := v.partitions[partition]; local != nil {
		return local.orphans
	}
	return nil
}

// GetRequestedRange returns the request for a missing part.
func (v *Inventory) GetRequestedRange(state *manifest.Manifest, part MissingPart) RequestedRange {
	blocks := manifest.Range{Partition: part.Partition, Min: part.Min, Max: part.Max}
	return RequestedRange{Range: blocks, Held: v.findFiles(state, blocks)}
}

// SelectFiles returns the files that answer requested: those within its range that the requester lacks.
func (v *Inventory) SelectFiles(state *manifest.Manifest, requested RequestedRange) []File {
	return slices.DeleteFunc(v.findFiles(state, requested.Range), requested.isHeld)
}

// findFiles returns the maximal files of the applied history that lie within blocks.
func (v *Inventory) findFiles(state *manifest.Manifest, blocks manifest.Range) []File {
	local := v.partitions[blocks.Partition]
	if local == nil {
		return nil
	}
	var files []File
	start := sort.Search(len(local.files), func(index int) bool { return local.files[index].Min >= blocks.Min })
	for _, file := range local.files[start:] {
		if file.Min > blocks.Max {
			break
		}
		if file.Max <= blocks.Max && state.Contains(file.Position()) {
			files = append(files, file)
		}
	}
	return SelectMaximal(files)
}

// GetReadableIndex returns the highest index at which the served files form a snapshot of whole inserts:
// no row up to it is missing, and no file has rows on both sides of it. Detached parts do not count.
func (v *Inventory) GetReadableIndex(state *manifest.Manifest) uint64 {
	index := state.Index()
	for part := range v.IterateMissing {
		if part.Max > state.Partitions[part.Partition].DetachedThrough {
			index = min(index, part.Min-1)
		}
	}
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

func sortMembers(set map[string]struct{}) []string {
	if len(set) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(set))
}
