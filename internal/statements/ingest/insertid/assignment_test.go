package insertid

import (
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/sql/layout"
)

func TestAssignmentHashDependsOnRowsAndNotOnBatches(t *testing.T) {
	const rowCount = 10
	// Bit n of assignment is the partition of row n.
	hashAssignment := func(assignment, batchRowCount int) (sum uint64) {
		for firstRow := 0; firstRow < rowCount; firstRow += batchRowCount {
			var rowsByPartition [2][]uint32
			count := min(batchRowCount, rowCount-firstRow)
			for row := range count {
				index := assignment >> (firstRow + row) & 1
				rowsByPartition[index] = append(rowsByPartition[index], uint32(row))
			}
			for index, rows := range rowsByPartition {
				switch len(rows) {
				case 0:
					continue
				case count:
					rows = nil
				}
				sum += hashOrderedRows(layout.Partition{ID: strconv.Itoa(index), Rows: rows}, uint64(firstRow), count)
			}
		}
		return sum
	}
	assignmentsByHash := map[uint32]int{}
	for assignment := range 1 << rowCount {
		expected := hashAssignment(assignment, rowCount)
		if other, isTaken := assignmentsByHash[uint32(expected)]; isTaken {
			t.Fatalf("assignments %b and %b have the same hash", assignment, other)
		}
		assignmentsByHash[uint32(expected)] = assignment
		for batchRowCount := 1; batchRowCount < rowCount; batchRowCount++ {
			if actual := hashAssignment(assignment, batchRowCount); actual != expected {
				t.Fatalf("assignment %b in batches of %d rows: hash %x, expected %x", assignment, batchRowCount, actual, expected)
			}
		}
	}
}
