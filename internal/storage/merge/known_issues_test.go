package merge_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// The inner merges run during a write of the outer one, which stands for a large merge. It is correct that both finish.
func TestExpectedFailureSmallMergeOfWideRowWaitsForOtherMerge(t *testing.T) {
	f := newFixture(t, parttest.NewTable([]*column.Type{column.UInt32, column.String}, 1))
	for _, sizeBytes := range []int{1, part.MaximumSegmentBytes / 7} {
		values := column.NewStrings()
		values.Append(make([]byte, sizeBytes))
		f.addPart(&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1), values}})
	}
	narrow, wide, budget := f.files[:1], f.files[1:], merge.NewBudget(part.MaximumSegmentBytes)
	runMerge := func(ctx context.Context, sources []*part.File, beforeWrite func()) error {
		_, err := merge.Run(ctx, io.Discard, sources, merge.Options{Table: f.table, Budget: budget, Throttle: func(int) error {
			beforeWrite()
			return nil
		}})
		return err
	}
	var wideErr error
	require.NoError(t, runMerge(t.Context(), wide, sync.OnceFunc(func() {
		require.NoError(t, runMerge(t.Context(), narrow, func() {}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // The outer merge holds the budget, so any timeout expires.
		defer cancel()
		wideErr = runMerge(ctx, wide, func() { t.Error("the wide merge writes, expected the wait of the known issue") })
	})))
	if !errors.Is(wideErr, context.DeadlineExceeded) {
		t.Errorf("the wide merge returned %v, expected the timeout of the known issue", wideErr)
	}
}
