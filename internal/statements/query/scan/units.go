package scan

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// minimumUnitRows is the size from which a scan costs several times as much as the reuse of its result.
	minimumUnitRows = 1 << 16
	// maximumWindowSeconds bounds the length of Unit.Window.
	maximumWindowSeconds = 4000
)

// Unit is one large file, or the small files of a partition. Two scans of one table definition select the same rows of it if they have
// the same Conditions, although their filters can differ in conditions that hold for all of its rows, as a moving time range does.
type Unit struct {
	PartitionID string
	Files       []*part.File
	Conditions  string
	// Window, if not nil, has the values of the handler's time column that the filter selects in addition to Conditions. It is
	// set for a large file that a short time range divides.
	Window *cast.Limits
}

// UnitHandler lets the caller of a scan reuse what it has computed from units, and tell their rows apart.
type UnitHandler interface {
	// GetTimeColumn returns the name of a DateTime column of the output, or "".
	GetTimeColumn() string
	// OpenUnit returns whether the scan skips unit, and otherwise a label for its rows. Other rows have the label 0. It is called concurrently.
	OpenUnit(unit Unit) (label int, isSkipped bool)
	// BindLabel is called before each call of newConsumer, and not concurrently. Whenever that consumer gets a block, *label is its label.
	BindLabel(label *int)
}

// addFileTasks adds a task for each of the selected files, unless Request.Units skips it.
func (w *worker) addFileTasks(whole task, selected []selectedRange) {
	partition, small := whole.partition.Partition, w.smallTasks[:0]
	for _, r := range selected {
		switch next := (task{file: partition.Files[r.index], undecided: r.undecided}); {
		case w.Units == nil:
			w.subtasks = append(w.subtasks, next)
		case next.file.RowCount() >= minimumUnitRows:
			window, windowConditions := w.findWindow(partition, r)
			w.subtasks = append(w.subtasks, w.openUnit(partition.ID, []task{next}, window, windowConditions)...)
		default:
			small = append(small, next)
		}
	}
	if w.smallTasks = small; len(small) > 0 {
		w.addTasksWithCopies(whole, w.openUnit(partition.ID, small, nil, 0))
	}
}

// findWindow returns the Unit.Window of a file, and the conditions that it replaces.
func (w *worker) findWindow(partition *part.Partition, file selectedRange) (window *cast.Limits, conditions conditionSet) {
	columnIndex := w.findColumn(w.Units.GetTimeColumn())
	for index, c := range w.conditions {
		if file.undecided&(1<<index) != 0 && c.interval != nil && c.inputs[0] == columnIndex {
			window, conditions = window.Intersect(c.interval), conditions|1<<index
		}
	}
	if window == nil {
		return nil, 0
	}
	if ranges := partition.GetFileRanges(w.Columns[columnIndex].ID, w.Columns[columnIndex].Type); ranges.Flags[file.index] == part.HasValue|part.HasBounds {
		window = window.Intersect(&cast.Limits{Minimum: cast.GetInteger(ranges.Minimum, file.index), Maximum: cast.GetInteger(ranges.Maximum, file.index)})
	}
	if !cast.NewLimits(0, maximumWindowSeconds).Contains(window.Maximum.Sub(window.Minimum)) {
		return nil, 0
	}
	return window, conditions
}

// openUnit returns tasks with their label, or nil if Request.Units skips them.
func (w *worker) openUnit(partitionID string, tasks []task, window *cast.Limits, windowConditions conditionSet) []task {
	unit, undecided, rowCount := Unit{PartitionID: partitionID, Files: make([]*part.File, len(tasks)), Window: window}, conditionSet(0), uint64(0)
	for index, t := range tasks {
		unit.Files[index], undecided, rowCount = t.file, undecided|t.undecided, rowCount+t.file.RowCount()
	}
	label, isRepeatable := 0, rowCount >= minimumUnitRows
	for index := 0; index < len(w.conditions) && isRepeatable; index++ {
		if undecided&^windowConditions&(1<<index) != 0 {
			description := w.conditions[index].describe()
			unit.Conditions, isRepeatable = unit.Conditions+description, description != ""
		}
	}
	if isRepeatable {
		var isSkipped bool
		if label, isSkipped = w.Units.OpenUnit(unit); isSkipped {
			return nil
		}
	}
	for index := range tasks {
		tasks[index].label = label
	}
	return tasks
}

// describeCondition returns a text that determines for which values of Request.Columns c is true, or "" if more than its expression does.
func (s *scanner) describeCondition(c *condition) string {
	if c.interval != nil {
		return fmt.Sprintf("interval %d %v;", c.inputs[0], *c.interval)
	}
	program, _ := c.getProgram() // newCondition has compiled it.
	isRepeatable := program.IsDeterministic()
	sql.Walk(c.expression, func(e sql.Expression) bool {
		if _, isIdentifier := e.(*sql.Identifier); isIdentifier && s.findIdentifier(e) < 0 {
			isRepeatable = false // It can be a parameter or the result of a subquery.
		}
		return isRepeatable
	})
	if !isRepeatable {
		return ""
	}
	return fmt.Sprintf("%q;", sql.FormatExpression(c.expression))
}
