package plan

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/sql"
)

// addTableFilter adds the first condition of additional_table_filters that names table to pipeline, which reads that table.
// The condition sees the columns of the table, and none of the aliases of the query.
func (b *binder) addTableFilter(pipeline *Pipeline, table *scopeTable, columns []scopeColumn) error {
	filters, err := sql.ParseSettingMap(b.with.settings.AdditionalTableFilters)
	namesTable := func(filter sql.Setting) bool {
		return filter.Name != "" && (filter.Name == table.alias || filter.Name == table.name.Database+"."+table.name.Name ||
			filter.Name == table.name.Name && table.name.Database == b.host.GetExpressionOptions().Database)
	}
	var condition sql.Expression
	if index := slices.IndexFunc(filters, namesTable); err == nil && index >= 0 {
		condition, err = sql.ParseExpression(filters[index].Value)
	}
	if condition != nil {
		scope := &withScope{settings: b.with.settings}
		// A subquery of the condition can read the same table, and must not recurse.
		scope.settings.AdditionalTableFilters = sql.FormatSettingMap(slices.DeleteFunc(filters, namesTable))
		filter := &selectAnalyzer{
			binder: binder{analyzer: b.analyzer, with: scope, tables: []*scopeTable{table}, columns: columns, aliases: map[string]*alias{}, subqueries: map[subqueryKey]subqueryResult{}},
			query:  &sql.Select{Where: condition}, pipeline: pipeline, computed: map[sql.Expression]string{},
		}
		err = filter.addWhere()
	}
	if err != nil {
		return fmt.Errorf("setting additional_table_filters: %w", err)
	}
	return nil
}
