package ddl

import (
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// recordFunctionVersions gives the expressions that a statement has added to table the current function version. previous is
// empty for a new table. Before cluster format version 4, they keep the versions that the previous release gives them.
func (p *planner) recordFunctionVersions(table, previous *schema.Table, hasNewTTL bool) {
	if hasNewTTL {
		table.TTLFunctionVersion = 0
	}
	if p.FormatVersion.Get() < clusterformat.Version4 {
		return
	}
	if hasNewTTL && table.TTL != "" {
		table.TTLFunctionVersion = schema.CurrentFunctionVersion
	}
	if table.PartitionBy != nil && previous.PartitionBy == nil {
		table.PartitionFunctionVersion = schema.CurrentFunctionVersion
	}
	for index, added := range table.Columns {
		if added.Expression != "" && previous.FindColumnByID(added.ID) == nil {
			table.Columns[index].FunctionVersion = schema.CurrentFunctionVersion
		}
	}
}
