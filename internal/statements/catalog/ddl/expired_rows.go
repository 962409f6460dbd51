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

// GroupReloadedRows updates one element of Table.ReloadedRows.
type GroupReloadedRows struct {
	TableUUID  string            `json:"table_uuid"`
	Shard      int               `json:"shard"`
	MaxIndexes map[string]uint64 `json:"max_indexes"`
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

// PlanReloadedRows returns the change that records a load of a backup into partitionIDs of group, or nil if that concerns no
// further expired rows. rows, which can be nil, are those of the group after the load.
func (s *State) PlanReloadedRows(group manifest.GroupID, partitionIDs []string, rows *manifest.ExpiredRows) *Change {
	table, maxIndexes := s.tablesByUUID[group.Table], map[string]uint64{}
	if table == nil {
		return nil
	}
	for _, id := range partitionIDs {
		if index := max(rows.FindMaxIndex(id), table.ExpiredRows[group.Shard].FindMaxIndex(id)); index > table.ReloadedRows[group.Shard][id] {
			maxIndexes[id] = index
		}
	}
	if len(maxIndexes) == 0 {
		return nil
	}
	return &Change{Summary: "(a shard has loaded a backup after an expiry)", ReloadedRows: &GroupReloadedRows{group.Table, group.Shard, maxIndexes}}
}

func (t *Table) addReloadedRows(record *GroupReloadedRows) {
	indexesByShard, maxIndexes := map[int]map[string]uint64{}, map[string]uint64{}
	maps.Copy(indexesByShard, t.ReloadedRows)
	maps.Copy(maxIndexes, t.ReloadedRows[record.Shard])
	maps.Copy(maxIndexes, record.MaxIndexes)
	indexesByShard[record.Shard], t.ReloadedRows = maxIndexes, indexesByShard
}
