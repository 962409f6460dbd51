package scan

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// minimumUnitRows is the size from which a scan costs several times as much as the reuse of its result.
const minimumUnitRows = 1 << 16

// Unit is one large file, or the small files of a partition. Two scans of one table definition select the same rows of it if they have
// the same Conditions, although their filters can differ in conditions that hold for all of its rows, as a moving time range does.
type Unit struct {
	Files      []*part.File
	Conditions string
}

// UnitHandler lets the caller of a scan reuse what it has computed from units, and tell their rows apart.
type UnitHandler interface {
	// OpenUnit returns whether the scan skips unit, and otherwise a label for its rows. Other rows have the label 0. It is called concurrently.
	OpenUnit(unit Unit) (label int, isSkipped bool)
	// BindLabel is called before each call of newConsumer, and not concurrently. Whenever that consumer gets a block, *label is its label.
	BindLabel(label *int)
}

// addFileTasks adds a task for each of the selected files, unless Request.Units skips it.
func (w *worker) addFileTasks(files []*part.File, selected []selectedRange) {
	var small []task
	for _, r := range selected {
		switch next := (task{file: files[r.index], undecided: r.undecided}); {
		case w.Units == nil:
			w.subtasks = append(w.subtasks, next)
		case next.file.RowCount() >= minimumUnitRows:
			w.addUnit([]task{next})
		default:
			small = append(small, next)
		}
	}
	w.addUnit(small)
}

func (w *worker) addUnit(tasks []task) {
	unit, undecided, rowCount := Unit{Files: make([]*part.File, len(tasks))}, conditionSet(0), uint64(0)
	for index, t := range tasks {
		unit.Files[index], undecided, rowCount = t.file, undecided|t.undecided, rowCount+t.file.RowCount()
	}
	label, isRepeatable := 0, rowCount >= minimumUnitRows
	for index := 0; index < len(w.conditions) && isRepeatable; index++ {
		if undecided&(1<<index) != 0 {
			description := w.conditions[index].describe()
			unit.Conditions, isRepeatable = unit.Conditions+description, description != ""
		}
	}
	if isRepeatable {
		var isSkipped bool
		if label, isSkipped = w.Units.OpenUnit(unit); isSkipped {
			return
		}
	}
	for _, t := range tasks {
		t.label = label
		w.subtasks = append(w.subtasks, t)
	}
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
