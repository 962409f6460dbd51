package function

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func bindFinalizeAggregation(b *Builder, arguments []*Node) *Node {
	if arguments[0].Type.State == nil {
		return b.refuseTypes(arguments...)
	}
	function, err := aggregate.ResolveState(arguments[0].Type)
	if err != nil {
		return b.Fail(err)
	}
	return b.apply(function.ResultType, graph.Operation{CanFail: true, NewKernel: func() graph.Kernel {
		return func(operands []column.Vector, _ int) (column.Vector, error) {
			return function.FinalizeStates(operands[0])
		}
	}}, arguments[0])
}
