package inventory

import "slices"

// partitionSet is a set of partition IDs that is listed in order much more often than it changes.
type partitionSet struct {
	members map[string]bool
	// sorted has the members at the last call of list, and changed the IDs that were added or removed since.
	sorted, changed []string
	changeCount     uint64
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
	s.changeCount++
	if len(s.sorted)+len(s.changed) > 2*len(s.members) {
		s.list() // Bounds the memory of a set that is never listed.
	}
}

// list returns the members in order. The slice is valid until the next change. It searches only for the changed IDs, and
// copies the members between them.
func (s *partitionSet) list() []string {
	if len(s.changed) == 0 {
		return s.sorted
	}
	slices.Sort(s.changed)
	keptCount, _ := slices.BinarySearch(s.sorted, s.changed[0])
	rest := slices.Clone(s.sorted[keptCount:])
	s.sorted = s.sorted[:keptCount]
	for _, id := range slices.Compact(s.changed) {
		index, wasMember := slices.BinarySearch(rest, id)
		if s.sorted, rest = append(s.sorted, rest[:index]...), rest[index:]; wasMember {
			rest = rest[1:]
		}
		if s.members[id] {
			s.sorted = append(s.sorted, id)
		}
	}
	s.sorted, s.changed = append(s.sorted, rest...), s.changed[:0]
	return s.sorted
}
