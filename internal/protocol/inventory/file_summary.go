package inventory

import "lodestone.example/lodestone.git/internal/protocol/manifest"

// fileSummary describes the files other than staged ones. Invariant: each change of partition.files calls add or remove.
// Every pre-vote reads it under the mutex of the group, so a scan of the files would keep a large table from electing a leader.
type fileSummary struct {
	count  int
	newest manifest.Position // At least the highest position of a file.
	// newestCount is the number of files at newest. If it is 0, newest is only a bound.
	newestCount int
}

func (s *fileSummary) add(file File) {
	s.count++
	switch order := file.Position().Compare(s.newest); {
	case order > 0:
		s.newest, s.newestCount = file.Position(), 1
	case order == 0:
		s.newestCount++
	}
}

func (s *fileSummary) remove(file File) {
	if s.count--; file.Position() == s.newest {
		s.newestCount--
	}
}

// HasFiles reports whether the replica has any file other than staged ones.
func (v *Inventory) HasFiles() bool { return v.fileSummary.count > 0 }

// CountFiles returns the number of files other than staged ones.
func (v *Inventory) CountFiles() int { return v.fileSummary.count }

// GetNewestPosition returns the highest position of a file other than a staged one, or zero.
func (v *Inventory) GetNewestPosition() manifest.Position {
	if v.fileSummary.newestCount == 0 {
		v.fileSummary = fileSummary{}
		for _, local := range v.partitions {
			for _, file := range local.files {
				v.fileSummary.add(file)
			}
		}
	}
	return v.fileSummary.newest
}
