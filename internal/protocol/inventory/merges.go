package inventory

import (
	"cmp"
	"slices"
	"sort"
)

// mergeQueue holds the pending merges of all partitions, smallest first.
type mergeQueue []*Merge

func compareMerges(a, b *Merge) int {
	return cmp.Or(cmp.Compare(a.SizeBytes, b.SizeBytes), cmp.Compare(a.Target.Partition, b.Target.Partition), cmp.Compare(a.Target.Min, b.Target.Min))
}

// replace exchanges the merges of one partition.
func (q *mergeQueue) replace(previous, current []Merge) {
	for index := range previous {
		position, _ := slices.BinarySearchFunc(*q, &previous[index], compareMerges)
		*q = slices.Delete(*q, position, position+1)
	}
	for index := range current {
		position, _ := slices.BinarySearchFunc(*q, &current[index], compareMerges)
		*q = slices.Insert(*q, position, &current[index])
	}
}

// ListMerges returns the merges that turn the served files into the expected parts, smallest first. The list is read-only,
// and valid until the next Reconcile.
func (v *Inventory) ListMerges() []*Merge { return v.merges }

// ListMergesAbove returns the suffix of ListMerges whose merges exceed sizeBytes.
func (v *Inventory) ListMergesAbove(sizeBytes uint64) []*Merge {
	return v.merges[sort.Search(len(v.merges), func(index int) bool { return v.merges[index].SizeBytes > sizeBytes }):]
}

// GetMerges returns the pending merges of one partition.
func (v *Inventory) GetMerges(partition string) []Merge {
	if local := v.partitions[partition]; local != nil {
		return local.merges
	}
	return nil
}

// ListFragmented returns the IDs of the partitions with several expected parts, in order. It is valid until the next Reconcile.
func (v *Inventory) ListFragmented() []string { return v.fragmented.list() }

// HasMerges reports whether any merge is pending.
func (v *Inventory) HasMerges() bool { return len(v.merges) > 0 }
