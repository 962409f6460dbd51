package replica

import (
	"context"
	"runtime"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestOnlyConditionsWithinBudgetStayCompiled(t *testing.T) {
	const conditionBytes, expectedCount = 100, 3
	type stubCondition struct{ part.RowCondition }
	compileCount, table := 0, &schema.Table{}
	g := &group{tasks: newTaskGroup(t.Context()), host: &Host{conditionMemory: newConditionMemory(expectedCount * conditionBytes), config: Config{
		CompileTable: func(*schema.Table) (TableLayout, error) { return nil, nil },
		CompileDelete: func(*schema.Table, schema.Delete, []byte) (part.RowCondition, int64, error) {
			compileCount++
			return stubCondition{}, conditionBytes, nil
		},
	}}}
	load := func(version uint64) part.Delete {
		d := schema.Delete{Version: version, Expiry: &schema.Expiry{}}
		condition, err := g.loadCondition(t.Context(), table, d)
		require.NoError(t, err)
		return g.createFileDelete(table, d, "1", condition)
	}
	for range 2 {
		for version := range uint64(10) {
			if d := load(version); (d.Condition != nil) != (version < expectedCount) || (d.Condition == nil) == (d.Borrow == nil) {
				t.Fatalf("the delete at version %d is %+v, expected a condition for the first %d, and otherwise Borrow", version, d, expectedCount)
			}
		}
	}
	require.NoError(t, load(9).Borrow(t.Context(), func(part.RowCondition, *part.Reader) error { return nil }))
	if compileCount != 11 {
		t.Errorf("%d compilations, expected one for each delete, and one for Borrow", compileCount)
	}

	g.conditions.compiled.Delete(conditionKey{version: 0})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for load(9).Condition == nil {
		if runtime.GC(); !wait.Sleep(ctx, time.Millisecond) {
			t.Fatal("a dropped condition still counts against the budget")
		}
	}
}
