package window

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

func newRanking[T column.Scalar](t *column.Type, compute func(position) T) *Function {
	return &Function{ResultType: t, Evaluate: func(batch *Batch, _ []column.Vector) (Result, error) { return mapPositions(batch, compute) }}
}

// defineRank defines a function that counts rows or peer groups. As in ClickHouse, a row has no peers under a ROWS frame.
func defineRank(compute func(position) uint64) definition {
	return definition{resolve: func(c Call) (*Function, error) {
		if c.Frame.Unit == sql.RowsFrame {
			return newRanking(column.UInt64, position.getRowNumber), nil
		}
		return newRanking(column.UInt64, compute), nil
	}}
}

// defineRelativeRank defines a function whose result is a fraction of the partition.
func defineRelativeRank(compute func(position) float64) definition {
	return definition{resolve: func(c Call) (*Function, error) {
		if c.Frame.Unit != sql.DefaultFrame && c.Frame != (Frame{Unit: sql.RangeFrame, Start: -Unbounded, End: Unbounded}) {
			return nil, errcode.New(errcode.BadArguments, "window function %s does not accept the frame %s; omit the frame", c.Name, c.Frame)
		}
		return newRanking(column.Float64, compute), nil
	}}
}

func mapPositions[T column.Scalar](batch *Batch, compute func(position) T) (Result, error) {
	values := make([]T, batch.getRowCount())
	return Result{Values: column.NewFixed(values...)}, batch.visitPositions(func(p position) { values[p.row] = compute(p) })
}

func (p position) getRowNumber() uint64 { return uint64(p.row - p.partitionStart + 1) }

func (p position) getRank() uint64 { return uint64(p.peerStart - p.partitionStart + 1) }

func (p position) getDenseRank() uint64 { return uint64(p.peerGroupCount) }

func (p position) getPercentRank() float64 {
	return float64(p.peerStart-p.partitionStart) / float64(max(p.partitionEnd-p.partitionStart-1, 1))
}

func (p position) getCumulativeShare() float64 {
	return float64(p.peerEnd-p.partitionStart) / float64(p.partitionEnd-p.partitionStart)
}

// getTile divides the partition into tileCount tiles, of which the first ones can have one more row.
func (p position) getTile(tileCount int) uint64 {
	index, rowCount := p.row-p.partitionStart, p.partitionEnd-p.partitionStart
	tileRows, largeTileCount := rowCount/tileCount, rowCount%tileCount
	if index < largeTileCount*(tileRows+1) {
		return uint64(index/(tileRows+1) + 1)
	}
	return uint64((index-largeTileCount)/tileRows + 1)
}

func resolveTiles(c Call) (*Function, error) {
	if len(c.OrderTypes) == 0 || c.Frame.Unit != sql.DefaultFrame && (c.Frame.Start != -Unbounded || c.Frame.End != Unbounded) {
		return nil, errcode.New(errcode.BadArguments, "window function %s needs ORDER BY, and a frame of the whole partition", c.Name)
	}
	return &Function{ResultType: column.UInt64, Evaluate: func(batch *Batch, arguments []column.Vector) (Result, error) {
		if err := c.checkCounts(arguments[0], 1); err != nil {
			return Result{}, err
		}
		tileCount := getCount(arguments[0], 0)
		for row := range batch.getRowCount() {
			if getCount(arguments[0], row) != tileCount {
				return Result{}, errcode.New(errcode.BadArguments, "the argument of window function %s must be constant", c.Name)
			}
		}
		return mapPositions(batch, func(p position) uint64 { return p.getTile(tileCount) })
	}}, c.checkCountType(0)
}

func (c Call) checkCountType(index int) error {
	if index < len(c.Types) && (!c.Types[index].Kind.IsInteger() || c.Types[index].Nullable) {
		return errcode.New(errcode.BadArguments, "argument %d of window function %s has type %s, expected an integer", index+1, c.Name, c.Types[index])
	}
	return nil
}

func (c Call) checkCounts(counts column.Vector, minimum int) error {
	for row := range counts.Len() {
		if count := getCount(counts, row); count < minimum {
			return errcode.New(errcode.BadArguments, "the count or offset of window function %s is %d, expected at least %d", c.Name, count, minimum)
		}
	}
	return nil
}

// getCount returns a row of a vector of integers, up to Unbounded.
func getCount(counts column.Vector, row int) int {
	if count, ok := cast.GetInteger(counts, row).ToInt64(); ok {
		return int(min(count, Unbounded))
	}
	return Unbounded
}
