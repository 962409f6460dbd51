package query

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// ResolveRowCondition resolves the WHERE of request.Select for the rows of table. It runs the subqueries, and returns their results by name.
func (e *Executor) ResolveRowCondition(ctx context.Context, request Request, table *schema.Table) (condition *plan.RowCondition, data map[string]plan.Data, err error) {
	_, err = e.executeWithAnalysis(ctx, request, func(ctx context.Context, x *execution, options plan.Options) (_ *plan.Statement, err error) {
		condition, err = plan.AnalyzeRowCondition(ctx, table, request.Select.Where, x, options)
		data = x.environment.Data
		return &plan.Statement{}, err
	}, func(context.Context, *execution, *plan.Statement) error { return nil })
	return condition, data, err
}
