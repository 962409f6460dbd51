package scan

import (
	"cmp"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The range of a tiny file covers nearly all keys, so a lookup opens each one for a few rows or none. A repeated lookup in
// the same tiny files merges their columns in memory: see part.LookupCopy.
// journal/fragments.md has the measurements.

const (
	// A copy has at least minimumCopiedFiles files of up to maximumCopiedFileRows each.
	minimumCopiedFiles    = 16
	maximumCopiedFileRows = part.MaximumGranuleRows / 2
	// maximumCopyRows and maximumCopyBytes bound the time and the memory of a build.
	maximumCopyRows  = 1 << 18
	maximumCopyBytes = 16 << 20
	// A copy is built after one lookup of its files, and one more for each rowsPerLookup that they have on average. That is about half
	// the cost of the build.
	rowsPerLookup = 512
	// maximumBuildCount bounds the delay of one scan.
	maximumBuildCount = 16
)

// copyBuildSlots bounds the builds of the process. Their memory counts against no query, so it fails none.
var copyBuildSlots = make(chan struct{}, 4)

// addTasksWithCopies adds selected, the tasks for some files of the task whole, with a copy in place of its files. That changes the order of the rows.
func (w *worker) addTasksWithCopies(whole task, selected []task) {
	if w.keyIntervals == nil || len(selected) < minimumCopiedFiles {
		w.subtasks = append(w.subtasks, selected...)
		return
	}
	// The groups depend only on the partition, so all lookups share them, and an insert changes only the last.
	for files := whole.partition.Files; len(selected) > 0; {
		group, groupTasks, rowCount := w.copiedFiles[:0], selected[:0], uint64(0)
		for ; len(files) > 0 && rowCount < maximumCopyRows; files = files[1:] {
			isTiny := files[0].RowCount() <= maximumCopiedFileRows
			if isTiny {
				group, rowCount = append(group, files[0]), rowCount+files[0].RowCount()
			}
			if len(selected) == 0 || selected[0].file != files[0] {
				continue
			}
			if isTiny {
				groupTasks = append(groupTasks, selected[0])
			} else {
				w.subtasks = append(w.subtasks, selected[0])
			}
			selected = selected[1:]
		}
		// The copy also has the rows of the files that their ranges have excluded, so it needs the conditions of the partition.
		if file := w.findCopy(group, rowCount, groupTasks); file != nil {
			groupTasks = []task{{file: file, isCopy: true, undecided: whole.undecided, label: groupTasks[0].label}}
		}
		w.subtasks, w.copiedFiles = append(w.subtasks, groupTasks...), group
	}
}

// findCopy counts a lookup in selected, which are tasks for some of files. Those have rowCount rows.
// It returns their copy, or nil.
func (w *worker) findCopy(files []*part.File, rowCount uint64, selected []task) *part.File {
	if len(files) < minimumCopiedFiles || len(selected) < 2 {
		return nil
	}
	columns := slices.SortedFunc(slices.Values(w.Columns), func(a, b plan.SourceColumn) int { return cmp.Compare(a.ID, b.ID) })
	columns = slices.CompactFunc(columns, func(a, b plan.SourceColumn) bool { return a.ID == b.ID })
	ids := column.MapSlice(columns, func(c plan.SourceColumn) schema.ColumnID { return c.ID })
	entry := part.FindLookupCopy(w.Snapshot.Table, files, ids)
	// A unit with a label will come from the cache of states.
	if entry.GetFile() != nil || selected[0].label != 0 || entry.ReadCount.Add(int64(len(selected))) <= int64(len(files))+int64(rowCount/rowsPerLookup) ||
		w.buildCount.Load() >= maximumBuildCount {
		return entry.GetFile()
	}
	select {
	case copyBuildSlots <- struct{}{}:
		defer func() { <-copyBuildSlots }()
	default:
		return nil
	}
	if entry.ReadCount.Swap(math.MinInt64) < 0 { // Another scan has begun the build.
		return entry.GetFile()
	}
	w.buildCount.Add(1)
	// After an error the scan reads the files, and fails only if it needs the rows that have caused it. The build is not repeated.
	if rows, err := w.readAllRows(files, columns); err == nil && rows.RowCount > 0 {
		_ = entry.Build(ids, rows)
	} else if w.ctx.Err() != nil {
		entry.ReadCount.Store(0)
	}
	return entry.GetFile()
}

// readAllRows fails if the result would exceed maximumCopyBytes.
func (w *worker) readAllRows(files []*part.File, columns []plan.SourceColumn) (*column.Block, error) {
	snapshot := *w.Snapshot
	snapshot.Partitions, snapshot.KeyBounds, snapshot.ReleasePartition = []*part.Partition{part.NewPartition("", files)}, nil, nil
	environment := operator.NewEnvironment(w.ctx, 1, operator.NewMemory(nil, "a copy for lookups", maximumCopyBytes), expr.Options{})
	names := column.MapSlice(columns, func(c plan.SourceColumn) string { return c.Name })
	stream, err := NewStream(environment, Request{Snapshot: &snapshot, Columns: columns, Output: names, Counters: &Counters{}})
	if err != nil {
		return nil, err
	}
	rows, reservation := column.NewBlock(stream.Fields), environment.Memory.NewReservation()
	return rows, stream.RunSerial(w.ctx, func(block *column.Block) error {
		w.Counters.Steps.Add(1)
		rows.AppendRange(block, 0, block.RowCount)
		return cmp.Or(reservation.Reserve(rows.SizeBytes()), w.waitForSlot(w.ctx))
	})
}
