package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// addAliasColumns returns columns with the ALIAS columns of table. Without a join, the steps get the expression in place of each use, so that
// a condition on it reaches the scan. A join gets them as columns, because it gives an unmatched row the default of their type.
func (b *binder) addAliasColumns(pipeline *Pipeline, table *scopeTable, columns []scopeColumn) ([]scopeColumn, error) {
	if table.refusesAliases || len(table.aliases) == 0 {
		return columns, nil
	}
	storedCount := len(columns)
	for index, alias := range table.aliases {
		columns = append(columns, scopeColumn{table: table, name: alias.Name, alias: &table.aliases[index].Column, notInAsterisk: true})
	}
	if table.columns = slices.Clone(columns); len(b.sources) <= 1 {
		return columns, nil
	}
	values := make([]sql.Expression, len(table.aliases))
	for index := range values {
		var err error
		if values[index], err = b.expandAliasColumn(columns[storedCount+index]); err != nil {
			return nil, err
		}
	}
	names, err := b.addColumns(pipeline, values...)
	for index, name := range names {
		columns[storedCount+index].column, columns[storedCount+index].alias = name, nil
	}
	return columns, err
}

// bindColumnValue returns the identifier of a column. An alias has one too, so that no rule of the analyzer can depend on its expression.
func (b *binder) bindColumnValue(found scopeColumn) (sql.Expression, error) {
	if found.alias == nil {
		return b.nodes.getIdentifier(found.column), nil
	}
	value, err := b.expandAliasColumn(found)
	if err != nil || b.aliasColumns == nil || !isDeterministic(value) { // addRandomColumns must see a random call.
		return value, err
	}
	identifier := b.aliasColumns.identifiers[found.alias]
	if identifier == nil {
		name := b.newName(found.name, found.alias.Type)
		identifier = b.nodes.intern("column "+name, sql.NewIdentifier(name), b.nodes.sizes[value])
		b.aliasColumns.identifiers[found.alias], b.aliasColumns.values[identifier] = identifier, value
	}
	return identifier, nil
}

// aliasColumns has the identifiers that stand for the ALIAS columns of one SELECT, until selectAnalyzer.rewrite replaces them by their values.
type aliasColumns struct {
	identifiers map[*schema.Column]sql.Expression
	values      map[sql.Expression]sql.Expression
}

func newAliasColumns() *aliasColumns {
	return &aliasColumns{identifiers: map[*schema.Column]sql.Expression{}, values: map[sql.Expression]sql.Expression{}}
}

// findValue returns the expression for which e stands, or nil. c can be nil.
func (c *aliasColumns) findValue(e sql.Expression) sql.Expression {
	if c == nil {
		return nil
	}
	return c.values[e]
}

// expandAliasColumn returns the expression of an alias with its declared type.
func (b *binder) expandAliasColumn(found scopeColumn) (sql.Expression, error) {
	value, err := b.bindStoredExpression(found.alias.Expression, b.functionVersion, found.table.columns)
	if err != nil {
		return nil, err
	}
	types, err := b.getTypes(value)
	if err != nil || types[0].Equal(found.alias.Type) {
		return value, err
	}
	return b.internCast(value, found.alias.Type)
}

func (b *binder) internCast(value sql.Expression, t *column.Type) (sql.Expression, error) {
	conversion, err := b.requireCastType(newCast(value, t), t)
	if err != nil {
		return nil, err
	}
	return b.internTree(conversion)
}

var virtualColumnNames = strings.Fields("_part _part_index _part_offset _partition_id _partition_value _sample_factor _shard_num _database _table")

// checkRefusedColumn fails if name is a virtual column of ClickHouse, or an ALIAS column of a table whose query is stored.
func (b *binder) checkRefusedColumn(name string) error {
	if slices.Contains(virtualColumnNames, name) {
		return errcode.New(errcode.UnknownIdentifier, "the virtual column %s is not supported", name)
	}
	for _, table := range b.tables {
		if table.refusesAliases && slices.ContainsFunc(table.aliases, func(alias schema.Alias) bool { return alias.Name == name }) {
			return errcode.New(errcode.NotImplemented, "the ALIAS column %s is not supported in a materialized view or a projection; repeat its expression", name)
		}
	}
	return nil
}

// listNestedFields returns the arrays of the Nested structure that parts names, with the names of the fields.
func (b *binder) listNestedFields(parts []string) (fields []scopeColumn) {
	for _, c := range b.columns {
		name, isField := strings.CutPrefix(c.name, parts[len(parts)-1]+".")
		if isField && c.alias == nil && b.hasQualifier(c.table, parts[:len(parts)-1]) && b.types[c.column].Kind == column.KindArray && (fields == nil || fields[0].table == c.table) {
			fields = append(fields, scopeColumn{table: c.table, name: name, column: c.column})
		}
	}
	return fields
}

// bindNested returns the fields of a Nested structure as one array of tuples.
func (b *binder) bindNested(fields []scopeColumn) (sql.Expression, error) {
	tuple, zip := &column.Type{Kind: column.KindTuple}, sql.NewCall("arrayZip")
	for _, field := range fields {
		tuple.Elements, tuple.FieldNames = append(tuple.Elements, b.types[field.column].ElementType()), append(tuple.FieldNames, field.name)
		zip.Arguments = append(zip.Arguments, b.nodes.getIdentifier(field.column))
	}
	value, err := b.internCall(zip)
	if err != nil {
		return nil, err
	}
	return b.internCast(value, &column.Type{Kind: column.KindArray, Elements: []*column.Type{tuple}})
}

// expandNestedArrays replaces each name of a Nested structure among the arrays of ARRAY JOIN by those of its fields.
func (b *binder) expandNestedArrays(arrays []sql.Expression) (expanded []sql.Expression) {
	for _, e := range arrays {
		var fields []scopeColumn
		name, isName := e.(*sql.Identifier)
		if isName && b.findColumn(name.Parts) < 0 && !b.isVisibleAlias(name.Parts[0]) {
			fields = b.listNestedFields(name.Parts)
		}
		if fields == nil {
			expanded = append(expanded, e)
		}
		for _, field := range fields {
			expanded = append(expanded, sql.NewIdentifier(append(slices.Clip(name.Parts), field.name)...))
		}
	}
	return expanded
}
