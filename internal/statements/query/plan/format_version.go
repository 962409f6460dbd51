package plan

import (
	"strings"

	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// FindVersion4Feature names a part of shardSteps that a node of cluster format version 3 lacks, or returns an empty string.
// Such a node ignores an unknown field of a step, so it could return a wrong result.
func FindVersion4Feature(shardSteps []Step) string {
	for _, step := range shardSteps {
		switch {
		case step.Expand != nil:
			return "ROLLUP, CUBE or GROUPING SETS"
		case step.Join != nil && step.Join.AsOf != nil:
			return "ASOF JOIN"
		case step.Aggregate != nil:
			for _, call := range step.Aggregate.Calls {
				if strings.Contains(call.Function, aggregate.RespectNullsSuffix) {
					return "RESPECT NULLS"
				}
				if aggregate.NeedsVersion4(call.Function) {
					return "the function " + call.Function
				}
			}
		}
	}
	return expr.FindVersion4Function(listExpressions(shardSteps)...)
}
