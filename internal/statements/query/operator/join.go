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

// hashJoin holds the right side of a join. The output has the left columns, then the right ones.
type hashJoin struct {
	environment *Environment
	step        *plan.Join
	leftFields  []column.Field
	leftKeys    []int
	right       plan.Data
	rightKeys   []int
	condition   *expr.Program // Optional.

	table         *hashtable.Table
	firstRows     []uint32 // For each key, its first right row. A key with a NULL has none.
	nextRows      []uint32 // For each right row, the next one with its key.
	isUsed        []atomic.Bool
	rightRowBytes int
}

func (e *Environment) applyJoin(input Stream, step *plan.Join) (Stream, error) {
	j := &hashJoin{environment: e, step: step, leftFields: input.Fields, leftKeys: findFields(input.Fields, step.LeftKeys), right: e.Data[step.RightName]}
	j.rightKeys = findFields(j.right.Fields, step.RightKeys)
	fields := slices.Concat(input.Fields, j.right.Fields)
	if step.Condition.Expression != nil {
		var err error
		if j.condition, err = expr.CompileFilter(step.Condition.Expression, fields, e.Options); err != nil {
			return Stream{}, err
		}
	}
	return Stream{Fields: fields, GetTotals: j.joinTotals(input), Run: func(ctx context.Context, newConsumer func() Consumer) error {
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
	j.firstRows, j.isUsed = slices.Repeat([]uint32{noRow}, j.table.Len()), make([]atomic.Bool, len(j.nextRows))
	j.rightRowBytes = max(column.MeasureLargestRow(j.right.Block.Vectors), measureDefaults(j.right.Fields))
	keys := gatherByIndex(j.right.Block.Vectors, j.rightKeys)
	for row, id := range slices.Backward(j.nextRows) {
		hasNull := slices.ContainsFunc(keys, func(key column.Vector) bool {
			nullable, ok := key.(*column.Nullable)
			return ok && nullable.Nulls[row] != 0
		})
		if !hasNull {
			j.nextRows[row], j.firstRows[id] = j.firstRows[id], uint32(row)
		}
	}
	return nil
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
	isMatched           []bool // For each row of the left block.
}

func (p *joinProbe) probeBlock(ctx context.Context, block *column.Block) error {
	p.isMatched = append(p.isMatched[:0], make([]bool, block.RowCount)...)
	p.pairBytes = column.MeasureLargestRow(block.Vectors) + p.rightRowBytes
	chunkRows := p.environment.getChunkRows(p.pairBytes)
	needsOneCandidate := p.step.Strictness != sql.JoinAll && p.condition == nil
	for row, id := range p.finder.Find(gatherByIndex(block.Vectors, p.leftKeys), block.RowCount) {
		if id == hashtable.NotFound {
			continue
		}
		for rightRow := p.firstRows[id]; rightRow != noRow; rightRow = p.nextRows[rightRow] {
			if p.leftRows, p.rightRows = append(p.leftRows, uint32(row)), append(p.rightRows, rightRow); len(p.leftRows) == chunkRows {
				if err := p.emitMatches(ctx, block); err != nil {
					return err
				}
			}
			if needsOneCandidate {
				break
			}
		}
	}
	if err := p.emitMatches(ctx, block); err != nil {
		return err
	}
	if p.step.Kind != sql.LeftJoin && p.step.Kind != sql.FullJoin || p.step.Strictness == sql.JoinSemi {
		return nil
	}
	p.selected = p.selected[:0]
	for row, isMatched := range p.isMatched {
		if !isMatched {
			p.selected = append(p.selected, uint32(row))
		}
	}
	for rows := range slices.Chunk(p.selected, chunkRows) {
		err := emitRows(block, rows, func(left *column.Block) error {
			return p.environment.Memory.RunReserved(len(rows)*p.rightRowBytes, func() error {
				return p.next(concatenateColumns(left, newDefaultBlock(p.right.Fields, left.RowCount)))
			})
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// emitMatches emits the candidate pairs that satisfy the condition and the strictness, and forgets all pairs.
func (p *joinProbe) emitMatches(ctx context.Context, block *column.Block) (err error) {
	leftRows, rightRows := p.leftRows, p.rightRows
	if p.leftRows, p.rightRows = leftRows[:0], rightRows[:0]; len(leftRows) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	reservation := p.environment.Memory.NewReservation()
	defer reservation.Release()
	if err := reservation.Reserve(len(leftRows) * p.pairBytes); err != nil {
		return err
	}
	pairs := concatenateColumns(block.Gather(leftRows), p.right.Block.Gather(rightRows))
	if p.evaluator == nil {
		p.selected = column.FillSequence(nil, pairs.RowCount)
	} else if p.selected, err = p.evaluator.SelectRows(pairs, p.selected[:0]); err != nil {
		return err
	}
	needsUse := p.step.NeedsAllRows()
	p.selected = slices.DeleteFunc(p.selected, func(pair uint32) bool {
		wasMatched, wasUsed := p.isMatched[leftRows[pair]], needsUse && p.isUsed[rightRows[pair]].Swap(true)
		p.isMatched[leftRows[pair]] = true
		return p.step.Strictness == sql.JoinAnti || p.step.Strictness != sql.JoinAll && (wasMatched || wasUsed)
	})
	return emitRows(pairs, p.selected, p.next)
}
