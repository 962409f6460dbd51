package part

import (
	"cmp"
	"context"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// RowCondition is the compiled condition of a delete. It is safe for concurrent use.
type RowCondition interface {
	ListColumns() []schema.ColumnID
	// ListRangeTypes returns the type in which SelectRanges takes each of ListColumns.
	ListRangeTypes() []*column.Type
	// SelectRanges returns, for each of count row sets, whether a row can match. ranges is parallel to ListColumns.
	SelectRanges(ranges []Ranges, count int) []bool
	// SelectRows returns the ascending indexes of the matching rows. The vectors of rows are parallel to ListColumns.
	SelectRows(rows *column.Block) ([]uint32, error)
}

// Delete removes the rows that match Condition from the inserts whose TableVersion is in [StartVersion, EndVersion).
type Delete struct {
	StartVersion, EndVersion uint64
	Condition                RowCondition
}

// Deletes gives the readers of a table the deletes that a file lacks. A nil *Deletes belongs to a table that never had one.
type Deletes struct {
	// Version is the table version of the last delete.
	Version uint64
	// List returns the deletes after appliedVersion that affect file.
	List func(ctx context.Context, file *File, appliedVersion uint64) ([]Delete, error)
	// CheckVersion, if not nil, fails for the version of a delete that the table does not have.
	CheckVersion func(deleteVersion uint64) error
}

// CheckFile fails if file lacks rows because of a delete that the table does not have.
func (d *Deletes) CheckFile(file *File) error {
	if d == nil || d.CheckVersion == nil {
		return nil
	}
	version := file.localDeleteVersion.Load()
	if version == nil {
		summary, err := file.Summary()
		if err != nil {
			return err
		}
		version = new(summary.LocalDeleteVersion)
		file.localDeleteVersion.Store(version)
	}
	if *version == 0 {
		return nil
	}
	return d.CheckVersion(*version)
}

// SetDeleteVersion gives the file the version from its name. It must precede any other use.
func (f *File) SetDeleteVersion(version uint64) { f.appliedVersion.Store(version) }

// GetAppliedVersion returns a table version up to which the file lacks the rows of all deletes. It stops at a result of at least
// sufficientVersion. The file proves that by its name, by the version of the merge that wrote it, or by the age of its inserts.
func (f *File) GetAppliedVersion(sufficientVersion uint64) (uint64, error) {
	version := f.appliedVersion.Load()
	if version >= sufficientVersion || f.isAppliedVersionExact.Load() {
		return f.appliedVersion.Load(), nil
	}
	summary, err := f.Summary()
	if err != nil {
		return 0, err
	}
	f.appliedVersion.CompareAndSwap(version, max(version, summary.TableVersion))
	if version = max(version, summary.TableVersion); version >= sufficientVersion {
		return version, nil
	}
	oldestVersion := uint64(math.MaxUint64)
	if err := f.ScanInserts(func(insert Insert) error {
		oldestVersion = min(oldestVersion, insert.TableVersion)
		return nil
	}); err != nil {
		return 0, err
	}
	f.appliedVersion.Store(max(version, oldestVersion))
	f.isAppliedVersionExact.Store(true)
	return max(version, oldestVersion), nil
}

// IsApplied reports whether file lacks the rows of all deletes.
func (d *Deletes) IsApplied(file *File) (bool, error) {
	if d == nil {
		return true, nil
	}
	version, err := file.GetAppliedVersion(d.Version)
	return version >= d.Version, err
}

// CountStoredRows returns the rows of file. It reads the footer only if some can have been deleted.
func (d *Deletes) CountStoredRows(file *File) (uint64, error) {
	if d == nil {
		return file.RowCount(), nil
	}
	summary, err := file.Summary()
	return summary.GetStoredRowCount(), err
}

// RowFilter finds the deleted rows that a file or a segment still stores. It is immutable, and nil if there are none.
type RowFilter struct {
	deletes []filteredDelete
}

type filteredDelete struct {
	RowCondition
	isInsertAffected []bool // For each insert of the file. Nil means all.
	mayMatch         []bool // For each segment of the file, or each granule of the segment.
}

// OpenFilter returns the filter of file.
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
	all := &RowFilter{}
	for _, listed := range deletes {
		all.deletes = append(all.deletes, filteredDelete{RowCondition: listed.Condition})
	}
	var versions []uint64
	if err := file.ScanInserts(func(insert Insert) error {
		versions = append(versions, insert.TableVersion)
		return nil
	}); err != nil {
		return nil, err
	}
	for index, listed := range deletes {
		isAffected := column.MapSlice(versions, func(version uint64) bool { return listed.StartVersion <= version && version < listed.EndVersion })
		if slices.Contains(isAffected, false) {
			all.deletes[index].isInsertAffected = isAffected
		}
	}
	return all.narrow(file.GetSegmentRanges, segmentCount, func(d filteredDelete) bool {
		return d.isInsertAffected == nil || slices.Contains(d.isInsertAffected, true)
	})
}

// OpenSegment returns the filter of segment, which has the given index in the file of f.
func (f *RowFilter) OpenSegment(segment *Segment, index int) (*RowFilter, error) {
	if f == nil {
		return nil, nil
	}
	return f.narrow(segment.GetRanges, segment.GranuleCount(), func(d filteredDelete) bool { return d.mayMatch[index] })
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
	if narrowed == nil {
		return nil, nil
	}
	return &RowFilter{narrowed}, nil
}

// FindRows returns the ascending indexes of the deleted rows of a granule of the segment of f.
func (f *RowFilter) FindRows(reader *Reader, segment *Segment, granule int) (deleted []uint32, err error) {
	if f == nil {
		return nil, nil
	}
	for _, d := range f.deletes {
		if !d.mayMatch[granule] {
			continue
		}
		rows, err := d.findRows(reader, segment, granule)
		if err != nil {
			return nil, err
		}
		if len(deleted) == 0 {
			deleted = rows
		} else if len(rows) > 0 {
			deleted = append(deleted, rows...)
			slices.Sort(deleted)
			deleted = slices.Compact(deleted)
		}
	}
	return deleted, nil
}

func (d filteredDelete) findRows(reader *Reader, segment *Segment, granule int) ([]uint32, error) {
	block := &column.Block{RowCount: segment.GetRowCount(granule)}
	for _, id := range d.ListColumns() {
		values, err := reader.Read(segment, granule, id)
		if err != nil {
			return nil, err
		}
		block.Vectors = append(block.Vectors, values)
	}
	rows, err := d.SelectRows(block)
	if err != nil || len(rows) == 0 || d.isInsertAffected == nil {
		return rows, err
	}
	vector, err := reader.Read(segment, granule, InsertColumnID)
	if err != nil {
		return nil, err
	}
	insertIndexes := column.GetValues[uint32](vector)
	if index := slices.Max(insertIndexes); int(index) >= len(d.isInsertAffected) {
		return nil, NewCorruptionError(segment.path, "a row is of insert %d, expected less than %d", index, len(d.isInsertAffected))
	}
	return slices.DeleteFunc(rows, func(row uint32) bool { return !d.isInsertAffected[insertIndexes[row]] }), nil
}

// VisitDeletedRows calls visit with the index of each deleted row that file stores, in order, until it returns false.
// beforeGranule can stop the search with an error.
func (d *Deletes) VisitDeletedRows(ctx context.Context, reader *Reader, file *File, beforeGranule func() error, visit func(row uint64) bool) error {
	fileFilter, err := d.OpenFilter(ctx, file)
	if fileFilter == nil {
		return err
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
		filter, err := fileFilter.OpenSegment(segment, index)
		if err != nil {
			return err
		}
		for granule, firstRow := 0, entry.firstRow; filter != nil && granule < segment.GranuleCount(); granule++ {
			if err := cmp.Or(ctx.Err(), beforeGranule()); err != nil {
				return err
			}
			rows, err := filter.FindRows(reader, segment, granule)
			if err != nil || slices.ContainsFunc(rows, func(row uint32) bool { return !visit(firstRow + uint64(row)) }) {
				return err
			}
			firstRow += uint64(segment.GetRowCount(granule))
		}
	}
	return nil
}
