package operator

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// This file divides the states of an aggregation into buckets, which different nodes then merge.

// bucketDepth selects a hash that is independent of those with which a node divides its partitions.
const bucketDepth = maximumSpillDepth + 2

// StateSize describes the states of an aggregation. A group can count more than once.
type StateSize struct {
	GroupCount, SizeBytes int64
}

// MeasureStates returns the size of the states, after every row has been added.
func (a *Aggregation) MeasureStates() (size StateSize) {
	add := func(groupCount, sizeBytes int) {
		size.GroupCount, size.SizeBytes = size.GroupCount+int64(groupCount), size.SizeBytes+int64(sizeBytes)
	}
	for _, table := range a.workerTables {
		add(table.getGroupCount(), table.getSizeBytes())
	}
	for index := range a.partitions {
		p := &a.partitions[index]
		if p.table != nil {
			add(p.table.getGroupCount(), p.table.getSizeBytes())
		}
		for _, block := range p.pending {
			add(block.RowCount, 0)
		}
		add(0, p.pendingBytes)
		add(p.spilled.measureSize())
	}
	return size
}

// HasSets reports whether a function has states that BucketLayout.DividesSets divides.
func (a *Aggregation) HasSets() bool { return a.listSetColumns() != nil }

// BucketLayout assigns states to buckets in the same way on every node.
type BucketLayout struct {
	Count int
	// DividesSets assigns each element of a set by its own hash. All other states follow the hash of their key. The buckets
	// then have disjoint subsets, whose sizes add up: see KeepStatesAndSetSizes.
	DividesSets bool
}

// Buckets holds states on disk. It is safe for concurrent use.
type Buckets struct {
	owner  *Memory
	blocks []spilledBlocks
}

// Release removes the file. Later reads fail.
func (b *Buckets) Release() { b.owner.Release() }

// VisitBlocks passes each block of a bucket to visit, in the Native format.
func (b *Buckets) VisitBlocks(bucket int, visit func(data []byte, rowCount int) error) error {
	for _, block := range b.blocks[bucket] {
		data, err := block.Read()
		if err != nil {
			return err
		}
		if err := visit(data, block.rowCount); err != nil {
			return err
		}
	}
	return nil
}

// WriteBuckets moves all states to a file that outlives the aggregation. nodeMemory has the disk.
func (a *Aggregation) WriteBuckets(ctx context.Context, layout BucketLayout, nodeMemory *Memory) (*Buckets, error) {
	buckets := &Buckets{owner: NewMemory(nodeMemory, "", 0)}
	file := blockFile{TemporaryFile: buckets.owner.NewTemporaryFile(), fields: a.StateFields}
	file.writer = a.environment.Memory
	file.blockBytes = max(a.file.blockBytes*rowPartitionCount/max(layout.Count, rowPartitionCount), minimumSpilledBlockBytes)
	writer := a.environment.newFileWriter(file, a.step.Keys, bucketDepth, layout.Count)
	defer writer.reservation.Release()
	write := writer.addRows
	if layout.DividesSets {
		write = a.newSetDivider(writer).addStates
	}
	err := a.NewStateStream().RunSerial(ctx, write)
	if err == nil {
		err = writer.finishPartitions()
	}
	if err != nil {
		buckets.Release()
		return nil, err
	}
	buckets.blocks = writer.partitions
	return buckets, nil
}

// setDivider writes states with BucketLayout.DividesSets.
type setDivider struct {
	*Aggregation
	writer      *partitionWriter
	hasher      hashtable.Hasher
	emptyStates *column.Block // One row.
	subsets     []subsetList  // For each bucket.
}

// subsetList selects elements of the sets of a block. Those of rows[i] begin at elements[offsets[i]].
type subsetList struct{ rows, offsets, elements []uint32 }

func (a *Aggregation) newSetDivider(writer *partitionWriter) *setDivider {
	return &setDivider{
		Aggregation: a, writer: writer, hasher: hashtable.Hasher{Seed: getPartitionSeed(bucketDepth)},
		emptyStates: a.newGroupTable(nil).gatherStates([]uint32{0}), subsets: make([]subsetList, len(writer.partitions)),
	}
}

func (d *setDivider) addStates(block *column.Block) error {
	if err := d.writer.addRows(d.removeSets(block)); err != nil {
		return err
	}
	keys := &column.Block{Vectors: block.Vectors[:len(d.keyTypes)]}
	for _, index := range d.listSetColumns() {
		sets := block.Vectors[index].(*column.Array)
		elements := sets.UsedElements()
		d.selectSubsets(sets.Offsets, d.hasher.HashRows([]column.Vector{elements}, elements.Len()))
		for bucket, list := range d.subsets {
			vectors := slices.Concat(keys.Gather(list.rows).Vectors, d.emptyStates.Gather(make([]uint32, len(list.rows))).Vectors)
			vectors[index] = &column.Array{Offsets: append(list.offsets, uint32(len(list.elements))), Elements: elements.Gather(list.elements)}
			if err := d.writer.appendRows(bucket, &column.Block{RowCount: len(list.rows), Vectors: vectors}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *setDivider) selectSubsets(offsets []uint32, hashes []uint64) {
	for bucket, list := range d.subsets {
		d.subsets[bucket] = subsetList{rows: list.rows[:0], offsets: list.offsets[:0], elements: list.elements[:0]}
	}
	for row := range uint32(len(offsets) - 1) {
		for element := offsets[row] - offsets[0]; element < offsets[row+1]-offsets[0]; element++ {
			list := &d.subsets[selectPartition(hashes[element], len(d.subsets))]
			if len(list.rows) == 0 || list.rows[len(list.rows)-1] != row {
				list.rows, list.offsets = append(list.rows, row), append(list.offsets, uint32(len(list.elements)))
			}
			list.elements = append(list.elements, element)
		}
	}
}

// KeepStatesAndSetSizes makes the results of an empty aggregation the size of each set, and the state of every other function.
// An aggregation after AddSetSizes merges them.
func (a *Aggregation) KeepStatesAndSetSizes() {
	a.keepsStates = true
	for index, function := range a.functions {
		if !function.IsSetSize {
			a.resultFields[len(a.keyTypes)+index].Type = function.StateType
		}
	}
}

// AddSetSizes makes an empty aggregation take sizes in place of sets, and add them.
func (a *Aggregation) AddSetSizes() error {
	sum, err := aggregate.Resolve("sum", nil, []*column.Type{column.UInt64})
	if err != nil {
		return err
	}
	for _, index := range a.listSetColumns() {
		a.functions[index-len(a.keyTypes)], a.StateFields[index].Type = sum, sum.StateType
	}
	return nil
}
