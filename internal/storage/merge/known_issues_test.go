package merge_test

import (
	"io"
	"testing"
	"testing/synctest"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// A blocked merge stands for a large one. It is correct that the merge of one wide row finishes beside it.
func TestExpectedFailureSmallMergeOfWideRowWaitsForOtherMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, parttest.NewTable([]*column.Type{column.UInt32, column.String}, 1))
		for _, sizeBytes := range []int{part.MaximumSegmentBytes / 7, part.MaximumSegmentBytes / 7, 1} {
			values := column.NewStrings()
			values.Append(make([]byte, sizeBytes))
			f.addPart(&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1), values}})
		}
		budget, released, results := merge.NewBudget(part.MaximumSegmentBytes), make(chan struct{}), make(chan error, len(f.files))
		for index, expectedFinishedCount := range []int{0, 0, 1} {
			options := merge.Options{Table: f.table, Budget: budget}
			if index == 0 {
				options.Throttle = func(int) error { <-released; return nil }
			}
			go func() {
				_, err := merge.Run(t.Context(), io.Discard, f.files[index:index+1], options)
				results <- err
			}()
			if synctest.Wait(); len(results) != expectedFinishedCount {
				t.Errorf("%d merges have finished after the start of merge %d, expected %d", len(results), index, expectedFinishedCount)
			}
		}
		close(released)
		for range f.files {
			require.NoError(t, <-results)
		}
	})
}
