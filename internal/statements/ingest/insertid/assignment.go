package insertid

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// Assignment describes which row of an insert is in which partition. Its hash is stored, so it must never change.
type Assignment struct {
	rowCount   uint64
	orderedSum uint64                      // Of the hashRowRange of all rows.
	unordered  map[string]*unorderedHasher // By partition ID. It replaces orderedSum if Input.IsUnordered.
	isOmitted  []bool                      // Parallel to the table's columns: some row takes the default.
	// readsVolatileDefault says that the partition key depends on such a default, and that it is not deterministic.
	readsVolatileDefault bool
	// ReadsCorrectedDefault says that layout.HasCorrectedKeyDefault holds for some row.
	ReadsCorrectedDefault bool
}

// AddRows adds the next rowCount rows of input, which tableLayout has split into partitions.
func (a *Assignment) AddRows(input *Input, tableLayout *layout.Layout, partitions []layout.Partition, supplied SuppliedColumns, rowCount int) {
	if tableLayout.ListVolatileColumns() != nil && !a.readsVolatileDefault {
		if a.isOmitted == nil {
			a.isOmitted = make([]bool, len(supplied.Vectors))
		}
		for index, isOmitted := range a.isOmitted {
			a.isOmitted[index] = isOmitted || supplied.HasOmittedValue(index)
		}
		a.readsVolatileDefault = tableLayout.CanPartitionKeyVary(a.isOmitted)
	}
	for _, partition := range partitions {
		if !input.IsUnordered {
			a.orderedSum += hashOrderedRows(partition, a.rowCount, rowCount)
		} else if a.readsVolatileDefault { // Every batch omits the same columns.
			a.hashUnorderedRows(input.Table, partition, input.sortStates(supplied.Vectors), rowCount)
		}
	}
	a.rowCount += uint64(rowCount)
}

// hashOrderedRows identifies the rows of partition by their indexes in the insert. Its block has rowCount rows from firstRow.
func hashOrderedRows(partition layout.Partition, firstRow uint64, rowCount int) (sum uint64) {
	seed := xxh3.HashString(partition.ID)
	if partition.Rows == nil {
		return hashRowRange(seed, firstRow, firstRow+uint64(rowCount))
	}
	start := 0
	for index, row := range partition.Rows {
		if index+1 == len(partition.Rows) || partition.Rows[index+1] != row+1 {
			sum += hashRowRange(seed, firstRow+uint64(partition.Rows[start]), firstRow+uint64(row)+1)
			start = index + 1
		}
	}
	return sum
}

// hashRowRange excludes endRow. The results of adjacent ranges add up to that of their union, so a sum does not depend on the batches.
func hashRowRange(seed, startRow, endRow uint64) uint64 {
	var start, end [8]byte
	binary.LittleEndian.PutUint64(start[:], startRow)
	binary.LittleEndian.PutUint64(end[:], endRow)
	return xxh3.HashSeed(end[:], seed) - xxh3.HashSeed(start[:], seed)
}

// hashUnorderedRows identifies the rows of partition by their supplied values.
func (a *Assignment) hashUnorderedRows(table *schema.Table, partition layout.Partition, supplied []column.Vector, rowCount int) {
	if partition.Rows != nil {
		rowCount, supplied = len(partition.Rows), column.MapSlice(supplied, func(vector column.Vector) column.Vector {
			if vector == nil {
				return nil
			}
			return vector.Gather(partition.Rows)
		})
	}
	if a.unordered == nil {
		a.unordered = map[string]*unorderedHasher{}
	}
	hashers := a.unordered
	if hashers[partition.ID] == nil {
		hashers[partition.ID] = &unorderedHasher{skipsDigests: true}
	}
	hashers[partition.ID].addRows(table.Columns, supplied, rowCount)
}

// ComputeHash returns 0 if all attempts with the insert's set of partitions have the same rows in each.
func (a *Assignment) ComputeHash(input *Input, partitionCount int) uint32 {
	if partitionCount < 2 || !a.readsVolatileDefault && !a.ReadsCorrectedDefault && !input.IsIdentifiedByText() {
		return 0
	}
	sum := a.orderedSum // With ReadsCorrectedDefault alone, any nonzero result tells the releases apart.
	for id, hasher := range a.unordered {
		rowHash := hasher.sum()
		sum += xxh3.Hash(append(rowHash[:], id...))
	}
	return max(uint32(sum), 1)
}
