package operator

import (
	"context"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// minimumSortSlack is the fewest rows that a sort with a limit collects between two truncations.
const minimumSortSlack = 256

type sorter struct {
	memory     *Memory
	step       *plan.Sort
	fields     []column.Field
	indexes    []int
	chunkBytes int
	cutoff     *Cutoff // Nil without a limit.

	file  blockFile
	mutex sync.Mutex
	runs  []spilledBlocks // Guarded by mutex. Each is sorted.
}

// sortBuffer holds the rows of one worker.
type sortBuffer struct {
	rows        *column.Block
	reservation *Reservation
	selected    []uint32
}

func (e *Environment) applySort(input Stream, step *plan.Sort) Stream {
	s := &sorter{memory: e.Memory, step: step, fields: input.Fields, indexes: findFields(input.Fields, (&plan.Step{Sort: step}).ListUsedNames())}
	s.chunkBytes = e.getChunkBytes()
	if step.Limit > 0 {
		s.cutoff = &Cutoff{Key: step.Keys[0], keyType: input.Fields[s.indexes[0]].Type}
		if input.AcceptCutoff != nil {
			input.AcceptCutoff(s.cutoff)
		}
	}
	return Stream{Fields: input.Fields, GetTotals: input.GetTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		s.file = e.newBlockFile(s.fields)
		defer func() { s.file.Close() }()
		var buffers []*sortBuffer
		err := input.Run(ctx, func() Consumer {
			buffer := &sortBuffer{rows: column.NewBlock(s.fields), reservation: e.Memory.NewReservation()}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			buffers = append(buffers, buffer)
			return func(block *column.Block) error { return s.add(ctx, buffer, block) }
		})
		if err != nil || buffers == nil {
			return err
		}
		all := buffers[0]
		defer all.reservation.Release()
		for _, buffer := range buffers[1:] {
			if err := s.add(ctx, all, buffer.rows); err != nil {
				return err
			}
			buffer.rows = nil
			buffer.reservation.Release()
		}
		if s.runs == nil {
			return s.emit(ctx, all.rows, newConsumer())
		}
		if err := s.spillRun(ctx, all); err != nil {
			return err
		}
		return s.emitRuns(ctx, newConsumer)
	}}
}

func (s *sorter) add(ctx context.Context, buffer *sortBuffer, block *column.Block) (err error) {
	if s.cutoff == nil {
		return s.appendRows(ctx, buffer, block)
	}
	if bound := s.cutoff.GetBound(); bound != nil {
		if buffer.selected = bound.SelectRows(block.Vectors[s.indexes[0]], buffer.selected); len(buffer.selected) < block.RowCount {
			block = block.Gather(buffer.selected)
		}
	}
	if s.isOverLimit(block) {
		block, err = s.truncate(ctx, block) // Only the keys of the other rows are ever read.
		if err != nil {
			return err
		}
	}
	if err := s.appendRows(ctx, buffer, block); err != nil {
		return err
	}
	if s.isOverLimit(buffer.rows) || s.cutoff.GetBound() == nil && uint64(buffer.rows.RowCount) >= s.step.Limit {
		buffer.rows, err = s.truncate(ctx, buffer.rows)
	}
	return err
}

func (s *sorter) appendRows(ctx context.Context, buffer *sortBuffer, block *column.Block) error {
	return VisitChunks(block, s.chunkBytes, func(chunk *column.Block, _ int) error {
		if buffer.rows.RowCount > 0 && shouldSpillRows(buffer.rows, chunk, buffer.reservation) {
			if err := s.spillRun(ctx, buffer); err != nil {
				return err
			}
		}
		return appendBlock(buffer.rows, chunk, buffer.reservation)
	})
}

func (s *sorter) isOverLimit(block *column.Block) bool {
	return uint64(block.RowCount/2) >= s.step.Limit && uint64(block.RowCount) >= s.step.Limit+minimumSortSlack
}

// truncate returns the first rows of block in order, as many as the limit, and tightens the cutoff to the last.
func (s *sorter) truncate(ctx context.Context, block *column.Block) (*column.Block, error) {
	rows, err := s.findOrder(ctx, block)
	if err != nil {
		return nil, err
	}
	s.cutoff.tighten(block.Vectors[s.indexes[0]].Gather(rows[len(rows)-1:]))
	return block.Gather(rows), nil
}

// findOrder returns the rows of block in order, up to the limit.
func (s *sorter) findOrder(ctx context.Context, block *column.Block) (rows []uint32, err error) {
	keys := s.listKeys(block)
	err = s.memory.RunReserved(8*(len(keys)-1)*block.RowCount, func() (err error) { // rowOverheadBytes covers the first key.
		rows, err = sortkey.SortContext(ctx, keys, block.RowCount)
		return err
	})
	if s.step.Limit > 0 {
		rows = rows[:min(uint64(len(rows)), s.step.Limit)]
	}
	return rows, err
}

func (s *sorter) listKeys(block *column.Block) []sortkey.Column {
	keys := make([]sortkey.Column, len(s.indexes))
	for position, index := range s.indexes {
		keys[position] = newSortColumn(s.step.Keys[position], s.fields[index].Type, block.Vectors[index])
	}
	return keys
}

func newSortColumn(key plan.SortKey, t *column.Type, vector column.Vector) sortkey.Column {
	return sortkey.Column{Vector: vector, Type: t, Descending: key.Descending, NullsFirst: key.NullsFirst}
}

// compareKeys compares row i of a with row j of b in the order of key.
func compareKeys(key plan.SortKey, t *column.Type, a column.Vector, i int, b column.Vector, j int) int {
	return sortkey.CompareRows([]sortkey.Column{newSortColumn(key, t, a)}, i, []sortkey.Column{newSortColumn(key, t, b)}, j)
}

func (s *sorter) emit(ctx context.Context, block *column.Block, next Consumer) error {
	rows, err := s.findOrder(ctx, block)
	if err != nil {
		return err
	}
	for start := 0; start < len(rows); start += BlockRows {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := next(block.Gather(rows[start:min(start+BlockRows, len(rows))])); err != nil {
			return err
		}
	}
	return nil
}
