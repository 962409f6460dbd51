package inventory

import "slices"

// partitionSet is a set of partition IDs that is listed in order much more often than it changes.
type partitionSet struct {
	members map[string]bool
	// sorted has the members in order up to sortedCount, and then those that were added since. If hasRemovals, it also has
	// duplicates and former members.
	sorted      []string
	sortedCount int
	hasRemovals bool
	changeCount uint64
}

func (s *partitionSet) setMember(id string, isMember bool) {
	switch {
	case s.members[id] == isMember:
		return
	case !isMember:
		delete(s.members, id)
		s.hasRemovals = true
	case s.members == nil:
		s.members, s.sorted = map[string]bool{id: true}, []string{id}
	default:
		s.members[id], s.sorted = true, append(s.sorted, id)
	}
	s.changeCount++
	if len(s.sorted) > 2*len(s.members) {
		s.list() // Bounds the memory of a set that is never listed.
	}
}

// list returns the members in order. The slice is valid until the next change.
func (s *partitionSet) list() []string {
	if s.hasRemovals {
		s.sorted = slices.DeleteFunc(s.sorted, func(id string) bool { return !s.members[id] })
		slices.Sort(s.sorted)
		s.sorted, s.hasRemovals = slices.Compact(s.sorted), false
	} else if s.sortedCount < len(s.sorted) {
		s.mergeAdded()
	}
	s.sortedCount = len(s.sorted)
	return s.sorted
}

// mergeAdded puts the added members in order, without comparing the others among themselves.
func (s *partitionSet) mergeAdded() {
	added, end := slices.Clone(s.sorted[s.sortedCount:]), s.sortedCount
	slices.Sort(added)
	for index, id := range slices.Backward(added) {
		start, _ := slices.BinarySearch(s.sorted[:end], id)
		copy(s.sorted[start+index+1:], s.sorted[start:end])
		s.sorted[start+index], end = id, start
	}
}
