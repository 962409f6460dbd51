package schema

import (
	"fmt"
	"slices"
	"sort"
)

// OffsetRange is the offsets of a stream from From to before To. Types that embed it use the keys from 3.
type OffsetRange struct {
	From uint64 `cbor:"1,keyasint,omitempty" json:"from"`
	To   uint64 `cbor:"2,keyasint,omitempty" json:"to"`
}

func (r OffsetRange) String() string { return fmt.Sprintf("[%d, %d)", r.From, r.To) }

// IsEmpty reports whether r has no offset.
func (r OffsetRange) IsEmpty() bool { return r.From >= r.To }

// Overlaps reports whether r and other share an offset.
func (r OffsetRange) Overlaps(other OffsetRange) bool { return !r.Intersect(other).IsEmpty() }

// Intersect returns the offsets that r and other share. The result can be empty.
func (r OffsetRange) Intersect(other OffsetRange) OffsetRange {
	return OffsetRange{From: max(r.From, other.From), To: min(r.To, other.To)}
}

// StreamRange is the offsets of one batch of a stream. It is zero for any other insert.
type StreamRange struct {
	OffsetRange
	Name string `cbor:"3,keyasint,omitempty"`
	// Tag is the source's own mark of the last offset, such as a leader epoch of Kafka, or 0. It is no part of the identity.
	Tag uint32 `cbor:"4,keyasint,omitempty"`
}

// IsZero reports whether r names no stream.
func (r StreamRange) IsZero() bool { return r.Name == "" }

func (r StreamRange) String() string {
	return fmt.Sprintf("offsets %s of stream %q", r.OffsetRange, r.Name)
}

// OffsetSet is a sorted list of ranges that are not empty, and neither overlap nor adjoin. No method modifies it.
type OffsetSet []OffsetRange

// findFirstAfter returns the index of the first range that ends after offset.
func (s OffsetSet) findFirstAfter(offset uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].To > offset })
}

// Add returns the union of s and added.
func (s OffsetSet) Add(added ...OffsetRange) OffsetSet {
	sorted := slices.DeleteFunc(slices.Concat(s, added), OffsetRange.IsEmpty)
	sort.Slice(sorted, func(a, b int) bool { return sorted[a].From < sorted[b].From })
	var union OffsetSet
	for _, next := range sorted {
		if last := len(union) - 1; last >= 0 && next.From <= union[last].To {
			union[last].To = max(union[last].To, next.To)
		} else {
			union = append(union, next)
		}
	}
	return union
}

// ListGaps returns the offsets of bounds that s lacks.
func (s OffsetSet) ListGaps(bounds OffsetRange) (gaps OffsetSet) {
	for _, present := range s[s.findFirstAfter(bounds.From):] {
		if present.From >= bounds.To {
			break
		}
		if bounds.From < present.From {
			gaps = append(gaps, OffsetRange{From: bounds.From, To: present.From})
		}
		bounds.From = present.To
	}
	if !bounds.IsEmpty() {
		gaps = append(gaps, bounds)
	}
	return gaps
}

// Subtract returns the offsets of s that removed lacks.
func (s OffsetSet) Subtract(removed OffsetSet) (rest OffsetSet) {
	for _, present := range s {
		rest = append(rest, removed.ListGaps(present)...)
	}
	return rest
}

// GetEnd returns the offset after the highest one, or 0.
func (s OffsetSet) GetEnd() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].To
}
