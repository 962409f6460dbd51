package deletes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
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
// table is the definition after the statement.
func (c Check) FindFailure(ctx context.Context, snapshot *part.Snapshot, table *schema.Table) (failure, err error) {
	checker := fileChecker{Check: c, snapshot: snapshot, table: table, task: scheduler.Default.NewTask(scheduler.Merge, time.Now())}
	if err := checker.compile(); err != nil {
		return nil, err
	}
	files, ctx := errgroup.WithContext(ctx)
	files.SetLimit(cores.Count())
	for _, partition := range snapshot.Partitions {
		for index, file := range partition.Files {
			if manifest.CoversPartition(c.PartitionID, partition.ID) {
				files.Go(func() error { return checker.checkFile(ctx, file, partition.ID, index < partition.DetachedCount) })
			}
		}
	}
	err = files.Wait()
	if found, isFound := errors.AsType[rowFailure](err); isFound {
		return found.error, nil
	}
	return nil, err
}

// fileChecker is a compiled Check.
type fileChecker struct {
	Check
	snapshot *part.Snapshot
	table    *schema.Table
	task     *scheduler.Task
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

// checkFile returns a rowFailure for the first failing row of file.
func (c *fileChecker) checkFile(ctx context.Context, file *part.File, partitionID string, isDetached bool) error {
	worker := c.task.NewWorker()
	defer worker.Release()
	var failure error
	beforeGranule := func() error { return cmp.Or(failure, worker.Acquire(ctx)) }
	var hiddenRows part.RowSet
	if err := c.snapshot.Deletes.VisitDeletedRows(ctx, part.NewReader(c.snapshot.Table, c.storedDefaults), file, beforeGranule, func(row uint64) bool {
		hiddenRows.Add(row)
		return true
	}); err != nil {
		return err
	}
	report := func(row part.FailedRow) {
		if failure == nil && !hiddenRows.Has(row.Index) && (row.ColumnID == 0 || slices.Contains(c.AddedColumnIDs, row.ColumnID)) {
			failure = rowFailure{fmt.Errorf("%s of partition ID %s: %w", c.describeRow(isDetached), manifest.TrimCopyPrefix(partitionID), row.Cause)}
		}
	}
	conditions := c.conditions
	if c.expiry != nil && !isDetached {
		conditions = append(slices.Clip(conditions), c.expiry)
	}
	reader := part.NewReader(c.table, c.defaults)
	reader.ReportFailedDefault = report
	checked := &part.Deletes{Version: math.MaxUint64, List: func(context.Context, *part.File, uint64) ([]part.Delete, error) {
		return column.MapSlice(conditions, func(condition part.RowCondition) part.Delete {
			return part.Delete{EndVersion: math.MaxUint64, Condition: condition, ReportFailedRow: report}
		}), nil
	}}
	err := checked.VisitDeletedRows(ctx, reader, file, beforeGranule, func(uint64) bool { return true })
	return cmp.Or(failure, err)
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
