package operator

import (
	"context"
	"errors"
	"slices"
	"sync"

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

// evaluatorList holds the evaluators of the workers of one step. It is safe for concurrent use.
type evaluatorList struct {
	mutex      sync.Mutex
	evaluators []*expr.Evaluator
}

func (l *evaluatorList) add(program *expr.Program) *expr.Evaluator {
	evaluator := program.NewEvaluator()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evaluators = append(l.evaluators, evaluator)
	return evaluator
}

// release is called when the workers have ended.
func (l *evaluatorList) release() {
	for _, evaluator := range l.evaluators {
		evaluator.Release()
	}
}

// wrapEvaluating is wrap for consumers that each need an evaluator of program.
func (s Stream) wrapEvaluating(fields []column.Field, program *expr.Program, newConsumer func(*expr.Evaluator, Consumer) Consumer) Stream {
	return Stream{Fields: fields, Run: func(ctx context.Context, newNext func() Consumer) error {
		var evaluators evaluatorList
		defer evaluators.release()
		return s.wrap(fields, func(next Consumer) Consumer { return newConsumer(evaluators.add(program), next) }).Run(ctx, newNext)
	}}
}

func (e *Environment) applyFilter(input Stream, step plan.Step) (Stream, error) {
	program, err := expr.CompileFilter(step.Filter.Expression, input.Fields, e.Options)
	if err != nil {
		return Stream{}, err
	}
	e.HasNondeterministicStep.CompareAndSwap(false, !program.IsDeterministic())
	kept := findFields(input.Fields, step.Output)
	output := input.wrapEvaluating(gatherByIndex(input.Fields, kept), program, func(evaluator *expr.Evaluator, next Consumer) Consumer {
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
	e.HasNondeterministicStep.CompareAndSwap(false, !program.IsDeterministic())
	fields := slices.Clone(input.Fields)
	for index, t := range program.Types() {
		fields = append(fields, column.Field{Name: columns[index].Name, Type: t})
	}
	output := input.wrapEvaluating(fields, program, func(evaluator *expr.Evaluator, next Consumer) Consumer {
		extended := &column.Block{}
		return func(block *column.Block) error {
			return evaluator.EvaluateChunks(block, func(start, end int, results []column.Vector) error {
				chunk := block
				if end-start < block.RowCount {
					chunk = block.Slice(start, end)
				}
				extended.RowCount, extended.Vectors = chunk.RowCount, append(append(extended.Vectors[:0], chunk.Vectors...), results...)
				return next(extended)
			})
		}
	})
	output.AcceptCutoff = input.AcceptCutoff
	output.GetTotals = input.mapTotals(func(totals *column.Block) ([]column.Vector, error) {
		results, err := program.NewEvaluator().Evaluate(totals)
		return slices.Concat(totals.Vectors, results), err
	})
	return output, nil
}

func applyLimit(input Stream, bounds plan.Limit, readsAllRows bool) Stream {
	return Stream{Fields: input.Fields, GetTotals: input.GetTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		if bounds.Count == 0 {
			return runUntilTotals(ctx, input)
		}
		errComplete, next := errors.New("the limit is reached"), newConsumer()
		err := input.RunSerial(ctx, func(block *column.Block) error {
			start := min(bounds.Offset, uint64(block.RowCount))
			count := min(bounds.Count, uint64(block.RowCount)-start)
			if bounds.Offset, bounds.Count = bounds.Offset-start, bounds.Count-count; count == 0 {
				return nil
			}
			if err := next(block.Slice(int(start), int(start+count))); err != nil || bounds.Count > 0 || readsAllRows {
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
