package deletes

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// New buffers for each granule can double the cost of a condition. A pool for each condition would grow with the count of unfinished
// deletes, so all share one. An element has at most maximumIdleEvaluators, and keeps only conditions of maximumPooledConditionBytes alive.
const (
	maximumIdleEvaluators       = 8
	maximumPooledConditionBytes = 1 << 20
)

type idleEvaluator struct {
	*expr.Evaluator
	condition *Condition
	done      <-chan struct{} // Of the context that ends its evaluations.
}

var idleEvaluators = sync.Pool{New: func() any { return new([]idleEvaluator) }}

// evaluateFilter returns an error only from a new evaluator, because the buffers of earlier rows count against the memory limit.
func (c *Condition) evaluateFilter(ctx context.Context, rows *column.Block) (selected []uint32, err error) {
	idle := idleEvaluators.Get().(*[]idleEvaluator)
	defer idleEvaluators.Put(idle)
	if index := slices.IndexFunc(*idle, func(e idleEvaluator) bool { return e.condition == c && e.done == ctx.Done() }); index >= 0 {
		reused := (*idle)[index]
		*idle = slices.Delete(*idle, index, index+1) // It stays removed after a panic.
		if selected, err = reused.SelectRows(rows, nil); err == nil {
			*idle = append(*idle, reused)
			return selected, nil
		}
	}
	evaluator := c.filter.WithResources(expr.NewStoredRowResources(ctx)).NewEvaluator()
	if selected, err = evaluator.SelectRows(rows, nil); err == nil && c.sizeBytes <= maximumPooledConditionBytes {
		*idle = append(slices.Delete(*idle, 0, max(len(*idle)+1-maximumIdleEvaluators, 0)), idleEvaluator{evaluator, c, ctx.Done()})
	}
	return selected, err
}
