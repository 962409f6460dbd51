package view

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// HANG-472. Each account stands for an export whose result has begun, so it cannot be preempted.
func TestExportsLeaveMemoryForView(t *testing.T) {
	const exportCount, exportBytes, rowCount = 256, 1 << 20, 8
	c := newTestCatalog(t, "CREATE TABLE input (a String) ENGINE = Null", "CREATE TABLE target (a String) ORDER BY a",
		"CREATE MATERIALIZED VIEW v TO target AS SELECT repeat(a, 1000) AS a FROM input")
	nodeMemory := operator.NewMemory(nil, "the queries of the node", exportCount*exportBytes)
	viewMemory := nodeMemory.NewGuaranteedShare()
	applyView := func() error {
		transform, err := NewTransform(t.Context(), c.getTable("v").Definition, c.getTable("input").Definition, viewMemory)
		if err != nil {
			return err
		}
		defer transform.Release()
		input := &column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewStrings(slices.Repeat([]string{strings.Repeat("x", 500)}, rowCount)...)}}
		return transform.Apply(t.Context(), input, func(*column.Block) error { return nil })
	}
	require.NoError(t, applyView())
	for range exportCount {
		export := nodeMemory.OpenAccount("", 0, operator.Claim{StartTime: time.Now(), CanPreempt: func() bool { return false }})
		defer export.Release()
		require.NoError(t, export.NewReservation().Reserve(exportBytes))
	}
	require.NoError(t, applyView())
	require.NoError(t, operator.NewMemory(viewMemory, "", 0).NewReservation().Reserve(exportCount*exportBytes/8))
	if err := applyView(); !errcode.Is(err, errcode.MemoryLimitExceeded) || !errcode.IsRetryable(err) {
		t.Errorf("error %v beyond the share of views, expected a retryable MemoryLimitExceeded", err)
	}
}
