package operator

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// keyTable numbers the values of some columns of a stream.
type keyTable struct {
	indexes     []int
	table       *hashtable.Table
	reservation *Reservation
	rows        []uint32
}

func newKeyTable(memory *Memory, fields []column.Field, keys []string) *keyTable {
	indexes := findFields(fields, slices.Compact(slices.Sorted(slices.Values(keys))))
	return &keyTable{indexes: indexes, table: hashtable.New(listTypes(gatherByIndex(fields, indexes))), reservation: memory.NewReservation()}
}

func (k *keyTable) insert(block *column.Block) (*hashtable.Assignment, error) {
	ids := k.table.Insert(gatherByIndex(block.Vectors, k.indexes), block.RowCount)
	return ids, k.reservation.Resize(k.table.SizeBytes())
}

// emitNewRows passes the first row of each new key to next.
func (k *keyTable) emitNewRows(block *column.Block, next Consumer) error {
	nextID := uint32(k.table.Len())
	ids, err := k.insert(block)
	if err != nil || int(nextID) == k.table.Len() {
		return err
	}
	k.rows = k.rows[:0]
	for row, id := range ids.GetRowIDs() {
		if id == nextID {
			k.rows, nextID = append(k.rows, uint32(row)), nextID+1
		}
	}
	return emitRows(block, k.rows, next)
}

// maximumWorkerKeys bounds the table with which a worker removes duplicates before it takes the shared lock.
const maximumWorkerKeys = 1 << 16

// applyDistinct keeps the order of input, whose rows have been partitioned on disk depth times.
func (e *Environment) applyDistinct(input Stream, step *plan.Distinct, depth int) Stream {
	return Stream{Fields: input.Fields, GetTotals: input.GetTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		shared, next := newKeyTable(e.Memory, input.Fields, step.Keys), newConsumer()
		defer shared.reservation.Release()
		overflow := &distinctOverflow{environment: e, step: step, fields: input.Fields, depth: depth + 1}
		defer overflow.releaseResources()
		emitShared := serializeConsumer(func(block *column.Block) error {
			if overflow.writer != nil || depth < maximumSpillDepth && shared.reservation.shouldSpill(shared.table.SizeBytes()) {
				return overflow.addRows(block, shared)
			}
			return shared.emitNewRows(block, next)
		})
		// The tables of the consumers cannot spill, so they share one bound. A coordinator has a consumer for each shard.
		workerMemory, limitBytes := NewMemory(e.Memory, "", 0), int64(e.ThreadCount*e.getWorkerLimitBytes())
		err := input.Run(ctx, func() Consumer {
			if depth > 0 {
				return emitShared
			}
			own := newKeyTable(workerMemory, input.Fields, step.Keys)
			return func(block *column.Block) error {
				if own != nil && (own.table.Len() > maximumWorkerKeys || workerMemory.GetUsedBytes() > limitBytes) {
					own.reservation.Release()
					own = nil
				}
				if own == nil {
					return emitShared(block)
				}
				return own.emitNewRows(block, emitShared)
			}
		})
		if workerMemory.Release(); err != nil || overflow.writer == nil {
			return err
		}
		shared.table, overflow.finder = nil, nil
		shared.reservation.Release()
		return overflow.emitRows(ctx, next)
	}}
}

func (e *Environment) applyLimitBy(input Stream, step *plan.LimitBy) Stream {
	return Stream{Fields: input.Fields, GetTotals: input.GetTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		keys, next := newKeyTable(e.Memory, input.Fields, step.Keys), newConsumer()
		defer keys.reservation.Release()
		var counts []uint64
		return input.RunSerial(ctx, func(block *column.Block) error {
			ids, err := keys.insert(block)
			if err != nil {
				return err
			}
			counts, keys.rows = append(counts, make([]uint64, keys.table.Len()-len(counts))...), keys.rows[:0]
			for row, id := range ids.GetRowIDs() {
				if counts[id]++; counts[id] > step.Limit.Offset && counts[id] <= step.Limit.GetEnd() {
					keys.rows = append(keys.rows, uint32(row))
				}
			}
			return emitRows(block, keys.rows, next)
		})
	}}
}
