package inventory

import "slices"

// partitionSet is a set of partition IDs that is listed in order much more often than it changes.
type partitionSet struct {
	members  map[string]bool
	sorted   []string // Unless isSorted, it is unordered, and also has duplicates and former members.
	isSorted bool
}

func (s *partitionSet) setMember(id string, isMember bool) {
	switch {
	case s.members[id] == isMember:
		return
	case !isMember:
		delete(s.members, id)
	case s.members == nil:
		s.members, s.sorted = map[string]bool{id: true}, []string{id}
	default:
		s.members[id], s.sorted = true, append(s.sorted, id)
	}
	s.isSorted = false
	if len(s.sorted) > 2*len(s.members) {
		s.list() // Bounds the memory of a set that is never listed.
	}
}

// list returns the members in order. The slice is valid until the next change.
func (s *partitionSet) list() []string {
	if !s.isSorted {
		s.sorted = slices.DeleteFunc(s.sorted, func(id string) bool { return !s.members[id] })
		slices.Sort(s.sorted)
		s.sorted, s.isSorted = slices.Compact(s.sorted), true
	}
	return s.sorted
}
