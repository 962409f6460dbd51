package inventory

import (
	"maps"
	"slices"
)

// partitionSet is a set of partition IDs that is listed in order.
type partitionSet struct {
	members map[string]bool
	sorted  []string // The members at the last call of list.
	changed []string // The IDs that were added or removed since. It can have duplicates.
	spare   []string // The buffer of the next value of sorted.
}

func (s *partitionSet) setMember(id string, isMember bool) {
	switch {
	case s.members[id] == isMember:
		return
	case !isMember:
		delete(s.members, id)
	case s.members == nil:
		s.members = map[string]bool{id: true}
	default:
		s.members[id] = true
	}
	s.changed = append(s.changed, id)
	if len(s.changed) > 2*len(s.members) {
		s.list() // Bounds the memory of a set that is never listed.
	}
}

// list returns the members in order. It compares only the changed IDs. The slice is valid until the next change.
func (s *partitionSet) list() []string {
	if len(s.changed) == 0 {
		return s.sorted
	}
	slices.Sort(s.changed)
	result, remaining := s.spare[:0], s.sorted
	for _, id := range slices.Compact(s.changed) {
		index, wasMember := slices.BinarySearch(remaining, id)
		result, remaining = append(result, remaining[:index]...), remaining[index:]
		if wasMember {
			remaining = remaining[1:]
		}
		if s.members[id] {
			result = append(result, id)
		}
	}
	s.sorted, s.spare, s.changed = append(result, remaining...), s.sorted, s.changed[:0]
	return s.sorted
}

// ChangeSet collects partition IDs until they are taken. The zero value is empty.
type ChangeSet map[string]struct{}

// Add adds ids to the set.
func (s *ChangeSet) Add(ids ...string) {
	for _, id := range ids {
		if *s == nil {
			*s = ChangeSet{}
		}
		(*s)[id] = struct{}{}
	}
}

// Take empties the set, and returns its IDs in order. It drops the map, whose iteration costs time in proportion
// to the largest size that it has had.
func (s *ChangeSet) Take() []string {
	ids := slices.Sorted(maps.Keys(*s))
	*s = nil
	return ids
}
