package query

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// checkPendingRowsQueries runs the keys of isRefused on a table whose only row, with ID 2, waits for its salvage.
func checkPendingRowsQueries(t *testing.T, isRefused map[string]bool) {
	t.Helper()
	c := startCluster(t, 1)
	c.tables["visits"] = &schema.Table{
		UUID: "visits/" + t.Name(), Name: "visits", Version: 1, ShardCount: 1, NextColumnID: 2,
		PartitionBy: []string{"id"}, Columns: []schema.Column{{ID: 1, Name: "id", Type: column.UInt8}},
	}
	ids := part.Ranges{Flags: []part.RangeFlags{part.HasValue | part.HasBounds}, Minimum: column.NewFixed[uint8](2), Maximum: column.NewFixed[uint8](2)}
	for _, node := range c.nodes {
		node.mutex.Lock()
		node.intercept = func(_ context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
			if !options.AllowPendingRows {
				return errcode.New(errcode.AllReplicasAreStale, "the row with ID 2 is pending")
			}
			snapshot.PendingRows = []part.PendingRows{{1: ids}}
			return nil
		}
		node.mutex.Unlock()
	}
	for query, expectsRefusal := range isRefused {
		_, _, err := c.nodes["s1r1"].runFormatted(query, "TSV")
		if expectsRefusal && !errcode.Is(err, errcode.AllReplicasAreStale) || !expectsRefusal && err != nil {
			t.Errorf("%s: error %v, expected a refusal: %t", query, err, expectsRefusal)
		}
	}
	c.checkReleased()
}

func TestOnlyFilterThatExcludesPendingRowsIsAnswered(t *testing.T) {
	t.Parallel()
	checkPendingRowsQueries(t, map[string]bool{
		"SELECT count() FROM visits WHERE id = 1":  false,
		"SELECT id FROM visits WHERE id > 2":       false,
		"SELECT count() FROM visits":               true,
		"SELECT count() FROM visits WHERE id >= 2": true,
		"SELECT id FROM visits LIMIT 1":            true,
	})
}

// HANG-43: an answer is correct, because no filter matches the pending row.
func TestExpectedFailurePendingRowsRefuseSubquery(t *testing.T) {
	t.Parallel()
	checkPendingRowsQueries(t, map[string]bool{"SELECT id FROM visits WHERE id = 1 AND id IN (SELECT id FROM visits WHERE id = 1)": true})
}
