package query

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

func TestLongQueriesWaitForMemoryOfTrees(t *testing.T) {
	t.Parallel()
	e, text := startCluster(t, 1).nodes["s1r1"].executor, strings.Repeat("1,", 5000)
	treeBytes := int64(len(text)) * treeBytesPerTextByte
	e.trees = newTreeBudget(treeBytes)
	var treeCount atomic.Int64
	parse := func() error {
		if count := treeCount.Add(1); count > 1 {
			t.Errorf("%d trees exist, expected 1", count)
		}
		return nil
	}
	if _, _, err := e.AdmitAndParse(t.Context(), "", text, func() error { return errors.New("invalid") }); err == nil {
		t.Error("no error for an invalid text")
	}
	_, releaseFirst, err := e.AdmitAndParse(t.Context(), "", text+text, parse) // It exceeds the budget, and runs alone.
	require.NoError(t, err)
	results := make(chan error)
	for range waitingTextFactor + 1 {
		go func() {
			_, release, err := e.AdmitAndParse(t.Context(), "", text, parse)
			if err == nil {
				treeCount.Add(-1)
				release()
			}
			results <- err
		}()
	}
	if err := <-results; !errors.Is(err, scheduler.ErrOverloaded) {
		t.Errorf("error %v for the query that cannot wait, expected %v", err, scheduler.ErrOverloaded)
	}
	treeCount.Add(-1)
	releaseFirst()
	for range waitingTextFactor {
		require.NoError(t, <-results)
	}
}
