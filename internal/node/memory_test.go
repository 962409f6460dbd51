package node

import "testing"

func TestHeapGrowsByBudgetOrLiveSize(t *testing.T) {
	budget := divideMemory(1200)
	for liveMiB, expectedPercent := range map[int64]int{0: 1250, 10: 1000, 50: 200, 100: 100, 800: 100} {
		if actual := budget.computeGCPercent(liveMiB << 20); actual != expectedPercent {
			t.Errorf("computeGCPercent(%d MiB) = %d, expected %d", liveMiB, actual, expectedPercent)
		}
	}
}
