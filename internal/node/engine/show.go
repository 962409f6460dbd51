package engine

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

func selectFromSystem(table string, where sql.Expression, columnNames ...string) *sql.Select {
	statement := &sql.Select{From: &sql.TableSource{Table: sql.TableName{Database: ddl.SystemDatabase, Name: table}}, Where: where}
	for _, name := range columnNames {
		statement.Columns = append(statement.Columns, sql.NewIdentifier(name))
	}
	return statement
}

// translateShow returns the query over a system table that answers statement.
func (x *execution) translateShow(statement *sql.Show) *sql.Select {
	var result *sql.Select
	switch statement.Kind {
	case sql.ShowDatabases:
		result = selectFromSystem("databases", nil, "name")
	case sql.ShowTables:
		database := x.qualify(sql.TableName{Database: statement.Database}).Database
		result = selectFromSystem("tables", sql.NewCall("equals", sql.NewIdentifier("database"), &sql.Literal{Value: database}), "name")
	case sql.ShowProcessList:
		result = selectFromSystem("processes", nil, "elapsed", "query_id", "user", "read_rows", "memory_usage", "query")
	case sql.ShowSettings:
		result = selectFromSystem("settings", nil, "name", "type", "value")
	case sql.ShowFunctions:
		result = selectFromSystem("functions", nil, "name", "is_aggregate")
	case sql.ShowClusters:
		result = selectFromSystem("clusters", nil, "cluster")
		result.Distinct = true
	}
	result.Where, result.Limit = sql.And(result.Where, statement.Where), statement.Limit
	result.OrderBy = []sql.OrderItem{{Expression: result.Columns[0], Descending: statement.Kind == sql.ShowProcessList}}
	return result
}

func (x *execution) show(ctx context.Context, statement *sql.Show) error {
	if statement.Kind == sql.ShowTables {
		if err := x.CheckDatabase(ctx, x.qualify(sql.TableName{Database: statement.Database}).Database); err != nil {
			return err
		}
	}
	return x.runQuery(ctx, x.translateShow(statement), x.output)
}

// describeSystemTable returns a definition with the columns of a system table.
func (e *Engine) describeSystemTable(name string) *schema.Table {
	table := &schema.Table{Database: ddl.SystemDatabase, Name: name, Engine: "System"}
	for _, field := range e.systemTables[name].Fields {
		table.Columns = append(table.Columns, schema.Column{Name: field.Name, Type: field.Type})
	}
	return table
}

// describeTable returns the definition that users see of a stored, Distributed or system table.
func (x *execution) describeTable(ctx context.Context, name sql.TableName) (*schema.Table, error) {
	if name = x.qualify(name); name.Database == ddl.SystemDatabase && x.systemTables[name.Name] != nil {
		return x.describeSystemTable(name.Name), nil
	}
	return catalog.Lookup(ctx, x.config.Catalog, func(state *ddl.State) (*schema.Table, error) {
		if named := findNamedQuery(state, name); named != nil {
			return named, nil
		}
		table, err := state.GetTable(name)
		if err != nil {
			return nil, err
		}
		return state.Describe(table), nil
	})
}

func (x *execution) showCreate(ctx context.Context, statement *sql.ShowCreate) error {
	var text string
	if name := statement.Table; name.Name == "" {
		database, err := catalog.Lookup(ctx, x.config.Catalog, func(state *ddl.State) (*ddl.Database, error) {
			return state.FindDatabase(name.Database), state.CheckDatabase(name.Database)
		})
		if err != nil {
			return err
		}
		if text = "CREATE DATABASE " + sql.QuoteName(database.Name) + "\nENGINE = " + databaseEngine; database.Comment != "" {
			text += "\nCOMMENT " + sql.QuoteString(database.Comment)
		}
	} else {
		table, err := x.describeTable(ctx, name)
		if err != nil {
			return err
		}
		text = ddl.FormatCreateTable(table, false)
	}
	return writeRows(x, []string{text}, stringColumn("statement", func(text string) string { return text }))
}

func (x *execution) checkExistence(ctx context.Context, statement *sql.Exists) error {
	var err error
	if statement.Table.Name == "" {
		err = x.CheckDatabase(ctx, statement.Table.Database)
	} else {
		_, err = x.describeTable(ctx, statement.Table)
	}
	if err != nil && !slices.Contains([]errcode.Code{errcode.UnknownDatabase, errcode.UnknownTable}, errcode.Get(err)) {
		return err
	}
	return writeRows(x, []bool{err == nil}, flagColumn("result", func(exists bool) bool { return exists }))
}

func (x *execution) listDescribedColumns(ctx context.Context, source *sql.TableSource) ([]schema.Column, error) {
	if source.Select == nil && source.Function == nil && x.qualify(source.Table).Database != ddl.SystemDatabase {
		table, err := x.resolveCurrentColumns(ctx, source.Table)
		if err != nil {
			return nil, err
		}
		return ddl.ListDeclaredColumns(table), nil
	}
	fields, err := planWithCurrentColumns(ctx, x, x.newRequest(&sql.Select{Columns: []sql.Expression{&sql.Asterisk{}}, From: source}), x.executor.Describe)
	columns := make([]schema.Column, len(fields))
	for index, field := range fields {
		columns[index] = schema.Column{Name: field.Name, Type: field.Type}
	}
	return columns, err
}

func (x *execution) describe(ctx context.Context, statement *sql.Describe) error {
	rows, err := x.listDescribedColumns(ctx, statement.Source)
	if err != nil {
		return err
	}
	columns := []rowColumn[schema.Column]{
		stringColumn("name", func(c schema.Column) string { return c.Name }),
		stringColumn("type", func(c schema.Column) string { return c.FormatType() }),
		stringColumn("default_type", func(c schema.Column) string { return string(c.DefaultKind) }),
		stringColumn("default_expression", func(c schema.Column) string { return c.Expression }),
		stringColumn("comment", func(c schema.Column) string { return c.Comment }),
		stringColumn("codec_expression", func(c schema.Column) string { return c.Codec }),
		stringColumn("ttl_expression", constant[schema.Column]("")),
	}
	if x.settings.DescribeCompactOutput {
		columns = columns[:2]
	}
	if x.settings.DescribeIncludeSubcolumns {
		columns = append(columns, flagColumn("is_subcolumn", constant[schema.Column](false)))
	}
	return writeRows(x, rows, columns...)
}
