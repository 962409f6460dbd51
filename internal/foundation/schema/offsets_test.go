package schema

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func convertToBits(ranges ...OffsetRange) (offsets uint64) {
	for _, r := range ranges {
		for offset := r.From; offset < r.To; offset++ {
			offsets |= 1 << offset
		}
	}
	return offsets
}

func convertToSet(offsets uint64) (set OffsetSet) {
	for offsets != 0 {
		from := bits.TrailingZeros64(offsets)
		run := OffsetRange{uint64(from), uint64(from + bits.TrailingZeros64(^(offsets >> from)))}
		set, offsets = append(set, run), offsets&^convertToBits(run)
	}
	return set
}

func TestOffsetSetMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		a, b := random.Uint64()&random.Uint64(), random.Uint64()|random.Uint64()
		set, other, r := convertToSet(a), convertToSet(b), OffsetRange{random.Uint64N(64), random.Uint64N(64)}
		for operation, results := range map[string][2]OffsetSet{
			"Add": {set.Add(append(other, r)...), convertToSet(a | b | convertToBits(r))}, "Subtract": {other.Subtract(set), convertToSet(b &^ a)},
			"ListGaps": {set.ListGaps(r), convertToSet(convertToBits(r) &^ a)}, "the operand": {set, convertToSet(a)},
		} {
			if !slices.Equal(results[0], results[1]) {
				t.Fatalf("%s of %v, %v and %v: %v, expected %v", operation, set, other, r, results[0], results[1])
			}
		}
		if set.GetEnd() != uint64(bits.Len64(a)) {
			t.Fatalf("%v ends at %d", set, set.GetEnd())
		}
	}
}
