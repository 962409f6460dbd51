package operator

import (
	"context"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// filler inserts rows into a sorted stream. Its vectors of keys have one row and are not nullable.
type filler struct {
	environment *Environment
	step        *plan.Fill
	fields      []column.Field
	keyIndex    int
	keyType     *column.Type
	prefix      []int
	evaluator   *expr.Evaluator // Computes the key after a key.
	from, to    column.Vector   // Nil if absent.

	next      Consumer
	output    *column.Block
	chunkRows int           // The rows at which output is passed on.
	previous  *column.Block // The first row with the current prefix, or nil before the first row.
	upcoming  column.Vector // The next key to insert. Nil before the first key, and after an overflow.
	isActive  bool          // The sequence of the current prefix has started.
}

func (e *Environment) applyFill(input Stream, step *plan.Fill) (Stream, error) {
	f := &filler{
		environment: e, step: step, fields: input.Fields, prefix: findFields(input.Fields, step.Prefix),
		output: column.NewBlock(input.Fields), chunkRows: e.getChunkRows(measureDefaults(input.Fields)),
	}
	f.keyIndex = findFields(input.Fields, []string{step.Key.Name})[0]
	f.keyType = input.Fields[f.keyIndex].Type.Base()
	program, err := expr.Compile(step.Next.Expression, []column.Field{{Name: step.Key.Name, Type: f.keyType}}, e.Options)
	if err != nil {
		return Stream{}, err
	}
	f.evaluator = program.NewEvaluator()
	for target, bound := range map[*column.Vector]plan.Expression{&f.from: step.From, &f.to: step.To} {
		if bound.Expression != nil {
			constant, err := expr.EvaluateConstant(bound.Expression, e.Options)
			if err != nil {
				return Stream{}, err
			}
			*target = constant.Value
		}
	}
	return Stream{Fields: input.Fields, GetTotals: input.GetTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		f.next = newConsumer()
		f.restart()
		if err := input.RunSerial(ctx, func(block *column.Block) error { return f.addBlock(ctx, block) }); err != nil {
			return err
		}
		if err := f.insertBefore(ctx, f.to); err != nil {
			return err
		}
		return f.flush(ctx, 1)
	}}, nil
}

func (f *filler) restart() { f.upcoming, f.isActive = f.from, f.from != nil }

func (f *filler) addBlock(ctx context.Context, block *column.Block) error {
	for row := range block.RowCount {
		if f.previous == nil || !f.hasPrefix(block, row) {
			if f.previous != nil {
				if err := f.insertBefore(ctx, f.to); err != nil {
					return err
				}
			}
			f.previous = column.NewBlock(f.fields)
			f.previous.AppendRange(block, row, row+1)
			f.chunkRows = min(f.chunkRows, f.environment.getChunkRows(f.previous.SizeBytes()))
			f.restart()
		}
		if err := f.advanceTo(ctx, block.Vectors[f.keyIndex].Slice(row, row+1)); err != nil {
			return err
		}
		f.output.AppendRange(block, row, row+1)
	}
	return f.flush(ctx, 1)
}

func (f *filler) hasPrefix(block *column.Block, row int) bool {
	return !slices.ContainsFunc(f.prefix, func(index int) bool {
		return sortkey.Compare(f.fields[index].Type, block.Vectors[index], row, f.previous.Vectors[index], 0) != 0
	})
}

// advanceTo inserts the rows that precede a row of the input with the given key.
func (f *filler) advanceTo(ctx context.Context, key column.Vector) error {
	isNull := false
	if nullable, ok := key.(*column.Nullable); ok {
		key, isNull = nullable.Values, nullable.Nulls[0] != 0
	}
	var number [1]float64
	cast.CopyNumbers(number[:], key)
	if isNull || math.IsNaN(number[0]) { // Neither is part of the sequence.
		if f.step.Key.NullsFirst {
			return nil
		}
		return f.insertBefore(ctx, f.to)
	}
	if math.IsInf(number[0], 0) && (number[0] < 0) == f.step.Key.Descending { // The sequence would never reach it.
		return f.insertBefore(ctx, f.to)
	}
	if !f.isActive {
		f.upcoming, f.isActive = key, true
	}
	if err := f.insertBefore(ctx, key); err != nil || f.upcoming == nil || f.compare(f.upcoming, key) != 0 {
		return err
	}
	return f.advance()
}

func (f *filler) compare(a, b column.Vector) int {
	return compareKeys(f.step.Key, f.keyType, a, 0, b, 0)
}

func (f *filler) advance() error {
	keys, err := f.evaluator.Evaluate(&column.Block{RowCount: 1, Vectors: []column.Vector{f.upcoming}})
	if err != nil || f.compare(keys[0], f.upcoming) <= 0 {
		f.upcoming = nil
	} else {
		f.upcoming = column.Repeat(keys[0], 0, 1) // The evaluator reuses its result.
	}
	return err
}

// insertBefore inserts the keys that are before both end and the TO bound. It inserts none if end is nil.
func (f *filler) insertBefore(ctx context.Context, end column.Vector) error {
	for end != nil && f.upcoming != nil && f.compare(f.upcoming, end) < 0 && (f.to == nil || f.compare(f.upcoming, f.to) < 0) {
		for index, vector := range f.output.Vectors {
			switch {
			case index == f.keyIndex && f.fields[index].Type.Nullable:
				vector.AppendRange(&column.Nullable{Nulls: []uint8{0}, Values: f.upcoming}, 0, 1)
			case index == f.keyIndex:
				vector.AppendRange(f.upcoming, 0, 1)
			case f.previous != nil && slices.Contains(f.prefix, index):
				vector.AppendRange(f.previous.Vectors[index], 0, 1)
			default:
				column.AppendDefaults(vector, f.fields[index].Type, 1)
			}
		}
		f.output.RowCount++
		if err := f.flush(ctx, f.chunkRows); err != nil {
			return err
		}
		if err := f.advance(); err != nil {
			return err
		}
	}
	return nil
}

func (f *filler) flush(ctx context.Context, minimumRows int) error {
	if f.output.RowCount < minimumRows {
		return nil
	}
	defer f.output.Truncate(0)
	return EmitBlock(ctx, f.output, f.next)
}
