package ddl

import (
	"fmt"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// GroupDiscard adds a manifest.Discard to one shard, under the table's next version. It needs cluster format version 5.
type GroupDiscard struct {
	TableUUID string `json:"table_uuid"`
	Shard     int    `json:"shard"`
	Marker    uint64 `json:"marker"`
}

// PlanDiscard returns the change that records a discard in group, or nil if its table is dropped.
func (s *State) PlanDiscard(group manifest.GroupID, marker uint64) *Change {
	table := s.tablesByUUID[group.Table]
	if table == nil {
		return nil
	}
	return &Change{
		Summary: fmt.Sprintf("(an operator discards held inserts in shard %d of %s)", group.Shard, GetName(table.Definition)),
		Discard: &GroupDiscard{TableUUID: group.Table, Shard: group.Shard, Marker: marker},
	}
}

func (t *Table) applyDiscard(record *GroupDiscard) {
	t.Definition.Version, t.Discards = t.getLastUsedVersion()+1, maps.Collect(maps.All(t.Discards))
	t.Discards[record.Shard] = append(slices.Clip(t.Discards[record.Shard]), manifest.Discard{Marker: record.Marker, Version: t.Definition.Version})
}
