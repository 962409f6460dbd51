package replica

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// Neither package may import the other.
func TestMergeSelectionKnowsTheSegmentSize(t *testing.T) {
	if mergeplan.SegmentRows != part.MaximumSegmentRows {
		t.Errorf("mergeplan.SegmentRows is %d, expected %d", mergeplan.SegmentRows, part.MaximumSegmentRows)
	}
}

func TestOnlySmallMergesTakeTheWorkersOfSmallMerges(t *testing.T) {
	for _, test := range []struct {
		sizeBytes                 uint64
		sourceCount, expectedLane int
	}{{mergeplan.SmallMergeBytes, 2, smallLane}, {mergeplan.SmallMergeBytes + 1, 100, mediumLane}, {3 << 30, 100, mediumLane}, {3 << 30, 10, largeLane}} {
		job := inventory.Merge{SizeBytes: test.sizeBytes, Sources: make([]inventory.File, test.sourceCount)}
		if lane := getLane(job); lane != test.expectedLane {
			t.Errorf("%d bytes in %d sources: lane %d, expected %d", test.sizeBytes, test.sourceCount, lane, test.expectedLane)
		}
	}
}
