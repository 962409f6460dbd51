package operator

import (
	"context"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// asOfJoin holds the right side of an ASOF JOIN. The key of the inequality is called the time.
type asOfJoin struct {
	environment   *Environment
	step          *plan.Join
	right         plan.Data
	rightRowBytes int
	leftKeys      []int
	leftTime      int

	table *hashtable.Table // Of the keys of the equalities.
	times []sortkey.Column // One column, in whose order the closest match is the first one.
	// rows holds the right rows that can match, in the order of times for each key. Those of key id start at offsets[id].
	rows, offsets []uint32
}

func (e *Environment) applyAsOfJoin(input Stream, step *plan.Join) Stream {
	j := &asOfJoin{environment: e, step: step, right: e.Data[step.RightName], leftKeys: findFields(input.Fields, step.LeftKeys)}
	j.leftTime = findFields(input.Fields, []string{step.AsOf.LeftKey})[0]
	output := input.wrap(slices.Concat(input.Fields, j.right.Fields), func(next Consumer) Consumer {
		finder := j.table.NewFinder()
		return func(block *column.Block) error {
			pairBytes := column.MeasureLargestRow(block.Vectors) + 3*j.rightRowBytes // probeBlock copies a right row up to 3 times.
			return visitRanges(block.RowCount, e.getChunkRows(pairBytes), func(start, end int) error {
				return e.Memory.RunReserved((end-start)*pairBytes, func() error { return j.probeBlock(finder, block.Slice(start, end), next) })
			})
		}
	})
	return Stream{Fields: output.Fields, GetTotals: joinTotals(input, j.right), Run: func(ctx context.Context, newConsumer func() Consumer) error {
		reservation := e.Memory.NewReservation()
		defer reservation.Release()
		if err := j.buildIndex(ctx, reservation); err != nil {
			return err
		}
		return output.Run(ctx, newConsumer)
	}}
}

func (j *asOfJoin) buildIndex(ctx context.Context, reservation *Reservation) error {
	keys, right := findFields(j.right.Fields, j.step.RightKeys), j.right.Block
	timeIndex := findFields(j.right.Fields, []string{j.step.AsOf.RightKey})[0]
	j.table = hashtable.New(listTypes(gatherByIndex(j.right.Fields, keys)))
	var ids []uint32
	err := EmitBlock(ctx, right, j.environment.boundCopies(keys, func(block *column.Block) error {
		ids = append(ids, j.table.Insert(gatherByIndex(block.Vectors, keys), block.RowCount).GetRowIDs()...)
		return reservation.Resize(j.table.SizeBytes() + 4*j.table.Len() + (8+rowOverheadBytes)*len(ids))
	}))
	if err != nil {
		return err
	}
	j.rightRowBytes = max(column.MeasureLargestRow(right.Vectors), measureDefaults(j.right.Fields))
	j.times = []sortkey.Column{{Vector: right.Vectors[timeIndex], Type: j.right.Fields[timeIndex].Type, Descending: !j.step.AsOf.IsRightLater}}
	order, err := sortkey.SortContext(ctx, []sortkey.Column{{Vector: column.NewFixed(ids...), Type: column.UInt32}, j.times[0]}, len(ids))
	if err != nil {
		return err
	}
	keyVectors := gatherByIndex(right.Vectors, keys)
	j.rows = slices.DeleteFunc(order, func(row uint32) bool {
		return hasNull(keyVectors, int(row)) || sortkey.IsNullOrNaN(j.times[0].Vector, int(row))
	})
	j.offsets = make([]uint32, j.table.Len()+1)
	for _, row := range j.rows {
		j.offsets[ids[row]+1]++
	}
	for id := range j.table.Len() {
		j.offsets[id+1] += j.offsets[id]
	}
	return nil
}

// findMatch returns the right row for the given row of leftTimes, whose other keys have the given id, or noRow.
func (j *asOfJoin) findMatch(id uint32, leftTimes []sortkey.Column, row int) uint32 {
	if id == hashtable.NotFound || sortkey.IsNullOrNaN(leftTimes[0].Vector, row) {
		return noRow
	}
	candidates, minimumOrder := j.rows[j.offsets[id]:j.offsets[id+1]], int(column.ToByte(j.step.AsOf.IsStrict))
	index := sort.Search(len(candidates), func(index int) bool {
		return sortkey.CompareRows(j.times, int(candidates[index]), leftTimes, row) >= minimumOrder
	})
	if index == len(candidates) {
		return noRow
	}
	return candidates[index]
}

func (j *asOfJoin) probeBlock(finder *hashtable.Finder, block *column.Block, next Consumer) error {
	leftTimes := []sortkey.Column{{Vector: block.Vectors[j.leftTime]}}
	var leftRows, rightRows []uint32
	for row, id := range finder.Find(gatherByIndex(block.Vectors, j.leftKeys), block.RowCount) {
		if match := j.findMatch(id, leftTimes, row); match != noRow {
			leftRows, rightRows = append(leftRows, uint32(row)), append(rightRows, match)
		}
	}
	matches := j.right.Block.Gather(rightRows)
	if j.step.Kind == sql.InnerJoin || len(leftRows) == block.RowCount {
		return emitRows(block, leftRows, func(left *column.Block) error { return next(concatenateColumns(left, matches)) })
	}
	extended, sourceRows := newDefaultBlock(j.right.Fields, 1), make([]uint32, block.RowCount)
	extended.AppendRange(matches, 0, matches.RowCount)
	for index, row := range leftRows {
		sourceRows[row] = uint32(index + 1)
	}
	return next(concatenateColumns(block, extended.Gather(sourceRows)))
}
