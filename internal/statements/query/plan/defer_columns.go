package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/sql"
)

// maximumDeferredRows is the largest limit that precedes computed columns. After a limit they are computed by one thread
// of the coordinator, and from inputs that can be larger than the results.
const maximumDeferredRows = 10_000

// deferColumns computes a column after a small limit if no step before the limit reads it.
func deferColumns(pipeline *Pipeline) {
	for index := 0; index < len(pipeline.Steps); index++ {
		if limit := pipeline.Steps[index].Limit; limit != nil && limit.GetEnd() <= maximumDeferredRows {
			pipeline.Steps = slices.Insert(pipeline.Steps, index+1, extractDeferrable(pipeline.Steps[:index])...)
		}
	}
}

// extractDeferrable removes the columns that can be computed after steps, and returns the steps that compute them.
func extractDeferrable(steps []Step) (deferred []Step) {
	isUsed := map[string]bool{}
	for index, step := range slices.Backward(steps) {
		if step.Compute == nil && step.Sort == nil && step.LimitBy == nil {
			break
		}
		var moved []NamedExpression
		// pruneColumns removes a step that becomes empty.
		steps[index].Compute = slices.DeleteFunc(step.Compute, func(computed NamedExpression) bool {
			isMovable := !isUsed[computed.Name] && isSameOnEveryNode(computed.Expression.Expression)
			if isMovable {
				moved = append(moved, computed)
			}
			return isMovable
		})
		if moved != nil {
			deferred = append(deferred, Step{Compute: moved})
		}
		for _, name := range steps[index].ListUsedNames() {
			isUsed[name] = true
		}
	}
	slices.Reverse(deferred)
	return deferred
}

func isSameOnEveryNode(e sql.Expression) bool {
	return isDeterministic(e) && findCalls(func(call *sql.Function) bool {
		name := getCanonicalName(call.Name)
		return name == "hostName" || name == "displayName"
	}, e) == nil
}

// AreRepeatable reports whether the expressions of steps have the same values for a row on every node and in every run.
func AreRepeatable(steps []Step) bool {
	return !slices.ContainsFunc(steps, func(step Step) bool { return step.Aggregate != nil }) && !slices.ContainsFunc(listExpressions(steps), func(e sql.Expression) bool { return !isSameOnEveryNode(e) })
}

// listExpressions returns the expressions that steps evaluate for rows. An element can be nil.
func listExpressions(steps []Step) (expressions []sql.Expression) {
	for _, step := range steps {
		if step.Filter != nil {
			expressions = append(expressions, step.Filter.Expression)
		}
		if step.Join != nil {
			expressions = append(expressions, step.Join.Condition.Expression)
		}
		if fill := step.Fill; fill != nil {
			for _, e := range []Expression{fill.From, fill.To, fill.Next} {
				if e.Expression != nil {
					expressions = append(expressions, e.Expression)
				}
			}
		}
		for _, computed := range step.Compute {
			expressions = append(expressions, computed.Expression.Expression)
		}
	}
	return expressions
}
