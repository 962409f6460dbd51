package scan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// getGranuleRanges returns the range of a column in each granule of segment.
//
// The stored minimum and maximum of a granule are at least as tight as the sparse key index, but a string with
// many distinct values has none. If it is in the sort key, the index bounds it in each granule whose earlier key
// columns are constant.
func (s *scanner) getGranuleRanges(segment *part.Segment, id schema.ColumnID, t *column.Type) (part.Ranges, error) {
	ranges, err := segment.GetRanges(id, t)
	table := s.Snapshot.Table
	position := slices.Index(table.SortKey, id)
	isUnbounded := func(flags part.RangeFlags) bool { return flags&part.HasBounds == 0 }
	if err != nil || position < 0 || !slices.ContainsFunc(ranges.Flags, isUnbounded) {
		return ranges, err
	}
	if t.Nullable || !t.Kind.IsString() {
		return ranges, nil
	}
	keys, err := segment.GetKeys()
	if err != nil || position >= len(keys) {
		return ranges, err
	}
	count, bounds := len(ranges.Flags), column.ToStrings(keys[position])
	ranges = part.Ranges{Flags: slices.Repeat([]part.RangeFlags{part.HasValue | part.HasBounds}, count), Minimum: bounds.Slice(0, count), Maximum: bounds.Slice(1, count+1)}
	for index, earlier := range keys[:position] {
		t := table.FindColumnByID(table.SortKey[index]).Type
		for granule := range count {
			if t.Kind.IsFloat() || sortkey.Compare(t, earlier, granule, earlier, granule+1) != 0 {
				ranges.Flags[granule] = part.HasValue
			}
		}
	}
	return ranges, nil
}
