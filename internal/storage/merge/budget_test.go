package merge

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWaitForBudgetLetsItsHolderFinish(t *testing.T) {
	const sizeBytes = 100
	budget, isResumed := NewBudget(sizeBytes), false
	require.NoError(t, budget.acquire(t.Context(), sizeBytes, nil))
	require.NoError(t, budget.acquire(t.Context(), sizeBytes, func() func() {
		budget.available.Release(sizeBytes)
		return func() { isResumed = true }
	}))
	if !isResumed {
		t.Error("the merge continues without its CPU slot")
	}
}
