package operator

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

const noRow = hashtable.NotFound

// maxPaddedRightBytes bounds a copy of the right side, which saves two copies of each result that has an unmatched row.
const maxPaddedRightBytes = 1 << 20

// hashJoin holds the right side of a join. The output has the left columns, then the right ones.
type hashJoin struct {
	environment   *Environment
	step          *plan.Join
	leftFields    []column.Field
	leftKeys      []int
	right         plan.Data
	rightKeys     []int
	condition     *expr.Program // Optional.
	keepsLeftRows bool          // The unmatched ones.

	table         *hashtable.Table
	firstRows     []uint32 // For each key, its first right row. A key with a NULL has none, nor has the last element, which stands for an absent key.
	nextRows      []uint32 // For each right row, the next one with its key.
	isUsed        []atomic.Bool
	rightRowBytes int
	// paddedRight is the result of prependDefaultRow for a small right side of a join that keeps left rows. Otherwise it is nil.
	paddedRight *column.Block
	// isLookup says that the result has each left row exactly once, so that the left columns need no copy.
	isLookup bool
}

func (e *Environment) applyJoin(input Stream, step *plan.Join) (Stream, error) {
	j := &hashJoin{environment: e, step: step, leftFields: input.Fields, leftKeys: findFields(input.Fields, step.LeftKeys), right: e.Data[step.RightName]}
	j.keepsLeftRows = (step.Kind == sql.LeftJoin || step.Kind == sql.FullJoin) && step.Strictness != sql.JoinSemi
	j.rightKeys = findFields(j.right.Fields, step.RightKeys)
	fields := slices.Concat(input.Fields, j.right.Fields)
	if step.Condition.Expression != nil {
		var err error
		if j.condition, err = expr.CompileFilter(step.Condition.Expression, fields, e.Options); err != nil {
			return Stream{}, err
		}
	}
	return Stream{Fields: fields, GetTotals: joinTotals(input, j.right), Run: func(ctx context.Context, newConsumer func() Consumer) error {
		reservation := e.Memory.NewReservation()
		defer reservation.Release()
		var evaluators evaluatorList
		defer evaluators.release()
		if err := j.buildTable(ctx, reservation); err != nil {
			return err
		}
		err := input.Run(ctx, func() Consumer {
			p := &joinProbe{hashJoin: j, finder: j.table.NewFinder(), next: newConsumer()}
			if j.condition != nil {
				p.evaluator = evaluators.add(j.condition)
			}
			return func(block *column.Block) error { return p.probeBlock(ctx, block) }
		})
		if err != nil || !step.KeepsRightRows() {
			return err
		}
		return j.emitUnusedRows(ctx, newConsumer())
	}}, nil
}

func (j *hashJoin) buildTable(ctx context.Context, reservation *Reservation) error {
	j.table = hashtable.New(listTypes(gatherByIndex(j.right.Fields, j.rightKeys)))
	err := EmitBlock(ctx, j.right.Block, j.environment.boundCopies(j.rightKeys, func(block *column.Block) error {
		j.nextRows = append(j.nextRows, j.table.Insert(gatherByIndex(block.Vectors, j.rightKeys), block.RowCount).GetRowIDs()...)
		return reservation.Resize(j.table.SizeBytes() + 4*j.table.Len() + 8*len(j.nextRows))
	}))
	if err != nil {
		return err
	}
	j.firstRows, j.isUsed = slices.Repeat([]uint32{noRow}, j.table.Len()+1), make([]atomic.Bool, len(j.nextRows))
	j.rightRowBytes = max(column.MeasureLargestRow(j.right.Block.Vectors), measureDefaults(j.right.Fields))
	if sizeBytes := (j.right.Block.RowCount + 1) * j.rightRowBytes; j.keepsLeftRows && sizeBytes <= maxPaddedRightBytes {
		if err := reservation.Resize(reservation.sizeBytes + sizeBytes); err != nil {
			return err
		}
		j.paddedRight = j.prependDefaultRow(j.right.Block)
	}
	keys, hasRepeatedKey := gatherByIndex(j.right.Block.Vectors, j.rightKeys), false
	for row, id := range slices.Backward(j.nextRows) {
		if !hasNull(keys, row) {
			j.nextRows[row], j.firstRows[id] = j.firstRows[id], uint32(row)
			hasRepeatedKey = hasRepeatedKey || j.nextRows[row] != noRow
		}
	}
	j.isLookup = j.step.Kind == sql.LeftJoin && j.condition == nil &&
		(j.step.Strictness == sql.JoinAny || j.step.Strictness == sql.JoinAll && !hasRepeatedKey)
	return nil
}

func hasNull(keys []column.Vector, row int) bool {
	return slices.ContainsFunc(keys, func(key column.Vector) bool {
		nullable, ok := key.(*column.Nullable)
		return ok && nullable.Nulls[row] != 0
	})
}

func newDefaultBlock(fields []column.Field, rowCount int) *column.Block {
	block := column.NewBlock(fields)
	for index, field := range fields {
		column.AppendDefaults(block.Vectors[index], field.Type, rowCount)
	}
	block.RowCount = rowCount
	return block
}

func concatenateColumns(left, right *column.Block) *column.Block {
	return &column.Block{RowCount: left.RowCount, Vectors: slices.Concat(left.Vectors, right.Vectors)}
}

func (j *hashJoin) emitUnusedRows(ctx context.Context, next Consumer) error {
	var unused []uint32
	for row := range j.isUsed {
		if !j.isUsed[row].Load() {
			unused = append(unused, uint32(row))
		}
	}
	for rows := range slices.Chunk(unused, j.environment.getChunkRows(measureDefaults(j.leftFields)+j.rightRowBytes)) {
		left, right := newDefaultBlock(j.leftFields, len(rows)), j.right.Block.Gather(rows)
		for position := 0; position < len(j.leftKeys) && j.step.CopyKeys; position++ {
			left.Vectors[j.leftKeys[position]] = right.Vectors[j.rightKeys[position]]
		}
		if err := cmp.Or(next(concatenateColumns(left, right)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// joinProbe is the state of one worker.
type joinProbe struct {
	*hashJoin
	finder    *hashtable.Finder
	evaluator *expr.Evaluator
	next      Consumer

	leftRows, rightRows []uint32 // Candidate pairs.
	selected            []uint32
	pairBytes           int    // An upper bound for the left block.
	chunkRows           int    // The most pairs in one output block.
	isMatched           []bool // For each row of the left block.
	// resultLeftRows and resultRightRows are the pairs to emit. An unmatched left row has noRow on the right.
	resultLeftRows, resultRightRows []uint32
	nextLeftRow                     uint32 // The first that addUnmatchedRows has not visited.
}

// probeBlock emits the result for block in the order of its rows.
func (p *joinProbe) probeBlock(ctx context.Context, block *column.Block) error {
	p.isMatched, p.nextLeftRow = append(p.isMatched[:0], make([]bool, block.RowCount)...), 0
	p.pairBytes = column.MeasureLargestRow(block.Vectors) + p.rightRowBytes
	p.chunkRows = p.environment.getChunkRows(p.pairBytes)
	ids := p.finder.Find(gatherByIndex(block.Vectors, p.leftKeys), block.RowCount)
	if p.isLookup {
		return p.emitLookups(ctx, block, ids)
	}
	needsOneCandidate := p.step.Strictness != sql.JoinAll && p.condition == nil
	for row, id := range ids {
		if id == hashtable.NotFound {
			continue
		}
		for rightRow := p.firstRows[id]; rightRow != noRow; rightRow = p.nextRows[rightRow] {
			if p.leftRows, p.rightRows = append(p.leftRows, uint32(row)), append(p.rightRows, rightRow); len(p.leftRows) == p.chunkRows {
				if err := p.emitCandidates(ctx, block, row); err != nil {
					return err
				}
			}
			if needsOneCandidate {
				break
			}
		}
	}
	return p.emitCandidates(ctx, block, block.RowCount)
}

// emitLookups emits each row of block beside the first right row of its key. ids has the ID of each key.
func (p *joinProbe) emitLookups(ctx context.Context, block *column.Block, ids []uint32) error {
	for start := 0; start < len(ids) && ctx.Err() == nil; start += p.chunkRows {
		end := min(start+p.chunkRows, len(ids))
		p.resultRightRows = p.resultRightRows[:0]
		for _, id := range ids[start:end] {
			p.resultRightRows = append(p.resultRightRows, p.firstRows[min(id, uint32(len(p.firstRows)-1))])
		}
		err := p.environment.Memory.RunReserved((end-start)*p.rightRowBytes, func() error {
			return p.next(concatenateColumns(block.Slice(start, end), p.gatherRight(p.resultRightRows)))
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// emitCandidates emits the candidate pairs that satisfy the condition and the strictness, and forgets all pairs. Between them it
// emits the unmatched left rows before finishedRowCount, which get no further candidates.
func (p *joinProbe) emitCandidates(ctx context.Context, block *column.Block, finishedRowCount int) error {
	if err := p.selectCandidates(block); err != nil {
		return err
	}
	needsUse := p.step.NeedsAllRows()
	p.resultLeftRows, p.resultRightRows = p.resultLeftRows[:0], p.resultRightRows[:0]
	for _, pair := range p.selected {
		leftRow, rightRow := p.leftRows[pair], p.rightRows[pair]
		wasMatched, wasUsed := p.isMatched[leftRow], needsUse && p.isUsed[rightRow].Swap(true)
		p.isMatched[leftRow] = true
		if p.step.Strictness == sql.JoinAll || p.step.Strictness != sql.JoinAnti && !wasMatched && !wasUsed {
			p.addUnmatchedRows(leftRow)
			p.resultLeftRows, p.resultRightRows = append(p.resultLeftRows, leftRow), append(p.resultRightRows, rightRow)
		}
	}
	p.addUnmatchedRows(uint32(finishedRowCount))
	p.leftRows, p.rightRows = p.leftRows[:0], p.rightRows[:0]
	for start := 0; start < len(p.resultLeftRows) && ctx.Err() == nil; start += p.chunkRows {
		end := min(start+p.chunkRows, len(p.resultLeftRows))
		err := p.environment.Memory.RunReserved((end-start)*p.pairBytes, func() error {
			return p.next(concatenateColumns(block.Gather(p.resultLeftRows[start:end]), p.gatherRight(p.resultRightRows[start:end])))
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// selectCandidates sets selected to the indexes of the candidate pairs that satisfy the condition.
func (p *joinProbe) selectCandidates(block *column.Block) error {
	if p.evaluator == nil || len(p.leftRows) == 0 {
		p.selected = column.FillSequence(p.selected[:0], len(p.leftRows))
		return nil
	}
	return p.environment.Memory.RunReserved(len(p.leftRows)*p.pairBytes, func() (err error) {
		p.selected, err = p.evaluator.SelectRows(concatenateColumns(block.Gather(p.leftRows), p.right.Block.Gather(p.rightRows)), p.selected[:0])
		return err
	})
}

// addUnmatchedRows adds the unmatched left rows before end to the result, if the join keeps them.
func (p *joinProbe) addUnmatchedRows(end uint32) {
	if p.nextLeftRow >= end || !p.keepsLeftRows {
		return
	}
	for ; p.nextLeftRow < end; p.nextLeftRow++ {
		if !p.isMatched[p.nextLeftRow] {
			p.resultLeftRows, p.resultRightRows = append(p.resultLeftRows, p.nextLeftRow), append(p.resultRightRows, noRow)
		}
	}
}

// gatherRight returns the given rows of the right side, with default values for noRow. It overwrites rows.
func (p *joinProbe) gatherRight(rows []uint32) *column.Block {
	if !slices.Contains(rows, noRow) {
		return p.right.Block.Gather(rows)
	}
	if p.paddedRight != nil {
		for index := range rows {
			rows[index]++ // noRow wraps to 0.
		}
		return p.paddedRight.Gather(rows)
	}
	p.selected = append(p.selected[:0], rows...)
	var matchCount uint32
	for index, row := range rows { // A branch on the match would be unpredictable.
		isMatch := uint32(column.ToByte(row != noRow))
		p.selected[matchCount] = row
		matchCount += isMatch
		rows[index] = matchCount * isMatch
	}
	return p.prependDefaultRow(p.right.Block.Gather(p.selected[:matchCount])).Gather(rows)
}

// prependDefaultRow returns a copy of right, which has the columns of the right side, after one row of default values.
func (j *hashJoin) prependDefaultRow(right *column.Block) *column.Block {
	result := newDefaultBlock(j.right.Fields, 1)
	result.AppendRange(right, 0, right.RowCount)
	return result
}
