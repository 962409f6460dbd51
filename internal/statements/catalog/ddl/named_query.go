package ddl

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// A plain view or a dictionary has no groups that could refuse a node with an outdated catalog. Its removal or replacement therefore
// raises the ReadFenceVersion of the stored tables that it read.

// GetQueryDatabase returns the database of the unqualified names in the query of statement.
func GetQueryDatabase(statement *sql.CreateNamedQuery, sessionDatabase string) string {
	if statement.KeyNames != nil { // As in ClickHouse, the source of a dictionary is in its own database.
		return Qualify(statement.Name, sessionDatabase).Database
	}
	return Qualify(sql.TableName{}, sessionDatabase).Database
}

func (p *planner) createNamedQuery(statement *sql.CreateNamedQuery) error {
	name, engine := Qualify(statement.Name, p.Database), schema.ViewEngine
	if statement.KeyNames != nil {
		engine = schema.DictionaryEngine
	}
	construct := "CREATE " + strings.ToUpper(engine)
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, construct); err != nil {
		return err
	}
	if p.replaced != nil && p.replaced.Definition.Engine != engine {
		return errcode.New(errcode.BadArguments, "%s has the engine %s, which a %s cannot replace; drop it first", name, GetEngineName(p.replaced.Definition), engine)
	}
	if isNew, err := p.checkNewName(name, statement.IfNotExists); !isNew {
		return err
	}
	if slices.Contains(statement.ReadNames, name) {
		return errcode.New(errcode.BadArguments, "the query of %s would read %[1]s itself", name)
	}
	named := &schema.NamedQuery{Database: GetQueryDatabase(statement, p.Database), KeyNames: statement.KeyNames, Clauses: statement.Clauses}
	named.ReadNames = column.MapSlice(statement.ReadNames, func(read sql.TableName) [2]string { return [2]string{read.Database, read.Name} })
	definition := &schema.Table{UUID: p.UUID, Database: name.Database, Name: name.Name, NextColumnID: 1, Engine: engine, Comment: statement.Comment, NamedQuery: named}
	var err error
	if named.Query, err = sql.FormatQualifiedSelect(statement.Select, named.Database); err != nil {
		return err
	}
	for _, declared := range statement.Columns {
		if declared.Type == nil || declared.Default != nil && (engine == schema.ViewEngine || declared.DefaultKind != schema.Default) {
			return errcode.New(errcode.NotImplemented, "column %q of a %s needs a type, and only that of a dictionary can have a DEFAULT", declared.Name, engine)
		}
		if err := insertColumn(definition, len(definition.Columns), declared); err != nil {
			return err
		}
	}
	if err := defineDictionaryColumns(definition, statement.HasComplexKey); err != nil {
		return err
	}
	p.change.Tables = append(p.change.Tables, &Table{Definition: definition})
	p.describeEffect("%s %s", construct, name)
	return validateEncoding(definition)
}

// defineDictionaryColumns checks the keys and the defaults, and puts the keys first.
func defineDictionaryColumns(table *schema.Table, hasComplexKey bool) error {
	keyNames := table.NamedQuery.KeyNames
	var keys []schema.Column
	for index, name := range keyNames {
		key := table.FindColumn(name)
		switch {
		case key == nil || slices.Contains(keyNames[:index], name):
			return errcode.New(errcode.BadArguments, "PRIMARY KEY must name columns of the dictionary, each once, and has %.255q", name)
		case key.Type.Nullable || key.Type.Kind == column.KindTuple:
			return errcode.New(errcode.NotImplemented, "a dictionary key of type %s is not supported", key.Type)
		case len(keyNames) == 1 && !hasComplexKey && key.Type.Kind.IsInteger():
			key.Type = column.UInt64
		}
		keys = append(keys, *key)
	}
	table.Columns = append(keys, slices.DeleteFunc(table.Columns, func(c schema.Column) bool { return slices.Contains(keyNames, c.Name) })...)
	for _, attribute := range table.Columns {
		if attribute.Expression == "" {
			continue
		}
		if _, err := expr.EvaluateText(attribute.Expression, attribute.Type); err != nil {
			return errcode.New(errcode.BadArguments, "the DEFAULT of attribute %q must be a constant of type %s: %w", attribute.Name, attribute.Type, err)
		}
	}
	return nil
}

// fenceQuerySources makes the stored tables that table reads, if it is a view or a dictionary, refuse the queries that were planned before
// the change. isVisited holds the names that have been handled.
func (p *planner) fenceQuerySources(table *schema.Table, isVisited map[sql.TableName]bool) {
	p.state.visitQuerySources(table, isVisited, func(stored *schema.Table) {
		if changed := p.changeTable(stored.UUID); changed != nil {
			changed.Definition.ReadFenceVersion = changed.Definition.Version
		}
	})
}

func (s *State) visitQuerySources(table *schema.Table, isVisited map[sql.TableName]bool, visit func(stored *schema.Table)) {
	if table.NamedQuery == nil {
		return
	}
	for _, read := range table.NamedQuery.ReadNames {
		name := sql.TableName{Database: read[0], Name: read[1]}
		if isVisited[name] || s.FindTable(name) == nil {
			continue
		}
		isVisited[name] = true
		s.visitQuerySources(s.FindTable(name).Definition, isVisited, visit)
		if stored, err := s.Resolve(name); err == nil {
			visit(stored)
		}
	}
}

// ReadsStoredTable reports whether fenceQuerySources finds a table for a view or a dictionary.
func (s *State) ReadsStoredTable(table *schema.Table) bool {
	isFound := false
	s.visitQuerySources(table, map[sql.TableName]bool{}, func(*schema.Table) { isFound = true })
	return isFound
}

func newNamedQueryError(table *schema.Table) error {
	return errcode.New(errcode.NotImplemented, "%s is a %s, which stores no rows; the statement is supported only for a table", GetName(table), strings.ToLower(table.Engine))
}
