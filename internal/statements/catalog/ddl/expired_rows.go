package ddl

import (
	"maps"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// GroupExpiredRows replaces one element of Table.ExpiredRows.
type GroupExpiredRows struct {
	TableUUID string                `json:"table_uuid"`
	Shard     int                   `json:"shard"`
	Rows      *manifest.ExpiredRows `json:"rows"`
}

// PlanExpiredRows returns the change that records rows for group, or nil if s has a record of their version or a later one.
func (s *State) PlanExpiredRows(group manifest.GroupID, rows *manifest.ExpiredRows) *Change {
	table := s.tablesByUUID[group.Table]
	if table == nil || table.ExpiredRows[group.Shard] != nil && table.ExpiredRows[group.Shard].Version >= rows.Version {
		return nil
	}
	return &Change{Summary: "(a shard has reported its expired rows)", ExpiredRows: &GroupExpiredRows{group.Table, group.Shard, rows}}
}

func (t *Table) setExpiredRows(record *GroupExpiredRows) {
	rowsByShard := map[int]*manifest.ExpiredRows{}
	maps.Copy(rowsByShard, t.ExpiredRows)
	rows := *record.Rows
	rows.Previous = t.ExpiredRows[record.Shard]
	rowsByShard[record.Shard], t.ExpiredRows = &rows, rowsByShard
}
