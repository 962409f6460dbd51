package ingest

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// partitionAssignment describes which row of an insert is in which partition. Its hash is stored, so it must never change.
type partitionAssignment struct {
	orderedSum uint64                      // Of the hashRowRange of all rows.
	unordered  map[string]*unorderedHasher // By partition ID. It replaces orderedSum if Options.IsUnordered.
	isOmitted  []bool                      // Parallel to the table's columns: some row takes the default.
	// readsVolatileDefault says that the partition key depends on such a default, and that it is not deterministic.
	readsVolatileDefault bool
	// readsCorrectedDefault says that layout.HasCorrectedKeyDefault holds for some row.
	readsCorrectedDefault bool
}

// recordAssignment adds the rowCount rows that follow the buffered ones.
func (i *Insert) recordAssignment(partitions []layout.Partition, supplied suppliedColumns, rowCount int) {
	assignment := &i.assignment
	if i.layout.ListVolatileColumns() != nil && !assignment.readsVolatileDefault {
		if assignment.isOmitted == nil {
			assignment.isOmitted = make([]bool, len(supplied.vectors))
		}
		for index, isOmitted := range assignment.isOmitted {
			assignment.isOmitted[index] = isOmitted || supplied.hasOmittedValue(index)
		}
		assignment.readsVolatileDefault = i.layout.CanPartitionKeyVary(assignment.isOmitted)
	}
	for _, partition := range partitions {
		if !i.options.IsUnordered {
			assignment.orderedSum += hashOrderedRows(partition, i.result.RowCount, rowCount)
		} else if assignment.readsVolatileDefault { // Every batch omits the same columns.
			i.hashUnorderedRows(partition, supplied.vectors, rowCount)
		}
	}
}

func (i *Insert) detectCorrectedDefault(block *column.Block, supplied suppliedColumns) error {
	if i.assignment.readsCorrectedDefault {
		return nil
	}
	return i.runWithResources(func(resources *expr.Resources) {
		i.assignment.readsCorrectedDefault = i.layout.HasCorrectedKeyDefault(block, supplied.vectors, supplied.missing, resources)
	})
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
func (i *Insert) hashUnorderedRows(partition layout.Partition, supplied []column.Vector, rowCount int) {
	if partition.Rows != nil {
		rowCount, supplied = len(partition.Rows), column.MapSlice(supplied, func(vector column.Vector) column.Vector {
			if vector == nil {
				return nil
			}
			return vector.Gather(partition.Rows)
		})
	}
	if i.assignment.unordered == nil {
		i.assignment.unordered = map[string]*unorderedHasher{}
	}
	hashers := i.assignment.unordered
	if hashers[partition.ID] == nil {
		hashers[partition.ID] = &unorderedHasher{}
	}
	hashers[partition.ID].addRows(i.table.Columns, supplied, rowCount)
}

// computeAssignmentHash returns 0 if all attempts with the insert's set of partitions have the same rows in each.
func (i *Insert) computeAssignmentHash() uint32 {
	canValuesVary := i.options.Token == "" && i.options.FallbackToken != "" && i.input.hasVolatileValue // Only the text identifies them.
	if len(i.partitions) < 2 || !i.assignment.readsVolatileDefault && !i.assignment.readsCorrectedDefault && !canValuesVary {
		return 0
	}
	sum := i.assignment.orderedSum // With readsCorrectedDefault alone, any nonzero result tells the releases apart.
	for id, hasher := range i.assignment.unordered {
		rowHash := hasher.sum()
		sum += xxh3.Hash(append(rowHash[:], id...))
	}
	return max(uint32(sum), 1)
}
