package inventory

import (
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MissingPart is an expected part whose rows the replica does not all hold.
type MissingPart struct {
	Partition string
	manifest.Part
}

// GetRange returns the block numbers of the part.
func (p MissingPart) GetRange() manifest.Range {
	return manifest.Range{Partition: p.Partition, Min: p.Min, Max: p.Max}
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

// ListServedIn returns the served files within blocks.
func (v *Inventory) ListServedIn(blocks manifest.Range) []File {
	served, _ := v.GetServed(blocks.Partition)
	start := sort.Search(len(served), func(index int) bool { return served[index].Min >= blocks.Min })
	return served[start:max(start, sort.Search(len(served), func(index int) bool { return served[index].Max > blocks.Max }))]
}

// CountMergeable returns the number of served files of a partition, without those that are detached, or that a void
// separates from the previous file. Merges cannot reduce the number of either.
func (v *Inventory) CountMergeable(state *manifest.Manifest, partitionID string) int {
	if local := v.partitions[partitionID]; local != nil && len(local.served) > 0 {
		return local.countMergeable(state.Partitions[partitionID])
	}
	return 0
}

func (p *partition) countMergeable(partition *manifest.Partition) int {
	served := p.served
	if partition.DetachedThrough == 0 && len(partition.Tombstones) == 0 {
		return len(served)
	}
	findFirstAfter := func(blockNumber uint64) int {
		return sort.Search(len(served), func(index int) bool { return served[index].Max > blockNumber })
	}
	runStart := findFirstAfter(partition.DetachedThrough)
	fileCount := len(served) - runStart
	for _, tombstone := range partition.Tombstones {
		if !tombstone.Voided {
			continue
		}
		if index := findFirstAfter(tombstone.Min); runStart < index && index < len(served) {
			runStart = index
			fileCount--
		}
	}
	return fileCount
}

// ListPartitions returns the IDs of the partitions that have served files, in order. It is valid until the next Reconcile.
func (v *Inventory) ListPartitions() []string { return v.populated.list() }

// CountListChanges returns a number that changes whenever the result of ListPartitions does.
func (v *Inventory) CountListChanges() uint64 { return v.populated.changeCount }

// CountPartitions returns the length of ListPartitions.
func (v *Inventory) CountPartitions() int { return len(v.populated.members) }

// IsListed reports whether ListPartitions has id.
func (v *Inventory) IsListed(id string) bool { return v.populated.members[id] }

// AppendVersions appends the version of GetServed for each of ListPartitions, without a lookup. No two partitions have the same.
func (v *Inventory) AppendVersions(versions []uint64) []uint64 {
	if v.populatedList == nil {
		for _, id := range v.populated.list() {
			v.populatedList = append(v.populatedList, v.partitions[id])
		}
	}
	for _, local := range v.populatedList {
		versions = append(versions, local.version)
	}
	return versions
}

// IterateMissing yields the missing parts, by partition.
func (v *Inventory) IterateMissing(yield func(MissingPart) bool) {
	for _, id := range v.incomplete.list() {
		for _, part := range v.partitions[id].missing {
			if !yield(MissingPart{Partition: id, Part: part}) {
				return
			}
		}
	}
}

// ListMerges returns the merges that turn the served files into the expected parts.
func (v *Inventory) ListMerges() []Merge {
	return slices.Collect(v.IterateMerges)
}

// IterateMerges yields the result of ListMerges.
func (v *Inventory) IterateMerges(yield func(Merge) bool) {
	for _, id := range v.unmerged.list() {
		for _, merge := range v.partitions[id].merges {
			if !yield(merge) {
				return
			}
		}
	}
}

// CountMergingPartitions returns the number of partitions with a pending merge.
func (v *Inventory) CountMergingPartitions() int { return len(v.unmerged.members) }

// CountReconciliations returns a number that changes whenever the pending merges can have.
func (v *Inventory) CountReconciliations() uint64 { return v.reconciliationCount }

// HasMerges reports whether any merge is pending.
func (v *Inventory) HasMerges() bool { return len(v.unmerged.members) > 0 }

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
	return RequestedRange{Range: part.GetRange(), Held: v.findFiles(state, part.GetRange())}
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
