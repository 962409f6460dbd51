package ddl

import (
	"maps"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// GroupDetachedRows sets one element of Table.DetachedRows.
type GroupDetachedRows struct {
	TableUUID string                 `json:"table_uuid"`
	Shard     int                    `json:"shard"`
	Rows      *manifest.DetachedRows `json:"rows"`
}

// PlanDetachedRows returns the change that records rows for group, or nil if s has a record for it.
func (s *State) PlanDetachedRows(group manifest.GroupID, rows *manifest.DetachedRows) *Change {
	if table := s.tablesByUUID[group.Table]; table == nil || table.DetachedRows[group.Shard] != nil {
		return nil
	}
	return &Change{Summary: "(a shard has reported its detached rows)", DetachedRows: &GroupDetachedRows{group.Table, group.Shard, rows}}
}

func (t *Table) setDetachedRows(record *GroupDetachedRows) {
	rowsByShard := map[int]*manifest.DetachedRows{}
	maps.Copy(rowsByShard, t.DetachedRows)
	rowsByShard[record.Shard], t.DetachedRows = record.Rows, rowsByShard
}
