package layout

import (
	"context"
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

func TestPartitionKeyObservesCancellation(t *testing.T) {
	compiled := mustCompile(t, newTable("arraySum(x -> cityHash64(x, count), range(1000000)) % 2"))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	block := &column.Block{RowCount: 2, Vectors: []column.Vector{3: column.NewFixed[int8](1, 2)}}
	if partitions, err := compiled.SplitByPartitionWithResources(block, &expr.Resources{Context: ctx}); !errors.Is(err, context.Canceled) {
		t.Errorf("partitions %v, error %v; expected context.Canceled", partitions, err)
	}
}
