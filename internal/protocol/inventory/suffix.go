package inventory

// Suffix selects the inserts of a merged file that follow those which a requester holds. Merges do not cross the position that a
// replica has reported, but an old copy of its disk is behind that position.
type Suffix struct {
	*Extraction
	prefix File // The RowCount, AttemptIDSum and Max of the held files within the source.
}

// NewSuffix returns a suffix without inserts. It returns false unless the held files within source end before it does, and have
// at least half of its rows and, by their share of sizeBytes, minSavedBytes.
func NewSuffix(source File, requested RequestedRange, sizeBytes, minSavedBytes uint64) (*Suffix, bool) {
	var prefix File
	for _, held := range requested.Held {
		if !held.GetRange().Overlaps(source.Partition, source.Min, source.Max) {
			continue
		}
		if held.Min < source.Min || held.Max >= source.Max {
			return nil, false
		}
		prefix.RowCount, prefix.AttemptIDSum, prefix.Max = prefix.RowCount+held.RowCount, prefix.AttemptIDSum+held.AttemptIDSum, max(prefix.Max, held.Max)
	}
	if prefix.RowCount == 0 || 2*prefix.RowCount < source.RowCount || float64(sizeBytes)*float64(prefix.RowCount)/float64(source.RowCount) < float64(minSavedBytes) {
		return nil, false
	}
	requested.Range.Min, requested.Range.Max = prefix.Max+1, source.Max
	extraction, isPossible := NewExtraction(source, requested)
	return &Suffix{Extraction: extraction, prefix: prefix}, isPossible
}

// GetTarget returns the file that the selected inserts form. It returns false unless that file and the held ones have disjoint
// ranges, and together exactly the inserts of the source.
func (s *Suffix) GetTarget() (File, bool) {
	target, isUseful := s.Extraction.GetTarget()
	return target, isUseful && target.Min > s.prefix.Max && target.Position() == s.source.Position() &&
		s.prefix.RowCount+target.RowCount == s.source.RowCount && s.prefix.AttemptIDSum+target.AttemptIDSum == s.source.AttemptIDSum
}
