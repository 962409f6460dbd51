package operator

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/window"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// windowEvaluator adds the columns of a plan.Window to a sorted stream. It holds the partitions of one block at a time.
type windowEvaluator struct {
	environment *Environment
	step        *plan.Window
	fields      []column.Field // Of the input.
	functions   []*window.Function
	arguments   [][]int
}

func (e *Environment) applyWindow(input Stream, step *plan.Window) (Stream, error) {
	w := &windowEvaluator{environment: e, step: step, fields: input.Fields}
	fields := slices.Clone(input.Fields)
	orderTypes := column.MapSlice(w.getKeys(column.NewBlock(fields), step.OrderBy), func(key sortkey.Column) *column.Type { return key.Type })
	for _, call := range step.Calls {
		arguments := findFields(input.Fields, call.Arguments)
		function, err := window.Resolve(window.Call{
			Name: call.Function, Parameters: call.Parameters, Types: listTypes(gatherByIndex(input.Fields, arguments)),
			OrderTypes: orderTypes, Frame: call.Frame,
		})
		if err != nil {
			return Stream{}, err
		}
		w.functions, w.arguments = append(w.functions, function), append(w.arguments, arguments)
		fields = append(fields, column.Field{Name: call.Name, Type: function.ResultType})
	}
	return applyWithTotals(input, func(rows Stream) Stream {
		return Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() Consumer) error { return w.run(ctx, rows, newConsumer()) }}
	}), nil
}

func (w *windowEvaluator) getKeys(block *column.Block, keys []plan.SortKey) []sortkey.Column {
	columns := make([]sortkey.Column, len(keys))
	for position, index := range findFields(w.fields, column.MapSlice(keys, func(key plan.SortKey) string { return key.Name })) {
		columns[position] = newSortColumn(keys[position], w.fields[index].Type, block.Vectors[index])
	}
	return columns
}

func (w *windowEvaluator) run(ctx context.Context, input Stream, next Consumer) error {
	pending, reservation := column.NewBlock(w.fields), w.environment.Memory.NewReservation()
	defer reservation.Release()
	err := input.RunSerial(ctx, func(block *column.Block) error {
		firstNewRow := max(pending.RowCount, 1)
		if err := appendBlock(pending, block, reservation); err != nil {
			return err
		}
		keys, lastStart := w.getKeys(pending, w.step.PartitionBy), pending.RowCount-1
		for lastStart >= firstNewRow && sortkey.CompareRows(keys, lastStart-1, keys, lastStart) == 0 {
			lastStart--
		}
		if lastStart < firstNewRow {
			return nil
		}
		if err := w.emitPartitions(ctx, pending.Slice(0, lastStart), next); err != nil {
			return err
		}
		incomplete := block.Slice(block.RowCount-(pending.RowCount-lastStart), block.RowCount)
		pending.Truncate(0)
		return appendBlock(pending, incomplete, reservation)
	})
	if err != nil || pending.RowCount == 0 {
		return err
	}
	return w.emitPartitions(ctx, pending, next)
}

// emitPartitions passes on rows, which are whole partitions, with the results of the functions.
func (w *windowEvaluator) emitPartitions(ctx context.Context, rows *column.Block, next Consumer) error {
	reservation, heldBytes := w.environment.Memory.NewReservation(), window.RowBytes*rows.RowCount
	defer reservation.Release()
	reserve := func(sizeBytes int) error { return cmp.Or(ctx.Err(), reservation.Reserve(heldBytes+sizeBytes)) }
	batch, err := window.NewBatch(ctx, rows.RowCount, w.getKeys(rows, w.step.PartitionBy), w.getKeys(rows, w.step.OrderBy), reserve)
	if err != nil {
		return err
	}
	results, rowBytes := make([]window.Result, len(w.functions)), 0
	for index, function := range w.functions {
		result, err := function.Evaluate(batch, gatherByIndex(rows.Vectors, w.arguments[index]))
		if err != nil {
			return err
		}
		results[index], rowBytes = result, rowBytes+column.MeasureLargestValue(result.Values)
		heldBytes += column.MeasureCapacity(result.Values) + 4*len(result.Indexes)
	}
	return visitRanges(rows.RowCount, w.environment.getChunkRows(rowBytes), func(start, end int) error {
		if err := reserve((end - start) * rowBytes); err != nil {
			return err
		}
		vectors := column.MapSlice(results, func(result window.Result) column.Vector { return result.GetRange(start, end) })
		return next(concatenateColumns(rows.Slice(start, end), &column.Block{Vectors: vectors}))
	})
}
