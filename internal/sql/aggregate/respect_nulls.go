package aggregate

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql"
)

// RespectNullsSuffix makes the name of the function that name(...) RESPECT NULLS calls.
const RespectNullsSuffix = "_respect_nulls"

// resolveRespectNulls returns a function that does not skip NULL, because it gets its argument inside a tuple.
func resolveRespectNulls(c call) (*Function, error) {
	if !sql.AcceptsNullTreatment(c.name) || len(c.types) != 1 {
		return nil, errcode.New(errcode.NotImplemented, "RESPECT NULLS is not supported for function %s of %d arguments", c.name, len(c.types))
	}
	inner, err := Resolve(c.name, c.parameters, []*column.Type{column.TupleOf(c.types...)})
	if err != nil {
		return nil, err
	}
	return &Function{ResultType: inner.ResultType.Elements[0], StateType: inner.StateType, NewAccumulator: func() Accumulator {
		return &tupleWrapper{inner.NewAccumulator()}
	}}, nil
}

type tupleWrapper struct {
	Accumulator
}

func (w *tupleWrapper) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	w.Accumulator.Add(groups, []column.Vector{&column.Tuple{Fields: arguments}})
}

func (w *tupleWrapper) GatherResults(ctx context.Context, ids []uint32, threadCount int) column.Vector {
	return w.Accumulator.GatherResults(ctx, ids, threadCount).(*column.Tuple).Fields[0]
}
