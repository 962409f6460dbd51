package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// applySetOperator plans EXCEPT or INTERSECT of two branches with the columns fields. The shards count the copies of each row in each
// branch, and the difference or the minimum of the counts is how often the result has that row.
func (a *analyzer) applySetOperator(operator sql.SetOperator, branches []*Pipeline, fields []column.Field) (*Pipeline, error) {
	if slices.ContainsFunc(branches, (*Pipeline).hasTotals) {
		return nil, errcode.New(errcode.NotImplemented, "WITH TOTALS in a branch of %s is not supported", operator)
	}
	zero := &sql.Literal{Value: uint64(0)}
	for side, branch := range branches {
		count := AggregateCall{Name: a.newName("count()", column.UInt64), Function: "count"}
		branch.addStep(Step{Aggregate: &Aggregate{Keys: listDistinctNames(branch.Output), Calls: []AggregateCall{count}, AllowsPartialCounts: true}})
		zeros, err := a.addColumns(branch, newCast(zero, column.UInt64))
		if err != nil {
			return nil, err
		}
		branch.Output = slices.Concat(branch.Output, slices.Insert(zeros, side, count.Name))
	}
	result := a.newUnion(branches, append(slices.Clip(fields), column.Field{Name: "left", Type: column.UInt64}, column.Field{Name: "right", Type: column.UInt64}))
	step := &Aggregate{Keys: slices.Clone(result.Output[:len(fields)])}
	for _, name := range result.Output[len(fields):] {
		step.Calls = append(step.Calls, AggregateCall{Name: a.newName("sum()", column.UInt64), Function: "sum", Arguments: []string{name}})
	}
	result.addStep(Step{Aggregate: step})
	result.Output = slices.Clone(step.Keys)

	left, right := sql.NewIdentifier(step.Calls[0].Name), sql.NewIdentifier(step.Calls[1].Name)
	copyCount := sql.NewCall("least", left, right)
	switch operator {
	case sql.ExceptAll:
		copyCount = sql.NewCall("minus", left, right)
	case sql.ExceptDistinct:
		copyCount = sql.NewCall("equals", right, zero)
	}
	result.addStep(Step{Filter: &Expression{sql.NewCall("greater", copyCount, zero)}})
	if operator == sql.ExceptDistinct || operator == sql.IntersectDistinct {
		return result, nil
	}
	counts, err := a.addColumns(result, newCast(copyCount, column.UInt64))
	result.addStep(Step{ArrayJoin: &ArrayJoin{Arrays: counts, IsCount: true}})
	return result, err
}

func listDistinctNames(names []string) []string {
	return listNames(column.MapSlice(names, func(name string) sql.Expression { return sql.NewIdentifier(name) })...)
}
