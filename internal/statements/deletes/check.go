package deletes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// Check has the expressions that a statement is about to store. It evaluates them as the deletes of a file, so with the code, the
// limits and the rows that will apply them. A query would see other rows, have more memory, and skip more operands.
type Check struct {
	// Condition, if not nil, is the file of a DELETE that reads ConditionColumnIDs, in one partition unless PartitionID is empty.
	Condition          []byte
	ConditionColumnIDs []schema.ColumnID
	PartitionID        string
	// AddedColumnIDs are the columns whose defaults are computed.
	AddedColumnIDs []schema.ColumnID
	HasNewTTL      bool
}

// checkedUnixTime is later than any TTL, so that no range analysis skips a row.
const checkedUnixTime = 1 << 40

// PlanAlterCheck returns the check of an ALTER that turns table into altered, and whether it has an expression that can fail.
func PlanAlterCheck(table, altered *schema.Table, hasNewTTL bool) (check Check, isNeeded bool) {
	compiled, err := layout.Compile(altered)
	if err != nil { // The catalog refuses the statement.
		return check, false
	}
	for _, c := range altered.Columns {
		if table.FindColumnByID(c.ID) == nil && compiled.CanDefaultFail(c.ID) {
			check.AddedColumnIDs = append(check.AddedColumnIDs, c.ID)
		}
	}
	check.HasNewTTL = hasNewTTL && compiled.HasTTL() && compiled.CanTTLFail()
	return check, check.HasNewTTL || check.AddedColumnIDs != nil
}

// rowFailure ends a check at its first failing row.
type rowFailure struct{ error }

// FindFailure returns the error of a row of snapshot for which an expression fails, or nil. It skips the rows that a delete hides.
// table is the definition after the statement. reportProgress is called concurrently, for each file and each evaluated granule.
func (c Check) FindFailure(ctx context.Context, snapshot *part.Snapshot, table *schema.Table, reportProgress func()) (failure, err error) {
	// As a scan, a long check takes no cores from the merges of fresh parts.
	checker := fileChecker{Check: c, snapshot: snapshot, table: table, task: scheduler.Default.NewTask(scheduler.WriteQuery, time.Time{}), reportProgress: reportProgress}
	if err := checker.compile(); err != nil {
		return nil, err
	}
	segments, ctx := errgroup.WithContext(ctx)
	segments.SetLimit(cores.Count())
	for _, partition := range snapshot.Partitions {
		for index, file := range partition.Files {
			if err == nil && manifest.CoversPartition(c.PartitionID, partition.ID) {
				err = cmp.Or(ctx.Err(), errcode.CatchPanic(checkName, func() error {
					return checker.startSegments(ctx, segments, &checkedFile{File: file, partitionID: partition.ID, isDetached: index < partition.DetachedCount})
				}))
			}
		}
	}
	err = cmp.Or(segments.Wait(), err)
	if found, isFound := errors.AsType[rowFailure](err); isFound {
		return found.error, nil
	}
	return nil, err
}

const checkName = "the check of the stored rows"

// fileChecker is a compiled Check.
type fileChecker struct {
	Check
	snapshot       *part.Snapshot
	table          *schema.Table
	task           *scheduler.Task
	reportProgress func()
	// storedDefaults belong to the table of snapshot, and defaults to table.
	storedDefaults, defaults schema.Defaults
	// conditions apply to all rows, and expiry to the attached ones.
	conditions []part.RowCondition
	expiry     part.RowCondition
}

func (c *fileChecker) compile() (err error) {
	if c.storedDefaults, err = layout.Get(c.snapshot.Table); err != nil {
		return err
	}
	if c.defaults, err = layout.Compile(c.table); err != nil {
		return err
	}
	if c.Condition != nil {
		condition, err := CompileCondition(c.table, c.ConditionColumnIDs, c.Condition)
		if err != nil {
			return err
		}
		c.conditions = append(c.conditions, condition)
	}
	for _, id := range c.AddedColumnIDs {
		c.conditions = append(c.conditions, columnRead{id, c.table.FindColumnByID(id).Type})
	}
	if c.HasNewTTL {
		c.expiry, err = compileExpiry(c.table, schema.Delete{
			Version: math.MaxUint64, UnixTime: checkedUnixTime, Expiry: &schema.Expiry{TTL: c.table.TTL, FunctionVersion: c.table.TTLFunctionVersion},
		})
	}
	return err
}

// checkedFile is what the segments of a file share.
type checkedFile struct {
	*part.File
	partitionID string
	isDetached  bool
	// openHiddenRows returns the filter of the table's deletes. Only a failing row needs it.
	openHiddenRows func() (*part.RowFilter, error)
}

// startSegments adds the check of each segment of file to segments.
func (c *fileChecker) startSegments(ctx context.Context, segments *errgroup.Group, file *checkedFile) error {
	defer c.reportProgress()
	conditions := c.conditions
	if c.expiry != nil && !file.isDetached {
		conditions = append(slices.Clip(conditions), c.expiry)
	}
	file.openHiddenRows = sync.OnceValues(func() (*part.RowFilter, error) { return c.snapshot.Deletes.OpenFilter(ctx, file.File) })
	checked := &part.Deletes{Version: math.MaxUint64, List: func(context.Context, *part.File, uint64) ([]part.Delete, error) {
		return column.MapSlice(conditions, func(condition part.RowCondition) part.Delete {
			return part.Delete{EndVersion: math.MaxUint64, Condition: condition}
		}), nil
	}}
	filter, err := checked.OpenFilter(ctx, file.File)
	if err = cmp.Or(c.snapshot.Deletes.CheckFile(file.File), err); err != nil || filter == nil {
		return err
	}
	segmentCount, err := file.GetSegmentCount()
	for index := 0; index < segmentCount && ctx.Err() == nil; index++ {
		segments.Go(func() error {
			return errcode.CatchPanic(checkName, func() error { return c.checkSegment(ctx, file, filter, index) })
		})
	}
	return cmp.Or(err, ctx.Err())
}

// checkSegment returns a rowFailure for a failing row of the segment of file at index.
func (c *fileChecker) checkSegment(ctx context.Context, file *checkedFile, fileFilter *part.RowFilter, index int) error {
	segment, err := file.LoadSegment(index)
	if err != nil {
		return err
	}
	if c.isSegmentSafe(segment) {
		c.reportProgress()
		return nil
	}
	filter, err := fileFilter.OpenSegment(segment, index)
	if err != nil || filter == nil {
		return err
	}
	var failedRows []part.FailedRow // Of one granule.
	report := func(row part.FailedRow) {
		if row.ColumnID == 0 || slices.Contains(c.AddedColumnIDs, row.ColumnID) {
			failedRows = append(failedRows, row)
		}
	}
	reader, worker := part.NewReader(c.table, c.defaults), c.task.NewWorker()
	defer worker.Release()
	reader.ReportFailedDefault, filter = report, filter.WithReport(report)
	for granule := range segment.GranuleCount() {
		if err := cmp.Or(ctx.Err(), worker.Acquire(ctx)); err != nil {
			return err
		}
		failedRows = nil
		if _, err := filter.FindRows(ctx, reader, segment, granule); err != nil {
			return err
		}
		if c.reportProgress(); failedRows == nil {
			continue
		}
		worker.Release() // The conditions of the deletes can have to be fetched.
		hiddenRows, err := c.findHiddenRows(ctx, file, segment, index, granule)
		if err != nil {
			return err
		}
		for _, row := range failedRows {
			if _, isHidden := slices.BinarySearch(hiddenRows, uint32(row.Index-segment.GetFirstRow(granule))); !isHidden {
				return rowFailure{fmt.Errorf("%s of partition ID %s: %w", c.describeRow(file.isDetached), manifest.TrimCopyPrefix(file.partitionID), row.Cause)}
			}
		}
	}
	return nil
}

// findHiddenRows returns the ascending indexes of the rows of a granule that the table's deletes hide. segment has index in file.
func (c *fileChecker) findHiddenRows(ctx context.Context, file *checkedFile, segment *part.Segment, index, granule int) ([]uint32, error) {
	filter, err := file.openHiddenRows()
	if err == nil {
		filter, err = filter.OpenSegment(segment, index)
	}
	if err != nil {
		return nil, err
	}
	return filter.FindRows(ctx, part.NewReader(c.snapshot.Table, c.storedDefaults), segment, granule)
}

func (c *fileChecker) describeRow(isDetached bool) string {
	switch {
	case isDetached:
		return "a detached row"
	case c.table.IsCollapsing():
		return "a row, as it is stored before the engine combines it with others,"
	}
	return "a row"
}

// columnRead is a condition that reads one column and matches no row.
type columnRead struct {
	id         schema.ColumnID
	columnType *column.Type
}

func (c columnRead) ListColumns() []schema.ColumnID { return []schema.ColumnID{c.id} }

func (c columnRead) ListRangeTypes() []*column.Type { return []*column.Type{c.columnType} }

func (columnRead) SelectRanges(_ []part.Ranges, count int) []bool {
	return slices.Repeat([]bool{true}, count)
}

func (columnRead) SelectRows(context.Context, *column.Block) ([]uint32, error) { return nil, nil }
