package shardtest

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// CommitColumns commits columns as the table's next version. It does not wait for the group to log it.
func (s *Shard) CommitColumns(columns []schema.Column) {
	s.t.Helper()
	s.advanceTable(func(table *manifest.Table, definition *schema.Table) {
		table.FenceVersion, definition.FenceVersion, definition.Columns = table.Version, table.Version, columns
	})
}

// ApplyDefinition commits changed as the table's next version and its fence. It returns the definition once the group has logged it.
func (s *Shard) ApplyDefinition(changed schema.Table) *schema.Table {
	s.t.Helper()
	s.advanceTable(func(table *manifest.Table, definition *schema.Table) {
		table.FenceVersion, changed.FenceVersion, changed.Version = table.Version, table.Version, table.Version
		*definition = changed
	})
	s.waitForTable()
	return &changed
}
