package inventory

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestSummariesEqualScanOfPartitions(t *testing.T) {
	for seed := range uint64(300) {
		r, random := &testReplica{state: manifest.New(), inventory: New(nil, nil)}, rand.New(rand.NewPCG(seed, 1))
		v := r.inventory
		for sequence := range uint64(60) {
			r.runRandomStep(random, sequence+1)
			if files := v.ListFiles(); len(files) > 0 && random.IntN(8) == 0 {
				v.RemoveFile(files[random.IntN(len(files))])
			}
			if r.reconcile(); random.IntN(3) == 0 {
				continue
			}
			var newest manifest.Position
			files := v.ListFiles()
			for _, file := range files {
				if file.Position().Compare(newest) > 0 {
					newest = file.Position()
				}
			}
			if v.CountFiles() != len(files) || v.GetNewestPosition() != newest {
				t.Fatalf("seed %d: %d files up to %v, expected %d up to %v", seed, v.CountFiles(), v.GetNewestPosition(), len(files), newest)
			}
			expected := gapBounds{firstMissingIndex: math.MaxUint64, completeIndex: math.MaxUint64}
			for part := range v.IterateMissing {
				expected.firstMissingIndex, expected.lastMissingIndex = min(expected.firstMissingIndex, part.Min), max(expected.lastMissingIndex, part.Max)
				if expected.hasSmallParts = true; part.Max > r.state.Partitions[part.Partition].DetachedThrough {
					expected.completeIndex = min(expected.completeIndex, part.Min-1)
				}
			}
			if actual := v.getGapSummary().gapBounds; actual != expected {
				t.Fatalf("seed %d: bounds %+v, expected %+v", seed, actual, expected)
			}
		}
	}
}

// The test removes the index of the partitions, so a summary that looks them up is wrong, or panics.
func TestSummariesOfLargeTableVisitNoPartition(t *testing.T) {
	const partitionCount = maxGapPartitions + 2
	var ids []string
	for index := range partitionCount {
		ids = append(ids, fmt.Sprint(index))
	}
	r := &testReplica{state: manifest.New(), inventory: New(nil, nil)}
	insert, staged := createInsert(1, ids...)
	r.stage(staged[:1])
	r.apply(insert)
	r.reconcile()
	v := r.inventory
	v.partitions = nil
	if gaps := v.ListGaps(); len(gaps) != 1 || v.GetCompleteIndex(r.state) != 0 || v.CountFiles() != 1 || v.GetNewestPosition() != r.state.Head.Position {
		t.Fatalf("gaps %v and %d files up to %v, expected one gap and one file at %v", gaps, v.CountFiles(), v.GetNewestPosition(), r.state.Head)
	}
	planner, fetch := FetchPlanner{}, &Fetch{hasLargeParts: true}
	if planner.addRequestedRanges(fetch, v, r.state, math.MaxUint64); len(fetch.RequestedRanges) > 0 {
		t.Fatalf("requested ranges %v, expected no large part", fetch.RequestedRanges)
	}
}
