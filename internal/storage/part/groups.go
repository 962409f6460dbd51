package part

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// meanGroupSize is the mean count of partitions in a PartitionGroup.
const meanGroupSize = 128

// PartitionGroup is adjacent partitions of a snapshot. Its cached ranges let a reader skip all of them with one test.
type PartitionGroup struct {
	Partitions []*Partition

	boundsByColumn, rangesByColumn sync.Map // schema.ColumnID to Ranges.
	isPreloaded                    atomic.Bool
}

// ListGroups divides the partitions into groups. The boundaries depend only on the IDs, so snapshots share each group
// in which no partition has changed.
func (s *Snapshot) ListGroups() (groups []*PartitionGroup) {
	startsGroup := func(partition *Partition) bool { return xxh3.HashString(partition.ID)%meanGroupSize == 0 }
	for remaining := s.Partitions; len(remaining) > 0; {
		group, size := remaining[0].group.Load(), 0
		if group != nil {
			size = min(len(group.Partitions), len(remaining))
		}
		if group == nil || !slices.Equal(group.Partitions, remaining[:size]) || size < len(remaining) && !startsGroup(remaining[size]) {
			for size = 1; size < len(remaining) && !startsGroup(remaining[size]); size++ {
				remaining[size].group.Store(nil)
			}
			group = &PartitionGroup{Partitions: slices.Clone(remaining[:size])}
			remaining[0].group.Store(group)
		}
		groups, remaining = append(groups, group), remaining[size:]
	}
	return groups
}

// GetKeyBounds returns the union of Partition.GetKeyBounds.
func (g *PartitionGroup) GetKeyBounds(definition *schema.Column) Ranges {
	return g.getUnion(&g.boundsByColumn, definition, func(partition *Partition, id schema.ColumnID) Ranges {
		bounds, _ := partition.GetKeyBounds(id) // It never fails.
		return bounds
	})
}

// GetRanges returns GetKeyBounds if that has bounds, and otherwise the union of Partition.GetRanges, which reads footers.
func (g *PartitionGroup) GetRanges(definition *schema.Column) Ranges {
	if bounds := g.GetKeyBounds(definition); bounds.Flags[0]&HasBounds != 0 {
		return bounds
	}
	return g.getUnion(&g.rangesByColumn, definition, (*Partition).GetRanges)
}

func (g *PartitionGroup) getUnion(cache *sync.Map, definition *schema.Column, getRange func(*Partition, schema.ColumnID) Ranges) Ranges {
	if cached, ok := cache.Load(definition.ID); ok {
		return cached.(Ranges)
	}
	all := rangeList{valueType: definition.Type.WithNullable(false)}
	all.Minimum, all.Maximum = column.NewVector(all.valueType), column.NewVector(all.valueType)
	for _, partition := range g.Partitions {
		ranges := getRange(partition, definition.ID)
		if flags := ranges.Flags[0]; flags&HasBounds != 0 {
			all.Flags = append(all.Flags, flags)
			all.Minimum.AppendRange(ranges.Minimum, 0, 1)
			all.Maximum.AppendRange(ranges.Maximum, 0, 1)
		} else {
			all.appendWithoutBounds(flags)
		}
		if ranges.IsUnknown() {
			break
		}
	}
	union := all.computeUnion()
	cache.Store(definition.ID, union)
	return union
}

// PreloadFooters caches the footers of the files while the cache is less than half full, and calls yield before each.
// A second call does nothing. A file that cannot be read is left to the query that needs it.
func (g *PartitionGroup) PreloadFooters(ctx context.Context, yield func(context.Context) error) {
	if g.isPreloaded.Swap(true) {
		return
	}
	for _, partition := range g.Partitions {
		if partition.isPreloaded.Swap(true) {
			continue
		}
		for _, file := range partition.Files {
			if yield(ctx) != nil || file.cache.isHalfFull() {
				return
			}
			_, _ = file.loadFooter()
		}
	}
}
