package window

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// overPartition returns resolve for a function whose frame is always the whole partition.
func overPartition(resolve func(Call) (*Function, error)) func(Call) (*Function, error) {
	return func(c Call) (*Function, error) {
		if c.Frame.Unit != sql.DefaultFrame {
			return nil, errcode.New(errcode.BadArguments, "window function %s does not accept a frame; use %sInFrame", c.Name, strings.ToLower(c.Name))
		}
		c.Frame = Frame{Unit: sql.RowsFrame, Start: -Unbounded, End: Unbounded}
		return resolve(c)
	}
}

func resolveShift(direction int) func(Call) (*Function, error) {
	return func(c Call) (*Function, error) {
		return resolveNavigation(c, 0, func(row, _, offset int) int { return row + direction*offset })
	}
}

func resolveNthValue(c Call) (*Function, error) {
	return resolveNavigation(c, 1, func(_, frameStart, offset int) int { return frameStart + offset - 1 })
}

// resolveNavigation returns the function of (value[, offset[, default]]) whose result is the value of the row that locate
// returns, or the default if that row is outside the frame.
func resolveNavigation(c Call, minimumOffset int, locate func(row, frameStart, offset int) int) (*Function, error) {
	t := aggregate.RemoveLowCardinality(c.Types[0])
	if len(c.Types) == 3 && !acceptsDefault(t, c.Types[2]) {
		return nil, errcode.New(errcode.BadArguments,
			"the default of window function %s has type %s, which the type %s of the value cannot hold", c.Name, c.Types[2], t)
	}
	return &Function{ResultType: t, Evaluate: func(batch *Batch, arguments []column.Vector) (Result, error) {
		getOffset := func(int) int { return 1 }
		if len(arguments) > 1 {
			if err := c.checkCounts(arguments[1], minimumOffset); err != nil {
				return Result{}, err
			}
			getOffset = func(row int) int { return getCount(arguments[1], row) }
		}
		values, err := c.concatenateDefaults(batch, t, arguments)
		if err != nil {
			return Result{}, err
		}
		indexes, lastDefault := make([]uint32, batch.getRowCount()), values.Len()-1
		return Result{Values: values, Indexes: indexes}, batch.visitFrames(c.Frame, func(row, start, end int) {
			index := locate(row, start, getOffset(row))
			if index < start || index >= end {
				index = min(len(indexes)+row, lastDefault)
			}
			indexes[row] = uint32(index)
		})
	}}, c.checkCountType(1)
}

// acceptsDefault reports whether t is the common type of t and defaultType. A common decimal type has all digits of its storage.
func acceptsDefault(t, defaultType *column.Type) bool {
	common, err := cast.FindSupertype(t, defaultType)
	if err != nil {
		return false
	}
	if t.Kind == column.KindDecimal && common.Kind == column.KindDecimal {
		return common.Nullable == t.Nullable && common.Scale == t.Scale && cast.GetStoragePrecision(common) == cast.GetStoragePrecision(t)
	}
	return aggregate.RemoveLowCardinality(common).Equal(t)
}

// concatenateDefaults returns the values of all rows, followed by the defaults of all rows or else by the default of t.
func (c Call) concatenateDefaults(batch *Batch, t *column.Type, arguments []column.Vector) (column.Vector, error) {
	sizeBytes := column.MeasureExpanded(arguments...)
	if len(arguments) == 3 {
		defaultBytes, _ := column.MeasureDefault(t)
		sizeBytes = 2*sizeBytes + defaultBytes*batch.getRowCount()
	}
	if err := batch.reserve(sizeBytes); err != nil {
		return nil, err
	}
	values := column.NewVector(t)
	values.AppendRange(arguments[0], 0, batch.getRowCount())
	if len(arguments) < 3 {
		column.AppendDefaults(values, t, 1)
		return values, nil
	}
	defaults, err := cast.Convert(arguments[2], c.Types[2], t)
	if err != nil {
		return nil, err
	}
	values.AppendRange(defaults, 0, defaults.Len())
	return values, nil
}
