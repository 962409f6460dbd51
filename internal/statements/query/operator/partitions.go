package operator

import (
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	partitionCount = 256
	// Pending states are compacted when they have doubled, but not before all partitions together hold about
	// maximumPendingBytes, or a quarter of the memory limit.
	maximumPendingBytes = 256 << 20
	// maximumCopiedStateBytes is the mean size of a group above which states are moved and not copied.
	maximumCopiedStateBytes = 512
)

// partition holds the groups whose keys have one hash value: some in a table, and some as blocks of states.
// Merging those is deferred as long as memory allows, ideally until the output. It then builds a small table in
// one pass, within the cache, where merging at once would probe and grow all tables at random.
type partition struct {
	mutex        sync.Mutex
	table        *groupTable // Can be nil.
	pending      []*column.Block
	pendingBytes int
	// compactedBytes is the size of pending after its equal keys were last merged.
	compactedBytes   int
	hasFewDuplicates bool          // That merge kept over three quarters. Writing the states to disk then costs less than merging them.
	spilled          spilledBlocks // States that are older than those in memory.
	indivisibleBytes int64         // The sum of measureOtherStates over the spilled tables with one group.
}

// getPartitionSeed returns the seed of the hash that divides rows which have been partitioned depth times.
func getPartitionSeed(depth int) uint64 { return uint64(depth) * 0x9e3779b97f4a7c15 }

// moveToPartitions adds all groups of table to the partitions, and releases its reservation.
func (a *Aggregation) moveToPartitions(table *groupTable) error {
	a.isPartitioned.Store(true)
	table.reservation.Release()
	ids, ends := sortByPartition(table)
	if len(ids) == 0 {
		return nil
	}
	var states *column.Block
	groupBytes := table.getMeanStateBytes()
	if groupBytes <= maximumCopiedStateBytes {
		states = table.gatherStates(ids)
		groupBytes = states.SizeBytes()/len(ids) + 1
	}
	// Workers start at different partitions, so that they do not queue behind each other.
	first := int(a.moveCount.Add(97))
	for offset := range partitionCount {
		index := (first + offset) % partitionCount
		start, end := int(ends[index]), int(ends[index+1])
		var err error
		switch {
		case start == end:
		case states == nil:
			err = a.moveToPartition(&a.partitions[index], table, ids[start:end])
		default:
			err = a.addPending(&a.partitions[index], []*column.Block{states.Slice(start, end)}, groupBytes*(end-start))
		}
		if err != nil {
			return err
		}
	}
	if a.environment.Memory.ShouldSpill(0) {
		return a.spillPartitions(a.spillUnlessIndivisible)
	}
	return nil
}

// sortByPartition returns the IDs of all groups. Those of partition p are ids[offsets[p]:offsets[p+1]].
func sortByPartition(table *groupTable) (ids []uint32, offsets *[partitionCount + 1]uint32) {
	partitions, offsets := make([]uint8, table.getGroupCount()), new([partitionCount + 1]uint32)
	_ = table.visitGroups(func(ids []uint32) error {
		var keys []column.Vector
		if table.rawKeys != nil {
			keys = table.rawKeys.Slice(int(ids[0]), int(ids[0])+len(ids)).Vectors
		} else {
			keys = table.gatherKeys(ids)
		}
		for row, hash := range table.hasher.HashRows(keys, len(ids)) {
			partitions[ids[row]] = uint8(hash)
			offsets[int(uint8(hash))+1]++
		}
		return nil
	})
	for index := range partitionCount {
		offsets[index+1] += offsets[index]
	}
	ids, positions := make([]uint32, len(partitions)), *offsets
	for id, index := range partitions {
		ids[positions[index]] = uint32(id)
		positions[index]++
	}
	return ids, offsets
}

func (a *Aggregation) moveToPartition(p *partition, source *groupTable, ids []uint32) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The pending states are older, and groupArray and any depend on the order.
	if err := a.mergePending(p, nil); err != nil {
		return err
	}
	p.table.moveGroups(source, ids, a.environment.ThreadCount)
	if p.table.reservation.shouldSpill(p.table.getSizeBytes()) {
		return a.spillUnlessIndivisible(p)
	}
	return p.table.updateReservation()
}

func (a *Aggregation) addPending(p *partition, blocks []*column.Block, sizeBytes int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending, p.pendingBytes = append(p.pending, blocks...), p.pendingBytes+sizeBytes
	if err := a.environment.Memory.add(int64(sizeBytes)); err != nil {
		return err
	}
	if p.pendingBytes < max(a.pendingLimitBytes, 2*p.compactedBytes) || p.hasFewDuplicates && p.spilled != nil {
		return nil
	}
	hasTable, mergedBytes := p.table != nil, p.pendingBytes
	if err := a.mergePending(p, nil); err != nil || hasTable {
		return err
	}
	// Blocks take a third of the memory of a table, which matters most if no keys were equal.
	_ = p.table.visitGroups(func(ids []uint32) error {
		block := p.table.gatherStates(ids)
		p.pending, p.pendingBytes = append(p.pending, block), p.pendingBytes+block.SizeBytes()
		return nil
	})
	p.table.reservation.Release()
	p.table, p.compactedBytes, p.hasFewDuplicates = nil, p.pendingBytes, 4*p.pendingBytes > 3*mergedBytes
	return a.environment.Memory.add(int64(p.pendingBytes))
}

// mergePending leaves all groups of p in p.table. If p has no table, it takes spare, which is empty or nil.
func (a *Aggregation) mergePending(p *partition, spare *groupTable) error {
	if p.table == nil {
		p.table = spare
	}
	if p.table == nil {
		p.table = a.newGroupTable(a.keyTypes)
	}
	for _, block := range p.pending {
		if err := p.table.mergeStates(block); err != nil {
			return err
		}
	}
	_ = a.environment.Memory.add(-int64(p.pendingBytes)) // Only growth fails.
	p.pending, p.pendingBytes = nil, 0
	return p.table.updateReservation()
}

// absorbPartition moves the groups of source, a partition of other, to p.
func (a *Aggregation) absorbPartition(p *partition, other *Aggregation, source *partition) error {
	_ = other.environment.Memory.add(-int64(source.pendingBytes))
	if err := a.addPending(p, source.pending, source.pendingBytes); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spilled = append(p.spilled, source.spilled...)
	if p.table != nil && source.table != nil && p.table.reservation.shouldSpill(p.table.getSizeBytes()+source.table.getSizeBytes()) {
		if err := a.spillUnlessIndivisible(p); err != nil {
			return err
		}
	}
	if p.table == nil || source.table != nil && p.table.keys.Len() < source.table.keys.Len() {
		p.table, source.table = source.table, p.table
	}
	err := a.moveAllGroups(p.table, source.table)
	source.table, source.pending = nil, nil
	return err
}
