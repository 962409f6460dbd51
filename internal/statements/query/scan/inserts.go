package scan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// selectInserts applies Snapshot.SelectInserts to a task for a whole file. It reports whether any row remains.
func (w *worker) selectInserts(t *task) (hasRows bool, err error) {
	if w.Snapshot.SelectInserts == nil {
		return true, nil
	}
	isSelected, err := w.Snapshot.SelectInserts(t.file)
	if slices.Contains(isSelected, false) {
		t.isInsertSelected = isSelected
	}
	return err == nil && (isSelected == nil || slices.Contains(isSelected, true)), err
}

// keepInserts keeps those of the current rows of the granule whose insert is selected.
func (w *worker) keepInserts(file *part.File, isSelected []bool) error {
	g := &w.granule
	vector, err := g.readInsertIndexes()
	if err != nil {
		return err
	}
	w.passed = w.passed[:0]
	for row, index := range column.GetValues[uint32](vector) {
		if int(index) >= len(isSelected) {
			return part.NewCorruptionError(file.Path(), "a row is of insert %d, expected less than %d", index, len(isSelected))
		}
		if isSelected[index] {
			w.passed = append(w.passed, uint32(row))
		}
	}
	g.keepRows(w.passed)
	return nil
}
