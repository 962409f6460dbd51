package ddl

import (
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// recordFunctionVersions gives the expressions that a statement has added to table the latest function version that it may store. previous is
// empty for a new table. Before cluster format version 4, they keep the versions that the previous release gives them,
// and a TTL drops only whole parts.
func (p *planner) recordFunctionVersions(table, previous *schema.Table, hasNewTTL bool) {
	if hasNewTTL {
		table.TTLFunctionVersion, table.ExpiresRows = 0, false
	}
	if p.FormatVersion.Get() < clusterformat.Version4 {
		return
	}
	version := schema.GetStoredFunctionVersion(p.FormatVersion.Get())
	if hasNewTTL && table.TTL != "" {
		table.TTLFunctionVersion, table.ExpiresRows = version, !DropsOnlyWholeParts(table)
	}
	if table.PartitionBy != nil && previous.PartitionBy == nil {
		table.PartitionFunctionVersion = version
	}
	for index, added := range table.Columns {
		// modifyColumn gives a new default the current version.
		old := previous.FindColumnByID(added.ID)
		hasNewDate := version >= schema.FunctionVersion5 && added.Expression == "" && hasAbsentDate32(&added) && (old == nil || !hasAbsentDate32(old))
		if added.Expression != "" && old == nil || hasNewDate || added.FunctionVersion > version {
			table.Columns[index].FunctionVersion = version
		}
	}
}

// hasAbsentDate32 reports whether c has a Date32 where it is absent. An array of a Nested structure has elements there.
func hasAbsentDate32(c *schema.Column) bool {
	return layout.HasDate32(c.Type) || canBeNested(c) && layout.HasDate32(c.Type.ElementType())
}

// requireKnownFunctions refuses a stored expression that the previous release could not compile after a rollback.
func (p *planner) requireKnownFunctions(table *schema.Table) error {
	texts := append([]string{table.TTL}, table.PartitionBy...)
	for _, c := range table.Columns {
		texts = append(texts, c.Expression)
	}
	for _, text := range texts {
		expression, _ := sql.ParseFormattedExpression(text) // Only an absent, empty expression fails, and nil has no function.
		if function := expr.FindVersion4Function(expression); function != "" {
			return p.FormatVersion.Get().Require(clusterformat.Version4, function+" in a table definition")
		}
	}
	return nil
}
