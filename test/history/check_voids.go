package history

import (
	"slices"
	"strings"
	"time"
)

// This file has the exception for --void-missing in the tables whose reads cover all shards: it gives up exactly the rows that it counts.

// rowLoss describes rows of one batch that a read lacks.
type rowLoss struct {
	attempts []Operation // Those that can have written the rows.
	rowCount int         // A lower bound.
	// partition is nil if the checker does not know it.
	partition *uint32
}

// voidReport is what the commands of one disaster, and so of one shard, have given up in some tables.
type voidReport struct {
	fault      DataLossFault
	rowCount   int
	partitions []uint32
}

// listVoids returns a report for each disaster whose commands can have given up rows of tableNames before end.
func listVoids(history *History, end time.Duration, tableNames ...string) (voids []voidReport) {
	for _, fault := range history.DataLossFaults {
		void := voidReport{fault: fault}
		for _, restore := range fault.Restores {
			if _, name, _ := strings.Cut(restore.Table, "."); slices.Contains(tableNames, name) {
				void.rowCount, void.partitions = void.rowCount+int(restore.Actual.VoidedRowCount), append(void.partitions, restore.Actual.VoidedPartitions...)
			}
		}
		if fault.CommandTime < end && void.rowCount > 0 {
			voids = append(voids, void)
		}
	}
	return voids
}

// canInclude reports whether v has named the partition of loss, and one of its attempts was at risk in that disaster. It can also
// have been at risk in one that was still in progress, whose salvage then wrote it again.
func (v voidReport) canInclude(history *History, loss rowLoss) bool {
	return (loss.partition == nil || slices.Contains(v.partitions, *loss.partition)) && slices.ContainsFunc(history.DataLossFaults, func(fault DataLossFault) bool {
		return fault.Start <= v.fault.Start && v.fault.Start < fault.End && slices.ContainsFunc(loss.attempts, fault.isAtRisk)
	})
}

// areVoided reports whether the voids of tableNames before end explain losses. The count of one disaster does not pay for rows that it cannot include.
func areVoided(history *History, losses []rowLoss, end time.Duration, tableNames ...string) bool {
	voids := listVoids(history, end, tableNames...)
	matching := voidMatching{voids: voids, assignedRows: make([][][]int, len(voids))}
	for _, loss := range losses {
		var candidates []int
		for index, void := range voids {
			if void.canInclude(history, loss) {
				candidates = append(candidates, index)
			}
		}
		for range loss.rowCount {
			if !matching.assignRow(candidates, make([]bool, len(voids))) {
				return false
			}
		}
	}
	return true
}

// voidMatching is a bipartite matching of lost rows with voids. A row is represented by the indexes of the voids that can include it.
type voidMatching struct {
	voids        []voidReport
	assignedRows [][][]int // For each void, at most its rowCount.
}

// assignRow searches for an augmenting path: it assigns a row to one of candidates, and moves earlier rows to their other candidates if necessary.
func (m *voidMatching) assignRow(candidates []int, isVisited []bool) bool {
	for _, index := range candidates {
		if isVisited[index] {
			continue
		}
		isVisited[index] = true
		rows := m.assignedRows[index]
		if len(rows) < m.voids[index].rowCount {
			m.assignedRows[index] = append(rows, candidates)
			return true
		}
		if moved := slices.IndexFunc(rows, func(row []int) bool { return m.assignRow(row, isVisited) }); moved >= 0 {
			rows[moved] = candidates
			return true
		}
	}
	return false
}
