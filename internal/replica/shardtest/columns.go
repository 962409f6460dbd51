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
