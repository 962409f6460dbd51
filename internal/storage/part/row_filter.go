package part

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// RowFilter finds the deleted rows that a file or a segment still stores. It is immutable, and nil if there are none.
type RowFilter struct {
	deletes []filteredDelete
	// foundRows has the rows of the deletes whose conditions were borrowed.
	foundRows RowSet
}

type filteredDelete struct {
	RowCondition
	reportFailedRow  func(FailedRow)
	isInsertAffected []bool // For each insert of the file. Nil means all.
	mayMatch         []bool // For each segment of the file, or each granule of the segment.
}

// OpenFilter returns the filter of file. It applies the borrowed conditions to the whole file, one at a time, so that its memory does
// not depend on their count.
func (d *Deletes) OpenFilter(ctx context.Context, file *File) (*RowFilter, error) {
	if err := d.CheckFile(file); err != nil {
		return nil, err
	}
	if isApplied, err := d.IsApplied(file); isApplied || err != nil {
		return nil, err
	}
	deletes, err := d.List(ctx, file, file.appliedVersion.Load())
	segmentCount, countError := file.GetSegmentCount()
	if err = cmp.Or(err, countError); err != nil || segmentCount == 0 {
		return nil, err
	}
	var versions []uint64
	if err := file.ScanInserts(func(insert Insert) error {
		versions = append(versions, insert.TableVersion)
		return nil
	}); err != nil {
		return nil, err
	}
	all := &RowFilter{}
	for _, listed := range deletes {
		filtered := filteredDelete{RowCondition: listed.Condition, reportFailedRow: listed.ReportFailedRow}
		isAffected := column.MapSlice(versions, func(version uint64) bool { return listed.StartVersion <= version && version < listed.EndVersion })
		if slices.Contains(isAffected, false) {
			filtered.isInsertAffected = isAffected
		}
		switch {
		case filtered.isInsertAffected != nil && !slices.Contains(isAffected, true):
		case listed.Condition != nil:
			all.deletes = append(all.deletes, filtered)
		default:
			if err := listed.Borrow(ctx, func(condition RowCondition, reader *Reader) error {
				filtered.RowCondition = condition
				return all.addFoundRows(ctx, filtered, reader, file, segmentCount)
			}); err != nil {
				return nil, err
			}
		}
	}
	return all.narrow(file.GetSegmentRanges, segmentCount, func(filteredDelete) bool { return true })
}

// addFoundRows adds the rows that d removes from file to f.foundRows.
func (f *RowFilter) addFoundRows(ctx context.Context, d filteredDelete, reader *Reader, file *File, segmentCount int) error {
	single, err := (&RowFilter{deletes: []filteredDelete{d}}).narrow(file.GetSegmentRanges, segmentCount, func(filteredDelete) bool { return true })
	if err != nil {
		return err
	}
	return single.visitRows(ctx, reader, file, func() error { return nil }, func(row uint64) bool {
		f.foundRows.Add(row)
		return true
	})
}

// OpenSegment returns the filter of segment, which has the given index in the file of f.
func (f *RowFilter) OpenSegment(segment *Segment, index int) (*RowFilter, error) {
	if f == nil {
		return nil, nil
	}
	return f.narrow(segment.GetRanges, segment.GranuleCount(), func(d filteredDelete) bool { return d.mayMatch[index] })
}

// WithReport returns a copy of f, which is not nil, that passes the failed rows of all its deletes to report.
func (f *RowFilter) WithReport(report func(FailedRow)) *RowFilter {
	deletes := slices.Clone(f.deletes)
	for index := range deletes {
		deletes[index].reportFailedRow = report
	}
	return &RowFilter{deletes, f.foundRows}
}

// narrow returns the selected deletes that can match one of count row sets.
func (f *RowFilter) narrow(getRanges func(schema.ColumnID, *column.Type) (Ranges, error), count int, isSelected func(filteredDelete) bool) (*RowFilter, error) {
	var narrowed []filteredDelete
	for _, d := range f.deletes {
		if !isSelected(d) {
			continue
		}
		var ranges []Ranges
		for index, id := range d.ListColumns() {
			columnRanges, err := getRanges(id, d.ListRangeTypes()[index])
			if err != nil {
				return nil, err
			}
			ranges = append(ranges, columnRanges)
		}
		if d.mayMatch = d.SelectRanges(ranges, count); slices.Contains(d.mayMatch, true) {
			narrowed = append(narrowed, d)
		}
	}
	if narrowed == nil && f.foundRows == nil {
		return nil, nil
	}
	return &RowFilter{narrowed, f.foundRows}, nil
}

// FindRows returns the ascending indexes of the deleted rows of a granule of the segment of f. It sets the Context of reader.
func (f *RowFilter) FindRows(ctx context.Context, reader *Reader, segment *Segment, granule int) (deleted []uint32, err error) {
	if f == nil {
		return nil, nil
	}
	reader.Context = ctx
	if f.foundRows != nil {
		firstRow := segment.GetFirstRow(granule)
		deleted = f.foundRows.AppendRange(nil, firstRow, firstRow+uint64(segment.GetRowCount(granule)), 0)
	}
	var results []conditionResult
	for _, d := range f.deletes {
		if !d.mayMatch[granule] {
			continue
		}
		result := conditionResult{report: d.reportFailedRow}
		if err := d.findRows(reader, segment, granule, &result); err != nil {
			return nil, err
		}
		if result.failed != nil && result.report != nil {
			results = append(results, result)
		}
		if len(deleted) == 0 {
			deleted = result.matching
		} else if len(result.matching) > 0 {
			deleted = append(deleted, result.matching...)
			slices.Sort(deleted)
			deleted = slices.Compact(deleted)
		}
	}
	for _, result := range results {
		for _, failed := range result.failed {
			if _, isDeleted := slices.BinarySearch(deleted, failed.row); !isDeleted {
				result.report(segment.newFailedRow(granule, failed.row, failed.cause))
			}
		}
	}
	return deleted, nil
}

// conditionResult has the rows of a granule that match one condition, and those for which it fails, both in ascending order.
type conditionResult struct {
	matching []uint32
	failed   []rowError
	report   func(FailedRow)
}

type rowError struct {
	row   uint32
	cause error
}

func (d filteredDelete) findRows(reader *Reader, segment *Segment, granule int, result *conditionResult) error {
	err := reader.VisitRows(segment, granule, d.ListColumns(), func(rows *column.Block, firstReadRow int) error {
		return IsolateFailures(reader.Context, rows, func(rows *column.Block, firstRow int) error {
			selected, err := d.SelectRows(reader.Context, rows)
			if result.matching == nil && firstReadRow+firstRow == 0 {
				result.matching = selected
				return err
			}
			for _, row := range selected {
				result.matching = append(result.matching, uint32(firstReadRow+firstRow)+row)
			}
			return err
		}, func(row int, cause error) error {
			result.failed = append(result.failed, rowError{uint32(firstReadRow + row), cause})
			return nil
		})
	})
	if err != nil || len(result.matching)+len(result.failed) == 0 || d.isInsertAffected == nil {
		return err
	}
	vector, err := reader.Read(segment, granule, InsertColumnID)
	if err != nil {
		return err
	}
	insertIndexes := column.GetValues[uint32](vector)
	if index := slices.Max(insertIndexes); int(index) >= len(d.isInsertAffected) {
		return NewCorruptionError(segment.path, "a row is of insert %d, expected less than %d", index, len(d.isInsertAffected))
	}
	isSpared := func(row uint32) bool { return !d.isInsertAffected[insertIndexes[row]] }
	result.matching = slices.DeleteFunc(result.matching, isSpared)
	result.failed = slices.DeleteFunc(result.failed, func(failed rowError) bool { return isSpared(failed.row) })
	return nil
}

// VisitRows passes the columns ids of a granule to visit, with the index of the first row. It divides the granule if the defaults that
// it computes exceed their memory limit.
func (r *Reader) VisitRows(segment *Segment, granule int, ids []schema.ColumnID, visit func(rows *column.Block, firstRow int) error) error {
	rowCount := segment.GetRowCount(granule)
	for start, maximumRows := 0, rowCount; start < rowCount; {
		block := &column.Block{RowCount: min(maximumRows, rowCount-start), Vectors: make([]column.Vector, len(ids))}
		var selection []uint32
		if block.RowCount < rowCount {
			selection = granuleRows[start : start+block.RowCount]
		}
		var err error
		for index := 0; index < len(ids) && err == nil; index++ {
			block.Vectors[index], err = r.ReadRows(segment, granule, ids[index], selection)
		}
		if errcode.Is(err, errcode.MemoryLimitExceeded) && block.RowCount > 1 {
			maximumRows = block.RowCount / 2
			continue
		}
		if err == nil {
			err = visit(block, start)
		}
		if err != nil {
			return err
		}
		start += block.RowCount
	}
	return nil
}

// VisitDeletedRows calls visit with the index of each deleted row that file stores, in order, until it returns false.
// beforeGranule can stop the search with an error.
func (d *Deletes) VisitDeletedRows(ctx context.Context, reader *Reader, file *File, beforeGranule func() error, visit func(row uint64) bool) error {
	return errcode.CatchPanic("the search for deleted rows", func() error {
		filter, err := d.OpenFilter(ctx, file)
		if err != nil {
			return err
		}
		return filter.visitRows(ctx, reader, file, beforeGranule, visit)
	})
}

// visitRows is VisitDeletedRows for the filter of file.
func (f *RowFilter) visitRows(ctx context.Context, reader *Reader, file *File, beforeGranule func() error, visit func(row uint64) bool) error {
	if f == nil {
		return nil
	}
	loaded, err := file.loadFooter()
	if err != nil {
		return err
	}
	for index, entry := range loaded.segments {
		segment, err := file.loadSegment(loaded, index)
		if err != nil {
			return err
		}
		filter, err := f.OpenSegment(segment, index)
		if err != nil {
			return err
		}
		for granule, firstRow := 0, entry.firstRow; filter != nil && granule < segment.GranuleCount(); granule++ {
			if err := cmp.Or(ctx.Err(), beforeGranule()); err != nil {
				return err
			}
			rows, err := filter.FindRows(ctx, reader, segment, granule)
			if err != nil || slices.ContainsFunc(rows, func(row uint32) bool { return !visit(firstRow + uint64(row)) }) {
				return err
			}
			firstRow += uint64(segment.GetRowCount(granule))
		}
	}
	return nil
}
