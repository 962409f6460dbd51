package registry

import "testing"

func TestStampMatchesUnlessRaftTermHasFallen(t *testing.T) {
	named := Stamp{Lineage: 1, CreateRevision: 2, Version: 3, RaftTerm: 5}
	for raftTerm, expected := range map[uint64]bool{4: false, 5: true, 6: true} {
		actual := named
		if actual.RaftTerm = raftTerm; named.Matches(actual) != expected {
			t.Errorf("%+v matches %+v: %t, expected %t", named, actual, !expected, expected)
		}
	}
}
