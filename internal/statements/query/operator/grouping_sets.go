package operator

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

func (e *Environment) applyExpand(input Stream, step *plan.Expand) Stream {
	keys := findFields(input.Fields, step.Keys)
	copies := gatherByIndex(input.Fields, keys)
	sets := column.MapSlice(step.Sets, func(set []string) []int { return findFields(copies, set) })
	for position, name := range step.Copies {
		copies[position].Name = name
	}
	rowBytes := measureDefaults(copies)
	chunkRows := e.getChunkRows(rowBytes)
	fields := slices.Concat(copies, []column.Field{{Name: step.SetName, Type: column.UInt16}}, input.Fields)
	return input.wrap(fields, func(next Consumer) Consumer {
		expandChunk := func(chunk *column.Block) error {
			defaults := newDefaultBlock(copies, chunk.RowCount)
			for index, set := range sets {
				setIndexes := column.Repeat(column.NewFixed(uint16(index)), 0, chunk.RowCount)
				vectors := slices.Concat(defaults.Vectors, []column.Vector{setIndexes}, chunk.Vectors)
				for _, position := range set {
					vectors[position] = chunk.Vectors[keys[position]]
				}
				if err := next(&column.Block{RowCount: chunk.RowCount, Vectors: vectors}); err != nil {
					return err
				}
			}
			return nil
		}
		return func(block *column.Block) error {
			return visitRanges(block.RowCount, chunkRows, func(start, end int) error {
				return e.Memory.RunReserved((end-start)*rowBytes, func() error { return expandChunk(block.Slice(start, end)) })
			})
		}
	})
}

// visitRanges divides [0, rowCount) into ranges of at most chunkRows rows.
func visitRanges(rowCount, chunkRows int, visit func(start, end int) error) error {
	for start := 0; start < rowCount; start += chunkRows {
		if err := visit(start, min(start+chunkRows, rowCount)); err != nil {
			return err
		}
	}
	return nil
}

func (e *Environment) applyFallback(input Stream, step *plan.Fallback) Stream {
	data := e.Data[step.DataName]
	return Stream{Fields: input.Fields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		next, hasRows := newConsumer(), false
		err := input.RunSerial(ctx, func(block *column.Block) error {
			hasRows = true
			return next(block)
		})
		if err != nil || hasRows {
			return err
		}
		return e.Memory.RunReserved(data.Block.RowCount*measureDefaults(input.Fields), func() error {
			rows := newDefaultBlock(input.Fields, data.Block.RowCount)
			for position, field := range input.Fields {
				if index := slices.IndexFunc(data.Fields, func(other column.Field) bool { return other.Name == field.Name }); index >= 0 {
					rows.Vectors[position] = data.Block.Vectors[index]
				}
			}
			return next(rows)
		})
	}}
}
