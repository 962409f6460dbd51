package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// pushAggregation makes each branch of the union of a view's target aggregate its own rows. The shards then send states, as they
// do for one table, and not all their rows.
func (a *analyzer) pushAggregation(pipeline *Pipeline) {
	source := &pipeline.Source
	index := slices.IndexFunc(pipeline.Steps, func(step Step) bool {
		return step.Filter == nil && step.Compute == nil && step.ArrayJoin == nil && step.Expand == nil
	})
	if !source.isTargetOfViews || index < 0 || pipeline.Steps[index].Aggregate == nil {
		return
	}
	final := *pipeline.Steps[index].Aggregate
	partialCalls, names := slices.Clone(final.Calls), slices.Clone(final.Keys)
	final.Calls = slices.Clone(final.Calls)
	for position, call := range partialCalls {
		call.Function += aggregate.PartialSuffix
		function, err := a.resolveAggregate(call)
		if err != nil { // The name has too many combinators.
			return
		}
		call.Name = a.newName("state", function.ResultType)
		partialCalls[position], names = call, append(names, call.Name)
		final.Calls[position].Function += aggregate.FinalSuffix
		final.Calls[position].Arguments = []string{call.Name}
	}
	for _, branch := range source.Union {
		copies := Step{}
		for position, c := range source.Columns {
			copies.Compute = append(copies.Compute, NamedExpression{Name: c.Name, Expression: Expression{sql.NewIdentifier(branch.Output[position])}})
		}
		branch.addStep(copies)
		for _, step := range pipeline.Steps[:index] {
			step.Compute = slices.Clone(step.Compute)
			branch.addStep(step)
		}
		branch.addStep(Step{Aggregate: &Aggregate{Keys: slices.Clone(final.Keys), Calls: slices.Clone(partialCalls)}})
		branch.Output = slices.Clone(names)
	}
	source.Columns = column.MapSlice(names, func(name string) SourceColumn {
		return SourceColumn{Field: column.Field{Name: name, Type: a.types[name]}}
	})
	source.isTargetOfViews, pipeline.Steps = false, slices.Concat([]Step{{Aggregate: &final}}, pipeline.Steps[index+1:])
}
