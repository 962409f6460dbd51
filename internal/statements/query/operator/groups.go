package operator

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// groupTable holds groups and their states. It is not safe for concurrent use.
type groupTable struct {
	keys         *hashtable.Table
	keyCount     int
	chunkRows    int
	accumulators []aggregate.Accumulator
	reservation  *Reservation
	keptStates   []bool // If not nil, it says for each accumulator whether its result is its state.
	// rowCount and lookupCount count from the last reset. A run of rows is one lookup.
	rowCount, lookupCount int
	// rawKeys, if not nil, replaces keys: every row is a new group, and groups can have equal keys.
	rawKeys   *column.Block
	rawGroups hashtable.Assignment
	moveCount int // The times that the groups have moved to partitions.
	hasher    hashtable.Hasher
	// The accumulators kept retainedBytes at the last reset, which is the capacity for retainedGroupCount groups.
	retainedBytes, retainedGroupCount int
}

func (a *Aggregation) newGroupTable(keyTypes []*column.Type) *groupTable {
	t := &groupTable{
		keys: hashtable.New(keyTypes), keyCount: len(keyTypes), accumulators: make([]aggregate.Accumulator, len(a.functions)),
		reservation: a.environment.Memory.NewReservation(), chunkRows: a.chunkRows, hasher: hashtable.Hasher{Seed: getPartitionSeed(a.spillDepth)},
	}
	if a.keepsStates {
		t.keptStates = column.MapSlice(a.functions, func(function *aggregate.Function) bool { return !function.IsSetSize })
	}
	t.reset(a.functions)
	return t
}

// reset removes all groups.
func (t *groupTable) reset(functions []*aggregate.Function) {
	t.retainedGroupCount = max(t.retainedGroupCount, t.getGroupCount(), 1)
	if t.rawKeys != nil {
		t.rawKeys.Truncate(0)
	} else {
		t.keys.Reset()
	}
	t.rowCount, t.lookupCount = 0, 0
	for index, function := range functions {
		t.accumulators[index] = function.ResetAccumulator(t.accumulators[index])
		t.accumulators[index].Grow(t.getGroupCount())
	}
	t.retainedBytes = t.getStateBytes()
}

func (t *groupTable) getGroupCount() int {
	if t.rawKeys != nil {
		return t.rawKeys.RowCount
	}
	return t.keys.Len()
}

func (t *groupTable) gatherKeys(ids []uint32) []column.Vector {
	if t.rawKeys != nil {
		return t.rawKeys.Gather(ids).Vectors
	}
	return t.keys.GatherKeys(ids)
}

// insert returns the groups of the rows of keys, and adds the new ones.
func (t *groupTable) insert(keys []column.Vector, rowCount int) *hashtable.Assignment {
	groups := &t.rawGroups
	if t.rawKeys == nil {
		groups = t.keys.Insert(keys, rowCount)
	} else {
		groups.RowCount, groups.IDs = rowCount, column.FillRange(groups.IDs, t.rawKeys.RowCount, rowCount)
		t.rawKeys.AppendRange(&column.Block{Vectors: keys}, 0, rowCount)
	}
	t.rowCount, t.lookupCount = t.rowCount+rowCount, t.lookupCount+len(groups.IDs)
	for _, accumulator := range t.accumulators {
		accumulator.Grow(t.getGroupCount())
	}
	return groups
}

func (t *groupTable) getStateBytes() int {
	sizeBytes := 0
	for _, accumulator := range t.accumulators {
		sizeBytes += accumulator.SizeBytes()
	}
	return sizeBytes
}

// getMeanStateBytes returns the size of the states of one group, of at least one. It omits the capacity that earlier groups left.
func (t *groupTable) getMeanStateBytes() int {
	groupCount := t.getGroupCount()
	return (t.getStateBytes()-t.retainedBytes)/groupCount + t.retainedBytes/max(t.retainedGroupCount, groupCount)
}

func (t *groupTable) getSizeBytes() int {
	sizeBytes := t.keys.SizeBytes() + t.getStateBytes()
	if t.rawKeys != nil {
		sizeBytes += t.rawKeys.SizeBytes()
	}
	return sizeBytes
}

func (t *groupTable) updateReservation() error { return t.reservation.Resize(t.getSizeBytes()) }

// mergeStates merges a block that has the key columns, then the states.
func (t *groupTable) mergeStates(block *column.Block) error {
	ids := t.insert(block.Vectors[:t.keyCount], block.RowCount).GetRowIDs()
	for index, accumulator := range t.accumulators {
		if err := accumulator.MergeStates(ids, block.Vectors[t.keyCount+index]); err != nil {
			return err
		}
	}
	return nil
}

// moveGroups merges the given groups of source into t.
func (t *groupTable) moveGroups(source *groupTable, sourceIDs []uint32, threadCount int) {
	ids := t.insert(source.gatherKeys(sourceIDs), len(sourceIDs)).GetRowIDs()
	for index, accumulator := range t.accumulators {
		aggregate.Move(accumulator, ids, source.accumulators[index], sourceIDs, threadCount)
	}
}

// gatherStates returns the keys and the states of the given groups.
func (t *groupTable) gatherStates(ids []uint32) *column.Block {
	block := &column.Block{RowCount: len(ids), Vectors: t.gatherKeys(ids)}
	for _, accumulator := range t.accumulators {
		block.Vectors = append(block.Vectors, accumulator.GatherStates(ids))
	}
	return block
}

// gatherResults returns the keys and the results of the given groups.
func (t *groupTable) gatherResults(ctx context.Context, ids []uint32, threadCount int) *column.Block {
	block := &column.Block{RowCount: len(ids), Vectors: t.gatherKeys(ids)}
	for index, accumulator := range t.accumulators {
		if t.keptStates != nil && t.keptStates[index] {
			block.Vectors = append(block.Vectors, accumulator.GatherStates(ids))
		} else {
			block.Vectors = append(block.Vectors, accumulator.GatherResults(ctx, ids, threadCount))
		}
	}
	return block
}

// visitGroups calls visit for all groups, chunkRows at a time.
func (t *groupTable) visitGroups(visit func(ids []uint32) error) error {
	var ids []uint32
	for start := 0; start < t.getGroupCount(); start += t.chunkRows {
		ids = column.FillRange(ids, start, min(t.chunkRows, t.getGroupCount()-start))
		if err := visit(ids); err != nil {
			return err
		}
	}
	return nil
}
