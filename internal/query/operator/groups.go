package operator

import (
	"lodestone.example/lodestone/internal/aggregate"
	"lodestone.example/lodestone/internal/column"
	"lodestone.example/lodestone/internal/hashtable"
)

// groupTable holds groups and their states. It is not safe for concurrent use.
type groupTable struct {
	keys         *hashtable.Table
	keyCount     int
	accumulators []aggregate.Accumulator
	reservation  *Reservation
}

func (a *Aggregation) newGroupTable(keyTypes []*column.Type) *groupTable {
	t := &groupTable{keys: hashtable.New(keyTypes), keyCount: len(keyTypes), reservation: a.environment.Memory.NewReservation()}
	t.resetStates(a.functions)
	return t
}

func (t *groupTable) resetStates(functions []*aggregate.Function) {
	t.accumulators = t.accumulators[:0]
	for _, function := range functions {
		accumulator := function.NewAccumulator()
		accumulator.Grow(t.keys.Len())
		t.accumulators = append(t.accumulators, accumulator)
	}
}

// insert returns the groups of the rows of keys, and adds the new ones.
func (t *groupTable) insert(keys []column.Vector, rowCount int) *hashtable.Assignment {
	groups := t.keys.Insert(keys, rowCount)
	for _, accumulator := range t.accumulators {
		accumulator.Grow(t.keys.Len())
	}
	return groups
}

func (t *groupTable) getSizeBytes() int {
	sizeBytes := t.keys.SizeBytes()
	for _, accumulator := range t.accumulators {
		sizeBytes += accumulator.SizeBytes()
	}
	return sizeBytes
}

func (t *groupTable) updateReservation() error { return t.reservation.Resize(t.getSizeBytes()) }

// mergeStates merges a block that has the key columns, then the states.
func (t *groupTable) mergeStates(block *column.Block) {
	ids := t.insert(block.Vectors[:t.keyCount], block.RowCount).GetRowIDs()
	for index, accumulator := range t.accumulators {
		accumulator.MergeStates(ids, block.Vectors[t.keyCount+index])
	}
}

// moveGroups merges the given groups of source into t. keys holds their keys.
func (t *groupTable) moveGroups(source *groupTable, sourceIDs []uint32, keys []column.Vector) {
	ids := t.insert(keys, len(sourceIDs)).GetRowIDs()
	for index, accumulator := range t.accumulators {
		aggregate.Move(accumulator, ids, source.accumulators[index], sourceIDs)
	}
}

// gatherStates returns the keys and the states of the given groups.
func (t *groupTable) gatherStates(ids []uint32) *column.Block {
	block := &column.Block{RowCount: len(ids), Vectors: t.keys.GatherKeys(ids)}
	for _, accumulator := range t.accumulators {
		block.Vectors = append(block.Vectors, accumulator.GatherStates(ids))
	}
	return block
}

// gatherResults returns the keys and the results of the given groups.
func (t *groupTable) gatherResults(ids []uint32, threadCount int) *column.Block {
	block := &column.Block{RowCount: len(ids), Vectors: t.keys.GatherKeys(ids)}
	for _, accumulator := range t.accumulators {
		block.Vectors = append(block.Vectors, accumulator.GatherResults(ids, threadCount))
	}
	return block
}

// visitGroups calls visit for all groups, BlockRows at a time.
func (t *groupTable) visitGroups(visit func(ids []uint32) error) error {
	for start := 0; start < t.keys.Len(); start += BlockRows {
		if err := visit(hashtable.Sequence(start, min(start+BlockRows, t.keys.Len()))); err != nil {
			return err
		}
	}
	return nil
}
