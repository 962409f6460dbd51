package engine

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// findNamedQuery returns the plain view or the dictionary with the qualified name, or nil.
func findNamedQuery(state *ddl.State, name sql.TableName) *schema.Table {
	if table := state.FindTable(name); table != nil && table.Definition.NamedQuery != nil {
		return table.Definition
	}
	if state.FindDatabase(name.Database) == nil {
		return findInformationView(name)
	}
	return nil
}

// confirmNamedQuery implements query.Config.ConfirmNamedQuery. The read fence of any stored table that definition reads already does that.
func (e *Engine) confirmNamedQuery(ctx context.Context, name sql.TableName, definition *schema.Table) error {
	state := e.config.Catalog.GetState()
	if definition == findInformationView(name) || state.ReadsStoredTable(definition) {
		return nil
	}
	state, err := e.config.Catalog.ConfirmAfterError(ctx, errcode.New(errcode.MetadataMismatch, "it has the definition of %s", name))
	if err != nil {
		return err
	}
	if current := findNamedQuery(state, name); current == nil || current.UUID != definition.UUID {
		return errcode.New(errcode.MetadataMismatch, "%s has been replaced; retry the query", name)
	}
	return nil
}

// isNameTaken reports whether a confirmed catalog has a table with the name. The columns that a statement then derives from a query are current.
func (x *execution) isNameTaken(ctx context.Context, name sql.TableName) (bool, error) {
	name = x.qualify(name)
	state, err := x.config.Catalog.ConfirmAfterError(ctx, fmt.Errorf("the name %s is free; the statement was not executed", name))
	if err != nil {
		return false, err
	}
	return state.FindTable(name) != nil, state.CheckDatabase(name.Database)
}

// describeQuery returns the result columns of request as the columns of a table.
func (x *execution) describeQuery(ctx context.Context, request query.Request) (columns []sql.ColumnDefinition, err error) {
	request.Progress = &x.progress
	fields, err := x.executor.Describe(ctx, request)
	return column.MapSlice(fields, func(field column.Field) sql.ColumnDefinition {
		return sql.ColumnDefinition{Name: field.Name, Type: field.Type}
	}), err
}

// createNamedQuery completes CREATE VIEW or CREATE DICTIONARY from the plan of its query.
func (x *execution) createNamedQuery(ctx context.Context, statement sql.CreateNamedQuery) error {
	isTaken, err := x.isNameTaken(ctx, statement.Name)
	if err != nil {
		return err
	}
	request := x.newUserRequest(&sql.Select{Columns: []sql.Expression{&sql.Asterisk{}}, From: &sql.TableSource{Select: statement.Select}})
	request.Database, request.Parameters = ddl.GetQueryDatabase(&statement, x.session.Database), nil
	results, err := x.describeQuery(ctx, request)
	if errcode.Is(err, errcode.UnknownQueryParameter) {
		return errcode.New(errcode.NotImplemented, "a view or a dictionary with a query parameter is not supported")
	}
	for _, declared := range statement.Columns {
		if err == nil && !slices.ContainsFunc(results, func(result sql.ColumnDefinition) bool { return result.Name == declared.Name }) {
			err = errcode.New(errcode.UnknownIdentifier, "the query returns no column %.255q; columns match by name, so use AS", declared.Name)
		}
	}
	if err != nil {
		if isTaken && statement.IfNotExists {
			return nil
		}
		return err
	}
	if statement.ReadNames = x.progress.GetStatistics().TableNames; statement.Columns == nil {
		statement.Columns = results
	}
	return x.changeCatalog(ctx, &statement)
}

// checkDictionary runs SYSTEM RELOAD DICTIONARY. Each query reads the source, so this only reports whether that works.
func (x *execution) checkDictionary(ctx context.Context, name sql.TableName) error {
	name = x.qualify(name)
	table, err := tableResolver{x.Engine}.Resolve(ctx, name.Database, name.Name)
	if errcode.Is(err, errcode.UnknownTable) || err == nil && table.Engine != schema.DictionaryEngine {
		return errcode.New(errcode.BadArguments, "dictionary %s does not exist", name)
	}
	return x.runQuery(ctx, &sql.Select{Columns: []sql.Expression{&sql.Asterisk{}}, From: &sql.TableSource{Table: name}}, discardingWriter{})
}

func (e *Engine) defineDictionaries() *query.VirtualTable {
	type row = *schema.Table
	listDictionaries := func(ctx context.Context, request query.VirtualRead) ([]row, error) {
		tables, err := e.listDefinitions(ctx, request)
		return slices.DeleteFunc(tables, func(table row) bool { return table.Engine != schema.DictionaryEngine }), err
	}
	defineColumnList := func(name string, isKey bool, get func(schema.Column) string) rowColumn[row] {
		return stringArrayColumn(name, func(t row) []string {
			if isKey {
				return column.MapSlice(t.Columns[:len(t.NamedQuery.KeyNames)], get)
			}
			return column.MapSlice(t.Columns[len(t.NamedQuery.KeyNames):], get)
		})
	}
	getName, getType := func(c schema.Column) string { return c.Name }, func(c schema.Column) string { return c.FormatType() }
	return newVirtualTable(listDictionaries,
		stringColumn("database", func(t row) string { return t.Database }),
		stringColumn("name", func(t row) string { return t.Name }),
		stringColumn("uuid", func(t row) string { return t.UUID }),
		defineColumnList("key.names", true, getName), defineColumnList("key.types", true, getType),
		defineColumnList("attribute.names", false, getName), defineColumnList("attribute.types", false, getType),
		stringColumn("source", func(t row) string { return t.NamedQuery.Query }),
		stringColumn("comment", func(t row) string { return t.Comment }),
	)
}

// getViewQuery returns the query of a plain or a materialized view, or the empty string.
func getViewQuery(table *schema.Table) string {
	switch {
	case table.View != nil:
		return table.View.Query
	case table.Engine == schema.ViewEngine:
		return table.NamedQuery.Query
	}
	return ""
}
