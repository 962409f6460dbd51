package aggregate

import (
	"context"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// combine returns a function that runs parts on the same rows and computes its result from theirs.
func combine(resultType *column.Type, parts []*Function, finish func(results []column.Vector) column.Vector) *Function {
	stateType := column.TupleOf()
	for _, part := range parts {
		stateType.Elements = append(stateType.Elements, part.StateType)
	}
	return &Function{ResultType: resultType, StateType: stateType, sortStates: sortCombinedStates(parts), slideFrames: slideCombined(parts, finish), NewAccumulator: func() Accumulator {
		accumulator := &combination{finish: finish}
		for _, part := range parts {
			accumulator.parts = append(accumulator.parts, part.NewAccumulator())
		}
		return accumulator
	}}
}

type combination struct {
	parts  []Accumulator
	finish func(results []column.Vector) column.Vector
}

func (c *combination) Grow(groupCount int) {
	for _, part := range c.parts {
		part.Grow(groupCount)
	}
}

func (c *combination) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	for _, part := range c.parts {
		part.Add(groups, arguments)
	}
}

func (c *combination) GatherStates(ids []uint32) column.Vector {
	states := &column.Tuple{}
	for _, part := range c.parts {
		states.Fields = append(states.Fields, part.GatherStates(ids))
	}
	return states
}

func (c *combination) MergeStates(ids []uint32, states column.Vector) error {
	for index, part := range c.parts {
		if err := part.MergeStates(ids, states.(*column.Tuple).Fields[index]); err != nil {
			return err
		}
	}
	return nil
}

func (c *combination) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	for index, part := range c.parts {
		Move(part, ids, source.(*combination).parts[index], sourceIDs, threadCount)
	}
}

func (c *combination) GatherResults(ctx context.Context, ids []uint32, threadCount int) column.Vector {
	var results []column.Vector
	for _, part := range c.parts {
		results = append(results, part.GatherResults(ctx, ids, threadCount))
	}
	return c.finish(results)
}

func (c *combination) SizeBytes() int {
	sizeBytes := 0
	for _, part := range c.parts {
		sizeBytes += part.SizeBytes()
	}
	return sizeBytes
}

// newNullFunction returns the function of an argument that is always NULL.
func newNullFunction() *Function {
	return combine(column.Nothing.WithNullable(true), []*Function{countFunction}, func(results []column.Vector) column.Vector {
		nulls := column.NewVector(column.Nothing.WithNullable(true))
		nulls.AppendZeros(results[0].Len())
		return nulls
	})
}

// replaceEmptyResult gives a group without rows the result NULL, or else the default of the result type.
func replaceEmptyResult(inner *Function, withNull bool) *Function {
	resultType := inner.ResultType.WithNullable(withNull || inner.ResultType.Nullable)
	return combine(resultType, []*Function{inner, countFunction}, func(results []column.Vector) column.Vector {
		values, rowCount := results[0], results[0].Len()
		if withNull && !inner.ResultType.Nullable {
			values = &column.Nullable{Nulls: make([]uint8, rowCount), Values: values}
		}
		column.AppendDefaults(values, resultType, 1)
		rows := column.FillSequence(nil, rowCount)
		for row, count := range column.GetValues[uint64](results[1]) {
			if count == 0 {
				rows[row] = uint32(rowCount)
			}
		}
		return values.Gather(rows)
	})
}

func resolveOrEmpty(c call, withNull bool) (*Function, error) {
	inner, err := Resolve(c.name, c.parameters, c.types)
	if err != nil {
		return nil, err
	}
	if kind := inner.ResultType.Kind; kind == column.KindArray || kind == column.KindMap {
		return inner, nil
	}
	if _, suffix := splitName(c.name); suffix == "If" {
		return nil, errcode.New(errcode.NotImplemented, "the combinators -OrNull and -OrDefault must precede -If in aggregate function %s", c.name)
	}
	if withNull && !inner.ResultType.Nullable && slices.ContainsFunc(c.types, func(t *column.Type) bool { return t.Nullable }) {
		// A function such as count has a result for a group of only NULLs, but that group is empty too.
		inner, err = Resolve(c.name, c.parameters, column.MapSlice(c.types, (*column.Type).Base))
		if err != nil {
			return nil, err
		}
		return filterRows(replaceEmptyResult(inner, true), false), nil
	}
	return replaceEmptyResult(inner, withNull), nil
}

func resolveIf(c call) (*Function, error) {
	if len(c.types) == 0 {
		return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "aggregate function %sIf needs a condition", c.name)
	}
	last := len(c.types) - 1
	if kind := c.types[last].Kind; kind != column.KindUInt8 && kind != column.KindBool && kind != column.KindNothing {
		return nil, errcode.New(errcode.IllegalTypeOfArgument, "the condition of aggregate function %sIf has type %s, expected UInt8", c.name, c.types[last])
	}
	inner, err := Resolve(c.name, c.parameters, c.types[:last])
	if err != nil {
		return nil, err
	}
	return filterRows(inner, true), nil
}

// filterRows returns a function that passes some rows to inner. With hasCondition, those are the rows whose
// last argument is true, without that argument. Otherwise they are the rows without a NULL, made not nullable.
func filterRows(inner *Function, hasCondition bool) *Function {
	function := wrapInput(inner, func(accumulator Accumulator) Accumulator {
		return &rowFilter{Accumulator: accumulator, hasCondition: hasCondition}
	})
	function.slideFrames = slideFiltered(inner, hasCondition)
	return function
}

// wrapInput returns a function with the states and results of inner, whose rows pass through the result of wrap.
func wrapInput(inner *Function, wrap func(Accumulator) Accumulator) *Function {
	return &Function{
		ResultType: inner.ResultType, StateType: inner.StateType, IsSetSize: inner.IsSetSize, sortStates: inner.sortStates,
		NewAccumulator: func() Accumulator { return wrap(inner.NewAccumulator()) },
	}
}

type rowFilter struct {
	Accumulator
	hasCondition bool

	arguments []column.Vector
	mask      []uint8
	rows      []uint32
	selected  hashtable.Assignment
}

func (f *rowFilter) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	mask := f.splitArguments(arguments, groups.RowCount)
	if adder, ok := f.Accumulator.(maskedAdder); ok {
		adder.addMasked(groups, f.arguments, mask)
		return
	}
	f.rows = hashtable.Grow(f.rows, len(mask))
	rows, rowCount := f.rows, 0
	for row, flag := range mask {
		rows[rowCount] = uint32(row)
		rowCount += int(column.ToByte(flag != 0))
	}
	if rowCount < groups.RowCount {
		f.selected.Select(groups, rows[:rowCount])
		groups = &f.selected
		for index, argument := range f.arguments {
			f.arguments[index] = argument.Gather(rows[:rowCount])
		}
	}
	f.Accumulator.Add(groups, f.arguments)
}

// splitArguments sets f.arguments and returns the mask of the rows to keep.
func (f *rowFilter) splitArguments(arguments []column.Vector, rowCount int) []uint8 {
	f.arguments = append(f.arguments[:0], arguments...)
	if !f.hasCondition {
		f.mask = growFilled(f.mask[:0], rowCount, 1)
		for index, argument := range arguments {
			if nullable, ok := argument.(*column.Nullable); ok {
				f.arguments[index] = nullable.Values
				f.clearMask(nullable.Nulls)
			}
		}
		return f.mask
	}
	condition := arguments[len(arguments)-1]
	f.arguments = f.arguments[:len(arguments)-1]
	nullable, ok := condition.(*column.Nullable)
	if !ok {
		return column.GetValues[uint8](condition)
	}
	f.mask = append(f.mask[:0], column.GetValues[uint8](nullable.Values)...)
	f.clearMask(nullable.Nulls)
	return f.mask
}

func (f *rowFilter) clearMask(nulls []uint8) {
	for row, isNull := range nulls {
		f.mask[row] &= isNull - 1
	}
}

func (f *rowFilter) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	Move(f.Accumulator, ids, source.(*rowFilter).Accumulator, sourceIDs, threadCount)
}

func resolveArray(c call) (*Function, error) {
	if len(c.types) != 1 || c.types[0].Kind != column.KindArray {
		return nil, errcode.New(errcode.IllegalTypeOfArgument, "aggregate function %sArray needs one argument of type Array", c.name)
	}
	inner, err := Resolve(c.name, c.parameters, c.types[0].Elements)
	if err != nil {
		return nil, err
	}
	function := wrapInput(inner, func(accumulator Accumulator) Accumulator { return &elementAdder{accumulator} })
	function.slideFrames = slideElements(inner)
	return function, nil
}

// elementAdder passes the elements of its array argument to the embedded accumulator.
type elementAdder struct {
	Accumulator
}

func (a *elementAdder) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	array := arguments[0].(*column.Array)
	a.Accumulator.Add(assignElements(groups.GetRowIDs(), array), []column.Vector{array.UsedElements()})
}

func (a *elementAdder) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	Move(a.Accumulator, ids, source.(*elementAdder).Accumulator, sourceIDs, threadCount)
}

func resolveDistinct(c call) (*Function, error) {
	if strings.EqualFold(c.name, "count") {
		return Resolve("uniqExact", c.parameters, c.types)
	}
	inner, err := Resolve(c.name, c.parameters, c.types)
	if err != nil {
		return nil, err
	}
	tuples := newDistinctFunction(inner.ResultType, slices.Clone(c.types), func(ctx context.Context, d *distinctValues, ids []uint32, threadCount int) column.Vector {
		entries, offsets := d.members.list(ids, 0)
		groups := column.FillSequence(nil, len(ids))
		accumulator := inner.NewAccumulator()
		accumulator.Grow(len(ids))
		accumulator.Add(assignElements(groups, &column.Array{Offsets: offsets}), d.gatherValues(entries))
		return accumulator.GatherResults(ctx, groups, threadCount)
	})
	return tuples, nil
}
