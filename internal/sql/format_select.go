package sql

import (
	"cmp"
)

func (f *formatter) writeSubquery(query *Select) {
	f.write("(")
	f.writeSelect(query)
	f.write(")")
}

// writeClause writes keyword and e, unless e is nil.
func (f *formatter) writeClause(keyword string, e Expression) {
	if e != nil {
		f.write(" ", keyword, " ")
		f.writeExpression(e, precedenceLambda)
	}
}

func (f *formatter) writeIf(condition bool, text string) {
	if condition {
		f.write(text)
	}
}

func (f *formatter) writeSelect(query *Select) {
	if query.With != nil {
		f.write("WITH ")
		writeList(f, query.With, ", ", f.writeWithItem)
		f.write(" ")
	}
	f.write("SELECT ")
	f.writeIf(query.Distinct, "DISTINCT ")
	f.writeElements("", query.Columns, "")
	if query.From != nil {
		f.write(" FROM ")
		f.writeTableSource(query.From)
	}
	writeList(f, query.Joins, "", f.writeJoin)
	f.writeClause("WHERE", query.Where)
	f.writeIf(query.GroupByAll, " GROUP BY ALL")
	if query.GroupBy != nil {
		f.writeElements(" GROUP BY ", query.GroupBy, "")
	}
	f.writeIf(query.Subtotals != NoSubtotals, " WITH "+string(query.Subtotals))
	if query.GroupingSets != nil {
		f.write(" GROUP BY GROUPING SETS (")
		writeList(f, query.GroupingSets, ", ", func(keys []Expression) { f.writeElements("(", keys, ")") })
		f.write(")")
	}
	f.writeIf(query.WithTotals, " WITH TOTALS")
	f.writeClause("HAVING", query.Having)
	f.writeIf(query.Windows != nil, " WINDOW ")
	writeList(f, query.Windows, ", ", func(definition NamedWindow) {
		f.write(Backquote(definition.Name), " AS ")
		f.writeWindow(definition.Window, f.getSQLSpelling())
	})
	f.writeClause("QUALIFY", query.Qualify)
	f.writeIf(query.OrderBy != nil, " ORDER BY ")
	writeList(f, query.OrderBy, ", ", f.writeOrderItem)
	if query.LimitBy != nil {
		f.writeClause("LIMIT", query.LimitBy.Limit)
		f.writeClause("OFFSET", query.LimitBy.Offset)
		f.writeElements(" BY ", query.LimitBy.Keys, "")
	}
	f.writeClause("LIMIT", query.Limit)
	f.writeClause("OFFSET", query.Offset)
	for _, branch := range query.UnionAll {
		f.write(" ", cmp.Or(string(query.Operator), "UNION ALL"), " ")
		f.writeSelect(branch)
	}
	f.writeIf(query.Settings != nil, " SETTINGS ")
	writeList(f, query.Settings, ", ", func(setting Setting) { f.write(QuoteName(setting.Name), " = ", QuoteString(setting.Value)) })
}

func (f *formatter) writeWithItem(item WithItem) {
	if item.Select == nil {
		f.writeExpression(&Alias{Expression: item.Expression, Name: item.Name}, 0)
		return
	}
	f.write(QuoteName(item.Name), " AS ")
	f.writeSubquery(item.Select)
}

func (f *formatter) writeTableSource(source *TableSource) {
	switch {
	case source.Select != nil:
		f.writeSubquery(source.Select)
	case source.Function != nil:
		f.write(QuoteName(source.Function.Name))
		f.writeArguments(source.Function)
	default:
		f.write(source.Table.String())
	}
	if source.Alias != "" {
		f.write(" AS ", QuoteName(source.Alias))
	}
	if source.IsFinal {
		f.write(" FINAL")
	}
}

func (f *formatter) writeJoin(join Join) {
	f.write(" ", string(join.Kind))
	f.writeIf(join.Strictness != JoinAll, " "+string(join.Strictness))
	f.write(" JOIN ")
	if join.Source == nil {
		f.writeElements("", join.Arrays, "")
		return
	}
	f.writeTableSource(join.Source)
	f.writeClause("ON", join.On)
	if join.Using != nil {
		f.write(" USING (")
		f.writeNames(join.Using, ", ")
		f.write(")")
	}
}

func (f *formatter) writeOrderDirection(item OrderItem) {
	f.writeIf(item.Descending, " DESC")
	f.writeIf(item.NullsFirst, " NULLS FIRST")
	f.writeIf(item.NullsLast, " NULLS LAST")
}

func (f *formatter) writeOrderItem(item OrderItem) {
	if item.Expression == nil {
		f.write("ALL")
	} else {
		f.writeExpression(item.Expression, 0)
	}
	f.writeOrderDirection(item)
	if item.Fill != nil {
		f.write(" WITH FILL")
		f.writeClause("FROM", item.Fill.From)
		f.writeClause("TO", item.Fill.To)
		f.writeClause("STEP", item.Fill.Step)
	}
}
