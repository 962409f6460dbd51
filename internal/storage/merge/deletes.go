package merge

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// findDeletedRows sets the deletedRows of each source, and returns how many rows the output can lack for deletes.
func (m *merger) findDeletedRows() (rowCount uint64, err error) {
	if m.options.Deletes == nil && m.options.SingleInsert == nil && m.options.Table.Deletes.GetLastVersion() != 0 {
		return 0, errcode.New(errcode.LogicalError, "a merge of table %s has no Options.Deletes", m.options.Table.GetQualifiedName())
	}
	beforeGranule := func() error {
		if m.options.Throttle == nil {
			return nil
		}
		return m.options.Throttle(0)
	}
	for index := range m.sources {
		s := &m.sources[index]
		if err := m.options.Deletes.VisitDeletedRows(m.ctx, m.reader, s.file, beforeGranule, func(row uint64) bool {
			s.deletedRows.Add(row)
			m.hasDeletedRows = true
			rowCount++
			return true
		}); err != nil {
			return 0, err
		}
		rowCount += s.earlierDeletedCount
	}
	return rowCount, nil
}

// reportFailedDefault omits the deleted rows, whose values are computed with the others and then discarded.
func (m *merger) reportFailedDefault(failed part.FailedRow) {
	index := slices.IndexFunc(m.sources, func(s source) bool { return s.file == failed.File })
	if m.options.ReportFailedDefault != nil && (index < 0 || !m.sources[index].deletedRows.Has(failed.Index)) {
		m.options.ReportFailedDefault(failed)
	}
}

// listDeletedRows returns the deleted rows of the current segment, as indexes into the vectors of loadColumn.
func (m *merger) listDeletedRows() (rows []uint32) {
	start := uint64(0)
	for index, span := range m.spans {
		rows = m.sources[index].deletedRows.AppendRange(rows, span.Start, span.End, start)
		start += span.End - span.Start
	}
	return rows
}

func isFixedWidth(t *column.Type) bool {
	_, isFixed := column.NewVector(t).(column.FixedWidth)
	return isFixed
}

// getLocalDeleteVersion returns the part.Summary.LocalDeleteVersion of the output.
func (m *merger) getLocalDeleteVersion() uint64 {
	switch {
	case m.options.InsertVersion != 0 || m.options.SourceTableUUID != "": // Every replica gets the same file.
		return 0
	case m.hasDeletedRows:
		return max(cmp.Or(m.options.Deletes.RecordedVersion, m.options.Deletes.Version), m.sourceDeleteVersion)
	}
	return m.sourceDeleteVersion
}
