package part

import (
	"context"
	"math"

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
	// It fails if the condition does for one row.
	SelectRows(ctx context.Context, rows *column.Block) ([]uint32, error)
}

// Delete removes the rows that match Condition from the inserts whose TableVersion is in [StartVersion, EndVersion).
type Delete struct {
	StartVersion, EndVersion uint64
	// Condition is nil if the node has no memory to keep it. Borrow then provides it during one call of use, with a reader of the table.
	Condition RowCondition
	Borrow    func(ctx context.Context, use func(RowCondition, *Reader) error) error
	// ReportFailedRow, if not nil, gets each row that the file keeps because the condition fails for it. It is safe for concurrent use.
	ReportFailedRow func(FailedRow)
}

// Deletes gives the readers of a table the deletes that a file lacks. A nil *Deletes belongs to a table that never had one.
type Deletes struct {
	// Version is the applied version that a file needs for the last delete.
	Version uint64
	// RecordedVersion, if not 0, replaces Version as the Summary.LocalDeleteVersion of a file from which a merge removes rows.
	RecordedVersion uint64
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
