package merge

import (
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// rowSet is a bitmap of the rows of one source. It is nil while it is empty.
type rowSet []uint64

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
			if s.deletedRows == nil {
				s.deletedRows, m.hasDeletedRows = make(rowSet, (s.rowCount+63)/64), true
			}
			s.deletedRows[row/64] |= 1 << (row % 64)
			rowCount++
			return true
		}); err != nil {
			return 0, err
		}
		rowCount += s.earlierDeletedCount
	}
	return rowCount, nil
}

// listDeletedRows returns the deleted rows of the current segment, as indexes into the vectors of loadColumn.
func (m *merger) listDeletedRows() (rows []uint32) {
	start := uint64(0)
	for index, span := range m.spans {
		deleted := m.sources[index].deletedRows
		for word := span.Start / 64; deleted != nil && word*64 < span.End; word++ {
			for remaining := deleted[word]; remaining != 0; remaining &= remaining - 1 {
				if row := word*64 + uint64(bits.TrailingZeros64(remaining)); span.Start <= row && row < span.End {
					rows = append(rows, uint32(start+row-span.Start))
				}
			}
		}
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
		return max(m.options.Deletes.Version, m.sourceDeleteVersion)
	}
	return m.sourceDeleteVersion
}
