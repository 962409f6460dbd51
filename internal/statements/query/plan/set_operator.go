package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// maximumCopyBatch is how many copies of a row one array stands for.
const maximumCopyBatch = 4096

// applySetOperator plans EXCEPT or INTERSECT of two branches with the columns fields. The shards count the copies of each row in each
// branch, and the difference or the minimum of the counts is how often the result has that row.
func (a *analyzer) applySetOperator(operator sql.SetOperator, branches []*Pipeline, fields []column.Field) (*Pipeline, error) {
	if slices.ContainsFunc(branches, (*Pipeline).hasTotals) {
		return nil, errcode.New(errcode.NotImplemented, "WITH TOTALS in a branch of %s is not supported", operator)
	}
	zero := &sql.Literal{Value: uint64(0)}
	for side, branch := range branches {
		count := AggregateCall{Name: a.newName("count()", column.UInt64), Function: "count"}
		branch.addStep(Step{Aggregate: &Aggregate{Keys: listDistinctNames(branch.Output), Calls: []AggregateCall{count}}})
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
	return result, a.repeatRows(result, newCast(copyCount, column.UInt64))
}

// repeatRows repeats each row copyCount times, in two steps, so that a frequent row needs no large array.
func (a *analyzer) repeatRows(pipeline *Pipeline, copyCount sql.Expression) error {
	addRange := func(arguments ...sql.Expression) (sql.Expression, error) {
		arrays, err := a.addColumns(pipeline, sql.NewCall("range", arguments...))
		if err != nil {
			return nil, err
		}
		element := a.newName("", a.types[arrays[0]].ElementType())
		pipeline.addStep(Step{ArrayJoin: &ArrayJoin{Arrays: arrays, Elements: []string{element}}})
		return sql.NewIdentifier(element), nil
	}
	batchSize := &sql.Literal{Value: uint64(maximumCopyBatch)}
	start, err := addRange(&sql.Literal{Value: uint64(0)}, copyCount, batchSize)
	if err == nil {
		_, err = addRange(newCast(sql.NewCall("least", sql.NewCall("minus", copyCount, start), batchSize), column.UInt16))
	}
	return err
}

func listDistinctNames(names []string) []string {
	return listNames(column.MapSlice(names, func(name string) sql.Expression { return sql.NewIdentifier(name) })...)
}
