package scan

import "lodestone.example/lodestone.git/internal/storage/part"

// removeDeletedRows removes from the current rows of the granule those that filter finds.
func (w *worker) removeDeletedRows(filter *part.RowFilter) error {
	if filter == nil {
		return nil
	}
	if w.deleteReader == nil {
		w.deleteReader = part.NewReader(w.Snapshot.Table, w.defaults)
	}
	g := &w.granule
	deleted, err := filter.FindRows(w.ctx, w.deleteReader, g.segment, g.index)
	if len(deleted) == 0 {
		return err
	}
	w.passed = w.passed[:0]
	for index := range uint32(g.block.RowCount) {
		row := index
		if !g.isWhole {
			row = g.rows[index]
		}
		for len(deleted) > 0 && deleted[0] < row {
			deleted = deleted[1:]
		}
		if len(deleted) == 0 || deleted[0] != row {
			w.passed = append(w.passed, index)
		}
	}
	g.keepRows(w.passed)
	return nil
}
