package sql

import "slices"

// FormatQualifiedSelect is FormatSelect with database before each table name in a FROM clause that lacks one. A name that query also
// gives to a WITH item or to another source stays as it is.
func FormatQualifiedSelect(query *Select, database string) (string, error) {
	parsed, err := Parse(FormatSelect(query)) // A copy.
	if err != nil {
		return "", err
	}
	isLocal, sources := map[string]bool{}, []*TableSource{}
	visitSelects(parsed.(*Select), func(nested *Select) {
		for _, item := range nested.With {
			isLocal[item.Name] = isLocal[item.Name] || item.Select != nil
		}
		for _, source := range nested.listSources() {
			isLocal[source.Alias], sources = isLocal[source.Alias] || source.Alias != source.Table.Name, append(sources, source)
		}
	})
	for _, source := range sources {
		if source.Table.Name != "" && source.Table.Database == "" && !isLocal[source.Table.Name] {
			source.Table.Database = database
		}
	}
	return FormatSelect(parsed.(*Select)), nil
}

func (s *Select) listSources() []*TableSource {
	sources := []*TableSource{s.From}
	for _, join := range s.Joins {
		sources = append(sources, join.Source)
	}
	return slices.DeleteFunc(sources, func(source *TableSource) bool { return source == nil })
}

// visitSelects calls visit for query, its branches, and the subqueries of its WITH, SELECT, FROM, ON, WHERE, HAVING and QUALIFY clauses.
func visitSelects(query *Select, visit func(*Select)) {
	if query == nil {
		return
	}
	visit(query)
	nested, expressions := slices.Clone(query.UnionAll), append(slices.Clone(query.Columns), query.Where, query.Having, query.Qualify)
	for _, item := range query.With {
		nested, expressions = append(nested, item.Select), append(expressions, item.Expression)
	}
	for _, source := range query.listSources() {
		nested = append(nested, source.Select)
	}
	for _, join := range query.Joins {
		expressions = append(expressions, join.On)
	}
	for _, e := range expressions {
		Walk(e, func(node Expression) bool {
			if subquery, ok := node.(*Subquery); ok {
				nested = append(nested, subquery.Select)
			}
			return true
		})
	}
	for _, inner := range nested {
		visitSelects(inner, visit)
	}
}
