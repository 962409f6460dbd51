package operator

import (
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// emitRows passes the given rows of block, which are in ascending order, to next.
func emitRows(block *column.Block, rows []uint32, next Consumer) error {
	switch len(rows) {
	case 0:
		return nil
	case block.RowCount:
		return next(block)
	}
	return next(block.Gather(rows))
}

func (e *Environment) applyFilter(input Stream, step plan.Step) (Stream, error) {
	program, err := expr.CompileFilter(step.Filter.Expression, input.Fields, e.Options)
	if err != nil {
		return Stream{}, err
	}
	kept := findFields(input.Fields, step.Output)
	output := input.wrap(gatherByIndex(input.Fields, kept), func(next Consumer) Consumer {
		evaluator := program.NewEvaluator()
		var rows []uint32
		return func(block *column.Block) (err error) {
			if rows, err = evaluator.SelectRows(block, rows[:0]); err != nil {
				return err
			}
			return emitRows(&column.Block{RowCount: block.RowCount, Vectors: gatherByIndex(block.Vectors, kept)}, rows, next)
		}
	})
	output.GetTotals, output.AcceptCutoff = input.Select(step.Output).GetTotals, input.AcceptCutoff
	return output, nil
}

func (e *Environment) applyCompute(input Stream, columns []plan.NamedExpression) (Stream, error) {
	expressions := make([]sql.Expression, len(columns))
	for index, computed := range columns {
		expressions[index] = computed.Expression.Expression
	}
	program, err := expr.CompileAll(expressions, input.Fields, e.Options)
	if err != nil {
		return Stream{}, err
	}
	fields := slices.Clone(input.Fields)
	for index, t := range program.Types() {
		fields = append(fields, column.Field{Name: columns[index].Name, Type: t})
	}
	return input.transform(fields, func() func(*column.Block) (*column.Block, error) {
		evaluator, output := program.NewEvaluator(), &column.Block{}
		return func(block *column.Block) (*column.Block, error) {
			vectors, err := evaluator.Evaluate(block)
			output.RowCount, output.Vectors = block.RowCount, append(append(output.Vectors[:0], block.Vectors...), vectors...)
			return output, err
		}
	}), nil
}

func applyLimit(input Stream, bounds plan.Limit) Stream {
	return Stream{Fields: input.Fields, GetTotals: input.GetTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		if bounds.Count == 0 {
			return nil
		}
		errComplete, next := errors.New("the limit is reached"), newConsumer()
		err := input.RunSerial(ctx, func(block *column.Block) error {
			start := min(bounds.Offset, uint64(block.RowCount))
			count := min(bounds.Count, uint64(block.RowCount)-start)
			if bounds.Offset, bounds.Count = bounds.Offset-start, bounds.Count-count; count == 0 {
				return nil
			}
			if err := next(block.Slice(int(start), int(start+count))); err != nil || bounds.Count > 0 {
				return err
			}
			return errComplete
		})
		if errors.Is(err, errComplete) {
			return nil
		}
		return err
	}}
}
